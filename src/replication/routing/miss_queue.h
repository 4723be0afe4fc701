#pragma once

#include <deque>
#include <functional>

#include "replication/routing/overflow_detector.h"
#include "runtime/metrics.h"
#include "runtime/scheduling/disk_latency.h"
#include "runtime/synchronization.h"

namespace widecore::replication {

// Holds one core's cache misses while its disk has no room for another read. A long queue starts
// its newest miss first, so that a shortage delays only its excess. That backlog is served when the
// disk has room again, and is refused only if it overflows or persists.
// See journal/design/disk-overload.md.
class MissQueue {
 public:
  // The node that coordinates a read, and whose request memory it holds.
  enum class Origin : uint8_t { local, remote };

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

  // `function` returns how many reads may keep their request memory while they wait. A queue up to
  // that length refuses none. By default it has no limit.
  void set_limit_function(std::function<size_t()> function) { get_limit_ = std::move(function); }
  size_t get_limit() const { return get_limit_(); }
  // These have no result yet, so admission lends their request memory to other requests.
  size_t get_local_miss_count() const { return local_miss_count_; }

  // Returns an empty slot if the miss must wait.
  Slot try_acquire_slot() {
    if (!misses_.empty() || !has_free_slot()) [[unlikely]]
      return {};
    ++executing_count_;
    return Slot(*this);
  }
  // Returns an empty slot if the miss is refused.
  Task<Slot> wait_for_slot(Origin origin);

  // Zero if the queue is empty.
  Duration get_longest_wait(MonotonicTime now) const {
    return misses_.empty() ? Duration() : now - misses_.front()->arrival_time;
  }

 private:
  enum class State : uint8_t {
    // The oldest miss starts first, which is the back-pressure for bounded concurrency.
    in_order,
    // The newest miss starts first.
    deferring,
    // Likewise, and old ones are refused.
    shedding,
  };

  struct Miss {
    MonotonicTime arrival_time;
    Origin origin = Origin::local;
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
  void update_state(MonotonicTime now);
  bool should_resume_shedding(MonotonicTime now) const;
  void refuse_oldest_miss();
  void resume_miss(Miss& miss);

  const DiskLatency& disk_ = get_disk_latency();
  std::function<size_t()> get_limit_ = [] { return SIZE_MAX; };
  size_t executing_count_ = 0;
  size_t starting_count_ = 0;  // Those of them whose task has not resumed yet.
  std::deque<Miss*> misses_;   // In the order of arrival.
  size_t local_miss_count_ = 0;
  OverflowDetector overflow_;
  State state_ = State::in_order;
  MonotonicTime last_long_time_;  // When the length last exceeded the limit.
  MonotonicTime overload_start_;  // Since when it has done so without a long gap.
  MonotonicTime shedding_start_;
  MonotonicTime shedding_end_ = MonotonicTime::min();
  Counter& wait_count_ = register_counter("widecore_replica_queued_misses_total",
                                          "Cache misses that waited for room at the disk.");
  Counter& refusal_count_ =
      register_counter("widecore_replica_refused_misses_total",
                       "Cache misses refused because the disk is overloaded.");
};

}  // namespace widecore::replication
