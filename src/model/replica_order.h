#pragma once

#include "model/token.h"

namespace widecore {

// What to add, modulo `replica_count`, to an index in a range's replica list in order to get the
// next replica that should read `token`. Half of the keys pass the list backwards, so that two
// replicas share the load of one that fails. Clients and forwarding nodes agree, so only one of the
// two caches a key.
constexpr size_t get_replica_index_step(Token token, size_t replica_count) {
  // This bit of a token is independent of its core and of its preferred replica.
  constexpr Token kDirectionMask = Token{1} << 32;
  return (token & kDirectionMask) == 0 ? 1 : replica_count - 1;
}

}  // namespace widecore
