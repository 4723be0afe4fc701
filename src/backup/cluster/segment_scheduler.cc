#include "backup/cluster/segment_scheduler.h"

#include "base/logging.h"
#include "cluster/cluster_service.h"

namespace widecore::backup {
namespace {

constexpr Duration kMinRetryDelay = 500ms;
constexpr Duration kMaxRetryDelay = 16s;
constexpr Duration kFailureTimeout = 1min;
constexpr Duration kPollInterval = 500ms;
constexpr Duration kReportInterval = 1s;

bool is_permanent(const Error& error) {
  using enum ErrorCode;
  constexpr ErrorCode kCodes[] = {
      conflict, corruption, invalid_argument, invalid_configuration, io_error, unsupported_version};
  return std::ranges::count(kCodes, error.code) != 0;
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

Task<> SegmentScheduler::add_table(SegmentJob job, const std::set<uint32_t>& finished_indexes) {
  const auto metadata = context_.get_services().cluster.get_metadata();
  const auto replica_map =
      metadata->find_replica_map((job.target ? job.target : job.source)->keyspace);
  job.min_epoch = metadata->get_epoch();
  progress_.segment_count += job.segment.count;
  for (SegmentId segment = job.segment; segment.index < segment.count; ++segment.index) {
    co_await yield_if_needed();
    if (finished_indexes.contains(segment.index)) {
      ++progress_.finished_segment_count;
      continue;
    }
    unassigned_segments_.push_back(segments_.size());
    if (replica_map != nullptr) {
      for (const NodeId id : replica_map->get_replicas(segment.get_span().first)) {
        const auto node = std::ranges::lower_bound(nodes_, id, {}, &Node::id);
        if (node != nodes_.end() && node->id == id) node->segments.push_back(segments_.size());
      }
    }
    segments_.push_back({static_cast<uint32_t>(jobs_.size()), segment.index});
  }
  jobs_.push_back(std::move(job));
}

Task<Result<BackupTotals>> SegmentScheduler::run_jobs(ResultHandler handle_result) {
  handle_result_ = std::move(handle_result);
  last_success_time_ = get_monotonic_time();
  next_report_time_ = last_success_time_ + kReportInterval;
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

std::optional<size_t> SegmentScheduler::assign_segment(Node& node) {
  for (std::deque<size_t>* queue : {&node.segments, &unassigned_segments_}) {
    while (!queue->empty()) {
      const size_t index = queue->front();
      queue->pop_front();
      if (!std::exchange(segments_[index].is_assigned, true)) return index;
    }
  }
  return std::nullopt;
}

Task<> SegmentScheduler::run_worker(Node& node, CoreId core) {
  const cluster::ClusterService& cluster = context_.get_services().cluster;
  while (is_running()) {
    const MonotonicTime now = get_monotonic_time();
    const bool is_usable =
        now >= node.retry_time &&
        (cluster.is_node_up(node.id) || node.id == cluster.get_metadata()->get_local_node_id());
    if (const std::optional<size_t> index = is_usable ? assign_segment(node) : std::nullopt) {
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
  job.segment.index = segments_[segment_index].index;
  const SegmentId segment = job.segment;
  Result<BackupTotals> totals = co_await run_segment_job(context_, node.id, std::move(job));
  if (!totals) {
    const auto& address = context_.get_services().cluster.get_metadata()->get_node(node.id).address;
    Error& error = totals.error();
    error.message = fmt::format("node {}: {}", format_ip_address(address.ip), error.message);
    if (!is_permanent(error)) co_return record_failure(node, segment_index, error);
  }
  Result<> status = totals ? Result<>() : std::unexpected(totals.error());
  if (handle_result_) status = co_await handle_result_(segment, totals);
  if (status_) status_ = std::move(status);
  node.retry_delay = {};
  last_success_time_ = get_monotonic_time();
  ++progress_.finished_segment_count;
  progress_.totals += totals.value_or(BackupTotals());
  if (status_ && report_progress_ && last_success_time_ >= next_report_time_) {
    next_report_time_ = last_success_time_ + kReportInterval;
    report_progress_(progress_);
  }
}

void SegmentScheduler::record_failure(Node& node, size_t segment_index, const Error& error) {
  log_info("a segment of a backup has failed, and is repeated: {}", error.message);
  segments_[segment_index].is_assigned = false;
  unassigned_segments_.push_front(segment_index);
  const MonotonicTime now = get_monotonic_time();
  // The other cores of the node fail for the same reason.
  if (now >= node.retry_time) {
    node.retry_delay = std::clamp(2 * node.retry_delay, kMinRetryDelay, kMaxRetryDelay);
    node.retry_time = now + node.retry_delay;
  }
  const auto has_failed = [&](const Node& other) {
    return other.retry_delay != Duration() || !context_.get_services().cluster.is_node_up(other.id);
  };
  if (status_ && now - last_success_time_ >= kFailureTimeout &&
      std::ranges::all_of(nodes_, has_failed)) {
    status_ = make_error(ErrorCode::unavailable, "{}", error.message);
  }
  has_changed_.notify_all();
}

}  // namespace widecore::backup
