#pragma once

#include <optional>
#include <vector>

#include "runtime/aligned_buffer.h"

namespace widecore::storage {

// The unit in which SSTables are written and kept in memory. With its alignment it fills the
// allocator's size class of 128 KiB; an aligned buffer of 128 KiB would occupy 192 KiB.
inline constexpr size_t kChunkSize = 128_KiB - kDiskAlignment;

struct ResidentBudget {
  size_t max_bytes = 0;
  size_t used_bytes = 0;
  size_t lent_bytes = 0;  // The part of `max_bytes` that the row cache may occupy.

  bool has_capacity(size_t size) const { return used_bytes + lent_bytes + size <= max_bytes; }
};

// The chunks of one file that are also in memory. Reads copy from it, so a chunk can be released
// at any time.
class ResidentCopy {
 public:
  explicit ResidentCopy(ResidentBudget& budget) : budget_(budget) {}
  ResidentCopy(ResidentCopy&&) = default;
  ~ResidentCopy();

  // Returns a copy of a byte range, or nothing if a part of it is not resident.
  std::optional<AlignedBuffer> copy_range(uint64_t offset, size_t size) const;
  // Keeps `data` as the chunk `chunk_index` if the budget has capacity for it.
  void offer_chunk(size_t chunk_index, AlignedBuffer data);

  // Selection tells which chunks should be resident.
  void clear_selection();
  void select_range(uint64_t offset, uint64_t size);
  void release_unselected_chunks();
  bool is_selected(size_t chunk_index) const {
    return chunk_index < chunks_.size() && chunks_[chunk_index].is_selected;
  }
  // Returns the index of a selected chunk that is not resident.
  std::optional<size_t> find_missing_chunk() const;

 private:
  struct Chunk {
    AlignedBuffer data;
    bool is_selected = false;
  };

  void release_chunk(Chunk& chunk);

  ResidentBudget& budget_;
  std::vector<Chunk> chunks_;
};

}  // namespace widecore::storage
