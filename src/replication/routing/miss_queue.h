#pragma once

#include <deque>
#include <functional>

#include "replication/routing/overflow_detector.h"
#include "runtime/metrics.h"
#include "runtime/scheduling/disk_latency.h"
#include "runtime/synchronization.h"

namespace widecore::replication {

// Holds one core's cache misses while its disk has no room for another read. The queue is bounded,
// so that they leave request memory for cache hits and writes. Once it has overflowed, it *sheds*:
// the newest miss starts first and old ones are refused, so only the excess is late. Until then
// every miss is served, which is the back-pressure for clients with bounded concurrency.
// See journal/design/disk-overload.md.
class MissQueue {
 public:
  // Counts a miss as executing. It converts to false if it is empty.
  class [[nodiscard]] Slot {
   public:
    Slot() = default;
    Slot(Slot&& other) noexcept : queue_(std::exchange(other.queue_, nullptr)) {}
    Slot& operator=(Slot other) noexcept {
      std::swap(queue_, other.queue_);
      return *this;
    }
    ~Slot() {
      if (queue_ != nullptr) queue_->release_slot();
    }
    explicit operator bool() const { return queue_ != nullptr; }

   private:
    friend class MissQueue;
    explicit Slot(MissQueue& queue) : queue_(&queue) {}

    MissQueue* queue_ = nullptr;
  };

  // `function` returns the length beyond which the queue overflows. By default it has no limit.
  void set_limit_function(std::function<size_t()> function) { get_limit_ = std::move(function); }
  size_t get_limit() const { return get_limit_(); }

  // Returns an empty slot if the miss must wait.
  Slot try_acquire_slot() {
    if (!misses_.empty() || !has_free_slot()) [[unlikely]]
      return {};
    ++executing_count_;
    return Slot(*this);
  }
  // Returns an empty slot if the miss is refused.
  Task<Slot> wait_for_slot();

  // Zero if the queue is empty.
  Duration get_longest_wait(MonotonicTime now) const {
    return misses_.empty() ? Duration() : now - misses_.front()->arrival_time;
  }

 private:
  struct Miss {
    MonotonicTime arrival_time;
    bool is_refused = false;
    Event is_decided;
  };

  // A miss may hold its slot without using the disk, so it suffices that the disk has room.
  bool has_free_slot() const {
    const size_t read_count = disk_.queued_reads.get_in_flight_count() + starting_count_;
    return std::min(executing_count_, read_count) < disk_.read_depth;
  }
  void release_slot() {
    --executing_count_;
    if (!misses_.empty()) [[unlikely]]
      dispatch_misses();
  }
  void dispatch_misses();
  void refuse_oldest_miss(MonotonicTime now);

  const DiskLatency& disk_ = get_disk_latency();
  std::function<size_t()> get_limit_ = [] { return SIZE_MAX; };
  size_t executing_count_ = 0;
  size_t starting_count_ = 0;  // Those of them whose task has not resumed yet.
  std::deque<Miss*> misses_;   // In the order of arrival.
  OverflowDetector overflow_;
  MonotonicTime shedding_end_;
  Counter& wait_count_ = register_counter("widecore_replica_queued_misses_total",
                                          "Cache misses that waited for room at the disk.");
  Counter& refusal_count_ =
      register_counter("widecore_replica_refused_misses_total",
                       "Cache misses refused because the disk is overloaded.");
};

}  // namespace widecore::replication
