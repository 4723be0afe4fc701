#include "simulation/framework/lost_observations.h"

#include <fmt/format.h>

#include "base/assert.h"
#include "runtime/position_file.h"

namespace widecore::simulation {

std::vector<cluster::NodeInfo> list_peers_with_lost_observations(
    convergence::RecoveryService& recovery) {
  const std::string wait_reason = recovery.get_status().wait_reason;
  if (!wait_reason.contains("has lost its observations")) return {};
  const convergence::RecoveryContext& context = recovery.get_context();
  const auto metadata = context.get_metadata();
  std::vector<cluster::NodeInfo> peers;
  for (const cluster::NodeInfo& node : metadata->get_nodes()) {
    if (node.is_participant() &&
        wait_reason.contains(
            fmt::format("replica {} has lost its observations", context.format_node(node.id)))) {
      peers.push_back(node);
    }
  }
  WIDECORE_ASSERT(!peers.empty());
  return peers;
}

Task<> confirm_disk_unless_proven(convergence::RecoveryService& recovery) {
  if (const std::optional<ByteBuffer>& encoded = get_position_evidence().unverified_spans) {
    const auto unverified_spans = deserialize<convergence::TableSpans>(*encoded);
    if (unverified_spans && unverified_spans->is_empty()) co_return;
  }
  recovery.trust_disk();
}

}  // namespace widecore::simulation
