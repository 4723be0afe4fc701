#pragma once

#include <absl/container/inlined_vector.h>

#include "storage/memory/packed_partition.h"

namespace widecore::storage {

// The versions of one partition in one or more memtables, and their merge with data from disk.
// It is valid until the next write to those memtables.
class PartitionVersions {
 public:
  void add_version(const PackedPartition& version) { versions_.push_back(&version); }

  // Returns the whole partition if there is one version, and that is small.
  std::optional<Bytes> find_encoded_partition() const {
    if (versions_.size() != 1 || versions_[0]->get_blocks() != nullptr) return std::nullopt;
    return versions_[0]->get_contents();
  }

  // Overwrites `output` with the encoded merge of `base` and the versions' headers.
  void merge_headers(const PartitionHeader& base, ByteBuffer& output) const;

  // Merges `base`, which includes `point`, with the versions' blocks at `point`, and omits what
  // `partition_tombstone` covers. The result's range is the intersection of all their ranges. Its
  // views point into the inputs or into `buffer`.
  BlockView merge_blocks(BlockView base, ReadPoint point, Tombstone partition_tombstone,
                         ByteBuffer& buffer) const;

 private:
  absl::InlinedVector<const PackedPartition*, 4> versions_;
};

}  // namespace widecore::storage
