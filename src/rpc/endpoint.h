#pragma once

#include <compare>

#include "base/uuid.h"
#include "runtime/cross_core.h"
#include "runtime/socket_address.h"

namespace widecore::rpc {

// One core of a node. With a host id, only that member answers, at its present address, and
// `address` is the last known one. An *anonymous* endpoint is whichever process listens on
// `address`; it serves discovery, and its answers must not count in any quorum.
struct Endpoint {
  SocketAddress address;  // The node's internode listener.
  CoreId core = 0;
  Uuid host_id{};
  WIDECORE_FIELDS(address, core)  // Protocol version 1 fixed these, as part of the preamble.

  bool is_anonymous() const { return host_id == Uuid(); }
  Endpoint select_core(CoreId other_core) const { return {address, other_core, host_id}; }

  std::strong_ordering operator<=>(const Endpoint& other) const {
    if (is_anonymous() && other.is_anonymous()) return get_fields() <=> other.get_fields();
    return std::tie(host_id, core) <=> std::tie(other.host_id, other.core);
  }
  bool operator==(const Endpoint& other) const { return std::is_eq(*this <=> other); }
};

inline std::string format_endpoint(const Endpoint& endpoint) {
  return fmt::format("{} core {}", format_socket_address(endpoint.address), endpoint.core);
}

}  // namespace widecore::rpc
