#pragma once

#include "base/result.h"
#include "runtime/metrics.h"

namespace widecore::replication {

struct ReplicationMetrics {
  static Counter& register_route(const char* route) {
    return register_counter("widecore_coordinator_requests_total",
                            "Single-partition requests, by where they arrived.",
                            {{"route", route}});
  }
  static Counter& register_protocol(const char* protocol) {
    return register_counter("widecore_coordinator_reads_total",
                            "Partition reads, by the protocol that decided them.",
                            {{"protocol", protocol}});
  }
  static Counter& register_failure(const char* reason) {
    return register_counter("widecore_coordinator_failures_total",
                            "Requests that did not reach their consistency level.",
                            {{"reason", reason}});
  }
  static Counter& register_replica_request(const char* operation) {
    return register_counter("widecore_replica_requests_total",
                            "Requests received from the coordinators of other nodes.",
                            {{"operation", operation}});
  }

  // Counts a request that ends with `error`.
  std::unexpected<Error> report_failure(Error error) {
    if (error.code == ErrorCode::unavailable) unavailable_requests.increment();
    if (error.code == ErrorCode::timeout) timed_out_requests.increment();
    if (error.code == ErrorCode::overloaded) overloaded_requests.increment();
    if (error.code == ErrorCode::replica_failure) failed_requests.increment();
    return std::unexpected(std::move(error));
  }

  Counter& owning_core_requests = register_route("owning_core");
  Counter& other_core_requests = register_route("other_core");
  Counter& non_replica_requests = register_route("non_replica_node");

  Counter& digest_reads = register_protocol("classic");
  Counter& local_tracked_reads = register_protocol("tracked_local");
  Counter& remote_tracked_reads = register_protocol("tracked_remote");
  Counter& view_reads = register_protocol("view");

  Counter& unavailable_requests = register_failure("unavailable");
  Counter& timed_out_requests = register_failure("timeout");
  Counter& overloaded_requests = register_failure("overloaded");
  Counter& failed_requests = register_failure("replica_failure");

  Counter& replica_reads = register_replica_request("read");
  Counter& replica_checks = register_replica_request("check");
  Counter& replica_writes = register_replica_request("write");
  Counter& replica_scans = register_replica_request("scan");

  Counter& unconfirmed_reads =
      register_counter("widecore_coordinator_unconfirmed_reads_total",
                       "Cached reads that took a second round because their batched check failed.");
  Counter& hedges = register_counter("widecore_coordinator_hedges_total",
                                     "Reads sent to a spare replica after the hedge delay.");
  Counter& deferred_hedges = register_counter("widecore_coordinator_deferred_hedges_total",
                                              "Hedges postponed because the budget was used up.");
  Counter& read_mismatches =
      register_counter("widecore_coordinator_read_mismatches_total",
                       "Read rounds in which the replicas' results differed.");
  Counter& short_read_retries =
      register_counter("widecore_coordinator_short_read_retries_total",
                       "Read rounds repeated with wider limits because no live row remained.");
  Counter& read_repairs = register_counter("widecore_coordinator_read_repairs_total",
                                           "Reads that wrote missing data back to replicas.");
  Counter& read_repair_bytes = register_counter("widecore_coordinator_read_repair_bytes_total",
                                                "Size of the mutations that read repairs wrote.");
  Counter& read_repair_copies =
      register_counter("widecore_coordinator_read_repair_copies_total",
                       "Read repairs of partitions that are too large for one mutation.");
  Counter& shared_read_repairs =
      register_counter("widecore_coordinator_shared_read_repairs_total",
                       "Reads that waited for another read's repair of their partition.");
  Counter& unacknowledged_writes =
      register_counter("widecore_coordinator_unacknowledged_replica_writes_total",
                       "Writes to a replica that ended without its acknowledgement.");
  Counter& throttled_writes = register_counter("widecore_coordinator_throttled_writes_total",
                                               "Writes delayed because a replica was lagging.");
  Counter& replayed_writes = register_counter("widecore_catch_up_replayed_writes_total",
                                              "Writes delivered to a replica from the commit log.");
  Counter& duplicate_writes =
      register_counter("widecore_catch_up_duplicate_writes_total",
                       "Replayed writes that this core had stored before, and skipped.");
  Counter& dropped_log_records =
      register_counter("widecore_catch_up_dropped_records_total",
                       "Pending commit log records that were left to a repair.");
  Gauge& unfinished_write_bytes =
      register_gauge("widecore_coordinator_unfinished_write_bytes",
                     "Bytes of the writes that have not reached their consistency level yet.");
  Gauge& background_writes =
      register_gauge("widecore_coordinator_background_writes",
                     "Writes that were answered and still await a replica's acknowledgement.");
};

}  // namespace widecore::replication
