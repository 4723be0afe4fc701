#pragma once

#include <functional>

#include "runtime/synchronization.h"
#include "server/configuration.h"

namespace widecore::server {

class Node;

// Returns a validated configuration. It may block.
using ConfigurationLoader = std::function<Result<Configuration>()>;

// Each time `reload_request` is set, applies the settings that can change at run time, reads the
// password file and the TLS files again, and logs the outcome. Core 0, until the process ends.
Task<> serve_reload_requests(Node& node, Event& reload_request,
                             ConfigurationLoader load_configuration);

}  // namespace widecore::server
