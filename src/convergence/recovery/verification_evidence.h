#pragma once

#include <optional>
#include <set>

#include "convergence/recovery/recovery_gate.h"
#include "convergence/recovery/replicated_spans.h"

// The rule that decides which spans a restarted node may serve. See docs/internals/recovery.md.
namespace widecore::convergence {

// The suspensions and removals of `topology`.
std::set<Exclusion> list_exclusions(const cluster::Topology& topology);

// `relay` has received all writes that `source` had acknowledged together with the local node.
struct RelayedWitness {
  NodeId source = 0;
  NodeId relay = 0;

  auto operator<=>(const RelayedWitness&) const = default;
};

// What a process knows about whether its disk has all writes that earlier processes acknowledged.
struct VerificationEvidence {
  // The spans for which neither the position file nor the operator rules out a rollback.
  TableSpans untrusted_spans = TableSpans::make_all_tables();
  bool is_first_boot = false;
  // All data is copied again, which covers every earlier process.
  bool has_total_loss = false;
  // The operator has given up the writes that only the missing witnesses have.
  bool is_loss_accepted = false;
  // The waivers that the disk had at the start.
  std::set<Exclusion> waivers;
  // The exclusions that a log barrier has shown, if the process has passed one.
  std::optional<std::set<Exclusion>> barrier_exclusions;
  std::set<RelayedWitness> relayed_witnesses;
  // These have lost a disk since they last observed this node with a verified one. They fence and
  // replay like others, but cannot reveal a rollback, or send the writes that it has lost.
  std::set<NodeId> witnesses_without_observations;
  // No earlier process has written to the tables from this id on. Unset while that is unknown.
  std::optional<TableId> first_new_table_id;

  // Until Feature::strict_verification, one of these witnesses verifies a span alone, unless the
  // span is in `discontinuous_spans`. The disk shows that they have observed it without a pause.
  std::set<NodeId> continuous_witnesses;
  TableSpans discontinuous_spans;

  bool is_disk_trusted() const { return untrusted_spans.is_empty() && !has_total_loss; }
  // Whether the disk has all writes that the local node has acknowledged together with `peer`.
  bool is_waived(NodeId peer) const;
  // Whether the disk or one of `witnesses` has each quorum write to `part` that an earlier process
  // has acknowledged.
  bool covers_span(const cluster::ClusterMetadata& metadata, const ReplicatedSpan& part,
                   const std::set<NodeId>& witnesses) const;
  // Whether that needs no further witness for the tables that `metadata` lacks.
  bool covers_unknown_tables(const cluster::ClusterMetadata& metadata,
                             const std::set<NodeId>& witnesses) const;

  bool operator==(const VerificationEvidence&) const = default;
};

}  // namespace widecore::convergence
