#pragma once

#include <compare>

#include "runtime/cross_core.h"
#include "runtime/socket_address.h"

namespace widecore::rpc {

// One core of a node. `address` is the node's internode listener.
struct Endpoint {
  SocketAddress address;
  CoreId core = 0;
  WIDECORE_FIELDS(address, core)

  auto operator<=>(const Endpoint&) const = default;
};

inline std::string format_endpoint(const Endpoint& endpoint) {
  return fmt::format("{} core {}", format_socket_address(endpoint.address), endpoint.core);
}

}  // namespace widecore::rpc
