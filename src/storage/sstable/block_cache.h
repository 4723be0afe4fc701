#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstring>
#include <memory>
#include <optional>

#include "runtime/aligned_buffer.h"
#include "storage/memory/allocation.h"
#include "storage/memory/cache_policy.h"

namespace widecore::storage {

// Extents of SSTables, by a hash of their identity. It is the alternative to the row cache.
class BlockCache {
 public:
  explicit BlockCache(size_t capacity_bytes) : policy_(capacity_bytes) {}

  std::optional<AlignedBuffer> copy_extent(uint64_t hash) {
    const auto found = entries_.find(hash);
    if (found == entries_.end()) return std::nullopt;
    Entry& entry = *found->second;
    policy_.record_read(entry);
    AlignedBuffer copy(entry.bytes.size(), alignof(std::max_align_t));
    std::memcpy(copy.data(), entry.bytes.data(), copy.size());
    return copy;
  }

  void insert_extent(uint64_t hash, Bytes bytes) {
    std::unique_ptr<Entry>& entry = entries_[hash];
    if (entry) return;
    entry = std::make_unique<Entry>();
    entry->hash = hash;
    entry->bytes = bytes;
    policy_.insert_node(*entry, get_size(*entry));
    policy_.prepare_insertion(hash, get_size);
    while (policy_.get_memory_bytes() > policy_.get_capacity_bytes()) {
      entries_.erase(uint64_t{policy_.evict_node(get_size).hash});
    }
  }

 private:
  struct Entry : CachePolicy::Node {
    std::string bytes;
  };

  static size_t get_size(CachePolicy::Node& node) {
    return sizeof(Entry) + get_allocation_size(static_cast<Entry&>(node).bytes.size());
  }

  CachePolicy policy_;
  absl::flat_hash_map<uint64_t, std::unique_ptr<Entry>> entries_;
};

}  // namespace widecore::storage
