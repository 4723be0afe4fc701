#pragma once

#include <vector>

#include "replication/hot_keys/hot_key_monitor.h"
#include "replication/read/read_planner.h"
#include "replication/replica/tracked_read_rule.h"
#include "replication/request/read_round.h"

namespace widecore::replication {

// Executes cached tracked reads as arrays of records, in two steps. The reads of one loop iteration
// access the cache together, so that their CPU cache misses overlap. Those with the same replicas
// then share one check, until a send to their checker is due. One instance per core. See
// journal/read-batching.md.
class ReadBatcher {
 public:
  // Unless it is `confirmed`, the read needs a round of its own.
  enum class Outcome : uint8_t { confirmed, unconfirmed, uncached };

  // A read in a batch. If it is confirmed, its result is PartitionRead::local_result.
  class Entry {
   public:
    explicit Entry(PartitionRead& read) : read_(read) {}

   protected:
    ~Entry() = default;
    // Called once, and never from add_read().
    virtual void handle_outcome(Outcome outcome) = 0;

   private:
    friend class ReadBatcher;

    PartitionRead& read_;
    TrackedReadRule::View view_;
  };

  // `co_await` returns the Outcome of a read.
  class [[nodiscard]] Awaiter final : private Entry {
   public:
    Awaiter(ReadBatcher& batcher, PartitionRead& read) : Entry(read), batcher_(batcher) {}

    bool await_ready() const { return false; }
    void await_suspend(std::coroutine_handle<> handle) {
      waiter_ = Waiter(handle);
      batcher_.add_read(*this);
    }
    Outcome await_resume() const { return outcome_; }

   private:
    void handle_outcome(Outcome outcome) override {
      outcome_ = outcome;
      waiter_.wake();
    }

    ReadBatcher& batcher_;
    Outcome outcome_ = Outcome::unconfirmed;
    Waiter waiter_;
  };

  ReadBatcher(LocalReplica& local_replica, const TrackedReadRule& rule, HotKeyMonitor& hot_keys,
              ReadRoundFactory& rounds, ReplicationMetrics& metrics)
      : local_replica_(local_replica),
        rule_(rule),
        hot_keys_(hot_keys),
        rounds_(rounds),
        metrics_(metrics) {}

  // Call once for each planned read.
  bool should_batch(const PartitionRead& read);
  // Requires should_batch(). `entry` must stay valid until it has its outcome.
  void add_read(Entry& entry);

 private:
  struct CheckBatch;

  Task<> read_cache_batch(Entry& first_entry);
  void read_from_cache(Entry& entry);
  bool is_urgent(const Entry& entry) const;
  void add_check(Entry& entry);
  Task<> run_check_batch(Entry& first_entry);
  void complete_reads(const CheckBatch& batch, const ReadRound& round);

  static constexpr size_t kMaxCacheBatchSize = 64;
  using CacheBatch = absl::InlinedVector<Entry*, kMaxCacheBatchSize>;

  LocalReplica& local_replica_;
  const TrackedReadRule& rule_;
  HotKeyMonitor& hot_keys_;
  ReadRoundFactory& rounds_;
  ReplicationMetrics& metrics_;
  CacheBatch* open_cache_batch_ = nullptr;
  std::vector<CheckBatch*> open_check_batches_;
  // The recent share of checked reads that were not confirmed, and so took a second round trip.
  double failure_ratio_ = 0;
};

}  // namespace widecore::replication
