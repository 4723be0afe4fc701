#pragma once

#include <functional>

#include "server/authenticator.h"

namespace widecore::server {

// Links a CQL connection to its acceptor, which may evict it until its handshake is complete.
struct PendingLogin {
  Authenticator::Attempt& attempt;
  // The connection awaits this before it reads its first statement.
  std::function<Task<>()> report_completion;
};

}  // namespace widecore::server
