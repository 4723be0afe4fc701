#pragma once

#include <span>
#include <string>
#include <vector>

#include "runtime/socket_address.h"
#include "runtime/task.h"
#include "storage/table_statistics.h"

namespace widecore::cql {

struct ClientInfo {
  SocketAddress address;
  uint32_t core = 0;
  std::string username;  // Empty without a login.
  std::string driver_name;
  std::string keyspace;
  bool is_ready = false;  // The handshake is complete.
  uint64_t request_count = 0;
};

// What the system tables report about all cores of the node. Any core may call it.
class NodeInspector {
 public:
  virtual ~NodeInspector() = default;

  virtual Task<std::vector<ClientInfo>> list_clients() = 0;
  // See storage/table_statistics.h.
  virtual Task<std::vector<storage::SizeEstimate>> estimate_sizes(
      TableId table_id, std::span<const storage::TokenSpan> spans) = 0;
  virtual Task<std::vector<storage::PartitionSize>> list_largest_partitions(TableId table_id) = 0;
};

}  // namespace widecore::cql
