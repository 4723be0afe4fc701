#pragma once

namespace widecore::cluster {

class ClusterService;

// Whether more than half of the participants are down for the local node. It may then be the one
// that is cut off, so that its schema is outdated and the other nodes still serve clients.
bool is_in_minority(const ClusterService& cluster);
// Whether more than half of them are up for it. In an even split, neither function returns true.
bool is_in_majority(const ClusterService& cluster);

}  // namespace widecore::cluster
