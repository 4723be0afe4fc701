#include "server/slow_request_log.h"

#include "base/logging.h"
#include "cluster/cluster_service.h"
#include "cql/query_processor.h"
#include "server/table_names.h"

namespace widecore::server {
namespace {

// On average one line per interval, after a burst.
constexpr Duration kLineInterval = 1s;
constexpr int kMaxBurstLineCount = 10;

double to_milliseconds(Duration duration) { return to_seconds(duration) * 1000; }

// In the order of kCauseNames.
std::array<Duration, 4> split_latency(const SlowRequest& request) {
  const replication::RequestTrace& trace = request.response.trace;
  return {request.queue_time, trace.disk_wait, trace.peer_wait,
          std::max(request.execution_time - trace.disk_wait - trace.peer_wait, Duration::zero())};
}

}  // namespace

SlowRequestLog::SlowRequestLog(const cluster::ClusterService& cluster,
                               cql::QueryProcessor& processor, Duration threshold)
    : cluster_(cluster), processor_(processor) {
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
  const std::array durations = split_latency(request);
  counters_[std::ranges::max_element(durations) - durations.begin()]->increment();

  const MonotonicTime now = get_cached_time();
  if (now < next_line_time_) {
    ++omitted_count_;
    return;
  }
  next_line_time_ =
      std::max(next_line_time_, now - (kMaxBurstLineCount - 1) * kLineInterval) + kLineInterval;
  log_warning("slow {}: {} consistency={} client={} result={} omitted={} statement={}",
              context.operation == OperationKind::read ? "read" : "write",
              describe_request(request), get_consistency_level_name(context.consistency),
              format_ip_address(request.client.ip),
              request.result ? "ok" : get_error_code_name(request.result.error().code),
              std::exchange(omitted_count_, 0), processor_.get_statement_summary(request.response));
}

std::string SlowRequestLog::format_trace(const SlowRequest& request) const {
  return "Tracing is not supported: widecore stores no trace sessions. This request took " +
         describe_request(request);
}

std::string SlowRequestLog::describe_request(const SlowRequest& request) const {
  const replication::RequestTrace& trace = request.response.trace;
  const std::array durations = split_latency(request);
  std::string line =
      fmt::format("total_ms={:.1f}", to_milliseconds(request.queue_time + request.execution_time));
  for (size_t index = 0; index < durations.size(); ++index) {
    line += fmt::format(" {}_ms={:.1f}", kCauseNames[index], to_milliseconds(durations[index]));
  }
  if (trace.peer) {
    line += fmt::format(" peer={} peer_core={}", format_ip_address(trace.peer->address.ip),
                        trace.peer->core);
  }
  if (trace.table_id != TableId()) {
    line += " table=" + find_table_name(cluster_.get_metadata()->get_schema(), trace.table_id);
  }
  if (const auto token = trace.find_slowest_token()) line += fmt::format(" token={}", *token);
  if (trace.part_count > 1) line += fmt::format(" partitions={}", trace.part_count);
  if (trace.dead_row_count != 0) line += fmt::format(" dead_rows={}", trace.dead_row_count);
  return line;
}

}  // namespace widecore::server
