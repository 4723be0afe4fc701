#include "convergence/recovery/verification_state_machine.h"

#include <algorithm>

#include "base/assert.h"
#include "model/features.h"

namespace widecore::convergence {
namespace {

// Without `witnesses`, nothing is covered.
TableSpans list_uncovered_spans(const VerificationEvidence& evidence,
                                const cluster::ClusterMetadata& metadata,
                                std::span<const ReplicatedSpan> parts,
                                const std::optional<std::set<NodeId>>& witnesses) {
  if (!witnesses) return TableSpans::make_all_tables();
  TableSpans spans;
  for (const ReplicatedSpan& part : parts) {
    if (!evidence.covers_span(metadata, part, *witnesses)) spans.add_span(part.table_id, part.span);
  }
  // A node that has reached no peer does not count as verified just because it knows no table.
  if (witnesses->empty() && metadata.get_topology().count_participants() > 1 &&
      !evidence.is_disk_trusted() && !evidence.is_loss_accepted) {
    spans.add_tables_from(metadata.get_schema().next_table_id);
  }
  return spans;
}

// A write needs the present schema and topology, but none of the stored data.
TableSpans list_unwitnessed_spans(VerificationEvidence evidence,
                                  const cluster::ClusterMetadata& metadata,
                                  std::span<const ReplicatedSpan> parts,
                                  const std::set<NodeId>& fenced_witnesses) {
  if (evidence.is_first_boot) return {};
  if (is_feature_enabled(metadata.get_schema(), Feature::strict_verification)) {
    if (evidence.barrier_exclusions) return {};
    // The copy after a total loss restores the data, but not the metadata.
    if (!evidence.first_new_table_id && std::exchange(evidence.has_total_loss, false)) {
      evidence.untrusted_spans = TableSpans::make_all_tables();
    }
  }
  return list_uncovered_spans(evidence, metadata, parts, fenced_witnesses);
}

}  // namespace

std::set<NodeId> VerificationStateMachine::start_round(const std::set<NodeId>& witnesses) {
  WIDECORE_ASSERT(phase_ == RoundPhase::idle);
  round_witnesses_ = witnesses;
  disconnected_witnesses_.clear();
  is_round_delayed_ = false;
  return enter_phase(RoundPhase::fencing, select_round_witnesses(WitnessProgress::pending));
}

std::set<NodeId> VerificationStateMachine::finish_phase(const std::set<NodeId>& witnesses) {
  WIDECORE_ASSERT(phase_ != RoundPhase::idle && awaited_witnesses_.empty());
  if (is_round_delayed_ || !std::ranges::includes(round_witnesses_, witnesses)) {
    return enter_phase(RoundPhase::idle, {});
  }
  if (phase_ == RoundPhase::fencing) {
    state_.checking_witnesses = list_witnesses(WitnessProgress::fenced);
    return enter_phase(RoundPhase::replaying, select_round_witnesses(WitnessProgress::fenced));
  }
  if (phase_ == RoundPhase::replaying && !disconnected_witnesses_.empty()) {
    return enter_phase(RoundPhase::relaying, disconnected_witnesses_);
  }
  state_.verifying_witnesses = list_witnesses(WitnessProgress::pulling);
  ++complete_round_count_;
  return enter_phase(RoundPhase::idle, {});
}

std::set<NodeId> VerificationStateMachine::enter_phase(RoundPhase phase,
                                                       std::set<NodeId> awaited_witnesses) {
  phase_ = phase;
  awaited_witnesses_ = std::move(awaited_witnesses);
  return awaited_witnesses_;
}

void VerificationStateMachine::handle_outcome(NodeId witness, RequestOutcome outcome) {
  const bool was_awaited = awaited_witnesses_.erase(witness) != 0;
  WIDECORE_ASSERT(was_awaited, "no request for witness {} is unfinished", witness);
  switch (outcome) {
    case RequestOutcome::succeeded:
      if (phase_ == RoundPhase::fencing) state_.witnesses[witness] = WitnessProgress::fenced;
      if (phase_ == RoundPhase::replaying) state_.witnesses[witness] = WitnessProgress::replayed;
      break;
    case RequestOutcome::needs_pull:
      WIDECORE_ASSERT(phase_ == RoundPhase::replaying);
      state_.witnesses[witness] = WitnessProgress::pulling;
      break;
    case RequestOutcome::unavailable:
      break;
    case RequestOutcome::disconnected:
      WIDECORE_ASSERT(phase_ != RoundPhase::relaying);
      disconnected_witnesses_.insert(witness);
      break;
    case RequestOutcome::delayed:
      is_round_delayed_ = true;
      break;
  }
}

void VerificationStateMachine::handle_incomplete_relay(NodeId relay) {
  if (get_progress(relay) == WitnessProgress::replayed) {
    state_.witnesses[relay] = WitnessProgress::pulling;
  }
}

// After a failure, the other witnesses must suffice until this one has replayed again.
void VerificationStateMachine::handle_pull_outcome(NodeId witness, bool has_succeeded) {
  WIDECORE_ASSERT(get_progress(witness) == WitnessProgress::pulling);
  state_.witnesses[witness] = has_succeeded ? WitnessProgress::replayed : WitnessProgress::fenced;
  if (!has_succeeded && state_.verifying_witnesses) state_.verifying_witnesses->erase(witness);
}

void VerificationStateMachine::record_relayed_witness(RelayedWitness witness) {
  WIDECORE_ASSERT(get_progress(witness.relay) != WitnessProgress::pending);
  state_.evidence.relayed_witnesses.insert(witness);
}

void VerificationStateMachine::record_continuous_witness(NodeId witness) {
  state_.evidence.continuous_witnesses.insert(witness);
}

void VerificationStateMachine::record_lost_observations(NodeId witness) {
  if (get_progress(witness) == WitnessProgress::replayed) return;
  state_.evidence.witnesses_without_observations.insert(witness);
}

void VerificationStateMachine::record_delivery(Exclusion exclusion, RelayedWitness witness) {
  deliveries_.emplace(exclusion, witness);
  apply_deliveries();
}

void VerificationStateMachine::record_log_barrier(const std::set<Exclusion>& exclusions) {
  std::optional<std::set<Exclusion>>& recorded = state_.evidence.barrier_exclusions;
  WIDECORE_ASSERT(!recorded || *recorded == exclusions);
  recorded = exclusions;
  apply_deliveries();
}

// If the exclusion has ended, an earlier process may have acknowledged writes after the delivery.
void VerificationStateMachine::apply_deliveries() {
  const std::optional<std::set<Exclusion>>& exclusions = state_.evidence.barrier_exclusions;
  for (const auto& [exclusion, witness] : deliveries_) {
    if (exclusions && exclusions->contains(exclusion)) record_relayed_witness(witness);
  }
}

void VerificationStateMachine::record_total_loss() { state_.evidence.has_total_loss = true; }

void VerificationStateMachine::trust_disk() {
  state_.evidence.untrusted_spans = {};
  apply_timeout();
}

void VerificationStateMachine::accept_loss() {
  WIDECORE_ASSERT(complete_round_count_ != 0);
  state_.evidence.is_loss_accepted = true;
}

void VerificationStateMachine::handle_timeout() {
  has_timed_out_ = true;
  apply_timeout();
}

void VerificationStateMachine::apply_timeout() {
  if (!has_timed_out_ || !state_.evidence.is_disk_trusted()) return;
  if (!state_.checking_witnesses) state_.checking_witnesses.emplace();
  if (!state_.verifying_witnesses) state_.verifying_witnesses.emplace();
}

DiskAssessment VerificationStateMachine::assess_disk(const cluster::ClusterMetadata& metadata) {
  VerificationEvidence& evidence = state_.evidence;
  const Schema& schema = metadata.get_schema();
  if (!evidence.first_new_table_id && has_completed_round() &&
      evidence.covers_unknown_tables(metadata, *state_.verifying_witnesses)) {
    evidence.first_new_table_id = schema.next_table_id;
  }
  const std::vector<ReplicatedSpan> parts = list_replicated_spans(metadata);
  DiskAssessment assessment{
      .unverified = list_uncovered_spans(evidence, metadata, parts, state_.verifying_witnesses),
      .unchecked = list_uncovered_spans(evidence, metadata, parts, state_.checking_witnesses)};
  if (!evidence.first_new_table_id && !evidence.is_first_boot && !evidence.is_disk_trusted()) {
    assessment.unknown = TableSpans(list_foreign_spans(metadata));
    assessment.unknown.add_tables_from(schema.next_table_id);
  }
  assessment.unwitnessed =
      list_unwitnessed_spans(evidence, metadata, parts, list_witnesses(WitnessProgress::fenced));
  for (const auto& [witness, progress] : state_.witnesses) {
    if (progress == WitnessProgress::pulling && !evidence.is_disk_trusted()) {
      assessment.pull_sources.insert(witness);
    }
  }
  if (has_completed_round() && assessment.pull_sources.empty()) {
    assessment.unproven = assessment.unverified;
    assessment.unproven.add_spans(assessment.unknown);
    if (evidence.has_total_loss) assessment.unproven.add_spans(assessment.unwitnessed);
  } else {
    assessment.unproven =
        evidence.has_total_loss ? TableSpans::make_all_tables() : evidence.untrusted_spans;
  }
  for (const ReplicatedSpan& part : parts) {
    if (has_completed_round() &&
        evidence.covers_span(metadata, part, *state_.verifying_witnesses)) {
      assessment.has_verified_shared_span |= !part.other_replicas.empty();
      continue;
    }
    ++assessment.unverified_span_count;
    assessment.missing_replicas.insert(part.other_replicas.begin(), part.other_replicas.end());
    assessment.missing_replicas.insert(part.dead_replicas.begin(), part.dead_replicas.end());
  }
  std::erase_if(assessment.missing_replicas, [&](NodeId peer) {
    return (get_progress(peer) >= WitnessProgress::pulling &&
            !evidence.witnesses_without_observations.contains(peer)) ||
           evidence.is_waived(peer);
  });
  return assessment;
}

WitnessProgress VerificationStateMachine::get_progress(NodeId witness) const {
  const auto entry = state_.witnesses.find(witness);
  return entry == state_.witnesses.end() ? WitnessProgress::pending : entry->second;
}

std::set<NodeId> VerificationStateMachine::list_witnesses(WitnessProgress min_progress) const {
  std::set<NodeId> witnesses;
  for (const auto& [witness, progress] : state_.witnesses) {
    if (progress >= min_progress) witnesses.insert(witness);
  }
  return witnesses;
}

std::set<NodeId> VerificationStateMachine::select_round_witnesses(WitnessProgress progress) const {
  std::set<NodeId> witnesses = round_witnesses_;
  std::erase_if(witnesses, [&](NodeId witness) { return get_progress(witness) != progress; });
  return witnesses;
}

}  // namespace widecore::convergence
