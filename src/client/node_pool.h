#pragma once

#include <memory>
#include <vector>

#include "client/connector.h"
#include "model/token.h"

namespace widecore::client {

// The connections to one node: `connections_per_core` to each of its cores.
class NodePool {
 public:
  NodePool(SocketAddress address, uint32_t connections_per_core,
           std::shared_ptr<Connector> connector, std::shared_ptr<const PathThrottles> throttles)
      : address_(address),
        connections_per_core_(connections_per_core),
        connector_(std::move(connector)),
        throttles_(std::move(throttles)) {}
  ~NodePool() { close(); }

  const SocketAddress& get_address() const { return address_; }
  // Returns null, or an open connection: if possible to the core that is `core_offset` cores after
  // the one that owns `token`.
  const std::shared_ptr<Connection>* find_connection(Token token, uint32_t core_offset = 0);

  // Closes connections that have been silent for `max_silence`, and opens the missing ones. It
  // returns at once while an earlier call is still running.
  static Task<Result<>> restore_connections(std::shared_ptr<NodePool> pool, Duration max_silence);
  // Requests in flight still get their responses.
  void close();

 private:
  Task<Result<>> open_missing_connections();
  Task<Result<std::shared_ptr<Connection>>> connect_to_core(uint32_t core);
  bool add_connection(const std::shared_ptr<Connection>& connection);

  const SocketAddress address_;
  const uint32_t connections_per_core_;
  const std::shared_ptr<Connector> connector_;
  protocol::ShardingInfo sharding_;
  // By core, then by connection. Empty until the node's core count is known.
  std::vector<std::shared_ptr<Connection>> slots_;
  std::vector<std::shared_ptr<CoreScore>> scores_;  // By core.
  const std::shared_ptr<const PathThrottles> throttles_;
  uint32_t request_count_ = 0;
  bool is_connecting_ = false;
  bool is_closed_ = false;
};

}  // namespace widecore::client
