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
constexpr Duration kLateReadThreshold = 2ms;
// A healthy core has some late reads in every second.
constexpr Duration kLateReadLineInterval = 1min;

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
  for (size_t cause = 0; cause < kCauseNames.size(); ++cause) {
    for (size_t kind = 0; kind < slow_requests_.size(); ++kind) {
      slow_requests_[kind].counters[cause] = &register_counter(
          "widecore_cql_slow_requests_total",
          "Reads and writes above slow_request_threshold_ms, by what took longest.",
          {{"cause", kCauseNames[cause]}, {"operation", std::string(kRequestKindNames[kind])}});
    }
    late_reads_.counters[cause] = &register_counter(
        "widecore_cql_late_reads_total",
        "Reads of given keys between 2 ms and slow_request_threshold_ms, by what took longest.",
        {{"cause", kCauseNames[cause]}});
  }
}

void SlowRequestLog::set_threshold(Duration threshold) {
  const bool is_disabled = threshold == Duration::zero();
  threshold_ = is_disabled ? Duration::max() : threshold;
  min_threshold_ = is_disabled ? Duration::max() : std::min(threshold, kLateReadThreshold);
}

void SlowRequestLog::record_request(const SlowRequest& request) {
  const RequestKind kind = get_request_kind(request.response);
  const bool is_late = request.queue_time + request.execution_time < threshold_;
  if (kind > (is_late ? RequestKind::multi_read : RequestKind::write)) return;
  Category& category = is_late ? late_reads_ : slow_requests_[std::to_underlying(kind)];
  const std::array durations = split_latency(request);
  category.counters[std::ranges::max_element(durations) - durations.begin()]->increment();

  const MonotonicTime now = get_cached_time();
  if (now < category.next_line_time) {
    ++category.omitted_count;
    return;
  }
  category.next_line_time =
      is_late ? now + kLateReadLineInterval
              : std::max(category.next_line_time, now - (kMaxBurstLineCount - 1) * kLineInterval) +
                    kLineInterval;
  const protocol::ErrorContext& context = request.response.error_context;
  const std::string line = fmt::format(
      "{}: {} consistency={} client={} result={} omitted={} statement={}",
      kRequestKindNames[std::to_underlying(kind)], describe_request(request),
      get_consistency_level_name(context.consistency), format_ip_address(request.client.ip),
      request.result ? "ok" : get_error_code_name(request.result.error().code),
      std::exchange(category.omitted_count, 0), processor_.get_statement_summary(request.response));
  is_late ? log_info("late {}", line) : log_warning("slow {}", line);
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
