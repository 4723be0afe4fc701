#include "convergence/purge/floor_service.h"

#include "base/logging.h"
#include "cluster/clock/clock_gate.h"
#include "cluster/fan_out.h"
#include "cluster/membership/start_progress.h"
#include "convergence/purge/floor_candidates.h"
#include "convergence/purge/purge_service.h"
#include "model/alias.h"
#include "model/features.h"
#include "model/table_options.h"
#include "runtime/cross_core.h"
#include "runtime/timer.h"
#include "runtime/unix_time.h"
#include "storage/lsm/lsm_tree.h"
#include "storage/store.h"

namespace widecore::convergence {
namespace {

constexpr Duration kCallTimeout = 10s;
constexpr Duration kMinInterval = 1s;
// Writes with old timestamps are refused while an estimation is pending.
constexpr Duration kEstimationInterval = 100ms;
// Each raise is a schema change, so a floor rises at most this often in max_write_age_seconds.
constexpr int32_t kRaisesPerWriteAge = 10;
// Far more versions than can be committed in the two margins until a round confirms one.
constexpr size_t kMaxInstallationCount = 1024;

void raise_floor(NeededFloors& floors, TableId table_id, Timestamp floor) {
  Timestamp& stored_floor = floors.try_emplace(table_id, floor).first->second;
  stored_floor = std::max(stored_floor, floor);
}

// Returns the floor that lets `core` purge the tombstones of `table` that are old enough.
Task<Timestamp> find_needed_floor(const PurgeCore& core, const TableSchema& table,
                                  WallSeconds purge_time, Timestamp current_floor) {
  const PurgeState& state = core.gate->get_state();
  const int32_t max_age = get_max_write_age_seconds(table.options);
  // Both are 0 while the table has a hold, and the first also while it is loading.
  const WallSeconds horizon = state.get_max_purge_horizon(
      table.table_id, get_purge_grace_seconds(table), core.gate->get_time_skips());
  const int64_t max_seconds = std::min<int64_t>(
      state.get_max_purge_horizon(table.table_id, max_age, core.gate->get_time_skips()),
      int64_t{purge_time} - max_age);
  Timestamp floor = kMissingTimestamp;
  if (horizon == 0 || max_seconds <= 0) co_return floor;
  const storage::TableSnapshot snapshot = core.store->get_tree().get_snapshot(table.table_id);
  FloorCandidates candidates(horizon, max_seconds, current_floor);
  candidates.record_latest_timestamp(core.store->find_unflushed_max_timestamp(table.table_id));
  std::vector<const storage::PurgeStatistics*> file_statistics;
  for (const auto& run : snapshot->runs) {
    for (const storage::RunFile& file : run->files) {
      file_statistics.push_back(&file.sstable->get_index().purge_statistics);
      candidates.record_units(*file_statistics.back());
      co_await yield_if_needed();
    }
  }
  for (const storage::PurgeStatistics* statistics : file_statistics) {
    floor = std::max(floor, candidates.find_floor(*statistics));
    co_await yield_if_needed();
  }
  co_return floor;
}

// The floors of `change` were computed with the options of `old_schema`, or with later ones.
Result<> check_write_ages(const Schema& old_schema, const Schema& schema,
                          const FloorChange& change) {
  for (const auto& [keyspace_name, keyspace] : schema.keyspaces) {
    for (const auto& [name, table] : keyspace->tables) {
      if (!change.raised_floors.contains(table->table_id)) continue;
      const auto old_table = old_schema.find_table(keyspace_name, name);
      const int32_t max_age = get_max_write_age_seconds(table->options);
      if (old_table != nullptr && max_age <= get_max_write_age_seconds(old_table->options))
        continue;
      return make_error(ErrorCode::conflict, "table {}.{} now has max_write_age_seconds={}",
                        keyspace_name, name, max_age);
    }
  }
  return {};
}

Task<NeededFloors> list_needed_floors(const PurgeCore& core, WallSeconds purge_time,
                                      uint64_t min_change_count) {
  const std::shared_ptr<const Schema> schema = core.cluster->get_metadata()->share_schema();
  NeededFloors floors;
  if (schema->change_count < min_change_count) co_return floors;
  for (const auto& [keyspace_name, keyspace] : schema->keyspaces) {
    for (const auto& [name, table] : keyspace->tables) {
      if (!uses_timestamp_floor(*schema, *table)) continue;
      const Timestamp current_floor = schema->timestamp_floors->get_floor(table->table_id);
      const Timestamp floor = co_await find_needed_floor(core, *table, purge_time, current_floor);
      if (floor > current_floor) floors[table->table_id] = floor;
      co_await yield_if_needed();
    }
  }
  co_return floors;
}

// Returns a time before which all tombstones were written that the node has purged from `table`,
// or that a snapshot which was restored into it has omitted.
WallSeconds find_purged_horizon(const PurgeState& state, const TableSchema& table,
                                const FloorEstimation& estimation) {
  const TableId id = table.table_id;
  // Releases before 0.3.0 recorded no raise of gc_grace_seconds, and no time of the first write.
  const bool has_history = estimation.has_former_horizons && state.find_first_write_time(id) != 0;
  const WallSeconds grace = has_history ? table.options.gc_grace_seconds : 0;
  return std::max({state.get_max_purge_horizon(id, grace), state.get_former_horizon(id),
                   state.get_hold_time(id)});
}

}  // namespace

Task<> FloorService::start_service() {
  // A new node has the floors of its admission, and no round confirms later ones without it.
  if (!cores_[0].cluster->get_start_progress().is_first_process()) {
    co_await run_on_all_cores([this] { cores_[get_core_id()].gate->set_may_lack_floors(true); });
    spawn(SchedulingClass::system, confirm_loaded_floors());
  }
  rpc_.register_call_handler<NeededFloorsRequest>(
      [this](rpc::Endpoint /*source*/, NeededFloorsRequest request) {
        return collect_needed_floors(std::move(request));
      });
  rpc_.register_call_handler<EstimatedFloorsRequest>(
      [this](rpc::Endpoint /*source*/, EstimatedFloorsRequest request) {
        return estimate_local_floors(request);
      });
  cores_[0].cluster->add_metadata_listener([this](const auto& old_metadata, const auto& metadata) {
    if (old_metadata.get_schema().timestamp_floors->get_version() !=
        metadata.get_schema().timestamp_floors->get_version()) {
      spawn(SchedulingClass::system, record_installation());
    }
  });
  spawn(SchedulingClass::system, record_installation());
  spawn(SchedulingClass::system, run_schedule());
  spawn(SchedulingClass::system, run_estimation());
}

Task<> FloorService::confirm_loaded_floors() {
  while (!co_await cores_[0].cluster->catch_up_with_log()) co_await sleep_for(kMinInterval);
  co_await run_on_all_cores([this] { cores_[get_core_id()].gate->set_may_lack_floors(false); });
}

// The times are not saved, because a restarted node may have an older disk.
Task<> FloorService::record_installation() {
  const auto metadata = cores_[0].cluster->get_metadata();
  const uint64_t version = metadata->get_schema().timestamp_floors->get_version();
  if (version == 0) co_return;
  co_await run_on_all_cores([this, epoch = metadata->get_epoch()] {
    return cores_[get_core_id()].cluster->wait_for_epoch(epoch, kNoDeadline);
  });
  installation_times_.try_emplace(version, get_monotonic_time());
  if (installation_times_.size() > kMaxInstallationCount) {
    installation_times_.erase(installation_times_.begin());
  }
}

FloorInstallation FloorService::find_installation(WallSeconds time) const {
  if (installation_times_.empty()) return {};
  // Both roundings make the result later.
  const int64_t now = int64_t{clock_.get_median_seconds()} + 1;
  for (const auto& [version, monotonic_time] : std::views::reverse(installation_times_)) {
    const int64_t installation_time = now - (get_monotonic_time() - monotonic_time) / 1s;
    if (installation_time < time) return {version, static_cast<WallSeconds>(installation_time)};
  }
  return {};
}

Task<Result<NeededFloors>> FloorService::collect_local_floors(uint64_t min_change_count) {
  const auto list_floors = [=, this, purge_time = clock_.get_purge_seconds()] {
    return list_needed_floors(cores_[get_core_id()], purge_time, min_change_count);
  };
  NeededFloors floors;
  for (const NeededFloors& core_floors : co_await run_on_all_cores(list_floors)) {
    for (const auto& [table_id, floor] : core_floors) raise_floor(floors, table_id, floor);
  }
  co_return floors;
}

// The nodes form a tree, so that the leader needs no connection to each.
Task<Result<NeededFloors>> FloorService::collect_needed_floors(NeededFloorsRequest request) {
  const auto metadata = cores_[0].cluster->get_metadata();
  std::vector<NodeId>& nodes = request.delegated_nodes;
  std::erase_if(nodes, [&](NodeId id) { return id >= metadata->get_nodes().size(); });
  const MonotonicTime deadline = get_monotonic_time() + request.timeout_ms * 1ms;
  const size_t fan_out = cluster::get_fan_out(nodes.size());
  std::vector<Task<Result<NeededFloors>>> calls;
  calls.push_back(collect_local_floors(request.min_change_count));
  for (size_t child_index = 0; child_index < fan_out; ++child_index) {
    NeededFloorsRequest child_request{.timeout_ms = request.timeout_ms / 2,
                                      .min_change_count = request.min_change_count};
    for (size_t index = child_index + fan_out; index < nodes.size(); index += fan_out) {
      child_request.delegated_nodes.push_back(nodes[index]);
    }
    calls.push_back(
        rpc_.call(metadata->get_node(nodes[child_index]).get_endpoint(), child_request, deadline));
  }
  NeededFloors needed_floors;
  for (const Result<NeededFloors>& floors : co_await when_all(std::move(calls))) {
    if (!floors) continue;
    for (const auto& [id, floor] : *floors) raise_floor(needed_floors, id, floor);
    co_await yield_if_needed();
  }
  co_return needed_floors;
}

Task<Result<>> FloorService::raise_floors() {
  cluster::ClusterService& cluster = *cores_[0].cluster;
  const auto metadata = cluster.get_metadata();
  if (!is_feature_enabled(metadata->get_schema(), Feature::timestamp_floors)) co_return Result<>();
  NeededFloorsRequest request{.timeout_ms = kCallTimeout / 1ms,
                              .min_change_count = metadata->get_schema().change_count};
  for (const cluster::NodeInfo& node : metadata->get_nodes()) {
    if (node.id == metadata->get_local_node_id() || !cluster.is_node_up(node.id)) continue;
    request.delegated_nodes.push_back(node.id);
  }
  // With a new tree each time, one broken link cannot hide a node for long.
  if (const size_t count = request.delegated_nodes.size(); cluster::get_fan_out(count) < count) {
    std::ranges::shuffle(request.delegated_nodes, get_random());
  }
  FloorChange change;
  CO_ASSIGN_OR_RETURN(change.raised_floors, co_await collect_needed_floors(std::move(request)));

  // The periods are aligned, so that the tables with equal options share one schema change.
  const WallSeconds now = clock_.get_purge_seconds();
  std::map<TableId, WallSeconds> raise_times;
  for (const auto& [keyspace_name, keyspace] : metadata->get_schema().keyspaces) {
    for (const auto& [name, table] : keyspace->tables) {
      const WallSeconds period =
          std::max(1, get_max_write_age_seconds(table->options) / kRaisesPerWriteAge);
      const auto last_raise = raise_times_.find(table->table_id);
      if (last_raise != raise_times_.end() && last_raise->second / period == now / period) {
        change.raised_floors.erase(table->table_id);
        raise_times.insert(*last_raise);
      } else if (change.raised_floors.contains(table->table_id)) {
        raise_times[table->table_id] = now;
      }
    }
  }
  if (change.raised_floors.empty()) co_return Result<>();
  CO_RETURN_IF_ERROR(co_await cluster.change_schema(change, [&](const Schema& schema) {
    return check_write_ages(metadata->get_schema(), schema, change);
  }));
  raise_times_ = std::move(raise_times);
  raise_count_.increment(change.raised_floors.size());
  co_return Result<>();
}

// At this interval, TimestampFloors remembers a raise for far longer than its confirmation takes.
Task<> FloorService::run_schedule() {
  cluster::ClusterService& cluster = *cores_[0].cluster;
  while (true) {
    co_await sleep_for(std::max(kMinInterval, margin_));
    const cluster::ConsensusStatus consensus = co_await cluster.get_consensus_status();
    if (consensus.leader != cluster.get_metadata()->get_local_node_id()) continue;
    if (const Result<> status = co_await raise_floors(); !status) {
      log_info("the timestamp floors were not raised: {}", status.error().message);
    }
  }
}

Task<> FloorService::run_estimation() {
  cluster::ClusterService& cluster = *cores_[0].cluster;
  while (!is_feature_enabled(cluster.get_metadata()->get_schema(), Feature::timestamp_floors)) {
    co_await sleep_for(kEstimationInterval);
  }
  while (cluster.get_metadata()->get_schema().timestamp_floors->get_pending_estimation()) {
    const cluster::ConsensusStatus consensus = co_await cluster.get_consensus_status();
    if (consensus.leader == cluster.get_metadata()->get_local_node_id()) {
      if (const Result<> status = co_await commit_estimated_floors(); !status) {
        log_info("the timestamp floors were not estimated: {}", status.error().message);
        co_await sleep_for(kMinInterval);
      }
    }
    co_await sleep_for(kEstimationInterval);
  }
}

Task<Result<>> FloorService::commit_estimated_floors() {
  cluster::ClusterService& cluster = *cores_[0].cluster;
  const auto metadata = cluster.get_metadata();
  const EstimatedFloorsRequest request{metadata->get_epoch()};
  std::vector<Task<Result<NeededFloors>>> calls;
  for (const cluster::NodeInfo& node : metadata->get_nodes()) {
    if (!node.is_participant()) continue;
    calls.push_back(
        node.id == metadata->get_local_node_id()
            ? estimate_local_floors(request)
            : rpc_.call(node.get_endpoint(), request, get_monotonic_time() + kCallTimeout));
  }
  FloorChange change{.completes_estimation = true};
  for (const Result<NeededFloors>& floors : co_await when_all(std::move(calls))) {
    CO_RETURN_IF_ERROR(floors);
    for (const auto& [id, floor] : *floors) raise_floor(change.estimated_floors, id, floor);
    co_await yield_if_needed();
  }
  co_return co_await cluster.change_schema(change);
}

Task<Result<NeededFloors>> FloorService::estimate_local_floors(EstimatedFloorsRequest request) {
  const MonotonicTime deadline = get_monotonic_time() + kCallTimeout;
  const auto have_epoch = co_await run_on_all_cores(
      [&] { return cores_[get_core_id()].cluster->wait_for_epoch(request.epoch, deadline); });
  if (std::ranges::count(have_epoch, false) != 0 || !cores_[0].gate->is_state_known()) {
    co_return make_error(ErrorCode::not_ready,
                         "the node lacks its purge state or the metadata of epoch {}",
                         request.epoch);
  }
  const std::shared_ptr<const Schema> schema = cores_[0].cluster->get_metadata()->share_schema();
  const std::optional<FloorEstimation>& estimation =
      schema->timestamp_floors->get_pending_estimation();
  NeededFloors floors;
  if (!estimation) co_return floors;
  const WallSeconds max_time = clock_.get_median_seconds() - margin_ / 1s;
  const cluster::ClockEstimate clock = cores_[0].cluster->get_clock_gate().get_estimate();
  for (const auto& [keyspace_name, keyspace] : schema->keyspaces) {
    for (const auto& [name, table] : keyspace->tables) {
      if (table->table_id >= estimation->table_id_limit || !uses_timestamp_floor(*schema, *table)) {
        continue;
      }
      const Timestamp floor = floors[table->table_id] = estimate_floor(
          find_purged_horizon(cores_[0].gate->get_state(), *table, *estimation), max_time);
      // After a step of all clocks, such a floor would refuse all writes once they are corrected.
      if (clock.purge_offset && !clock.has_purge_time_reached(floor / 1'000'000)) {
        co_return make_error(ErrorCode::not_ready,
                             "the clocks are over purge_margin_s ahead of the purge time; correct "
                             "them, or if they are right, run confirm-clock");
      }
      co_await yield_if_needed();
    }
  }
  co_return floors;
}

}  // namespace widecore::convergence
