#pragma once

#include <string>
#include <vector>

#include "base/serialization.h"
#include "model/token.h"
#include "runtime/task.h"

namespace widecore::replication {

// A PartitionKey that owns its bytes.
struct OwnedPartitionKey {
  TableId table_id;
  Token token = 0;
  std::string bytes;
  WIDECORE_FIELDS(table_id, token, bytes)

  static OwnedPartitionKey copy_from(const PartitionKey& key) {
    return {key.table_id, key.token, std::string(key.bytes)};
  }
  PartitionKey get_view() const { return {table_id, token, bytes}; }
  auto operator<=>(const OwnedPartitionKey&) const = default;
};

// What repair does for read repair and catch-up: it copies one partition of any size between
// replicas, and each destination installs its copy atomically. Call the functions on the core that
// owns `key`. They have no deadline, because their duration grows with the partition.
// Errors: not_ready: a node is recovering `key`, or is gaining it. Also those of RPC and storage.
class RepairHooks {
 public:
  virtual ~RepairHooks() = default;

  // On success, each of `nodes` has synced all that any of them had synced of `key` at the call.
  // `nodes` need not include the local node.
  virtual Task<Result<>> synchronize_partition(OwnedPartitionKey /*key*/,
                                               std::vector<NodeId> /*nodes*/) {
    co_return make_error(ErrorCode::not_ready, "the repair service has not started");
  }
  // On success, `peer` has synced all that this core had synced of `key` at the call, or one of the
  // two nodes is no longer a replica of `key`.
  virtual Task<Result<>> deliver_partition(OwnedPartitionKey /*key*/, NodeId /*peer*/) {
    co_return make_error(ErrorCode::not_ready, "the repair service has not started");
  }
};

}  // namespace widecore::replication
