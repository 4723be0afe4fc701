#pragma once

namespace widecore::cluster {

class ClusterService;

// Whether more than half of the participants are up for the local node. Otherwise it may be the one
// that is cut off, while the other nodes still serve clients.
bool is_in_majority(const ClusterService& cluster);

}  // namespace widecore::cluster
