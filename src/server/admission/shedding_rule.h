#pragma once

#include <cstddef>
#include <cstdint>

namespace widecore::server {

// Decides what happens to the overdue requests of one queue. Rejections hide whether the overload
// still exists, because a saturating closed loop has overdue requests too. So shedding lasts only a
// few checks. Overdue requests are then deferred instead: an open loop fills the queue again, and a
// closed loop cannot. See journal/design/verified-shedding.md.
class SheddingRule {
 public:
  enum class State : uint8_t {
    queueing,   // Requests are served in the order of their arrival.
    shedding,   // Overdue requests are rejected.
    verifying,  // Overdue requests wait behind newer ones.
  };

  State get_state() const { return state_; }
  bool is_active() const { return state_ != State::queueing; }
  // For a queue that cannot wait until it is long enough to be certain of an overload.
  void start_verification() { enter_state(State::verifying); }
  void count_admission() { ++admission_count_; }
  // Call for each request that is rejected or deferred, and only once.
  void count_overdue_request() { ++overdue_count_; }
  size_t get_admission_count() const { return admission_count_; }
  size_t get_overdue_count() const { return overdue_count_; }

  // Call at a fixed interval. `length` includes the deferred requests. `is_overloaded` tells that
  // the queue is longer than a client with bounded concurrency would make it.
  void check_queue(size_t length, bool is_overloaded);

 private:
  void enter_state(State state);
  // Returns false if `length` is within the range of the earlier checks.
  bool extend_length_range(size_t length);

  State state_ = State::queueing;
  // In State::verifying, only the consecutive checks that have found a stable length.
  int check_count_ = 0;
  // The highest length in State::verifying, and the lowest one since then.
  size_t max_length_ = 0;
  size_t min_length_ = 0;
  // Since the last check.
  size_t admission_count_ = 0;
  size_t overdue_count_ = 0;
};

}  // namespace widecore::server
