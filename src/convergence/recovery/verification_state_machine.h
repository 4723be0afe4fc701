#pragma once

#include <map>
#include <optional>
#include <set>

#include "convergence/recovery/verification_evidence.h"

namespace widecore::convergence {

// All fences of a round precede its replays, so that no write with an acknowledgement of the
// previous process completes after a witness has chosen what to replay.
enum class RoundPhase : uint8_t { idle, fencing, replaying, relaying };

enum class WitnessProgress : uint8_t {
  pending,
  fenced,    // It has checked the disk, and has voided the previous process's acknowledgements.
  pulling,   // It has replayed its log, and the writes that it had dropped are being copied.
  replayed,  // The disk has all of its writes that an earlier process may have acknowledged.
};

// The result of a phase's request for one witness.
enum class RequestOutcome : uint8_t {
  succeeded,
  needs_pull,    // A replay has succeeded, but lacks writes that the witness has dropped.
  unavailable,   // The witness is down or suspended, or its disk has failed. The round goes on.
  disconnected,  // It is up behind a broken link, so another witness must relay its writes.
  delayed,       // It is reachable, so the round fails and the next one asks it again.
};

// What the node must not do yet.
struct DiskAssessment {
  TableSpans unverified;   // It serves no reads of these.
  TableSpans unchecked;    // It serves no pulls of these, because they may hold purged rows.
  TableSpans unwitnessed;  // It counts in no write quorum of these.
  // While the local metadata may be outdated: the tables and ranges that it does not give this
  // node. All three restrictions apply to them too.
  TableSpans unknown;
  // The spans that the next process must verify even if it starts with this state of the disk.
  TableSpans unproven;
  // While there are any, the node serves no reads at all.
  std::set<NodeId> pull_sources;
  // The replicas of the unverified spans that do not count as witnesses, and have no waiver.
  std::set<NodeId> missing_replicas;
  size_t unverified_span_count = 0;
  bool has_verified_shared_span = false;  // Whether a span with other replicas is verified.
};

// Decides which requests the verification of the local disk sends, and what the node may serve. It
// performs no I/O and reads no clock: DiskVerifier sends the requests, and reports the events.
class VerificationStateMachine {
 public:
  // All inputs of assess_disk() other than the metadata.
  struct State {
    VerificationEvidence evidence;
    std::map<NodeId, WitnessProgress> witnesses;  // Without the pending ones.
    // The fenced witnesses as of the last fencing phase without a delayed one.
    std::optional<std::set<NodeId>> checking_witnesses;
    // The witnesses that had replayed at the end of the last complete round.
    std::optional<std::set<NodeId>> verifying_witnesses;

    bool operator==(const State&) const = default;
  };

  explicit VerificationStateMachine(VerificationEvidence evidence = {})
      : state_{std::move(evidence)} {}

  // These two return the witnesses to which the request of the new phase must be sent. Call
  // handle_outcome() for each of them, and then finish_phase(), until the phase is `idle`.
  // `witnesses` are those of the present metadata: if it has added one, the round is incomplete.
  std::set<NodeId> start_round(const std::set<NodeId>& witnesses);
  std::set<NodeId> finish_phase(const std::set<NodeId>& witnesses);
  void handle_outcome(NodeId witness, RequestOutcome outcome);

  // These events may occur in any phase.
  // A witness has repeated its replay as a relay, and has dropped writes.
  void handle_incomplete_relay(NodeId relay);
  void handle_pull_outcome(NodeId witness, bool has_succeeded);
  void record_relayed_witness(RelayedWitness witness);
  void record_continuous_witness(NodeId witness);
  // The fence of `witness` has reported that. It has no effect on an earlier process that has
  // replayed.
  void record_lost_observations(NodeId witness);
  // `witness.relay` received the writes of `witness.source` during `exclusion` of the local node.
  void record_delivery(Exclusion exclusion, RelayedWitness witness);
  void record_log_barrier(const std::set<Exclusion>& exclusions);
  void record_total_loss();
  // The operator has ruled out a rollback.
  void trust_disk();
  // The witnesses have had enough time. From now on, none of them delays a trusted disk.
  void handle_timeout();
  // The operator gives up the writes of the unavailable witnesses. A round must be complete.
  void accept_loss();

  // Also sets VerificationEvidence::first_new_table_id, once that is known.
  DiskAssessment assess_disk(const cluster::ClusterMetadata& metadata);

  RoundPhase get_phase() const { return phase_; }
  WitnessProgress get_progress(NodeId witness) const;
  std::set<NodeId> list_witnesses(WitnessProgress min_progress) const;
  uint64_t count_complete_rounds() const { return complete_round_count_; }
  // Also true once a trusted disk has timed out.
  bool has_completed_round() const { return state_.verifying_witnesses.has_value(); }
  const State& get_state() const { return state_; }

 private:
  std::set<NodeId> enter_phase(RoundPhase phase, std::set<NodeId> awaited_witnesses);
  std::set<NodeId> select_round_witnesses(WitnessProgress progress) const;
  void apply_deliveries();
  void apply_timeout();

  State state_;
  RoundPhase phase_ = RoundPhase::idle;
  std::set<NodeId> round_witnesses_;
  std::set<NodeId> awaited_witnesses_;
  std::set<NodeId> disconnected_witnesses_;
  bool is_round_delayed_ = false;
  uint64_t complete_round_count_ = 0;
  std::set<std::pair<Exclusion, RelayedWitness>> deliveries_;
  bool has_timed_out_ = false;
};

}  // namespace widecore::convergence
