#include "cli/bench/server_metrics.h"

#include <charconv>

#include "runtime/scheduler.h"
#include "runtime/socket.h"

namespace widecore::cli::bench {
namespace {

constexpr Duration kTimeout = 5s;

std::string_view find_label(std::string_view line, std::string_view name) {
  const std::string prefix = fmt::format("{}=\"", name);
  const size_t offset = line.find(prefix);
  if (offset == std::string_view::npos) return {};
  line.remove_prefix(offset + prefix.size());
  return line.substr(0, line.find('"'));
}

void add_sample(std::string_view line, ServerMetrics& metrics) {
  const std::string_view name = line.substr(0, line.find_first_of("{ "));
  double value = 0;
  const std::string_view text = line.substr(line.rfind(' ') + 1);
  std::from_chars(text.data(), text.data() + text.size(), value);
  if (name == kBusySecondsMetric) {
    metrics.busy_seconds += value;
    ++metrics.core_count;
  } else if (name == "widecore_sstable_disk_reads_total") {
    metrics.lookup_disk_read_count += value;
  } else if (name == "widecore_cache_misses_total") {
    metrics.cache_miss_count += value;
  } else if (name == "widecore_network_sends_total") {
    metrics.send_count += value;
  } else if (name == "widecore_network_receives_total") {
    metrics.receive_count += value;
  } else if (name == "widecore_log_written_bytes_total") {
    metrics.written_bytes_by_cause["log"] += value;
  } else if (name == "widecore_lsm_flushed_bytes_total") {
    metrics.written_bytes_by_cause["flush"] += value;
  } else if (name == "widecore_compaction_written_bytes_total") {
    metrics.written_bytes_by_cause[fmt::format("compaction_{}", find_label(line, "kind"))] += value;
  } else if (name == "widecore_lsm_data_bytes" || name == "widecore_lsm_free_file_bytes") {
    metrics.sstable_bytes += value;
  } else if (name == "widecore_lsm_upper_bytes") {
    metrics.backlog_bytes += value;
  } else if (name == "widecore_catch_up_pending_records") {
    metrics.pending_record_count += value;
  } else if (name == "widecore_compaction_lag_ratio") {
    metrics.max_lag_ratio = std::max(metrics.max_lag_ratio, value);
  } else if (name == "widecore_compaction_backlog_ratio") {
    metrics.max_backlog_ratio = std::max(metrics.max_backlog_ratio, value);
  }
}

// Adds each line of the response as it arrives. Returns whether the peer ended it by `deadline`.
Task<bool> add_response(Socket& socket, MonotonicTime deadline, ServerMetrics& metrics) {
  while (co_await socket.wait_for_input(socket.get_input().size() + 1, deadline)) {
    for (size_t length = 0; (length = socket.get_input().find('\n')) != Bytes::npos;) {
      add_sample(socket.get_input().substr(0, length), metrics);
      socket.consume_input(length + 1);
      co_await yield_if_needed();
    }
  }
  co_return !socket.is_open();
}

}  // namespace

Task<std::optional<ServerMetrics>> fetch_server_metrics(std::vector<SocketAddress> nodes,
                                                        uint16_t port) {
  ServerMetrics metrics;
  for (const SocketAddress& node : nodes) {
    const SocketAddress address{node.ip, port};
    Result<Socket> socket = co_await connect_to(address, {.timeout = kTimeout});
    if (!socket) co_return std::nullopt;
    socket->get_output().append(
        fmt::format("GET /metrics HTTP/1.0\r\nHost: {}\r\n\r\n", format_socket_address(address)));
    const double previous_core_count = metrics.core_count;
    const bool is_complete =
        co_await add_response(*socket, get_monotonic_time() + kTimeout, metrics);
    if (!is_complete || metrics.core_count == previous_core_count) co_return std::nullopt;
  }
  co_return metrics;
}

}  // namespace widecore::cli::bench
