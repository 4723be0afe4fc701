#include "cql/execution/batch_gate.h"

namespace widecore::cql {

BatchGate::Admission::Admission(BatchGate& gate)
    : gate_(gate), sequence_number_(gate.next_sequence_number_++) {
  gate_.admissions_.insert(sequence_number_);
}

BatchGate::Admission::~Admission() {
  gate_.admissions_.erase(sequence_number_);
  gate_.has_admission_ended_.notify_all();
}

MonotonicTime BatchGate::get_pause_end_time(std::string_view keyspace) const {
  MonotonicTime end_time = MonotonicTime::min();
  for (const auto& [pause_id, pause] : pauses_) {
    if (pause.keyspaces.contains(keyspace)) end_time = std::max(end_time, pause.end_time);
  }
  return end_time;
}

Task<> BatchGate::wait_for_resumption(MonotonicTime end_time) {
  while (!pauses_.empty() && co_await has_resumed_.wait_until(end_time)) {
  }
}

Task<> BatchGate::pause_batches(uint64_t pause_id, std::set<std::string, std::less<>> keyspaces,
                                Duration duration) {
  const MonotonicTime start_time = get_monotonic_time();
  erase_expired_pauses();
  pauses_[pause_id] = {std::move(keyspaces), start_time + duration};
  const uint64_t sequence_limit = next_sequence_number_;
  while (!admissions_.empty() && *admissions_.begin() < sequence_limit &&
         co_await has_admission_ended_.wait_until(start_time + duration / 2)) {
  }
}

void BatchGate::resume_batches(uint64_t pause_id) {
  pauses_.erase(pause_id);
  erase_expired_pauses();
  if (pauses_.empty()) has_resumed_.notify_all();
}

void BatchGate::erase_expired_pauses() {
  std::erase_if(pauses_,
                [](const auto& entry) { return entry.second.end_time <= get_monotonic_time(); });
}

}  // namespace widecore::cql
