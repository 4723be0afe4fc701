#include "backup/snapshot_horizons.h"

#include <algorithm>
#include <set>
#include <utility>

#include "backup/backup_context.h"
#include "backup/table_selection.h"
#include "cluster/clock/clock_service.h"
#include "cluster/cluster_service.h"
#include "convergence/purge/purge_gate.h"
#include "convergence/purge/purge_messages.h"
#include "convergence/recovery/recovery_service.h"
#include "model/table_definition.h"

namespace widecore::backup {
namespace {

constexpr Duration kDeliveryTimeout = 8s;
constexpr Duration kStateTimeout = 10s;
constexpr Duration kOptionalStateTimeout = 2s;

// Returns true if `peer` has every write that `holder` had at the call. One is the local node.
Task<bool> check_delivery(BackupContext& context, NodeId holder, NodeId peer) {
  const cluster::ClusterService& cluster = context.get_services().cluster;
  const NodeId other_node = holder == cluster.get_metadata()->get_local_node_id() ? peer : holder;
  if (!cluster.is_node_up(other_node)) co_return false;
  const auto losses = co_await context.recovery.get_context().call_node(
      holder, convergence::DeliveryWaitRequest{.peer = peer}, kDeliveryTimeout);
  co_return losses && losses->empty();
}

// Returns the least and the greatest horizon of the tokens of `span`.
std::pair<WallSeconds, WallSeconds> find_horizon_bounds(BackupContext& context,
                                                        storage::TokenSpan span) {
  const convergence::PurgeState& state = context.get_services().purge_gate.get_state();
  std::pair<WallSeconds, WallSeconds> bounds(UINT32_MAX, 0);
  state.list_matching_spans(state, span, [&](const auto& range, const auto& /*other*/) {
    bounds = {std::min(bounds.first, range.horizon.time),
              std::max(bounds.second, range.horizon.time)};
    return false;
  });
  return bounds;
}

WallSeconds subtract_margins(BackupContext& context, const SnapshotOrigin& origin,
                             int margin_count) {
  return std::max<int64_t>(
      0, origin.start_microseconds / 1'000'000 - margin_count * context.purge_margin.count());
}

// Merges the states of `peers` into `merged`. Returns whether all have answered.
Task<bool> merge_peer_states(BackupContext& context, std::set<NodeId> peers,
                             convergence::PurgeState& merged) {
  const BackupServices& services = context.get_services();
  const auto metadata = services.cluster.get_metadata();
  size_t answer_count = 0;
  const auto merge_state = [&](NodeId peer) -> Task<> {
    if (!services.cluster.is_node_up(peer)) co_return;
    const auto state = co_await services.rpc.call(metadata->get_node(peer).get_endpoint(),
                                                  convergence::PurgeStateRequest(),
                                                  get_monotonic_time() + kOptionalStateTimeout);
    if (!state || !*state) co_return;
    merged.merge_from(**state);
    ++answer_count;
  };
  WaitGroup calls;
  for (const NodeId peer : peers) calls.spawn(merge_state(peer));
  co_await calls.wait();
  co_return answer_count == peers.size();
}

}  // namespace

Task<std::vector<ReplicatedRange>> fetch_ring_horizons(BackupContext& context,
                                                       const SnapshotOrigin& origin) {
  std::set<NodeId> peers;
  for (const auto& [keyspace, placement] : origin.placements) {
    peers.insert(placement.replica_nodes.begin(), placement.replica_nodes.end());
  }
  peers.erase(origin.node_id);
  convergence::PurgeState state = context.get_services().purge_gate.get_state();
  co_await merge_peer_states(context, std::move(peers), state);
  std::vector<ReplicatedRange> ranges;
  for (Token first = kMinToken;; first = ranges.back().span.last + 1) {
    const Token last = state.find_range_end(first);
    const WallSeconds time = state.get_range_state(first).horizon.time;
    if (ranges.empty() || ranges.back().delivered_time != time) {
      ranges.push_back({.span = {first, last}, .delivered_time = time});
    }
    ranges.back().span.last = last;
    if (last == kMaxToken) co_return ranges;
  }
}

Task<> record_first_write_times(BackupContext& context, const Schema& schema,
                                SnapshotOrigin& origin) {
  convergence::PurgeState state = context.get_services().purge_gate.get_state();
  // This node may have got an earlier write from another replica, at any time.
  if (!co_await merge_peer_states(context, list_other_replicas(origin), state)) co_return;
  for (const auto& table : list_tables(schema)) {
    const std::optional<WallSeconds> time = state.find_first_write_time(table->table_id);
    // A restore writes deletions of any age.
    if (time && !state.has_hold_time(table->table_id))
      origin.first_write_times[table->table_id] = *time;
  }
}

Task<> record_delivered_times(BackupContext& context, SnapshotOrigin& origin,
                              bool is_start_verified) {
  // A verified clock may be fast by the margin, and the coordinator of a later write may have one
  // that is slow by the margin.
  const WallSeconds median_time = context.clock.get_median_seconds();
  const WallSeconds start_time =
      std::min<WallSeconds>(subtract_margins(context, origin, 1),
                            std::max<int64_t>(0, median_time - context.purge_margin.count()));
  const std::set<NodeId> holders = list_other_replicas(origin);
  std::vector<Task<bool>> checks;
  checks.reserve(holders.size());
  for (const NodeId holder : holders) {
    checks.push_back(check_delivery(context, holder, origin.node_id));
  }
  std::map<NodeId, bool> has_delivered = {{origin.node_id, true}};
  auto holder = holders.begin();
  for (const bool result : co_await when_all(std::move(checks))) has_delivered[*holder++] = result;

  for (auto& [keyspace, placement] : origin.placements) {
    for (ReplicatedRange& range : placement.ranges) {
      range.is_caught_up =
          std::ranges::all_of(range.replicas, [&](NodeId id) { return has_delivered.at(id); });
      range.delivered_time = range.is_caught_up && is_start_verified
                                 ? start_time
                                 : find_horizon_bounds(context, range.span).first;
    }
  }
}

Task<> confirm_counter_deliveries(BackupContext& context, const Schema& schema,
                                  SnapshotOrigin& origin) {
  std::set<std::string> keyspaces;
  for (const auto& table : list_tables(schema)) {
    if (is_counter_table(*table)) keyspaces.insert(table->keyspace);
  }
  std::map<NodeId, bool> is_delivered = {{origin.node_id, true}};
  std::vector<Task<>> checks;
  const auto check_peer = [&](NodeId peer) -> Task<> {
    const bool result = co_await check_delivery(context, origin.node_id, peer);
    is_delivered[peer] = result;
  };
  for (const std::string& keyspace : keyspaces) {
    for (const ReplicatedRange& range : origin.placements.at(keyspace).ranges) {
      if (!range.is_caught_up) continue;
      for (const NodeId peer : range.replicas) {
        if (is_delivered.emplace(peer, false).second) checks.push_back(check_peer(peer));
      }
    }
  }
  co_await when_all(std::move(checks));
  for (const std::string& keyspace : keyspaces) {
    for (ReplicatedRange& range : origin.placements.at(keyspace).ranges) {
      range.is_caught_up &=
          std::ranges::all_of(range.replicas, [&](NodeId id) { return is_delivered[id]; });
    }
  }
}

void record_final_horizons(BackupContext& context, const Schema& schema, SnapshotOrigin& origin) {
  for (auto& [keyspace, placement] : origin.placements) {
    for (ReplicatedRange& range : placement.ranges) {
      range.final_horizon = find_horizon_bounds(context, range.span).second;
    }
  }
  const Schema& current_schema = context.get_services().cluster.get_metadata()->get_schema();
  for (const auto& table : list_tables(schema)) {
    const auto current = current_schema.find_table(table->keyspace, table->name);
    origin.gc_grace_seconds[table->table_id] = std::min(
        table->options.gc_grace_seconds, (current ? current : table)->options.gc_grace_seconds);
  }
}

void estimate_final_horizons(BackupContext& context, const Schema& schema, SnapshotOrigin& origin) {
  if (!origin.gc_grace_seconds.empty()) return;
  for (auto& [keyspace, placement] : origin.placements) {
    for (ReplicatedRange& range : placement.ranges) {
      range.final_horizon = subtract_margins(context, origin, 2);
    }
  }
  for (const auto& table : list_tables(schema)) {
    origin.gc_grace_seconds[table->table_id] = table->options.gc_grace_seconds;
  }
}

void record_former_horizons(BackupContext& context, const Schema& schema, SnapshotOrigin& origin) {
  const convergence::PurgeState& state = context.get_services().purge_gate.get_state();
  for (const auto& table : list_tables(schema)) {
    const WallSeconds former_horizon = state.get_former_horizon(table->table_id);
    if (former_horizon == 0) continue;
    WallSeconds& grace = origin.gc_grace_seconds.at(table->table_id);
    for (const ReplicatedRange& range : origin.placements.at(table->keyspace).ranges) {
      if (range.final_horizon == 0) continue;  // Nothing of it is purged.
      grace = std::min(grace, range.final_horizon - std::min(range.final_horizon, former_horizon));
    }
  }
}

Task<Result<convergence::PurgeState>> fetch_purge_state(BackupContext& context,
                                                        const TableList& tables) {
  const BackupServices& services = context.get_services();
  const auto metadata = services.cluster.get_metadata();
  std::set<const ReplicaMap*> replica_maps;
  for (const auto& table : tables) {
    if (const auto map = metadata->find_replica_map(table->keyspace))
      replica_maps.insert(map.get());
  }
  std::set<NodeId> replicas;
  for (const ReplicaMap* replica_map : replica_maps) {
    for (const Token token : replica_map->get_ring().get_tokens()) {
      std::ranges::copy(replica_map->get_replicas(token), std::inserter(replicas, replicas.end()));
    }
    co_await yield_if_needed();
  }
  replicas.erase(metadata->get_local_node_id());
  convergence::PurgeState merged = services.purge_gate.get_state();
  for (const NodeId replica : replicas) {
    CO_ASSIGN_OR_RETURN(const std::optional<convergence::PurgeState> state,
                        co_await services.rpc.call(metadata->get_node(replica).get_endpoint(),
                                                   convergence::PurgeStateRequest(),
                                                   get_monotonic_time() + kStateTimeout));
    if (state) merged.merge_from(*state);
  }
  co_return merged;
}

bool may_have_purged_deletions(BackupContext& context, const convergence::PurgeState& state,
                               const SnapshotOrigin& origin, const TableSchema& source,
                               const TableSchema& target) {
  if (!origin.placements.contains(source.keyspace)) return false;
  const Uuid& cluster_id = context.get_services().cluster.get_metadata()->get_topology().cluster_id;
  const bool is_own_table = origin.cluster_id == cluster_id && source.table_id == target.table_id;
  WallSeconds grace = target.options.gc_grace_seconds;
  if (is_own_table) grace = std::min<WallSeconds>(grace, source.options.gc_grace_seconds);
  // Present if the table had data before any restore.
  std::optional<WallSeconds> first_write_time = state.find_first_write_time(target.table_id);
  if (is_own_table) first_write_time = first_write_time.value_or(0);
  if (!first_write_time && !state.has_hold_time(target.table_id)) return false;
  const WallSeconds former_horizon = state.get_former_horizon(target.table_id);
  const bool counts_former_horizon =
      first_write_time || former_horizon > state.get_hold_time(target.table_id);
  // Release 0.4.0 and earlier dated a snapshot by any clock.
  const bool is_dated_in_future =
      subtract_margins(context, origin, 2) > context.clock.get_median_seconds();
  return std::ranges::any_of(
      origin.list_saved_ranges(source.keyspace, source.table_id),
      [&](const ReplicatedRange* range) {
        const WallSeconds delivered_time =
            is_dated_in_future
                ? 0
                : range->delivered_time.value_or(subtract_margins(context, origin, 1));
        const WallSeconds time = std::max(first_write_time.value_or(0), delivered_time);
        if (counts_former_horizon && former_horizon > time) return true;
        const auto is_purged = [&](const auto& range_state, const auto& /*other*/) {
          return range_state.horizon.get_table_horizon(target.table_id, grace) > time;
        };
        // Without earlier writes, a span under a hold has purged nothing.
        return std::ranges::any_of(
            state.list_matching_spans(state, range->span, is_purged), [&](storage::TokenSpan span) {
              return first_write_time ||
                     state.get_purge_horizon(target.table_id, span.first, grace) != 0;
            });
      });
}

}  // namespace widecore::backup
