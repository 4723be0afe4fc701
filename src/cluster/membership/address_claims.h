#pragma once

#include "cluster/cluster_metadata.h"

namespace widecore::cluster {

// The greatest known claim of each node that has ever changed its address. It may include nodes
// that the local topology lacks.
class AddressClaims {
 public:
  void merge_claim(const AddressClaim& claim);
  // Merges the claims of `topology`, and returns it with the greatest ones: a copy, if it lacks
  // any.
  std::shared_ptr<const Topology> reconcile_topology(std::shared_ptr<const Topology> topology);

  std::vector<AddressClaim> list_claims() const;
  // 0 without claims.
  uint64_t get_digest() const { return digest_; }

 private:
  std::map<NodeId, AddressClaim> claims_;
  uint64_t digest_ = 0;  // The XOR of the hashes of `claims_`.
};

}  // namespace widecore::cluster
