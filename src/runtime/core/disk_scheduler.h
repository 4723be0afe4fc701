#pragma once

#include <array>
#include <cstdint>

#include "runtime/core/backend.h"
#include "runtime/metrics.h"
#include "runtime/synchronization.h"

namespace widecore {

using SchedulingShares = std::array<uint32_t, kSchedulingClassCount>;

// Admits one core's reads and writes to the device. Foreground requests never wait for background
// ones. Background requests are cut into units, few units are in flight, and the classes take
// turns by their shares.
class DiskScheduler {
 public:
  // The device holds at most kMaxBackgroundBytes of one core's background I/O, unless many
  // foreground reads compete with it.
  static constexpr size_t kBackgroundUnitBytes = 128_KiB;
  static constexpr size_t kMaxBackgroundBytes = 256_KiB;

  explicit DiskScheduler(const SchedulingShares& shares) : shares_(shares) {}

  // Executes a read or write in the caller's class. The count is short only at the end of a file.
  Task<SystemResult<size_t>> transfer_data(FileHandle& file, DiskRequest request);

 private:
  // A deeper queue only delays the log and background I/O, and exhausts the block layer's tags.
  static constexpr size_t kMaxForegroundReads = 32;
  // A saturated device serves the classes by their numbers of requests. For each foreground read in
  // flight, a class with 1,000 shares may therefore add this much.
  static constexpr size_t kBackgroundBytesPerForegroundRead = 32_KiB;
  // A small request costs the device about as much as one of this size.
  static constexpr size_t kMinRequestCost = 16_KiB;

  struct Admission : ListNode {
    size_t cost = 0;
    Event is_admitted;
  };
  struct ClassState {
    IntrusiveList<Admission> queue;
    uint64_t virtual_cost = 0;
  };
  struct TransferCounters {
    Counter* requests = nullptr;
    Counter* bytes = nullptr;
  };

  void enqueue_background(SchedulingClass scheduling_class, Admission& admission);
  void admit_background();
  void count_transfer(SchedulingClass scheduling_class, bool is_read, size_t bytes);

  const SchedulingShares& shares_;
  Semaphore foreground_reads_{kMaxForegroundReads};
  std::array<ClassState, kSchedulingClassCount> classes_;
  size_t foreground_read_count_ = 0;  // In flight.
  size_t background_cost_in_flight_ = 0;
  uint64_t last_virtual_cost_ = 0;
  std::array<std::array<TransferCounters, 2>, kSchedulingClassCount> counters_;
};

}  // namespace widecore
