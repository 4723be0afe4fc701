#pragma once

#include <algorithm>
#include <bit>
#include <memory>
#include <vector>

#include "base/bytes.h"
#include "storage/memory/allocation.h"

namespace widecore::storage {

// Allocates small objects consecutively from chunks, and frees only whole chunks.
class Arena {
 public:
  static constexpr size_t kAlignment = 8;
  static constexpr size_t kMaxAllocationSize = 1_KiB;

  // `size` is a multiple of kAlignment, and at most kMaxAllocationSize.
  void* allocate_bytes(size_t size) {
    if (size > unused_size_) add_chunk();
    unused_size_ -= size;
    prefetch_bytes(next_ + std::min(kPrefetchDistance, unused_size_), size);
    return std::exchange(next_, next_ + size);
  }
  // Returns false if there was no chunk.
  bool free_chunk() {
    if (chunks_.empty()) return false;
    memory_bytes_ -= chunks_.back().size;
    chunks_.pop_back();
    unused_size_ = 0;
    return true;
  }
  size_t get_memory_bytes() const { return memory_bytes_; }

 private:
  static constexpr size_t kPrefetchDistance = 1_KiB;
  static constexpr size_t kMaxChunkSize = 128_KiB;

  struct Chunk {
    std::unique_ptr<char[]> data;
    size_t size;
  };

  // Chunks grow with the arena, so that its unused part stays small.
  void add_chunk() {
    unused_size_ =
        std::clamp(std::bit_floor(memory_bytes_ / 8), 2 * kMaxAllocationSize, kMaxChunkSize);
    chunks_.push_back({std::make_unique_for_overwrite<char[]>(unused_size_), unused_size_});
    next_ = chunks_.back().data.get();
    memory_bytes_ += unused_size_;
  }

  std::vector<Chunk> chunks_;
  char* next_ = nullptr;
  size_t unused_size_ = 0;
  size_t memory_bytes_ = 0;
};

}  // namespace widecore::storage
