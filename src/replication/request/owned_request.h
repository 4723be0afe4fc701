#pragma once

#include <memory>

#include "replication/messages/owned_bytes.h"
#include "replication/replication_options.h"
#include "replication/request_trace.h"
#include "replication/routing/replica_directory.h"

namespace widecore::replication {

// The arguments of a request for another core, which may use them after the caller has ended: see
// run_on_core_until(). Only the calling core may destroy it.
struct OwnedRequest {
  OwnedRequest(ReplicaDirectory& directory, TableId table_id, const ReplicaMap& caller_map,
               const RequestOptions& caller_options)
      : replica_map(directory.find_replica_map(table_id)), options(caller_options) {
    if (replica_map.get() != &caller_map) [[unlikely]]
      replica_map = std::make_shared<const ReplicaMap>(caller_map);
    if (options.trace != nullptr) options.trace = &(trace = *options.trace);
  }
  OwnedRequest(const OwnedRequest&) = delete;
  OwnedRequest& operator=(const OwnedRequest&) = delete;

  std::shared_ptr<const ReplicaMap> replica_map;
  RequestOptions options;
  RequestTrace trace;
  ByteBuffer bytes;
};

// Whether the call, which has the only other reference to `request`, has ended or never started.
// Otherwise the caller must not read `request`.
template <typename Request>
bool has_call_ended(const std::shared_ptr<Request>& request) {
  return request.use_count() == 1;
}

}  // namespace widecore::replication
