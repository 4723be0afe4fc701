#pragma once

#include <cstdint>
#include <functional>
#include <queue>
#include <vector>

#include "base/bytes.h"
#include "runtime/simulation.h"

namespace widecore {

// Virtual time, the pending events, and the random numbers and trace hash of one simulation.
class EventQueue {
 public:
  using Action = std::move_only_function<void()>;

  explicit EventQueue(uint64_t seed) : random_(seed) {}

  MonotonicTime get_time() const { return now_; }
  // Advances the time for the rest of the running event only. Other events are not delayed, as if
  // they ran on other CPUs.
  void charge_time(Duration duration) { now_ += duration; }
  Random& get_random() { return random_; }
  Duration draw_duration(Duration low, Duration high) {
    return Duration(random_.draw_between(low.count(), high.count()));
  }

  // Events of equal time run in the order of scheduling.
  void schedule_at(MonotonicTime time, Action action);
  void schedule_after(Duration delay, Action action) {
    schedule_at(now_ + delay, std::move(action));
  }
  // Runs the next event. If none is due by `limit`, advances to `limit` and returns false.
  bool run_next_event(MonotonicTime limit);

  void trace_value(uint64_t value) { trace_hash_ = mix_bits(trace_hash_ + value); }
  void trace_bytes(Bytes bytes);
  uint64_t get_trace_hash() const { return trace_hash_; }

 private:
  struct Entry {
    MonotonicTime time;
    uint64_t sequence;
    size_t action_index;
    auto operator<=>(const Entry&) const = default;
  };

  MonotonicTime now_ = kSimulationStartTime;
  Random random_;
  uint64_t next_sequence_ = 0;
  uint64_t trace_hash_ = 0;
  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> entries_;
  std::vector<Action> actions_;
  std::vector<size_t> free_action_indexes_;
};

}  // namespace widecore
