#include "backup/cluster/cluster_restore.h"

#include "backup/cluster/schema_restorer.h"
#include "backup/restore_targets.h"
#include "base/logging.h"
#include "runtime/file.h"

namespace widecore::backup {
namespace {

constexpr Duration kCheckpointInterval = 1s;
// A hold lasts for a day.
constexpr Duration kHoldRenewalInterval = 1h;

// The segments that this node's last unfinished restore has written to all replicas.
struct RestoreCheckpoint {
  static constexpr RecordFormat kFormat{"WCBKRSTR", 1};

  // By compute_target_hash().
  std::map<uint64_t, std::set<uint32_t>> finished_segments;
  WIDECORE_FIELDS(finished_segments)
};

// A TRUNCATE, or a change of the restored columns, makes the earlier progress void.
uint64_t compute_target_hash(const Uuid& cluster_id, uint64_t backup_id,
                             const RestoreTarget& target) {
  return compute_hash(serialize(std::tie(cluster_id, backup_id, target.source->table_id,
                                         target.table->table_id, target.table->columns)));
}

// The backup, as the checks of a restore know snapshots. It may lack a deletion of any age that
// only a minority of the replicas had.
SnapshotManifest describe_as_snapshot(const BackupPlan& plan) {
  SnapshotManifest manifest{.schema = plan.schema};
  SnapshotOrigin& origin = manifest.origin.emplace(
      SnapshotOrigin{.cluster_id = plan.cluster_id, .start_microseconds = plan.start_microseconds});
  for (const auto& [name, keyspace] : plan.schema.keyspaces) {
    origin.placements[name].ranges.push_back({.delivered_time = 0});
  }
  return manifest;
}

class ClusterRestore {
 public:
  ClusterRestore(BackupContext& context, const ClusterRestoreRequest& request,
                 ClusterRestoreSummary& summary)
      : context_(context),
        request_(request),
        summary_(summary),
        plan_(summary.backup.manifest.plan),
        snapshot_(describe_as_snapshot(plan_)) {}

  // Changes nothing.
  Task<Result<>> check_request() {
    const auto metadata = cluster_.get_metadata();
    creation_.result = metadata->get_schema();
    if (!request_.tables.target_table) {
      CO_ASSIGN_OR_RETURN(const Schema selected,
                          select_tables(plan_.schema, request_.tables.selection, "the backup"));
      CO_ASSIGN_OR_RETURN(creation_, co_await run_on_auxiliary_thread([&] {
                            return plan_schema_creation(selected, *metadata);
                          }));
    }
    RestoreSummary summary;
    CO_ASSIGN_OR_RETURN(
        RestoreTargets targets,
        match_tables(snapshot_, creation_.result, is_same_cluster_, request_.tables, summary));
    if (request_.tables.allows_purged_deletions) co_return Result<>();
    std::erase_if(targets, [&](const auto& entry) {
      return entry.second.table->table_id >= metadata->get_schema().next_table_id;
    });
    co_return co_await check_no_deletion_is_purged(context_, targets, summary.targets);
  }

  Task<Result<>> restore_all() {
    CO_RETURN_IF_ERROR(co_await apply_schema_changes(cluster_, creation_.changes));
    CO_ASSIGN_OR_RETURN(targets_, match_tables(snapshot_, cluster_.get_metadata()->get_schema(),
                                               is_same_cluster_, request_.tables, summary_.tables));
    if (!summary_.tables.skipped_tables.empty()) {
      co_return make_error(ErrorCode::conflict, "table {} was dropped during the restore",
                           summary_.tables.skipped_tables[0]);
    }
    if (!targets_.empty()) CO_RETURN_IF_ERROR(co_await restore_segments());
    CO_RETURN_IF_ERROR(co_await apply_schema_changes(cluster_, creation_.alias_changes));
    summary_.has_restored_roles =
        request_.includes_roles || (!is_same_cluster_ && !request_.tables.selection.is_explicit() &&
                                    !request_.tables.target_table);
    if (summary_.has_restored_roles) {
      CO_RETURN_IF_ERROR(co_await apply_schema_changes(
          cluster_, plan_role_creation(plan_.schema, cluster_.get_metadata()->get_schema())));
    }
    std::ignore = co_await remove_file(checkpoint_path_);
    co_return Result<>();
  }

 private:
  Task<Result<>> restore_segments() {
    CO_ASSIGN_OR_RETURN(const WallSeconds min_expiry,
                        co_await hold_purging(context_, summary_.tables.targets));
    next_hold_time_ = get_monotonic_time() + kHoldRenewalInterval;
    CO_RETURN_IF_ERROR(
        co_await raise_timestamp_floors(context_, snapshot_, targets_, context_.purge_margin));
    // Without its checkpoint, a restore only takes longer.
    RestoreCheckpoint earlier;
    if (const Result<ByteBuffer> content = co_await read_whole_file(checkpoint_path_)) {
      earlier =
          unseal_record<RestoreCheckpoint>(RestoreCheckpoint::kFormat, *content, checkpoint_path_)
              .value_or(RestoreCheckpoint());
    }
    SegmentScheduler scheduler(context_, request_.report_progress);
    for (const auto& [source_id, target] : targets_) {
      const uint64_t hash = compute_target_hash(cluster_id_, plan_.backup_id, target);
      target_hashes_[source_id] = hash;
      const auto& finished_indexes = checkpoint_.finished_segments[hash] =
          std::move(earlier.finished_segments[hash]);
      summary_.resumed_segment_count += finished_indexes.size();
      SegmentJob job = make_segment_job(SegmentJob::Kind::restore, request_.location,
                                        summary_.backup.name, plan_, target.source);
      job.target = target.table;
      job.is_same_table = is_same_cluster_ && target.source->uuid == target.table->uuid;
      job.min_expiry = min_expiry;
      co_await scheduler.add_table(std::move(job), finished_indexes);
    }
    const Result<BackupTotals> totals =
        co_await scheduler.run_jobs(std::bind_front(&ClusterRestore::record_segment, this));
    co_await save_checkpoint();
    if (!totals) co_return std::unexpected(totals.error());
    summary_.totals = *totals;
    CO_RETURN_IF_ERROR(co_await cluster_.catch_up_with_log());
    for (const auto& table : summary_.tables.targets) {
      CO_RETURN_IF_ERROR(
          check_table_is_unchanged(cluster_.get_metadata()->get_schema(), *table, "the restore"));
    }
    co_return Result<>();
  }

  Task<Result<>> record_segment(const SegmentId& segment, const Result<BackupTotals>& totals) {
    if (!totals) co_return std::unexpected(totals.error());
    checkpoint_.finished_segments[target_hashes_.at(segment.table_id)].insert(segment.index);
    const MonotonicTime now = get_monotonic_time();
    if (now >= next_checkpoint_time_) {
      next_checkpoint_time_ = kNoDeadline;
      co_await save_checkpoint();
      next_checkpoint_time_ = get_monotonic_time() + kCheckpointInterval;
    }
    if (now < next_hold_time_) co_return Result<>();
    next_hold_time_ = now + kHoldRenewalInterval;
    CO_RETURN_IF_ERROR(co_await hold_purging(context_, summary_.tables.targets));
    co_return Result<>();
  }

  Task<> save_checkpoint() {
    const ByteBuffer content = seal_record(RestoreCheckpoint::kFormat, checkpoint_);
    if (const Result<> status = co_await replace_file(checkpoint_path_, content); !status) {
      log_warning("cannot save the progress of the restore: {}", status.error().message);
    }
  }

  BackupContext& context_;
  cluster::ClusterService& cluster_ = context_.get_services().cluster;
  const ClusterRestoreRequest& request_;
  ClusterRestoreSummary& summary_;
  const BackupPlan& plan_;
  const SnapshotManifest snapshot_;
  const Uuid cluster_id_ = cluster_.get_metadata()->get_topology().cluster_id;
  const bool is_same_cluster_ = plan_.cluster_id == cluster_id_;
  const std::string checkpoint_path_ = context_.data_directory + "/backup_restore";
  SchemaCreation creation_;
  RestoreTargets targets_;
  std::map<TableId, uint64_t> target_hashes_;  // By the backup's table id.
  RestoreCheckpoint checkpoint_;
  MonotonicTime next_checkpoint_time_ = MonotonicTime::min();
  MonotonicTime next_hold_time_;
};

}  // namespace

Task<Result<ClusterRestoreSummary>> restore_backup(BackupContext& context,
                                                   ClusterRestoreRequest request) {
  ClusterRestoreSummary summary;
  CO_ASSIGN_OR_RETURN(summary.backup,
                      co_await load_backup(context, request.location, request.name));
  CO_ASSIGN_OR_RETURN(const Semaphore::Permit permit, co_await begin_backup_command(context));
  ClusterRestore restore(context, request, summary);
  CO_RETURN_IF_ERROR(co_await restore.check_request());
  const Result<> status = co_await restore.restore_all();
  if (status) co_return summary;
  co_return make_error(
      status.error().code,
      "the restore of backup {} is incomplete: {}; repeat the command on this node "
      "to resume it",
      summary.backup.name, status.error().message);
}

}  // namespace widecore::backup
