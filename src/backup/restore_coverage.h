#pragma once

#include <span>

#include "backup/restore_ledger.h"

namespace widecore::backup {

// How much of one source table's latest backup has been restored into one table.
struct RestoreCoverage {
  enum class State : uint8_t {
    // The snapshots have format version 1, which records no ranges. Or they do not record their
    // end, and one is outdated if another ended late.
    unknown,
    incomplete,  // There are missing or partial ranges, partial columns or outdated snapshots.
    quorum,      // Every write that a majority of its replicas had is restored.
    complete,    // Every range is restored from intact snapshots of all of its replicas.
  };

  State state = State::unknown;
  std::vector<storage::TokenSpan> missing_ranges;  // Restored from no replica.
  // Restored from so few replicas that a majority may have had a write without them.
  std::vector<storage::TokenSpan> partial_ranges;
  std::vector<std::string> missing_nodes;  // Source nodes whose snapshot is not restored.
  std::vector<std::string> damaged_nodes;  // Those whose snapshot is restored, but not intact.
  // Restored from some snapshots, although they were dropped before others were taken.
  std::vector<std::string> partial_columns;
  // Restored snapshots that may hold data whose deletion was purged before another one read it.
  std::vector<std::string> outdated_snapshots;
  bool has_moved_keys = false;       // An upgrade moved legacy keys between two of the snapshots.
  bool has_partial_batches = false;  // It may have: the snapshots did not share a BackupHold.
  // These two are set only if an alias reads the target.
  // The source's alias switched to it after one of the snapshots, which may precede its load.
  bool has_later_alias_switch = false;
  // The source's alias stopped writing it before one of the snapshots, and there are logged
  // batches.
  bool has_earlier_alias_removal = false;
  std::string backup_name;
  // The state refers to the writes before this time, at which the first snapshot started.
  int64_t backup_microseconds = 0;
};

// Returns one element for each source table of which a restore into `target` has begun.
Task<std::vector<RestoreCoverage>> compute_coverage(std::span<const RestoreReceipt> receipts,
                                                    const TableSchema& target,
                                                    bool is_read_by_alias);

}  // namespace widecore::backup
