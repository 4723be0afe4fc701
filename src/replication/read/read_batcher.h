#pragma once

#include <vector>

#include "model/read_command.h"
#include "replication/replication_options.h"
#include "replication/routing/replica_directory.h"

namespace widecore::replication {

class ReadRound;
struct CoordinatorContext;

// Executes cached tracked reads in two steps, neither of which resumes a read's coroutine. The
// reads of one loop iteration access the cache together, so that their CPU cache misses overlap.
// Those with the same replicas then share one check, until a send to their checker is due. One
// instance per core. See journal/read-batching.md.
class ReadBatcher {
 public:
  // Unless it is `confirmed`, the read needs a round of its own.
  enum class Outcome : uint8_t { confirmed, unconfirmed, uncached };

  struct [[nodiscard]] Read {
    ReadBatcher& batcher;
    const ReplicaPlan& plan;
    const ReadCommand& command;
    ReadResult& result;
    const RequestOptions& options;
    LogSequence last_write = 0;
    Outcome outcome = Outcome::unconfirmed;
    Waiter waiter{};

    bool await_ready() const { return batcher.should_skip_batch(); }
    void await_suspend(std::coroutine_handle<> handle) {
      waiter = Waiter(handle);
      batcher.add_read(*this);
    }
    Outcome await_resume() const { return outcome; }
  };

  explicit ReadBatcher(CoordinatorContext& context) : context_(context) {}

  // Awaitable. `plan` has one group, and this core first.
  Read try_read(const ReplicaPlan& plan, const ReadCommand& command, ReadResult& result,
                const RequestOptions& options) {
    return {*this, plan, command, result, options};
  }

 private:
  struct CheckBatch;

  bool should_skip_batch();
  void add_read(Read& read);
  Task<> read_cache_batch(Read& first_read);
  bool read_from_cache(Read& read);
  bool is_urgent(const Read& read) const;
  void add_check(Read& read);
  Task<> run_check_batch(Read& first_read);
  void complete_reads(const CheckBatch& batch, const ReadRound& round);

  static constexpr size_t kMaxCacheBatchSize = 64;
  using CacheBatch = absl::InlinedVector<Read*, kMaxCacheBatchSize>;

  CoordinatorContext& context_;
  CacheBatch* open_cache_batch_ = nullptr;
  std::vector<CheckBatch*> open_check_batches_;
  // The recent share of checked reads that were not confirmed, and so took a second round trip.
  double failure_ratio_ = 0;
};

}  // namespace widecore::replication
