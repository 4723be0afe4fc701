#include "simulation/framework/fault_injector.h"

#include "base/logging.h"
#include "runtime/process.h"
#include "simulation/framework/cancelled_replacement.h"
#include "simulation/framework/clock_steps.h"
#include "simulation/framework/exit_messages.h"
#include "simulation/framework/long_outages.h"
#include "simulation/framework/node_suspension.h"
#include "simulation/framework/replica_divergence.h"
#include "storage/store.h"

namespace widecore::simulation {
namespace {

constexpr double kFaultProbability = 0.6;
// A partition is hot after a window of this length in which it was sampled.
constexpr Duration kHotKeyWindow = 250ms;
constexpr Duration kMaxWriteInterval = 400ms;
constexpr int kKeysPerInterval = 2;

// One fault of these kinds takes about as long as all other rounds of a seed.
int get_max_count_per_seed(FaultKind kind) {
  using enum FaultKind;
  if (kind == batch_outage || kind == cancelled_replacement || kind == legacy_key_move) return 1;
  if (kind == clock_step || kind == large_partition_copy) return 2;
  if (kind == suspension || kind == write_overload || kind == disk_exhaustion || kind == disk_clone)
    return 3;
  if (kind == alias_refresh) return 4;
  return kind == table_change ? 6 : std::numeric_limits<int>::max();
}

// A node is refused if it has been removed, or if the node that it replaces still seems up. It
// learns of its removal from its peers, or from its stored metadata when it starts again.
bool is_topology_refusal(std::string_view exit_message) {
  return exit_message.contains("this node has been removed from the cluster") ||
         exit_message.contains("belongs to no member of its cluster: the node has been removed") ||
         exit_message.contains("it has been removed; start it with") ||
         exit_message.contains("the node to replace is up");
}

}  // namespace

FaultInjector::FaultInjector(SimulatedCluster& cluster, Workload& workload,
                             ColdKeyWorkload& cold_keys, InsertWorkload& inserts,
                             const Settings& settings, ClientEventCounts& events)
    : cluster_(cluster),
      workload_(workload),
      cold_keys_(cold_keys),
      inserts_(inserts),
      settings_(settings),
      simulation_(cluster.get_simulation()),
      random_(simulation_.get_random()),
      table_changer_(*this, cluster, inserts, settings, events) {
  record_exit_messages();
}

Result<> FaultInjector::advance_round() {
  ++round_;
  while (!recoveries_.empty() && recoveries_.begin()->first <= round_) {
    recoveries_.extract(recoveries_.begin()).mapped()();
  }
  if (settings_.has_topology_changes()) topology_operator_.continue_operations();
  RETURN_IF_ERROR(restart_exited_nodes());
  RETURN_IF_ERROR(rolling_upgrade_.check_feature_levels());
  disk_losses_.refresh_old_disks();
  if (settings_.fault_kinds.empty() || !random_.draw_bool(kFaultProbability)) return {};
  const FaultKind kind = settings_.fault_kinds[random_.draw_below(settings_.fault_kinds.size())];
  if (++counts_by_kind_[kind] > get_max_count_per_seed(kind)) return {};
  ++fault_count_;
  if (kind == FaultKind::clock_step) {
    log_info("round {}: clock_step", round_);
    const auto is_idle = [&] { return inserts_.get_pending_count() == 0; };
    if (!simulation_.run_until(is_idle, 10 * settings_.request_timeout)) return {};
    return step_clocks(*this, cluster_, settings_);
  }
  if (kind == FaultKind::legacy_key_move) return legacy_key_move_.run_move();
  if (kind == FaultKind::alias_refresh) return alias_refresh_.run_steps();
  if (kind == FaultKind::address_change && random_.draw_bool(0.1))
    return addresses_.start_stranger();
  if (kind == FaultKind::address_reuse) return addresses_.reuse_address();
  if (kind == FaultKind::cancelled_replacement)
    return cancel_replacement(*this, cluster_, settings_);
  if (is_disk_loss(kind) || kind == FaultKind::replica_divergence ||
      kind == FaultKind::large_partition_copy || kind == FaultKind::suspension ||
      kind == FaultKind::table_change || kind == FaultKind::disk_exhaustion ||
      kind == FaultKind::batch_outage) {
    log_info("round {}: {}", round_, get_fault_name(kind));
    if (kind == FaultKind::table_change) return table_changer_.inject_change();
    if (kind == FaultKind::disk_exhaustion) return exhaust_disk();
    if (is_disk_loss(kind)) return disk_losses_.inject_loss(kind);
    if (random_.draw_bool(0.7)) RETURN_IF_ERROR(end_all_faults());
    if (kind == FaultKind::suspension) return suspend_node(*this, cluster_, settings_);
    if (kind == FaultKind::batch_outage) stop_nodes_during_batches(cluster_, inserts_, settings_);
    if (kind == FaultKind::replica_divergence) diverge_replicas(*this, cluster_, settings_);
    if (kind == FaultKind::large_partition_copy) copy_large_partition(*this, cluster_, settings_);
    return {};
  }
  const size_t node = random_.draw_below(cluster_.get_node_count());
  log_info("round {}: {} of node{}", round_, get_fault_name(kind), node);
  inject_fault(kind, node);
  return {};
}

Result<> FaultInjector::end_all_faults() {
  log_info("ending all faults");
  for (auto& [round, action] : std::exchange(recoveries_, {})) action();
  return restart_exited_nodes();
}

void FaultInjector::record_disk_fault(size_t node) {
  allow_failure_exit(node);
  last_disk_fault_times_[node] = simulation_.get_elapsed_time();
}

Result<> FaultInjector::restart_exited_nodes() {
  cluster_.confirm_disks_beside_lost_voters();
  RETURN_IF_ERROR(get_disk_losses().confirm_disks_beside_lost_observations());
  for (size_t node = 0; node < cluster_.get_node_count(); ++node) {
    const std::optional<int> exit_status = cluster_.get_machine(node).get_exit_status();
    if (!exit_status) {
      // A superseded node must stop before it has verified its disk.
      if (cluster_.is_verified(node)) {
        superseded_nodes_.erase(node);
        restored_nodes_.erase(node);
      }
      continue;
    }
    if (exit_status == kReexecutionExitStatus && restored_nodes_.erase(node) != 0) {
      cluster_.start_node(node);  // As main() does.
      continue;
    }
    const std::string message =
        exit_status == EXIT_FAILURE ? get_exit_message(cluster_.get_machine(node)) : "";
    const bool is_superseded =
        superseded_nodes_.contains(node) && message.contains("another process has started as");
    if (is_superseded) superseded_nodes_.erase(node);
    // A node may leave while it is cloned. Its copy may then refuse to start for either reason.
    const bool is_copy_of_former_member = cloned_nodes_.contains(node) &&
                                          cluster_.is_non_member(node) &&
                                          !cluster_.list_removed_ids(node).empty() &&
                                          message.contains("is a copy of its data directory");
    const bool is_refused = settings_.has_topology_changes() &&
                            (is_topology_refusal(message) || is_copy_of_former_member);
    if (exit_status != 0 && !nodes_with_disk_errors_.contains(node) && !is_refused &&
        !is_superseded) {
      return make_error(ErrorCode::internal, "node{} exited with status {}: {}", node, *exit_status,
                        message);
    }
    cluster_.start_node(node);
  }
  cluster_.force_takeovers_beside_stopped_nodes();
  // No disk is restored from a copy while a node is lost, so the confirmation is true.
  if (!settings_.has_disk_loss_faults() || topology_operator_.is_node_loss_pending()) {
    cluster_.confirm_disks_beside_lost_nodes();
  }
  return {};
}

void FaultInjector::run_burst(const Burst& burst) {
  simulation_.run_task(cluster_.get_client_machine(), [&] { workload_.start_burst(burst); });
  simulation_.run_for(burst.window);
}

Result<> FaultInjector::write_cold_keys_until(Duration timeout,
                                              const std::function<bool()>& is_done) {
  const Duration deadline = simulation_.get_elapsed_time() + timeout;
  do {
    cold_keys_.start_writes(kKeysPerInterval);
    simulation_.run_for(draw_duration(random_, 20ms, kMaxWriteInterval));
    topology_operator_.continue_operations();
    RETURN_IF_ERROR(restart_exited_nodes());
  } while (!is_done() && simulation_.get_elapsed_time() < deadline);
  return {};
}

void FaultInjector::schedule_recovery(std::function<void()> action) {
  recoveries_.emplace(round_ + draw_element(random_, {1, 1, 2, 3, 5, 9}), std::move(action));
}

void FaultInjector::keep_node_down(size_t node) {
  if (random_.draw_bool(0.25)) return cluster_.start_node(node);
  schedule_recovery([this, node] {
    log_info("starting node{}", node);
    cluster_.start_node(node);
  });
}

void FaultInjector::inject_fault(FaultKind kind, size_t node) {
  SimulatedMachine& machine = cluster_.get_machine(node);
  switch (kind) {
    case FaultKind::kill:
      machine.kill_process();
      return keep_node_down(node);
    case FaultKind::power_loss:
      machine.cut_power();
      return keep_node_down(node);
    case FaultKind::cluster_power_loss:
      if (random_.draw_bool(0.5)) return;
      for (size_t index = 0; index < cluster_.get_node_count(); ++index) {
        cluster_.get_machine(index).cut_power();
      }
      cluster_.start_all_nodes();
      return;
    case FaultKind::drain:
      return cluster_.terminate_node(node);
    case FaultKind::pause:
      return pause_node(machine);
    case FaultKind::clock_skew: {
      const int64_t max_skew_ns = settings_.max_clock_skew.count();
      machine.set_clock_skew(Duration(random_.draw_between(-max_skew_ns, max_skew_ns)));
      return;
    }
    case FaultKind::flush:
    case FaultKind::compaction:
      return cluster_.spawn_on_cores(node, [kind](server::CoreServices& services) -> Task<> {
        storage::Store& store = *services.store;
        const Result<> result = co_await (kind == FaultKind::flush ? store.flush_memtables()
                                                                   : store.compact_sstables());
        if (!result) log_info("{} failed: {}", get_fault_name(kind), result.error().message);
      });
    case FaultKind::cache_eviction:
      for (const size_t index : cluster_.list_active_nodes()) cluster_.evict_cached_rows(index);
      return;
    case FaultKind::rotating_partition:
      return rotate_partitions();
    case FaultKind::hot_partition:
      return load_hot_partition();
    case FaultKind::write_overload:
      return overload_writes(node);
    case FaultKind::schema_change:
      return cluster_.get_client_machine().spawn_task(
          [this]() -> Task<> { co_await workload_.change_schema(); });
    case FaultKind::rolling_upgrade:
      return rolling_upgrade_.upgrade_nodes();
    case FaultKind::address_change:
      return addresses_.change_addresses();
    case FaultKind::topology_change:
      return topology_operator_.start_operation(disk_losses_.can_affect_other_nodes());
    case FaultKind::slow_disk:
    case FaultKind::disk_full:
    case FaultKind::disk_exhaustion:
    case FaultKind::io_error:
      return inject_disk_fault(kind, node);
    default:
      return inject_network_fault(kind, node);
  }
}

void FaultInjector::inject_network_fault(FaultKind kind, size_t node) {
  const size_t node_count = cluster_.get_node_count();
  SimulatedMachine& machine = cluster_.get_machine(node);
  SimulatedMachine& peer =
      cluster_.get_machine((node + random_.draw_between(1, node_count - 1)) % node_count);
  SimulatedMachine& client = cluster_.get_client_machine();
  if (kind == FaultKind::connection_reset) {
    return simulation_.reset_connections(machine, random_.draw_bool(0.8) ? peer : client);
  }
  if (kind == FaultKind::link_delay) {
    simulation_.set_link_delay(machine, peer, draw_duration(random_, 1ms, 1s));
    return schedule_recovery([&, this] { simulation_.set_link_delay(machine, peer, {}); });
  }
  if (kind == FaultKind::isolation) return separate_nodes({node});
  std::vector<Link> links;
  if (kind == FaultKind::one_way_partition) links = {{&machine, &peer}};
  if (kind == FaultKind::partition) links = {{&machine, &peer}, {&peer, &machine}};
  if (kind == FaultKind::client_partition) links = {{&machine, &client}, {&client, &machine}};
  // Requests that keep arriving meet a congested connection.
  if (kind == FaultKind::client_partition && round_ % 3 == 0) links.pop_back();
  block_links(links);
}

void FaultInjector::separate_nodes(const std::vector<size_t>& nodes) {
  std::vector<Link> links;
  for (size_t other = 0; other < cluster_.get_node_count(); ++other) {
    if (std::ranges::count(nodes, other) > 0) continue;
    for (const size_t node : nodes) {
      links.emplace_back(&cluster_.get_machine(node), &cluster_.get_machine(other));
      links.emplace_back(&cluster_.get_machine(other), &cluster_.get_machine(node));
    }
  }
  block_links(links);
}

void FaultInjector::block_links(const std::vector<Link>& links) {
  for (const auto& [source, destination] : links) simulation_.block_link(*source, *destination);
  schedule_recovery([this, links] {
    log_info("healing {} links of {}", links.size(), links.front().first->get_name());
    for (const auto& [source, destination] : links) simulation_.unblock_link(*source, *destination);
  });
}

void FaultInjector::pause_node(SimulatedMachine& machine) {
  const uint32_t core_count = machine.get_options().core_count;
  if (core_count > 1 && random_.draw_bool(0.5)) {
    const auto core = static_cast<CoreId>(random_.draw_below(core_count));
    log_info("pausing only core {} of {}", core, machine.get_name());
    machine.pause_core(core);
  } else {
    machine.pause_process();
  }
  schedule_recovery([&machine] { machine.resume_process(); });
}

void FaultInjector::rotate_partitions() {
  for (int64_t step_count = random_.draw_between(2, 5); step_count > 0; --step_count) {
    const size_t node = random_.draw_below(cluster_.get_node_count());
    log_info("delaying the input of node{}", node);
    const Duration window = 4 * settings_.get_operation_latency();
    const auto delay_input = [&](Duration delay) {
      for (size_t source = 0; source < cluster_.get_node_count(); ++source) {
        simulation_.set_link_delay(cluster_.get_machine(source), cluster_.get_machine(node), delay);
      }
    };
    delay_input(6 * window);
    run_burst({window});
    delay_input({});
  }
}

void FaultInjector::load_hot_partition() {
  const Burst burst{.window = 2 * settings_.get_operation_latency(),
                    .write_fraction = 0.25,
                    .partition = random_.draw_below(settings_.partition_count),
                    .is_read_repeated = true};
  run_burst(burst);
  simulation_.run_for(kHotKeyWindow);
  for (int count = 0; count < 2; ++count) run_burst(burst);
}

void FaultInjector::overload_writes(size_t node) {
  if (random_.draw_bool(0.35)) {
    for (const size_t index : cluster_.list_active_nodes()) {
      inject_disk_fault(FaultKind::slow_disk, index);
      cluster_.get_machine(index).get_disk().get_options().max_latency = settings_.request_timeout;
    }
    if (random_.draw_bool(0.65)) {
      inserts_.start_hot_partition_writes(node);
    } else {
      inserts_.start_write_flood(node);
    }
    return simulation_.run_for(settings_.request_timeout);
  }
  if (random_.draw_bool(0.5)) inject_disk_fault(FaultKind::slow_disk, inserts_.draw_node());
  inserts_.start_large_writes(node);
}

// Service is promised only while all other nodes are healthy and are a quorum of each range.
Result<> FaultInjector::exhaust_disk() {
  if (settings_.has_topology_changes() || !disk_losses_.are_disks_complete() ||
      random_.draw_bool(0.5)) {
    const size_t node = inserts_.draw_node();
    log_info("the disk of node{} has no free byte", node);
    inject_disk_fault(FaultKind::disk_exhaustion, node);
    return {};
  }
  RETURN_IF_ERROR(disk_losses_.settle_cluster());
  return restart_nodes_beside_full_disk(*this, cluster_, inserts_, settings_);
}

void FaultInjector::inject_disk_fault(FaultKind kind, size_t node) {
  SimulatedDisk& disk = cluster_.get_machine(node).get_disk();
  DiskOptions& options = disk.get_options();
  if (kind == FaultKind::slow_disk) options.max_latency = draw_duration(random_, 5ms, 200ms);
  if (kind == FaultKind::disk_full) {
    options.capacity_bytes = disk.get_used_bytes() + random_.draw_below(64_KiB);
  }
  if (kind == FaultKind::disk_exhaustion) {
    // With 0, another program takes all space that the node frees.
    options.capacity_bytes = random_.draw_bool(0.5) ? disk.get_used_bytes() : 0;
  }
  if (kind == FaultKind::io_error) {
    *draw_element(random_, {&options.read_error_probability, &options.write_error_probability,
                            &options.sync_error_probability}) = draw_element(random_, {0.05, 0.5});
  }
  if (kind != FaultKind::slow_disk) record_disk_fault(node);
  schedule_recovery([this, &options, node] {
    log_info("the disk of node{} is healthy", node);
    options = {.sector_bytes = options.sector_bytes,
               .device = options.device,
               .max_latency = settings_.max_disk_latency};
  });
}

}  // namespace widecore::simulation
