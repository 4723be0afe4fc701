#pragma once

#include <vector>

#include "convergence/recovery/recovery_service.h"

// For the tests that act as the operator of a node that has rebooted beside a lost disk.
namespace widecore::simulation {

// Returns the peers that the node's wait reason names as having lost their observations of it.
std::vector<cluster::NodeInfo> list_peers_with_lost_observations(
    convergence::RecoveryService& recovery);

// Has the effect of confirm-disks on the calling node, unless its position file proves its whole
// disk. Such a node must end its wait without the operator.
Task<> confirm_disk_unless_proven(convergence::RecoveryService& recovery);

}  // namespace widecore::simulation
