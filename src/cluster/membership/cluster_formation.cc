#include "cluster/membership/cluster_formation.h"

#include "base/logging.h"
#include "cluster/membership/seed_resolution.h"
#include "cluster/tokens/token_allocator.h"
#include "model/features.h"

namespace widecore::cluster {
namespace {

constexpr Duration kDiscoveryTimeout = 1s;
// A member resolves the names of its seeds before it recognizes a requester.
constexpr Duration kRecognitionTimeout = 10s;
constexpr Duration kJoinTimeout = 10s;
constexpr Duration kMinRetryDelay = 10ms;
constexpr Duration kMaxRetryDelay = 500ms;
constexpr uint32_t kMaxTokensPerNode = 256;
constexpr uint32_t kMaxReplicaGroupings = 4;
constexpr uint32_t kMaxIgnoreMsb = 32;

bool is_refusal(const Error& error) {
  return error.code == ErrorCode::invalid_configuration ||
         error.code == ErrorCode::unsupported_version;
}

Result<> check_cluster_settings(const ClusterOptions& options) {
  if (options.tokens_per_node < 1 || options.tokens_per_node > kMaxTokensPerNode) {
    return make_error(ErrorCode::invalid_configuration, "tokens_per_node={} is not in 1 to {}",
                      options.tokens_per_node, kMaxTokensPerNode);
  }
  if (options.replica_groupings > kMaxReplicaGroupings) {
    return make_error(ErrorCode::invalid_configuration, "replica_groupings={} is not in 0 to {}",
                      options.replica_groupings, kMaxReplicaGroupings);
  }
  if (options.ignore_msb < 1 || options.ignore_msb > kMaxIgnoreMsb) {
    return make_error(ErrorCode::invalid_configuration, "ignore_msb={} is not in 1 to {}",
                      options.ignore_msb, kMaxIgnoreMsb);
  }
  return {};
}

}  // namespace

Result<> check_cluster_id(const ClusterOptions& options, const NodeIdentity& identity) {
  if (!options.cluster_id || !identity.cluster_id || options.cluster_id == identity.cluster_id) {
    return {};
  }
  return make_error(
      ErrorCode::invalid_configuration,
      "{} belongs to cluster {}, but the setting cluster_id or cluster_id_file has {}",
      options.directory, format_uuid(*identity.cluster_id), format_uuid(*options.cluster_id));
}

ClusterFormation::ClusterFormation(const ClusterOptions& options, NodeIdentity identity,
                                   rpc::RpcService& rpc, Transport& transport, NodeStorage& storage,
                                   StartProgress& progress, const std::set<SocketAddress>& contacts,
                                   std::function<std::vector<SocketAddress>()> list_voter_addresses,
                                   std::function<const Topology*()> find_topology,
                                   std::function<bool(NodeId)> is_node_up)
    : options_(options),
      identity_(identity),
      rpc_(rpc),
      transport_(transport),
      storage_(storage),
      progress_(progress),
      contacts_(contacts),
      find_topology_(std::move(find_topology)),
      is_node_up_(std::move(is_node_up)) {
  // It is not saved before the node is a member, so that a wrong setting can be corrected.
  if (options_.cluster_id) identity_ = {options_.cluster_id};
  if (identity_.cluster_id) transport_.set_cluster_id(*identity_.cluster_id);
  rpc_.register_call_handler<DiscoveryRequest>(
      [this, list_voter_addresses = std::move(list_voter_addresses)](
          rpc::Endpoint, DiscoveryRequest request) -> Task<Result<DiscoveryResponse>> {
        if (request.new_cluster_id) {
          CO_RETURN_IF_ERROR(co_await record_cluster_id(*request.new_cluster_id, false));
        }
        const Recognition recognition = co_await recognize_requester(request);
        const Semaphore::Permit permit = co_await identity_mutex_.acquire();
        co_return DiscoveryResponse{identity_.cluster_id, list_voter_addresses(),
                                    recognition == Recognition::known,
                                    recognition == Recognition::ambiguous};
      });
}

// Another cluster may reuse the address of a stopped member, or that of a removed or moved seed.
Task<ClusterFormation::Recognition> ClusterFormation::recognize_requester(
    const DiscoveryRequest& request) const {
  if (request.seeds.empty() || find_topology_() == nullptr) co_return Recognition::unknown;
  if (request.host_id && find_topology_()->find_node_by_host_id(*request.host_id) != nullptr) {
    co_return Recognition::known;
  }
  const std::vector<SocketAddress> seeds =
      co_await resolve_seeds(options_, transport_.get_local_address().port);
  const Topology& topology = *find_topology_();
  const bool has_local_seeds = std::ranges::all_of(request.seeds, [&](const SocketAddress& seed) {
    const bool is_removed = topology.find_node_by_address(seed) == nullptr &&
                            std::ranges::count(topology.nodes, seed, &NodeInfo::address) != 0;
    // `options_.seeds` has the addresses from the start, in case a name does not resolve now.
    return !is_removed &&
           std::ranges::count(seeds.size() < options_.seeds.size() ? options_.seeds : seeds,
                              seed) != 0;
  });
  if (!has_local_seeds) co_return Recognition::unknown;
  // The `seeds` setting outlives a move, so one address must be a member's, or one that a seed's
  // name has resolved to only since the start.
  const bool has_current_seed = std::ranges::any_of(request.seeds, [&](const SocketAddress& seed) {
    return topology.find_node_by_address(seed) != nullptr ||
           std::ranges::count(options_.seeds, seed) == 0;
  });
  if (has_current_seed) co_return request.host_id ? Recognition::ambiguous : Recognition::known;
  const bool is_member_down = std::ranges::any_of(topology.nodes, [this](const NodeInfo& node) {
    return node.is_participant() && !is_node_up_(node.id);
  });
  co_return is_member_down ? Recognition::ambiguous : Recognition::unknown;
}

Task<Result<MetadataState>> ClusterFormation::become_member(NodeInfo local_node) {
  CO_RETURN_IF_ERROR(check_cluster_settings(options_));
  for (Duration delay = kMinRetryDelay;; delay = std::min(delay * 5 / 4, kMaxRetryDelay)) {
    CO_ASSIGN_OR_RETURN(auto state, co_await attempt_membership(local_node));
    if (state) {
      progress_.end_wait();
      co_return std::move(*state);
    }
    co_await sleep_for(delay);
    // A seed may restart at another address while this node waits.
    std::vector<SocketAddress> seeds = co_await resolve_seeds(options_, local_node.address.port);
    if (seeds.size() >= seeds_.size()) seeds_ = std::move(seeds);
  }
}

Task<Result<std::optional<MetadataState>>> ClusterFormation::attempt_membership(
    const NodeInfo& local_node) {
  CO_ASSIGN_OR_RETURN(Discovery discovery,
                      co_await discover_cluster(
                          seeds_, {identity_.is_founding ? identity_.cluster_id : std::nullopt}));
  const bool has_found_cluster = options_.cluster_id
                                     ? !discovery.voter_addresses.empty()
                                     : discovery.cluster_id && !identity_.is_founding;
  if (options_.unresolved_seed_error && !has_found_cluster) {
    co_return std::unexpected(*options_.unresolved_seed_error);
  }
  if (!discovery.unreachable_seed_error && !founding_time_) {
    founding_time_ = get_monotonic_time() + options_.founding_delay;
  }
  // The members may reach only a seed that is not the lowest.
  const bool asks_contacts =
      is_lowest_seed()
          ? !identity_.is_founding
          : !discovery.cluster_id && std::ranges::count(seeds_, local_node.address) != 0;
  std::optional<SocketAddress> unresponsive_contact;
  if (discovery.voter_addresses.empty() &&
      (options_.cluster_id || (!discovery.unreachable_seed_error && asks_contacts))) {
    DiscoveryRequest request{.seeds = seeds_, .host_id = options_.host_id};
    if (seeds_.empty()) request.seeds = {local_node.address};
    Result<Discovery> contacted = co_await discover_cluster(
        std::vector(contacts_.begin(), contacts_.end()), std::move(request));
    if (contacted) {
      if (!discovery.cluster_id) discovery.cluster_id = contacted->cluster_id;
      discovery.voter_addresses = std::move(contacted->voter_addresses);
      unresponsive_contact = contacted->unresponsive_peer;
    } else if (is_lowest_seed()) {
      co_return std::unexpected(std::move(contacted.error()));
    }
  }
  if (discovery.cluster_id) {
    CO_RETURN_IF_ERROR(co_await record_cluster_id(*discovery.cluster_id, false));
  }
  if (!discovery.voter_addresses.empty()) {
    co_return co_await attempt_join(local_node, std::move(discovery.voter_addresses));
  }
  if (discovery.unreachable_seed_error) {
    report_wait(discovery.unreachable_seed_error->message);
  } else if (options_.has_stored_data) {
    report_wait(fmt::format(
        "this node has data, but {} has no metadata, and no member has answered; to found a new "
        "cluster, empty the data directory",
        options_.directory));
  } else if (is_replacement()) {
    report_wait("no member has answered; to found a new cluster, unset replace_address");
  } else if (options_.cluster_id) {
    report_wait(fmt::format(
        "no member of cluster {} has answered; add one to seeds; to found a new cluster instead, "
        "unset cluster_id and delete the cluster_id_file on every node",
        format_uuid(*options_.cluster_id)));
  } else if (identity_.is_founding) {
    co_return std::optional(make_initial_state(local_node));
  } else if (identity_.cluster_id || !is_lowest_seed()) {
    report_wait("no other seed is a member yet");
  } else if (ambiguous_contact_ && !progress_.is_takeover_forced()) {
    progress_.report_takeover_wait(fmt::format(
        "this node has no data, and is a seed of {}, whose cluster does not know it; to become a "
        "dead member, set host_id to its id; to join as a new one, add that address to seeds; to "
        "found another cluster, run accept-data-loss on this node",
        format_socket_address(*ambiguous_contact_)));
  } else if (unresponsive_contact && !progress_.is_takeover_forced()) {
    progress_.report_takeover_wait(fmt::format(
        "this node has no data, and waits for an answer of {}, which may be a member whose name "
        "resolution is slow; to rejoin without that, set host_id to the earlier id of this node; "
        "to found another cluster, run accept-data-loss on this node",
        format_socket_address(*unresponsive_contact)));
  } else if (!founding_time_ || get_monotonic_time() < *founding_time_) {
    report_wait(options_.needs_founding_permission
                    ? "no seed is a member, and no member has connected yet"
                    : "no seed is a member, so this node founds a cluster unless a member connects "
                      "soon");
  } else if (options_.needs_founding_permission && !progress_.is_founding_permitted() &&
             !progress_.is_takeover_forced()) {
    progress_.report_founding_wait(
        "no seed has data, and no member has connected; if this is a new cluster, run the admin "
        "command found-cluster on this node; otherwise wait for a member, or add one to seeds");
  } else {
    CO_RETURN_IF_ERROR(co_await record_cluster_id(generate_uuid(get_random()), true));
  }
  co_return std::optional<MetadataState>();
}

Task<Result<ClusterFormation::Discovery>> ClusterFormation::discover_cluster(
    std::vector<SocketAddress> seeds, DiscoveryRequest request) {
  std::erase(seeds, transport_.get_local_address());
  std::vector<Task<Result<DiscoveryResponse>>> calls;
  calls.reserve(seeds.size());
  const Duration timeout = request.seeds.empty() ? kDiscoveryTimeout : kRecognitionTimeout;
  for (const SocketAddress& seed : seeds) {
    calls.push_back(rpc_.call({seed, 0}, request, get_monotonic_time() + timeout));
  }
  auto responses = co_await when_all(std::move(calls));
  // Unlike a seed, a contact of another cluster shows no error in this node's settings.
  const bool ignores_other_clusters = options_.cluster_id && !request.seeds.empty();
  Discovery discovery{identity_.cluster_id};
  for (size_t index = 0; index < seeds.size(); ++index) {
    const std::string seed = format_socket_address(seeds[index]);
    Result<DiscoveryResponse>& response = responses[index];
    if (!response) {
      auto error = make_error(response.error().code, "seed {}: {}", seed, response.error().message);
      if (is_refusal(error.error()) && !ignores_other_clusters) co_return error;
      discovery.unreachable_seed_error = error.error();
      if (response.error().code == ErrorCode::timeout &&
          rpc_.get_peer({seeds[index], 0}, rpc::Lane::control).is_connected()) {
        discovery.unresponsive_peer = seeds[index];
      }
    } else if (response->cluster_id) {
      if (ignores_other_clusters && response->cluster_id != options_.cluster_id) continue;
      // A replacement or a node with data founds no cluster, so the admission decides.
      if (!request.seeds.empty() && response->cluster_id != identity_.cluster_id &&
          !options_.has_stored_data && !is_replacement() &&
          !response->is_requester_known.value_or(request.seeds.size() == 1)) {
        if (response->may_succeed_member) ambiguous_contact_ = seeds[index];
        continue;
      }
      if (!discovery.cluster_id) discovery.cluster_id = response->cluster_id;
      if (discovery.cluster_id != response->cluster_id) {
        co_return make_error(ErrorCode::invalid_configuration,
                             "seed {} belongs to cluster {}, but this node or another seed belongs "
                             "to cluster {}",
                             seed, format_uuid(*response->cluster_id),
                             format_uuid(*discovery.cluster_id));
      }
      for (const SocketAddress& voter : response->voter_addresses) {
        if (std::ranges::count(discovery.voter_addresses, voter) == 0) {
          discovery.voter_addresses.push_back(voter);
        }
      }
    }
  }
  co_return discovery;
}

Task<Result<std::optional<MetadataState>>> ClusterFormation::attempt_join(
    const NodeInfo& local_node, std::vector<SocketAddress> voters) {
  JoinRequest request{
      .node = local_node,
      .replaced_address = options_.replaced_host_id ? SocketAddress() : options_.replaced_address,
      .has_configured_host_id = options_.host_id.has_value(),
      .replaced_host_id = options_.replaced_host_id,
      .feature_level = options_.max_feature_level,
      .ignore_msb = options_.ignore_msb,
      .has_stored_data = options_.has_stored_data,
      .is_takeover_forced = progress_.is_takeover_forced()};
  Error error;
  std::erase(voters, transport_.get_local_address());
  for (const SocketAddress& voter : voters) {
    request.needs_relay = has_unreachable_voter_;
    Result<MetadataState> state = co_await transport_.call({voter}, request, kJoinTimeout);
    if (state) co_return std::optional(std::move(*state));
    if (is_refusal(state.error())) co_return std::unexpected(std::move(state.error()));
    const bool is_unreachable = state.error().code == ErrorCode::connection_failed ||
                                state.error().code == ErrorCode::timeout;
    has_unreachable_voter_ |= is_unreachable;
    if (!is_unreachable || error.message.empty()) error = std::move(state.error());
    // Only the leader answers so.
    if (error.code == ErrorCode::conflict || error.code == ErrorCode::already_exists) break;
  }
  if (error.code == ErrorCode::already_exists) {
    progress_.report_takeover_wait(std::move(error.message));
  } else {
    report_wait("no metadata leader has admitted the node: " + error.message);
  }
  co_return std::optional<MetadataState>();
}

MetadataState ClusterFormation::make_initial_state(NodeInfo local_node) const {
  const raft::ServerId incarnation = local_node.incarnation;
  log_info("founding cluster {}", format_uuid(*identity_.cluster_id));
  std::vector<RingNode> ring_nodes = {{local_node.datacenter, local_node.rack}};
  allocate_tokens(ring_nodes, {options_.replica_groupings, options_.tokens_per_node});
  local_node.tokens = std::move(ring_nodes[0].tokens);
  const auto schema =
      std::make_shared<const Schema>(Schema{.version = *identity_.cluster_id,
                                            .type_history = std::make_shared<TypeHistory>(),
                                            .feature_level = options_.max_feature_level});
  const bool is_grouped =
      options_.replica_groupings != 0 && is_feature_enabled(*schema, Feature::grouped_tokens);
  MetadataState state{
      .epoch = kFirstEpoch,
      .topology = std::make_shared<const Topology>(Topology{
          .epoch = kFirstEpoch,
          .cluster_id = *identity_.cluster_id,
          .cluster_name = options_.cluster_name,
          .ignore_msb = options_.ignore_msb,
          .tokens_per_node = options_.tokens_per_node,
          .nodes = {std::move(local_node)},
          .replica_groupings = options_.replica_groupings,
          .token_grouping = is_grouped ? TokenGrouping::grouped : TokenGrouping::ungrouped}),
      .schema = schema,
      .voters = {incarnation}};
  state.start_history();
  return state;
}

Task<Result<>> ClusterFormation::record_cluster_id(Uuid cluster_id, bool is_founding) {
  const Semaphore::Permit permit = co_await identity_mutex_.acquire();
  if (identity_.cluster_id) co_return Result<>();
  NodeIdentity identity = identity_;
  identity.cluster_id = cluster_id;
  identity.is_founding = is_founding;
  CO_RETURN_IF_ERROR(co_await storage_.save_identity(identity));
  identity_ = identity;
  transport_.set_cluster_id(cluster_id);
  co_return Result<>();
}

void ClusterFormation::report_wait(std::string_view reason) {
  progress_.report_wait(fmt::format("waiting to become a member of the cluster: {}", reason));
}

bool ClusterFormation::is_lowest_seed() const {
  return seeds_.empty() || std::ranges::min(seeds_) == transport_.get_local_address();
}

}  // namespace widecore::cluster
