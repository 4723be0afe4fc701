#include "cluster/membership/fingerprint_loop.h"

#include "model/features.h"
#include "runtime/timer.h"

namespace widecore::cluster {
namespace {

constexpr Duration kRetryDelay = 1s;
// All nodes propose an entry when an upgrade ends, and every node saves its metadata after each.
constexpr Duration kProposalSpacing = 50ms;

}  // namespace

Task<> run_fingerprint_loop(MetadataReplica& replica, LogClient& log_client, NodeId local_node_id,
                            uint64_t fingerprint) {
  const TopologyChange change = RecordMachineFingerprint{local_node_id, fingerprint};
  while (true) {
    const NodeInfo& node = replica.get_topology().nodes[local_node_id];
    if (node.machine_fingerprint == fingerprint || !node.is_participant() ||
        !is_feature_enabled(*replica.get_state().schema, Feature::machine_fingerprints)) {
      std::ignore = co_await replica.wait_until_applied(replica.get_epoch() + 1, kNoDeadline);
      continue;
    }
    co_await sleep_for(local_node_id * kProposalSpacing);
    if (!co_await log_client.change_topology(change)) co_await sleep_for(kRetryDelay);
  }
}

}  // namespace widecore::cluster
