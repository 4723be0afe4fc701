#include "backup/cluster/cluster_backup.h"

#include <fmt/chrono.h>

#include "backup/backup_hold.h"
#include "backup/cluster/batch_segments.h"
#include "base/assert.h"
#include "cluster/clock/clock_gate.h"
#include "cluster/cluster_service.h"
#include "convergence/recovery/delivery_wait.h"
#include "model/legacy_keys.h"
#include "runtime/unix_time.h"

namespace widecore::backup {
namespace {

constexpr uint64_t kMaxObjectBytes = 4_MiB;
constexpr uint64_t kMinObjectsPerSegment = 4;
constexpr uint64_t kMaxSegmentCount = 1 << 20;
// A smaller table is divided so that all cores get segments, if those are at least this large.
constexpr uint64_t kMinParallelSegmentBytes = 1_MiB;
constexpr uint64_t kSegmentsPerCore = 4;
// Unflushed data has no size, but may fill the memtables.
constexpr uint64_t kMinSegmentCountWithData = 8;
// A failed backup can be resumed for at least half of it.
constexpr Duration kHoldLifetime = 2h;
constexpr Duration kDeliveryTimeout = 1min;

Task<std::map<TableId, uint32_t>> choose_segment_counts(BackupContext& context,
                                                        const Schema& schema,
                                                        uint64_t segment_bytes) {
  const cluster::ClusterService& cluster = context.get_services().cluster;
  uint64_t core_count = 0;
  std::vector<Task<Result<TableSizesRequest::Response>>> calls;
  for (const cluster::NodeInfo& node : cluster.get_metadata()->get_nodes()) {
    if (!cluster.is_node_up(node.id)) continue;
    core_count += node.core_count;
    calls.push_back(fetch_table_sizes(context, node.id));
  }
  std::map<TableId, uint64_t> stored_bytes;
  for (const auto& sizes : co_await when_all(std::move(calls))) {
    if (!sizes) continue;
    for (const auto& [table_id, size] : *sizes) stored_bytes[table_id] += size;
    co_await yield_if_needed();
  }
  std::map<TableId, uint32_t> counts;
  for (const auto& table : list_tables(schema)) {
    const uint32_t factor = schema.find_keyspace(table->keyspace)->replication.get_total_factor();
    const uint64_t total_bytes = stored_bytes[table->table_id];
    const uint64_t bytes = total_bytes / std::max(factor, 1U);
    const uint64_t count =
        std::max({bytes / segment_bytes, total_bytes == 0 ? 1 : kMinSegmentCountWithData,
                  std::min(bytes / kMinParallelSegmentBytes, kSegmentsPerCore * core_count)});
    counts[table->table_id] = std::min(count, kMaxSegmentCount);
  }
  co_return counts;
}

Task<Result<BackupPlan>> make_plan(BackupContext& context, const BackupRequest& request,
                                   cluster::VerifiedTime start_time) {
  const auto metadata = context.get_services().cluster.get_metadata();
  BackupPlan plan{
      .backup_id = get_random()(),
      .cluster_id = metadata->get_topology().cluster_id,
      .start_microseconds = start_time.get_microseconds(),
      .consistency = request.consistency,
      .object_bytes = std::min(kMaxObjectBytes, request.segment_bytes / kMinObjectsPerSegment),
      .datacenter = metadata->get_local_node().datacenter,
      .selection = request.selection};
  CO_ASSIGN_OR_RETURN(plan.schema,
                      select_tables(metadata->get_schema(), request.selection, "the cluster"));
  plan.schema.roles = metadata->get_schema().roles;
  plan.schema.service_levels = metadata->get_schema().service_levels;
  plan.schema.type_history = nullptr;
  for (const auto& table : list_tables(plan.schema)) {
    if (!are_legacy_keys_read(get_legacy_key_stage(*table))) continue;
    co_return make_error(ErrorCode::not_ready,
                         "an upgrade is still moving the partition keys of table {}",
                         format_table_name(*table));
  }
  plan.segment_counts = co_await choose_segment_counts(context, plan.schema, request.segment_bytes);
  co_return plan;
}

// Unless it names tables, a backup is resumed although tables have been created since its start.
Result<> check_resumption(const BackupPlan& plan, const cluster::ClusterMetadata& metadata,
                          const BackupRequest& request) {
  if (plan.consistency != request.consistency) {
    return make_error(ErrorCode::conflict, "it was started with the consistency level {}",
                      get_consistency_level_name(plan.consistency));
  }
  if (plan.consistency == ConsistencyLevel::local_quorum &&
      plan.datacenter != metadata.get_local_node().datacenter) {
    return make_error(ErrorCode::conflict, "it reads datacenter {}, so use a node there",
                      plan.datacenter);
  }
  if (plan.selection != request.selection) {
    return make_error(ErrorCode::conflict, "it was started with keyspace='{}' and table='{}'",
                      plan.selection.keyspace.value_or(""), plan.selection.tables.value_or(""));
  }
  for (const auto& table : list_tables(plan.schema)) {
    RETURN_IF_ERROR(check_table_is_unchanged(metadata.get_schema(), *table, "the backup"));
  }
  if (!request.selection.tables) return {};
  ASSIGN_OR_RETURN(const Schema selected,
                   select_tables(metadata.get_schema(), request.selection, "the cluster"));
  for (const auto& table : list_tables(selected)) {
    if (plan.segment_counts.contains(table->table_id)) continue;
    return make_error(ErrorCode::conflict, "it was started without table {}",
                      format_table_name(*table));
  }
  return {};
}

// One command. Its steps are:
//   1. Find the backup of this name that has the oldest hold, or else write a plan, acquire a hold
//      and look again. So concurrent commands work on one backup.
//   2. Wait until the reads of the backup find every write from before the hold.
//   3. Save the segments of all tables.
//   4. Save the partitions of the batches that were stored or retained meanwhile.
//   5. Confirm the hold, write the manifest, and release the hold.
class BackupCreation {
 public:
  BackupCreation(BackupContext& context, BackupLocation& location, const BackupRequest& request,
                 std::string name)
      : context_(context), location_(location), request_(request), name_(std::move(name)) {}

  Task<Result<BackupDescription>> create_backup() {
    if (const Result<> status = co_await select_backup(); !status) {
      if (hold_) co_await hold_->release_hold();
      co_return std::unexpected(status.error());
    }
    const Result<> status = co_await hold_->run_with_renewals(complete_backup());
    const bool can_resume = !status && status.error().code != ErrorCode::conflict &&
                            status.error().code != ErrorCode::invalid_argument;
    if (!can_resume) co_await hold_->release_hold();
    if (status) co_return std::move(backup_);
    if (!can_resume && co_await load_concurrent_manifest()) co_return std::move(backup_);
    co_return make_error(status.error().code, "backup {} is incomplete: {}; {}", name_,
                         status.error().message,
                         can_resume ? "repeat the command with --name " + name_ + " to resume it"
                                    : "take another one");
  }

 private:
  const BackupPlan& get_plan() const { return backup_.manifest.plan; }

  void adopt_backup(BackupDescription backup) {
    backup_ = std::move(backup);
    keyspaces_ = list_keyspaces_with_tables(get_plan().schema);
    hold_.emplace(context_, get_plan().backup_id, kHoldLifetime, keyspaces_);
  }

  // Step 1. After an error, `hold_` is set only if this command has added it.
  Task<Result<>> select_backup() {
    CO_ASSIGN_OR_RETURN(const cluster::VerifiedTime now,
                        co_await cluster_.get_clock_gate().wait_for_verified_time());
    CO_ASSIGN_OR_RETURN(std::optional<BackupDescription> held, co_await find_held_backup(now));
    if (!held) {
      CO_ASSIGN_OR_RETURN(BackupPlan plan, co_await make_plan(context_, request_, now));
      const std::string directory = get_backup_directory(name_, plan.backup_id);
      CO_RETURN_IF_ERROR(co_await location_.put_record(get_plan_name(directory), plan));
      adopt_backup({name_, directory, {std::move(plan)}});
      CO_RETURN_IF_ERROR(co_await hold_->acquire_hold());
      CO_ASSIGN_OR_RETURN(held, co_await find_held_backup(now));
      if (!held || held->directory == backup_.directory) co_return Result<>();
      co_await hold_->release_hold();
      hold_.reset();
    }
    if (const Result<> status =
            check_resumption(held->manifest.plan, *cluster_.get_metadata(), request_);
        !status) {
      co_return make_error(status.error().code,
                           "the incomplete backup {} cannot be resumed: {}; or use another name",
                           location_.format_url(name_), status.error().message);
    }
    adopt_backup(std::move(*held));
    is_resumed_ = true;
    co_return Result<>();
  }

  // A plan precedes its hold, and a manifest the release. So the holds are read first.
  Task<Result<std::optional<BackupDescription>>> find_held_backup(cluster::VerifiedTime now) {
    const auto metadata = cluster_.get_metadata();
    const BackupHolds& holds = metadata->get_schema().backup_holds;
    CO_ASSIGN_OR_RETURN(auto backups, co_await list_backups_with_name(location_, name_));
    std::optional<BackupDescription> oldest;
    uint64_t oldest_change_count = UINT64_MAX;
    for (BackupDescription& backup : backups) {
      if (backup.is_complete) {
        co_return make_error(ErrorCode::already_exists, "backup {} already exists, and is complete",
                             location_.format_url(name_));
      }
      if (backup.manifest.plan.cluster_id != metadata->get_topology().cluster_id) {
        co_return make_error(ErrorCode::conflict,
                             "another cluster has started backup {}; use another name",
                             location_.format_url(name_));
      }
      const auto hold = holds.find(backup.manifest.plan.backup_id);
      if (hold == holds.end() || hold->second.expiry_time <= now.get_seconds() ||
          hold->second.change_count >= oldest_change_count) {
        continue;
      }
      // The script directly precedes the manifest. That may have been deleted, while a crash has
      // kept the hold, so the name may now stand for a later backup.
      CO_ASSIGN_OR_RETURN(const DirectoryListing listing,
                          co_await location_.list_directory(backup.directory + "/"));
      const std::string script_name = get_schema_script_name(backup.directory);
      if (listing.object_sizes.contains(script_name.substr(backup.directory.size() + 1))) continue;
      oldest_change_count = hold->second.change_count;
      oldest = std::move(backup);
    }
    co_return oldest;
  }

  Task<Result<>> complete_backup() {
    if (is_resumed_) CO_RETURN_IF_ERROR(co_await hold_->renew_hold());
    CO_RETURN_IF_ERROR(co_await location_.put_record(get_identity_name(backup_.directory),
                                                     BackupIdentity{get_plan().backup_id}));
    CO_RETURN_IF_ERROR(co_await wait_for_earlier_writes());
    CO_RETURN_IF_ERROR(co_await save_segments());
    CO_RETURN_IF_ERROR(co_await save_batches());
    co_return co_await write_manifest();
  }

  // Step 2. LOCAL_QUORUM may omit the writes of another datacenter, but not a part of its batch.
  Task<Result<>> wait_for_earlier_writes() {
    std::set<std::string> keyspaces = keyspaces_;
    if (request_.consistency == ConsistencyLevel::local_quorum) {
      std::erase_if(keyspaces, [&](const std::string& keyspace) {
        return !cluster_.get_metadata()->get_schema().find_table(keyspace, kBatchLogTableName);
      });
    } else if (request_.consistency != ConsistencyLevel::quorum) {
      co_return Result<>();
    }
    const Result<> status = co_await convergence::wait_for_delivery(
        context_.get_services().rpc, cluster_, std::move(keyspaces),
        convergence::DeliveryScope::all_datacenters, get_monotonic_time() + kDeliveryTimeout);
    if (status) co_return status;
    co_return make_error(
        status.error().code, "{}; {}", status.error().message,
        status.error().code == ErrorCode::timeout
            ? "a backup of another name with --consistency EACH_QUORUM needs no delivery"
        : request_.consistency == ConsistencyLevel::quorum
            ? "a backup of another name with --consistency LOCAL_QUORUM saves only this datacenter"
            : "logged batches may be partial here until that datacenter returns, or ALTER KEYSPACE "
              "removes it");
  }

  // Step 3.
  Task<Result<>> save_segments() {
    for (const auto& table : list_tables(get_plan().schema)) {
      SegmentJob job =
          make_segment_job(SegmentJob::Kind::save, location_.get_url(), backup_, table);
      const uint32_t count = job.segment.count;
      co_await scheduler_.add_segments(std::move(job), list_latest_attempts(count));
    }
    BackupManifest& manifest = backup_.manifest;
    const auto record_result = [&](const SegmentId&,
                                   const Result<SegmentResult>& result) -> Task<Result<>> {
      if (!result) co_return std::unexpected(result.error());
      for (const auto& [table_id, attempt] : result->saved_segments) {
        manifest.segments[table_id].push_back(attempt);
      }
      co_return Result<>();
    };
    CO_ASSIGN_OR_RETURN(manifest.totals, co_await scheduler_.run_jobs(record_result));
    co_return Result<>();
  }

  // Step 4.
  Task<Result<>> save_batches() {
    CO_RETURN_IF_ERROR(co_await hold_->confirm_hold());
    co_return co_await run_in_class(
        SchedulingClass::scan,
        save_batch_segments(context_, location_, backup_, hold_->get_change_count()));
  }

  // Step 5.
  Task<Result<>> write_manifest() {
    BackupManifest& manifest = backup_.manifest;
    for (const auto& [table_id, count] : get_plan().segment_counts) {
      std::vector<SegmentAttempt>& attempts = manifest.segments[table_id];
      std::ranges::sort(attempts, {}, &SegmentAttempt::index);
      WIDECORE_ASSERT(attempts.size() >= count && attempts[count - 1].index == count - 1,
                      "table id {} lacks some of its {} segments", table_id, count);
      co_await yield_if_needed();
    }
    if (const auto identity =
            co_await location_.get_record<BackupIdentity>(get_identity_name(backup_.directory));
        !identity) {
      if (identity.error().code != ErrorCode::not_found)
        co_return std::unexpected(identity.error());
      co_return make_error(ErrorCode::conflict, "its objects are being deleted");
    }
    CO_RETURN_IF_ERROR(co_await hold_->confirm_hold());
    const Schema& schema = cluster_.get_metadata()->get_schema();
    CO_RETURN_IF_ERROR(update_saved_columns(schema, manifest.plan.schema, "the backup"));
    // Compaction may have used floors that were raised during the backup.
    manifest.plan.schema.timestamp_floors = schema.timestamp_floors;
    CO_ASSIGN_OR_RETURN(const std::string script, co_await run_on_auxiliary_thread([&] {
                          return format_schema_script(manifest.plan.schema);
                        }));
    CO_RETURN_IF_ERROR(co_await location_.put_object(get_schema_script_name(backup_.directory),
                                                     ByteBuffer(script)));
    manifest.script_checksum = compute_crc32c(script);
    manifest.end_microseconds = get_wall_microseconds();
    CO_RETURN_IF_ERROR(
        co_await location_.put_record(get_manifest_name(backup_.directory), manifest));
    backup_.is_complete = true;
    co_return Result<>();
  }

  // Returns whether another command has completed the backup, and released its hold.
  Task<bool> load_concurrent_manifest() {
    Result<BackupManifest> manifest =
        co_await location_.get_record<BackupManifest>(get_manifest_name(backup_.directory));
    if (!manifest) co_return false;
    backup_.manifest = std::move(*manifest);
    backup_.is_complete = true;
    co_return true;
  }

  BackupContext& context_;
  cluster::ClusterService& cluster_ = context_.get_services().cluster;
  BackupLocation& location_;
  const BackupRequest& request_;
  const std::string name_;
  BackupDescription backup_;
  std::set<std::string> keyspaces_;
  std::optional<BackupHoldKeeper> hold_;
  bool is_resumed_ = false;
  SegmentScheduler scheduler_{context_, request_.report_progress};
};

}  // namespace

Task<Result<BackupDescription>> create_backup(BackupContext& context, BackupRequest request) {
  const std::string name = request.name.value_or(
      fmt::format("{:%Y%m%d-%H%M%S}", fmt::gmtime(std::time_t{get_wall_seconds()})));
  CO_RETURN_IF_ERROR(validate_backup_name(name));
  CO_ASSIGN_OR_RETURN(BackupLocation location,
                      co_await BackupLocation::open(request.location, context.s3_config_file));
  CO_ASSIGN_OR_RETURN(const Semaphore::Permit permit, co_await begin_backup_command(context));
  BackupCreation creation(context, location, request, name);
  co_return co_await creation.create_backup();
}

}  // namespace widecore::backup
