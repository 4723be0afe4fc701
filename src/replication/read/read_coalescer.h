#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "model/placement.h"
#include "model/read_command.h"
#include "replication/replication_options.h"
#include "runtime/metrics.h"
#include "runtime/synchronization.h"

namespace widecore::replication {

struct CoordinatorContext;

// Lets identical reads share one execution. A read joins only a batch that has not started, so its
// result is as fresh as if it had run alone. One instance per core.
class ReadCoalescer {
 public:
  using ReadFunction = Task<Result<ReadResult>> (*)(CoordinatorContext&, const ReplicaMap&,
                                                    const ReadCommand&, RequestOptions);

  // Returns what `execute_read` returns for the other arguments.
  Task<Result<ReadResult>> read_coalesced(ReadFunction execute_read, CoordinatorContext& context,
                                          const ReplicaMap& replica_map, const ReadCommand& command,
                                          RequestOptions options);

 private:
  struct Batch {
    ReadFunction execute_read = nullptr;
    ByteBuffer identity;
    Event is_finished;
    // Set if others have joined, and the read succeeded or was rejected.
    std::optional<Result<ReadResult>> result;
  };

  // Returns the open batch of `execute_read` and `identity_`, or null.
  std::shared_ptr<Batch> find_batch(ReadFunction execute_read) const;

  std::vector<std::shared_ptr<Batch>> open_batches_;  // They have not started.
  ByteBuffer identity_;                               // Reused for each read.
  Counter& coalesced_reads_ =
      register_counter("widecore_coordinator_coalesced_reads_total",
                       "Reads answered with the result of an identical read.");
};

}  // namespace widecore::replication
