#pragma once

#include <optional>
#include <vector>

#include "cluster/membership/node_status.h"
#include "cluster/metadata_log/metadata_state.h"
#include "raft/types.h"
#include "rpc/verb.h"

// The internode messages of the cluster module. All travel between the cores 0 of two nodes.
namespace widecore::cluster {

constexpr rpc::Verb make_control_verb(uint8_t id) {
  return {id, rpc::Lane::control, SchedulingClass::system};
}

struct DiscoveryResponse {
  std::optional<Uuid> cluster_id;
  std::vector<SocketAddress> voter_addresses;  // Empty unless the responder is a member.
  // Whether DiscoveryRequest::seeds are seeds of the responder's cluster, or its `host_id` is a
  // member's. Older versions omit it.
  std::optional<bool> is_requester_known{};
  // The requester is not known, but has the responder's seeds, and may succeed a member that is
  // down.
  bool may_succeed_member = false;
  WIDECORE_FIELDS(cluster_id, voter_addresses, is_requester_known, may_succeed_member)
};

// Asks a seed for its cluster. A seed that has none first records `new_cluster_id`, if given.
struct DiscoveryRequest {
  static constexpr rpc::Verb kVerb = make_control_verb(1);
  using Response = DiscoveryResponse;

  std::optional<Uuid> new_cluster_id;
  // The settings of the sender, if the receiver is not among its seeds.
  std::vector<SocketAddress> seeds{};
  std::optional<Uuid> host_id{};
  WIDECORE_FIELDS(new_cluster_id, seeds, host_id)
};

struct RaftMessage {
  static constexpr rpc::Verb kVerb = make_control_verb(2);

  raft::Message message;
  uint64_t state_version = 0;  // The sender's RaftRecord::version.
  WIDECORE_FIELDS(message, state_version)
};

struct WitnessResponse {
  uint64_t state_version = 0;
  MetadataEpoch epoch;
  // The responder takes part, and can have missed no commit. See VoterFailureTracker.
  bool is_verified = false;
  std::pair<raft::Term, raft::LogIndex> log_end{};
  bool has_lost_state = false;  // For the status of a node of 0.3.0, which omits the later fields.
  // The ids for which the responder answers: its own, and RaftRecord::predecessor.
  std::vector<raft::ServerId> servers{};
  raft::Term term = 0;                       // It is durable.
  std::vector<raft::ServerId> log_voters{};  // Of the last configuration up to `log_end`.
  uint64_t requester_claim_version = 0;      // Of the greatest known AddressClaim of the requester.
  WIDECORE_FIELDS(state_version, epoch, is_verified, log_end, has_lost_state, servers, term,
                  log_voters, requester_claim_version)
};

// Asks for the greatest RaftMessage::state_version that the receiver has had from `server`.
struct WitnessRequest {
  static constexpr rpc::Verb kVerb = make_control_verb(11);
  using Response = WitnessResponse;

  raft::ServerId server = raft::kNoServer;
  raft::Term min_term = 0;  // The receiver advances to this term. A later response confirms that.
  // If set, the receiver returns the response of this node, which the sender cannot reach.
  std::optional<NodeId> relay_target{};
  WIDECORE_FIELDS(server, min_term, relay_target)
};

struct RaftPauseResponse {
  MetadataEpoch epoch;
  raft::PersistentState state;
  WIDECORE_FIELDS(epoch, state)
};

// To any member, from one that replaces the Raft group. See RaftDriver::pause_server().
struct RaftPauseRequest {
  static constexpr rpc::Verb kVerb = make_control_verb(24);
  using Response = RaftPauseResponse;

  NodeId requester = 0;
  WIDECORE_FIELDS(requester)
};

// Brings the requester up to the responder's epoch, with the whole state or with committed entries.
struct LogUpdate {
  std::optional<MetadataState> state;
  std::vector<raft::LogEntry> entries;
  WIDECORE_FIELDS(state, entries)
};

// To any member.
struct FetchRequest {
  static constexpr rpc::Verb kVerb = make_control_verb(3);
  using Response = LogUpdate;

  MetadataEpoch known_epoch;
  WIDECORE_FIELDS(known_epoch)
};

// To the leader. The response includes everything that was committed before the request.
struct BarrierRequest {
  static constexpr rpc::Verb kVerb = make_control_verb(4);
  using Response = LogUpdate;

  MetadataEpoch known_epoch;
  WIDECORE_FIELDS(known_epoch)
};

// To the leader. The response includes the command, unless a change of leader has discarded it.
struct ProposalRequest {
  static constexpr rpc::Verb kVerb = make_control_verb(5);
  using Response = LogUpdate;

  MetadataEpoch known_epoch;
  std::string command;
  WIDECORE_FIELDS(known_epoch, command)
};

// To any member, which passes a BarrierRequest or a ProposalRequest on to the voter `target`.
template <typename Request>
struct RelayedRequest {
  static constexpr rpc::Verb kVerb =
      make_control_verb(std::is_same_v<Request, BarrierRequest> ? 12 : 13);
  using Response = LogUpdate;

  SocketAddress target;
  Request request;
  std::optional<Uuid> target_host_id{};  // Absent before internode protocol version 3.
  WIDECORE_FIELDS(target, request, target_host_id)
};

// From a node of 0.3.0. Succeeds if the receiver can apply that alternative of TopologyChange.
struct TopologySupportRequest {
  static constexpr rpc::Verb kVerb = make_control_verb(14);
  using Response = std::monostate;

  uint32_t change_index = 0;
  WIDECORE_FIELDS(change_index)
};

// To any member, which returns the greatest Schema::feature_level that it supports.
struct FeatureLevelRequest {
  static constexpr rpc::Verb kVerb = make_control_verb(22);
  using Response = uint16_t;

  WIDECORE_FIELDS()
};

// To the leader, which assigns the id and the tokens. The response includes the node.
// Errors: already_exists: the node would take the place of a member that has the only copy of data.
struct JoinRequest {
  static constexpr rpc::Verb kVerb = make_control_verb(6);
  using Response = MetadataState;

  NodeInfo node;
  std::optional<SocketAddress> replaced_address;
  bool supports_vectors = true;         // A leader of 0.3.0 requires it.
  bool has_configured_host_id = false;  // See ClusterOptions::host_id.
  // Overrides `replaced_address`, which must be set too, so that an older leader refuses the node.
  std::optional<Uuid> replaced_host_id{};
  uint16_t feature_level = 0;  // The greatest Schema::feature_level that the node supports.
  std::optional<uint32_t> ignore_msb{};
  bool has_stored_data = false;    // See ClusterOptions::has_stored_data.
  bool is_takeover_forced = true;  // See StartProgress. Older versions cannot be told to force it.
  bool needs_relay = false;        // A follower forwards the request to its leader.
  WIDECORE_FIELDS(node, replaced_address, supports_vectors, has_configured_host_id,
                  replaced_host_id, feature_level, ignore_msb, has_stored_data, is_takeover_forced,
                  needs_relay)
};

struct AddressResponse {
  MetadataEpoch epoch;
  std::vector<AddressClaim> claims;
  bool is_probed_node_running = false;
  // The responder is the member that `claims` have at its address, and a restart keeps `claims`.
  bool is_confirmation = true;
  // `claims` can have several members at one address. Release 0.3.0 omits this.
  std::optional<NodeId> responder;
  WIDECORE_FIELDS(epoch, claims, is_probed_node_running, is_confirmation, responder)
};

// To any member, also anonymously. It answers when all its cores have the claims of both sides.
struct AddressRequest {
  static constexpr rpc::Verb kVerb = make_control_verb(21);
  using Response = AddressResponse;

  MetadataEpoch epoch;
  std::vector<AddressClaim> claims;
  // Asks whether a process other than the sender runs as this node.
  std::optional<NodeId> probed_node;
  WIDECORE_FIELDS(epoch, claims, probed_node)
};

// To a member whose log may have diverged. The response is its greatest claim of `host_id`.
// Errors: not_found. not_ready: the receiver runs release 0.4.0 or an earlier one.
struct ClaimQuery {
  static constexpr rpc::Verb kVerb = make_control_verb(30);
  using Response = AddressClaim;

  Uuid host_id;
  uint64_t known_version = 0;
  WIDECORE_FIELDS(host_id, known_version)
};

// A claim about one node. Of two entries for a node, the greater wins. Only the node itself
// increases `version`, so only it can refute a suspicion.
struct GossipEntry {
  NodeId node = 0;
  uint64_t version = 0;
  bool is_suspected = false;
  Liveness liveness = Liveness::down;
  Uuid schema_version;               // Of the schema that all cores of the node have.
  uint64_t schema_change_count = 0;  // Of the newest schema that is also on its disk.
  WIDECORE_FIELDS(node, version, is_suspected, liveness, schema_version, schema_change_count)

  auto operator<=>(const GossipEntry&) const = default;
};

struct GossipMessage {
  static constexpr rpc::Verb kVerb = make_control_verb(7);

  MetadataEpoch epoch;  // The sender can supply the log up to it.
  std::vector<GossipEntry> entries;
  uint64_t address_digest = 0;  // Of the sender's address claims.
  WIDECORE_FIELDS(epoch, entries, address_digest)
};

struct ProbeResponse {
  GossipMessage gossip;
  bool has_all_entries = false;  // The digests differed.
  WIDECORE_FIELDS(gossip, has_all_entries)
};

struct ProbeRequest {
  static constexpr rpc::Verb kVerb = make_control_verb(8);
  using Response = ProbeResponse;

  GossipMessage gossip;
  uint64_t digest = 0;  // Of all of the sender's entries.
  WIDECORE_FIELDS(gossip, digest)
};

// Succeeds if `target` answers a probe from the receiver.
struct IndirectProbeRequest {
  static constexpr rpc::Verb kVerb = make_control_verb(9);
  using Response = std::monostate;

  NodeId target = 0;
  WIDECORE_FIELDS(target)
};

}  // namespace widecore::cluster
