#pragma once

#include <memory>
#include <vector>

#include "storage/memory/packed_partition.h"

namespace widecore::storage {

// A version of a partition that no write changes while this object exists. It is a copy, or it
// belongs to a memtable until that is freed. Ownership: one core.
class FrozenVersion {
 public:
  // `owned_bytes` is the total memory of the versions that belong to no memtable.
  FrozenVersion(PackedPartition& partition, size_t& owned_bytes)
      : partition_(partition), owned_bytes_(owned_bytes) {}
  FrozenVersion(const FrozenVersion&) = delete;
  FrozenVersion& operator=(const FrozenVersion&) = delete;
  ~FrozenVersion() {
    if (!is_owner_) return;
    owned_bytes_ -= partition_.get_memory_bytes();
    PackedPartition::destroy(&partition_);
  }

  void take_ownership() {
    is_owner_ = true;
    owned_bytes_ += partition_.get_memory_bytes();
  }
  const PackedPartition& get_partition() const { return partition_; }

 private:
  PackedPartition& partition_;
  size_t& owned_bytes_;
  bool is_owner_ = false;
};

using FrozenVersions = std::vector<std::shared_ptr<const FrozenVersion>>;

}  // namespace widecore::storage
