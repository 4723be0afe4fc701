#pragma once

#include <vector>

#include "rpc/wire_format.h"

namespace widecore::rpc {

// The one address at which each host id is accepted, and the checks of a handshake against it. So
// a connection reaches the expected member, and two copies of a member never both have one.
// The checks fail with `conflict` if the two sides know different addresses.
struct MemberDirectory {
  struct Member {
    Uuid host_id;
    SocketAddress address;
    uint64_t address_version = 0;  // Increases with each move.
  };

  uint64_t cluster_id_hash = 0;
  // Nil unless this process is a member, at the address that `members` has for it.
  Uuid local_host_id;
  // Of two with the same host id or address, the later one has it.
  std::vector<Member> members;

  bool has_local_identity() const { return local_host_id != Uuid(); }
  const Member* find_member(const Uuid& host_id) const;
  const Member* find_member(const SocketAddress& address) const;

  // Returns the endpoint that an authenticated inbound connection belongs to.
  // Errors: conflict. not_ready: this process has no identity.
  Result<Endpoint> identify_source(const Preamble& preamble) const;
  // Errors: conflict.
  Result<> check_acceptance(const Endpoint& target, const Acceptance& acceptance) const;
};

}  // namespace widecore::rpc
