#include "simulation/framework/address_injector.h"

#include "base/logging.h"
#include "cluster/cluster_service.h"
#include "server/data_directory.h"
#include "simulation/framework/fault_injector.h"

namespace widecore::simulation {
namespace {

constexpr Duration kAnnouncementTimeout = 10s;
// For an election and an admission.
constexpr Duration kStrangerDuration = 4s;

}  // namespace

void AddressInjector::change_addresses() {
  std::vector<size_t> nodes = list_movable_nodes();
  for (size_t count = nodes.size(); count > 1; --count) {
    std::swap(nodes[count - 1], nodes[random_.draw_below(count)]);
  }
  nodes.resize(draw_element<size_t>(random_, {1, 1, 2, 2, nodes.size()}));
  for (const size_t node : nodes) stop_node(node);
  if (nodes.size() > 1 && random_.draw_bool(0.6)) {
    for (size_t index = 1; index < nodes.size(); ++index) {
      simulation_.swap_addresses(cluster_.get_machine(nodes[index - 1]),
                                 cluster_.get_machine(nodes[index]));
    }
  } else {
    for (const size_t node : nodes) move_to_unused_address(node);
  }
  for (const size_t node : nodes) restart_node(node);
}

// Without a host id of its own, an empty node is the member that has its address. So it starts only
// when the move is known.
Result<> AddressInjector::reuse_address() {
  if (!faults_.get_topology_operator().reserve_added_node()) return {};
  const std::vector<size_t> nodes = list_movable_nodes();
  const size_t node = nodes[random_.draw_below(nodes.size())];
  log_info("address_reuse of node{}", node);
  stop_node(node);
  SimulatedMachine& address_owner = move_to_unused_address(node);
  restart_node(node);
  bool needs_host_id = random_.draw_bool(0.5);
  if (!needs_host_id) {
    RETURN_IF_ERROR(faults_.end_all_faults());
    needs_host_id = !simulation_.run_until(
        [&] { return is_address_vacant(address_owner.get_address()); }, kAnnouncementTimeout);
  }
  cluster_.add_node_at(address_owner, needs_host_id);
  return {};
}

Result<> AddressInjector::start_stranger() {
  RETURN_IF_ERROR(faults_.end_all_faults());
  const std::vector<size_t> nodes = list_movable_nodes();
  const size_t node = nodes[random_.draw_below(nodes.size())];
  SimulatedMachine& machine = cluster_.get_machine(node);
  // At an address that no member has, it would join as a new one.
  if (settings_.has_topology_changes() || !cluster_.is_serving(node) ||
      !cluster_.is_up_everywhere(node)) {
    return {};
  }
  log_info("an empty node starts at the address of node{}", node);
  machine.cut_power();
  SimulatedMachine& stranger = cluster_.add_spare_machine(node);
  simulation_.swap_addresses(machine, stranger);
  cluster_.start_stranger(node, stranger);
  simulation_.run_for(kStrangerDuration);
  const std::string metadata_path =
      server::get_metadata_directory(std::string(SimulatedCluster::kDataDirectory)) + "/metadata";
  if (stranger.get_disk().read_file(metadata_path)) {
    return make_error(ErrorCode::internal,
                      "an empty node on another machine was admitted at the address of node{}",
                      node);
  }
  stranger.cut_power();
  simulation_.swap_addresses(machine, stranger);
  cluster_.start_node(node);
  return {};
}

std::vector<size_t> AddressInjector::list_movable_nodes() const {
  std::vector<size_t> nodes = cluster_.list_active_nodes();
  std::erase_if(nodes, [this](size_t node) { return !cluster_.has_configured_host_id(node); });
  return nodes;
}

void AddressInjector::stop_node(size_t node) {
  SimulatedMachine& machine = cluster_.get_machine(node);
  former_addresses_.emplace(node, machine.get_address());
  if (random_.draw_bool(0.5)) return machine.cut_power();
  machine.kill_process();
}

SimulatedMachine& AddressInjector::move_to_unused_address(size_t node) {
  SimulatedMachine& spare = cluster_.add_spare_machine(node);
  // Connections to the old address are refused, or time out.
  if (random_.draw_bool(0.5)) spare.cut_power();
  simulation_.swap_addresses(cluster_.get_machine(node), spare);
  return spare;
}

void AddressInjector::restart_node(size_t node) {
  const IpAddress address = cluster_.get_machine(node).get_address();
  log_info("node{} gets the address {}", node, format_ip_address(address));
  faults_.get_disk_losses().expect_address_claim(node);
  // A node whose disk lacks its last claim may make none, or a smaller one. It then stops once.
  if (settings_.has_fault(FaultKind::clock_skew) || former_addresses_.contains({node, address})) {
    faults_.allow_failure_exit(node);
  }
  faults_.keep_node_down(node);
}

bool AddressInjector::is_address_vacant(const IpAddress& address) const {
  return std::ranges::all_of(cluster_.list_active_nodes(), [&](size_t observer) {
    return cluster_.is_witness(observer) &&
           std::ranges::none_of(
               cluster_.get_first_core(observer).cluster->get_metadata()->get_nodes(),
               [&](const cluster::NodeInfo& node) { return node.address.ip == address; });
  });
}

}  // namespace widecore::simulation
