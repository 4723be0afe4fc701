#include "cluster/cluster_controller.h"

#include "base/logging.h"
#include "cluster/membership/fingerprint_loop.h"
#include "cluster/membership/replica_sets.h"
#include "cluster/metadata_log/quorum_recovery.h"
#include "cluster/metadata_log/voter_policy.h"
#include "model/features.h"
#include "model/quorum_rule.h"
#include "runtime/metrics.h"
#include "runtime/position_file.h"

namespace widecore::cluster {
namespace {

constexpr Duration kVoterWaitTimeout = 3s;
constexpr Duration kUnsavedMetadataFetchTimeout = 3s;
// Matches no claim, so that the node makes one.
constexpr uint64_t kPendingClaimVersion = UINT64_MAX;

// Only an older version saves metadata without the node id, and its address cannot have changed.
const NodeInfo* find_stored_member(const StoredNodeState& stored, const SocketAddress& address) {
  const Topology& topology = *stored.metadata->topology;
  if (const std::optional<NodeId> id = stored.local_node_id; id && *id < topology.nodes.size()) {
    return &topology.nodes[*id];
  }
  const auto member =
      std::ranges::find(topology.nodes, stored.raft.incarnation, &NodeInfo::incarnation);
  return member != topology.nodes.end() ? &*member : topology.find_node_by_address(address);
}

// Whether the last process of `member` had another address or another copy of the data directory.
bool has_moved(const NodeInfo& member, const NodeIdentity& identity, const SocketAddress& address) {
  return member.address != address ||
         member.address_version > identity.claim_version.value_or(member.address_version);
}

}  // namespace

ClusterController::Member::Member(ClusterController& controller, StoredNodeState stored,
                                  NodeId local_node_id)
    : replica(std::move(*stored.metadata), std::move(stored.pending_changes), controller.transport_,
              controller.storage_, *controller.publisher_),
      fork_detector(controller.rpc_, replica),
      failure_detector(controller.options_.failure_detector, local_node_id, controller.transport_,
                       replica, *controller.publisher_),
      address_tracker(controller.options_, local_node_id, controller.rpc_, controller.transport_,
                      replica, failure_detector, controller.start_progress_),
      raft(std::move(stored.raft), local_node_id, controller.options_.raft_tick_period,
           controller.transport_, controller.storage_, replica, failure_detector, address_tracker),
      membership_manager(controller.options_, controller.transport_, raft, replica,
                         failure_detector, address_tracker),
      log_client(controller.options_, controller.transport_, raft, replica, failure_detector,
                 *controller.publisher_) {}

Task<Result<>> ClusterController::start(std::vector<ClusterService*> services_by_core) {
  CO_ASSIGN_OR_RETURN(StoredNodeState stored, co_await storage_.load_state());
  CO_RETURN_IF_ERROR(check_cluster_id(options_, stored.identity));
  formation_.emplace(
      options_, stored.identity, rpc_, transport_, storage_, start_progress_, contacts_,
      [this] { return list_voter_addresses(); },
      [this] { return member_ ? &member_->replica.get_topology() : nullptr; },
      [this](NodeId id) { return member_->failure_detector.is_node_up(id); });
  const NodeInfo local_node{.host_id = options_.host_id.value_or(generate_uuid(get_random())),
                            .incarnation = stored.raft.incarnation,
                            .address = transport_.get_local_address(),
                            .client_address = options_.client_address,
                            .core_count = get_core_count(),
                            .datacenter = options_.datacenter,
                            .rack = options_.rack,
                            .machine_fingerprint = storage_.get_machine_fingerprint()};
  const bool is_new_member = !stored.metadata;
  if (const std::optional<Error>& error = options_.resolution_error) {
    if (is_new_member) co_return std::unexpected(*error);
    log_warning("{}", error->message);
  }
  if (const auto& error = options_.unresolved_seed_error) log_warning("{}", error->message);

  if (is_new_member) CO_RETURN_IF_ERROR(co_await acquire_membership(local_node, stored));
  CO_ASSIGN_OR_RETURN(const NodeId local_node_id, find_local_node_id(stored, local_node));
  transport_.set_local_host_id(stored.metadata->topology->nodes[local_node_id].host_id);
  storage_.set_local_node_id(local_node_id);
  if (!stored.local_node_id && !stored.is_metadata_outdated) {
    // A full disk must not prevent the start. The Raft state identifies the node too.
    const Result<> saved = co_await storage_.save_metadata(*stored.metadata);
    if (!saved) log_warning("cannot save the node id: {}", saved.error().message);
  }
  log_info("this is node {} of {} in cluster {}, at metadata epoch {}", local_node_id + 1,
           stored.metadata->topology->nodes.size(),
           format_uuid(stored.metadata->topology->cluster_id), stored.metadata->epoch);

  publisher_.emplace(std::move(services_by_core), local_node_id);
  if (is_new_member) stored.pending_changes.reset();  // They do not belong to the fetched metadata.
  const std::set<TableId> blocked_tables =
      stored.pending_changes
          .value_or(PendingSchemaChanges::create_unexamined(
              {stored.metadata->schema, stored.metadata->topology}))
          .list_blocked_tables(*stored.metadata->schema);
  co_await publisher_->publish_metadata(*stored.metadata, blocked_tables);
  const bool is_incarnation_new = stored.is_incarnation_new;
  const bool is_metadata_outdated = stored.is_metadata_outdated;
  identity_ = stored.identity;
  identity_.cluster_id = stored.metadata->topology->cluster_id;
  identity_.is_founding = false;
  if (options_.has_hidden_position_file && !is_new_member && !identity_.has_unfenced_predecessor) {
    identity_.has_unfenced_predecessor = identity_.has_predecessor_data = true;
  }
  co_await record_move(
      stored.metadata->topology->nodes[local_node_id],
      is_new_member || is_metadata_outdated ? MetadataEpoch() : stored.metadata->epoch);
  const bool is_move = identity_.has_unfenced_predecessor;
  if (is_move) invalidate_position_file();
  member_ = std::make_unique<Member>(*this, std::move(stored), local_node_id);
  member_->replica.start([this](const Schema& schema, uint64_t saved_change_count) {
    member_->failure_detector.announce_metadata(schema, saved_change_count);
    member_->address_tracker.handle_publication();
  });
  member_->address_tracker.start(
      std::max(*identity_.claim_version, is_move ? identity_.attempted_claim_version : 0),
      /*continues_claim=*/!is_move, local_node.machine_fingerprint, [this](uint64_t version) {
        identity_.attempted_claim_version = version;
        return try_save_identity();
      });
  member_->membership_manager.start();
  // A moved node with data takes part in the log during its fence, which may need a commit.
  CO_RETURN_IF_ERROR(
      co_await (identity_.has_predecessor_data ? claim_identity() : take_over_identity()));
  if (is_new_member) co_await publisher_->admit_peers();
  if (options_.assume_no_disk_rollback || start_progress_.is_disk_confirmed()) {
    member_->raft.confirm_disk();
  }
  member_->raft.start(is_incarnation_new);
  member_->log_client.start();
  CO_RETURN_IF_ERROR(co_await take_over_identity());
  member_->failure_detector.start(
      std::bind_front(&AddressTracker::request_exchange, &member_->address_tracker));
  register_metric_function(
      "widecore_metadata_group_complete",
      "1 if this node's Raft state is verified and the metadata log has all of its voters.",
      [this] { return is_metadata_group_complete() ? 1 : 0; });
  CO_RETURN_IF_ERROR(co_await announce_start());
  spawn(SchedulingClass::system,
        run_fingerprint_loop(member_->replica, member_->log_client, local_node_id,
                             local_node.machine_fingerprint));
  // A node that missed a DROP or a TRUNCATE should not serve before it has what its peers have.
  co_await member_->replica.wait_for_requested_epoch();
  // The last process may have acted on metadata that it had not saved.
  if (!co_await member_->replica.wait_until_published(
          MetadataEpoch(get_position_evidence().min_metadata_epoch),
          get_monotonic_time() + kUnsavedMetadataFetchTimeout)) {
    invalidate_position_file();
  }
  while (is_metadata_outdated && !co_await member_->log_client.catch_up_with_log()) {
    log_warning("waiting for the metadata quorum, because the local metadata was lost");
  }
  // An old disk may lack a schema change that this node has confirmed. With that metadata, it would
  // acknowledge the writes of a stale coordinator.
  co_await (is_new_member ? wait_for_voters() : publisher_->admit_peers());
  co_return Result<>();
}

// A full disk must not prevent a move.
Task<> ClusterController::try_save_identity() {
  const Result<> saved = co_await storage_.save_identity(identity_);
  if (!saved) log_warning("cannot save the state of the move: {}", saved.error().message);
}

Task<> ClusterController::record_move(NodeInfo member, MetadataEpoch disk_epoch) {
  const NodeIdentity old_identity = identity_;
  if (!identity_.has_unfenced_predecessor &&
      has_moved(member, identity_, transport_.get_local_address())) {
    identity_.has_unfenced_predecessor = identity_.has_predecessor_data = true;
  }
  if (!identity_.claim_version) identity_.claim_version = member.address_version;
  if (identity_.has_unfenced_predecessor && !identity_.predecessor_epoch) {
    identity_.predecessor_epoch = disk_epoch;
  }
  if (identity_ != old_identity) co_await try_save_identity();
}

Task<Result<>> ClusterController::claim_identity() {
  AddressTracker& tracker = member_->address_tracker;
  CO_RETURN_IF_ERROR(co_await tracker.claim_identity());
  if (identity_.claim_version == tracker.get_claim_version()) co_return Result<>();
  // This disk tells nothing of a process that ran with another one.
  if (identity_.predecessor_epoch &&
      identity_.claim_version != tracker.get_superseded_claim_version()) {
    identity_.predecessor_epoch = MetadataEpoch();
  }
  identity_.claim_version = tracker.get_claim_version();
  co_await try_save_identity();
  co_return Result<>();
}

Task<Result<>> ClusterController::take_over_identity() {
  if (!identity_.has_unfenced_predecessor) co_return co_await claim_identity();
  AddressTracker& tracker = member_->address_tracker;
  CO_RETURN_IF_ERROR(co_await tracker.fence_predecessor(
      identity_.has_predecessor_data, [this] { return list_nodes_banned_by_predecessor(); }));
  identity_.has_unfenced_predecessor = identity_.has_predecessor_data = false;
  identity_.predecessor_epoch.reset();
  identity_.claim_version = tracker.get_claim_version();
  co_await try_save_identity();
  co_return Result<>();
}

// The earlier process learns of the end of such a suspension only after the claim, and then exits.
Task<std::set<NodeId>> ClusterController::list_nodes_banned_by_predecessor() {
  // A further claim has superseded a process of which this disk tells nothing.
  if (member_->address_tracker.get_claim_version() != identity_.claim_version) {
    co_return std::set<NodeId>();
  }
  const auto list_nodes = [this] {
    std::set<NodeId> nodes;
    for (const auto& [id, suspension] : member_->replica.get_topology().suspensions) {
      if (suspension.epoch != MetadataEpoch() && suspension.epoch <= identity_.predecessor_epoch)
        nodes.insert(id);
    }
    return nodes;
  };
  if (list_nodes().empty() || !co_await pass_log_barrier()) co_return std::set<NodeId>();
  co_return list_nodes();
}

// The peers may know a later address of this node than its disk does.
Task<Result<>> ClusterController::announce_start() {
  AddressTracker& tracker = member_->address_tracker;
  while (true) {
    const uint64_t address_digest = member_->replica.get_address_claims().get_digest();
    co_await member_->failure_detector.announce_liveness(Liveness::up);
    co_await tracker.wait_for_exchanges();
    co_await record_move(member_->replica.get_topology().nodes[member_->raft.get_local_node_id()],
                         /*disk_epoch=*/MetadataEpoch());
    CO_RETURN_IF_ERROR(co_await take_over_identity());
    if (address_digest == member_->replica.get_address_claims().get_digest()) break;
  }
  tracker.enforce_ownership();
  co_return Result<>();
}

std::vector<SocketAddress> ClusterController::list_voter_addresses() const {
  std::vector<SocketAddress> addresses;
  if (!member_) return addresses;
  for (const rpc::Endpoint& voter : member_->log_client.list_voters()) {
    addresses.push_back(voter.address);
  }
  return addresses;
}

Task<Result<>> ClusterController::fetch_metadata(rpc::Endpoint source, MetadataEpoch epoch,
                                                 MonotonicTime deadline) {
  if (!member_)
    co_return make_error(ErrorCode::not_ready, "the node has not loaded its metadata yet");
  co_return co_await member_->replica.fetch_and_publish(source, epoch, deadline);
}

Task<Result<>> ClusterController::change_schema(const SchemaChange& change,
                                                const SchemaPrecondition& precondition,
                                                StatementOrigin origin) {
  const SchemaPrecondition check = [&](const Schema& schema) -> Result<> {
    if (precondition) RETURN_IF_ERROR(precondition(schema));
    if (options_.allows_fields_after_recovery) return {};
    return check_no_lost_field_is_reused(member_->replica.get_state(), change);
  };
  co_return co_await member_->log_client.change_schema(change, check, origin);
}

Task<Result<>> ClusterController::change_topology(const TopologyChange& change) {
  const Result<> outcome = co_await member_->log_client.change_topology(change);
  if (outcome || outcome.error().code != ErrorCode::unavailable ||
      !std::holds_alternative<RemoveNodes>(change)) {
    co_return outcome;
  }
  co_return make_error(ErrorCode::unavailable,
                       "{}; if the other voters have restarted, run confirm-disks first, and if "
                       "most voters will not return, run recover-metadata-quorum",
                       outcome.error().message);
}

Task<Result<>> ClusterController::recover_metadata_quorum(std::set<NodeId> lost_nodes) {
  const size_t live_voter_count = std::ranges::count_if(
      get_consensus_status().voters,
      [this](NodeId voter) { return member_->failure_detector.is_node_up(voter); });
  if (is_quorum(live_voter_count, member_->replica.get_state().voters.size()) &&
      co_await member_->log_client.catch_up_with_log()) {
    co_return make_error(ErrorCode::invalid_argument, "the metadata log has a quorum");
  }
  co_return co_await replace_raft_group(std::move(lost_nodes), transport_, member_->raft,
                                        member_->replica);
}

Task<Result<>> ClusterController::pass_log_barrier() {
  const NodeId id = member_->raft.get_local_node_id();
  if (!member_->address_tracker.owns_identity()) {
    co_return make_error(ErrorCode::unavailable, "another process has claimed this node's host id");
  }
  const AddressClaim claim = member_->replica.get_topology().nodes[id].get_address_claim();
  if (claim.version > logged_claim_version_ &&
      is_feature_enabled(*member_->replica.get_state().schema, Feature::strict_verification)) {
    CO_RETURN_IF_ERROR(co_await member_->log_client.change_topology(RecordAddressClaim{claim}));
    logged_claim_version_ = claim.version;
  }
  co_return co_await member_->log_client.catch_up_with_log();
}

bool ClusterController::confirm_disk() {
  const bool was_waiting = start_progress_.confirm_disk();
  if (!member_) return was_waiting;
  const bool has_awaited_voter = !member_->raft.list_awaited_voters().empty();
  member_->raft.confirm_disk();
  return was_waiting || has_awaited_voter;
}

std::vector<std::string> ClusterController::list_problems() const {
  std::vector<std::string> problems = member_->fork_detector.list_problems();
  if (const std::set<NodeId> voters = member_->raft.list_awaited_voters(); !voters.empty()) {
    problems.push_back(fmt::format(
        "does not vote on schema and membership changes until it hears from {}, which may know a "
        "later state of its disk; if their disks will not return and no disk was restored from a "
        "copy, run confirm-disks; if one was, run recover-metadata-quorum",
        format_node_addresses(member_->replica.get_topology(), voters)));
  }
  if (member_->raft.is_registration_overdue()) {
    problems.emplace_back(
        "has lost its Raft state, and waits for the metadata quorum; if a majority of the voters "
        "is lost, run recover-metadata-quorum");
  }
  return problems;
}

ConsensusStatus ClusterController::get_consensus_status() const {
  ConsensusStatus status;
  for (const raft::ServerId voter : member_->replica.get_state().voters) {
    const NodeInfo* node = member_->replica.get_topology().find_node_by_incarnation(voter);
    status.has_former_voter |= node == nullptr;
    if (node == nullptr) continue;
    status.voters.push_back(node->id);
    if (voter == member_->raft.get_server().get_leader()) status.leader = node->id;
  }
  return status;
}

Task<Result<>> ClusterController::acquire_membership(const NodeInfo& local_node,
                                                     StoredNodeState& stored) {
  CO_ASSIGN_OR_RETURN(stored.metadata, co_await formation_->become_member(local_node));
  if (const NodeInfo* member =
          stored.metadata->topology->find_node_by_incarnation(local_node.incarnation)) {
    stored.local_node_id = member->id;
    storage_.set_local_node_id(member->id);
    // Even at the same address, the predecessor's disk and position file may survive elsewhere.
    // Only a later claim tells a process with them that it has been superseded.
    if (member->has_rejoined) {
      stored.identity = {.cluster_id = stored.metadata->topology->cluster_id,
                         .has_unfenced_predecessor = member->address != local_node.address,
                         .claim_version = kPendingClaimVersion};
      CO_RETURN_IF_ERROR(co_await storage_.save_identity(stored.identity));
    } else if (member->state == MemberState::joining && !options_.has_stored_data) {
      start_progress_.record_first_admission();
    }
  }
  if (stored.metadata->epoch != kFirstEpoch) {
    co_return co_await storage_.save_metadata(*stored.metadata);
  }
  stored.raft.state = raft::make_bootstrap_state(local_node.incarnation,
                                                 std::string(serialize(*stored.metadata).view()));
  CO_RETURN_IF_ERROR(co_await storage_.save_raft_record(stored.raft));
  CO_RETURN_IF_ERROR(co_await storage_.save_metadata(*stored.metadata));
  co_return co_await storage_.save_identity({stored.metadata->topology->cluster_id});
}

Result<NodeId> ClusterController::find_local_node_id(const StoredNodeState& stored,
                                                     const NodeInfo& local_node) const {
  const Topology& topology = *stored.metadata->topology;
  if (topology.cluster_name != options_.cluster_name) {
    return make_error(ErrorCode::invalid_configuration,
                      "{} belongs to the cluster named '{}', but cluster_name is '{}'",
                      options_.directory, topology.cluster_name, options_.cluster_name);
  }
  const NodeInfo* member = find_stored_member(stored, local_node.address);
  if (member == nullptr || member->state == MemberState::removed) {
    return make_error(ErrorCode::invalid_configuration,
                      "{} belongs to no member of its cluster: the node has been removed; to add "
                      "it again, start it with an empty data directory",
                      options_.directory);
  }
  if (options_.host_id.value_or(member->host_id) != member->host_id) {
    return make_error(
        ErrorCode::invalid_configuration,
        "{} belongs to host id {}, but the setting host_id or the TLS certificate has {}",
        options_.directory, format_uuid(member->host_id), format_uuid(*options_.host_id));
  }
  RETURN_IF_ERROR(check_settings_unchanged(*member, local_node));
  return member->id;
}

bool ClusterController::has_all_voters() const {
  return get_consensus_status().voters.size() >=
         get_target_voter_count(member_->replica.get_topology());
}

// A cluster whose nodes have all started should survive the loss of its founder.
Task<> ClusterController::wait_for_voters() {
  const MonotonicTime deadline = get_monotonic_time() + kVoterWaitTimeout;
  MetadataReplica& replica = member_->replica;
  while (!has_all_voters()) {
    if (!co_await replica.wait_until_published(replica.get_epoch() + 1, deadline)) break;
  }
}

}  // namespace widecore::cluster
