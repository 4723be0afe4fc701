#include "backup/restore_targets.h"

#include "backup/backup_context.h"
#include "backup/replica_retries.h"
#include "backup/restored_floors.h"
#include "backup/snapshot_horizons.h"
#include "cluster/cluster_service.h"
#include "convergence/purge/purge_service.h"
#include "model/alias.h"
#include "model/features.h"

namespace widecore::backup {
namespace {

Result<std::shared_ptr<const TableSchema>> find_explicit_target(const Schema& schema,
                                                                const TableList& sources,
                                                                const std::string& name) {
  if (sources.size() != 1 || name.contains(',')) {
    return make_error(ErrorCode::invalid_argument,
                      "--into needs one target and one of the snapshot's tables, but {} are "
                      "selected; use --table",
                      sources.size());
  }
  const std::string qualified_name =
      name.contains('.') ? name : fmt::format("{}.{}", sources[0]->keyspace, name);
  ASSIGN_OR_RETURN(const Schema selected,
                   select_tables(schema, {.tables = qualified_name}, "the cluster"));
  const TableList targets = list_tables(selected);
  if (targets.size() == 1) return targets[0];
  return make_error(ErrorCode::invalid_argument,
                    "--into needs one table, but alias {} writes {} tables", qualified_name,
                    targets.size());
}

// The tables of an alias were saved at different moments, so each may have writes that the other
// lacks. An alias that writes both could switch between them.
Result<> check_aliases_cannot_switch(const Schema& saved_schema, const Schema& schema,
                                     bool is_same_cluster, const RestoreTargets& targets) {
  for (const auto& [source_id, target] : targets) {
    const TableSchema& table = *target.table;
    const TableSchema& source = *target.source;
    const KeyspaceSchema& keyspace = *schema.find_keyspace(table.keyspace);
    const TableSchema* alias = find_alias_of_table(keyspace, table.name);
    const TableSchema* saved_alias =
        find_alias_of_table(*saved_schema.find_keyspace(source.keyspace), source.name);
    if (alias == nullptr || saved_alias == nullptr || table.name != source.name ||
        (is_same_cluster && source_id == table.table_id)) {
      continue;
    }
    const auto is_saved_and_readable = [&](const std::string& name) {
      const auto claim = schema.restore_claims->find(keyspace.tables.at(name)->table_id);
      return std::ranges::count(saved_alias->target_tables, name) != 0 &&
             (claim == schema.restore_claims->end() || claim->second.writing_alias.empty());
    };
    if (std::ranges::count_if(alias->target_tables, is_saved_and_readable) < 2) continue;
    return make_error(ErrorCode::invalid_argument,
                      "nothing was restored: alias {0} writes several of the tables, which were "
                      "saved at different moments, so a switch between them would lose writes; "
                      "first run ALTER ALIAS {0} FOR {1}",
                      format_table_name(*alias), alias->target_tables[0]);
  }
  return {};
}

// A snapshot of format version 1 may have any range, and may lack a deletion of any age.
SnapshotOrigin estimate_origin(BackupContext& context, const convergence::PurgeState& state,
                               const RestoreTarget& target) {
  SnapshotOrigin origin;
  origin.placements[target.source->keyspace].ranges.push_back({.delivered_time = 0});
  // A table without writes may be that of a new cluster that applied the same statements.
  if (target.source->uuid == target.table->uuid &&
      state.find_first_write_time(target.table->table_id)) {
    origin.cluster_id = context.get_services().cluster.get_metadata()->get_topology().cluster_id;
  }
  return origin;
}

}  // namespace

bool is_from_this_cluster(const SnapshotManifest& manifest,
                          const cluster::ClusterMetadata& metadata) {
  if (manifest.origin) return manifest.origin->cluster_id == metadata.get_topology().cluster_id;
  return std::ranges::any_of(list_tables(manifest.schema), [&](const auto& source) {
    const auto table = metadata.get_schema().find_table(source->keyspace, source->name);
    return table != nullptr && table->uuid == source->uuid;
  });
}

Result<RestoreTargets> match_tables(const SnapshotManifest& manifest, const Schema& schema,
                                    bool is_same_cluster, const RestoreRequest& request,
                                    RestoreSummary& summary) {
  ASSIGN_OR_RETURN(const Schema selected_schema,
                   select_tables(manifest.schema, request.selection, "the snapshot"));
  const TableList sources = list_tables(selected_schema);
  RestoreTargets targets;
  for (const auto& source : sources) {
    auto target = schema.find_table(source->keyspace, source->name);
    if (request.target_table) {
      ASSIGN_OR_RETURN(target, find_explicit_target(schema, sources, *request.target_table));
    }
    if (target == nullptr) {
      summary.skipped_tables.push_back(format_table_name(*source));
      continue;
    }
    // Clusters that applied the same statements have equal table UUIDs.
    const bool is_same_table = is_same_cluster && source->uuid == target->uuid;
    ASSIGN_OR_RETURN(PartitionConverter converter,
                     PartitionConverter::create(schema, *source, *target, is_same_table,
                                                request.skips_missing_columns));
    for (const std::string& column : converter.get_skipped_columns()) {
      summary.skipped_columns.push_back(fmt::format("{}.{}", format_table_name(*target), column));
    }
    summary.targets.push_back(target);
    targets[source->table_id] = {
        target,
        source,
        std::move(converter),
        manifest.origin ? &*manifest.origin : nullptr,
        request.includes_damaged_spans,
        manifest.schema.keyspaces.at(source->keyspace)->replication.get_total_factor()};
  }
  if (!summary.skipped_tables.empty() &&
      (targets.empty() || request.selection.tables || !is_same_cluster)) {
    return make_error(ErrorCode::invalid_argument,
                      "table {} does not exist; first run the snapshot's schema.cql, or select "
                      "other tables with --table",
                      summary.skipped_tables[0]);
  }
  RETURN_IF_ERROR(check_aliases_cannot_switch(manifest.schema, schema, is_same_cluster, targets));
  return targets;
}

Task<Result<>> check_no_deletion_is_purged(BackupContext& context, const RestoreTargets& targets,
                                           const TableList& tables) {
  CO_ASSIGN_OR_RETURN(const convergence::PurgeState state, co_await call_replicas_with_retries([&] {
                        return fetch_purge_state(context, tables);
                      }));
  for (const auto& [source_id, target] : targets) {
    co_await yield_if_needed();
    const SnapshotOrigin estimate = estimate_origin(context, state, target);
    const SnapshotOrigin& origin = target.origin ? *target.origin : estimate;
    if (!may_have_purged_deletions(context, state, origin, *target.source, *target.table)) continue;
    co_return make_error(
        ErrorCode::conflict,
        "nothing was restored: table {} may have purged deletions that followed the snapshot "
        "(gc_grace_seconds={}), so deleted data would return; TRUNCATE it first, restore --into a "
        "new table, or accept that with --allow-purged-deletions",
        format_table_name(*target.table), target.table->options.gc_grace_seconds);
  }
  co_return Result<>();
}

Task<Result<WallSeconds>> hold_purging(BackupContext& context, const TableList& tables) {
  std::vector<TableId> table_ids;
  for (const auto& table : tables) table_ids.push_back(table->table_id);
  co_return co_await call_replicas_with_retries(
      [&] { return context.purge.suspend_purging(table_ids); });
}

Task<Result<>> raise_timestamp_floors(BackupContext& context, const SnapshotManifest& manifest,
                                      const RestoreTargets& targets, Duration purge_margin) {
  const auto metadata = context.get_services().cluster.get_metadata();
  if (!is_feature_enabled(metadata->get_schema(), Feature::timestamp_floors)) co_return Result<>();
  const WallSeconds max_time = context.purge.get_clock().get_median_seconds() - purge_margin / 1s;
  const bool is_same_cluster = manifest.origin && is_from_this_cluster(manifest, *metadata);
  FloorChange change;
  for (const auto& [source_id, target] : targets) {
    // The floors of the snapshot's own table cover all that it has purged.
    if (is_same_cluster && source_id == target.table->table_id) continue;
    add_restored_floors(manifest, *target.source, metadata->get_schema(), target.table->table_id,
                        max_time, change);
    co_await yield_if_needed();
  }
  if (change.raised_floors.empty() && change.estimated_floors.empty() &&
      change.raised_missed_timestamps.empty())
    co_return Result<>();
  co_return co_await call_replicas_with_retries(
      [&] { return context.get_services().cluster.change_schema(change); });
}

}  // namespace widecore::backup
