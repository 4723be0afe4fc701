#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "model/placement.h"
#include "model/read_command.h"
#include "replication/hot_keys/hot_key_monitor.h"
#include "replication/replication_options.h"
#include "runtime/metrics.h"
#include "runtime/synchronization.h"

namespace widecore::replication {

// Lets identical reads of a hot key share one execution. A read joins only a batch that has not
// started, so its result is as fresh as if it had run alone. One instance per core.
class ReadCoalescer {
 public:
  class Reader {
   public:
    // The contract is that of Coordinator::read().
    virtual Task<Result<ReadResult>> execute_read(const ReplicaMap& replica_map,
                                                  const ReadCommand& command,
                                                  RequestOptions options) = 0;

   protected:
    ~Reader() = default;
  };

  explicit ReadCoalescer(HotKeyMonitor& hot_keys) : hot_keys_(hot_keys) {}

  // Counts a read towards its key's rate, and returns whether it should use read_coalesced().
  bool count_read(const PartitionKey& key) {
    return hot_keys_.classify_request(key, /*is_write=*/false) == HotKeyMonitor::Verdict::hot;
  }
  // Returns what `reader` returns for this read or for an identical one.
  Task<Result<ReadResult>> read_coalesced(Reader& reader, const ReplicaMap& replica_map,
                                          const ReadCommand& command, RequestOptions options);
  // Combines the two.
  Task<Result<ReadResult>> admit_read(Reader& reader, const ReplicaMap& replica_map,
                                      const ReadCommand& command, RequestOptions options) {
    return count_read(command.key) && options.view == nullptr
               ? read_coalesced(reader, replica_map, command, options)
               : reader.execute_read(replica_map, command, options);
  }

 private:
  struct Batch {
    const Reader* reader = nullptr;
    ByteBuffer identity;
    Event is_finished;
    // Set if others have joined, and the read succeeded or was rejected.
    std::optional<Result<ReadResult>> result;
  };

  // Returns the open batch of `reader` and `identity_`, or null.
  std::shared_ptr<Batch> find_batch(const Reader& reader) const;

  HotKeyMonitor& hot_keys_;
  std::vector<std::shared_ptr<Batch>> open_batches_;  // They have not started.
  ByteBuffer identity_;                               // Reused for each read.
  Counter& coalesced_reads_ =
      register_counter("widecore_coordinator_coalesced_reads_total",
                       "Reads answered with the result of an identical read.");
};

}  // namespace widecore::replication
