#include "storage/sstable/compression_sampler.h"

#include <algorithm>

#include "base/bytes.h"

namespace widecore::storage {
namespace {

// The repeated positions and timestamps of incompressible values save up to a quarter, which does
// not pay for the CPU time: journal/design/sstable-compression.md. The smaller saving suffices if
// the table names a codec, or if lookups rarely read the file.
constexpr double kMinAutomaticSaving = 1.0 / 3;
constexpr double kMinRequestedSaving = 1.0 / 8;

constexpr size_t kSampleBytes = 16_KiB;
// Once this much has compressed well, a few blocks that do not are no reason to pause.
constexpr size_t kWindowBytes = 256_KiB;
constexpr size_t kMinPauseBytes = 256_KiB;
constexpr size_t kMaxPauseBytes = 4_MiB;
constexpr size_t kPauseGrowthFactor = 4;

}  // namespace

CompressionSampler::CompressionSampler(Compression compression, bool is_rarely_read)
    : compression_(compression),
      min_saving_(compression == Compression::automatic && !is_rarely_read ? kMinAutomaticSaving
                                                                           : kMinRequestedSaving),
      next_pause_bytes_(kMinPauseBytes) {}

void CompressionSampler::record_tried_block(size_t payload_size, size_t stored_size) {
  payload_bytes_ += payload_size;
  stored_bytes_ += stored_size;
  if (payload_bytes_ < kSampleBytes) return;
  if (stored_bytes_ > (1 - min_saving_) * payload_bytes_) {
    // A sample of large blocks is larger, and so is the pause after it.
    bytes_to_skip_ = next_pause_bytes_ * (payload_size / kSampleBytes + 1);
    next_pause_bytes_ = std::min(next_pause_bytes_ * kPauseGrowthFactor, kMaxPauseBytes);
    payload_bytes_ = stored_bytes_ = 0;
  } else if (payload_bytes_ >= kWindowBytes) {
    next_pause_bytes_ = kMinPauseBytes;
    payload_bytes_ /= 2;
    stored_bytes_ /= 2;
  }
}

void CompressionSampler::record_skipped_block(size_t payload_size) {
  bytes_to_skip_ -= std::min(bytes_to_skip_, payload_size);
}

}  // namespace widecore::storage
