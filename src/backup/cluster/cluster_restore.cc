#include "backup/cluster/cluster_restore.h"

#include "backup/cluster/schema_restorer.h"
#include "backup/counter_restore_check.h"
#include "backup/partition_restorer.h"
#include "backup/replica_retries.h"
#include "backup/restore_ledger.h"
#include "backup/restore_targets.h"
#include "backup/snapshot_horizons.h"
#include "base/logging.h"
#include "cql/execution/table_emptiness.h"
#include "model/features.h"
#include "runtime/file.h"

namespace widecore::backup {
namespace {

constexpr Duration kCheckpointInterval = 1s;
// A hold lasts for a day.
constexpr Duration kHoldRenewalInterval = 1h;
constexpr size_t kMaxClaimsPerChange = 256;

// The segments that this node's last unfinished restore has written to all replicas.
struct RestoreCheckpoint {
  static constexpr RecordFormat kFormat{"WCBKRSTR", 1};

  // By compute_target_hash().
  std::map<uint64_t, std::set<uint32_t>> finished_segments;
  WIDECORE_FIELDS(finished_segments)
};

// A TRUNCATE, a change of the restored columns, or a loss of all replicas of a span makes the
// earlier progress void.
uint64_t compute_target_hash(const Uuid& cluster_id, uint64_t backup_id,
                             const RestoreTarget& target, const std::set<uint64_t>& loss_ids) {
  return compute_hash(serialize(std::tie(cluster_id, backup_id, target.source->table_id, loss_ids,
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
  ClusterRestore(BackupContext& context, RestoreLedger& ledger,
                 const ClusterRestoreRequest& request, ClusterRestoreSummary& summary)
      : context_(context),
        ledger_(ledger),
        request_(request),
        summary_(summary),
        plan_(summary.backup.manifest.plan),
        snapshot_(describe_as_snapshot(plan_)) {}

  // Changes nothing.
  Task<Result<>> check_request() {
    const auto metadata = cluster_.get_metadata();
    const Schema& schema = metadata->get_schema();
    if (!is_feature_enabled(schema, Feature::restore_claims)) {
      co_return make_error(ErrorCode::invalid_argument,
                           "the restore of a cluster backup needs an upgrade of all nodes");
    }
    examined_change_count_ = schema.change_count;
    if (!request_.name) CO_RETURN_IF_ERROR(check_no_other_restore_is_unfinished(schema));
    creation_.result = schema;
    if (!request_.tables.target_table) {
      CO_ASSIGN_OR_RETURN(const Schema selected,
                          select_tables(plan_.schema, request_.tables.selection, "the backup"));
      CO_ASSIGN_OR_RETURN(creation_, co_await run_on_auxiliary_thread([&] {
                            return plan_schema_creation(selected, *metadata,
                                                        !request_.tables.allows_purged_deletions);
                          }));
    }
    RestoreSummary summary;
    CO_ASSIGN_OR_RETURN(
        RestoreTargets targets,
        match_tables(snapshot_, creation_.result, is_same_cluster_, request_.tables, summary));
    std::erase_if(targets, [&](const auto& entry) {
      return entry.second.table->table_id >= schema.next_table_id;
    });
    CO_RETURN_IF_ERROR(co_await lock_counter_targets(targets));
    if (!request_.tables.allows_purged_deletions) {
      for (const auto& [source_id, target] : targets) {
        CO_RETURN_IF_ERROR(co_await check_target_is_unused(schema, target));
      }
      CO_RETURN_IF_ERROR(co_await check_no_deletion_is_purged(context_, targets, summary.targets));
    }
    co_return co_await check_counter_targets(std::move(targets));
  }

  Task<Result<>> restore_all() {
    CO_RETURN_IF_ERROR(co_await apply_schema_changes(cluster_, creation_.changes));
    CO_ASSIGN_OR_RETURN(targets_, match_tables(snapshot_, cluster_.get_metadata()->get_schema(),
                                               is_same_cluster_, request_.tables, summary_.tables));
    if (!summary_.tables.skipped_tables.empty()) {
      co_return make_error(ErrorCode::conflict, "table {} was dropped during the restore",
                           summary_.tables.skipped_tables[0]);
    }
    CO_RETURN_IF_ERROR(co_await lock_counter_targets(targets_));
    CO_RETURN_IF_ERROR(co_await check_counter_targets(targets_));
    CO_RETURN_IF_ERROR(co_await store_claims(/*is_finished=*/false));
    CO_RETURN_IF_ERROR(co_await record_counter_receipt());
    if (!targets_.empty()) CO_RETURN_IF_ERROR(co_await restore_segments());
    CO_RETURN_IF_ERROR(co_await apply_schema_changes(cluster_, creation_.alias_changes));
    summary_.has_restored_roles =
        request_.includes_roles || (!is_same_cluster_ && !request_.tables.selection.is_explicit() &&
                                    !request_.tables.target_table);
    if (summary_.has_restored_roles) {
      CO_RETURN_IF_ERROR(co_await apply_schema_changes(
          cluster_, plan_role_creation(plan_.schema, cluster_.get_metadata()->get_schema())));
    }
    if (!oversized_partition_.empty()) co_return make_oversized_value_error(oversized_partition_);
    CO_RETURN_IF_ERROR(co_await store_claims(/*is_finished=*/true));
    std::ignore = co_await remove_file(checkpoint_path_);
    co_return Result<>();
  }

 private:
  RestoreClaim make_claim(const RestoreTarget& target) const {
    return {manifest_id_, summary_.backup.name, target.source->table_id};
  }

  Task<Result<>> lock_counter_targets(const RestoreTargets& targets) {
    CO_ASSIGN_OR_RETURN(CounterRestoreLocks::Guard guard,
                        co_await ledger_.get_counter_locks().lock_targets(targets));
    counter_locks_.push_back(std::move(guard));
    co_return Result<>();
  }

  // It omits the tables that an earlier call has checked.
  Task<Result<>> check_counter_targets(RestoreTargets targets) {
    std::erase_if(targets, [&](const auto& entry) {
      return counter_evidence_.contains(entry.second.table->table_id);
    });
    const auto search_source = std::bind_front(&ClusterRestore::find_restored_counters, this);
    CO_ASSIGN_OR_RETURN(CounterEvidenceMap evidence,
                        co_await check_counter_sources(context_, ledger_, targets, search_source));
    counter_evidence_.merge(evidence);
    co_return Result<>();
  }

  SegmentJob make_target_job(SegmentJob::Kind kind, const RestoreTarget& target) const {
    SegmentJob job = make_segment_job(kind, request_.location, summary_.backup, target.source);
    job.target = target.table;
    job.is_same_table = is_same_cluster_ && target.source->uuid == target.table->uuid;
    return job;
  }

  Task<Result<RestoredData>> find_restored_counters(const RestoreTarget& target) {
    SegmentScheduler scheduler(context_, request_.report_progress);
    co_await scheduler.add_segments(
        make_target_job(SegmentJob::Kind::classify_counters, target),
        summary_.backup.manifest.list_segments(target.source->table_id));
    RestoredData found = RestoredData::absent;
    CO_RETURN_IF_ERROR(co_await scheduler.run_jobs(
        [&](const SegmentId&, const Result<SegmentResult>& result) -> Task<Result<>> {
          CO_RETURN_IF_ERROR(result);
          found = std::max(found, result->restored_data);
          co_return Result<>();
        }));
    co_return found;
  }

  Task<Result<>> record_counter_receipt() {
    RestoreReceipt receipt{.origin = snapshot_.origin, .is_cluster_backup = true};
    for (const auto& [source_id, target] : targets_) {
      const auto evidence = counter_evidence_.find(target.table->table_id);
      if (evidence == counter_evidence_.end()) continue;
      receipt.tables.push_back({.source_keyspace = target.source->keyspace,
                                .source_id = source_id,
                                .target_id = target.table->table_id,
                                .lowers_timestamps = target.converter.lowers_timestamps(),
                                .counter_evidence = evidence->second});
      // A later restore compares the ids, to find a column that was dropped and added again.
      for (const ColumnSchema& column : target.source->columns) {
        if (column.is_primary_key()) continue;
        receipt.tables.back().source_columns[column.id].name = column.name;
      }
    }
    if (receipt.tables.empty()) co_return Result<>();
    co_return co_await ledger_.record_receipt(std::move(receipt));
  }

  // The latest backup may have changed since the command that the operator repeats.
  Result<> check_no_other_restore_is_unfinished(const Schema& schema) const {
    for (const auto& table : list_tables(schema)) {
      const auto entry = schema.restore_claims->find(table->table_id);
      if (entry == schema.restore_claims->end()) continue;
      const RestoreClaim& claim = entry->second;
      if (claim.is_finished || claim.backup_id == manifest_id_) continue;
      return make_error(
          ErrorCode::conflict,
          "nothing was restored: the latest backup is {0}, but table {1} has an "
          "unfinished restore of backup {2}; resume that with --name {2}, or TRUNCATE "
          "its tables and use --name {0}",
          summary_.backup.name, format_table_name(*table), claim.backup_name);
    }
    return {};
  }

  // Other data would be overwritten or deleted, or would be taken for the backup's.
  Task<Result<>> check_target_is_unused(const Schema& schema, const RestoreTarget& target) {
    const TableSchema& table = *target.table;
    const auto entry = schema.restore_claims->find(table.table_id);
    const RestoreClaim* claim = entry == schema.restore_claims->end() ? nullptr : &entry->second;
    const bool has_same_source = claim != nullptr && claim->has_same_source(make_claim(target));
    std::string reason;
    if (claim != nullptr && !claim->is_finished) {
      if (has_same_source) co_return Result<>();
      reason = fmt::format("has an unfinished restore of other rows, from backup {}",
                           claim->backup_name);
    } else {
      const BackupServices& services = context_.get_services();
      CO_ASSIGN_OR_RETURN(const bool has_items, co_await call_replicas_with_retries([&] {
                            return cql::check_table_has_items(
                                cluster_, services.coordinator, table, ConsistencyLevel::all,
                                get_monotonic_time() + kBusyRetryTimeout);
                          }));
      if (!has_items) co_return Result<>();
      reason = has_same_source
                   ? fmt::format("is in use, since an earlier restore of backup {} is complete",
                                 claim->backup_name)
                   : "is in use, since it has rows or deletions";
    }
    co_return make_error(ErrorCode::conflict,
                         "nothing was restored: table {} {}; TRUNCATE it first, restore --into a "
                         "new table, or merge the backup into it with --allow-purged-deletions",
                         format_table_name(table), reason);
  }

  Task<Result<>> store_claims(bool is_finished) {
    for (auto entry = targets_.begin(); entry != targets_.end();) {
      RestoreClaimChange change{.examined_change_count = examined_change_count_};
      for (; entry != targets_.end() && change.claims.size() < kMaxClaimsPerChange; ++entry) {
        const auto& [source_id, target] = *entry;
        RestoreClaim& claim = change.claims[target.table->table_id] = make_claim(target);
        claim.is_finished = is_finished;
        if (!is_finished) claim.writing_alias = creation_.writing_aliases[source_id];
      }
      for (const MonotonicTime start_time = get_monotonic_time();;) {
        const Result<> status = co_await cluster_.change_schema(change);
        if (status) break;
        if (status.error().code == ErrorCode::conflict ||
            !should_retry_request(status.error(), start_time)) {
          co_return status;
        }
        co_await sleep_for(kReplicaRetryDelay);
      }
    }
    co_return Result<>();
  }

  // Unlike collect_loss_ids(), it fails unless all replicas answer.
  Task<Result<LossIds>> fetch_earlier_loss_ids() {
    LossIds loss_ids = co_await collect_loss_ids(context_);
    CO_ASSIGN_OR_RETURN(const convergence::PurgeState state,
                        co_await call_replicas_with_retries(
                            [&] { return fetch_purge_state(context_, summary_.tables.targets); }));
    for (const auto& [id, loss] : state.get_permanent_losses()) {
      for (const TableId table_id : loss.table_ids) loss_ids[table_id].insert(id);
    }
    co_return loss_ids;
  }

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
    CO_ASSIGN_OR_RETURN(LossIds earlier_loss_ids, co_await fetch_earlier_loss_ids());
    SegmentScheduler scheduler(context_, request_.report_progress);
    std::vector<std::pair<SegmentJob, std::vector<SegmentAttempt>>> ring_jobs;
    for (const auto& [source_id, target] : targets_) {
      const uint64_t hash = compute_target_hash(cluster_id_, manifest_id_, target,
                                                earlier_loss_ids[target.table->table_id]);
      target_hashes_[source_id] = hash;
      const auto& finished_indexes = checkpoint_.finished_segments[hash] =
          std::move(earlier.finished_segments[hash]);
      summary_.resumed_segment_count += finished_indexes.size();
      SegmentJob job = make_target_job(SegmentJob::Kind::restore, target);
      job.min_expiry = min_expiry;
      std::vector<SegmentAttempt> ring_segments;
      std::vector<SegmentAttempt> batch_segments;
      for (const SegmentAttempt& attempt : summary_.backup.manifest.list_segments(source_id)) {
        (attempt.index < job.segment.count ? ring_segments : batch_segments).push_back(attempt);
      }
      co_await scheduler.add_segments(job, std::move(batch_segments), finished_indexes);
      ring_jobs.emplace_back(std::move(job), std::move(ring_segments));
    }
    const auto handle_result = std::bind_front(&ClusterRestore::record_segment, this);
    Result<BackupTotals> totals = co_await scheduler.run_jobs(handle_result);
    // The segments of batches have later states of some of these partitions.
    if (totals) {
      for (auto& [job, segments] : ring_jobs) {
        const auto& finished_indexes =
            checkpoint_.finished_segments[target_hashes_.at(job.segment.table_id)];
        co_await scheduler.add_segments(std::move(job), std::move(segments), finished_indexes);
      }
      totals = co_await scheduler.run_jobs(handle_result);
    }
    co_await save_checkpoint();
    if (!totals) co_return std::unexpected(totals.error());
    summary_.totals = *totals;
    CO_RETURN_IF_ERROR(co_await cluster_.catch_up_with_log());
    LossIds loss_ids = co_await collect_loss_ids(context_);
    for (const auto& table : summary_.tables.targets) {
      CO_RETURN_IF_ERROR(
          check_table_is_unchanged(cluster_.get_metadata()->get_schema(), *table, "the restore"));
      if (std::ranges::includes(earlier_loss_ids[table->table_id], loss_ids[table->table_id]))
        continue;
      co_return make_error(ErrorCode::unavailable,
                           "a range of table {} has lost its data on all replicas",
                           format_table_name(*table));
    }
    co_return Result<>();
  }

  Task<Result<>> record_segment(const SegmentId& segment, const Result<SegmentResult>& totals) {
    if (!totals) co_return std::unexpected(totals.error());
    if (totals->oversized_partition.empty()) {
      checkpoint_.finished_segments[target_hashes_.at(segment.table_id)].insert(segment.index);
    } else {
      oversized_partition_ = totals->oversized_partition;
    }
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
  RestoreLedger& ledger_;
  cluster::ClusterService& cluster_ = context_.get_services().cluster;
  const ClusterRestoreRequest& request_;
  ClusterRestoreSummary& summary_;
  const BackupPlan& plan_;
  // Concurrent commands can each write a manifest for one backup, with other attempts.
  const uint64_t manifest_id_ =
      compute_hash(serialize(std::tie(plan_.backup_id, summary_.backup.manifest.end_microseconds)));
  const SnapshotManifest snapshot_;
  const Uuid cluster_id_ = cluster_.get_metadata()->get_topology().cluster_id;
  const bool is_same_cluster_ = plan_.cluster_id == cluster_id_;
  const std::string checkpoint_path_ = context_.data_directory + "/backup_restore";
  uint64_t examined_change_count_ = 0;
  SchemaCreation creation_;
  std::string oversized_partition_;
  RestoreTargets targets_;
  std::vector<CounterRestoreLocks::Guard> counter_locks_;
  CounterEvidenceMap counter_evidence_;
  std::map<TableId, uint64_t> target_hashes_;  // By the backup's table id.
  RestoreCheckpoint checkpoint_;
  MonotonicTime next_checkpoint_time_ = MonotonicTime::min();
  MonotonicTime next_hold_time_;
};

}  // namespace

Task<Result<ClusterRestoreSummary>> restore_backup(BackupContext& context, RestoreLedger& ledger,
                                                   ClusterRestoreRequest request) {
  ClusterRestoreSummary summary;
  CO_ASSIGN_OR_RETURN(summary.backup, co_await load_backup(context, request.location, request.name,
                                                           request.tables.selection));
  CO_ASSIGN_OR_RETURN(const Semaphore::Permit permit, co_await begin_backup_command(context));
  ClusterRestore restore(context, ledger, request, summary);
  CO_RETURN_IF_ERROR(co_await restore.check_request());
  const Result<> status = co_await restore.restore_all();
  if (status) co_return summary;
  co_return make_error(
      status.error().code,
      "the restore of backup {0} is incomplete: {1}; repeat the command with --name {0} to resume "
      "it, on this node to skip the finished segments",
      summary.backup.name, status.error().message);
}

}  // namespace widecore::backup
