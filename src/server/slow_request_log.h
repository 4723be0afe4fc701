#pragma once

#include <array>

#include "base/result.h"
#include "cql/session.h"
#include "runtime/metrics.h"
#include "runtime/socket_address.h"
#include "server/monitoring/request_kind.h"

namespace widecore::cluster {
class ClusterService;
}

namespace widecore::cql {
class QueryProcessor;
}

namespace widecore::server {

struct SlowRequest {
  Duration queue_time{};      // From its arrival to its admission.
  Duration execution_time{};  // From then to its response.
  const cql::Response& response;
  const Result<>& result;
  const SocketAddress& client;
};

// Counts the slow reads and writes of one core by cause, and logs a bounded number of each kind. It
// does the same, with fewer lines, for late reads: those of given keys that are below the threshold
// but miss a bid's budget. A line has no key or value.
class SlowRequestLog {
 public:
  // A `threshold` of zero disables it.
  SlowRequestLog(const cluster::ClusterService& cluster, cql::QueryProcessor& processor,
                 Duration threshold);

  void set_threshold(Duration threshold);
  bool is_slow(Duration latency) const { return latency >= min_threshold_; }
  void record_request(const SlowRequest& request);
  // Returns the warning that answers the tracing flag of `request`.
  std::string format_trace(const SlowRequest& request) const;

 private:
  static constexpr std::array kCauseNames = {"queue", "disk", "peer", "other"};

  struct Category {
    std::array<Counter*, kCauseNames.size()> counters{};
    MonotonicTime next_line_time;
    uint64_t omitted_count = 0;
  };

  std::string describe_request(const SlowRequest& request) const;

  const cluster::ClusterService& cluster_;
  cql::QueryProcessor& processor_;
  Duration threshold_{};
  Duration min_threshold_{};  // Includes that of late reads.
  std::array<Category, std::to_underlying(RequestKind::other)> slow_requests_;
  Category late_reads_;
};

}  // namespace widecore::server
