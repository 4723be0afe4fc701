#pragma once

#include <algorithm>

#include "base/bytes.h"
#include "replication/routing/replica_directory.h"
#include "runtime/process.h"
#include "runtime/synchronization.h"

namespace widecore::replication {

// Bounds the large results that the reads, or the counter rounds, of one core retain while they
// wait for other replicas. Admission cannot, since it does not know their sizes, and may have run
// on another node. Ownership: one core.
//
// Requests that one silent replica, or a lost link between datacenters, blocks until their timeout
// have a separate pool. So they cannot delay those that tolerate the fault.
class ResultMemory {
 public:
  struct Pool {
    // Returns an empty permit if the memory is in use.
    Semaphore::Permit try_acquire(size_t bytes) { return units.try_acquire(limit_size(bytes)); }
    // One slow read does not stop all others.
    size_t limit_size(size_t bytes) const { return std::min(bytes, capacity_bytes / 2); }

    const size_t capacity_bytes;
    Semaphore units{capacity_bytes};
  };

  // The part of one read.
  class Reservation {
   public:
    // `plan` is that of the read, and must outlive this object.
    Reservation(ResultMemory& memory, const ReplicaPlan& plan) : memory_(memory), plan_(plan) {}

    // `bytes` is the size of all results that the read retains. If this returns false, the read
    // must discard them, and await wait_for_memory() before it reads again.
    bool try_reserve(size_t bytes) {
      if (bytes <= covered_bytes_) [[likely]]
        return true;
      if (permit_ && memory_.select_pool(plan_).limit_size(bytes) <= covered_bytes_) return true;
      covered_bytes_ = bytes;
      permit_.release();
      permit_ = memory_.select_pool(plan_).try_acquire(bytes);
      has_failed_ = !permit_;
      return !has_failed_;
    }
    bool has_failed() const { return has_failed_; }

    // It reserves twice the size that has failed, since the answer of a second replica may follow.
    // Errors: overloaded: `deadline` has expired.
    Task<Result<>> wait_for_memory(MonotonicTime deadline) {
      Pool& pool = memory_.select_pool(plan_);
      permit_ = co_await pool.units.acquire(pool.limit_size(2 * covered_bytes_), deadline);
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
    const ReplicaPlan& plan_;
    Semaphore::Permit permit_;
    size_t covered_bytes_ = kMaxUnreservedBytes;
    bool has_failed_ = false;
  };

  // The admission permit of a request covers about this much.
  static constexpr size_t kMaxUnreservedBytes = 16_KiB;

  Pool& select_pool(const ReplicaPlan& plan) {
    if (plan.replicas.size() <= 1) return fault_tolerant_pool_;
    const ConsistencyLevel level = plan.quorum.get_consistency();
    const int required_count = plan.quorum.get_missing_count(0);
    const auto local_count =
        std::ranges::count(plan.replicas, true, &PlannedReplica::is_in_local_datacenter);
    const bool is_fault_tolerant = level != ConsistencyLevel::all &&
                                   level != ConsistencyLevel::each_quorum &&
                                   (required_count <= 1 || required_count < local_count);
    return is_fault_tolerant ? fault_tolerant_pool_ : blockable_pool_;
  }

 private:
  static constexpr size_t kBudgetDivisor = 32;
  static constexpr size_t kMinCapacityBytes = 4_MiB;

  Pool fault_tolerant_pool_{std::max(get_memory_budget() / kBudgetDivisor, kMinCapacityBytes)};
  Pool blockable_pool_{fault_tolerant_pool_.capacity_bytes / 2};
};

}  // namespace widecore::replication
