#pragma once

#include <functional>
#include <map>
#include <optional>

#include "cql/execution/stored_batch.h"
#include "model/placement.h"
#include "model/read_command.h"
#include "replication/replication_options.h"
#include "runtime/task.h"

namespace widecore::cluster {
class ClusterService;
}
namespace widecore::replication {
class Coordinator;
}

namespace widecore::cql {

struct HeldBatch {
  const StoredBatch& batch;
  uint64_t id = 0;  // A hash of the record, which its retained copy has too.
  size_t record_size = 0;
  bool is_finished = false;  // A quorum has each of its mutations.
};

struct HeldBatchRange {
  uint64_t min_change_count = 0;    // Of the retained records.
  WallSeconds min_stored_time = 0;  // Of the positions of the others.
};

// Keeps the records of the logged batches that end under a BackupHold. A retained record is a row
// of its original bucket with a negative time, which no replay reads. That time grows with
// Schema::change_count, so the records that a hold needs are one range.
// journal/design/whole-batches-in-backups.md has the argument. Ownership: one core.
class RetainedBatches {
 public:
  // Returns false to end the scan.
  using BatchHandler = std::function<Task<Result<bool>>(const HeldBatch&)>;

  // `timeout` is that of each request.
  RetainedBatches(cluster::ClusterService& cluster, replication::Coordinator& coordinator,
                  Duration timeout)
      : cluster_(cluster), coordinator_(coordinator), timeout_(timeout) {}

  // Call after a quorum has each mutation of the record at `position` of `bucket`. The record may
  // be deleted only after a success. Errors: those of Coordinator::read() and write().
  Task<Result<>> retain_record(std::string keyspace, PartitionKey bucket, Bytes position,
                               ConsistencyLevel consistency);

  // Calls `handle_batch` with each batch of `bucket` in `range` that was stored before the call. A
  // hold from no later than that range must outlast the call. It needs a quorum in each datacenter.
  // Errors: those of Coordinator::read() and of `handle_batch`.
  Task<Result<>> scan_bucket(const TableSchema& log, int bucket, HeldBatchRange range,
                             BatchHandler handle_batch);

  // Deletes the records that no hold needs from the buckets that this core replicates, if a hold
  // has ended since the last success or `is_forced`.
  Task<> remove_released_records(bool is_forced);
  // The same for one bucket, with `options`. Errors: not_ready: a hold needs a record of it.
  Task<Result<>> remove_all_records(const TableSchema& log, int bucket,
                                    replication::RequestOptions options);

  // A retained batch counts as unfinished for purging, because a restore applies it again. This
  // lowers `time`, the result of a settling of the batch logs, to one from before the oldest hold.
  // `schema` has all changes that were committed before the end of the settling.
  WallSeconds limit_settled_time(const Schema& schema, WallSeconds time);

 private:
  struct BucketRead {
    std::string_view keyspace;
    PartitionKey bucket;
    Bytes ranges;
    replication::RequestOptions options;
    uint32_t row_limit = kNoRowLimit;
    uint32_t byte_limit = kDefaultByteLimit;
  };
  using CellHandler = std::function<Task<Result<>>(Cell)>;

  // Calls `handle_cell` for each record. With a row limit, it ends after the first record.
  Task<Result<>> read_records(BucketRead read, CellHandler handle_cell);
  Task<Result<>> write_bucket(std::string_view keyspace, PartitionKey bucket, Bytes partition,
                              replication::RequestOptions options);
  Task<Result<>> remove_released_from_bucket(const TableSchema& log, int bucket,
                                             replication::RequestOptions options);

  cluster::ClusterService& cluster_;
  replication::Coordinator& coordinator_;
  const Duration timeout_;
  // The greatest version of a batch log, and the change count of the oldest hold.
  using RemovalState = std::pair<uint64_t, std::optional<uint64_t>>;
  std::optional<RemovalState> last_removal_;  // Of the last successful remove_released_records().
  // By change count: the result of a settling that ended before any later schema change.
  std::map<uint64_t, WallSeconds> settled_times_;
};

}  // namespace widecore::cql
