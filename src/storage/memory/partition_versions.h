#pragma once

#include <absl/container/inlined_vector.h>

#include "storage/memory/packed_partition.h"

namespace widecore::storage {

// The versions of one partition in one or more memtables, and their merge with data from disk.
// It is valid until the next write of the partition.
class PartitionVersions {
 public:
  void add_version(const PackedPartition& version) { versions_.push_back(&version); }

  std::span<const PackedPartition* const> get_versions() const { return versions_; }
  bool is_empty() const { return versions_.empty(); }
  // If all versions are small, returns their merge with the encoded partitions `stored`. It may be
  // in `buffer`.
  std::optional<Bytes> merge_small_versions(ByteBuffer& buffer,
                                            std::span<const Bytes> stored = {}) const;

  // Overwrites `output` with the encoded merge of `base` and the versions' headers.
  void merge_headers(const PartitionHeader& base, ByteBuffer& output) const;

  // Merges `base`, which includes `point`, with the versions' blocks at `point`, and omits what
  // `partition_tombstone` covers. The result's range is the intersection of all their ranges. Its
  // views point into the inputs or into `buffer`.
  BlockView merge_blocks(BlockView base, ReadPoint point, Tombstone partition_tombstone,
                         ByteBuffer& buffer) const;

 private:
  absl::InlinedVector<const PackedPartition*, 8> versions_;
};

}  // namespace widecore::storage
