#include "cluster/membership/address_claims.h"

#include "base/checksum.h"

namespace widecore::cluster {

void AddressClaims::merge_claim(const AddressClaim& claim) {
  if (claim.version == 0) return;
  const auto [entry, is_new] = claims_.try_emplace(claim.node, claim);
  if (!is_new) {
    if (claim <= entry->second) return;
    digest_ ^= compute_hash(serialize(std::exchange(entry->second, claim)));
  }
  digest_ ^= compute_hash(serialize(claim));
}

std::shared_ptr<const Topology> AddressClaims::reconcile_topology(
    std::shared_ptr<const Topology> topology) {
  for (const NodeInfo& node : topology->nodes) merge_claim(node.get_address_claim());
  std::shared_ptr<Topology> copy;
  for (const auto& [id, claim] : claims_) {
    if (id >= topology->nodes.size() || topology->nodes[id].get_address_claim() == claim) continue;
    if (copy == nullptr) copy = std::make_shared<Topology>(*topology);
    copy->nodes[id].set_address_claim(claim);
  }
  if (copy != nullptr) return copy;
  return topology;
}

std::vector<AddressClaim> AddressClaims::list_claims() const {
  const auto claims = std::views::values(claims_);
  return {claims.begin(), claims.end()};
}

}  // namespace widecore::cluster
