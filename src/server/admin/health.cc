#include "server/admin/health.h"

#include <algorithm>
#include <set>
#include <utility>

#include "backup/dropped_tables.h"
#include "cluster/cluster_service.h"
#include "convergence/purge/purge_gate.h"
#include "convergence/purge/purge_service.h"
#include "convergence/recovery/recovery_service.h"
#include "convergence/recovery/replicated_spans.h"
#include "model/quorum_rule.h"
#include "rpc/rpc_service.h"
#include "runtime/cross_core.h"
#include "runtime/file.h"
#include "runtime/unix_time.h"
#include "server/legacy_key_mover.h"
#include "server/node.h"
#include "storage/store.h"

namespace widecore::server {
namespace {

using cluster::ClusterMetadata;

constexpr Duration kQueryTimeout = 500ms;
constexpr Duration kPingTimeout = 1s;
// For one write of the commit log, without its time in the queue, so load alone does not reach it.
constexpr Duration kLogStallTimeout = 5s;
// For one operation on the filesystem of the snapshots.
constexpr Duration kSnapshotStallTimeout = 5s;
constexpr std::string_view kMetadataSubject = "schema and membership changes";
// The timestamps of writes come from the clocks of clients and nodes, and the highest one wins.
constexpr Duration kMaxClockSkew = 1s;
constexpr std::string_view kCacheLoadProblem = "is loading its cache";
constexpr uint64_t kMinFreeDiskPercent = 10;

struct NodeHealth {
  bool is_complete_replica = false;  // It serves reads and writes of all of its ranges.
  std::vector<std::string> problems;
  std::string version = WIDECORE_VERSION;
  int64_t wall_microseconds = 0;
  bool can_save_metadata = true;
  std::set<NodeId> unreachable_ids;  // Of HealthQuery::pinged_ids.
  bool has_low_disk_space = false;
  bool is_loading_cache = false;
  WIDECORE_FIELDS(is_complete_replica, problems, version, wall_microseconds, can_save_metadata,
                  unreachable_ids, has_low_disk_space, is_loading_cache)
};

struct HealthQuery {
  static constexpr rpc::Verb kVerb{240, rpc::Lane::control, SchedulingClass::system};
  using Response = NodeHealth;
  // If present, the response has only `unreachable_ids`. Earlier releases ignore it.
  std::optional<std::set<NodeId>> pinged_ids;
  WIDECORE_FIELDS(pinged_ids)
};

// All nodes may gain ranges at once, and serve their present ones meanwhile.
bool is_recovering_current_range(CoreServices& services, Readiness readiness) {
  const convergence::RecoveryStatus status = services.recovery->get_status();
  const bool may_wait = readiness == Readiness::serves_clients && status.awaits_only_down_replicas;
  if (!status.is_verified && !may_wait) return true;
  if (status.lost_span_count == 0) return false;
  const auto spans = convergence::list_replicated_spans(*services.cluster->get_metadata());
  const auto is_gained = [&](const convergence::Loss& loss) {
    const auto parts = convergence::find_overlapping_spans(spans, loss);
    return !parts.empty() && std::ranges::all_of(parts, &convergence::ReplicatedSpan::is_gained);
  };
  return !std::ranges::all_of(services.recovery->get_context().state.losses, is_gained);
}

// Returns text such as "is starting", unless the node answers reads of the ranges of `readiness`.
std::optional<std::string> find_reason_for_not_serving(Node& node, Readiness readiness) {
  if (node.get_state() != NodeState::serving) {
    return fmt::format("is {}", get_node_state_name(node.get_state()));
  }
  if (is_recovering_current_range(node.get_services(), readiness)) return "is recovering data";
  const ClusterMetadata& metadata = *node.get_services().cluster->get_metadata();
  if (!metadata.get_topology().is_active(metadata.get_local_node_id())) {
    return "is suspended or removed";
  }
  return std::nullopt;
}

Task<std::vector<storage::StoreStatistics>> list_store_statistics(Node& node) {
  co_return co_await run_on_all_cores([&] { return node.get_services().store->get_statistics(); });
}

Task<bool> is_any_core_behind(Node& node) {
  const auto is_behind = [&]() -> uint8_t { return node.get_services().coordinator->is_behind(); };
  co_return std::ranges::max(co_await run_on_all_cores(is_behind)) != 0;
}

Task<bool> is_any_core_loading_cache(Node& node) {
  const auto is_warm = [&]() -> uint8_t { return node.get_services().store->is_cache_warm(); };
  co_return std::ranges::min(co_await run_on_all_cores(is_warm)) == 0;
}

Task<std::optional<std::string>> find_storage_problem(Node& node) {
  const std::vector<storage::StoreStatistics> stores = co_await list_store_statistics(node);
  if (std::ranges::any_of(stores, &storage::StoreStatistics::has_log_error)) {
    co_return "refuses writes, because it cannot write its commit log";
  }
  if (std::ranges::any_of(stores, &storage::StoreStatistics::is_disk_full)) {
    co_return "refuses writes, because its disk is full";
  }
  if (std::ranges::any_of(stores, &storage::StoreStatistics::has_flush_error)) {
    co_return "cannot flush, and refuses writes once its memtables are full";
  }
  const std::vector<Duration> commit_durations = co_await run_on_all_cores(
      [&] { return node.get_services().store->get_log_commit_duration(); });
  if (const Duration duration = std::ranges::max(commit_durations); duration > kLogStallTimeout) {
    co_return fmt::format("has waited {:.0f} s for a write to its commit log",
                          to_seconds(duration));
  }
  co_return std::nullopt;
}

Task<NodeHealth> assess_local_health(Node& node) {
  NodeHealth health;
  if (std::optional<std::string> reason =
          find_reason_for_not_serving(node, Readiness::serves_all_ranges)) {
    health.problems.push_back(std::move(*reason));
  } else if (node.get_services().recovery->get_status().is_recovering()) {
    health.problems.emplace_back("is copying the ranges that it gains");
  } else if (co_await is_any_core_behind(node)) {
    health.problems.emplace_back("is behind, and leaves its reads to other replicas");
  }
  health.is_complete_replica = health.problems.empty();
  const Result<DiskSpace> space = co_await get_disk_space(node.get_configuration().data_directory);
  if (std::optional<std::string> problem = co_await find_storage_problem(node)) {
    health.problems.push_back(std::move(*problem));
    health.is_complete_replica = false;
  } else if (space && space->available_bytes < space->total_bytes / 100 * kMinFreeDiskPercent) {
    health.problems.push_back(
        fmt::format("has less than {}% free disk space", kMinFreeDiskPercent));
    health.has_low_disk_space = true;
  }
  if (health.is_complete_replica && co_await is_any_core_loading_cache(node)) {
    health.problems.emplace_back(kCacheLoadProblem);
    health.is_loading_cache = true;
  }
  if (const Duration wait = get_isolated_directory_wait(); wait > kSnapshotStallTimeout) {
    health.problems.push_back(
        fmt::format("has waited {:.0f} s for the filesystem of its snapshots, which delays "
                    "snapshots, backups, restores and erasures",
                    to_seconds(wait)));
  }
  if (const size_t count = node.get_dropped_tables().count_pending_snapshots()) {
    health.problems.push_back(fmt::format("has {} pending snapshots of dropped tables", count));
  }
  const cluster::ClusterService& cluster = *node.get_services().cluster;
  if (std::optional<std::string> progress = node.get_legacy_key_mover().describe_progress()) {
    health.problems.push_back(std::move(*progress));
  }
  if (cluster.get_metadata()->get_schema().timestamp_floors->get_pending_estimation()) {
    health.problems.emplace_back(
        "refuses old timestamps until the upgrade has estimated the floors, which needs all nodes, "
        "and confirm-clock if the purge time lags");
  }
  if (const std::optional<NodeId> witness = node.get_dropped_tables().find_awaited_witness()) {
    health.problems.push_back(fmt::format(
        "completes the snapshot of a dropped table once {} has checked its disk or is removed",
        format_ip_address(cluster.get_metadata()->get_node(*witness).address.ip)));
  }
  for (const auto& [keyspace_name, keyspace] : cluster.get_metadata()->get_schema().keyspaces) {
    for (const auto& [name, table] : keyspace->tables) {
      if (!cluster.is_table_blocked(table->table_id)) continue;
      health.problems.push_back(
          fmt::format("holds the requests for {}.{} until every quorum has saved its last schema "
                      "change; a replica that is down counts until its removal or replacement ends",
                      keyspace_name, name));
    }
  }
  const convergence::PurgeGate& purge_gate = *node.get_services().purge_gate;
  if (std::optional<std::string> problem = node.get_services().clock->find_write_problem()) {
    health.problems.push_back(std::move(*problem));
  } else if (const int64_t lead =
                 int64_t{purge_gate.get_state().get_min_write_time()} - get_wall_seconds();
             lead > 0) {
    health.problems.push_back(
        fmt::format("refuses writes, because its purge fence is {} s in the future; correct the "
                    "clocks, or if they are right, run reset-purge-fence",
                    lead));
    health.is_complete_replica = false;
  } else if (purge_gate.has_future_backward_step(purge_gate.get_state())) {
    health.problems.push_back(
        fmt::format("purges nothing for {} s, because most clocks have stepped back; correct the "
                    "clocks, or if they are right, run reset-purge-fence",
                    purge_gate.get_state().get_backward_step_time() - get_wall_seconds()));
  } else if (purge_gate.has_future_hold(purge_gate.get_state())) {
    health.problems.emplace_back(
        "delays the purging of a restored table, because its purge hold is dated in the future; "
        "correct the clocks, or if they are right, run reset-purge-fence");
  }
  if (std::optional<std::string> problem = node.get_services().clock->find_purge_problem()) {
    health.problems.push_back(std::move(*problem));
  }
  health.can_save_metadata = !cluster.has_failing_save();
  if (!health.can_save_metadata) health.problems.emplace_back("cannot save the cluster metadata");
  std::ranges::move(cluster.list_problems(), std::back_inserter(health.problems));
  const AutomationStatus& automation = node.get_automation_status();
  if (automation.has_announced_stop && health.is_complete_replica) {
    health.problems.emplace_back("is about to restart");
    health.is_complete_replica = false;
  }
  for (const std::string& reason :
       {automation.restart_wait_reason, automation.removal_wait_reason}) {
    if (!reason.empty()) health.problems.push_back(reason);
  }
  health.wall_microseconds = get_wall_microseconds();
  co_return health;
}

Task<NodeHealth> query_health(Node& node, const ClusterMetadata& metadata, NodeId id) {
  if (id == metadata.get_local_node_id()) co_return co_await assess_local_health(node);
  CoreServices& services = node.get_services();
  if (!services.cluster->is_node_up(id)) co_return NodeHealth{.problems = {"is down"}};
  if (metadata.get_node(id).state == cluster::MemberState::joining) {
    co_return NodeHealth{.problems = {"is joining"}};
  }
  const WallTime start_time = get_wall_time();
  Result<NodeHealth> health = co_await services.rpc->call(
      metadata.get_node(id).get_endpoint(), HealthQuery(), get_monotonic_time() + kQueryTimeout);
  if (!health) co_return NodeHealth{.problems = {"does not answer"}};
  if (health->version != WIDECORE_VERSION) {
    health->problems.push_back("runs version " + health->version);
  }
  const WallTime peer_time{health->wall_microseconds * 1us};
  if (peer_time < start_time - kMaxClockSkew || peer_time > get_wall_time() + kMaxClockSkew) {
    health->problems.push_back(
        fmt::format("has a clock offset of {:+.1f} s from this node",
                    (static_cast<double>(health->wall_microseconds) -
                     static_cast<double>(start_time.time_since_epoch().count())) /
                        1e6));
  }
  co_return std::move(*health);
}

// Returns the nodes of `ids` that are down for the local node, or do not answer it.
Task<std::set<NodeId>> ping_nodes(CoreServices& services, std::set<NodeId> ids) {
  const std::shared_ptr<const ClusterMetadata> metadata = services.cluster->get_metadata();
  const auto ping_node = [&](NodeId id) -> Task<bool> {
    if (!services.cluster->is_node_up(id)) co_return false;
    const HealthQuery query{std::set<NodeId>()};
    const Result<NodeHealth> response = co_await services.rpc->call(
        metadata->get_node(id).get_endpoint(), query, get_monotonic_time() + kPingTimeout);
    co_return response.has_value();
  };
  std::erase_if(ids, [&](NodeId id) { return id >= metadata->get_nodes().size(); });
  std::vector<Task<bool>> pings;
  std::ranges::transform(ids, std::back_inserter(pings), std::cref(ping_node));
  auto id = ids.begin();
  for (const bool has_answered : co_await when_all(std::move(pings))) {
    id = has_answered ? ids.erase(id) : std::next(id);
  }
  co_return ids;
}

struct QuorumGroup {
  std::vector<NodeId> members;
  size_t replication_factor = 0;  // Requests need a majority of it, even with fewer members.
  bool needs_one_member = false;  // For ONE and LOCAL_ONE.

  size_t get_required_count() const {
    return needs_one_member ? 1 : get_quorum_size(replication_factor);
  }
  auto operator<=>(const QuorumGroup&) const = default;
};
// The groups of nodes that include the local one, by what depends on them.
using QuorumGroups = std::map<std::string, std::set<QuorumGroup>>;

Task<QuorumGroups> list_quorum_groups(cluster::ClusterService& cluster,
                                      const ClusterMetadata& metadata) {
  QuorumGroups groups;
  const auto add_group = [&](const std::string& subject, QuorumGroup group) {
    if (std::ranges::count(group.members, metadata.get_local_node_id()) == 0) return;
    groups[subject].insert(std::move(group));
  };
  const auto add_range = [&](const std::string& keyspace, const ReplicaMap& placement,
                             size_t range) {
    const ReplicationSettings& settings = placement.get_settings();
    const std::span<const NodeId> replicas = placement.get_range_replicas(range);
    QuorumGroup group{{replicas.begin(), replicas.end()}, settings.get_total_factor()};
    add_group("QUORUM requests in keyspace " + keyspace, group);
    // The loss of that quorum can be accepted, but not that of the last replica.
    if (group.replication_factor == 2) {
      add_group("ONE requests in keyspace " + keyspace,
                {group.members, 2, /*needs_one_member=*/true});
    }
    group.replication_factor = settings.get_datacenter_factor(metadata.get_local_node().datacenter);
    if (group.replication_factor != 0 && group.replication_factor < settings.get_total_factor()) {
      std::erase_if(group.members, [&](NodeId id) { return !metadata.is_in_local_datacenter(id); });
      add_group("LOCAL_QUORUM requests in keyspace " + keyspace, group);
      group.needs_one_member = true;
      add_group("LOCAL_ONE requests in keyspace " + keyspace, group);
    }
  };
  const std::vector<NodeId> voters = (co_await cluster.get_consensus_status()).voters;
  add_group(std::string(kMetadataSubject), {voters, voters.size()});
  for (const auto& [name, keyspace] : metadata.get_schema().keyspaces) {
    if (keyspace->tables.empty()) continue;
    const std::shared_ptr<const ReplicaMap> replica_map = metadata.find_replica_map(name);
    for (const size_t range : replica_map->list_node_ranges(metadata.get_local_node_id())) {
      add_range(name, *replica_map, range);
      if (const ReplicaMap* next = replica_map->get_next_placement()) add_range(name, *next, range);
    }
    co_await yield_if_needed();
  }
  co_return groups;
}

bool shares_range(const QuorumGroups& groups, NodeId id) {
  return std::ranges::any_of(groups, [&](const auto& entry) {
    return entry.first != kMetadataSubject &&
           std::ranges::any_of(entry.second, [&](const QuorumGroup& group) {
             return std::ranges::count(group.members, id) != 0;
           });
  });
}

// Returns, for each node of `ids`, the others that share a group with it and that it does not
// reach.
Task<std::map<NodeId, std::set<NodeId>>> find_broken_links(Node& node,
                                                           const ClusterMetadata& metadata,
                                                           const QuorumGroups& groups,
                                                           const std::set<NodeId>& ids) {
  std::map<NodeId, std::set<NodeId>> links;
  for (const auto& [subject, subject_groups] : groups) {
    for (const QuorumGroup& group : subject_groups) {
      for (const NodeId source : group.members) {
        for (const NodeId target : group.members) {
          if (source != target && ids.contains(source) && ids.contains(target)) {
            links[source].insert(target);
          }
        }
      }
    }
    co_await yield_if_needed();
  }
  const MonotonicTime deadline = get_monotonic_time() + kPingTimeout + kQueryTimeout;
  std::vector<Task<Result<NodeHealth>>> queries;
  queries.reserve(links.size());
  for (const auto& [source, targets] : links) {
    queries.push_back(node.get_services().rpc->call(metadata.get_node(source).get_endpoint(),
                                                    HealthQuery{targets}, deadline));
  }
  auto link = links.begin();
  for (Result<NodeHealth>& response : co_await when_all(std::move(queries))) {
    if (response) link->second = std::move(response->unreachable_ids);
    std::erase_if(link->second, [&](NodeId id) { return !ids.contains(id); });
    ++link;
  }
  co_return links;
}

}  // namespace

Task<std::optional<std::string>> find_unreadiness_reason(Node& node, Readiness readiness) {
  if (std::optional<std::string> reason = find_reason_for_not_serving(node, readiness))
    co_return reason;
  if (auto problem = node.get_services().clock->find_write_problem()) co_return problem;
  // The disks of a cluster fill together, and clients still need contact points for their reads.
  if (std::ranges::any_of(co_await list_store_statistics(node),
                          &storage::StoreStatistics::has_log_error)) {
    co_return co_await find_storage_problem(node);
  }
  // Clients may use such a node, but a rolling restart must not continue.
  if (readiness == Readiness::serves_all_ranges && co_await is_any_core_loading_cache(node)) {
    co_return std::string(kCacheLoadProblem);
  }
  co_return std::nullopt;
}

void register_health_handler(Node& node) {
  node.get_services().rpc->register_call_handler<HealthQuery>(
      [&node](rpc::Endpoint, HealthQuery query) -> Task<Result<NodeHealth>> {
        if (!query.pinged_ids) co_return co_await assess_local_health(node);
        NodeHealth health;
        health.unreachable_ids = co_await ping_nodes(node.get_services(), *query.pinged_ids);
        co_return health;
      });
}

Task<Result<>> check_nodes_are_healthy_without(Node& node, const std::set<NodeId>& ids,
                                               NodeId dead_id) {
  CoreServices& services = node.get_services();
  const std::shared_ptr<const ClusterMetadata> metadata = services.cluster->get_metadata();
  for (const NodeId id : ids) {
    const cluster::NodeInfo& member = metadata->get_node(id);
    const std::string address = format_ip_address(member.address.ip);
    const NodeHealth health = co_await query_health(node, *metadata, id);
    if (!health.is_complete_replica || health.has_low_disk_space) {
      co_return make_error(ErrorCode::not_ready, "{} {}", address, health.problems.front());
    }
    const HealthQuery query{std::set{dead_id}};
    CO_ASSIGN_OR_RETURN(
        const NodeHealth pinged,
        co_await services.rpc->call(member.get_endpoint(), query,
                                    get_monotonic_time() + kPingTimeout + kQueryTimeout));
    if (!pinged.unreachable_ids.contains(dead_id)) {
      co_return make_error(ErrorCode::not_ready, "{} reaches it", address);
    }
  }
  co_return {};
}

Task<HealthReport> assess_health(Node& node) {
  cluster::ClusterService& cluster = *node.get_services().cluster;
  const std::shared_ptr<const ClusterMetadata> metadata = cluster.get_metadata();
  const QuorumGroups groups = co_await list_quorum_groups(cluster, *metadata);
  std::set<NodeId> ids = {metadata->get_local_node_id()};
  for (const auto& [subject, subject_groups] : groups) {
    for (const QuorumGroup& group : subject_groups) {
      ids.insert(group.members.begin(), group.members.end());
    }
  }
  // A voter may have joined after `metadata` was taken.
  std::erase_if(ids, [&](NodeId id) { return id >= metadata->get_nodes().size(); });
  std::vector<Task<NodeHealth>> queries;
  queries.reserve(ids.size());
  for (const NodeId id : ids) queries.push_back(query_health(node, *metadata, id));

  HealthReport report;
  std::set<NodeId> remaining_ids;
  std::set<NodeId> failing_voter_ids;
  auto id = ids.begin();
  for (const NodeHealth& health : co_await when_all(std::move(queries))) {
    if (health.is_complete_replica && *id != metadata->get_local_node_id())
      remaining_ids.insert(*id);
    if (!health.can_save_metadata) failing_voter_ids.insert(*id);
    const std::string address = format_ip_address(metadata->get_node(*id).address.ip);
    // Its disk would serve the misses of its own keys and those of this node's keys together.
    if (health.is_loading_cache && *id != metadata->get_local_node_id() &&
        shares_range(groups, *id)) {
      report.stop_hazards.push_back(
          fmt::format("the latency budget of reads, while {} {}", address, kCacheLoadProblem));
      report.has_avoidable_hazard = true;
    }
    ++id;
    for (const std::string& problem : health.problems)
      report.problems.push_back(fmt::format("{} {}", address, problem));
  }
  auto broken_links = co_await find_broken_links(node, *metadata, groups, remaining_ids);
  for (const auto& [source, targets] : broken_links) {
    for (const NodeId target : targets) {
      report.problems.push_back(fmt::format(
          "{} does not reach {}", format_ip_address(metadata->get_node(source).address.ip),
          format_ip_address(metadata->get_node(target).address.ip)));
    }
  }
  for (const auto& [subject, subject_groups] : groups) {
    const bool needs_votes = subject == kMetadataSubject;
    const auto loses_majority = [&](const QuorumGroup& group) {
      std::vector<NodeId> members = group.members;
      std::erase_if(members, [&](NodeId member) {
        return !remaining_ids.contains(member) ||
               (needs_votes && failing_voter_ids.contains(member));
      });
      const auto has_majority = [&](const auto& predicate) {
        return std::cmp_greater_equal(std::ranges::count_if(members, predicate),
                                      group.get_required_count());
      };
      // A member counts only if it reaches a majority.
      return !has_majority([&](NodeId source) {
        return has_majority([&](NodeId target) { return !broken_links[source].contains(target); });
      });
    };
    if (std::ranges::none_of(subject_groups, loses_majority)) continue;
    report.stop_hazards.push_back(subject);
    report.has_avoidable_hazard |= std::ranges::any_of(subject_groups, [&](const auto& group) {
      return loses_majority(group) && group.get_required_count() < group.replication_factor;
    });
  }
  co_return report;
}

}  // namespace widecore::server
