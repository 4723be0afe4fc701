#pragma once

#include "convergence/repair/repair_messages.h"
#include "convergence/repair/session_table.h"
#include "replication/coordinator.h"
#include "rpc/rpc_service.h"
#include "runtime/metrics.h"
#include "storage/partition_snapshot.h"
#include "storage/store.h"

namespace widecore::convergence {

enum class ReplicaRole : uint8_t {
  none,
  // Until its copy has discarded them, a gaining replica may hold rows from an earlier time as a
  // replica, whose tombstones have been purged.
  gaining,
  current,
};

ReplicaRole get_replica_role(const ReplicaMap& replica_map, Token token, NodeId node);

// What the two sides of a repair share on one core.
struct RepairContext {
  static constexpr size_t kMaxServedSnapshotCount = 64;
  // The limit of a small partition, with room for its covering tombstones.
  static constexpr size_t kMaxMutationBytes = 4 * size_t{replication::kMaxAtomicRepairBytes};

  rpc::RpcService& rpc;
  const cluster::ClusterService& cluster;
  storage::Store& store;
  replication::Coordinator& coordinator;
  const RepairOptions options;
  // These bound memory. They are separate, so that nodes that repair each other cannot deadlock.
  Semaphore initiated_steps{2};
  Semaphore served_reads{2};
  Semaphore tombstone_reads{16};
  // Held from before a copied partition is marked for the other replicas until it is visible.
  Semaphore installation_mutex{1};
  // The idle timeout is below the time for which an erasure waits for the files in use.
  SessionTable<storage::PartitionSnapshot> served_snapshots{kMaxServedSnapshotCount, 30s};
  Counter& compared_bytes =
      register_counter("widecore_repair_compared_bytes_total",
                       "Data covered by the repair steps that this core initiated.");
  Counter& transferred_bytes =
      register_counter("widecore_repair_transferred_bytes_total",
                       "Rows, bucket sums and row hashes exchanged in those steps.");
  Counter& stored_bytes = register_counter("widecore_repair_stored_bytes_total",
                                           "Data that this core stored from repair and streaming.");
  Counter& differences = register_counter("widecore_repair_differences_total",
                                          "Rows and tombstones that one replica lacked.");
  Counter& staged_sstables =
      register_counter("widecore_repair_staged_sstables_total",
                       "Copies of large partitions that this core installed as SSTables.");

  MonotonicTime get_deadline() const { return get_monotonic_time() + options.request_timeout; }

  // These three use the present metadata, which must be loaded.
  bool is_table_dropped(TableId table_id) const;
  ReplicaRole get_replica_role(const PartitionKey& key, NodeId node) const;
  std::vector<NodeId> list_other_replicas(const PartitionKey& key) const;

  // Errors: not_ready: the replica's recovery state does not allow it to be a source.
  Result<> check_source_state(TableId table_id, TokenSpan span, bool accepts_incomplete_data) const;
  // Errors: those of check_source_state() and load_chunk(). conflict: the snapshot has ended.
  Task<Result<DataChunk>> load_source_chunk(const ChunkSelection& selection);
  // Loads the initiator's own chunk. Errors: those of load_source_chunk().
  Task<Result<DataChunk>> load_local_chunk(RepairMode mode, const ChunkBounds& bounds,
                                           uint32_t byte_limit);
  // Errors: corruption: data from the network is malformed, or belongs to another core.
  Task<Result<>> validate_data(const ChunkData& data) const;
  // Merges the result of find_covering_tombstones() into each partition of `data`.
  Task<> add_covering_tombstones(TableId table_id, ChunkData& data);
  // Stores each entry of up to kMaxMutationBytes as one mutation. Only the data of a 0.3.0 peer
  // has larger ones, which are stored in parts. Completes when `data` is synced.
  // Errors: those of Coordinator::store_repaired_mutation().
  Task<Result<>> store_data(TableId table_id, const ChunkData& data,
                            replication::MutationStamp stamp) const;

  void register_handlers();
};

}  // namespace widecore::convergence
