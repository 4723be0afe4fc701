#include "convergence/purge/purge_service.h"

#include <set>

#include "base/logging.h"
#include "cluster/clock/clock_gate.h"
#include "model/alias.h"
#include "model/features.h"
#include "runtime/cross_core.h"
#include "runtime/file.h"
#include "runtime/record_file.h"
#include "runtime/timer.h"
#include "runtime/unix_time.h"

namespace widecore::convergence {
namespace {

constexpr RecordFormat kStateFormat{"WCPURGES", 4};
// The last version without the times of first writes.
constexpr uint32_t kUntrackedStateVersion = 2;
constexpr Duration kCallTimeout = 10s;
// The time for older read repairs to finish before a cutoff would refuse them. Safety does not
// depend on it.
constexpr Duration kMaxCutoffDelay = 2s;
constexpr Duration kRecoveryRetryInterval = 500ms;
// A horizon is two margins behind the slowest clock, which may be one behind the local clock.
constexpr int kFloorConfirmationMarginCount = 3;

WallSeconds subtract_saturating(WallSeconds time, Duration duration, int64_t factor = 1) {
  return std::max<int64_t>(
      0, time - factor * std::chrono::ceil<std::chrono::seconds>(duration).count());
}

// Returns the purge horizons of the tables whose gc_grace_seconds `schema` raises.
PurgeState collect_former_horizons(const PurgeState& state, const Schema& old_schema,
                                   const Schema& schema) {
  PurgeState horizons(state.get_reset());
  for (const auto& [keyspace_name, keyspace] : old_schema.keyspaces) {
    for (const auto& [name, old_table] : keyspace->tables) {
      const int32_t old_grace = old_table->options.gc_grace_seconds;
      const auto table = schema.find_table(keyspace_name, name);
      if (table == nullptr || table->options.gc_grace_seconds <= old_grace) continue;
      horizons.raise_former_horizon(old_table->table_id,
                                    state.get_max_purge_horizon(old_table->table_id, old_grace));
    }
  }
  return horizons;
}

// A hold sets the purge horizon of its table to 0, so `addition` gets what was purged before it.
void collect_horizons_before_holds(const PurgeState& state, const Schema& schema,
                                   std::span<const TableId> table_ids, PurgeState& addition) {
  // A replica of an earlier release would record nothing for its ranges.
  if (schema.feature_level < 4) return;
  for (const auto& [keyspace_name, keyspace] : schema.keyspaces) {
    for (const auto& [name, table] : keyspace->tables) {
      const TableId id = table->table_id;
      if (std::ranges::count(table_ids, id) == 0) continue;
      const WallSeconds horizon = state.get_max_purge_horizon(id, table->options.gc_grace_seconds);
      if (!state.has_hold_time(id)) {
        // 0 would mean that the horizon is not recorded.
        addition.raise_former_horizon(id, std::max<WallSeconds>(horizon, 1));
      } else if (horizon != 0) {
        // The previous hold has ended, and no first write was tracked under it.
        addition.raise_former_horizon(id, horizon);
        addition.lower_first_write_time(id, 0);
      }
    }
  }
}

// Returns the tables that may have had data by `state`, and that have a later hold in `peer_state`.
std::vector<TableId> list_learned_holds(const PurgeState& state, const PurgeState& peer_state,
                                        const Schema& schema) {
  std::vector<TableId> table_ids;
  for (const auto& [keyspace_name, keyspace] : schema.keyspaces) {
    for (const auto& [name, table] : keyspace->tables) {
      const TableId id = table->table_id;
      if (peer_state.get_hold_time(id) > state.get_hold_time(id) &&
          (state.find_first_write_time(id) || state.has_hold_time(id))) {
        table_ids.push_back(id);
      }
    }
  }
  return table_ids;
}

// Returns the reset of `state`, and its holds of the tables of `schema`.
PurgeState select_reset_and_holds(const PurgeState& state, const Schema& schema) {
  PurgeState selected(state.get_reset());
  for (const auto& [keyspace_name, keyspace] : schema.keyspaces) {
    for (const auto& [name, table] : keyspace->tables) {
      const TableId id = table->table_id;
      if (state.has_hold_time(id)) selected.raise_hold_time(id, state.get_hold_time(id));
    }
  }
  return selected;
}

std::vector<storage::Store*> list_stores(const std::vector<PurgeCore>& cores) {
  std::vector<storage::Store*> stores(cores.size());
  std::ranges::transform(cores, stores.begin(), &PurgeCore::store);
  return stores;
}

// Returns the replicas of `token` in any keyspace of `schema` that `metadata` has.
std::set<NodeId> list_replicas(const cluster::ClusterMetadata& metadata, const Schema& schema,
                               Token token) {
  std::set<NodeId> nodes;
  for (const auto& [name, keyspace] : schema.keyspaces) {
    const auto replica_map = metadata.find_replica_map(name);
    if (replica_map == nullptr || keyspace->tables.empty()) continue;
    const std::span<const NodeId> replicas = replica_map->get_replicas(token);
    nodes.insert(replicas.begin(), replicas.end());
  }
  return nodes;
}

// Returns the running nodes that replicate a part of the tables, in this placement or the next.
std::set<NodeId> list_table_replicas(const cluster::ClusterMetadata& metadata,
                                     std::span<const TableId> table_ids) {
  const auto is_listed = [&](const auto& entry) {
    return std::ranges::count(table_ids, entry.second->table_id) != 0;
  };
  std::set<NodeId> nodes;
  for (const auto& [name, keyspace] : metadata.get_schema().keyspaces) {
    if (std::ranges::none_of(keyspace->tables, is_listed)) continue;
    const auto replica_map = metadata.find_replica_map(name);
    for (const Token token : replica_map->get_ring().get_tokens()) {
      std::ranges::copy(replica_map->list_joint_replicas(token), std::inserter(nodes, nodes.end()));
    }
  }
  std::erase_if(nodes, [&](NodeId node) { return !metadata.get_node(node).is_participant(); });
  return nodes;
}

// Calls `visit_range(token, replicas)` for each ring range of which the local node is a replica.
template <typename Visitor>
void visit_local_ranges(const cluster::ClusterMetadata& metadata, Visitor visit_range) {
  std::set<const ReplicaMap*> replica_maps;
  for (const auto& [name, keyspace] : metadata.get_schema().keyspaces) {
    if (!keyspace->tables.empty()) replica_maps.insert(metadata.find_replica_map(name).get());
  }
  const std::span<const Token> tokens = metadata.get_ring().get_tokens();
  for (const ReplicaMap* replica_map : replica_maps) {
    for (const size_t index : replica_map->list_node_ranges(metadata.get_local_node_id())) {
      const std::span<const NodeId> replicas = replica_map->get_range_replicas(index);
      if (std::ranges::find(replicas, metadata.get_local_node_id()) != replicas.end()) {
        visit_range(tokens[index], replicas);
      }
    }
  }
}

// This file exists once the state has the first-write times of all data from earlier releases.
std::string get_tracking_marker_path(const PurgeOptions& options) {
  return options.state_path + "_tracked";
}

Task<Result<PurgeState>> load_state_file(std::string path, FirstWriteTracker& first_writes) {
  CO_ASSIGN_OR_RETURN(const ByteBuffer contents, co_await read_whole_file(path));
  Result<PurgeState> state =
      unseal_record<PurgeState>({kStateFormat.magic, kUntrackedStateVersion}, contents, path);
  if (!state) co_return unseal_record<PurgeState>(kStateFormat, contents, path);
  co_await first_writes.add_untracked_tables(*state);
  // A full disk must not prevent the start. The next raise saves the times too.
  std::ignore = co_await save_record_file(kStateFormat, path, *state);
  co_return state;
}

}  // namespace

Task<Result<PurgeState>> read_purge_state(std::string path) {
  return load_record_file<PurgeState>(kStateFormat, std::move(path));
}

PurgeService::PurgeService(rpc::RpcService& rpc, cluster::ClockService& clock,
                           std::vector<PurgeCore> cores, PurgeOptions options)
    : rpc_(rpc),
      cores_(std::move(cores)),
      options_(std::move(options)),
      clock_(clock),
      first_writes_(list_stores(cores_), options_.state_path + "_creation_times") {
  clock_.set_purge_cutoff_function([this] { return get_state().get_min_write_time(); });
  clock_.set_purge_time_listener(std::bind_front(&PurgeService::record_backward_step, this));
}

Task<Result<>> PurgeService::load_state() {
  co_await first_writes_.load_creation_times();
  Result<PurgeState> state = co_await load_state_file(options_.state_path, first_writes_);
  if (!state && state.error().code == ErrorCode::not_found) {
    state = PurgeState();
    PurgeState stored_tables;
    co_await first_writes_.add_untracked_tables(stored_tables);
    is_directory_new_ = stored_tables == PurgeState();
  }
  if (!state) {
    if (state.error().code != ErrorCode::corruption) co_return std::unexpected(state.error());
    log_warning("{}; writes are refused until the peers have supplied the purge state",
                state.error().message);
  }
  co_await run_on_all_cores([&] {
    cores_[get_core_id()].gate->install_state(state ? std::optional(*state) : std::nullopt);
  });
  co_return Result<>();
}

Task<> PurgeService::start_service() {
  co_await run_on_all_cores([this] {
    const PurgeCore& core = cores_[get_core_id()];
    core.gate->install_schema(core.cluster->get_metadata()->get_schema());
    core.cluster->add_metadata_listener(
        [&core](const auto& /*old_metadata*/, const auto& metadata) {
          core.gate->install_schema(metadata.get_schema());
        });
  });
  cores_[0].cluster->add_metadata_listener([this](const auto& old_metadata, const auto& metadata) {
    if (&old_metadata.get_schema() == &metadata.get_schema()) return;
    if (old_metadata.get_schema().feature_level < kFirstWriteFeatureLevel &&
        metadata.get_schema().feature_level >= kFirstWriteFeatureLevel) {
      spawn(record_untracked_tables());
    }
    first_writes_.record_new_tables(
        old_metadata.get_schema(), metadata.get_schema(),
        subtract_saturating(clock_.get_purge_seconds(), options_.margin));
    if (get_state().get_min_write_time() == 0 &&
        metadata.get_schema().next_table_id != old_metadata.get_schema().next_table_id) {
      spawn(first_writes_.save_creation_times());
    }
    PurgeState addition =
        collect_former_horizons(get_state(), old_metadata.get_schema(), metadata.get_schema());
    if (addition != PurgeState(addition.get_reset()))
      spawn(merge_with_retries(std::move(addition)));
  });
  const Result<bool> has_marker = co_await check_path_exists(get_tracking_marker_path(options_));
  const bool is_tracking =
      is_feature_enabled(get_metadata()->get_schema(), Feature::first_write_times);
  if (is_tracking && is_directory_new_) {
    // All that it stores comes from peers that track first writes.
    spawn(write_tracking_marker());
  } else if (!is_tracking || !has_marker.value_or(false)) {
    spawn(record_untracked_tables());
  }
  co_await floors_.start_service();
  const auto handle_call = [this](rpc::Endpoint /*source*/, auto request) {
    return handle_request(request);
  };
  rpc_.register_call_handler<PurgeProbeRequest>(handle_call);
  rpc_.register_call_handler<PurgeRaiseRequest>(handle_call);
  rpc_.register_call_handler<PurgeStateRequest>(handle_call);
  rpc_.register_call_handler<PurgeResetRequest>(handle_call);
  register_metric_function("widecore_purge_horizon_age_seconds",
                           "The age of the oldest purge horizon among this node's ranges; the Unix "
                           "time if a range has none yet.",
                           [this] { return measure_horizon_age(); });
  if (!cores_[0].gate->is_state_known()) {
    spawn(recover_state());
  } else if (get_state() == PurgeState()) {
    initial_learning_.spawn(learn_reset_and_holds());
  }
}

// A node that copies no range would stamp its writes with an epoch from before the reset. If the
// oldest peer cannot tell it, the next round does. Without the holds, an emptied node would take
// the rows of a restore for first writes of any age.
Task<> PurgeService::learn_reset_and_holds() {
  const auto metadata = get_metadata();
  for (NodeId node = 0; node < static_cast<NodeId>(metadata->get_nodes().size()); ++node) {
    if (node == metadata->get_local_node_id() || !metadata->get_node(node).is_participant())
      continue;
    const Result<PurgeState> state = co_await fetch_state(node);
    if (state && co_await merge_state(select_reset_and_holds(*state, metadata->get_schema())))
      break;
  }
}

Task<Result<PurgeRound>> PurgeService::begin_round(Token first_token, Token last_token) {
  PurgeRound round{first_token, last_token, get_metadata()};
  if (first_token > last_token ||
      round.metadata->get_ring().find_range_end(first_token) < last_token) {
    co_return make_error(ErrorCode::invalid_argument, "tokens {} to {} are not in one ring range",
                         first_token, last_token);
  }
  CO_ASSIGN_OR_RETURN(round.probes, co_await probe_replicas(round));
  round.min_write_time = choose_cutoff_time(round.probes);
  CO_RETURN_IF_ERROR(co_await raise_replicas(round, {}));
  const PurgeHorizon settled = co_await settle_batches(round.min_write_time);
  round.min_replay_time = settled.time;
  round.settled_table_id_limit = settled.table_id_limit;
  co_return round;
}

Task<Result<>> PurgeService::complete_round(PurgeRound round) {
  // An epoch above all present ones proves that a copy was read after the repair. The time keeps
  // it above an epoch that only a lost disk had.
  RangePurgeState state{.epoch = PurgeEpoch(round.min_write_time)};
  CO_ASSIGN_OR_RETURN(const auto probes, co_await probe_replicas(round));
  for (const auto& [node, probe] : probes) {
    state.epoch = std::max(state.epoch, probe.max_epoch.get_next());
    round.backward_step_time = std::max(round.backward_step_time, probe.backward_step_time);
  }
  CO_RETURN_IF_ERROR(co_await raise_replicas(round, state));

  co_await sleep_for(std::min(kMaxCutoffDelay, options_.margin / 4));
  // A settling may have failed during the repair.
  round.min_replay_time = std::min(round.min_replay_time, settled_.time);
  Result<> status = co_await raise_cutoff_and_horizon(round, state.epoch);
  if (!status && status.error().code == ErrorCode::conflict && round.min_replay_time != 0) {
    // After the announcement of a batch replay, the round ends as after a failed settling.
    round.min_replay_time = 0;
    round.settled_table_id_limit = TableId();
    const Error refusal = std::move(status.error());
    status = co_await raise_cutoff_and_horizon(round, state.epoch);
    if (status) {
      failed_settle_count_.increment();
      log_info("the purge horizon is held back: {}", refusal.message);
    }
  }
  if (status) completed_rounds_.increment();
  co_return status;
}

Task<Result<>> PurgeService::raise_cutoff_and_horizon(const PurgeRound& round, PurgeEpoch epoch) {
  const TableId next_table_id = round.metadata->get_schema().next_table_id;
  RangePurgeState state{.epoch = epoch,
                        .min_copy_epoch = epoch,
                        .min_replay_time = round.min_replay_time,
                        .cutoff_table_id_limit = next_table_id};
  CO_RETURN_IF_ERROR(co_await raise_replicas(round, state));

  if (round.min_replay_time < round.backward_step_time) co_return Result<>();
  // The second margin keeps a tombstone until every write that was concurrent with it is refused.
  state.horizon = {subtract_saturating(round.min_replay_time, options_.margin),
                   std::min(next_table_id, round.settled_table_id_limit)};
  state.floor_version = find_confirmed_floor_version(round, state.horizon.time);
  co_return co_await raise_replicas(round, state);
}

// A write that was accepted before a floor's installation can be replayed until a cutoff passes it.
// Its coordinator's clock may have been one margin ahead, which is the horizon's distance to the
// cutoff.
uint64_t PurgeService::find_confirmed_floor_version(const PurgeRound& round,
                                                    WallSeconds horizon_time) const {
  FloorInstallation installation = batch_log_floors_;
  for (const auto& [node, probe] : round.probes) installation.include_nodes(probe.floors);
  return installation.time < horizon_time ? installation.version : 0;
}

Task<PurgeHorizon> PurgeService::settle_batches(WallSeconds time) {
  const uint64_t attempt_count = settle_attempt_count_;
  const uint64_t change_count = probe_change_count_;
  const Semaphore::Permit lock = co_await settle_mutex_.acquire();
  const TableId table_id_limit = get_metadata()->get_schema().next_table_id;
  // Concurrent rounds share one attempt, unless it began before a replay that their probes count.
  if (settle_batches_ &&
      (settled_change_count_ < change_count ||
       (settled_ < PurgeHorizon{time, table_id_limit} && attempt_count == settle_attempt_count_))) {
    settled_change_count_ = probe_change_count_;
    const uint64_t process_id = process_id_;
    if (const Result<WallSeconds> settled_time = co_await settle_batches_(time)) {
      if (process_id == process_id_) settled_ = std::max(settled_, {*settled_time, table_id_limit});
    } else {
      // A replica may return with a disk that has records from before the last settling.
      settled_ = {};
      failed_settle_count_.increment();
      log_info("the purge horizon is held back, because a logged batch may be unfinished: {}",
               settled_time.error().message);
    }
    ++settle_attempt_count_;
  }
  co_return PurgeHorizon{std::min(time, settled_.time), settled_.table_id_limit};
}

Task<Result<WallSeconds>> PurgeService::raise_write_cutoff(std::set<NodeId> nodes, WallSeconds time,
                                                           MetadataEpoch topology_epoch) {
  for (const NodeId node : nodes) {
    if (!cores_[0].cluster->is_node_up(node)) {
      co_return make_error(ErrorCode::unavailable, "node {} is down", node);
    }
  }
  CO_ASSIGN_OR_RETURN(const Probes probes, co_await probe_nodes(std::move(nodes), {}));
  time = std::min(time, choose_cutoff_time(probes));
  // The users of a batch log that this node does not know yet have all floors that it has.
  batch_log_floors_ = floors_.find_installation(subtract_saturating(time, options_.margin));
  for (const auto& [node, probe] : probes) batch_log_floors_.include_nodes(probe.floors);
  CO_RETURN_IF_ERROR(
      co_await raise_nodes(probes, {.topology_epoch = topology_epoch, .min_write_time = time}));
  co_return time;
}

// A node that becomes a replica later learns the holds from the sources of its ranges.
Task<Result<WallSeconds>> PurgeService::suspend_purging(std::vector<TableId> table_ids) {
  const PurgeStateRequest request{table_ids};
  while (true) {
    const auto metadata = get_metadata();
    const std::set<NodeId> nodes = list_table_replicas(*metadata, table_ids);
    bool are_all_held = true;
    for (const NodeId node : nodes) {
      CO_ASSIGN_OR_RETURN(const std::optional<PurgeState> state, co_await call_node(node, request));
      if (!state) {
        co_return make_error(ErrorCode::not_ready, "node {} is recovering its purge state", node);
      }
      are_all_held &= state->has_hold_time(table_ids.front());
    }
    const MetadataEpoch epoch = metadata->get_topology().epoch;
    if (epoch != get_metadata()->get_topology().epoch) continue;
    if (are_all_held) co_return 0;
    co_return co_await raise_write_cutoff(nodes, clock_.get_purge_seconds(), epoch);
  }
}

Task<Result<bool>> PurgeService::reset_cutoffs() {
  CO_RETURN_IF_ERROR(cores_[0].cluster->get_clock_gate().check_local_clock());
  CO_RETURN_IF_ERROR(co_await cores_[0].cluster->catch_up_with_log());
  const auto metadata = get_metadata();
  std::vector<NodeId> nodes;
  for (size_t node = 0; node < metadata->get_nodes().size(); ++node) {
    if (metadata->get_node(node).is_participant()) nodes.push_back(node);
  }
  bool has_future_cutoff = false;
  PurgeEpoch epoch;
  for (const NodeId node : nodes) {
    CO_ASSIGN_OR_RETURN(const PurgeState state, co_await fetch_state(node));
    has_future_cutoff |= state.get_min_write_time() > get_wall_seconds() ||
                         cores_[0].gate->has_future_hold(state) ||
                         cores_[0].gate->has_future_backward_step(state);
    epoch = std::max({epoch, state.get_reset().epoch, state.get_max_epoch(kMinToken, kMaxToken)});
  }
  const Timestamp max_floor = metadata->get_schema().timestamp_floors->get_max_floor();
  const bool has_wrong_missed_timestamp =
      find_max_missed_timestamp(metadata->get_schema()) >
      get_wall_microseconds() + to_microseconds(kMaxTimestampLead + options_.margin);
  if (has_wrong_missed_timestamp) {
    CO_RETURN_IF_ERROR(co_await cores_[0].cluster->change_schema(
        FloorChange{.missed_timestamp_limit = get_wall_microseconds()}));
  }
  if (!has_future_cutoff && max_floor < get_wall_microseconds())
    co_return has_wrong_missed_timestamp;
  const WallSeconds cutoff_time = subtract_saturating(get_wall_seconds(), options_.margin);
  const WallSeconds horizon_time = subtract_saturating(cutoff_time, options_.margin);
  if (const Timestamp limit = to_microseconds(horizon_time * 1s); max_floor > limit) {
    CO_RETURN_IF_ERROR(co_await cores_[0].cluster->change_schema(FloorChange{.max_floor = limit}));
  }
  // No node may accept a write while another would purge it at once.
  for (const WallSeconds max_cutoff_time : {UINT32_MAX, cutoff_time}) {
    const PurgeResetRequest request{{++epoch, horizon_time, max_cutoff_time}};
    for (const NodeId node : nodes) CO_RETURN_IF_ERROR(co_await call_node(node, request));
  }
  co_return true;
}

Task<Result<RangePurgeState>> PurgeService::fetch_range_state(Token token) {
  const auto metadata = get_metadata();
  RangePurgeState range_state;
  for (const NodeId node : list_replicas(*metadata, metadata->get_schema(), token)) {
    CO_ASSIGN_OR_RETURN(const PurgeState state, co_await fetch_state(node));
    range_state.raise_to(state.get_range_state(token));
  }
  co_return range_state;
}

// A round that probed a replica earlier is refused by it. One that probes it later settles again,
// and so finds the record.
Task<Result<std::vector<ReportedRangeState>>> PurgeService::announce_batch_replay(
    std::span<const Token> tokens) {
  const auto metadata = get_metadata();
  PurgeState merged_state;
  std::map<NodeId, bool> has_answered;
  std::vector<ReportedRangeState> reports;
  for (const Token token : tokens) {
    ReportedRangeState& report = reports.emplace_back();
    bool has_state = false;
    for (const NodeId node : list_replicas(*metadata, metadata->get_schema(), token)) {
      const auto [entry, is_new] = has_answered.emplace(node, false);
      if (is_new && cores_[0].cluster->is_node_up(node)) {
        if (const Result<PurgeState> state =
                co_await fetch_state(node, {.announces_batch_replay = true})) {
          merged_state.merge_from(*state);
          entry->second = true;
        }
      }
      has_state |= entry->second;
      report.has_all_replicas &= entry->second;
    }
    if (!has_state) {
      co_return make_error(ErrorCode::unavailable,
                           "no replica of token {} has supplied its purge state", token);
    }
    report.state = merged_state.get_range_state(token);
    co_await yield_if_needed();
  }
  co_return reports;
}

Task<Result<>> PurgeService::learn_from_peer(NodeId node) {
  CO_ASSIGN_OR_RETURN(PurgeState state, co_await fetch_state(node));
  // The hold of an interrupted restore may be on some replicas only, while the others purge.
  if (!list_learned_holds(get_state(), state, get_metadata()->get_schema()).empty()) {
    // A raise that is being saved takes effect before the hold.
    std::ignore = co_await state_mutex_.acquire();
    const Schema& schema = get_metadata()->get_schema();
    PurgeState horizons(get_state().get_reset());
    collect_horizons_before_holds(get_state(), schema,
                                  list_learned_holds(get_state(), state, schema), horizons);
    state.merge_from(horizons);
  }
  co_return co_await merge_state(std::move(state));
}

Task<Result<PurgeState>> PurgeService::fetch_state(NodeId node, PurgeStateRequest request) {
  CO_ASSIGN_OR_RETURN(std::optional<PurgeState> state, co_await call_node(node, request));
  if (!state || !cores_[0].gate->is_state_known()) {
    co_return make_error(ErrorCode::not_ready, "node {} or this node is recovering its purge state",
                         node);
  }
  co_return std::move(*state);
}

template <typename Request>
Task<Result<typename Request::Response>> PurgeService::call_node(NodeId node, Request request) {
  if (node == get_metadata()->get_local_node_id()) return handle_request(request);
  return rpc_.call(get_metadata()->get_node(node).get_endpoint(), request,
                   get_monotonic_time() + kCallTimeout);
}

Task<Result<PurgeProbeResponse>> PurgeService::handle_request(PurgeProbeRequest request) {
  if (!cores_[0].gate->is_state_known()) {
    co_return make_error(ErrorCode::not_ready, "the node is recovering its purge state");
  }
  if (get_metadata() && get_metadata()->get_topology().transition) {
    co_return make_error(ErrorCode::conflict, "a topology change is in progress");
  }
  co_return PurgeProbeResponse{
      process_id_,
      clock_.get_purge_seconds(),
      cores_[0].gate->get_range_purge_epoch(request.first_token, request.last_token),
      batch_replay_count_,
      floors_.find_installation(subtract_saturating(clock_.get_purge_seconds(), options_.margin,
                                                    kFloorConfirmationMarginCount)),
      std::max(get_state().get_backward_step_time(), backward_steps_.get_backward_step_time())};
}

Task<Result<std::monostate>> PurgeService::handle_request(PurgeRaiseRequest request) {
  co_await initial_learning_.wait();
  PurgeState first_writes(get_state().get_reset());
  if (request.min_write_time > get_state().get_min_write_time() ||
      request.range_state.horizon.time != 0) {
    co_await first_writes_.collect_first_write_times(get_state(), get_metadata()->get_schema(),
                                                     first_writes);
  }
  // A restart may have come with an older disk, which lacks what the round has repaired.
  if (request.process_id != process_id_) {
    co_return make_error(ErrorCode::conflict, "a replica restarted during the purge round");
  }
  if (request.topology_epoch != get_metadata()->get_topology().epoch) {
    co_return make_error(ErrorCode::conflict, "the topology changed during the purge round");
  }
  if (request.range_state.min_replay_time != 0 &&
      request.batch_replay_count.value_or(batch_replay_count_) != batch_replay_count_) {
    co_return make_error(ErrorCode::conflict,
                         "the replay of a logged batch began during the purge round");
  }
  PurgeState addition(get_state().get_reset());
  addition.merge_from(first_writes);
  addition.raise_min_write_time(request.min_write_time);
  addition.raise_range_state(request.first_token, request.last_token, request.range_state);
  CO_RETURN_IF_ERROR(co_await merge_state(std::move(addition)));
  co_return std::monostate();
}

Task<Result<std::optional<PurgeState>>> PurgeService::handle_request(PurgeStateRequest request) {
  if (!cores_[0].gate->is_state_known()) co_return std::nullopt;
  batch_replay_count_ += request.announces_batch_replay;
  // The merge also waits for the raises that were accepted before an announcement.
  if (!request.held_table_ids.empty() || request.announces_batch_replay) {
    const bool records_horizons = !request.held_table_ids.empty() && get_metadata();
    // A raise that is being saved takes effect before the hold.
    if (records_horizons) std::ignore = co_await state_mutex_.acquire();
    PurgeState addition(get_state().get_reset());
    if (records_horizons) {
      collect_horizons_before_holds(get_state(), get_metadata()->get_schema(),
                                    request.held_table_ids, addition);
    }
    for (const TableId id : request.held_table_ids)
      addition.raise_hold_time(id, clock_.get_retention_start_seconds());
    CO_RETURN_IF_ERROR(co_await merge_state(std::move(addition)));
  }
  co_return std::optional(get_state());
}

Task<Result<std::monostate>> PurgeService::handle_request(PurgeResetRequest request) {
  if (!cores_[0].gate->is_state_known()) {
    co_return make_error(ErrorCode::not_ready, "the node is recovering its purge state");
  }
  CO_RETURN_IF_ERROR(co_await merge_state(PurgeState(request.reset)));
  co_await clock_.apply_cutoff_reset();
  co_return std::monostate();
}

Task<Result<PurgeService::Probes>> PurgeService::probe_nodes(std::set<NodeId> nodes,
                                                             PurgeProbeRequest request) {
  std::vector<Task<Result<PurgeProbeResponse>>> calls;
  calls.reserve(nodes.size());
  for (const NodeId node : nodes) calls.push_back(call_node(node, request));
  Probes probes;
  auto node = nodes.begin();
  for (auto& outcome : co_await when_all(std::move(calls))) {
    CO_ASSIGN_OR_RETURN(probes[*node], std::move(outcome));
    const std::pair counts(probes[*node].process_id, probes[*node].batch_replay_count);
    probe_change_count_ += std::exchange(last_probes_[*node], counts) != counts;
    ++node;
  }
  co_return probes;
}

Task<Result<PurgeService::Probes>> PurgeService::probe_replicas(const PurgeRound& round) {
  return probe_nodes(
      list_replicas(*round.metadata, round.metadata->get_schema(), round.first_token),
      {round.first_token, round.last_token});
}

// The slowest clock decides, so one that runs fast cannot make the replicas refuse writes.
WallSeconds PurgeService::choose_cutoff_time(const Probes& probes) {
  WallSeconds slowest_time = clock_.get_purge_seconds();
  for (const auto& [node, probe] : probes) slowest_time = std::min(slowest_time, probe.wall_time);
  return subtract_saturating(slowest_time, options_.margin);
}

Task<Result<>> PurgeService::raise_nodes(const Probes& probes, PurgeRaiseRequest request) {
  std::vector<Task<Result<std::monostate>>> calls;
  calls.reserve(probes.size());
  for (const auto& [node, probe] : probes) {
    request.process_id = probe.process_id;
    request.batch_replay_count = probe.batch_replay_count;
    calls.push_back(call_node(node, request));
  }
  for (auto& outcome : co_await when_all(std::move(calls))) CO_RETURN_IF_ERROR(outcome);
  co_return Result<>();
}

Task<Result<>> PurgeService::raise_replicas(const PurgeRound& round, RangePurgeState range_state) {
  // A replica of a keyspace that is newer than the round would miss its epoch.
  const Schema& schema = get_metadata()->get_schema();
  const bool has_same_replicas =
      std::ranges::all_of(list_replicas(*get_metadata(), schema, round.first_token),
                          [&](NodeId node) { return round.probes.contains(node); });
  if (!has_same_replicas) {
    co_return make_error(ErrorCode::conflict, "the replicas changed during the purge round");
  }
  co_return co_await raise_nodes(round.probes,
                                 {.topology_epoch = round.metadata->get_topology().epoch,
                                  .first_token = round.first_token,
                                  .last_token = round.last_token,
                                  .min_write_time = round.min_write_time,
                                  .range_state = range_state});
}

Task<Result<>> PurgeService::merge_state(PurgeState addition) {
  queued_additions_.merge_from(addition);
  const Semaphore::Permit lock = co_await state_mutex_.acquire();
  PurgeState state = get_state();
  state.merge_from(std::exchange(queued_additions_, {}));
  // An earlier caller may have failed to save it.
  state.merge_from(addition);
  if (state == get_state() && cores_[0].gate->is_state_known()) co_return Result<>();
  CO_RETURN_IF_ERROR(co_await save_record_file(kStateFormat, options_.state_path, state));
  if (state.get_reset() != get_state().get_reset()) {
    process_id_ = get_random()();
    settled_ = {};
  }
  co_await run_on_all_cores([&] {
    const PurgeCore& core = cores_[get_core_id()];
    core.gate->install_state(state);
    return core.coordinator->wait_for_accepted_writes();
  });
  co_return Result<>();
}

// A merge would make a damaged state count as known.
Task<> PurgeService::merge_with_retries(PurgeState addition) {
  while (!cores_[0].gate->is_state_known() || !co_await merge_state(addition)) {
    co_await sleep_for(kRecoveryRetryInterval);
  }
}

Task<> PurgeService::merge_or_defer(PurgeState addition) {
  if (cores_[0].gate->is_state_known() && co_await merge_state(addition)) co_return;
  spawn(merge_with_retries(std::move(addition)));
}

// A horizon relies on this: a write that precedes a tombstone was made at most one margin after the
// tombstone's time. That is false across a backward step, for the writes from before it.
Task<> PurgeService::record_backward_step(Duration purge_offset) {
  const auto last = std::exchange(last_purge_offset_, {{purge_offset, get_state().get_reset()}});
  if (last && purge_offset + cluster::ClockEstimator::kMaxPurgeTimeLead < last->first &&
      get_metadata()->get_schema().next_table_id != Schema().next_table_id) {
    // A later reset limits the time, because it refuses those writes by their epoch.
    PurgeState step(last->second);
    step.raise_backward_step_time(
        cluster::ClockEstimate::compute_unix_time(last->first + options_.margin));
    backward_steps_.merge_from(step);
  }
  backward_steps_.merge_from(PurgeState(get_state().get_reset()));
  if (backward_steps_.get_backward_step_time() > get_state().get_backward_step_time()) {
    co_await merge_or_defer(backward_steps_);
  }
}

// A node that joined during the upgrade has the data of an earlier release without its state file.
Task<> PurgeService::record_untracked_tables() {
  const bool is_final =
      is_feature_enabled(get_metadata()->get_schema(), Feature::first_write_times);
  PurgeState state = get_state();
  // An earlier release may have purged a table until it was empty, or before its hold.
  const TableId table_id_limit = state.get_table_id_limit();
  for (const auto& [keyspace_name, keyspace] : get_metadata()->get_schema().keyspaces) {
    for (const auto& [name, table] : keyspace->tables) {
      if (table->table_id < table_id_limit) state.lower_first_write_time(table->table_id, 0);
    }
  }
  co_await first_writes_.add_untracked_tables(state);
  co_await merge_with_retries(std::move(state));
  if (is_final) co_await write_tracking_marker();
}

Task<> PurgeService::write_tracking_marker() {
  while (!co_await replace_file(get_tracking_marker_path(options_), {})) {
    co_await sleep_for(kRecoveryRetryInterval);
  }
}

Task<Result<>> PurgeService::record_erasure() {
  if (!cores_[0].gate->is_state_known()) {
    co_return make_error(ErrorCode::not_ready, "the node is recovering its purge state");
  }
  PurgeState addition;
  addition.record_erasure();
  co_return co_await merge_state(std::move(addition));
}

Task<> PurgeService::record_permanent_losses(std::vector<PermanentLoss> losses) {
  PurgeState addition;
  for (const PermanentLoss& loss : losses) addition.add_permanent_loss(get_random()(), loss);
  return merge_or_defer(std::move(addition));
}

// Every round that let this node purge a range was also stored by the range's other replicas.
Task<> PurgeService::recover_state() {
  std::set<NodeId> pending_nodes;
  visit_local_ranges(*get_metadata(), [&](Token /*token*/, std::span<const NodeId> replicas) {
    pending_nodes.insert(replicas.begin(), replicas.end());
  });
  PurgeState learned_state;
  while (true) {
    for (const NodeId node : std::set(pending_nodes)) {
      const auto state = co_await call_node(node, PurgeStateRequest());
      if (!state) continue;
      if (*state) learned_state.merge_from(**state);
      pending_nodes.erase(node);
    }
    if (pending_nodes.empty() && co_await merge_state(learned_state)) break;
    co_await sleep_for(kRecoveryRetryInterval);
  }
  log_info("recovered the purge state from the peers");
}

double PurgeService::measure_horizon_age() const {
  const WallSeconds now = get_wall_seconds();
  WallSeconds oldest_time = now;
  visit_local_ranges(*get_metadata(), [&](Token token, std::span<const NodeId> /*replicas*/) {
    oldest_time = std::min(oldest_time, get_state().get_range_state(token).horizon.time);
  });
  return now - oldest_time;
}

}  // namespace widecore::convergence
