#pragma once

#include <vector>

#include "model/read_command.h"
#include "replication/replica_directory.h"
#include "replication/replication_options.h"

namespace widecore::replication {

struct CoordinatorContext;

// Executes the tracked reads that one loop iteration admits for the same replicas together, if this
// core has them cached: their CPU cache misses overlap, and one message carries all their checks.
// One instance per core. See journal/read-batching.md.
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
  struct Batch;

  bool should_skip_batch();
  void add_read(Read& read);
  Task<> run_batch(Read& first_read);
  bool read_from_cache(Read& read, const ReplicaPlan& plan);
  Task<> check_reads(const Batch& batch);

  CoordinatorContext& context_;
  std::vector<Batch*> open_batches_;
  // The recent share of checked reads that were not confirmed, and so took a second round trip.
  double failure_ratio_ = 0;
};

}  // namespace widecore::replication
