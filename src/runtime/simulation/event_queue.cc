#include "runtime/simulation/event_queue.h"

#include <algorithm>

#include "base/checksum.h"

namespace widecore {

void EventQueue::schedule_at(MonotonicTime time, Action action) {
  if (free_action_indexes_.empty()) {
    free_action_indexes_.push_back(actions_.size());
    actions_.emplace_back();
  }
  const size_t index = free_action_indexes_.back();
  free_action_indexes_.pop_back();
  actions_[index] = std::move(action);
  entries_.push({std::max(time, now_), next_sequence_++, index});
}

bool EventQueue::run_next_event(MonotonicTime limit) {
  if (entries_.empty() || entries_.top().time > limit) {
    now_ = std::max(now_, limit);
    return false;
  }
  const Entry entry = entries_.top();
  entries_.pop();
  now_ = entry.time;
  trace_value(now_.time_since_epoch().count() ^ (entry.sequence << 32));
  Action action = std::move(actions_[entry.action_index]);
  free_action_indexes_.push_back(entry.action_index);
  action();
  now_ = entry.time;
  return true;
}

void EventQueue::trace_bytes(Bytes bytes) { trace_value(compute_crc32c(bytes)); }

}  // namespace widecore
