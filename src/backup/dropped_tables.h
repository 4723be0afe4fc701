#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "cluster/cluster_metadata.h"
#include "convergence/recovery/recovery_state.h"
#include "model/cell.h"
#include "model/schema.h"
#include "runtime/synchronization.h"

namespace widecore::backup {

struct BackupContext;

// The data that a DROP or a TRUNCATE removed.
struct DroppedTable {
  TableId table_id;
  std::string snapshot_name;
  WallSeconds drop_time = 0;  // When this node learned of it.
  // Has only this table and its keyspace's batch log. Present while the snapshot is pending; the
  // stores keep the data of both meanwhile.
  std::shared_ptr<const Schema> schema;
  // The result of find_intact_placement_epoch() at the drop. A later loss of data resets it.
  std::optional<MetadataEpoch> intact_placement_epoch;
  std::vector<storage::TokenSpan> lost_spans;  // For SnapshotOrigin::lost_spans.
  WIDECORE_FIELDS(table_id, snapshot_name, drop_time, schema, intact_placement_epoch, lost_spans)
};

// The batch log of a dropped keyspace. The stores keep it while a snapshot depends on its records.
struct DroppedBatchLog {
  std::shared_ptr<const Schema> schema;  // Has only the log.
  // Ascending: the tables that existed after the drop. No replay applies its records to them.
  std::vector<TableId> surviving_table_ids;
  // The tables that were dropped no later than the log, and whose snapshots are pending.
  std::vector<TableId> pending_table_ids;
  // Whether mark_snapshots_with_lost_records() has succeeded.
  bool is_checked = false;
  WIDECORE_FIELDS(schema, surviving_table_ids, pending_table_ids, is_checked)

  std::shared_ptr<const TableSchema> get_table() const;
};

// Returns the epoch of the node's ranges, unless it lacks data of them or they are moving. Neither
// recovery nor a topology change copies a dropped table. The verification of the live tables does
// not count, because a pending snapshot consults its own witnesses. Core 0 only.
std::optional<MetadataEpoch> find_intact_placement_epoch(BackupContext& context);

// Tells the stores which tables to discard. It first writes each to a snapshot, which it deletes
// after dropped_table_retention_s. A crash at any point loses no snapshot.
// Ownership: core 0, until the process ends.
class DroppedTableService {
 public:
  // Call before recovery starts, which forgets the losses of dropped tables.
  explicit DroppedTableService(BackupContext& context);

  // The node must have its metadata. Errors: unsupported_version, io_error.
  Task<Result<>> start_service();

  const std::vector<DroppedTable>& get_tables() const { return state_.tables; }
  const std::vector<DroppedBatchLog>& get_batch_logs() const { return state_.batch_logs; }
  size_t count_pending_snapshots() const;
  // A node that a pending snapshot waits for, because only it may know of a rollback of this disk.
  std::optional<NodeId> find_awaited_witness() const;
  // Whether the snapshot `name` may still have to record a rollback of this disk.
  bool is_snapshot_unverified(std::string_view name) const;
  // Returns true if the dropped table `table_id` has its snapshot, even an unverified one, or gets
  // none. It waits until `deadline` only if the drop is recent or not known yet.
  Task<bool> wait_for_snapshot(TableId table_id, MonotonicTime deadline) const;
  // The losses of data that recovery has recorded since the service started.
  uint64_t get_loss_count() const { return loss_count_; }
  WallSeconds get_expiry_time(const DroppedTable& table) const;
  // Deletes any snapshot. For a dropped table whose snapshot is not written yet, it discards the
  // data. Errors: conflict: it is the base of another. invalid_argument, not_found, io_error.
  Task<Result<>> delete_snapshot(std::string name);

 private:
  struct State {
    // The last schema that was examined, from which the drops during a downtime follow.
    Schema schema;
    std::vector<DroppedTable> tables;
    MetadataEpoch placement_epoch;            // When `schema` was last known to be current.
    std::vector<DroppedBatchLog> batch_logs;  // From format version 6 on.
    WIDECORE_FIELDS(schema, tables, placement_epoch, batch_logs)
  };

  bool is_snapshot_pending(TableId table_id) const;
  void apply_metadata(const cluster::ClusterMetadata& metadata);
  // Adds the batch logs that `schema` has dropped, once the state has its dropped tables.
  void add_dropped_batch_logs(const Schema& schema);
  void release_batch_logs();
  Task<> check_batch_logs();
  void record_data_loss(const convergence::Loss& loss);
  Task<Result<>> check_is_no_base(std::string name);
  // Saves the state and passes it to the stores, after each change.
  Task<> run_publication_loop();
  Task<> run_snapshot_loop();
  // Returns true once a rollback of this disk from before the drop of `table` would be known.
  Task<bool> consult_witnesses(const DroppedTable& table);
  // Writes a snapshot that stays pending, so that neither its expiry nor a change of the ring
  // depends on the awaited witness.
  Task<Result<>> write_unverified_snapshot(const DroppedTable& table);
  // Unless `is_verified` is set, the snapshot stays pending.
  Task<Result<>> write_pending_snapshot(TableId table_id, bool is_verified);
  Task<Result<>> delete_expired_snapshot(const DroppedTable& table);
  std::string get_state_path() const;

  BackupContext& context_;
  State state_;
  uint64_t loss_count_ = 0;
  // The pending tables that were dropped after this process had its disk verified.
  std::set<TableId> verified_table_ids_;
  std::map<TableId, NodeId> awaited_witnesses_;
  // The earliest next attempt of write_unverified_snapshot(). The maximum after a success.
  std::map<TableId, MonotonicTime> next_write_times_;
  // Present until `state_` is loaded.
  std::optional<std::vector<convergence::Loss>> startup_losses_;
  Event has_unpublished_change_;
  Event has_new_tables_;
};

}  // namespace widecore::backup
