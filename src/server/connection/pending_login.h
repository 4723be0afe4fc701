#pragma once

#include <functional>

#include "server/authenticator.h"

namespace widecore::server {

// Links a CQL connection to its acceptor, which may evict it until its handshake is complete.
struct PendingLogin {
  Authenticator::Attempt& attempt;
  // It does not wait for the acceptor, whose core may be frozen. So an eviction can still end the
  // connection a moment after its handshake.
  std::function<void()> report_completion;
};

}  // namespace widecore::server
