#pragma once

#include "runtime/metrics.h"
#include "server/monitoring/request_kind.h"

namespace widecore::server {

// The metrics of one core's CQL requests.
struct CqlMetrics {
  CqlMetrics() {
    for (size_t kind = 0; kind < latencies.size(); ++kind) {
      latencies[kind] =
          &register_histogram("widecore_cql_request_latency_seconds",
                              "Time from the arrival of a CQL request to its response.",
                              {{"operation", std::string(kRequestKindNames[kind])}});
    }
  }

  std::array<Histogram*, kRequestKindNames.size()> latencies{};  // By RequestKind.
  Counter& shed_requests = register_counter("widecore_cql_shed_requests_total",
                                            "Requests rejected because of their queueing delay.");
  Counter& requeued_reads = register_counter(
      "widecore_cql_requeued_reads_total", "Requests that were executed again for lack of memory.");
  Counter& request_errors = register_counter("widecore_cql_errors_total", "CQL error responses.");
  Counter& protocol_errors =
      register_counter("widecore_cql_protocol_errors_total", "Malformed or unexpected CQL frames.");
};

}  // namespace widecore::server
