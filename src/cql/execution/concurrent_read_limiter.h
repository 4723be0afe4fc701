#pragma once

#include <algorithm>
#include <array>
#include <vector>

#include "base/bytes.h"
#include "model/ids.h"
#include "runtime/heap_pressure.h"
#include "runtime/synchronization.h"

namespace widecore::cql {

// Bounds the memory of the partitions that the IN relations of one core read concurrently. A read
// returns a whole row whatever its byte limit is, so it is charged the size of its table's recent
// results. No request waits here: its admission permit covers one read at a time.
// Ownership: one core.
class ConcurrentReadLimiter {
 public:
  // Of the concurrent reads of one request.
  static constexpr size_t kMaxRequestBytes = 8_MiB;
  static constexpr size_t kMaxReadCount = 256;

  struct Reservation {
    size_t read_count = 1;
    size_t bytes_per_read = 0;
    std::vector<Semaphore::Permit> permits;
  };

  explicit ConcurrentReadLimiter(size_t capacity_bytes) : memory_(capacity_bytes) {}

  // Reserves between 1 and `max_read_count` reads, each of which copies `range_bytes`.
  Reservation reserve_reads(TableId table_id, size_t max_read_count, size_t range_bytes) {
    if (is_heap_exhausted()) return {};
    const size_t estimate = result_sizes_[table_id.get_value() % result_sizes_.size()];
    const size_t read_bytes = estimate == 0 ? kUnknownResultBytes : add_margin(estimate);
    // The other half remains for later requests.
    const size_t max_bytes = std::min(kMaxRequestBytes, memory_.get_available_units() / 2);
    const size_t added_count = std::min(max_read_count - 1, max_bytes / (read_bytes + range_bytes));
    Reservation reservation{1 + added_count, read_bytes};
    reservation.permits.push_back(memory_.try_acquire(added_count * (read_bytes + range_bytes)));
    return reservation;
  }

  // Returns false if a result exceeds its estimate and the free memory, so it must be discarded.
  bool try_retain_result(Reservation& reservation, size_t result_bytes) {
    return result_bytes <= reservation.bytes_per_read ||
           reservation.permits.emplace_back(
               memory_.try_acquire(result_bytes - reservation.bytes_per_read));
  }

  // The estimate is a maximum that decays slowly, since a table may mix small and large rows.
  void record_result(TableId table_id, size_t result_bytes) {
    size_t& estimate = result_sizes_[table_id.get_value() % result_sizes_.size()];
    estimate = std::max(
        {result_bytes, size_t{1}, estimate - (estimate + kMaxReadCount - 1) / kMaxReadCount});
  }

 private:
  static constexpr size_t kUnknownResultBytes = 256_KiB;

  // Small results vary by large factors, and one that exceeds its reservation is read again.
  static size_t add_margin(size_t estimate) {
    constexpr size_t kReadStateBytes = 2_KiB;
    constexpr size_t kMarginFactor = 8;
    constexpr size_t kMaxSmallResultBytes = 16_KiB;
    return std::max(estimate,
                    std::min(kReadStateBytes + kMarginFactor * estimate, kMaxSmallResultBytes));
  }

  Semaphore memory_;
  std::array<size_t, 1024> result_sizes_{};  // Tables may share an entry. 0: no result yet.
};

}  // namespace widecore::cql
