#pragma once

#include <absl/functional/function_ref.h>

#include <span>

#include "model/partition_writer.h"

// The last-write-wins merge of encoded partitions. Its result depends neither on the order of the
// inputs nor on duplicates. The functions append to their output, which must not overlap an input,
// and do not yield: pass blocks of bounded size.
namespace widecore {

// The timestamp of a tombstone whose key no client can write any more. It covers all data of the
// key, and it neither needs nor raises a timestamp floor.
inline constexpr Timestamp kRetiredKeyTimestamp = std::numeric_limits<Timestamp>::max() - 1;

inline bool is_purge_allowed_by_floor(Timestamp tombstone_timestamp, Timestamp floor) {
  return tombstone_timestamp <= floor || tombstone_timestamp == kRetiredKeyTimestamp;
}

// What a merge omits, together with what that covers. The default omits nothing.
struct PurgeBound {
  // Tombstones must have been deleted, and cells and row markers have expired, before this time.
  WallSeconds time = 0;
  // An item with a later timestamp stays, because a client may still write what it hides.
  Timestamp timestamp_floor = std::numeric_limits<Timestamp>::max();

  bool includes_tombstone(Tombstone tombstone) const {
    return tombstone.deletion_time < time &&
           is_purge_allowed_by_floor(tombstone.timestamp, timestamp_floor);
  }
};

struct MergeOptions {
  // The merged tombstone of all versions of the partition. Whatever it covers is omitted.
  Tombstone partition_tombstone;
  // The output is the block of this range. Inputs may extend beyond it.
  PositionRange range;
  PurgeBound purge_bound{};
};

// Merges blocks of one partition. With one input it clips that block to `options.range`.
void merge_entries(std::span<const Bytes> blocks, const MergeOptions& options, EntryWriter& writer);
void merge_entries(std::span<const Bytes> blocks, const MergeOptions& options, ByteBuffer& output);

// Appends the merged header, and returns the merged partition tombstone even if it was purged.
Tombstone merge_headers(std::span<const PartitionHeader> headers, ByteBuffer& output,
                        PurgeBound purge_bound = {});

void merge_partitions(std::span<const Bytes> partitions, ByteBuffer& output,
                      PurgeBound purge_bound = {});

// Appends a partition with the parts of `merged` that `version` lacks, so that merging it into
// `version` gives `merged`. `merged` must already include `version`. Returns false, and appends
// nothing, if nothing is lacking.
bool compute_difference(Bytes merged, Bytes version, ByteBuffer& output);

// Cuts `block`, which covers `range`, into consecutive blocks of at most about `target_size` bytes
// (more only for a larger row), and passes each to `consume_block`; the views are valid during the
// call. Cuts are made where the shortest prefix changes, so that blocks tend to start with a group.
void split_block(Bytes block, PositionRange range, size_t target_size,
                 absl::FunctionRef<void(PositionRange, Bytes)> consume_block);

}  // namespace widecore
