#include "backup/cluster/segment_scheduler.h"

#include "base/assert.h"
#include "base/logging.h"
#include "cluster/cluster_service.h"

namespace widecore::backup {
namespace {

constexpr Duration kMinRetryDelay = 500ms;
constexpr Duration kMaxRetryDelay = 16s;
// A segment is given up this long after its first failure, once kMinFailedNodeCount have tried it.
constexpr Duration kSegmentTimeout = 1min;
constexpr size_t kMinFailedNodeCount = 3;
constexpr Duration kPollInterval = 500ms;
constexpr Duration kReportInterval = 1s;

// What an error says about other attempts.
enum class ErrorScope : uint8_t {
  segment,   // Each would fail. The result handler decides whether the command does.
  location,  // The location has refused this node, or an object, after retries.
  attempt,   // A node or a quorum was missing at that time.
};

ErrorScope classify_error(const Error& error) {
  using enum ErrorCode;
  constexpr ErrorCode kSegmentCodes[] = {conflict, corruption, invalid_argument,
                                         invalid_configuration, unsupported_version};
  if (std::ranges::count(kSegmentCodes, error.code) != 0) return ErrorScope::segment;
  return error.code == io_error ? ErrorScope::location : ErrorScope::attempt;
}

}  // namespace

SegmentScheduler::SegmentScheduler(BackupContext& context, BackupProgressListener report_progress)
    : context_(context), report_progress_(std::move(report_progress)) {
  const cluster::ClusterMetadata& metadata = *context.get_services().cluster.get_metadata();
  for (const cluster::NodeInfo& node : metadata.get_nodes()) {
    if (!node.is_participant() || !metadata.is_in_local_datacenter(node.id)) continue;
    nodes_.push_back({node.id, node.core_count});
  }
}

Task<> SegmentScheduler::add_segments(SegmentJob job, std::vector<SegmentAttempt> attempts,
                                      const std::set<uint32_t>& finished_indexes) {
  const auto metadata = context_.get_services().cluster.get_metadata();
  const auto& table = job.target ? job.target : job.source;
  const auto replica_map = table ? metadata->find_replica_map(table->keyspace) : nullptr;
  job.min_epoch = metadata->get_epoch();
  progress_.segment_count += attempts.size();
  for (const SegmentAttempt& attempt : attempts) {
    co_await yield_if_needed();
    if (finished_indexes.contains(attempt.index)) {
      ++progress_.finished_segment_count;
      continue;
    }
    queued_segments_.push_back(segments_.size());
    if (replica_map != nullptr && attempt.index < job.segment.count) {
      const SegmentId segment{job.segment.table_id, attempt.index, job.segment.count};
      for (const NodeId id : replica_map->get_replicas(segment.get_span().first)) {
        const auto node = std::ranges::lower_bound(nodes_, id, {}, &Node::id);
        if (node != nodes_.end() && node->id == id) node->segments.push_back(segments_.size());
      }
    }
    segments_.push_back({static_cast<uint32_t>(jobs_.size()), attempt});
  }
  jobs_.push_back(std::move(job));
}

Task<Result<BackupTotals>> SegmentScheduler::run_jobs(ResultHandler handle_result) {
  handle_result_ = std::move(handle_result);
  next_report_time_ = get_monotonic_time() + kReportInterval;
  // Adjacent segments have the same replicas, so all nodes would otherwise send to a few.
  for (Node& node : nodes_) {
    const size_t offset = get_random().draw_below(node.segments.size() + 1);
    std::ranges::rotate(node.segments, node.segments.begin() + static_cast<ptrdiff_t>(offset));
    co_await yield_if_needed();
  }
  WaitGroup workers;
  // The first jobs go to different nodes.
  bool has_more_cores = true;
  for (CoreId core = 0; std::exchange(has_more_cores, false); ++core) {
    for (Node& node : nodes_) {
      if (core >= node.core_count) continue;
      has_more_cores = true;
      workers.spawn(run_worker(node, core));
      co_await yield_if_needed();
    }
  }
  co_await workers.wait();
  CO_RETURN_IF_ERROR(Result<>(status_));
  if (is_running()) co_return make_error(ErrorCode::unavailable, "this node is no longer a member");
  co_return progress_.totals;
}

bool SegmentScheduler::is_node_up(const Node& node) const {
  const cluster::ClusterService& cluster = context_.get_services().cluster;
  return cluster.is_node_up(node.id) || node.id == cluster.get_metadata()->get_local_node_id();
}

void SegmentScheduler::change_state(size_t segment_index, SegmentState expected_state,
                                    SegmentState state) {
  const SegmentState old_state = std::exchange(segments_[segment_index].state, state);
  WIDECORE_ASSERT(old_state == expected_state, "segment {} has state {}, expected {}",
                  segment_index, std::to_underlying(old_state), std::to_underlying(expected_state));
}

std::optional<size_t> SegmentScheduler::assign_segment(Node& node) {
  if (!node.retries.empty()) {
    const size_t index = node.retries.front();
    node.retries.pop_front();
    change_state(index, SegmentState::failed, SegmentState::running);
    return index;
  }
  for (std::deque<size_t>* queue : {&node.segments, &queued_segments_}) {
    while (!queue->empty()) {
      const size_t index = queue->front();
      queue->pop_front();
      if (segments_[index].state != SegmentState::queued) continue;
      change_state(index, SegmentState::queued, SegmentState::running);
      return index;
    }
  }
  return std::nullopt;
}

Task<> SegmentScheduler::run_worker(Node& node, CoreId core) {
  while (is_running()) {
    const MonotonicTime now = get_monotonic_time();
    const bool is_up = is_node_up(node);
    if (!is_up) {
      for (const size_t index : std::exchange(node.retries, {})) queue_retry(index);
    }
    if (const auto index = is_up && now >= node.retry_time ? assign_segment(node) : std::nullopt) {
      co_await run_job(node, core, *index);
    } else {
      co_await has_changed_.wait_until(now + kPollInterval);
    }
  }
  has_changed_.notify_all();
}

Task<> SegmentScheduler::run_job(Node& node, CoreId core, size_t segment_index) {
  SegmentJob job = jobs_[segments_[segment_index].job_index];
  job.core = core;
  job.segment.index = segments_[segment_index].attempt.index;
  job.attempt_id = segments_[segment_index].attempt.attempt_id;
  const SegmentId segment = job.segment;
  Result<SegmentResult> result = co_await run_segment_job(context_, node.id, std::move(job));
  if (result) {
    node.state = NodeState::succeeded;
    node.retry_delay = {};
  } else {
    const auto& address = context_.get_services().cluster.get_metadata()->get_node(node.id).address;
    Error& error = result.error();
    error.message = fmt::format("node {}: {}", format_ip_address(address.ip), error.message);
    if (record_failure(node, segment_index, error)) co_return;
  }
  change_state(segment_index, SegmentState::running, SegmentState::finished);
  failures_.erase(segment_index);
  Result<> status = result ? Result<>() : std::unexpected(result.error());
  if (handle_result_) status = co_await handle_result_(segment, result);
  if (status_) status_ = std::move(status);
  ++progress_.finished_segment_count;
  if (result) progress_.totals += result->get_totals();
  if (const MonotonicTime now = get_monotonic_time();
      status_ && report_progress_ && now >= next_report_time_) {
    next_report_time_ = now + kReportInterval;
    report_progress_(progress_);
  }
}

bool SegmentScheduler::record_failure(Node& node, size_t segment_index, const Error& error) {
  if (classify_error(error) == ErrorScope::segment) return false;
  SegmentFailures& failures = failures_[segment_index];
  failures.nodes.insert(node.id);
  if (is_failure_final(failures, error, node.state == NodeState::succeeded)) return false;
  log_info("a segment of a backup has failed, and is repeated: {}", error.message);
  node.state = NodeState::failed;
  // The other cores of the node fail for the same reason.
  if (const MonotonicTime now = get_monotonic_time(); now >= node.retry_time) {
    node.retry_delay = std::clamp(2 * node.retry_delay, kMinRetryDelay, kMaxRetryDelay);
    node.retry_time = now + node.retry_delay;
  }
  change_state(segment_index, SegmentState::running, SegmentState::failed);
  queue_retry(segment_index);
  return true;
}

// The failure of a node that is down says nothing about the segment.
bool SegmentScheduler::is_failure_final(const SegmentFailures& failures, const Error& error,
                                        bool has_node_succeeded) const {
  size_t up_count = 0;
  size_t failed_count = 0;
  for (const Node& node : nodes_) {
    if (!is_node_up(node)) continue;
    ++up_count;
    if (failures.nodes.contains(node.id)) ++failed_count;
  }
  if (failed_count < std::min(up_count, kMinFailedNodeCount)) return false;
  return get_monotonic_time() - failures.first_time >= kSegmentTimeout ||
         (classify_error(error) == ErrorScope::location &&
          (has_node_succeeded || failed_count == up_count));
}

void SegmentScheduler::queue_retry(size_t segment_index) {
  const SegmentFailures& failures = failures_.at(segment_index);
  const auto best_node = std::ranges::min_element(nodes_, {}, [&](const Node& node) {
    return std::tuple(!is_node_up(node), failures.nodes.count(node.id), node.state,
                      node.retries.size());
  });
  if (is_node_up(*best_node)) {
    best_node->retries.push_back(segment_index);
  } else if (status_) {
    status_ = make_error(ErrorCode::unavailable, "this node is no longer a member");
  }
  has_changed_.notify_all();
}

}  // namespace widecore::backup
