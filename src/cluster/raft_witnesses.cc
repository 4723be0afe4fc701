#include "cluster/raft_witnesses.h"

namespace widecore::cluster {
namespace {

constexpr Duration kWitnessTimeout = 1s;
constexpr Duration kRetryDelay = 100ms;
constexpr size_t kMaxNonVoterWitnessCount = 4;

std::vector<NodeId> list_other_voters(const MetadataState& state, const Transport& transport) {
  std::vector<NodeId> ids;
  for (const raft::ServerId voter : state.voters) {
    const NodeInfo* node = state.topology->find_node_by_incarnation(voter);
    if (node != nullptr && !transport.is_local(node->get_endpoint())) ids.push_back(node->id);
  }
  return ids;
}

}  // namespace

Task<uint64_t> fetch_witnessed_version(raft::ServerId server, Transport& transport,
                                       MetadataReplica& replica,
                                       const FailureDetector& failure_detector,
                                       std::set<NodeId>& heard_nodes) {
  uint64_t version = 0;
  std::set<NodeId> asked_nodes;
  // The list of voters may be as old as the Raft state, so it is brought up to each witness's.
  const auto ask_witness = [&](NodeId id) -> Task<> {
    const rpc::Endpoint witness = replica.get_topology().nodes[id].get_endpoint();
    const auto response = co_await transport.call(witness, WitnessRequest{server}, kWitnessTimeout);
    asked_nodes.insert(id);
    if (!response || !co_await replica.fetch_epoch(witness, response->epoch)) co_return;
    version = std::max(version, response->state_version);
    heard_nodes.insert(id);
  };
  for (bool is_first_round = true;; is_first_round = false) {
    std::vector<NodeId> witnesses = list_other_voters(replica.get_state(), transport);
    const bool needs_answer = !witnesses.empty() && heard_nodes.empty();
    // A disk from when the node was the only voter is exposed by the nodes that joined first.
    if (witnesses.empty()) {
      for (const NodeInfo& node : replica.get_topology().nodes) {
        if (transport.is_local(node.get_endpoint()) || !node.is_participant()) continue;
        if (witnesses.size() < kMaxNonVoterWitnessCount) witnesses.push_back(node.id);
      }
    }
    std::erase_if(witnesses, [&](NodeId id) {
      return heard_nodes.contains(id) ||
             (!needs_answer && asked_nodes.contains(id) && !failure_detector.is_node_up(id));
    });
    if (witnesses.empty()) co_return version;
    if (!is_first_round) co_await sleep_for(kRetryDelay);
    WaitGroup requests;
    for (const NodeId id : witnesses) requests.spawn(ask_witness(id));
    co_await requests.wait();
  }
}

Task<bool> wait_for_unheard_voter(const Transport& transport, const MetadataReplica& replica,
                                  const FailureDetector& failure_detector,
                                  const std::set<NodeId>& heard_nodes) {
  while (true) {
    std::vector<NodeId> voters = list_other_voters(replica.get_state(), transport);
    std::erase_if(voters, [&](NodeId id) { return heard_nodes.contains(id); });
    if (voters.empty()) co_return false;
    if (std::ranges::any_of(voters, [&](NodeId id) { return failure_detector.is_node_up(id); })) {
      co_return true;
    }
    co_await sleep_for(kRetryDelay);
  }
}

}  // namespace widecore::cluster
