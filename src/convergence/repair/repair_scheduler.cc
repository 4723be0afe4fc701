#include "convergence/repair/repair_scheduler.h"

#include "base/logging.h"
#include "convergence/purge/purge_service.h"
#include "runtime/file.h"
#include "runtime/record_file.h"
#include "runtime/unix_time.h"

namespace widecore::convergence {
namespace {

constexpr RecordFormat kStateFormat{"WCREPAIR", 1};
constexpr Duration kMaxCheckInterval = 1min;
// A purge round spends seconds waiting. Each core limits its concurrent steps by itself.
constexpr size_t kConcurrentSpanCount = 32;
// A peer that stops answering closes the connection long before this.
constexpr Duration kDelegationTimeout = 12h;
constexpr int kMaxRetryCount = 3;
constexpr Duration kRetryDelay = 250ms;

// After a partition, a connection that the peer has closed fails when it is next used. A purge
// round reports a conflict if the topology changes or a replica restarts during it. A suspended
// replica is not ready until it has resumed.
bool is_transient(const Error& error) {
  return error.code == ErrorCode::connection_failed || error.code == ErrorCode::conflict ||
         error.code == ErrorCode::not_ready;
}

// Tells whether `is_matching` accepts any replica of `token`, in any keyspace.
bool has_replica(const cluster::ClusterMetadata& metadata, Token token,
                 absl::FunctionRef<bool(NodeId)> is_matching) {
  return std::ranges::any_of(metadata.get_schema().keyspaces, [&](const auto& keyspace) {
    return std::ranges::any_of(metadata.find_replica_map(keyspace.first)->get_replicas(token),
                               is_matching);
  });
}

bool is_replica_of_scope(const cluster::ClusterMetadata& metadata, const RepairScope& scope) {
  for (const auto& [name, keyspace] : metadata.get_schema().keyspaces) {
    if (scope.select_tables(*keyspace).empty()) continue;
    for (const TokenSpan span : split_at_ring_ranges(scope.span, metadata.get_ring())) {
      const auto replicas = metadata.find_replica_map(name)->get_replicas(span.last);
      if (std::ranges::count(replicas, metadata.get_local_node_id()) == 0) return false;
    }
  }
  return true;
}

}  // namespace

std::vector<TokenSpan> list_owned_spans(const cluster::ClusterMetadata& metadata) {
  const TokenRing& ring = metadata.get_ring();
  const std::span<const Token> tokens = ring.get_tokens();
  std::vector<TokenSpan> spans;
  for (size_t index = 0; index < tokens.size(); ++index) {
    if (ring.get_token_owner(index) != metadata.get_local_node_id()) continue;
    if (index == 0) {
      spans.push_back({kMinToken, tokens[0]});
      if (tokens.back() != kMaxToken) spans.push_back({tokens.back() + 1});
    } else if (tokens[index - 1] != tokens[index]) {
      spans.push_back({tokens[index - 1] + 1, tokens[index]});
    }
  }
  return spans;
}

RepairScheduler::RepairScheduler(rpc::RpcService& rpc, cluster::ClusterService& cluster,
                                 std::vector<RepairService*> services, PurgeService& purge,
                                 RepairSchedulerOptions options)
    : rpc_(rpc),
      cluster_(cluster),
      services_(std::move(services)),
      purge_(purge),
      options_(std::move(options)) {
  rpc_.register_call_handler<DelegateRequest>(
      [this](rpc::Endpoint /*source*/, DelegateRequest request) {
        return synchronize_on_all_cores(request.mode, std::move(request.scope));
      });
  register_metric_function("widecore_repair_oldest_range_age_seconds",
                           "Time since the repair of the most overdue range that this node owns.",
                           [this] {
                             int64_t oldest_time = get_wall_microseconds();
                             for (const auto& [token, time] : repair_times_) {
                               oldest_time = std::min(oldest_time, time);
                             }
                             return to_seconds((get_wall_microseconds() - oldest_time) * 1us);
                           });
}

void RepairScheduler::start_schedule() {
  if (options_.interval != 0s) spawn(SchedulingClass::catch_up, run_schedule());
}

Task<> RepairScheduler::run_schedule() {
  co_await load_repair_times();
  const int64_t interval_us = to_microseconds(options_.interval);
  while (true) {
    // A span that is new, or whose time lies in the future, becomes due at a random moment within
    // one interval, so that the nodes of a cluster do not all repair at once.
    std::vector<TokenSpan> spans = list_owned_spans(*cluster_.get_metadata());
    const int64_t now = get_wall_microseconds();
    RepairTimes times;
    for (const TokenSpan span : spans) {
      const auto known = repair_times_.find(span.last);
      const bool is_known = known != repair_times_.end() && known->second <= now;
      times[span.last] =
          is_known ? known->second : now - get_random().draw_between(0, interval_us / 2);
    }
    std::ranges::sort(spans, {},
                      [&](TokenSpan span) { return std::pair(times[span.last], span.last); });
    if (std::exchange(repair_times_, times) != times) co_await store_repair_times();

    for (const TokenSpan span : spans) {
      if (get_wall_microseconds() - repair_times_[span.last] < interval_us) continue;
      const auto is_down = [&](NodeId node) { return !cluster_.is_node_up(node); };
      if (has_replica(*cluster_.get_metadata(), span.last, is_down)) continue;
      const auto repaired = co_await repair_whole_span(
          {.span = span, .max_bytes_per_second = options_.max_bytes_per_second, .backlog = 0});
      if (repaired) continue;
      log_warning("automatic repair of tokens {} to {} failed and will be retried: {}", span.first,
                  span.last, repaired.error().message);
    }
    co_await sleep_for(std::min(options_.interval / 8, kMaxCheckInterval));
  }
}

// Without the file, all spans count as new, which delays their repair by at most one interval.
Task<> RepairScheduler::load_repair_times() {
  Result<RepairTimes> times =
      co_await load_record_file<RepairTimes>(kStateFormat, options_.state_path);
  if (times) {
    repair_times_ = std::move(*times);
  } else if (times.error().code != ErrorCode::not_found) {
    log_warning("ignoring the times of earlier repairs: {}", times.error().message);
  }
}

Task<> RepairScheduler::store_repair_times() {
  const Semaphore::Permit permit = co_await state_mutex_.acquire();
  const Result<> stored =
      co_await save_record_file(kStateFormat, options_.state_path, repair_times_);
  if (!stored) log_warning("cannot record the progress of repair: {}", stored.error().message);
}

Task<Result<RepairSummary>> RepairScheduler::synchronize_ring(RingRepairRequest request) {
  const std::shared_ptr<const cluster::ClusterMetadata> metadata = cluster_.get_metadata();
  std::vector<TokenSpan> spans = split_at_ring_ranges({}, metadata->get_ring());
  if (request.is_local_only) {
    const auto is_local = [&](NodeId node) { return node == metadata->get_local_node_id(); };
    std::erase_if(spans,
                  [&](TokenSpan span) { return !has_replica(*metadata, span.last, is_local); });
  }
  const bool is_whole_repair = request.mode == RepairMode::repair && request.table_ids.empty();
  RepairSummary summary;
  std::optional<Error> first_error;
  size_t failure_count = 0;
  size_t started_count = 0;
  size_t finished_count = 0;
  const auto run_worker = [&]() -> Task<> {
    while (started_count < spans.size()) {
      const RepairScope scope{spans[started_count++], request.table_ids};
      const auto run_attempt = [&] {
        return is_whole_repair ? repair_whole_span({.span = scope.span})
                               : synchronize_span(request.mode, scope);
      };
      Result<RepairSummary> part = co_await run_attempt();
      for (int retry = 0; retry < kMaxRetryCount && !part && is_transient(part.error()); ++retry) {
        co_await sleep_for(kRetryDelay);
        part = co_await run_attempt();
      }
      if (part) {
        summary.merge_from(*part);
      } else if (++failure_count == 1) {
        first_error = std::move(part.error());
      }
      ++finished_count;
      if (request.report_progress) request.report_progress(finished_count, spans.size(), summary);
    }
  };
  WaitGroup workers;
  for (size_t count = 0; count < kConcurrentSpanCount; ++count) workers.spawn(run_worker());
  co_await workers.wait();
  if (!first_error) co_return summary;
  co_return make_error(first_error->code, "{} of {} ranges failed; the first: {}", failure_count,
                       spans.size(), first_error->message);
}

Task<Result<RepairSummary>> RepairScheduler::repair_whole_span(RepairScope scope) {
  const TokenSpan span = scope.span;
  const int64_t start_time = get_wall_microseconds();
  const auto run_round = [&]() -> Task<Result<RepairSummary>> {
    // Replicas refuse purge rounds during a transition, which a fault may stall for days.
    if (cluster_.get_metadata()->get_topology().transition) {
      co_return co_await synchronize_span(RepairMode::repair, scope);
    }
    // A topology change may have divided the span since it was chosen.
    RepairSummary summary;
    for (const TokenSpan part : split_at_ring_ranges(span, cluster_.get_metadata()->get_ring())) {
      scope.span = part;
      CO_ASSIGN_OR_RETURN(PurgeRound round, co_await purge_.begin_round(part.first, part.last));
      CO_ASSIGN_OR_RETURN(const RepairSummary part_summary,
                          co_await synchronize_span(RepairMode::repair, scope));
      CO_RETURN_IF_ERROR(co_await purge_.complete_round(std::move(round)));
      summary.merge_from(part_summary);
    }
    co_return summary;
  };
  Result<RepairSummary> summary = co_await run_round();
  (summary ? repaired_span_count_ : failed_span_count_).increment();
  if (summary && repair_times_.contains(span.last)) {
    repair_times_[span.last] = start_time;
    co_await store_repair_times();
  }
  co_return summary;
}

Task<Result<RepairSummary>> RepairScheduler::synchronize_span(RepairMode mode, RepairScope scope) {
  const std::shared_ptr<const cluster::ClusterMetadata> metadata = cluster_.get_metadata();
  const NodeId local_node = metadata->get_local_node_id();
  RepairSummary summary;
  for (const auto& [keyspace_name, keyspace] : metadata->get_schema().keyspaces) {
    RepairScope keyspace_scope = scope;
    keyspace_scope.table_ids = scope.select_tables(*keyspace);
    keyspace_scope.min_epoch = metadata->get_epoch();
    if (keyspace_scope.table_ids.empty()) continue;
    const std::shared_ptr<const ReplicaMap> replica_map = metadata->find_replica_map(keyspace_name);
    for (const TokenSpan span : split_at_ring_ranges(scope.span, metadata->get_ring())) {
      const std::span<const NodeId> replicas = replica_map->get_replicas(span.last);
      if (replicas.size() < 2) continue;
      keyspace_scope.span = span;
      const bool is_replica = std::ranges::count(replicas, local_node) != 0;
      CO_ASSIGN_OR_RETURN(
          const RepairSummary part,
          co_await (is_replica ? synchronize_on_all_cores(mode, keyspace_scope)
                               : rpc_.call(metadata->get_node(replicas[0]).get_endpoint(),
                                           DelegateRequest{mode, keyspace_scope},
                                           get_monotonic_time() + kDelegationTimeout)));
      summary.merge_from(part);
    }
  }
  co_return summary;
}

Task<Result<RepairSummary>> RepairScheduler::synchronize_on_all_cores(RepairMode mode,
                                                                      RepairScope scope) {
  RepairSummary summary;
  for (Result<RepairSummary>& part : co_await run_on_all_cores(
           [&] { return services_[get_core_id()]->synchronize_replicas(mode, scope); })) {
    if (!part) co_return std::move(part);
    summary.merge_from(*part);
  }
  // The cores skip the tokens that this node does not replicate.
  if (!is_replica_of_scope(*cluster_.get_metadata(), scope)) {
    co_return make_error(ErrorCode::not_ready, "the replicas of tokens {} to {} have changed",
                         scope.span.first, scope.span.last);
  }
  co_return summary;
}

}  // namespace widecore::convergence
