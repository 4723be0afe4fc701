#pragma once

#include <memory>

#include "cql/system/node_inspector.h"

namespace widecore::server {

class Node;

// It may be used once every core of `node` has its CqlServer.
std::shared_ptr<cql::NodeInspector> create_node_inspector(Node& node);

}  // namespace widecore::server
