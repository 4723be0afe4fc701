#include "cluster/metadata_log/fork_detector.h"

#include "base/logging.h"
#include "model/quorum_rule.h"
#include "runtime/process.h"

namespace widecore::cluster {
namespace {

std::string describe_fork(const SocketAddress& peer) {
  return fmt::format(
      "exchanges nothing with {}, because their metadata logs have diverged; restart the node "
      "without a metadata quorum with an empty data directory",
      format_socket_address(peer));
}

}  // namespace

ForkDetector::ForkDetector(rpc::RpcService& rpc, const MetadataReplica& replica)
    : replica_(replica) {
  rpc.set_history_listener(std::bind_front(&ForkDetector::record_comparison, this));
}

std::vector<std::string> ForkDetector::list_problems() const {
  std::vector<std::string> problems;
  for (const Uuid& host_id : diverged_host_ids_) {
    if (const NodeInfo* node = replica_.get_topology().find_node_by_host_id(host_id)) {
      problems.push_back(describe_fork(node->address));
    }
  }
  return problems;
}

void ForkDetector::record_comparison(const rpc::Endpoint& peer, const rpc::LogHistory& history,
                                     bool has_conflict) {
  if (!has_conflict) {
    diverged_host_ids_.erase(peer.host_id);
    return;
  }
  // An anonymous peer may belong to another cluster.
  if (peer.is_anonymous()) return;
  const MetadataState& state = replica_.get_state();
  // A member's recovery has revoked the votes of the local group, even if they are a majority.
  if (const NodeInfo* member = state.topology->find_node_by_host_id(peer.host_id);
      member != nullptr && member->is_participant() &&
      history.recoveries.size() > state.history.recoveries.size()) {
    return exit_as_diverged(fmt::format(
        "that of {}, which recover-metadata-quorum has started (if that command was a mistake, "
        "stop the nodes with that log instead, and restart this one with its data)",
        format_socket_address(peer.address)));
  }
  if (!diverged_host_ids_.insert(peer.host_id).second) return;
  log_warning("this node {}", describe_fork(peer.address));
  const size_t diverged_count = std::ranges::count_if(state.voters, [&](raft::ServerId voter) {
    const NodeInfo* node = state.topology->find_node_by_incarnation(voter);
    return node != nullptr && diverged_host_ids_.contains(node->host_id);
  });
  if (!is_quorum(diverged_count, state.voters.size())) return;
  exit_as_diverged(fmt::format("that of {} of its {} voters", diverged_count, state.voters.size()));
}

void ForkDetector::exit_as_diverged(std::string_view other_log) {
  if (std::exchange(is_exiting_, true)) return;
  log_error(
      "stopping: the metadata log of this node has diverged from {}, so its table ids may name "
      "other tables; move its data directory aside, which may have the only copy of some writes, "
      "and start it with an empty one",
      other_log);
  spawn(SchedulingClass::system, exit_process(EXIT_FAILURE));
}

}  // namespace widecore::cluster
