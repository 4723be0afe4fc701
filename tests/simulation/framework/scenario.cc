#include "simulation/framework/scenario.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/logging.h"
#include "cluster/cluster_service.h"
#include "simulation/framework/clock_steps.h"
#include "simulation/framework/counter_workload.h"
#include "simulation/framework/fault_injector.h"
#include "simulation/framework/purge_checker.h"
#include "simulation/framework/replica_inspector.h"

namespace widecore::simulation {
namespace {

constexpr Duration kRecoveryTimeout = 120s;
constexpr Duration kRetryInterval = 500ms;
constexpr int kColdKeysPerRound = 3;
constexpr int kBatchesPerRound = 2;
constexpr size_t kMaxSnapshotCount = 2;
constexpr double kSnapshotProbability = 0.01;

class Scenario {
 public:
  Scenario(uint64_t seed, const FaultSelection& faults)
      : simulation_(seed), settings_(draw_settings(simulation_.get_random(), faults)) {}

  ScenarioOutcome run_all_phases() {
    log_info("{}", format_settings(settings_));
    Result<> verdict = run_until_violation();
    // A wrong answer is usually the cause of whatever else was noticed.
    if (!get_verdict()) verdict = get_verdict();
    return {std::move(verdict),
            format_settings(settings_),
            simulation_.get_trace_hash(),
            simulation_.get_elapsed_time(),
            faults_.get_fault_count(),
            workload_.get_statistics(),
            coverage_counts_,
            client_events_};
  }

 private:
  const Result<>& get_verdict() const {
    if (!workload_.get_verdict()) return workload_.get_verdict();
    if (!counters_.get_verdict()) return counters_.get_verdict();
    if (!faults_.get_legacy_key_move().get_verdict())
      return faults_.get_legacy_key_move().get_verdict();
    if (!faults_.get_alias_refresh().get_verdict())
      return faults_.get_alias_refresh().get_verdict();
    return inserts_.get_verdict() ? cold_keys_.get_verdict() : inserts_.get_verdict();
  }

  Result<> run_until_violation() {
    RETURN_IF_ERROR(form_cluster());
    RETURN_IF_ERROR(run_fault_rounds());
    RETURN_IF_ERROR(wait_for_recovery());
    counters_.stop_monitoring();
    RETURN_IF_ERROR(check_convergence());
    RETURN_IF_ERROR(check_liveness());
    RETURN_IF_ERROR(
        retry_until_success("end of all rebuilds", [this] { return check_rebuilds(); }));
    RETURN_IF_ERROR(check_cold_keys());
    if (settings_.has_counters) {
      RETURN_IF_ERROR(
          retry_client_task("counters at ALL", [this] { return counters_.access_all_counters(); }));
    }
    if (settings_.has_inserts()) RETURN_IF_ERROR(check_inserts());
    RETURN_IF_ERROR(retry_until_success(
        "moved legacy keys", [this] { return faults_.get_legacy_key_move().check_moved_rows(); }));
    RETURN_IF_ERROR(retry_until_success(
        "rows of the alias", [this] { return faults_.get_alias_refresh().check_all_rows(); }));
    RETURN_IF_ERROR(retry_until_success("renewal of lost observations", [this] {
      return faults_.get_disk_losses().check_renewed_observations();
    }));
    read_coverage_probes();
    return check_snapshots();
  }

  Result<> retry_until_success(std::string_view goal, const std::function<Result<>()>& attempt) {
    const Duration deadline = simulation_.get_elapsed_time() + kRecoveryTimeout;
    for (Duration interval = 20ms;; interval = std::min(2 * interval, 8 * kRetryInterval)) {
      cluster_.confirm_disks_beside_lost_voters();
      RETURN_IF_ERROR(faults_.get_disk_losses().confirm_disks_beside_lost_observations());
      const Result<> result = attempt();
      RETURN_IF_ERROR(get_verdict());
      if (result) return {};
      if (simulation_.get_elapsed_time() >= deadline) {
        if (faults_.get_disk_losses().wipe_old_disk_without_backlog()) {
          return retry_until_success(goal, attempt);
        }
        return make_error(ErrorCode::internal, "no {} after {} s: {}", goal, kRecoveryTimeout / 1s,
                          result.error().message);
      }
      simulation_.run_for(interval);
    }
  }

  Result<> check_nodes_serve() {
    for (const size_t node : cluster_.list_active_nodes()) {
      if (!cluster_.is_serving(node))
        return make_error(ErrorCode::internal, "node{} does not serve", node);
    }
    return {};
  }

  Result<> form_cluster() {
    set_initial_clock_errors(cluster_, settings_);
    cluster_.start_all_nodes();
    RETURN_IF_ERROR(retry_until_success("cluster", [this] { return check_nodes_serve(); }));
    correct_initial_clock_errors(cluster_, settings_);
    RETURN_IF_ERROR(simulation_.run_task(
        cluster_.get_client_machine(), [this] { return workload_.set_up(cluster_.list_hosts()); }));
    RETURN_IF_ERROR(
        retry_client_task("cold keys at ALL", [this] { return cold_keys_.write_initial_keys(); }));
    if (settings_.has_inserts()) {
      RETURN_IF_ERROR(retry_client_task("table for inserts",
                                        [this] { return inserts_.create_stable_table(); }));
      RETURN_IF_ERROR(retry_until_success("schema agreement", [this] { return check_schema(); }));
    }
    if (settings_.has_counters) {
      RETURN_IF_ERROR(
          retry_client_task("table for counters", [this] { return counters_.create_table(); }));
      RETURN_IF_ERROR(retry_until_success("schema agreement", [this] { return check_schema(); }));
      counters_.start_monitoring();
    }
    cold_keys_.start_monitoring();
    inspector_.emplace(cluster_, settings_);
    // The inspector knows one placement.
    if (!settings_.has_topology_changes()) {
      workload_.on_write_acknowledged = std::bind_front(&Scenario::sample_disks, this);
    }
    return {};
  }

  // Called at the acknowledgement of a write. One that spans a disk loss is always sampled, because
  // it may have counted the lost copy.
  void sample_disks(MonotonicTime write_start_time) {
    const bool spans_disk_loss =
        faults_.get_disk_losses().get_last_loss_time() > write_start_time - kSimulationStartTime;
    if (snapshots_.size() >= kMaxSnapshotCount * (spans_disk_loss ? 2 : 1)) return;
    if (faults_.get_disk_losses().are_disks_complete() &&
        (spans_disk_loss || get_random().draw_bool(kSnapshotProbability))) {
      snapshots_.push_back(inspector_->take_snapshot());
    }
  }

  // Each round injects its fault in the middle of a burst of requests.
  Result<> run_fault_rounds() {
    Random& random = simulation_.get_random();
    for (int round = 0; round < settings_.round_count; ++round) {
      const Burst burst{.window = draw_duration(random, 200us, 20ms),
                        .is_read_repeated = settings_.coalesces_reads};
      simulation_.run_task(cluster_.get_client_machine(), [&] { workload_.start_burst(burst); });
      if (settings_.has_logged_batches)
        inserts_.start_logged_batches(kBatchesPerRound, burst.window);
      if (settings_.has_counters) counters_.start_requests(burst.window);
      simulation_.run_for(Duration(random.draw_below(burst.window.count())));
      RETURN_IF_ERROR(faults_.advance_round());
      cold_keys_.start_writes(kColdKeysPerRound);
      simulation_.run_for(draw_duration(random, 2ms, settings_.max_round_gap));
      if (settings_.has_fast_purging) RETURN_IF_ERROR(purge_checker_.check_replicas());
      RETURN_IF_ERROR(get_verdict());
    }
    return {};
  }

  Result<> wait_for_recovery() {
    RETURN_IF_ERROR(retry_until_success("recovery", [this]() -> Result<> {
      RETURN_IF_ERROR(faults_.end_all_faults());
      // A node that was told to drain while it was paused still serves for a moment.
      simulation_.run_for(10ms);
      if (settings_.has_topology_changes()) RETURN_IF_ERROR(faults_.finish_topology_changes());
      return check_nodes_serve();
    }));
    if (settings_.has_fault(FaultKind::rolling_upgrade)) {
      RETURN_IF_ERROR(retry_until_success("complete upgrade", [this]() -> Result<> {
        RETURN_IF_ERROR(faults_.restart_exited_nodes());
        return faults_.get_rolling_upgrade().finish_upgrade();
      }));
    }
    if (simulation_.run_until(
            [this] { return workload_.get_pending_count() + inserts_.get_pending_count() == 0; },
            kRecoveryTimeout)) {
      return {};
    }
    return make_error(ErrorCode::internal, "a request did not end");
  }

  // No client reads during this check, so read repair cannot help.
  Result<> check_convergence() {
    ClusterContents contents;
    Read read{.replica_count = settings_.replication_factor};
    RETURN_IF_ERROR(retry_until_success("convergence", [&]() -> Result<> {
      RETURN_IF_ERROR(faults_.end_all_faults());
      RETURN_IF_ERROR(check_nodes_serve());
      if (settings_.has_topology_changes()) inspector_.emplace(cluster_, settings_);
      read.start_time = get_time();
      ASSIGN_OR_RETURN(contents, inspector_->read_running_nodes());
      return compare_replicas(contents);
    }));
    read.end_time = get_time();
    for (read.partition = 0; read.partition < settings_.partition_count; ++read.partition) {
      read.observations = contents[read.partition].front();
      RETURN_IF_ERROR(history_.record_read(read));
    }
    return {};
  }

  static Result<> compare_replicas(const ClusterContents& contents) {
    for (size_t partition = 0; partition < contents.size(); ++partition) {
      const ReplicaCells& first = contents[partition].front();
      for (const ReplicaCells& other : contents[partition]) {
        const auto [left, right] = std::ranges::mismatch(first, other);
        if (left == first.end()) continue;
        std::vector<std::string> states;
        for (const ReplicaCells& replica : contents[partition]) {
          const Observation& cell = replica[left->cell];
          states.push_back(cell.writer    ? fmt::format("write {}", *cell.writer)
                           : cell.is_live ? "live"
                                          : "absent");
        }
        return make_error(ErrorCode::internal, "the replicas of cell {} of partition {} have: {}",
                          left->cell, partition, fmt::join(states, ", "));
      }
    }
    return {};
  }

  Result<> check_schema() {
    RETURN_IF_ERROR(check_nodes_serve());
    std::optional<Uuid> version;
    for (const size_t node : cluster_.list_active_nodes()) {
      const Schema schema = simulation_.run_task(cluster_.get_machine(node), [&] {
        return cluster_.get_node(node).get_services().cluster->get_metadata()->get_schema();
      });
      if (version.value_or(schema.version) != schema.version) {
        return make_error(ErrorCode::internal, "node{} has another schema than node0", node);
      }
      version = schema.version;
      const auto keyspace = schema.keyspaces.find(kKeyspace);
      for (const auto& [name, exists] : workload_.get_expected_tables()) {
        if (keyspace != schema.keyspaces.end() && keyspace->second->tables.contains(name) == exists)
          continue;
        return make_error(ErrorCode::internal, "table {} {} on node{}", name,
                          exists ? "is missing" : "exists", node);
      }
    }
    return {};
  }

  Result<> retry_client_task(std::string_view goal, const std::function<Task<bool>()>& task) {
    return retry_until_success(goal, [&]() -> Result<> {
      if (simulation_.run_task(cluster_.get_client_machine(), task)) return {};
      return make_error(ErrorCode::internal, "a request failed");
    });
  }

  // A schema change may time out under faults, but not for ever after them.
  Result<> check_liveness() {
    RETURN_IF_ERROR(
        retry_client_task("schema change", [this] { return workload_.change_schema(); }));
    RETURN_IF_ERROR(retry_until_success("schema agreement", [this] { return check_schema(); }));
    const auto access_all = [this] {
      return workload_.access_all_partitions(ConsistencyLevel::all);
    };
    const Result<> result = retry_client_task("successful requests at ALL", access_all);
    const NetworkOptions& network = settings_.network;
    if (result || !get_verdict() || network.spike_probability < 0.1 ||
        2 * network.max_spike < settings_.request_timeout) {
      return result;
    }
    // Frequent spikes in one round trip can exceed `request_timeout`, so a correct cluster can fail
    // every attempt. Without spikes, it must pass the first.
    simulation_.set_network_options({.max_latency = network.max_latency});
    simulation_.run_for(settings_.request_timeout);
    const bool has_succeeded = simulation_.run_task(cluster_.get_client_machine(), access_all);
    simulation_.set_network_options(network);
    RETURN_IF_ERROR(get_verdict());
    return has_succeeded ? Result<>() : result;
  }

  Result<> check_rebuilds() {
    // A decommission that waited for a cancelled transition may start after wait_for_recovery().
    if (settings_.has_topology_changes()) RETURN_IF_ERROR(faults_.finish_topology_changes());
    for (const size_t node : cluster_.list_active_nodes()) {
      if (!cluster_.has_recovered(node))
        return make_error(ErrorCode::internal, "node{} is recovering", node);
    }
    return {};
  }

  Result<> check_cold_keys() {
    return retry_until_success("cold keys on all replicas", [this]() -> Result<> {
      RETURN_IF_ERROR(check_rebuilds());
      RETURN_IF_ERROR(cold_keys_.check_all_replicas());
      return check_rebuilds();  // The reads may have found corruption.
    });
  }

  Result<> check_inserts() {
    return retry_until_success("complete batches", [this] {
      return simulation_.run_task(cluster_.get_client_machine(),
                                  [this] { return inserts_.check_all_tables(); });
    });
  }

  void read_coverage_probes() {
    for (size_t index = 0; index < kCoverageProbes.size(); ++index) {
      const CoverageProbe& probe = kCoverageProbes[index];
      MetricLabels labels;
      if (!probe.protocol_label.empty()) labels.emplace_back("protocol", probe.protocol_label);
      for (const size_t node : cluster_.list_active_nodes()) {
        coverage_counts_[index] +=
            static_cast<uint64_t>(cluster_.read_metric(node, probe.metric_name, labels));
      }
    }
  }

  Result<> check_snapshots() {
    for (const ClusterSnapshot& snapshot : snapshots_) {
      ASSIGN_OR_RETURN(const ClusterContents contents, inspector_->read_snapshot(snapshot));
      for (int partition = 0; partition < settings_.partition_count; ++partition) {
        RETURN_IF_ERROR(history_.check_durability(partition, snapshot.time, contents[partition]));
      }
    }
    return {};
  }

  MonotonicTime get_time() const { return kSimulationStartTime + simulation_.get_elapsed_time(); }

  Simulation simulation_;
  const Settings settings_;
  History history_{{settings_.partition_count, settings_.replication_factor,
                    settings_.max_clock_skew,
                    settings_.has_disk_loss_faults() || settings_.has_topology_changes()}};
  SimulatedCluster cluster_{simulation_, settings_};
  // Abandoned with the client process, because its sessions are never closed.
  Workload& workload_ = *new Workload(settings_, history_);
  ColdKeyWorkload cold_keys_{cluster_, settings_};
  CounterWorkload counters_{cluster_, settings_};
  ClientEventCounts client_events_;
  InsertWorkload inserts_{cluster_, settings_, client_events_};
  FaultInjector faults_{cluster_, workload_, cold_keys_, inserts_, settings_, client_events_};
  PurgeChecker purge_checker_{cluster_, settings_};
  std::optional<ReplicaInspector> inspector_;
  std::vector<ClusterSnapshot> snapshots_;
  decltype(ScenarioOutcome::coverage_counts) coverage_counts_{};
};

}  // namespace

ScenarioOutcome run_scenario(uint64_t seed, const FaultSelection& faults) {
  return Scenario(seed, faults).run_all_phases();
}

}  // namespace widecore::simulation
