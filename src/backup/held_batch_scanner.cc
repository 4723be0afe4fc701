#include "backup/held_batch_scanner.h"

#include "backup/replica_retries.h"
#include "cluster/clock/clock_service.h"
#include "cluster/cluster_service.h"
#include "cql/execution/batch_log_rows.h"

namespace widecore::backup {
namespace {

constexpr Duration kPageTimeout = 10s;
constexpr Duration kInitialClockLag = 2s;
constexpr Duration kBarrierHoldLifetime = 1min;
// Beyond this, two schema changes cost less than reading the records again in the next scan.
constexpr size_t kMaxRereadRecordCount = 2048;
constexpr size_t kMaxReportedIdCount = 400'000;

}  // namespace

HeldBatchScanner::HeldBatchScanner(BackupContext& context, std::set<std::string> keyspaces,
                                   uint64_t hold_change_count, Handler handle_batch)
    : context_(context),
      keyspaces_(std::move(keyspaces)),
      handle_batch_(std::move(handle_batch)),
      full_change_count_(hold_change_count),
      new_range_{.min_change_count = hold_change_count},
      max_clock_lag_(kInitialClockLag) {}

void HeldBatchScanner::begin_round() {
  new_range_.min_stored_time = static_cast<WallSeconds>(
      std::max<int64_t>(0, int64_t{context_.clock.get_median_seconds()} - max_clock_lag_ / 1s));
}

Task<Result<>> HeldBatchScanner::scan_new_batches() {
  const cql::HeldBatchRange full_range{.min_change_count = full_change_count_};
  size_t retained_count = 0;
  const auto report_few_batches = [&](const cql::HeldBatch& held) -> Task<Result<bool>> {
    CO_RETURN_IF_ERROR(co_await report_batch(held));
    co_return !held.is_finished || ++retained_count < kMaxRereadRecordCount;
  };
  CO_ASSIGN_OR_RETURN(
      bool is_complete,
      co_await run_pass(needs_full_scan_ ? full_range : new_range_, report_few_batches));
  const cql::HeldBatchRange new_range = new_range_;
  if (!is_complete) {
    CO_ASSIGN_OR_RETURN(new_range_.min_change_count, co_await advance_change_count());
  }
  if (!is_complete && !needs_full_scan_) {
    const auto report_while_ids_fit = [&](const cql::HeldBatch& held) -> Task<Result<bool>> {
      CO_RETURN_IF_ERROR(co_await report_batch(held));
      co_return reported_ids_.size() < kMaxReportedIdCount;
    };
    CO_ASSIGN_OR_RETURN(is_complete, co_await run_pass(new_range, report_while_ids_fit));
    needs_full_scan_ = !is_complete;
  }
  if (!is_complete) {
    absl::btree_set<uint64_t> unfinished_ids;
    const auto report_all_batches = [&](const cql::HeldBatch& held) -> Task<Result<bool>> {
      if (!held.is_finished) unfinished_ids.insert(held.id);
      if (reported_ids_.contains(held.id)) co_return true;
      CO_RETURN_IF_ERROR(co_await handle_batch_(held, held.batch.creation_time < late_time_));
      co_return true;
    };
    CO_RETURN_IF_ERROR(co_await run_pass(full_range, report_all_batches));
    reported_ids_ = std::move(unfinished_ids);
    full_change_count_ = new_range_.min_change_count;
  }
  late_time_ =
      std::exchange(needs_full_scan_, false) ? 0 : std::max(late_time_, new_range.min_stored_time);
  co_return Result<>();
}

// A record is never dated before the creation time of its batch.
Task<Result<>> HeldBatchScanner::scan_late_batches() {
  if (late_time_ == 0) co_return Result<>();
  const auto report_if_late = [&](const cql::HeldBatch& held) -> Task<Result<bool>> {
    if (held.batch.creation_time >= late_time_ || reported_ids_.contains(held.id)) co_return true;
    needs_full_scan_ = true;
    CO_RETURN_IF_ERROR(co_await report_batch(held));
    co_return true;
  };
  CO_RETURN_IF_ERROR(co_await run_pass({.min_change_count = full_change_count_}, report_if_late));
  if (needs_full_scan_) {
    max_clock_lag_ = std::min<Duration>(8 * max_clock_lag_, 4 * context_.purge_margin);
  }
  co_return Result<>();
}

Task<Result<>> HeldBatchScanner::report_batch(const cql::HeldBatch& held) {
  if (!reported_ids_.insert(held.id).second) co_return Result<>();
  co_return co_await handle_batch_(held, held.batch.creation_time < late_time_);
}

Task<Result<uint64_t>> HeldBatchScanner::advance_change_count() {
  BackupHoldKeeper hold(context_, get_random()(), kBarrierHoldLifetime, keyspaces_);
  CO_RETURN_IF_ERROR(co_await hold.acquire_hold());
  co_await hold.release_hold();
  co_return hold.get_change_count();
}

Task<Result<bool>> HeldBatchScanner::run_pass(cql::HeldBatchRange range, PassHandler handle_batch) {
  cluster::ClusterService& cluster = context_.get_services().cluster;
  // The first batch of a keyspace creates its log.
  CO_RETURN_IF_ERROR(co_await cluster.catch_up_with_log());
  const auto logs = list_batch_logs_of_keyspaces(cluster.get_metadata()->get_schema(), keyspaces_);
  bool is_complete = true;
  Result<> handler_status;
  const auto handle_record = [&](const cql::HeldBatch& held) -> Task<Result<bool>> {
    bucket_loop_.record_size(held.record_size);
    const Result<bool> result = co_await handle_batch(held);
    if (!result) handler_status = std::unexpected(result.error());
    is_complete &= result.value_or(false);
    co_return is_complete;
  };
  size_t index = 0;
  CO_RETURN_IF_ERROR(co_await bucket_loop_.run_tasks([&]() -> std::optional<Task<Result<>>> {
    if (!is_complete || index == logs.size() * cql::kBucketCount) return std::nullopt;
    const auto bucket = static_cast<int>(index % cql::kBucketCount);
    return scan_bucket(logs[index++ / cql::kBucketCount]->keyspace, bucket, range, handle_record);
  }));
  CO_RETURN_IF_ERROR(std::move(handler_status));
  co_return is_complete;
}

Task<Result<>> HeldBatchScanner::scan_bucket(std::string keyspace, int bucket,
                                             cql::HeldBatchRange range,
                                             cql::RetainedBatches::BatchHandler handle_batch) {
  for (std::optional<MonotonicTime> failure_time;;) {
    const auto log = context_.get_services().cluster.get_metadata()->get_schema().find_table(
        keyspace, kBatchLogTableName);
    if (log == nullptr) co_return Result<>();
    const Result<> status = co_await run_on_owning_core(
        context_.get_services(), compute_token(cql::make_bucket_key(bucket)),
        [&]() -> Task<Result<>> {
          const BackupServices& services = context_.get_services();
          cql::RetainedBatches batches(services.cluster, services.coordinator, kPageTimeout);
          co_return co_await batches.scan_bucket(
              *log, bucket, range, [&](const cql::HeldBatch& held) {
                return run_on_core(0, [&] { return handle_batch(held); });
              });
        });
    if (status) co_return status;
    if (!failure_time) failure_time = get_monotonic_time();
    if (!should_retry_request(status.error(), *failure_time)) {
      co_return make_error(status.error().code,
                           "the logged batches of keyspace {} need a quorum in each datacenter: {}",
                           keyspace, status.error().message);
    }
    co_await sleep_for(kReplicaRetryDelay);
  }
}

}  // namespace widecore::backup
