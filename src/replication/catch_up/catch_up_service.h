#pragma once

#include <deque>
#include <set>

#include "replication/catch_up/catch_up_dependencies.h"
#include "replication/catch_up/cursor_file.h"
#include "replication/catch_up/settled_ranges.h"
#include "replication/catch_up/unconfirmed_copies.h"

namespace widecore::replication {

struct CursorSnapshot {
  // Only peers that were ever sent a write are listed.
  std::map<NodeId, LogSequence> cursors;
  // No coordinator counts an acknowledgement of a record below it any more.
  LogSequence expired_end;
  UnconfirmedCopies::Snapshot copies;
};

// What a peer has of one core's data, in ascending order.
enum class DeliveryState : uint8_t {
  pending,         // A replay has yet to deliver log records.
  dropped_writes,  // No record is pending, but there is a repair mark with this RepairCause.
  copied_range,    // Likewise.
  new_partner,     // Likewise.
  complete,
};

// Makes every write in this core's commit log reach the other replicas. It keeps the peers' cursors
// durable, retains the log for them within a quota, starts replays, and requests a repair for what
// was dropped. One instance per core; its tasks start at construction.
class CatchUpService {
 public:
  explicit CatchUpService(const CatchUpDependencies& context);

  using RepairFunction = std::function<Task<Result<>>(NodeId peer)>;
  void set_repair_function(RepairFunction repair_with_peer) {
    repair_with_peer_ = std::move(repair_with_peer);
  }
  // Catch-up delivers the marked partitions through `hooks`, which must live as long as the core.
  void set_repair_hooks(RepairHooks& hooks) { deliveries_.set_repair_hooks(hooks); }

  // A copy of a large partition holds only what this replica lacked. On another replica that could
  // be a part of a write, so it is never replayed: the other replicas get copies of their own.
  //
  // Call before the copy becomes visible. It durably marks `key` for the other replicas, whose
  // RepairHooks::deliver_partition() must wait for the installation.
  // Errors: those of save_checkpoint().
  Task<Result<>> mark_copied_partition(PartitionKey key);
  // Logs `mutation` for this replica alone, and completes when it is synced.
  // Errors: those of LocalReplica::submit_write() and of `check_precondition`, which runs in the
  // task slice that appends the record.
  Task<Result<>> log_copied_partition(Mutation mutation, MutationStamp stamp,
                                      std::function<Result<>()> check_precondition);
  // Call before a large partition is copied to or from `peer`, and keep the result until the copy
  // ends. The copy may complete a quorum, so if `peer` restarts before a later confirm_snapshot(),
  // it counts as having dropped writes. That is durable on completion, unless the disk fails.
  Task<UnconfirmedCopies::Handle> begin_partition_copy(NodeId peer);
  // Call after files were streamed from `peer`. It needs a repair if it restarts before a later
  // confirm_snapshot().
  void record_received_files(NodeId peer);

  // A peer that loses its newest writes must get them again. So from this call on, the log is
  // retained, and a restart resumes, not from a peer's cursor but from its last confirmed one.
  void require_confirmations() { requires_confirmations_ = true; }
  // Tells whether `peer` has all that this core had stored of their shared ranges when its log
  // ended at `last_sequence`. Every decision that relies on the peer's copy must use this function.
  DeliveryState get_delivery_state(NodeId peer, LogSequence last_sequence) const;
  void mark_for_repair(NodeId peer, RepairCause cause) { deliveries_.mark_for_repair(peer, cause); }
  // Replaces all records that are pending or unconfirmed for `peer` by a repair mark.
  void drop_backlog(NodeId peer);
  // No record below the result is pending for `peer`. That includes the dropped ones.
  LogSequence get_cursor(NodeId peer) const { return deliveries_.get_cursor(peer); }
  PeerVerification& get_peer_verification() { return deliveries_.get_peer_verification(); }
  CursorSnapshot capture_cursors() const;
  // Call once it would be detected if `peer` lost a record that it had at the time of `snapshot`.
  void confirm_snapshot(NodeId peer, const CursorSnapshot& snapshot);
  // `peer` has restarted. The unconfirmed records from `first` through `last` become pending again,
  // and those that it must have before it serves reads are replayed ahead of all others.
  void rewind_cursor(NodeId peer, LogSequence first, LogSequence last);
  bool is_restart_replay_complete(NodeId peer) const {
    return is_backlog_recovered_ && !deliveries_.get_pending_writes().has_restart_backlog(peer);
  }
  // Whether `peer` may lack writes that no replay will deliver.
  bool needs_repair(NodeId peer) const { return deliveries_.get_repair_marks().contains(peer); }
  bool has_dropped_writes(NodeId peer) const { return deliveries_.has_dropped_writes(peer); }
  // Whether has_dropped_writes() is true, or would be after rewind_cursor().
  bool would_need_pull(NodeId peer) const;
  // No log record from the result on was lost, or dropped for the quota, before `peer` had it.
  LogSequence get_lost_records_end(NodeId peer) const {
    return deliveries_.get_lost_records_end(peer);
  }
  bool has_marked_partitions(NodeId peer) const {
    return deliveries_.find_partition_marks(peer) != nullptr;
  }
  // 0 unless needs_repair(peer). It changes whenever the peer may lack further data.
  uint64_t count_repair_marks(NodeId peer) const {
    if (!needs_repair(peer)) return 0;
    return deliveries_.get_repair_marks().at(peer) + deliveries_.get_partition_mark_count();
  }
  // Makes the cursors and the repair marks durable now.
  // Errors: not_ready: the backlog of earlier processes is still being read. disk_full, io_error.
  Task<Result<>> save_checkpoint();

  // Completes when the writes that earlier processes have logged are in the StoredWrites.
  [[nodiscard]] ConditionVariable::Awaiter wait_for_stored_writes() {
    return has_loaded_stored_writes_.wait();
  }
  // Call after data was lost or discarded, and before it is copied again. A replay then stores the
  // writes that are in the log so far a second time, also after a restart.
  // Errors: those of save_checkpoint().
  Task<Result<>> invalidate_stored_writes();

 private:
  LogSequence& get_confirmed_cursor(NodeId peer);
  void confirm_cursor(NodeId peer, LogSequence cursor);
  LogSequence get_min_confirmed_cursor(NodeId excluded_peer);
  void track_outage(NodeId peer, uint64_t absent_tick_count);
  Task<> recover_settled_ranges();
  Task<> checkpoint_settled_ranges();
  void start_replay(NodeId peer);
  Task<> run_service();
  Task<> poll_streams_for_one_tick();
  Task<Result<>> recover_pending_writes(LogSequence end_sequence);
  Task<> load_stored_writes();
  void restore_repair_marks(const std::vector<NodeId>& peers, RepairCause cause);
  void mark_all_peers_for_repair(std::string_view reason,
                                 RepairCause cause = RepairCause::dropped_writes);
  void forget_removed_peers();
  void start_peer_tasks();
  Task<> run_replay(NodeId peer);
  Task<> run_repair(NodeId peer);
  Task<Result<>> repair_marked_data(NodeId peer);
  void complete_repair(NodeId peer, uint64_t mark);
  Task<> run_checkpoint_loop();
  Task<> enforce_quota();
  CursorState capture_state();

  const CatchUpDependencies& context_;
  DeliveryTracker& deliveries_;
  const std::string path_;
  // The records below it are from earlier processes.
  const LogSequence start_sequence_;
  RepairFunction repair_with_peer_;
  bool requires_confirmations_ = false;
  std::map<NodeId, LogSequence> confirmed_cursors_;
  UnconfirmedCopies unconfirmed_copies_;
  // The default cursor of the last checkpoint, at which a new peer starts.
  LogSequence checkpoint_cursor_ = start_sequence_;
  // The end of the log at the previous tick. A peer whose cursor is below it is behind.
  LogSequence previous_tick_sequence_;
  // The ends of the log at the last ticks, oldest first.
  std::deque<LogSequence> recent_log_ends_;
  SettledRangesByPeer settled_ranges_;
  SettledRangesByPeer saved_settled_ranges_;
  // The settled range of each peer's last outage, until the peer is observed again.
  std::map<NodeId, SequenceRange> outages_;
  bool is_backlog_recovered_ = false;
  // The peers that restarted before that.
  std::set<NodeId> early_restarted_peers_;
  LogSequence first_intact_sequence_{1};  // See CursorState.
  Event has_loaded_stored_writes_;
  Semaphore checkpoint_mutex_{1};
  std::optional<CursorState> saved_state_;
  std::set<NodeId> replaying_peers_;
  std::set<NodeId> repairing_peers_;
};

}  // namespace widecore::replication
