#pragma once

#include <map>

#include "convergence/purge/purge_messages.h"
#include "runtime/metrics.h"
#include "runtime/task.h"

namespace widecore::cluster {
class ClockService;
}
namespace widecore::rpc {
class RpcService;
}

namespace widecore::convergence {

struct PurgeCore;

// Raises the timestamp floors to the tombstones that await their purge, estimates floors after an
// upgrade, and records when this node installed each version of the floors; see
// docs/internals/purging.md. One instance per node, used on core 0.
class FloorService {
 public:
  // `cores` is indexed by core id, and must outlive the service. `margin` is PurgeOptions::margin.
  FloorService(rpc::RpcService& rpc, cluster::ClockService& clock,
               const std::vector<PurgeCore>& cores, Duration margin)
      : rpc_(rpc), clock_(clock), cores_(cores), margin_(margin) {}

  // Call once the node has cluster metadata.
  Task<> start_service();

  // Returns the latest version that all cores had before `time`, or the default if there is none.
  FloorInstallation find_installation(WallSeconds time) const;
  // Asks the reachable nodes which floors they need, and commits those that are due. The metadata
  // leader calls it periodically. Errors: those of ClusterService::change_schema().
  Task<Result<>> raise_floors();
  // Tests that step the clocks use it to make the installations older by `duration`.
  void skip_time(Duration duration) {
    for (auto& [version, time] : installation_times_) time -= duration;
  }

 private:
  Task<> confirm_loaded_floors();
  Task<> record_installation();
  Task<Result<NeededFloors>> collect_local_floors(uint64_t min_change_count);
  Task<Result<NeededFloors>> collect_needed_floors(NeededFloorsRequest request);
  Task<> run_schedule();
  Task<> run_estimation();
  Task<Result<>> commit_estimated_floors();
  Task<Result<NeededFloors>> estimate_local_floors(EstimatedFloorsRequest request);

  rpc::RpcService& rpc_;
  cluster::ClockService& clock_;
  const std::vector<PurgeCore>& cores_;
  const Duration margin_;
  std::map<uint64_t, MonotonicTime> installation_times_;  // By version.
  std::map<TableId, WallSeconds> raise_times_;            // Of this process's last raises.
  Counter& raise_count_ = register_counter("widecore_purge_floor_raises_total",
                                           "Timestamp floors that this node has raised.");
};

}  // namespace widecore::convergence
