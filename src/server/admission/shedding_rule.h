#pragma once

#include <cstddef>
#include <utility>

#include "runtime/clock.h"

namespace widecore::server {

// Decides when one queue rejects requests. Shedding starts late, so that neither a pause nor a
// client with bounded concurrency causes errors. It then holds the queue's delay at a target, so
// that rejections are fast and the other requests are still useful.
class SheddingRule {
 public:
  static constexpr Duration kTargetDelay = 2ms;
  // A shorter queue is back-pressure: its clients probably wait for responses before they send
  // more.
  static constexpr size_t kMinQueueLength = 2048;
  // The checks that a queue may remain long before it is shed.
  static constexpr int kGraceCheckCount = 2;

  bool is_shedding() const { return is_shedding_; }
  bool should_reject(Duration delay) const { return is_shedding_ && delay > kTargetDelay; }
  void count_admission() { ++admission_count_; }
  void count_rejection() { ++rejection_count_; }
  size_t get_admission_count() const { return admission_count_; }
  size_t get_rejection_count() const { return rejection_count_; }

  // Call at a fixed interval. A queue that `is_full` cannot grow, so its length shows no trend.
  void check_queue(size_t length, bool is_full) {
    long_check_count_ = length >= kMinQueueLength ? long_check_count_ + 1 : 0;
    const bool is_draining = length < std::exchange(previous_length_, length) && !is_full;
    is_shedding_ = (long_check_count_ > kGraceCheckCount && !is_draining) ||
                   rejection_count_ * kMaxAdmissionsPerRejection > admission_count_;
    admission_count_ = rejection_count_ = 0;
  }

 private:
  // A busy core exceeds the target now and then without being overloaded.
  static constexpr size_t kMaxAdmissionsPerRejection = 32;

  bool is_shedding_ = false;
  int long_check_count_ = 0;
  size_t previous_length_ = 0;
  // Since the last check.
  size_t admission_count_ = 0;
  size_t rejection_count_ = 0;
};

}  // namespace widecore::server
