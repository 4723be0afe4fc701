#pragma once

#include <cstddef>

#include "model/compression.h"

namespace widecore::storage {

// Decides which blocks of one SSTable the writer tries to compress. It tries all while the recent
// ones have saved enough, and otherwise a small sample at growing intervals.
class CompressionSampler {
 public:
  explicit CompressionSampler(Compression compression = Compression::none,
                              bool is_rarely_read = false);

  bool should_try_block() const { return compression_ != Compression::none && bytes_to_skip_ == 0; }
  // The largest compressed form that is worth its decompression.
  static size_t get_max_useful_size(size_t payload_size) { return payload_size - payload_size / 8; }

  void record_tried_block(size_t payload_size, size_t stored_size);
  void record_skipped_block(size_t payload_size);

 private:
  Compression compression_;
  double min_saving_;
  // Of the tried blocks since the last pause. Older ones count less.
  size_t payload_bytes_ = 0;
  size_t stored_bytes_ = 0;
  size_t bytes_to_skip_ = 0;
  size_t next_pause_bytes_;
};

}  // namespace widecore::storage
