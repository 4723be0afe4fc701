#pragma once

#include <absl/container/flat_hash_set.h>

#include <list>
#include <set>

#include "replication/counters/counter_set.h"
#include "replication/read/read_coordinator.h"
#include "replication/read/result_memory.h"
#include "replication/write/write_coordinator.h"
#include "runtime/position_file.h"

namespace widecore::replication {

// Adds deltas to this core's shards of counters, and replicates their totals as ordinary writes.
// Each partition has one round of a read and a write at a time, for all the deltas that have
// arrived during the previous one. One instance per core. See docs/internals/counters.md.
class CounterLeader {
 public:
  CounterLeader(cluster::ClusterService& cluster, storage::Store& store,
                ReplicaDirectory& directory, LocalReplica& local_replica, RequestPlanner& planner,
                ReadCoordinator& reads, WriteCoordinator& writes)
      : cluster_(cluster),
        store_(store),
        directory_(directory),
        local_replica_(local_replica),
        planner_(planner),
        reads_(reads),
        writes_(writes) {}

  // The contract is that of Coordinator::write() with RequestOptions::is_increment. Further errors,
  // with nothing applied: not_ready, io_error, corruption: the local replica cannot be read.
  // overloaded: too many deltas are queued, or a counter has too many raised shards, or the round
  // has found no memory. invalid_argument: the mutation has too many counters.
  Task<Result<>> apply_deltas(Mutation mutation, RequestOptions options);

 private:
  using PartitionId = SharedRowSetCache::PartitionId;

  // The requests of one round.
  struct Batch {
    RequestOptions options;  // With the latest deadline and the earliest creation time.
    ByteBuffer partitions;   // Each with its size.
    absl::flat_hash_set<uint64_t> row_hashes;  // Only of a table with many counters.
    Event is_finished;
    Result<> status;
    bool has_started_write = false;
  };
  using Queues = std::map<PartitionId, std::list<std::shared_ptr<Batch>>>;

  // Errors: not_ready: a new lineage needs a verified clock.
  Result<CounterWriter> get_writer(TableId table_id);
  Result<> update_lineage();
  CounterSet::TimestampBounds get_timestamp_bounds(const TableSchema& table, Token token,
                                                   WallSeconds creation_time) const;
  // Errors: stale_metadata. not_ready: this node is no replica of `key`.
  Result<std::shared_ptr<const ReplicaMap>> find_replica_map(const PartitionKey& key);

  // Runs rounds until `queue` is empty, and then erases it.
  Task<> run_rounds(Queues::iterator queue, Token token);
  Task<Result<>> run_round(const PartitionId& partition_id, Token token, Batch& batch);
  // Fails without any effect if `memory` cannot grow.
  Task<Result<>> try_round(const PartitionId& partition_id, Token token, Batch& batch,
                           ResultMemory::Reservation& memory);
  // Call after the write of `totals` has failed with `error`. Completes the write if its cause is a
  // change of `table` that leaves the meaning of its remaining columns unchanged.
  Task<Result<>> resend_totals(const TableSchema& table, Mutation totals, RequestOptions options,
                               Error error);
  // Adds the stored data to `counters`: that of this replica, or else that at the level of
  // `options`. `memory` may be null.
  Task<Result<>> read_counters(const PartitionKey& key, const RequestOptions& options,
                               bool is_local, CounterSet& counters,
                               ResultMemory::Reservation* memory);
  Task<Result<>> read_all_versions(const PartitionKey& key, RequestOptions options,
                                   CounterSet& counters, CounterWriter& writer,
                                   ResultMemory::Reservation& memory);

  bool can_start_fold(const ReplicaMap& replica_map, const PartitionKey& key);
  Task<> run_fold(PartitionId partition, Token token, CounterSet counters, CounterWriter writer,
                  RequestOptions options);
  Task<Result<>> fold_shards(PartitionKey key, CounterSet& counters, CounterWriter writer,
                             RequestOptions options);

  cluster::ClusterService& cluster_;
  storage::Store& store_;
  ReplicaDirectory& directory_;
  LocalReplica& local_replica_;
  RequestPlanner& planner_;
  ReadCoordinator& reads_;
  WriteCoordinator& writes_;

  Queues queues_;  // Of the partitions that have a round, with the batches that follow it.
  size_t queued_bytes_ = 0;
  ResultMemory round_memory_;  // Not that of the reads, for which a round waits.
  std::set<PartitionId> folding_partitions_;
  SharedRowSetCache shared_row_sets_;
  const MonotonicTime start_time_ = get_monotonic_time();
  StoreLineage lineage_;
  // Before Feature::counter_restores: when this process first led an increment of each table.
  std::map<TableId, Timestamp> first_increment_times_;
  size_t unsynced_write_count_ = 0;  // Of rounds, which other replicas may have already.
  uint64_t incarnation_ = 0;
  uint64_t discard_count_ = 0;  // Of the store, at the start of the incarnation.

  Counter& request_count_ = register_counter("widecore_counter_requests_total",
                                             "Requests whose increments this core has led.");
  Counter& round_count_ = register_counter(
      "widecore_counter_rounds_total", "Rounds of a read and a write that served those requests.");
  Counter& fold_count_ = register_counter(
      "widecore_counter_folds_total", "Writes that merged counter shards of earlier processes.");
};

}  // namespace widecore::replication
