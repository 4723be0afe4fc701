#include "backup/backup_hold.h"

#include "backup/keep_alive.h"
#include "backup/table_selection.h"
#include "base/logging.h"
#include "cluster/clock/clock_gate.h"
#include "cluster/cluster_service.h"
#include "cql/execution/batch_log_rows.h"

namespace widecore::backup {
namespace {

constexpr Duration kExpiryPollInterval = 10s;
// No hold has such a lifetime, so the clocks have stepped back.
constexpr Duration kMaxRemainingTime = 3h;
constexpr int kRenewalChecksPerLifetime = 8;

Task<> run_hold_expiry(cluster::ClusterService& cluster) {
  while (true) {
    if (cluster.get_metadata()->get_schema().backup_holds.empty()) {
      co_await cluster.wait_for_epoch(cluster.get_metadata()->get_epoch() + 1, kNoDeadline);
      continue;
    }
    co_await sleep_for(kExpiryPollInterval);
    if ((co_await cluster.get_consensus_status()).leader !=
        cluster.get_metadata()->get_local_node_id()) {
      continue;
    }
    const BackupHolds holds = cluster.get_metadata()->get_schema().backup_holds;
    for (const auto& [id, hold] : holds) {
      const Result<cluster::VerifiedTime> now = cluster.get_clock_gate().get_verified_time();
      if (!now) break;
      const Duration remaining_time = (int64_t{hold.expiry_time} - now->get_seconds()) * 1s;
      if (remaining_time > 0s && remaining_time < kMaxRemainingTime) continue;
      const Result<> status = co_await cluster.change_schema(
          BackupHoldChange{BackupHoldChange::Kind::expire, id, hold.expiry_time});
      if (!status) log_info("cannot release backup hold {:016x}: {}", id, status.error().message);
    }
  }
}

}  // namespace

// The snapshots of all nodes share a hold, so a proposal that would change little is omitted.
Task<Result<>> BackupHoldKeeper::propose_change(BackupHoldChange::Kind kind,
                                                std::set<std::string> keyspaces) {
  CO_ASSIGN_OR_RETURN(const cluster::VerifiedTime now,
                      co_await cluster_.get_clock_gate().wait_for_verified_time());
  const auto expiry_time = static_cast<uint32_t>(now.get_seconds() + lifetime_ / 1s);
  const auto check_is_needed = [&](const Schema& schema) -> Result<> {
    const auto hold = schema.backup_holds.find(hold_id_);
    if (hold == schema.backup_holds.end() ||
        hold->second.expiry_time + lifetime_ / 4 / 1s < expiry_time ||
        !list_batch_logs_of_keyspaces(schema, keyspaces).empty()) {
      return {};
    }
    return make_error(ErrorCode::already_exists, "the hold is recent");
  };
  const Result<> status = co_await cluster_.change_schema(
      BackupHoldChange{kind, hold_id_, expiry_time, keyspaces}, check_is_needed);
  if (status || status.error().code != ErrorCode::already_exists) co_return status;
  co_return co_await cluster_.catch_up_with_log();
}

Task<Result<>> BackupHoldKeeper::commit_hold(BackupHoldChange::Kind kind) {
  if (const Result<> status = co_await propose_change(kind, keyspaces_); !status) {
    co_return make_error(status.error().code,
                         "the hold of logged batches, which is a schema change, has failed: {}",
                         status.error().message);
  }
  const BackupHolds& holds = cluster_.get_metadata()->get_schema().backup_holds;
  const auto hold = holds.find(hold_id_);
  if (hold == holds.end()) {
    co_return make_error(ErrorCode::conflict, "hold {:016x} has expired or was released", hold_id_);
  }
  change_count_ = hold->second.change_count;
  co_return Result<>();
}

Task<Result<>> BackupHoldKeeper::run_with_renewals(Task<Result<>> work) {
  return run_with_keep_alive(
      std::move(work), lifetime_ / kRenewalChecksPerLifetime, [this]() -> Task<> {
        const Result<> status = co_await propose_change(BackupHoldChange::Kind::renew, {});
        if (!status) log_info("cannot renew a backup hold: {}", status.error().message);
      });
}

Task<Result<>> BackupHoldKeeper::confirm_hold() {
  CO_RETURN_IF_ERROR(co_await cluster_.catch_up_with_log());
  const BackupHolds& holds = cluster_.get_metadata()->get_schema().backup_holds;
  const auto hold = holds.find(hold_id_);
  if (hold != holds.end() && hold->second.change_count == change_count_) co_return Result<>();
  co_return make_error(ErrorCode::conflict, "hold {:016x} has expired or was released", hold_id_);
}

Task<> BackupHoldKeeper::release_hold() {
  const Result<> status =
      co_await cluster_.change_schema(BackupHoldChange{BackupHoldChange::Kind::release, hold_id_});
  if (!status) log_info("cannot release backup hold {:016x}: {}", hold_id_, status.error().message);
}

void start_hold_expiry(BackupContext& context) {
  spawn(SchedulingClass::system, run_hold_expiry(context.get_services().cluster));
}

std::vector<std::string> describe_backup_holds(const Schema& schema, WallSeconds now) {
  std::vector<std::string> descriptions;
  if (cql::list_batch_logs(schema).empty()) return descriptions;
  for (const auto& [id, hold] : schema.backup_holds) {
    descriptions.push_back(
        hold.expiry_time > now
            ? fmt::format("{:016x} ends when its cluster backup is complete, or expires in {} s "
                          "unless a backup or snapshot renews it",
                          id, hold.expiry_time - now)
            : fmt::format("{:016x} has expired, and ends when a metadata leader with a verified "
                          "clock releases it",
                          id));
  }
  return descriptions;
}

CoreId find_owning_core(const BackupServices& services, Token token) {
  const cluster::ClusterMetadata& metadata = *services.cluster.get_metadata();
  return metadata.get_owning_core(metadata.get_local_node_id(), token);
}

std::set<std::string> list_keyspaces_with_tables(const Schema& schema) {
  std::set<std::string> keyspaces;
  for (const auto& table : list_tables(schema)) keyspaces.insert(table->keyspace);
  return keyspaces;
}

}  // namespace widecore::backup
