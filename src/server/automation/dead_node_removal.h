#pragma once

#include "runtime/task.h"

namespace widecore::server {

class Node;

// While `node` leads the metadata log, removes the members that have been down for
// remove_dead_node_after_s, as docs/internals/topology.md describes. Runs on core 0, and never
// ends.
Task<> run_dead_node_removal(Node& node);

}  // namespace widecore::server
