#pragma once

#include <map>
#include <memory>

#include "model/token.h"
#include "runtime/metrics.h"
#include "runtime/synchronization.h"

namespace widecore::replication {

// Runs one read repair of a partition at a time, and bounds the repairs of one core.
// See journal/design/bounded-read-repair.md.
class ReadRepairQueue {
 public:
  // The greatest byte limit of a read that skips the outdated data of a replica without a view.
  static constexpr uint32_t kMaxWidenedReadBytes = 4_MiB;

  // A repair that is queued or running.
  struct Repair {
    bool is_needed() const { return dependent_read_count != 0; }

    // The reads that have waited for it, and have not found their rows on a quorum meanwhile.
    size_t dependent_read_count = 0;
    bool is_copy = false;  // The partition is too large for one mutation.
    Event is_finished;
    Result<> copy_outcome;
  };

  // The exclusive right to repair a partition. Its destruction finishes the repair.
  class Lease {
   public:
    // Requires that find_repair() returns null.
    Lease(ReadRepairQueue& queue, const PartitionKey& key)
        : queue_(queue),
          entry_(queue.repairs_.emplace(make_key(key), std::make_shared<Repair>()).first) {}
    Lease(const Lease&) = delete;
    Lease& operator=(const Lease&) = delete;
    ~Lease() {
      get_repair()->is_finished.set();
      queue_.repairs_.erase(entry_);
    }

    const std::shared_ptr<Repair>& get_repair() const { return entry_->second; }

   private:
    ReadRepairQueue& queue_;
    std::map<std::pair<TableId, Token>, std::shared_ptr<Repair>>::iterator entry_;
  };

  std::shared_ptr<Repair> find_repair(const PartitionKey& key) const {
    const auto entry = repairs_.find(make_key(key));
    return entry == repairs_.end() ? nullptr : entry->second;
  }

  // The permit covers the read of a whole partition and its write. Errors of all: overloaded.
  Task<Result<Semaphore::Permit>> acquire_repair_slot(MonotonicTime deadline);
  // Keeps repairs from filling the commit log queues, which would refuse the writes of clients.
  Task<Result<Semaphore::Permit>> acquire_write_bytes(size_t size_bytes, MonotonicTime deadline);
  // Bounds the results of the reads whose byte limit was widened to `size_bytes`.
  Task<Result<Semaphore::Permit>> acquire_read_bytes(size_t size_bytes, MonotonicTime deadline);
  Semaphore::Awaiter acquire_copy_slot() { return copy_slots_.acquire(); }

 private:
  static constexpr size_t kMaxRunningCount = 32;
  static constexpr size_t kMaxQueuedCount = 1024;
  static constexpr size_t kMaxCopyCount = 4;
  static constexpr size_t kMaxWriteBytes = 512_KiB;

  // Keys with equal tokens merely take turns.
  static std::pair<TableId, Token> make_key(const PartitionKey& key) {
    return {key.table_id, key.token};
  }

  std::map<std::pair<TableId, Token>, std::shared_ptr<Repair>> repairs_;
  // A scan gets little CPU time under load, so a lookup must not wait for its slots.
  Semaphore foreground_slots_{kMaxRunningCount};
  Semaphore background_slots_{kMaxRunningCount};
  Semaphore write_bytes_{kMaxWriteBytes};
  Semaphore read_bytes_{kMaxWidenedReadBytes};
  Semaphore copy_slots_{kMaxCopyCount};
  Counter& delayed_repairs_ =
      register_counter("widecore_coordinator_delayed_read_repairs_total",
                       "Read repairs that waited because the maximum number were running.");
};

}  // namespace widecore::replication
