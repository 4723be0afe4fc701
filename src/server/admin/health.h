#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/result.h"
#include "model/placement.h"
#include "runtime/task.h"

namespace widecore::server {

class Node;

struct HealthReport {
  std::vector<std::string> problems;      // Of this node, and of those that share a range with it.
  std::vector<std::string> stop_hazards;  // What would fail if this node stopped now.
  // Whether a hazard is other than those which any stop causes: the loss of a quorum that has one
  // or two members.
  bool has_avoidable_hazard = false;
};

enum class Readiness : uint8_t {
  serves_all_ranges,  // It has also loaded its cache.
  serves_clients,     // Some ranges, but not all, may wait for a down replica to verify the disk.
};

// Both run on core 0. Call the first once, after the node has joined its cluster.
void register_health_handler(Node& node);
Task<HealthReport> assess_health(Node& node);
// Fails unless each node of `ids` is a complete replica with free space, and none of them reaches
// `dead_id`.
Task<Result<>> check_nodes_are_healthy_without(Node& node, const std::set<NodeId>& ids,
                                               NodeId dead_id);
// Returns text such as "is starting", unless the node answers for the ranges of `readiness`, its
// clock may timestamp writes, and its commit log has no I/O error. A node with a full disk is
// ready.
Task<std::optional<std::string>> find_unreadiness_reason(Node& node, Readiness readiness);

}  // namespace widecore::server
