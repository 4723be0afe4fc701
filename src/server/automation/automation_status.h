#pragma once

#include <string>

namespace widecore::server {

// What a node does without an operator, for its health report. Core 0 only.
struct AutomationStatus {
  // The node is about to stop, so its peers must not count it in their own safety checks.
  bool has_announced_stop = false;
  // This process has begun to join the ring. Writes need it before it serves clients.
  bool has_begun_join = false;
  // Each is empty, or a text that follows the node's address.
  std::string restart_wait_reason;
  std::string removal_wait_reason;
};

}  // namespace widecore::server
