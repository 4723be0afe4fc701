#include "simulation/framework/fault_injector.h"

#include "base/logging.h"
#include "storage/log/log_sector.h"
#include "storage/store.h"

namespace widecore::simulation {
namespace {

constexpr double kFaultProbability = 0.6;
constexpr Duration kStartTimeout = 60s;
constexpr Duration kDrainStartDelay = 1ms;

}  // namespace

FaultInjector::FaultInjector(TestCluster& cluster, Workload& workload, const Settings& settings)
    : cluster_(cluster),
      workload_(workload),
      settings_(settings),
      simulation_(cluster.get_simulation()),
      random_(simulation_.get_random()),
      disk_loss_node_(random_.draw_below(cluster.get_node_count())) {}

Result<> FaultInjector::advance_round() {
  ++round_;
  while (!recoveries_.empty() && recoveries_.begin()->first <= round_) {
    recoveries_.extract(recoveries_.begin()).mapped()();
  }
  if (settings_.has_topology_changes()) topology_operator_.continue_operations();
  RETURN_IF_ERROR(restart_exited_nodes());
  if (settings_.has_disk_loss_faults() && (!old_disk_ || random_.draw_bool(0.15))) {
    old_disk_ = cluster_.get_machine(disk_loss_node_).get_disk().take_snapshot();
  }
  if (settings_.fault_kinds.empty() || !random_.draw_bool(kFaultProbability)) return {};
  const FaultKind kind = settings_.fault_kinds[random_.draw_below(settings_.fault_kinds.size())];
  const size_t node =
      is_disk_loss(kind) ? disk_loss_node_ : random_.draw_below(cluster_.get_node_count());
  log_info("round {}: {} of node{}", round_, get_fault_name(kind), node);
  ++fault_count_;
  if (is_disk_loss(kind)) return lose_disk(kind);
  inject_fault(kind, node);
  return {};
}

Result<> FaultInjector::end_all_faults() {
  log_info("ending all faults");
  for (auto& [round, action] : std::exchange(recoveries_, {})) action();
  return restart_exited_nodes();
}

Result<> FaultInjector::restart_exited_nodes() {
  for (size_t node = 0; node < cluster_.get_node_count(); ++node) {
    const std::optional<int> exit_status = cluster_.get_machine(node).get_exit_status();
    if (!exit_status) continue;
    // A node is refused if it has been removed, or if the node that it replaces still seems up.
    if (exit_status != 0 && !has_had_disk_errors_[node] && !settings_.has_topology_changes()) {
      return make_error(ErrorCode::internal, "node{} exited with status {}", node, *exit_status);
    }
    cluster_.start_node(node);
  }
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
      return machine.send_termination_signal();
    case FaultKind::pause:
      machine.pause_process();
      return schedule_recovery([&machine] { machine.resume_process(); });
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
    case FaultKind::rotating_partition:
      return rotate_partitions();
    case FaultKind::schema_change:
      return cluster_.get_client_machine().spawn_task([this] { return workload_.change_schema(); });
    case FaultKind::topology_change:
      return topology_operator_.start_operation();
    case FaultKind::slow_disk:
    case FaultKind::disk_full:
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
  std::vector<std::pair<SimulatedMachine*, SimulatedMachine*>> links;
  if (kind == FaultKind::one_way_partition) links = {{&machine, &peer}};
  if (kind == FaultKind::partition) links = {{&machine, &peer}, {&peer, &machine}};
  if (kind == FaultKind::client_partition) links = {{&machine, &client}, {&client, &machine}};
  for (size_t index = 0; kind == FaultKind::isolation && index < node_count; ++index) {
    if (index == node) continue;
    links.emplace_back(&machine, &cluster_.get_machine(index));
    links.emplace_back(&cluster_.get_machine(index), &machine);
  }
  for (const auto& [source, destination] : links) simulation_.block_link(*source, *destination);
  schedule_recovery([this, links] {
    log_info("healing {} links of {}", links.size(), links.front().first->get_name());
    for (const auto& [source, destination] : links) simulation_.unblock_link(*source, *destination);
  });
}

void FaultInjector::rotate_partitions() {
  for (int64_t step_count = random_.draw_between(2, 5); step_count > 0; --step_count) {
    const size_t node = random_.draw_below(cluster_.get_node_count());
    log_info("delaying the input of node{}", node);
    const Duration window = 4 * (settings_.network.max_latency + settings_.max_disk_latency);
    const auto delay_input = [&](Duration delay) {
      for (size_t source = 0; source < cluster_.get_node_count(); ++source) {
        simulation_.set_link_delay(cluster_.get_machine(source), cluster_.get_machine(node), delay);
      }
    };
    delay_input(6 * window);
    simulation_.run_task(cluster_.get_client_machine(), [&] { workload_.start_burst(window); });
    simulation_.run_for(window);
    delay_input({});
  }
}

void FaultInjector::inject_disk_fault(FaultKind kind, size_t node) {
  SimulatedDisk& disk = cluster_.get_machine(node).get_disk();
  DiskOptions& options = disk.get_options();
  if (kind == FaultKind::slow_disk) options.max_latency = draw_duration(random_, 5ms, 200ms);
  if (kind == FaultKind::disk_full) {
    options.capacity_bytes = disk.get_used_bytes() + random_.draw_below(64_KiB);
  }
  if (kind == FaultKind::io_error) {
    *draw_element(random_, {&options.read_error_probability, &options.write_error_probability,
                            &options.sync_error_probability}) = draw_element(random_, {0.05, 0.5});
  }
  if (kind != FaultKind::slow_disk) has_had_disk_errors_[node] = true;
  schedule_recovery([this, &options, node] {
    log_info("the disk of node{} is healthy", node);
    options = {.sector_bytes = options.sector_bytes, .max_latency = settings_.max_disk_latency};
  });
}

Result<> FaultInjector::lose_disk(FaultKind kind) {
  SimulatedMachine& machine = cluster_.get_machine(disk_loss_node_);
  const bool has_stalled_writes = kind == FaultKind::disk_wipe && random_.draw_bool(0.4);
  if (has_stalled_writes) RETURN_IF_ERROR(start_stalled_writes());
  last_loss_time_ = simulation_.get_elapsed_time();
  if (kind == FaultKind::disk_corruption) {
    has_corrupted_disk_ = true;
    has_had_disk_errors_[disk_loss_node_] = true;
    corrupt_random_byte(machine.get_disk());
    if (random_.draw_bool(0.5)) return {};
  }
  machine.cut_power();
  if (kind == FaultKind::disk_wipe) machine.get_disk().wipe_contents();
  if (has_stalled_writes) {
    cluster_.start_node(disk_loss_node_);
    simulation_.run_for(settings_.request_timeout);
    return {};
  }
  if (kind == FaultKind::disk_rollback) return restart_from_old_disk();
  keep_node_down(disk_loss_node_);
  return {};
}

// A rollback cannot be detected while every witness of the lost writes is unreachable, so the
// cluster is healthy from the node's start to its verification.
Result<> FaultInjector::restart_from_old_disk() {
  SimulatedMachine& machine = cluster_.get_machine(disk_loss_node_);
  const Duration deadline = simulation_.get_elapsed_time() + kStartTimeout;
  RETURN_IF_ERROR(end_all_faults());
  for (bool are_others_serving = false; !are_others_serving;) {
    // A node that was told to drain stops only now.
    RETURN_IF_ERROR(restart_exited_nodes());
    machine.cut_power();
    simulation_.run_for(kDrainStartDelay + 2 * settings_.max_disk_latency);
    are_others_serving = true;
    for (const size_t node : cluster_.list_active_nodes()) {
      are_others_serving &= node == disk_loss_node_ || cluster_.is_serving(node);
    }
    if (simulation_.get_elapsed_time() > deadline) {
      // A joining or leaving node is a witness, but does not serve while another node is down.
      if (settings_.has_topology_changes()) break;
      return make_error(ErrorCode::internal, "a node does not serve after the faults ended");
    }
  }
  machine.get_disk().restore_snapshot(old_disk_);
  cluster_.start_node(disk_loss_node_);
  if (simulation_.run_until([this] { return cluster_.is_verified(disk_loss_node_); },
                            kStartTimeout)) {
    return {};
  }
  // The node may have left the cluster.
  if (settings_.has_topology_changes()) return {};
  return make_error(ErrorCode::internal, "node{} is not verified after a rollback",
                    disk_loss_node_);
}

// Leaves writes that only the node about to lose its disk has synced. The other replicas complete
// them just before the timeout, by when that node may have recovered.
Result<> FaultInjector::start_stalled_writes() {
  RETURN_IF_ERROR(end_all_faults());
  simulation_.run_for(1s);
  const auto set_disk_latency = [this](Duration min_latency, Duration max_latency) {
    for (size_t node = 0; node < cluster_.get_node_count(); ++node) {
      if (node == disk_loss_node_) continue;
      DiskOptions& options = cluster_.get_machine(node).get_disk().get_options();
      options.min_latency = min_latency;
      options.max_latency = max_latency;
    }
  };
  const Duration window = settings_.network.max_latency + settings_.max_disk_latency;
  set_disk_latency(settings_.request_timeout / 2, settings_.request_timeout);
  simulation_.run_task(cluster_.get_client_machine(), [&] { workload_.start_burst(window); });
  simulation_.run_for(5 * window);
  set_disk_latency(DiskOptions().min_latency, settings_.max_disk_latency);
  return {};
}

void FaultInjector::corrupt_random_byte(SimulatedDisk& disk) {
  std::vector<std::string> paths = disk.list_files();
  std::erase_if(paths, [](const std::string& path) { return path.ends_with(".marker"); });
  if (paths.empty()) return;
  const std::string& path = paths[random_.draw_below(paths.size())];
  // Most of a log segment is sectors that were never used: zeros and a checksum.
  const std::string contents = *disk.read_file(path);
  size_t used_size = contents.find_last_not_of('\0') + 1;
  if (path.ends_with(".log")) {
    used_size = contents.size();
    while (used_size >= storage::kLogSectorSize &&
           contents.find_first_not_of('\0', used_size - storage::kLogSectorSize) >=
               used_size - sizeof(uint32_t)) {
      used_size -= storage::kLogSectorSize;
    }
  }
  if (used_size == 0) return;
  const size_t offset = random_.draw_below(used_size);
  log_info("corrupting byte {} of {}", offset, path);
  disk.corrupt_byte(path, offset);
}

}  // namespace widecore::simulation
