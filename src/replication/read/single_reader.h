#pragma once

#include "replication/hot_keys/hot_key_monitor.h"
#include "replication/read/read_repair.h"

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

  // `may_be_cached` is false if the caller has just missed the cache. The errors are those of
  // Coordinator::read().
  Task<Result<ReadResult>> execute_read(PartitionRead read, bool may_be_cached);

 private:
  // Returns nothing if either replica may have a write that the other lacks, or if `data_replica`
  // fails or is slow.
  Task<Result<std::optional<ReadResult>>> read_from_data_replica(PartitionRead& read,
                                                                 PlannedReplica data_replica);
  // The two digest answers of `round` differ. Returns the one that a third replica confirms, or
  // null if there is no current third replica, or if that is slow or confirms neither.
  Task<ReadResult*> read_third_replica(PartitionRead& read, const PartitionRound& round);

  LocalReplica& local_replica_;
  const TrackedReadRule& rule_;
  HotKeyMonitor& hot_keys_;
  ReadRoundFactory& rounds_;
  ReadRepairer& repairer_;
  ReplicationMetrics& metrics_;
};

}  // namespace widecore::replication
