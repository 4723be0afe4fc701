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

MonotonicTime BatchGate::find_pause_end_time(const std::set<std::string_view>& keyspaces,
                                             PauseMode min_mode) const {
  MonotonicTime end_time = MonotonicTime::min();
  for (const auto& [pause_id, pause] : pauses_) {
    if (pause.mode < min_mode) continue;
    for (const std::string_view keyspace : keyspaces) {
      if (pause.keyspaces.contains(keyspace)) end_time = std::max(end_time, pause.end_time);
    }
  }
  return end_time;
}

Task<Result<>> BatchGate::wait_for_resumption(std::set<std::string_view> keyspaces,
                                              size_t batch_bytes, MonotonicTime deadline,
                                              RequestMemory* memory) {
  const MonotonicTime start_time = get_monotonic_time();
  const MonotonicTime max_end_time = start_time + (deadline - start_time) / 2;
  const auto has_pause = [&](PauseMode min_mode) {
    return find_pause_end_time(keyspaces, min_mode) > get_monotonic_time();
  };
  if (!has_pause(PauseMode::advisory)) co_return Result<>();
  if (waiting_bytes_ + batch_bytes > max_waiting_bytes_ && memory != nullptr &&
      memory->try_leave_ordinary_class()) {
    co_return make_error(ErrorCode::overloaded,
                         "the logged batch was not applied: batches of {} bytes wait for a backup",
                         waiting_bytes_);
  }
  waiting_bytes_ += batch_bytes;
  for (const PauseMode mode : {PauseMode::advisory, PauseMode::strict}) {
    const MonotonicTime end_time = std::min(find_pause_end_time(keyspaces, mode), max_end_time);
    while (has_pause(mode) && co_await has_resumed_.wait_until(end_time)) {
    }
  }
  waiting_bytes_ -= batch_bytes;
  if (!has_pause(PauseMode::strict)) co_return Result<>();
  co_return make_error(ErrorCode::overloaded,
                       "the logged batch was not applied: a backup or snapshot cannot end without "
                       "a pause of logged batches, for which this one has waited {} ms; repeat it",
                       (get_monotonic_time() - start_time) / 1ms);
}

Task<> BatchGate::pause_batches(uint64_t pause_id, std::set<std::string, std::less<>> keyspaces,
                                Duration duration, PauseMode mode) {
  const MonotonicTime start_time = get_monotonic_time();
  erase_expired_pauses();
  pauses_[pause_id] = {std::move(keyspaces), start_time + duration, mode};
  const uint64_t sequence_limit = next_sequence_number_;
  while (!admissions_.empty() && *admissions_.begin() < sequence_limit &&
         co_await has_admission_ended_.wait_until(start_time + duration / 2)) {
  }
}

void BatchGate::resume_batches(uint64_t pause_id) {
  pauses_.erase(pause_id);
  erase_expired_pauses();
  has_resumed_.notify_all();
}

void BatchGate::erase_expired_pauses() {
  std::erase_if(pauses_,
                [](const auto& entry) { return entry.second.end_time <= get_monotonic_time(); });
}

}  // namespace widecore::cql
