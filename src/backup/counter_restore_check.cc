#include "backup/counter_restore_check.h"

#include "backup/backup_context.h"
#include "backup/replica_retries.h"
#include "backup/table_selection.h"
#include "cluster/cluster_service.h"
#include "convergence/purge/purge_gate.h"
#include "model/partition_transform.h"
#include "replication/coordinator.h"
#include "runtime/unix_time.h"

namespace widecore::backup {
namespace {

constexpr Duration kReadTimeout = 10s;

// Restored tombstones have negative timestamps, and do not count.
bool has_deletion_before(Bytes partition, Timestamp limit) {
  bool is_found = false;
  const auto inspect_timestamp = [&](Timestamp timestamp) {
    is_found |= timestamp >= 0 && timestamp < limit;
  };
  const auto inspect_cell = [&](Cell& cell) {
    if (cell.is_deleted) inspect_timestamp(cell.liveness.timestamp);
    return false;
  };
  const auto inspect_tombstone = [&](Tombstone tombstone) {
    inspect_timestamp(tombstone.timestamp);
    return Tombstone();
  };
  transform_partition(parse_partition(partition),
                      {inspect_cell, inspect_tombstone, [](Liveness) { return Liveness(); }});
  return is_found;
}

replication::RequestOptions make_read_options() {
  return {.deadline = get_monotonic_time() + kReadTimeout, .has_blocking_read_repair = false};
}

Task<Result<bool>> find_deletion_before(const BackupServices& services, const TableSchema& table,
                                        Timestamp limit) {
  const auto call_coordinator = [&](auto call) {
    return call_replicas_with_retries([&services, &table, call]() -> decltype(call(nullptr)) {
      const auto replica_map = services.cluster.get_metadata()->find_replica_map(table.keyspace);
      if (replica_map == nullptr) {
        co_return make_error(ErrorCode::conflict, "keyspace {} was dropped", table.keyspace);
      }
      co_return co_await call(replica_map.get());
    });
  };
  ScanCommand scan{.table_id = table.table_id, .now = get_wall_seconds()};
  for (std::string after_key;; scan.after_key = after_key) {
    CO_ASSIGN_OR_RETURN(ScanResult page, co_await call_coordinator([&](const ReplicaMap* map) {
                          return services.coordinator.scan(*map, scan, make_read_options());
                        }));
    for (ScannedPartition& partition : page.partitions) {
      ReadResult& part = partition.result;
      if (partition.key.empty()) continue;  // It only marks the end of the page.
      while (!has_deletion_before(part.partition, limit) && part.has_more) {
        ByteBuffer ranges;
        append_range(ranges, {.start = part.resume_position});
        const ReadCommand read{.key = {table.table_id, partition.token, partition.key},
                               .slice = {.ranges = ranges},
                               .now = scan.now};
        CO_ASSIGN_OR_RETURN(part, co_await call_coordinator([&](const ReplicaMap* map) {
                              return services.coordinator.read(*map, read, make_read_options());
                            }));
      }
      if (has_deletion_before(part.partition, limit)) co_return true;
      co_await yield_if_needed();
    }
    if (!page.has_more) co_return false;
    scan.first_token = page.partitions.back().token;
    after_key = std::move(page.partitions.back().key);
  }
}

}  // namespace

Task<Result<>> check_counter_deletions(BackupContext& context, const SnapshotManifest& manifest,
                                       const RestoreTargets& targets) {
  const BackupServices& services = context.get_services();
  for (const auto& [source_id, target] : targets) {
    if (!target.converter.lowers_timestamps() || target.origin == nullptr) continue;
    const TableSchema& table = *target.table;
    const Timestamp start_time = target.origin->start_microseconds;
    const bool follows_snapshot =
        is_from_this_cluster(manifest, *services.cluster.get_metadata()) &&
        (table.table_id >= manifest.schema.next_table_id || table.uuid == target.source->uuid);
    // The first restore of a backup has checked the table for the snapshots of all nodes.
    const bool is_checked =
        services.purge_gate.get_state().get_hold_time(table.table_id) > start_time / 1'000'000;
    if (follows_snapshot || is_checked) continue;
    CO_ASSIGN_OR_RETURN(const bool has_deletion,
                        co_await find_deletion_before(services, table, start_time));
    if (!has_deletion) continue;
    co_return make_error(
        ErrorCode::conflict,
        "nothing was restored: counter table {} has deletions from before the snapshot, which "
        "would "
        "also hide the later increments of the snapshot; TRUNCATE it first, restore --into a new "
        "table, or accept that with --allow-purged-deletions",
        format_table_name(table));
  }
  co_return Result<>();
}

}  // namespace widecore::backup
