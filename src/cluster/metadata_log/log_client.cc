#include "cluster/metadata_log/log_client.h"

#include "cluster/fan_out.h"
#include "model/features.h"
#include "model/quorum_rule.h"
#include "model/schema_size.h"
#include "runtime/unix_time.h"

namespace widecore::cluster {
namespace {

constexpr Duration kLeaderRetryDelay = 50ms;
constexpr Duration kMaxAlterationPause = 500ms;
constexpr Duration kUpgradeCheckInterval = 1s;
// Shorter than the request timeouts of drivers, so that they can try another node.
constexpr Duration kPeerFetchTimeout = 1s;
// Longer than a schema statement may wait at a node.
constexpr Duration kBarrierRetention = 20s;

Result<> check_connection_order(const MetadataState& state, const DiscardTimeline& timeline,
                                const SchemaChange& change, StatementOrigin origin) {
  const MetadataEpoch epoch =
      timeline.find_epoch_before_send(origin.arrival_time, origin.max_delay);
  if (origin.connection_id == 0 ||
      !state.discards.has_repetition(change, origin.connection_id, epoch,
                                     origin.client_timestamp) ||
      !state.evaluate_change(change, state.epoch + 1)) {
    return {};
  }
  return make_error(
      ErrorCode::unavailable,
      "the statement was not applied, because it may be a delayed copy of one that another "
      "connection has sent since this connection was opened, and no client timestamps show that it "
      "is the later one; enable client timestamps in all drivers, or use a new connection");
}

Result<> check_role_order(const MetadataState& state, const DiscardTimeline& timeline,
                          const RoleChange& change, StatementOrigin origin) {
  const MetadataEpoch epoch =
      timeline.find_epoch_before_send(origin.arrival_time, origin.max_delay);
  if (origin.connection_id == 0 ||
      (!state.discards.has_later_revocation(change, origin, epoch) &&
       !state.discards.has_later_grant(change, origin)) ||
      !state.evaluate_change(SchemaChange(change), state.epoch + 1)) {
    return {};
  }
  return make_error(ErrorCode::unavailable,
                    "the statement was not applied, because it would undo a change of role {}, and "
                    "has no later client timestamp, so the network may "
                    "have delayed it; use a new connection",
                    change.role);
}

// The client of a delayed DROP or TRUNCATE may have repeated it and written data.
Result<> check_statement_order(const MetadataState& state, const DiscardTimeline& timeline,
                               const SchemaChange& change, StatementOrigin origin) {
  if (const auto* role_change = std::get_if<RoleChange>(&change))
    return check_role_order(state, timeline, *role_change, origin);
  if (!needs_statement_order(change)) return {};
  if (!state.creations.has_ordering_timestamp(change, origin)) origin.client_timestamp.reset();
  RETURN_IF_ERROR(check_connection_order(state, timeline, change, origin));
  if (!origin.client_timestamp) return {};
  std::vector<Creation> recent_changes;
  const std::optional<QualifiedName> target = find_change_target(change);
  for (const ChangeOutcome& outcome : state.outcomes) {
    const bool changes_keyspace = target && outcome.target && outcome.target->name.empty() &&
                                  outcome.target->keyspace == target->keyspace;
    if (changes_keyspace || outcome.is_discarded_by(change)) {
      recent_changes.push_back({outcome.epoch, outcome.client_timestamp});
    }
  }
  if (!state.creations.is_superseded(change, origin, recent_changes) ||
      !state.evaluate_change(change, state.epoch + 1)) {
    return {};
  }
  return make_error(ErrorCode::unavailable,
                    "a schema statement with the same or a later client timestamp than {} has "
                    "changed the same object, so this one was not applied; it was "
                    "delayed or repeated, or the clocks of the clients differ",
                    *origin.client_timestamp);
}

struct PeerFetches {
  size_t pending_count = 0;
  size_t success_count = 0;
  ConditionVariable fetch_finished;
};

Task<> fetch_from_peer(MetadataReplica& replica, rpc::Endpoint peer,
                       std::shared_ptr<PeerFetches> fetches) {
  if (co_await replica.fetch_epoch(peer, std::numeric_limits<MetadataEpoch>::max())) {
    ++fetches->success_count;
  }
  --fetches->pending_count;
  fetches->fetch_finished.notify_all();
}

}  // namespace

std::unexpected<Error> make_unknown_outcome_error(std::string_view reason) {
  return make_error(ErrorCode::timeout, "the change may or may not have been applied: {}", reason);
}

template <typename Request>
void LogClient::register_relay_handler() {
  transport_.register_call_handler<RelayedRequest<Request>>(
      [this](rpc::Endpoint, RelayedRequest<Request> relayed) -> Task<Result<LogUpdate>> {
        const Topology& topology = replica_.get_topology();
        const NodeInfo* target = relayed.target_host_id
                                     ? topology.find_node_by_host_id(*relayed.target_host_id)
                                     : topology.find_node_by_address(relayed.target);
        if (target == nullptr) {
          co_return make_error(ErrorCode::not_found, "{} is not a member",
                               format_socket_address(relayed.target));
        }
        const rpc::Endpoint endpoint = target->get_endpoint();
        // This node may have been paused until the sender gave up, and the change was repeated
        // elsewhere. A sender that is still waiting applies the update and proposes again.
        if constexpr (std::is_same_v<Request, ProposalRequest>) {
          const MonotonicTime deadline = get_monotonic_time() + RaftDriver::kRequestTimeout;
          CO_ASSIGN_OR_RETURN(
              LogUpdate update,
              co_await transport_.call(endpoint, BarrierRequest{relayed.request.known_epoch},
                                       RaftDriver::kRequestTimeout));
          if (update.state || !update.entries.empty() || get_monotonic_time() >= deadline) {
            co_return update;
          }
        }
        co_return co_await transport_.call(endpoint, std::move(relayed.request),
                                           RaftDriver::kRequestTimeout);
      });
}

void LogClient::start() {
  schema_barrier_.start();
  register_relay_handler<BarrierRequest>();
  register_relay_handler<ProposalRequest>();
  transport_.register_call_handler<TopologySupportRequest>(
      [](rpc::Endpoint, TopologySupportRequest request) -> Task<Result<std::monostate>> {
        if (request.change_index < std::variant_size_v<TopologyChange>) co_return std::monostate();
        co_return make_error(ErrorCode::unsupported_version, "unknown change_index={}",
                             request.change_index);
      });
  transport_.register_call_handler<FeatureLevelRequest>(
      [this](rpc::Endpoint, FeatureLevelRequest) -> Task<Result<uint16_t>> {
        co_return options_.max_feature_level;
      });
  spawn(SchedulingClass::system, run_registration_loop());
  spawn(SchedulingClass::system, run_feature_level_loop());
  spawn(SchedulingClass::system, run_discard_timeline_loop());
  register_metric_function("widecore_feature_level",
                           "The level that all members support. It rises at the end of an upgrade.",
                           [this] { return replica_.get_state().schema->feature_level; });
}

Task<Result<>> LogClient::change_schema(const SchemaChange& change,
                                        const SchemaPrecondition& precondition,
                                        StatementOrigin origin) {
  origin.arrival_time = std::min(origin.arrival_time, get_monotonic_time());
  CO_RETURN_IF_ERROR(co_await start_type_history());
  const auto* truncation = std::get_if<TruncateTable>(&change);
  if (truncation != nullptr) {
    CO_RETURN_IF_ERROR(co_await schema_barrier_.check_replicas_are_up(truncation->target));
  }
  const auto* alteration = std::get_if<AlterTable>(&change);
  if (alteration != nullptr &&
      alteration->target.get_fields() == std::as_const(last_altered_table_).get_fields()) {
    co_await sleep_until(next_alteration_time_);
  }
  const MonotonicTime deadline = get_monotonic_time() + options_.metadata_timeout;
  // This barrier does not wait for `change_mutex_`, so it shows which entries are concurrent.
  if (truncation != nullptr) CO_RETURN_IF_ERROR(co_await apply_committed_entries(deadline));
  CO_ASSIGN_OR_RETURN(const ChangeOutcome outcome,
                      co_await decide_schema_change(change, precondition, origin, deadline));
  const MonotonicTime decision_time = get_monotonic_time();
  const uint64_t change_count = replica_.get_state().schema->change_count;
  co_await failure_detector_.wait_for_schema_agreement(
      change_count, get_monotonic_time() + options_.schema_agreement_timeout);
  const Result<> publication = co_await replica_.wait_until_published(outcome.epoch, deadline);
  if (!publication) co_return make_unknown_outcome_error(publication.error().message);
  // After a restart of the whole cluster, nodes serve what they have saved before they have a
  // leader.
  if (!co_await failure_detector_.wait_for_saved_schema(change_count, deadline)) {
    co_return make_unknown_outcome_error("no majority of the voters has saved the schema");
  }
  CO_RETURN_IF_ERROR(co_await schema_barrier_.wait_for_pending_changes(change, deadline));
  if (truncation != nullptr && outcome.get_result()) {
    CO_RETURN_IF_ERROR(
        co_await schema_barrier_.wait_for_all_replicas(truncation->target, deadline));
  }
  // The slowest node needs about this long again to release the table, and then to complete the
  // requests that have waited. Without the pause, a series of changes would starve them.
  if (alteration != nullptr) {
    const MonotonicTime now = get_monotonic_time();
    last_altered_table_ = alteration->target;
    next_alteration_time_ = now + std::min(2 * (now - decision_time), kMaxAlterationPause);
  }
  // A repetition waits too, although its role no longer exists.
  if (const auto* role_change = std::get_if<RoleChange>(&change);
      role_change != nullptr && is_revocation(*role_change) &&
      (!outcome.error_code || outcome.error_code == ErrorCode::not_found)) {
    CO_RETURN_IF_ERROR(co_await schema_barrier_.wait_for_revocation(change_count, deadline));
  }
  co_await publisher_.flush_statuses(get_monotonic_time() + options_.metadata_timeout);
  co_return outcome.get_result();
}

Task<Result<>> LogClient::change_topology(const TopologyChange& change) {
  const MonotonicTime deadline = get_monotonic_time() + options_.metadata_timeout;
  CO_ASSIGN_OR_RETURN(const ChangeOutcome outcome,
                      co_await decide_or_extend<DecommissionNode>(change, deadline));
  CO_RETURN_IF_ERROR(co_await replica_.wait_until_published(outcome.epoch, deadline));
  co_return outcome.get_result();
}

Task<Result<>> LogClient::catch_up_with_log() {
  const MonotonicTime deadline = get_monotonic_time() + options_.metadata_timeout;
  if (!co_await try_relayed_barrier()) {
    CO_RETURN_IF_ERROR(co_await apply_committed_entries(deadline));
  }
  co_return co_await replica_.wait_until_published(replica_.get_epoch(), deadline);
}

// The ids are divided into blocks, and the first node of each that is up relays for the others.
const NodeInfo* LogClient::find_barrier_relay() const {
  const Topology& topology = replica_.get_topology();
  const NodeId local_id = raft_.get_local_node_id();
  if (local_id >= topology.nodes.size() || raft_.get_server().get_leader() != raft::kNoServer) {
    return nullptr;
  }
  const size_t block_size = get_fan_out(topology.nodes.size());
  if (block_size == topology.nodes.size()) return nullptr;
  for (size_t id = local_id - local_id % block_size; id < local_id; ++id) {
    if (topology.is_active(id) && failure_detector_.is_node_up(id)) return &topology.nodes[id];
  }
  return nullptr;
}

// Every node needs a barrier for each purge round, which would keep a connection to the leader.
Task<bool> LogClient::try_relayed_barrier() {
  const NodeInfo* relay = find_barrier_relay();
  if (relay == nullptr) co_return false;
  const rpc::Endpoint relay_endpoint = relay->get_endpoint();
  const MonotonicTime deadline = get_monotonic_time() + kPeerFetchTimeout;
  for (const rpc::Endpoint& voter : list_voters()) {
    const Duration timeout = deadline - get_monotonic_time();
    if (timeout <= Duration::zero()) break;
    Result<LogUpdate> update = co_await transport_.call(
        relay_endpoint,
        RelayedRequest<BarrierRequest>{voter.address, {replica_.get_epoch()}, voter.host_id},
        timeout);
    if (!update) continue;
    if (!leader_route_ || leader_route_->voter != voter) leader_route_ = Route{voter};
    replica_.apply_update(std::move(*update));
    co_return true;
  }
  co_return false;
}

// A majority of the voters has saved each successful change, so half of them include one of these.
Task<Result<>> LogClient::catch_up_with_voters() {
  const MonotonicTime deadline = get_monotonic_time() + kPeerFetchTimeout;
  const size_t voter_count = replica_.get_state().voters.size();
  const auto fetches = std::make_shared<PeerFetches>();
  const std::shared_ptr<const Topology> topology = replica_.get_state().topology;
  for (const NodeId id : replica_.get_state().list_voter_nodes()) {
    const rpc::Endpoint voter = topology->nodes[id].get_endpoint();
    if (transport_.is_local(voter)) {
      ++fetches->success_count;
    } else if (failure_detector_.is_node_up(id)) {
      ++fetches->pending_count;
      spawn(SchedulingClass::system, fetch_from_peer(replica_, voter, fetches));
    }
  }
  while (!intersects_every_quorum(fetches->success_count, voter_count)) {
    if (!intersects_every_quorum(fetches->success_count + fetches->pending_count, voter_count) ||
        !co_await fetches->fetch_finished.wait_until(deadline)) {
      co_return make_error(ErrorCode::unavailable, "this node reaches only {} of {} voters",
                           fetches->success_count, voter_count);
    }
  }
  co_return co_await replica_.wait_until_published(replica_.get_epoch(), deadline);
}

Task<Result<>> LogClient::catch_up_with_any_node(std::vector<NodeId> nodes) {
  const MonotonicTime deadline = get_monotonic_time() + kPeerFetchTimeout;
  const auto fetches = std::make_shared<PeerFetches>();
  const std::shared_ptr<const Topology> topology = replica_.get_state().topology;
  for (const NodeId id : nodes) {
    ++fetches->pending_count;
    spawn(SchedulingClass::system,
          fetch_from_peer(replica_, topology->nodes[id].get_endpoint(), fetches));
  }
  while (fetches->success_count == 0) {
    if (fetches->pending_count == 0 || !co_await fetches->fetch_finished.wait_until(deadline)) {
      co_return make_error(ErrorCode::unavailable, "none of {} live nodes answers", nodes.size());
    }
  }
  co_return co_await replica_.wait_until_published(replica_.get_epoch(), deadline);
}

std::vector<rpc::Endpoint> LogClient::list_voters() const {
  std::vector<std::pair<int, rpc::Endpoint>> ranked_voters;
  for (const raft::ServerId voter : replica_.get_state().voters) {
    const NodeInfo* node = replica_.get_topology().find_node_by_incarnation(voter);
    if (node == nullptr) continue;
    int rank = leader_route_ && node->get_endpoint() == leader_route_->voter ? 1 : 2;
    if (voter == raft_.get_server().get_leader()) rank = 0;
    if (!failure_detector_.is_node_up(node->id)) rank = 3;
    ranked_voters.emplace_back(rank, node->get_endpoint());
  }
  std::ranges::sort(ranked_voters);
  const auto voters = std::views::values(ranked_voters);
  return {voters.begin(), voters.end()};
}

template <typename Request>
Task<Result<LogUpdate>> LogClient::call_route(Route route, Request request,
                                              MonotonicTime deadline) {
  const Duration timeout = std::min(deadline - get_monotonic_time(), RaftDriver::kRequestTimeout);
  if (timeout <= Duration::zero()) co_return make_error(ErrorCode::timeout, "the deadline passed");
  request.known_epoch = replica_.get_epoch();
  const rpc::Endpoint& voter = route.voter;
  Result<LogUpdate> update = co_await (
      route.relay
          ? transport_.call(*route.relay,
                            RelayedRequest<Request>{voter.address, request, voter.host_id}, timeout)
          : transport_.call(voter, request, timeout));
  leader_route_ = update ? std::optional(route) : std::nullopt;
  co_return update;
}

template <typename Request>
Task<std::optional<LogUpdate>> LogClient::call_voters(Request request, MonotonicTime deadline) {
  if (leader_route_ && leader_route_->relay && is_member_up(*leader_route_->relay) &&
      is_member_up(leader_route_->voter)) {
    Result<LogUpdate> update = co_await call_route(*leader_route_, request, deadline);
    if (update) co_return std::move(*update);
  }
  std::vector<rpc::Endpoint> unreachable_voters;
  std::vector<rpc::Endpoint> relays;
  for (const rpc::Endpoint& voter : list_voters()) {
    Result<LogUpdate> update = co_await call_route({voter}, request, deadline);
    if (update) co_return std::move(*update);
    if (transport_.is_local(voter)) continue;
    const ErrorCode code = update.error().code;
    if (code != ErrorCode::connection_failed && code != ErrorCode::timeout) {
      relays.push_back(voter);
    } else if (is_member_up(voter)) {
      unreachable_voters.push_back(voter);
    }
  }
  if (relays.empty() || unreachable_voters.empty()) co_return std::nullopt;
  const std::optional<Route> route =
      co_await find_relayed_route(unreachable_voters, relays, deadline);
  if (!route) co_return std::nullopt;
  Result<LogUpdate> update = co_await call_route(*route, request, deadline);
  co_return update ? std::optional(std::move(*update)) : std::nullopt;
}

// The probes are barriers, which have no effect if they complete after the return.
Task<std::optional<LogClient::Route>> LogClient::find_relayed_route(
    std::vector<rpc::Endpoint> voters, std::vector<rpc::Endpoint> relays, MonotonicTime deadline) {
  struct Probes {
    size_t pending_count = 0;
    std::optional<Route> route;
    Event completion;
  };
  const auto probe_route = [](LogClient& client, Route route,
                              std::shared_ptr<Probes> probes) -> Task<> {
    const RelayedRequest<BarrierRequest> request{
        route.voter.address, {client.replica_.get_epoch()}, route.voter.host_id};
    if (co_await client.transport_.call(*route.relay, request, RaftDriver::kRequestTimeout)) {
      probes->route = route;
    }
    if (--probes->pending_count == 0 || probes->route) probes->completion.set();
  };
  const auto probes = std::make_shared<Probes>();
  probes->pending_count = voters.size() * relays.size();
  for (const rpc::Endpoint& voter : voters) {
    for (const rpc::Endpoint& relay : relays) spawn(probe_route(*this, {voter, relay}, probes));
  }
  std::ignore = co_await probes->completion.wait_until(deadline);
  co_return probes->route;
}

bool LogClient::is_member_up(const rpc::Endpoint& endpoint) const {
  const NodeInfo* node = replica_.get_topology().find_node_by_host_id(endpoint.host_id);
  return node != nullptr && failure_detector_.is_node_up(node->id);
}

template <typename Request>
Task<Result<>> LogClient::call_leader(Request request, MonotonicTime deadline) {
  while (true) {
    if (std::optional<LogUpdate> update = co_await call_voters(request, deadline)) {
      replica_.apply_update(std::move(*update));
      co_return Result<>();
    }
    if (get_monotonic_time() + kLeaderRetryDelay >= deadline) {
      co_return make_error(ErrorCode::unavailable,
                           "the metadata log has no leader with a quorum of its {} voters",
                           replica_.get_state().voters.size());
    }
    co_await sleep_for(kLeaderRetryDelay);
  }
}

Task<> LogClient::run_registration_loop() {
  while (true) {
    co_await raft_.wait_for_activity();
    const std::optional<raft::ServerId> incarnation = raft_.find_unregistered_incarnation();
    if (!incarnation) continue;
    const NodeInfo& node = replica_.get_topology().nodes[raft_.get_local_node_id()];
    static_cast<void>(co_await call_leader(
        ProposalRequest{
            .command = encode_command(IncarnationCommand{node.id, node.incarnation, *incarnation})},
        get_monotonic_time() + options_.metadata_timeout));
  }
}

Task<Result<>> LogClient::start_type_history() {
  const MetadataState& state = replica_.get_state();
  const MonotonicTime deadline = get_monotonic_time() + options_.metadata_timeout;
  while (state.schema->type_history == nullptr) {
    const AdmissionCommand command{.type_history_change_count = state.schema->change_count};
    CO_RETURN_IF_ERROR(
        co_await call_leader(ProposalRequest{.command = encode_command(command)}, deadline));
  }
  co_return Result<>();
}

Task<> LogClient::run_feature_level_loop() {
  const MetadataState& state = replica_.get_state();
  while (state.schema == nullptr || state.schema->feature_level < kLatestFeatureLevel) {
    co_await sleep_for(kUpgradeCheckInterval);
    co_await try_raise_feature_level();
  }
}

Task<> LogClient::run_discard_timeline_loop() {
  while (true) {
    discard_timeline_.record_epoch(replica_.get_state().discards.get_last_epoch(),
                                   get_monotonic_time());
    std::ignore = co_await replica_.wait_until_applied(replica_.get_epoch() + 1, kNoDeadline);
  }
}

Task<> LogClient::try_raise_feature_level() {
  const MetadataState& state = replica_.get_state();
  if (state.schema == nullptr || state.schema->feature_level >= kLatestFeatureLevel) co_return;
  if (!co_await start_type_history()) co_return;
  const std::shared_ptr<const Topology> topology = state.topology;
  for (const NodeInfo& node : topology->nodes) {
    // A cancellation returns a node that is being removed, and its version is unknown.
    if (node.state == MemberState::removing) co_return;
    if (!node.is_participant()) continue;
    if (!failure_detector_.is_node_up(node.id)) co_return;
    const Result<uint16_t> level = co_await transport_.call(
        node.get_endpoint(), FeatureLevelRequest(), RaftDriver::kRequestTimeout);
    if (level.value_or(0) < kLatestFeatureLevel) co_return;
  }
  const AdmissionCommand command{.confirmed_feature_level =
                                     std::pair(topology->epoch, kLatestFeatureLevel)};
  static_cast<void>(co_await call_leader(ProposalRequest{.command = encode_command(command)},
                                         get_monotonic_time() + options_.metadata_timeout));
}

Task<Result<>> LogClient::apply_committed_entries(MonotonicTime deadline) {
  const MonotonicTime start_time = get_monotonic_time();
  CO_RETURN_IF_ERROR(co_await call_leader(BarrierRequest{}, deadline));
  MonotonicTime& latest_start_time =
      barrier_start_times_.try_emplace(replica_.get_epoch(), start_time).first->second;
  latest_start_time = std::max(latest_start_time, start_time);
  while (barrier_start_times_.begin()->second + kBarrierRetention < start_time) {
    barrier_start_times_.erase(barrier_start_times_.begin());
  }
  co_return Result<>();
}

bool LogClient::is_committed_after(MetadataEpoch epoch, MonotonicTime time) const {
  return std::ranges::any_of(barrier_start_times_, [&](const auto& barrier) {
    return barrier.first < epoch && barrier.second >= time;
  });
}

// It waits for replicas without `change_mutex_`, so that other changes proceed.
Task<Result<ChangeOutcome>> LogClient::decide_schema_change(const SchemaChange& change,
                                                            const SchemaPrecondition& precondition,
                                                            StatementOrigin origin,
                                                            MonotonicTime deadline) {
  const auto* truncation = std::get_if<TruncateTable>(&change);
  bool is_redundant = false;
  const ProposalCheck check = [&]() -> Task<Result<>> {
    if (precondition) CO_RETURN_IF_ERROR(precondition(*replica_.get_state().schema));
    CO_RETURN_IF_ERROR(check_schema_growth(*replica_.get_state().schema, change));
    const MetadataState& state = replica_.get_state();
    const Result<> order = check_statement_order(state, discard_timeline_, change, origin);
    // A TRUNCATE takes effect together with one that was committed after its arrival. One with a
    // later timestamp is proposed nevertheless, because it may be the repetition of a delayed one.
    is_redundant = truncation != nullptr && (!order || !origin.client_timestamp) &&
                   is_committed_after(state.creations.get_contents_epoch(truncation->target),
                                      origin.arrival_time);
    if (is_redundant) co_return make_error(ErrorCode::already_exists, "redundant TRUNCATE");
    CO_RETURN_IF_ERROR(order);
    co_return co_await schema_barrier_.check_change(change);
  };
  while (true) {
    Result<ChangeOutcome> outcome =
        co_await decide_or_extend<AlterKeyspace>(change, deadline, check, origin);
    if (is_redundant) co_return ChangeOutcome{.epoch = replica_.get_epoch()};
    if (outcome && outcome->error_code == ErrorCode::not_ready) {
      outcome = std::unexpected(outcome->get_result().error());
    }
    if (outcome || outcome.error().code != ErrorCode::not_ready) co_return outcome;
    if (get_monotonic_time() + RaftDriver::kRequestTimeout >= deadline) {
      outcome.error().code = ErrorCode::unavailable;
      co_return outcome;
    }
    co_await sleep_for(kLeaderRetryDelay);
  }
}

template <typename Change>
Task<Result<ChangeOutcome>> LogClient::decide_change(const Change& change, MonotonicTime deadline,
                                                     ProposalCheck check, StatementOrigin origin) {
  const Semaphore::Permit permit = co_await change_mutex_.acquire(1, deadline);
  if (!permit) {
    co_return make_error(ErrorCode::unavailable, "earlier schema changes are still waiting");
  }
  CO_RETURN_IF_ERROR(co_await apply_committed_entries(deadline));
  // Entries that are applied while `check` waits are concurrent with the command.
  const MetadataEpoch base_epoch = replica_.get_epoch();
  if (check) CO_RETURN_IF_ERROR(co_await check());
  const MetadataState& state = replica_.get_state();
  // The barrier makes a rejection linearizable without an entry.
  const Result<MetadataVersion> version = state.evaluate_change(change, state.epoch + 1);
  const Result<> checked = version ? check_proposal({state.schema, state.topology}, *version)
                                   : std::unexpected(version.error());
  bool needs_entry = checked.has_value();
  if constexpr (std::is_same_v<Change, SchemaChange>) {
    // It may repeat a delayed DROP, which must then not discard what is created next.
    const auto* role_change = std::get_if<RoleChange>(&change);
    needs_entry |=
        !checked && checked.error().code == ErrorCode::not_found &&
        (discards_data(change) || (role_change != nullptr && is_revocation(*role_change)));
    // A delayed statement that has a timestamp must not undo a revocation that has none.
    if (role_change != nullptr && !origin.client_timestamp)
      origin.client_timestamp = origin.assigned_timestamp.value_or(get_wall_microseconds());
  }
  if (!needs_entry) {
    co_return ChangeOutcome{{}, state.epoch, checked.error().code, checked.error().message};
  }
  const ChangeCommand<Change> command{generate_uuid(get_random()), base_epoch, change,
                                      origin.client_timestamp, origin.connection_id};
  const ProposalRequest request{.command = encode_command(command)};
  while (true) {
    const Result<> proposal = co_await call_leader(request, deadline);
    if (const ChangeOutcome* outcome = state.find_outcome(command.request_id)) co_return *outcome;
    if (!proposal) co_return make_unknown_outcome_error(proposal.error().message);
    if (command.base_epoch < state.evicted_epoch) {
      co_return make_unknown_outcome_error("too many changes ran concurrently");
    }
  }
}

template <typename Operation, typename Change>
Task<Result<ChangeOutcome>> LogClient::decide_or_extend(const Change& change,
                                                        MonotonicTime deadline, ProposalCheck check,
                                                        StatementOrigin origin) {
  const Operation* operation = std::get_if<Operation>(&change);
  while (true) {
    CO_ASSIGN_OR_RETURN(ChangeOutcome outcome,
                        co_await decide_change(change, deadline, check, origin));
    if (!operation || !outcome.error_code || !replica_.get_topology().transition) co_return outcome;
    if (replica_.get_topology().is_moving_data()) {
      const TopologyChange extension = ExtendTransition{*operation};
      CO_RETURN_IF_ERROR(replica_.get_state().evaluate_change(extension, replica_.get_epoch() + 1));
      CO_ASSIGN_OR_RETURN(outcome, co_await decide_change(extension, deadline));
      if (!outcome.error_code || replica_.get_topology().is_moving_data()) co_return outcome;
    }
    if (get_monotonic_time() + RaftDriver::kRequestTimeout >= deadline) co_return outcome;
    co_await sleep_for(kLeaderRetryDelay);
  }
}

}  // namespace widecore::cluster
