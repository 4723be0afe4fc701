#pragma once

#include <map>
#include <string>
#include <vector>

#include "replication/messages/replicated_write.h"
#include "runtime/task.h"

namespace widecore::replication {

// The log sequences from `first` to before `end`.
struct SequenceRange {
  LogSequence first;
  LogSequence end;
  WIDECORE_FIELDS(first, end)

  bool operator==(const SequenceRange&) const = default;
};

// A record is *settled* for a peer if the peer cannot have acknowledged it to a coordinator since
// its disk was last observed. A peer that restarts with a backlog need not wait for such records.
// Forgetting a range is safe.
struct SettledRanges {
  static constexpr size_t kMaxRangeCount = 8;

  // Ascending and disjoint.
  std::vector<SequenceRange> ranges;
  WIDECORE_FIELDS(ranges)

  void add_range(SequenceRange added);
  // Removes the ranges that end at or before `sequence`.
  void remove_below(LogSequence sequence);
  bool operator==(const SettledRanges&) const = default;
};

using SettledRangesByPeer = std::map<NodeId, SettledRanges>;

// Errors: not_found, io_error, corruption, unsupported_version.
Task<Result<SettledRangesByPeer>> load_settled_ranges(std::string store_directory);
// Replaces the file atomically and durably.
Task<Result<>> save_settled_ranges(std::string store_directory, const SettledRangesByPeer& ranges);

}  // namespace widecore::replication
