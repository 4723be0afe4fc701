#pragma once

#include "replication/hot_keys/hot_key_monitor.h"
#include "replication/read/read_repair.h"
#include "replication/read/result_memory.h"

namespace widecore::replication {

// Executes a planned read with messages of its own: as a tracked read if the plan allows that and
// no write is pending, and otherwise as a digest read. One instance per core.
class SingleReader {
 public:
  SingleReader(LocalReplica& local_replica, const TrackedReadRule& rule, HotKeyMonitor& hot_keys,
               ReadRoundFactory& rounds, ReadRepairer& repairer, ReplicationMetrics& metrics)
      : local_replica_(local_replica),
        rule_(rule),
        hot_keys_(hot_keys),
        rounds_(rounds),
        repairer_(repairer),
        metrics_(metrics) {}

  enum class CacheState : uint8_t {
    unread,
    missed,
    local_only,  // The read has tried or ruled out a remote data replica.
  };

  // The errors are those of Coordinator::read().
  Task<Result<ReadResult>> execute_read(PartitionRead read, CacheState state);

  // Returns the index in `plan` of the remote replica that a DataReplicaRound should ask now, or 0
  // if there is none. Call it at most once for each `state` of a read, which must not be
  // `local_only`.
  size_t choose_remote_data_replica(const ReplicaMap& replica_map, const ReadPlan& plan,
                                    const PartitionKey& key, CacheState state);

  ResultMemory& get_result_memory() { return result_memory_; }

 private:
  // The two digest answers of `round` differ. Returns the one that a third replica confirms, or
  // null if there is no current third replica, or if that is slow or confirms neither.
  Task<ReadResult*> read_third_replica(PartitionRead& read, const PartitionRound& round);

  LocalReplica& local_replica_;
  const TrackedReadRule& rule_;
  HotKeyMonitor& hot_keys_;
  ReadRoundFactory& rounds_;
  ReadRepairer& repairer_;
  ReplicationMetrics& metrics_;
  ResultMemory result_memory_;
};

}  // namespace widecore::replication
