#pragma once

#include "runtime/socket.h"

namespace widecore::server {

class Node;

// Serves GET /metrics, /health and /ready, and POST /admin/COMMAND until the process ends. Core 0
// only.
Task<> serve_http(Node& node, Listener listener);

}  // namespace widecore::server
