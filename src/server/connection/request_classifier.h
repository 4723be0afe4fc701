#pragma once

#include "cql/query_processor.h"
#include "server/admission/response_size_estimator.h"
#include "server/connection/request_frame.h"

namespace widecore::replication {
class HotKeyMonitor;
}

namespace widecore::server {

// Tells admission control what a request is and what it will cost, without executing it.
// Ownership: the core of `processor`.
class RequestClassifier {
 public:
  RequestClassifier(cql::QueryProcessor& processor, replication::HotKeyMonitor& hot_keys)
      : processor_(processor), hot_keys_(hot_keys) {}

  // Returns null unless `queued` is for one heavy partition. It is valid until the next call.
  const HeavyKey* find_heavy_key(const QueuedRequest& queued);
  // Also sets the statement kind of any request but a QUERY.
  RequestClass classify_request(QueuedRequest& request);
  // `request` is not a QUERY. Returns nothing if it is a compressed EXECUTE.
  std::optional<cql::StatementKind> find_statement_kind(const QueuedRequest& request);
  // Such a request is admitted as ordinary for its compilation, and classified afterwards.
  static bool is_unclassified_query(const QueuedRequest& request);
  Duration find_timeout(const cql::Session& session, const QueuedRequest& request);

  struct MemoryEstimate {
    size_t response_bytes = 0;  // 0 if it is unknown.
    size_t total_bytes = 0;
  };
  MemoryEstimate estimate_memory(const QueuedRequest& request) const;
  // The part of that which does not depend on the execution.
  static size_t estimate_request_memory(const QueuedRequest& request);

  struct SizeEstimate {
    size_t entry = 0;  // In the ResponseSizeEstimator.
    size_t bytes = 0;  // Of the response. 0 if it is unknown.
  };
  // Call before `request` is decompressed.
  SizeEstimate get_size_estimate(const QueuedRequest& request) const;
  void record_response_size(const QueuedRequest& request, SizeEstimate estimate,
                            const cql::Response& response, bool is_successful);

 private:
  RequestClass select_request_class(const QueuedRequest& request) const;
  // Of the response, or of the largest partition read if that is more. Nothing: it is unknown.
  std::optional<size_t> estimate_response_size(const QueuedRequest& request) const;

  cql::QueryProcessor& processor_;
  replication::HotKeyMonitor& hot_keys_;
  ResponseSizeEstimator response_sizes_;
  HeavyKey heavy_key_;
};

}  // namespace widecore::server
