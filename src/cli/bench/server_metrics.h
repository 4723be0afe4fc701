#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "runtime/socket_address.h"
#include "runtime/task.h"

namespace widecore::cli::bench {

inline constexpr std::string_view kBusySecondsMetric = "widecore_core_busy_seconds_total";

// Sums over all cores of a widecore cluster.
struct ServerMetrics {
  double core_count = 0;
  double busy_seconds = 0;
  double lookup_disk_read_count = 0;
  double cache_miss_count = 0;
  double send_count = 0;
  double receive_count = 0;
  double backlog_bytes = 0;
  double max_backlog_ratio = 0;     // Of any core. Above 1, lookups need extra disk reads.
  double max_lag_ratio = 0;         // Of any core. Above 1, compaction is behind.
  double pending_record_count = 0;  // Commit log records that some replica may lack.
  double sstable_bytes = 0;         // SSTables, and the free files that are kept for reuse.
  // The keys are "log", "flush", and "compaction_" followed by the kind.
  std::map<std::string, double> written_bytes_by_cause;
};

// Returns nothing unless every node serves all of widecore's metrics on `port` within the timeout.
Task<std::optional<ServerMetrics>> fetch_server_metrics(std::vector<SocketAddress> nodes,
                                                        uint16_t port);

}  // namespace widecore::cli::bench
