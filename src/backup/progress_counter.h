#pragma once

#include <functional>

#include "base/bytes.h"
#include "runtime/cross_core.h"

namespace widecore::backup {

// Called on core 0, about once for each 64 MiB, with the bytes written or read so far.
using ProgressListener = std::function<void(uint64_t byte_count)>;

// Sums the progress of all cores on core 0.
class ProgressCounter {
 public:
  explicit ProgressCounter(ProgressListener listener = {}) : listener_(std::move(listener)) {}

  Task<> add_bytes(uint64_t count) {
    return run_on_core(0, [this, count] {
      const uint64_t previous_step = std::exchange(byte_count_, byte_count_ + count) / kStepBytes;
      if (byte_count_ / kStepBytes > previous_step && listener_) listener_(byte_count_);
    });
  }
  uint64_t get_byte_count() const { return byte_count_; }

 private:
  static constexpr uint64_t kStepBytes = 64_MiB;

  const ProgressListener listener_;
  uint64_t byte_count_ = 0;
};

}  // namespace widecore::backup
