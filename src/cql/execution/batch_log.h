#pragma once

#include <map>
#include <span>
#include <string>

#include "cql/query_options.h"
#include "model/mutation.h"
#include "model/placement.h"
#include "model/read_command.h"
#include "model/schema.h"
#include "replication/replication_options.h"
#include "runtime/metrics.h"
#include "runtime/task.h"

namespace widecore::cluster {
class ClusterService;
}
namespace widecore::replication {
class Coordinator;
}

namespace widecore::cql {

struct TableMutation {
  const TableSchema* table = nullptr;
  const ReplicaMap* replica_map = nullptr;
  Mutation mutation;
};

// Makes a batch over several partitions atomic. The batch is first stored as one row of a hidden
// table of its keyspace, and the row is deleted once all mutations are applied. The replicas of a
// row that remains apply its mutations again. journal/logged-batches.md explains the design.
// Ownership: one core, until the process ends.
class BatchLog {
 public:
  // Identifies a stored batch.
  struct Record {
    std::string keyspace;
    TableId table_id = 0;
    std::string bucket_key;
    std::string position;
  };

  // Starts replaying the rows that this core replicates.
  BatchLog(cluster::ClusterService& cluster, replication::Coordinator& coordinator,
           const QueryOptions& options);

  // Returns the level for the record and the mutations of a batch. It is at least a quorum, so
  // that no single failure loses a part of the batch.
  static ConsistencyLevel raise_consistency(ConsistencyLevel requested);

  // On success, all of `mutations` will be applied, whatever happens to this node. After an error
  // all or none will, and none after `unavailable` or `invalid_argument`.
  // Errors: those of Coordinator::write(), and of the metadata log for a keyspace's first batch.
  Task<Result<Record>> store_batch(std::span<const TableMutation> mutations,
                                   replication::RequestOptions options);
  // Call once all mutations are acknowledged. A failure only causes a needless replay.
  Task<Result<>> delete_record(Record record);

 private:
  struct StoredMutation;
  struct StoredBatch;

  Task<Result<std::shared_ptr<const TableSchema>>> ensure_table(std::string keyspace);
  Task<Result<>> write_row(const Record& record, Bytes partition,
                           replication::RequestOptions options);
  replication::RequestOptions make_background_options() const;

  Task<> replay_periodically();
  // Replays the rows of this core's buckets that were stored from `first_time` until `end_time`.
  Task<Result<>> replay_table(const TableSchema& table, int64_t first_time, int64_t end_time);
  Task<Result<>> replay_bucket(Record record, const ReplicaMap& replica_map, Bytes ranges);
  Task<Result<>> replay_batch(Record record, Bytes encoded_batch);
  Task<Result<>> replay_mutation(const StoredMutation& stored, WallSeconds creation_time);

  cluster::ClusterService& cluster_;
  replication::Coordinator& coordinator_;
  const Duration write_timeout_;
  // By batch log table: the time before which this core has found no row left.
  std::map<TableId, int64_t> replayed_times_;
  Counter& replayed_batch_count_ =
      register_counter("widecore_cql_replayed_batches_total",
                       "Logged batches that were completed from the batch log.");
  Counter& discarded_mutation_count_ = register_counter(
      "widecore_cql_discarded_batch_mutations_total",
      "Mutations of logged batches that were not applied within gc_grace_seconds.");
};

}  // namespace widecore::cql
