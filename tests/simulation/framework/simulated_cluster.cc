#include "simulation/framework/simulated_cluster.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <numeric>
#include <ranges>

#include "base/logging.h"
#include "cluster/membership/start_progress.h"
#include "convergence/recovery/recovery_service.h"
#include "runtime/core/core.h"
#include "storage/store.h"

namespace widecore::simulation {
namespace {

// Until then, a restarted node may still be verified with a waiver.
constexpr Duration kConfirmationDelay = 10s;
constexpr size_t kSeedNodeCount = 3;

}  // namespace

SimulatedCluster::SimulatedCluster(Simulation& simulation, const Settings& settings)
    : simulation_(simulation),
      settings_(settings),
      client_machine_(
          simulation.add_machine({.name = "client", .address = make_ipv4_address(10, 0, 1, 1)})) {
  simulation.set_network_options(settings.network);
  for (const uint32_t core_count : settings.core_counts) add_machine(core_count);
  if (settings.has_fault(FaultKind::rolling_upgrade)) {
    for (Member& member : members_) member.max_feature_level = settings.earlier_feature_level;
  }
  client_machine_.start_process();
}

MachineOptions SimulatedCluster::make_machine_options(std::string name, IpAddress address,
                                                      uint32_t core_count) const {
  std::shared_ptr<SimulatedDevice> device;
  if (const double rate = settings_.disk_operations_per_second; rate != 0) {
    device = std::make_shared<SimulatedDevice>(SimulatedDevice{rate, rate * 32_KiB});
  }
  return {
      .name = std::move(name),
      .address = address,
      .core_count = core_count,
      .memory_bytes_per_core = settings_.memory_bytes_per_core,
      .disk = {.device = std::move(device), .max_latency = settings_.max_disk_latency},
      .task_cost = settings_.task_cost,
  };
}

void SimulatedCluster::add_machine(uint32_t core_count) {
  const size_t index = members_.size();
  members_.push_back({&simulation_.add_machine(make_machine_options(
      fmt::format("node{}", index), make_ipv4_address(10, 0, 2, index), core_count))});
  // Below the latest feature level, no fingerprint identifies a member that has lost its disk.
  if (settings_.has_address_faults() || settings_.has_fault(FaultKind::rolling_upgrade))
    members_[index].host_id = generate_uuid(simulation_.get_random());
}

size_t SimulatedCluster::declare_node() {
  const size_t index = members_.size();
  log_info("adding node{}", index);
  add_machine(simulation_.get_random().draw_between(1, 2));
  for (const size_t isolated_node : isolated_nodes_) isolate_node(isolated_node);
  return index;
}

size_t SimulatedCluster::add_node(std::optional<size_t> replaced_node) {
  const size_t index = declare_node();
  members_[index].replaced_node = replaced_node;
  start_node(index);
  return index;
}

size_t SimulatedCluster::add_node_at(SimulatedMachine& address_owner, bool has_configured_host_id) {
  const size_t index = declare_node();
  if (!has_configured_host_id) members_[index].host_id.reset();
  simulation_.swap_addresses(get_machine(index), address_owner);
  start_node(index);
  return index;
}

SimulatedMachine& SimulatedCluster::add_spare_machine(size_t index) {
  const size_t number = spare_machine_count_++;
  MachineOptions options = make_machine_options(
      fmt::format("spare{}", number), make_ipv4_address(10, 1, number >> 8, number & 0xff),
      get_machine(index).get_options().core_count);
  options.disk.sector_bytes = get_machine(index).get_disk().get_options().sector_bytes;
  return simulation_.add_machine(std::move(options));
}

void SimulatedCluster::replace_machine(size_t index, SimulatedMachine& machine) {
  simulation_.swap_names(get_machine(index), machine);
  members_[index].machine = &machine;
  members_[index].node = nullptr;
}

void SimulatedCluster::start_copy(size_t index, SimulatedMachine& machine) {
  start_untracked_process(index, machine, members_[index].host_id);
}

void SimulatedCluster::start_stranger(size_t index, SimulatedMachine& machine) {
  start_untracked_process(index, machine, std::nullopt);
}

void SimulatedCluster::start_untracked_process(size_t index, SimulatedMachine& machine,
                                               std::optional<Uuid> host_id) {
  server::Configuration configuration = make_configuration(index);
  configuration.host_id = host_id;
  configuration.listen_address = machine.get_address();
  machine.start_process([configuration]() -> Task<> {
    server::Node node(configuration);
    co_await node.run_until_terminated();
  });
}

bool SimulatedCluster::is_same_node(const cluster::NodeInfo& node, size_t index) const {
  const Member& member = members_[index];
  if (member.host_id) return node.host_id == member.host_id;
  return node.address.ip == member.machine->get_address() &&
         std::ranges::count(members_, std::optional(node.host_id), &Member::host_id) == 0;
}

void SimulatedCluster::retire_node(size_t index) {
  if (std::exchange(members_[index].is_retired, true)) return;
  log_info("retiring node{}", index);
  get_machine(index).cut_power();
}

std::vector<size_t> SimulatedCluster::list_active_nodes() const {
  std::vector<size_t> indexes;
  for (size_t index = 0; index < members_.size(); ++index) {
    if (is_active(index)) indexes.push_back(index);
  }
  return indexes;
}

std::vector<std::string> SimulatedCluster::list_hosts() const {
  std::vector<std::string> hosts;
  hosts.reserve(members_.size());
  for (const Member& member : members_) hosts.push_back(member.machine->get_name());
  return hosts;
}

server::Configuration SimulatedCluster::make_configuration(size_t index) const {
  server::Configuration configuration;
  configuration.data_directory = kDataDirectory;
  configuration.seeds = list_hosts();
  if (const std::optional<size_t> replaced_node = members_[index].replaced_node) {
    const std::optional<Uuid>& host_id = members_[*replaced_node].host_id;
    configuration.replace_address =
        host_id ? format_uuid(*host_id) : configuration.seeds[*replaced_node];
  }
  configuration.seeds.resize(std::min(kSeedNodeCount, members_.size()));
  configuration.listen_address = members_[index].machine->get_address();
  configuration.host_id = members_[index].host_id;
  configuration.storage_memory_percent = settings_.storage_memory_percent;
  configuration.sharding_ignore_msb = settings_.sharding_ignore_msb;
  configuration.replica_groupings = settings_.replica_groupings;
  configuration.tracked_reads = settings_.uses_tracked_reads;
  if (settings_.coalesces_reads) configuration.hot_key_rate = 0;
  configuration.read_timeout_ms = configuration.write_timeout_ms =
      std::chrono::floor<std::chrono::milliseconds>(settings_.request_timeout);
  if (settings_.drops_backlogs && index % 2 == 0) configuration.max_backlog_size = {0};
  if (settings_.has_constant_repair) configuration.repair_interval_s = 2s;
  if (settings_.has_fast_purging) {
    configuration.purge_margin_s =
        1s + std::chrono::ceil<std::chrono::seconds>(2 * settings_.max_clock_skew);
  }
  return configuration;
}

void SimulatedCluster::start_node(size_t index) {
  Member& member = members_[index];
  if (member.machine->is_running() || member.is_retired) return;
  member.node = nullptr;
  member.cluster_problems->clear();
  member.is_terminating = false;
  member.start_time = simulation_.get_elapsed_time();
  // No cluster exists at the first start of the lowest seed, so tests need not wait for one.
  std::optional<Duration> founding_delay;
  if (index == 0 && !std::exchange(has_founder_started_, true) && members_.size() > 1) {
    founding_delay = Duration::zero();
  }
  member.machine->start_process(
      [this, &member, founding_delay, configuration = make_configuration(index)]() -> Task<> {
        if (settings_.is_batching) {
          co_await run_on_all_cores([] { get_current_core().set_min_batching_factor(1); });
        }
        server::Node node(configuration, founding_delay, member.max_feature_level);
        member.node = &node;
        member.first_core = &node.get_services();
        co_await node.run_until_terminated();
      });
}

void SimulatedCluster::start_all_nodes() {
  for (size_t index = 0; index < members_.size(); ++index) start_node(index);
}

void SimulatedCluster::force_takeovers_beside_stopped_nodes() {
  const auto is_stopped_member = [this](size_t index) {
    return !get_machine(index).is_running() && !is_non_member(index);
  };
  if (std::ranges::none_of(std::views::iota(size_t{0}, members_.size()), is_stopped_member)) return;
  for (size_t index = 0; index < members_.size(); ++index) force_takeover(index);
}

void SimulatedCluster::force_takeover(size_t index, std::string_view reason_prefix) {
  const Member& member = members_[index];
  if (member.machine->is_running() && member.node != nullptr && member.first_core->cluster) {
    cluster::StartProgress& progress = member.first_core->cluster->get_start_progress();
    if (progress.get_wait_reason().starts_with(reason_prefix)) progress.force_takeover();
  }
}

void SimulatedCluster::confirm_disks_beside_lost_nodes() {
  const auto is_lost = [this](const cluster::NodeInfo& node) {
    const auto is_retired = [&](size_t index) {
      return !is_active(index) && is_same_node(node, index);
    };
    return node.state == cluster::MemberState::removing ||
           (node.is_participant() &&
            std::ranges::any_of(std::views::iota(size_t{0}, members_.size()), is_retired));
  };
  for (const size_t index : list_active_nodes()) {
    const server::CoreServices* services = find_started_services(index);
    if (services == nullptr ||
        simulation_.get_elapsed_time() < members_[index].start_time + kConfirmationDelay ||
        std::ranges::none_of(services->cluster->get_metadata()->get_nodes(), is_lost)) {
      continue;
    }
    get_machine(index).spawn_task([services]() -> Task<> {
      services->cluster->confirm_disk();
      services->recovery->trust_disk();
      co_return;
    });
  }
}

void SimulatedCluster::terminate_node(size_t index) {
  members_[index].is_terminating = true;
  get_machine(index).send_termination_signal();
}

void SimulatedCluster::confirm_disks_beside_lost_voters() {
  std::vector<size_t> lost_nodes;
  std::map<size_t, std::string> problems_by_node;
  for (size_t index = 0; index < members_.size(); ++index) {
    const Member& member = members_[index];
    bool is_lost = member.is_retired;
    if (member.machine->is_running() && member.node != nullptr && member.first_core->cluster) {
      cluster::ClusterService& service = *member.first_core->cluster;
      is_lost = service.get_known_topology() == nullptr;
      if (is_lost) {
        is_lost = service.get_start_progress().get_wait_reason().contains("to become a member");
      } else {
        member.machine->spawn_task([&service, problems = member.cluster_problems]() -> Task<> {
          *problems = fmt::format("{} {}", fmt::join(service.list_problems(), " "),
                                  service.get_start_progress().get_wait_reason());
          co_return;
        });
        problems_by_node[index] = *member.cluster_problems;
        is_lost = problems_by_node[index].contains("has lost its Raft state");
      }
    }
    if (is_lost) lost_nodes.push_back(index);
  }
  for (const auto& [index, problems] : problems_by_node) {
    if (!problems.contains("confirm-disks")) continue;
    const auto is_lost_and_awaited = [&](const cluster::NodeInfo& node) {
      return problems.contains(format_socket_address(node.address)) &&
             std::ranges::any_of(lost_nodes, [&](size_t lost) { return is_same_node(node, lost); });
    };
    const auto topology = members_[index].first_core->cluster->get_known_topology();
    if (std::ranges::none_of(topology->nodes, is_lost_and_awaited)) continue;
    log_info("confirming the Raft state of node{}", index);
    get_machine(index).spawn_task([core = members_[index].first_core]() -> Task<> {
      core->cluster->confirm_disk();
      co_return;
    });
  }
}

void SimulatedCluster::reset_internode_connections(size_t index) {
  for (size_t peer = 0; peer < members_.size(); ++peer) {
    if (peer == index) continue;
    // Each side may have a connection that the other has not accepted yet.
    simulation_.reset_connections(get_machine(index), get_machine(peer));
    simulation_.reset_connections(get_machine(peer), get_machine(index));
  }
}

void SimulatedCluster::isolate_node(size_t index) {
  isolated_nodes_.insert(index);
  for (size_t peer = 0; peer < members_.size(); ++peer) {
    if (peer != index) simulation_.partition_machines(get_machine(index), get_machine(peer));
  }
}

void SimulatedCluster::end_isolations() {
  for (const size_t index : std::exchange(isolated_nodes_, {})) {
    for (const Member& peer : members_) {
      simulation_.unblock_link(get_machine(index), *peer.machine);
      simulation_.unblock_link(*peer.machine, get_machine(index));
    }
  }
}

bool SimulatedCluster::is_serving(size_t index) const {
  const Member& member = members_[index];
  return member.machine->is_running() && member.node != nullptr &&
         member.node->get_state() == server::NodeState::serving;
}

const server::CoreServices* SimulatedCluster::find_started_services(size_t index) const {
  const Member& member = members_[index];
  const bool has_started =
      member.machine->is_running() && member.node != nullptr && member.first_core->topology;
  return has_started ? member.first_core : nullptr;
}

const cluster::NodeInfo* SimulatedCluster::find_participant(
    const cluster::ClusterMetadata& metadata, size_t index) const {
  for (const cluster::NodeInfo& node : metadata.get_nodes()) {
    if (node.is_participant() && is_same_node(node, index)) return &node;
  }
  return nullptr;
}

bool SimulatedCluster::is_witness(size_t index) const {
  return find_started_services(index) != nullptr && !members_[index].is_terminating;
}

const cluster::ClusterMetadata* SimulatedCluster::find_newest_metadata() const {
  const cluster::ClusterMetadata* newest = nullptr;
  for (size_t node = 0; node < members_.size(); ++node) {
    const server::CoreServices* services = find_started_services(node);
    if (services == nullptr) continue;
    const cluster::ClusterMetadata& metadata = *services->cluster->get_metadata();
    if (newest == nullptr || metadata.get_epoch() > newest->get_epoch()) newest = &metadata;
  }
  return newest;
}

bool SimulatedCluster::is_non_member(size_t index) const {
  const cluster::ClusterMetadata* newest = find_newest_metadata();
  return newest != nullptr && find_participant(*newest, index) == nullptr;
}

std::set<NodeId> SimulatedCluster::list_removed_ids(size_t index) const {
  const cluster::ClusterMetadata* newest = find_newest_metadata();
  if (newest == nullptr) return {};
  std::set<NodeId> ids;
  for (const cluster::NodeInfo& node : newest->get_nodes()) {
    if (!node.is_participant() && is_same_node(node, index)) ids.insert(node.id);
  }
  return ids;
}

std::optional<NodeId> SimulatedCluster::find_node_id(size_t index) const {
  const server::CoreServices* services = find_started_services(index);
  if (services == nullptr) return std::nullopt;
  return services->cluster->get_metadata()->get_local_node_id();
}

bool SimulatedCluster::is_up_everywhere(size_t index) const {
  return std::ranges::all_of(list_active_nodes(), [&](size_t observer) {
    if (!is_serving(observer)) return true;
    const cluster::ClusterService& service = *get_first_core(observer).cluster;
    const cluster::NodeInfo* node = find_participant(*service.get_metadata(), index);
    return node != nullptr && service.is_node_up(node->id);
  });
}

bool SimulatedCluster::is_verified(size_t index) const {
  const server::CoreServices* services = find_started_services(index);
  return services != nullptr && services->recovery->get_status().is_verified;
}

bool SimulatedCluster::has_recovered(size_t index) const {
  return is_serving(index) && !members_[index].first_core->recovery->get_status().is_recovering();
}

void SimulatedCluster::spawn_on_cores(size_t index,
                                      const std::function<Task<>(server::CoreServices&)>& task) {
  if (!is_serving(index)) return;
  for (CoreId core = 0; core < get_machine(index).get_options().core_count; ++core) {
    get_machine(index).spawn_task(
        [task, &node = get_node(index)]() -> Task<> { co_await task(node.get_services()); }, core);
  }
}

// A discard in any table removes its span of all tables from the cache.
void SimulatedCluster::evict_cached_rows(size_t index) {
  spawn_on_cores(index, [](server::CoreServices& services) -> Task<> {
    constexpr TableId kUnusedTableId = std::numeric_limits<TableId>::max();
    std::ignore = co_await services.store->discard_span({}, kUnusedTableId);
  });
}

Result<> SimulatedCluster::run_on_stores(size_t index,
                                         Task<Result<>> (storage::Store::*operation)()) {
  for (const Result<>& result : simulation_.run_task(get_machine(index), [&] {
         return run_on_all_cores(
             [&] { return std::invoke(operation, *get_node(index).get_services().store); });
       })) {
    RETURN_IF_ERROR(result);
  }
  return {};
}

double SimulatedCluster::read_metric(size_t index, std::string_view name,
                                     const MetricLabels& labels) {
  const std::vector<double> values = simulation_.run_task(get_machine(index), [&] {
    return run_on_all_cores([&] { return get_metric_value(name, labels); });
  });
  return std::reduce(values.begin(), values.end());
}

}  // namespace widecore::simulation
