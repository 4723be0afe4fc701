#pragma once

#include <algorithm>

#include "base/bytes.h"
#include "runtime/process.h"
#include "runtime/synchronization.h"

namespace widecore::replication {

// Bounds the large results that the reads, or the counter rounds, of one core retain while they
// wait for other replicas. Admission cannot, since it does not know their sizes, and may have run
// on another node. Ownership: one core.
class ResultMemory {
 public:
  // The part of one read.
  class Reservation {
   public:
    explicit Reservation(ResultMemory& memory) : memory_(memory) {}

    // `bytes` is the size of all results that the read retains. If this returns false, the read
    // must discard them, and await wait_for_memory() before it reads again.
    bool try_reserve(size_t bytes) {
      if (bytes <= covered_bytes_) [[likely]]
        return true;
      if (permit_ && memory_.limit_size(bytes) <= covered_bytes_) return true;
      covered_bytes_ = bytes;
      permit_.release();
      permit_ = memory_.try_acquire(bytes);
      has_failed_ = !permit_;
      return !has_failed_;
    }
    bool has_failed() const { return has_failed_; }

    // It reserves twice the size that has failed, since the answer of a second replica may follow.
    // Errors: overloaded: `deadline` has expired.
    Task<Result<>> wait_for_memory(MonotonicTime deadline) {
      permit_ = co_await memory_.units_.acquire(memory_.limit_size(2 * covered_bytes_), deadline);
      if (!permit_) {
        co_return make_error(
            ErrorCode::overloaded,
            "the request has read data that needs {} bytes, and found no memory before its timeout",
            covered_bytes_);
      }
      has_failed_ = false;
      covered_bytes_ *= 2;
      co_return {};
    }

   private:
    ResultMemory& memory_;
    Semaphore::Permit permit_;
    size_t covered_bytes_ = kMaxUnreservedBytes;
    bool has_failed_ = false;
  };

  // The admission permit of a request covers about this much.
  static constexpr size_t kMaxUnreservedBytes = 16_KiB;

  // Returns an empty permit if the memory is in use.
  Semaphore::Permit try_acquire(size_t bytes) { return units_.try_acquire(limit_size(bytes)); }

 private:
  static constexpr size_t kBudgetDivisor = 32;
  static constexpr size_t kMinCapacityBytes = 4_MiB;

  // One slow read does not stop all others.
  size_t limit_size(size_t bytes) const { return std::min(bytes, capacity_bytes_ / 2); }

  const size_t capacity_bytes_ = std::max(get_memory_budget() / kBudgetDivisor, kMinCapacityBytes);
  Semaphore units_{capacity_bytes_};
};

}  // namespace widecore::replication
