#pragma once

#include "backup/partition_converter.h"
#include "backup/restore.h"
#include "backup/snapshot_format.h"

// The steps that precede the writes of a restore. They run on core 0.
namespace widecore::backup {

struct RestoreTarget {
  std::shared_ptr<const TableSchema> table;
  std::shared_ptr<const TableSchema> source;
  PartitionConverter converter;
  const SnapshotOrigin* origin = nullptr;  // Null for format version 1.
  bool includes_damaged_spans = false;
  uint32_t source_replication_factor = 0;
};
using RestoreTargets = std::map<TableId, RestoreTarget>;  // By the snapshot's table id.

// For a snapshot without an origin, a table that still exists is the evidence.
bool is_from_this_cluster(const SnapshotManifest& manifest,
                          const cluster::ClusterMetadata& metadata);

// Finds the tables of `schema` that `request` writes, and adds them and all omissions to `summary`.
// The result points into `manifest`. Errors: invalid_argument, not_found.
Result<RestoreTargets> match_tables(const SnapshotManifest& manifest, const Schema& schema,
                                    bool is_same_cluster, const RestoreRequest& request,
                                    RestoreSummary& summary);

// `tables` are those of `targets`. Errors: conflict: deleted rows could return.
Task<Result<>> check_no_deletion_is_purged(BackupContext& context, const RestoreTargets& targets,
                                           const TableList& tables);

// An expired cell must not be purged before the versions that it hides arrive from another node's
// snapshot. Returns the result of PurgeService::suspend_purging().
Task<Result<WallSeconds>> hold_purging(BackupContext& context, const TableList& tables);

// Call it after hold_purging(): if the cluster has no floors yet, its upgrade estimates them from
// the holds.
Task<Result<>> raise_timestamp_floors(BackupContext& context, const SnapshotManifest& manifest,
                                      const RestoreTargets& targets, Duration purge_margin);

}  // namespace widecore::backup
