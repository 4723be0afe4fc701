#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <tuple>
#include <vector>

#include "base/uuid.h"
#include "convergence/purge/purge_state.h"
#include "model/placement.h"
#include "runtime/task.h"
#include "storage/log_record.h"
#include "storage/sstable/token_span.h"

// What a node durably knows about the history of its own disk and of its peers' disks.
// docs/internals/recovery.md describes the protocol.
namespace widecore::convergence {

using storage::TokenSpan;
using SpansByTable = std::map<TableId, std::vector<TokenSpan>>;

// The last synced commit log sequence of each core.
using LogPositions = std::vector<storage::LogSequence>;

// A period in which one process of a node observes its peers without interruption.
struct ObservationRun {
  uint64_t boot_id = 0;
  uint64_t pause_count = 0;
  WIDECORE_FIELDS(boot_id, pause_count)

  bool operator==(const ObservationRun&) const = default;
};

// A point in the history of a node's disk.
struct DiskPosition {
  uint64_t boot_id = 0;  // Random, and new for each process.
  // Starts at 1. It rises with each process, also over disk losses, and when a witness reveals one.
  uint64_t boot_number = 0;
  LogPositions log_positions;
  uint64_t gain_count = 0;   // See RecoveryState::gain_count.
  uint64_t pause_count = 0;  // Counts the times that the process stopped observing its peers.
  WIDECORE_FIELDS(boot_id, boot_number, log_positions, gain_count, pause_count)

  ObservationRun get_observation_run() const { return {boot_id, pause_count}; }
  bool operator==(const DiskPosition&) const = default;
};

// Whether no core's position in `positions` is before the one in `required`.
bool has_reached_positions(const LogPositions& positions, const LogPositions& required);

// Data of one core that must be copied from the other replicas before it is read.
struct Loss {
  static constexpr TableId kAllTables{0};

  uint32_t core = 0;
  TableId table_id = kAllTables;
  TokenSpan span;
  // False if the data is merely an earlier state. If true, a tombstone may be missing while the row
  // that it covered is still there.
  bool is_damaged = false;
  // True if the loss has removed no write from a quorum: the node never had the data, or all other
  // replicas have it or get it from the local commit log.
  bool is_redundant = false;
  // True if a purge round has repaired the other replicas from a later state of this disk.
  bool predates_purge_round = false;
  // That state had the core's log records before this one.
  storage::LogSequence first_unrepaired_sequence;
  WIDECORE_FIELDS(core, table_id, span, is_damaged, is_redundant, predates_purge_round,
                  first_unrepaired_sequence)

  auto get_sort_key() const {
    return std::tuple(table_id, span.first, span.last, core, is_damaged, is_redundant,
                      predates_purge_round, first_unrepaired_sequence);
  }
  bool operator==(const Loss&) const = default;
};

// One suspension or removal of `node`. While it lasts, no node that knows of it exchanges data with
// that one.
struct Exclusion {
  NodeId node = 0;
  MetadataEpoch epoch;
  WIDECORE_FIELDS(node, epoch)

  auto operator<=>(const Exclusion&) const = default;
};

// States that the disk has all writes that the local node has acknowledged together with an
// excluded one. It holds until that exclusion ends.
struct Waiver {
  // The replicas whose writes with the excluded node the disk has too.
  std::set<NodeId> delivered_sources;
  WIDECORE_FIELDS(delivered_sources)
};

struct RecoveryState {
  static constexpr size_t kMaxBootCount = 32;

  // The last kMaxBootCount boots and those in `boots_by_witness`, oldest first, each with the last
  // positions known for it.
  std::deque<DiskPosition> boots;
  // Boots for which a loss was recorded, so that further reports about them need no action.
  std::deque<uint64_t> recovered_boot_ids;
  std::vector<Loss> losses;  // Ordered by Loss::get_sort_key(), once RecoveryContext has loaded it.
  // Set from the creation of the file until the node knows whether it ever had another disk.
  bool is_new = false;
  // Set while a node that started empty has losses. It cannot hold purged rows.
  bool is_rebuilding = false;
  // The last position at which each peer was observed.
  std::map<NodeId, DiskPosition> witnessed_positions;
  // The last Transition::plan_epoch whose gained ranges were added to `losses`.
  MetadataEpoch copying_plan_epoch;
  // Only releases up to 0.3.0 save false, until a witness is told of the last boot. Such a boot is
  // not kept, because its number does not show whether it had recorded a loss.
  bool is_last_boot_witnessed = true;
  // Counts the times that gained ranges were added to `losses`. Their files bypass the commit log,
  // so its positions would not reveal a disk from before a gain.
  uint64_t gain_count = 0;
  // The last boot that recorded a total loss, which covers the writes of all earlier ones.
  uint64_t total_loss_boot_number = 0;
  // The last Topology::placement_epoch at which the node, while suspended, discarded its rows of
  // the ranges that it had gained.
  MetadataEpoch resumption_placement_epoch;
  // Until Feature::strict_verification: the witnesses that were observing this node when it last
  // ran with verified ranges. The run is empty for one that was unreachable while another answered.
  std::optional<std::map<NodeId, ObservationRun>> active_witnesses;
  // By host id: the boot id that the witness knew before it was told of another, and that other.
  std::map<Uuid, std::pair<uint64_t, uint64_t>> boots_by_witness;
  uint64_t unused_boot_id = 0;  // Keeps the field order of format version 4.
  // The spans to which `active_witnesses` does not apply, because they were not verified then.
  SpansByTable unverified_spans;
  // Whether witnesses have verified all ranges in the last boot.
  bool is_last_boot_checked = false;
  // The first log sequence of each core after the last earlier boot of that kind, or empty if that
  // is unknown. If the disk is an old copy, only the records from there on are from after its
  // return.
  LogPositions first_unchecked_sequences;
  // The states of the peers that have shown this disk to be behind. Their rounds may have preceded
  // `first_unchecked_sequences`.
  PurgeState missed_purge_state;
  // Set from the operator's end of a verification until a checked boot ends without a loss. An old
  // disk then logs writes with its old confirmed time, so a purge cutoff may refuse their replay.
  bool may_have_backdated_writes = false;
  LogPositions unused_positions;  // Keeps the field order of format version 4.
  // Those of the present exclusions, and of the last one of each node that has resumed.
  std::map<Exclusion, Waiver> waivers;
  // Set from forget_observations() until it has all neighbors: the peers that were observed since
  // then with a verified disk. The loss may have removed the only evidence of any other's rollback.
  std::optional<std::set<NodeId>> reobserved_peers;
  WIDECORE_FIELDS(boots, recovered_boot_ids, losses, is_new, is_rebuilding, witnessed_positions,
                  copying_plan_epoch, is_last_boot_witnessed, gain_count, total_loss_boot_number,
                  resumption_placement_epoch, active_witnesses, boots_by_witness, unused_boot_id,
                  unverified_spans, is_last_boot_checked, first_unchecked_sequences,
                  missed_purge_state, may_have_backdated_writes, unused_positions, waivers,
                  reobserved_peers)

  // Ends the last boot at `log_positions`, which storage has recovered, and starts another.
  void start_boot(uint64_t boot_id, const LogPositions& log_positions);
  // Whether the disk was empty at start_boot(). Valid until `is_new` is cleared.
  bool is_first_boot() const { return is_new && boots.back().boot_number == 1; }
  // Whether the disk has everything that it had at `witnessed`, or has been marked as lost since.
  // A boot that is no longer in the history counts as lost.
  bool includes_position(const DiskPosition& witnessed) const;
  // Whether `run` of `peer` has been observing since this state of
  // the disk. Any other witness may have missed a later state.
  bool has_active_witness(NodeId peer, ObservationRun run) const;
  // Whether this node may have lost a later position of `peer` than it knows, or the writes since.
  bool has_lost_observations(NodeId peer) const {
    return reobserved_peers && !reobserved_peers->contains(peer);
  }
  // Call if the disk has lost a later version of this state, or any records of a commit log.
  void forget_observations() { reobserved_peers.emplace(); }
  // Call if includes_position() is false, and record a total loss. The witness then replaces
  // `witnessed` by a position of the present boot, which no earlier copy of the disk includes.
  void record_missing_position(const DiskPosition& witnessed);
  // Call if the present boot has recorded a total loss. A witness whose own disk is rolled back may
  // later report any boot up to `witnessed`, which must not count as another loss.
  void cover_earlier_boots(const DiskPosition& witnessed);
  // True from a change of core count until the next start_boot(). The cores of `losses` are then
  // those of an earlier count.
  bool is_layout_changing() const { return !boots.empty() && boots.back().log_positions.empty(); }
};

// Errors: not_found, corruption, io_error, unsupported_version.
Task<Result<RecoveryState>> load_recovery_state(std::string path);
// Returns the contents of the file.
ByteBuffer seal_recovery_state(const RecoveryState& state);

}  // namespace widecore::convergence
