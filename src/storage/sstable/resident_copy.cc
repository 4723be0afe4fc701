#include "storage/sstable/resident_copy.h"

#include <algorithm>

namespace widecore::storage {

ResidentCopy::~ResidentCopy() {
  for (Chunk& chunk : chunks_) release_chunk(chunk);
}

std::optional<AlignedBuffer> ResidentCopy::copy_range(uint64_t offset, size_t size) const {
  const size_t last_chunk = (offset + size - 1) / kChunkSize;
  if (last_chunk >= chunks_.size()) return std::nullopt;
  for (size_t index = offset / kChunkSize; index <= last_chunk; ++index) {
    if (chunks_[index].data.size() == 0) return std::nullopt;
  }
  AlignedBuffer copy(size, alignof(std::max_align_t));
  for (size_t copied = 0; copied < size;) {
    const uint64_t source = offset + copied;
    const Bytes part =
        chunks_[source / kChunkSize].data.view().substr(source % kChunkSize, size - copied);
    std::memcpy(copy.data() + copied, part.data(), part.size());
    copied += part.size();
  }
  return copy;
}

void ResidentCopy::offer_chunk(size_t chunk_index, AlignedBuffer data) {
  if (!budget_.has_capacity(data.size())) return;
  if (chunk_index >= chunks_.size()) chunks_.resize(chunk_index + 1);
  release_chunk(chunks_[chunk_index]);
  budget_.used_bytes += data.size();
  chunks_[chunk_index].data = std::move(data);
}

void ResidentCopy::clear_selection() {
  for (Chunk& chunk : chunks_) chunk.is_selected = false;
}

void ResidentCopy::select_range(uint64_t offset, uint64_t size) {
  const size_t end = (offset + size + kChunkSize - 1) / kChunkSize;
  if (end > chunks_.size()) chunks_.resize(end);
  for (size_t index = offset / kChunkSize; index < end; ++index) chunks_[index].is_selected = true;
}

void ResidentCopy::release_unselected_chunks() {
  for (Chunk& chunk : chunks_) {
    if (!chunk.is_selected) release_chunk(chunk);
  }
  while (!chunks_.empty() && !chunks_.back().is_selected) chunks_.pop_back();
  if (chunks_.empty()) chunks_.shrink_to_fit();
}

std::optional<size_t> ResidentCopy::find_missing_chunk() const {
  const auto missing = std::ranges::find_if(
      chunks_, [](const Chunk& chunk) { return chunk.is_selected && chunk.data.size() == 0; });
  if (missing == chunks_.end()) return std::nullopt;
  return missing - chunks_.begin();
}

void ResidentCopy::release_chunk(Chunk& chunk) {
  budget_.used_bytes -= chunk.data.size();
  chunk.data = {};
}

}  // namespace widecore::storage
