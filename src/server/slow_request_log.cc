#include "server/slow_request_log.h"

#include "base/logging.h"
#include "cluster/cluster_service.h"
#include "server/table_names.h"

namespace widecore::server {
namespace {

// On average one line per interval, after a burst.
constexpr Duration kLineInterval = 1s;
constexpr int kMaxBurstLineCount = 10;

double to_milliseconds(Duration duration) { return to_seconds(duration) * 1000; }

}  // namespace

SlowRequestLog::SlowRequestLog(const cluster::ClusterService& cluster, Duration threshold)
    : cluster_(cluster) {
  set_threshold(threshold);
  for (size_t index = 0; index < counters_.size(); ++index) {
    counters_[index] =
        &register_counter("widecore_cql_slow_requests_total",
                          "Reads and writes above slow_request_threshold_ms, by what took longest.",
                          {{"cause", kCauseNames[index]}});
  }
}

void SlowRequestLog::set_threshold(Duration threshold) {
  threshold_ = threshold == Duration::zero() ? Duration::max() : threshold;
}

void SlowRequestLog::record_request(const SlowRequest& request) {
  using protocol::OperationKind;
  const protocol::ErrorContext& context = request.response.error_context;
  if (context.operation > OperationKind::logged_batch) return;
  const replication::RequestTrace& trace = request.response.trace;
  const std::array durations = {
      request.queue_time, trace.disk_wait, trace.peer_wait,
      std::max(request.execution_time - trace.disk_wait - trace.peer_wait, Duration::zero())};
  counters_[std::ranges::max_element(durations) - durations.begin()]->increment();

  const MonotonicTime now = get_cached_time();
  if (now < next_line_time_) {
    ++omitted_count_;
    return;
  }
  next_line_time_ =
      std::max(next_line_time_, now - (kMaxBurstLineCount - 1) * kLineInterval) + kLineInterval;
  std::string line = fmt::format("slow {}: total_ms={:.1f}",
                                 context.operation == OperationKind::read ? "read" : "write",
                                 to_milliseconds(request.queue_time + request.execution_time));
  for (size_t index = 0; index < durations.size(); ++index) {
    line += fmt::format(" {}_ms={:.1f}", kCauseNames[index], to_milliseconds(durations[index]));
  }
  if (trace.peer) {
    line += fmt::format(" peer={} peer_core={}", format_ip_address(trace.peer->address.ip),
                        trace.peer->core);
  }
  if (trace.table_id != 0) {
    line += " table=" + find_table_name(cluster_.get_metadata()->get_schema(), trace.table_id);
  }
  if (trace.token) line += fmt::format(" token={}", *trace.token);
  if (trace.dead_row_count != 0) line += fmt::format(" dead_rows={}", trace.dead_row_count);
  log_warning("{} consistency={} client={} result={} omitted={}", line,
              get_consistency_level_name(context.consistency), format_ip_address(request.client.ip),
              request.result ? "ok" : get_error_code_name(request.result.error().code),
              std::exchange(omitted_count_, 0));
}

}  // namespace widecore::server
