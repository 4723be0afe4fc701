#include "runtime/core/disk_scheduler.h"

#include <algorithm>
#include <cerrno>

namespace widecore {

Task<SystemResult<size_t>> DiskScheduler::transfer_data(FileHandle& file, DiskRequest request) {
  const SchedulingClass scheduling_class = get_scheduling_class();
  const bool is_read = request.operation == DiskOperation::read;
  size_t transferred = 0;
  while (transferred < request.size) {
    DiskRequest unit{request.operation, request.offset + transferred, request.data + transferred,
                     request.size - transferred};
    SystemResult<size_t> count;
    if (is_background(scheduling_class)) {
      unit.size = std::min(unit.size, kBackgroundUnitBytes);
      Admission admission;
      admission.cost = std::max(unit.size, kMinRequestCost);
      enqueue_background(scheduling_class, admission);
      co_await admission.is_admitted.wait();
      count = co_await file.execute_request(unit);
      background_cost_in_flight_ -= admission.cost;
      admit_background();
    } else {
      Semaphore::Permit permit;
      if (is_read) permit = co_await foreground_reads_.acquire();
      foreground_read_count_ += is_read;
      count = co_await file.execute_request(unit);
      foreground_read_count_ -= is_read;
    }
    if (!count) co_return count;
    count_transfer(scheduling_class, is_read, *count);
    transferred += *count;
    if (*count == 0 || *count % file.alignment != 0) {
      if (is_read) break;
      co_return std::unexpected(EIO);
    }
  }
  co_return transferred;
}

void DiskScheduler::enqueue_background(SchedulingClass scheduling_class, Admission& admission) {
  ClassState& state = classes_[std::to_underlying(scheduling_class)];
  state.virtual_cost = std::max(state.virtual_cost, last_virtual_cost_);
  state.queue.push_back(admission);
  admit_background();
}

void DiskScheduler::admit_background() {
  while (true) {
    ClassState* next = nullptr;
    for (ClassState& state : classes_) {
      if (state.queue.empty()) continue;
      if (next == nullptr || state.virtual_cost < next->virtual_cost) next = &state;
    }
    if (next == nullptr) return;
    const uint32_t shares = shares_[next - classes_.data()];
    const size_t max_cost = kMaxBackgroundBytes + foreground_read_count_ *
                                                      kBackgroundBytesPerForegroundRead * shares /
                                                      1000;
    if (background_cost_in_flight_ + next->queue.front().cost > max_cost) return;
    Admission& admission = next->queue.pop_front();
    background_cost_in_flight_ += admission.cost;
    last_virtual_cost_ = next->virtual_cost;
    next->virtual_cost += admission.cost / shares;
    admission.is_admitted.set();
  }
}

void DiskScheduler::count_transfer(SchedulingClass scheduling_class, bool is_read, size_t bytes) {
  TransferCounters& counters = counters_[std::to_underlying(scheduling_class)][is_read];
  if (counters.requests == nullptr) [[unlikely]] {
    const MetricLabels labels = {
        {"class", std::string(get_scheduling_class_name(scheduling_class))},
        {"operation", is_read ? "read" : "write"}};
    counters.requests =
        &register_counter("widecore_disk_requests_total", "Completed disk requests.", labels);
    counters.bytes = &register_counter("widecore_disk_bytes_total",
                                       "Bytes read from or written to disk.", labels);
  }
  counters.requests->increment();
  counters.bytes->increment(bytes);
}

}  // namespace widecore
