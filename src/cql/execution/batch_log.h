#pragma once

#include <functional>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "cql/execution/batch_gate.h"
#include "cql/execution/retained_batches.h"
#include "cql/execution/stored_batch.h"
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
namespace widecore::convergence {
class PurgeService;
struct RangePurgeState;
}  // namespace widecore::convergence
namespace widecore::replication {
class Coordinator;
}  // namespace widecore::replication

namespace widecore::cql {

struct TableMutation {
  const TableSchema* table = nullptr;
  const ReplicaMap* replica_map = nullptr;
  Mutation mutation;
  const TableSchema* alias = nullptr;  // Through which `table` is written.
};

// Makes a batch over several partitions atomic. The batch is first stored as one row of a hidden
// table of its keyspace, and the row is deleted once all mutations are applied. The replicas of a
// row that remains apply its mutations again, and no purge horizon passes it meanwhile.
// journal/design/logged-batches.md explains the design.
// Ownership: one core, until the process ends.
class BatchLog {
 public:
  // Identifies a row of a keyspace's batch log.
  struct RowKey {
    std::string keyspace;
    TableId table_id;
    std::string bucket_key;
    std::string position;
    ConsistencyLevel write_consistency = ConsistencyLevel::quorum;
    // Of the cell and of the tombstone, which thus wins. The extension of a record raises it.
    Timestamp timestamp = 0;
  };
  // A stored batch has a row in each of its keyspaces, so that dropping one leaves the others
  // whole. They have one bucket and position.
  using Record = std::vector<RowKey>;
  // Succeeds once the snapshots of a dropped or truncated table no longer need a replayed row.
  using DroppedTableCheck = std::function<Task<Result<>>(TableId, const RowKey&)>;

  BatchLog(cluster::ClusterService& cluster, replication::Coordinator& coordinator,
           const QueryOptions& options);

  // Starts replaying the rows that this core replicates. The instance on core 0 also completes all
  // batches for the rounds of `purge`.
  void start_replay(convergence::PurgeService& purge, DroppedTableCheck check_dropped_table);

  // Returns the level for the record and the mutations of a batch in one keyspace. It is at least a
  // quorum, so that no single failure loses a part of the batch.
  static ConsistencyLevel raise_consistency(ConsistencyLevel requested,
                                            const ReplicaMap& replica_map);

  // On success, all of `mutations` will be applied, whatever happens to this node. After an error
  // all or none will, and none after `unavailable` or `invalid_argument`.
  // Errors: those of Coordinator::read() and write(), and of the metadata log for a keyspace's
  // first batch. Those of BatchGate::wait_for_resumption(), which gets `memory`.
  Task<Result<Record>> store_batch(std::span<const TableMutation> mutations,
                                   replication::RequestOptions options,
                                   RequestMemory* memory = nullptr);
  // Call once all mutations are acknowledged. A failure only causes a needless replay.
  Task<Result<>> delete_record(Record record);
  // Applies and deletes the batches that are stored now, also those whose replay is not due yet.
  // Errors: those of Coordinator::read() and write(). not_ready: a backup hold retains a batch.
  Task<Result<>> complete_stored_batches();
  // The same for the batches through `alias` of which a part may have been applied. It needs only a
  // quorum in each datacenter.
  Task<Result<>> complete_alias_batches(const TableSchema& alias);

  BatchGate& get_gate() { return gate_; }

 private:
  // The replicas that have acknowledged a replayed mutation.
  enum class ReplayProgress : uint8_t { none, local_quorum, quorum };
  // What the caller of a replay requires of each batch. The record of a completed batch stays, in a
  // reduced form, while a pending snapshot needs its mutations of a dropped or truncated table.
  // With `attempted_deletion`, that is no error, so only a full pass reads the record again.
  enum class ReplayGoal : uint8_t { applied_mutations, attempted_deletion, deleted_record };

  Task<Result<std::shared_ptr<const TableSchema>>> ensure_table(std::string keyspace);
  // Reads from replicas of the batch log `table`, which check `options.schema_epoch`.
  Task<Result<>> confirm_schema(const TableSchema& table, replication::RequestOptions options);
  Task<Result<>> write_row(const RowKey& row, Bytes partition, replication::RequestOptions options);
  // Writes a row of the record of `mutations`. A replica refuses it if it knows that one of their
  // tables is dropped or truncated, because its snapshot of that table would lack the batch.
  Task<Result<>> store_row(const RowKey& row, Bytes partition,
                           std::span<const TableMutation> mutations,
                           replication::RequestOptions options);
  Task<Result<>> delete_row(RowKey row);
  // Succeeds if no snapshot needs `record`.
  Task<Result<>> check_dropped_tables(const StoredBatch& batch, const Record& record);
  // Replaces the value `cell` of `record` with only the mutations of dropped and truncated tables.
  // For the other tables and for aliases, this equals delete_record().
  Task<Result<>> reduce_record(const StoredBatch& batch, const Record& record, Cell cell);
  // Deletes or reduces `record`, whose replay has ended.
  Task<Result<>> finish_replay(const StoredBatch& batch, Record record, Cell cell, ReplayGoal goal);
  replication::RequestOptions make_background_options() const;

  Task<> replay_periodically();
  // Replays the rows of this core's buckets that lie in the clustering `ranges`.
  Task<Result<>> replay_table(const TableSchema& table, ByteBuffer ranges);
  // The same for all buckets, each of which is read from all of its replicas.
  Task<Result<>> replay_from_all_replicas(const TableSchema& table, const ReplicaMap& replica_map,
                                          Bytes ranges, ReplayGoal goal);
  // Returns clustering ranges that include every record which a quorum has, by their bucket's key.
  Task<std::map<std::string, ByteBuffer>> list_record_ranges(const TableSchema& table);
  // See PurgeService::set_settle_function().
  Task<Result<WallSeconds>> settle_batches(WallSeconds time);
  // With `alias_uuid`, it skips the batches that do not write through that alias.
  Task<Result<>> replay_bucket(RowKey row, const ReplicaMap& replica_map, Bytes ranges,
                               replication::RequestOptions options, ReplayGoal goal,
                               std::optional<Uuid> alias_uuid = std::nullopt);
  // `batch` is the value of `cell`.
  Task<Result<>> replay_batch(RowKey row, Cell cell, const StoredBatch& batch,
                              ConsistencyLevel read_consistency, ReplayGoal goal);
  // Replays `batch` to the present tables of its aliases. The replicas of `record_consistency`
  // already have `cell`.
  Task<Result<>> replay_alias_batch(RowKey row, Cell cell, StoredBatch batch,
                                    ConsistencyLevel record_consistency, ReplayGoal goal);
  // Whether a read at its write_consistency finds a record in `row` that still names an alias.
  Task<Result<bool>> check_record_exists(const RowKey& row);
  Task<Result<>> discard_batch(const StoredBatch& batch, const RowKey& row,
                               std::string_view reason);
  // Whether a range with `state` has a horizon from a round that has settled the log
  // `log_table_id` beyond `creation_time`.
  bool has_round_passed(const convergence::RangePurgeState& state, WallSeconds creation_time,
                        TableId log_table_id) const;
  // Whether a mutation of `batch` may resurrect rows, so that none must be replayed. `record` is
  // the encoded `row`, which the replicas of its write_consistency already have.
  Task<Result<bool>> is_batch_obsolete(const StoredBatch& batch, const RowKey& row, Bytes record);
  Task<Result<>> replay_mutation(const StoredMutation& stored, WallSeconds creation_time,
                                 TableId log_table_id, ConsistencyLevel consistency,
                                 MetadataEpoch schema_epoch);
  // Raises `progress` to a quorum, or else to a local one. See RequestOptions::schema_epoch.
  Task<Result<>> advance_replay(const StoredMutation& stored, WallSeconds creation_time,
                                TableId log_table_id, ReplayProgress& progress,
                                MetadataEpoch schema_epoch = {});
  // Copies the record `cell` of `batch` from `source` to `target`. A replica refuses that once it
  // knows that the log of `source` is dropped, because its snapshots of that keyspace omit the
  // batch.
  Task<Result<>> copy_record(const StoredBatch& batch, const RowKey& source, const RowKey& target,
                             Cell cell, ReplayProgress& progress);
  // Returns `row` and its counterparts in the logs of the other keyspaces of `batch`, in the order
  // of store_batch(). Errors: not_ready: this node does not know such a log yet.
  Result<Record> list_record_rows(const StoredBatch& batch, const RowKey& row) const;
  // Copies `row` to the other rows of `record`. `progress` becomes the least of the copies.
  Task<Result<>> copy_to_other_rows(const StoredBatch& batch, const RowKey& row,
                                    const Record& record, Cell cell, ReplayProgress& progress);
  // Succeeds once a quorum has each mutation. Returns the rows that may have the record `cell`.
  Task<Result<Record>> replay_mutations(const StoredBatch& batch, const RowKey& row, Cell cell);

  cluster::ClusterService& cluster_;
  replication::Coordinator& coordinator_;
  const Duration write_timeout_;
  const Duration purge_margin_;
  RetainedBatches retained_batches_{cluster_, coordinator_, write_timeout_};
  BatchGate gate_;
  convergence::PurgeService* purge_ = nullptr;  // It is used on core 0.
  DroppedTableCheck check_dropped_table_;
  // By batch log table: the last result of settle_batches().
  std::map<TableId, WallSeconds> settled_times_;
  // PurgeService::get_probe_change_count() and the topology epoch at that time.
  std::pair<uint64_t, MetadataEpoch> settled_changes_;
  // By batch log table: the time before which this core has found no row left.
  std::map<TableId, int64_t> replayed_times_;
  // By row position and timestamp: the progress of each mutation of a batch whose replay has
  // failed.
  std::map<std::pair<std::string, Timestamp>, std::vector<ReplayProgress>> unfinished_replays_;
  Counter& replayed_batch_count_ =
      register_counter("widecore_cql_replayed_batches_total",
                       "Logged batches that were completed from the batch log.");
  Counter& discarded_mutation_count_ = register_counter(
      "widecore_cql_discarded_batch_mutations_total",
      "Mutations of logged batches that were dropped because a purge horizon had passed them, or "
      "an alias had removed their tables.");
};

}  // namespace widecore::cql
