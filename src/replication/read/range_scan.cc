#include "replication/read/range_scan.h"

#include "replication/read/reconciliation.h"
#include "replication/replica/scan_merge.h"

namespace widecore::replication {
namespace {

constexpr size_t kMaxConcurrentPartitionReads = 32;
// Ten times the hedge delay, which each return to a frozen node costs.
constexpr Duration kAvoidanceDuration = 2s;

// Returns the last token, at most `last_token`, up to which the replicas are those of
// `first_token`.
Token find_span_end(const ReplicaMap& replica_map, Token first_token, Token last_token) {
  const std::span<const NodeId> replicas = replica_map.get_replicas(first_token);
  Token end = replica_map.get_ring().find_range_end(first_token);
  while (end < last_token && !replica_map.are_reads_joint() &&
         std::ranges::is_permutation(replicas, replica_map.get_replicas(end + 1))) {
    end = replica_map.get_ring().find_range_end(end + 1);
  }
  return std::min(end, last_token);
}

class SpanRequest final : public ReadRound::Request {
 public:
  SpanRequest(LocalReplica& local_replica, const ScanRequest& request, MonotonicTime deadline)
      : local_replica_(local_replica), request_(request), deadline_(deadline) {}

  void append_request(ByteBuffer& output, const PlannedReplica& /*receiver*/) override {
    request_.timeout_ms = compute_replica_timeout_ms(deadline_);
    serialize_into(output, request_);
  }
  void call_local_replica(ReadRound::LocalCall call) override {
    request_.timeout_ms = compute_replica_timeout_ms(deadline_);
    call.start_task(local_replica_.scan_partitions(request_), local_result_);
  }
  ScanResult take_local_result() { return std::move(local_result_); }

 private:
  LocalReplica& local_replica_;
  ScanRequest request_;
  const MonotonicTime deadline_;
  ScanResult local_result_;
};

}  // namespace

// Produces one page of a scan.
class ScanCoordinator::RangeScan {
 public:
  RangeScan(ScanCoordinator& coordinator, const ReplicaMap& replica_map, const ScanCommand& command,
            RequestOptions options)
      : coordinator_(coordinator),
        replica_map_(replica_map),
        command_(command),
        options_(options),

        early_stop_time_(get_monotonic_time() + (options.deadline - get_monotonic_time()) / 3),
        page_(command) {}

  Task<Result<ScanResult>> run_scan() {
    ScanCommand span_command = command_;
    while (span_command.first_token <= command_.last_token) {
      span_command.last_token =
          find_span_end(replica_map_, span_command.first_token, command_.last_token);
      span_command.row_limit = page_.get_remaining_row_count();
      span_command.byte_limit = page_.get_remaining_bytes();
      CO_ASSIGN_OR_RETURN(std::vector<ScanResult> answers, co_await read_span(span_command));
      CO_ASSIGN_OR_RETURN(const bool is_span_complete, co_await merge_answers(std::move(answers)));
      if (!is_span_complete) co_return page_.finish(/*has_more=*/true);
      if (span_command.last_token == command_.last_token) break;

      span_command.first_token = span_command.last_token + 1;
      span_command.after_key = {};
      if (should_stop_early()) {
        // No partition has an empty key, so this one only marks where the next page starts.
        page_.append_partition({.token = span_command.first_token});
        co_return page_.finish(/*has_more=*/true);
      }
    }
    co_return page_.finish(/*has_more=*/false);
  }

 private:
  // A sparse table or divergent replicas give a short page instead of a timeout.
  bool should_stop_early() const { return get_monotonic_time() >= early_stop_time_; }

  Task<Result<std::vector<ScanResult>>> read_span(const ScanCommand& span_command) {
    ReplicaPlan plan;
    CO_RETURN_IF_ERROR(coordinator_.planner_.plan_request(
        replica_map_, {command_.table_id, span_command.first_token}, options_, Operation::scan,
        plan));
    auto& avoidance_end_times = coordinator_.avoidance_end_times_;
    std::erase_if(avoidance_end_times,
                  [](const auto& entry) { return entry.second <= get_cached_time(); });
    for (PlannedReplica& target : plan.replicas) {
      target.was_slow_in_scan = avoidance_end_times.contains(target.node);
    }
    SpanRequest request(coordinator_.local_replica_, {span_command, plan.versions},
                        options_.deadline);
    ReadRound round = coordinator_.rounds_.create_round(
        plan, {.verb = kScanVerb, .kind = RequestKind::scan, .deadline = options_.deadline},
        request);
    const bool is_complete = co_await round;
    for (size_t index = 0; index < plan.replicas.size(); ++index) {
      if (!round.has_replica_delayed_round(index)) continue;
      avoidance_end_times[plan.replicas[index].node] = get_cached_time() + kAvoidanceDuration;
    }
    if (!is_complete) co_return round.report_failure();
    std::vector<ScanResult> answers;
    for (size_t index = 0; index < plan.replicas.size(); ++index) {
      const ByteBuffer* answer = round.find_answer(index);
      if (answer == nullptr) continue;
      if (plan.replicas[index].replica->is_local()) {
        answers.push_back(request.take_local_result());
      } else {
        CO_ASSIGN_OR_RETURN(answers.emplace_back(), deserialize<ScanResult>(*answer));
        co_await yield_if_needed();
      }
    }
    co_return answers;
  }

  // Appends the reconciled partitions to the page. Returns false if the page ends with them.
  Task<Result<bool>> merge_answers(std::vector<ScanResult> answers) {
    const size_t answer_count = answers.size();
    ScanMerger merger(std::move(answers));
    ScanMerger::Versions versions;
    for (bool has_input = true; has_input;) {
      std::vector<ScannedPartition*> batch;
      std::vector<Task<Result<>>> reads;
      while (reads.size() < kMaxConcurrentPartitionReads) {
        has_input = merger.read_next(versions);
        if (!has_input) break;
        batch.push_back(versions.front());
        if (!are_versions_equivalent(versions, answer_count)) {
          reads.push_back(reread_partition(*versions.front()));
        }
        co_await yield_if_needed();
      }
      CO_RETURN_IF_ERROR(co_await when_all_succeed(std::move(reads)));
      for (ScannedPartition* partition : batch) {
        page_.append_partition(std::move(*partition));
        if (page_.is_full()) co_return false;
        co_await yield_if_needed();
      }
      if (has_input && should_stop_early()) co_return false;
    }
    co_return !merger.has_more();
  }

  // Replicas purge at different times, so they may differ in what lies below the purge horizon.
  bool are_versions_equivalent(const ScanMerger::Versions& versions, size_t answer_count) const {
    const ScannedPartition& first = *versions.front();
    const bool is_on_all_replicas = versions.size() == answer_count;
    if (is_on_all_replicas && std::ranges::all_of(versions, [&](const ScannedPartition* version) {
          return are_results_equal(version->result, first.result);
        })) {
      return true;
    }
    const auto normalize_result = [&](Bytes partition) {
      return coordinator_.local_replica_.get_purge_hooks().normalize_result(command_.table_id,
                                                                            first.token, partition);
    };
    const ByteBuffer expected =
        normalize_result(is_on_all_replicas ? first.result.partition : Bytes());
    // A row that has only dropped columns is removed too, but a replica has omitted the rest of its
    // group.
    const size_t live_row_count = list_live_positions(expected, command_.now).size();
    return std::ranges::all_of(versions, [&](const ScannedPartition* version) {
      return !version->result.has_more &&
             (command_.slice.group_component_count == 0 ||
              version->result.live_row_count == live_row_count) &&
             normalize_result(version->result.partition).view() == expected.view();
    });
  }

  Task<Result<>> reread_partition(ScannedPartition& partition) {
    ReadCommand command{.key = {command_.table_id, partition.token, partition.key},
                        .slice = command_.slice,
                        .byte_limit = command_.byte_limit,
                        .now = command_.now,
                        .bypass_cache = true};
    command.slice.row_limit = std::min(command.slice.row_limit, page_.get_remaining_row_count());
    CO_ASSIGN_OR_RETURN(partition.result, co_await coordinator_.partition_reader_.execute_read(
                                              replica_map_, command, options_));
    co_return {};
  }

  ScanCoordinator& coordinator_;
  const ReplicaMap& replica_map_;
  const ScanCommand& command_;
  const RequestOptions options_;
  const MonotonicTime early_stop_time_;
  ScanPage page_;
};

Task<Result<ScanResult>> ScanCoordinator::coordinate_scan(const ReplicaMap& replica_map,
                                                          const ScanCommand& command,
                                                          RequestOptions options) {
  RangeScan scan(*this, replica_map, command, options);
  co_return co_await run_in_class(SchedulingClass::scan, scan.run_scan());
}

}  // namespace widecore::replication
