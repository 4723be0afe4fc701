#pragma once

#include "server/admin/admin_command.h"

namespace widecore::server {

// The command that compacts and warms the next table of an alias, on all nodes.
AdminCommand make_prepare_switch_command();

// Serves that command for other nodes, and lets the row caches evict the table that an alias has
// stopped reading. Call once, on core 0.
Task<> start_alias_switch_service(Node& node);

}  // namespace widecore::server
