#pragma once

#include <span>

#include "model/read_command.h"

// Combines the differing results that replicas returned for one partition.
namespace widecore::replication {

std::vector<Bytes> list_live_positions(Bytes partition, WallSeconds now);

ReadResult copy_result(const ReadResult& result);
bool are_results_equal(const ReadResult& left, const ReadResult& right);

// Merges `versions` and applies `command`. The result ends at the first position about which some
// version says nothing, because it stopped at a limit or skipped the rest of a group; it then has
// has_more. `versions` answer `requested_slice`, which is command.slice or a wider form of it.
ReadResult reconcile_results(const ReadCommand& command, const Slice& requested_slice,
                             std::span<const ReadResult* const> versions);

// Removes the grouping of `slice` and raises its row limit. Returns false, with `slice` unchanged,
// if neither restricted any of `versions`.
bool widen_slice(Slice& slice, std::span<const ReadResult* const> versions);

// Returns the Slice::ranges that select just the rows and the deleted ranges of `partition`.
ByteBuffer make_exact_ranges(Bytes partition);

// Returns an encoded partition with the parts of `reconciled` that `version` lacks, or no bytes.
ByteBuffer compute_repair(Bytes reconciled, const ReadResult& version);

}  // namespace widecore::replication
