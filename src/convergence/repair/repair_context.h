#pragma once

#include "convergence/repair/repair_messages.h"
#include "replication/coordinator.h"
#include "rpc/rpc_service.h"
#include "runtime/metrics.h"
#include "storage/store.h"

namespace widecore::convergence {

// What the two sides of a repair share on one core.
struct RepairContext {
  rpc::RpcService& rpc;
  const cluster::ClusterService& cluster;
  storage::Store& store;
  replication::Coordinator& coordinator;
  const RepairOptions options;
  // These bound memory. They are separate, so that nodes that repair each other cannot deadlock.
  Semaphore initiated_steps{2};
  Semaphore served_reads{2};
  Semaphore tombstone_reads{16};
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

  // Unlimited while a node may not understand cell boundaries.
  size_t get_row_part_bytes() const;
  // True while a node may have the static cells in every chunk. Chunks without them would differ.
  bool must_repeat_static_cells() const;
  // Errors: not_ready: the replica's recovery state does not allow it to be a source.
  Task<Result<DataChunk>> load_source_chunk(const ChunkSelection& selection) const;
  // Errors: corruption: data from the network is malformed, or belongs to another core.
  Task<Result<>> validate_data(const ChunkData& data) const;
  // Applies merge_covering_tombstones() to each partition of `data`.
  Task<> add_covering_tombstones(TableId table_id, ChunkData& data);
  // Completes when `data` is synced. Errors: those of Coordinator::store_repaired_mutation().
  Task<Result<>> store_data(TableId table_id, const ChunkData& data,
                            replication::MutationStamp stamp) const;

  void register_handlers();
};

}  // namespace widecore::convergence
