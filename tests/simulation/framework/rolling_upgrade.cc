#include "simulation/framework/rolling_upgrade.h"

#include "base/logging.h"
#include "cluster/cluster_service.h"
#include "model/features.h"

namespace widecore::simulation {

void RollingUpgrade::upgrade_nodes() {
  Random& random = cluster_.get_simulation().get_random();
  for (const size_t index : cluster_.list_active_nodes()) {
    if (cluster_.get_max_feature_level(index) == kLatestFeatureLevel) continue;
    upgrade_node(index);
    if (random.draw_bool(0.4)) return;
  }
}

void RollingUpgrade::upgrade_node(size_t index) {
  log_info("upgrading node{}", index);
  SimulatedMachine& machine = cluster_.get_machine(index);
  const bool was_running = machine.is_running();
  if (was_running) machine.kill_process();
  cluster_.set_max_feature_level(index, kLatestFeatureLevel);
  if (was_running) cluster_.start_node(index);
}

Result<> RollingUpgrade::check_feature_levels() const {
  for (const size_t index : cluster_.list_active_nodes()) {
    if (!cluster_.is_witness(index) || cluster_.is_non_member(index)) continue;
    const uint16_t level =
        cluster_.get_first_core(index).cluster->get_metadata()->get_schema().feature_level;
    if (level <= cluster_.get_max_feature_level(index)) continue;
    return make_error(ErrorCode::internal, "node{} has feature level {}, but supports only {}",
                      index, level, cluster_.get_max_feature_level(index));
  }
  return {};
}

Result<> RollingUpgrade::finish_upgrade() {
  RETURN_IF_ERROR(check_feature_levels());
  for (const size_t index : cluster_.list_active_nodes()) {
    if (cluster_.get_max_feature_level(index) != kLatestFeatureLevel) upgrade_node(index);
  }
  for (const size_t index : cluster_.list_active_nodes()) {
    if (!cluster_.is_serving(index)) {
      return make_error(ErrorCode::not_ready, "node{} does not serve", index);
    }
    const cluster::ClusterMetadata& metadata =
        *cluster_.get_first_core(index).cluster->get_metadata();
    const cluster::Topology& topology = metadata.get_topology();
    if (metadata.get_schema().feature_level != kLatestFeatureLevel ||
        (topology.replica_groupings != 0 && topology.token_grouping != TokenGrouping::grouped)) {
      return make_error(ErrorCode::not_ready, "node{} has not completed the upgrade", index);
    }
  }
  return {};
}

}  // namespace widecore::simulation
