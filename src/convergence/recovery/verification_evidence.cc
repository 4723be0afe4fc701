#include "convergence/recovery/verification_evidence.h"

#include <algorithm>

#include "cluster/membership/suspension.h"
#include "model/features.h"

namespace widecore::convergence {
namespace {

bool is_verification_strict(const cluster::ClusterMetadata& metadata) {
  return is_feature_enabled(metadata.get_schema(), Feature::strict_verification);
}

}  // namespace

// A transition removes a node at most once, because a cancellation ends it.
std::set<Exclusion> list_exclusions(const cluster::Topology& topology) {
  std::set<Exclusion> exclusions;
  for (const auto& [node, suspension] : topology.suspensions) {
    if (suspension.epoch != MetadataEpoch()) exclusions.insert({node, suspension.epoch});
  }
  for (const cluster::NodeInfo& node : topology.nodes) {
    if (node.state == cluster::MemberState::removing) {
      exclusions.insert({node.id, topology.transition->start_epoch});
    }
  }
  return exclusions;
}

bool VerificationEvidence::is_waived(NodeId peer) const {
  return barrier_exclusions && std::ranges::any_of(waivers, [&](const Exclusion& waiver) {
           return waiver.node == peer && barrier_exclusions->contains(waiver);
         });
}

bool VerificationEvidence::covers_span(const cluster::ClusterMetadata& metadata,
                                       const ReplicatedSpan& part,
                                       const std::set<NodeId>& witnesses) const {
  if (is_loss_accepted || (first_new_table_id && part.table_id >= *first_new_table_id) ||
      (!has_total_loss && !untrusted_spans.overlaps_span(part.table_id, part.span))) {
    return true;
  }
  // One replica must have compared the disk with its purge state. Waivers for all of them replace
  // that: a round purges only tombstones that each has, and none is exchanged after an exclusion.
  const auto has_answered = [&](NodeId peer) { return witnesses.contains(peer); };
  const auto has_valid_waiver = [&](NodeId peer) { return !has_total_loss && is_waived(peer); };
  if (std::ranges::none_of(part.other_replicas, has_answered) &&
      !std::ranges::all_of(part.other_replicas, has_valid_waiver)) {
    return false;
  }
  if (is_first_boot || has_total_loss) return true;

  const auto is_witness = [&](NodeId peer) {
    return has_answered(peer) && !witnesses_without_observations.contains(peer);
  };
  const auto is_gaining = [&](NodeId peer) {
    return std::ranges::count(part.gaining_replicas, peer) != 0;
  };
  // Before the handover, every write has a quorum of the current replicas.
  const bool is_in_handover = part.is_moving && part.placement->are_reads_joint();
  std::vector<NodeId> holders = part.other_replicas;
  std::ranges::copy(part.dead_replicas, std::back_inserter(holders));
  if (!is_in_handover) std::erase_if(holders, is_gaining);

  const auto is_continuous = [&](NodeId peer) {
    return is_witness(peer) && continuous_witnesses.contains(peer);
  };
  if (!is_verification_strict(metadata) && std::ranges::any_of(holders, is_continuous) &&
      !discontinuous_spans.overlaps_span(part.table_id, part.span)) {
    return true;
  }

  const auto is_covered = [&](NodeId peer) {
    const auto has_relayed = [&](NodeId relay) {
      return relayed_witnesses.contains({peer, relay}) && is_witness(relay) && !is_gaining(relay);
    };
    return is_witness(peer) || is_waived(peer) ||
           std::ranges::any_of(part.other_replicas, has_relayed);
  };
  return std::ranges::all_of(holders, is_covered) ||
         (!is_in_handover &&
          cluster::intersects_quorums_of(metadata.get_topology(), *part.placement, part.span.last,
                                         metadata.get_local_node_id(), is_covered));
}

// Any member may share an unknown table with the local node, and be the only one that knows of a
// rollback. The local metadata is at least as new as that of each witness.
bool VerificationEvidence::covers_unknown_tables(const cluster::ClusterMetadata& metadata,
                                                 const std::set<NodeId>& witnesses) const {
  if (barrier_exclusions || is_loss_accepted || is_first_boot ||
      (!has_total_loss && !untrusted_spans.has_whole_tables())) {
    return true;
  }
  const auto is_witness = [&](NodeId peer) { return witnesses.contains(peer); };
  if (!is_verification_strict(metadata) &&
      (has_total_loss || std::ranges::any_of(continuous_witnesses, is_witness))) {
    return true;
  }
  return std::ranges::all_of(metadata.get_nodes(), [&](const cluster::NodeInfo& node) {
    return node.state == cluster::MemberState::removed || node.id == metadata.get_local_node_id() ||
           is_witness(node.id);
  });
}

}  // namespace widecore::convergence
