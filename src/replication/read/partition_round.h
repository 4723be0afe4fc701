#pragma once

#include <optional>

#include "replication/read/result_memory.h"
#include "replication/replica/tracked_read_rule.h"
#include "replication/request/read_round.h"

namespace widecore::replication {

// A ReadRound of kReadVerb, with its answers as results. The constructor's reference arguments and
// the bytes of `request` must outlive it.
class PartitionRound final : private ReadRound::Request {
 public:
  // `local_result` receives the answer of this core, if the round asks it.
  PartitionRound(ReadRoundFactory& rounds, LocalReplica& local_replica, const ReplicaPlan& plan,
                 const RoundSettings& settings, const ReadRequest& request,
                 ReadResult& local_result);

  // Counts `local_result` as the answer of this core, which must be the first in the plan. The
  // others then receive its digest, and send no equal result.
  void add_cached_answer();
  // Remote replicas omit a result that equals `result`, which must outlive the round.
  void set_expected_result(ReadResult& result);
  // Asks the replicas that have synced `view` only to check it.
  void request_checks(const TrackedReadRule& rule, TrackedReadRule::View view) {
    rule_ = &rule;
    view_ = view;
  }
  // Reads the replicas' snapshots `ids`, which then last until `deadline`. With `are_new`, each
  // replica that is asked opens one, and `ids` receives them.
  void use_snapshots(SnapshotIds& ids, bool are_new, MonotonicTime deadline);

  // The round fails if `reservation`, which must outlive it, cannot cover the answers that it
  // retains while it waits.
  void limit_memory(ResultMemory::Reservation& reservation) { reservation_ = &reservation; }
  // Of `local_result` and of the remote answers. Requires decode_answers().
  size_t get_result_bytes() const;

  // Awaitable: see ReadRound.
  ReadRound& run_round() { return round_; }
  const ReadRound& get_round() const { return round_; }
  const ReadRequest& get_request() const { return request_; }

  // Call once after a complete round, and before the functions below. Errors: corruption.
  Result<> decode_answers();
  // By index in the plan. Null unless that replica answered with a result or an equal digest.
  ReadResult* find_result(size_t replica_index) const { return results_[replica_index]; }
  // Null if the results differ, or there is none.
  ReadResult* find_common_result() const;
  // The replicas that answered that nothing is pending.
  std::span<const NodeId> get_checkers() const { return checkers_; }

 private:
  void append_request(ByteBuffer& output, const PlannedReplica& receiver) override;
  void call_local_replica(ReadRound::LocalCall call) override;
  bool try_retain_answer(size_t response_bytes) override;
  SnapshotId assign_snapshot_id(NodeId node);

  LocalReplica& local_replica_;
  const ReplicaPlan& plan_;
  ReadRequest request_;
  ReadResult& local_result_;
  ReadResult* expected_result_ = &local_result_;  // Of `request_.expected_digest`.
  const TrackedReadRule* rule_ = nullptr;
  TrackedReadRule::View view_;
  SnapshotIds* snapshot_ids_ = nullptr;
  ResultMemory::Reservation* reservation_ = nullptr;
  size_t retained_response_bytes_ = 0;
  ReadRound round_;
  std::vector<ReadResult> remote_results_;
  absl::InlinedVector<ReadResult*, 3> results_;
  NodeList checkers_;
};

}  // namespace widecore::replication
