#include "server/backup/snapshot_horizons.h"

#include <algorithm>
#include <set>

#include "cluster/cluster_service.h"
#include "convergence/purge/purge_gate.h"
#include "convergence/recovery/recovery_service.h"
#include "server/backup/table_selection.h"
#include "server/node.h"

namespace widecore::server {
namespace {

constexpr Duration kDeliveryTimeout = 8s;

// Returns true if the local node has every write that `holder` had at the call.
Task<bool> check_delivery(CoreServices& services, NodeId holder, NodeId local_id) {
  if (holder == local_id) co_return true;
  if (!services.cluster->is_node_up(holder)) co_return false;
  const auto losses = co_await services.recovery->get_context().call_node(
      holder, convergence::DeliveryWaitRequest{.peer = local_id}, kDeliveryTimeout);
  co_return losses && losses->empty();
}

// Returns the least and the greatest horizon of the tokens of `span`.
std::pair<WallSeconds, WallSeconds> find_horizon_bounds(Node& node, storage::TokenSpan span) {
  const convergence::PurgeState& state = node.get_services().purge_gate->get_state();
  std::pair<WallSeconds, WallSeconds> bounds(UINT32_MAX, 0);
  state.list_matching_spans(state, span, [&](const auto& range, const auto& /*other*/) {
    bounds = {std::min(bounds.first, range.horizon.time),
              std::max(bounds.second, range.horizon.time)};
    return false;
  });
  return bounds;
}

}  // namespace

Task<> record_delivered_times(Node& node, SnapshotOrigin& origin) {
  std::set<NodeId> holders;
  for (const auto& [keyspace, placement] : origin.placements) {
    for (const ReplicatedRange& range : placement.ranges) {
      holders.insert(range.replicas.begin(), range.replicas.end());
    }
  }
  std::vector<Task<bool>> checks;
  checks.reserve(holders.size());
  for (const NodeId holder : holders) {
    checks.push_back(check_delivery(node.get_services(), holder, origin.node_id));
  }
  std::map<NodeId, bool> has_delivered;
  auto holder = holders.begin();
  for (const bool result : co_await when_all(std::move(checks))) has_delivered[*holder++] = result;

  // The coordinator of a later write may have a clock that is slow by the margin.
  const WallSeconds start_time = std::max<int64_t>(
      0, origin.start_microseconds / 1'000'000 - node.get_configuration().purge_margin_s.count());
  for (auto& [keyspace, placement] : origin.placements) {
    for (ReplicatedRange& range : placement.ranges) {
      range.is_caught_up =
          std::ranges::all_of(range.replicas, [&](NodeId id) { return has_delivered.at(id); });
      range.delivered_time =
          range.is_caught_up ? start_time : find_horizon_bounds(node, range.span).first;
    }
  }
}

void record_final_horizons(Node& node, const Schema& schema, SnapshotOrigin& origin) {
  for (auto& [keyspace, placement] : origin.placements) {
    for (ReplicatedRange& range : placement.ranges) {
      range.final_horizon = find_horizon_bounds(node, range.span).second;
    }
  }
  const Schema& current_schema = node.get_services().cluster->get_metadata()->get_schema();
  for (const auto& table : list_tables(schema)) {
    const auto current = current_schema.find_table(table->keyspace, table->name);
    origin.gc_grace_seconds[table->table_id] = std::min(
        table->options.gc_grace_seconds, (current ? current : table)->options.gc_grace_seconds);
  }
}

}  // namespace widecore::server
