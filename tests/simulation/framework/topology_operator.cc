#include "simulation/framework/topology_operator.h"

#include "base/logging.h"
#include "cluster/cluster_service.h"
#include "simulation/framework/statements.h"

namespace widecore::simulation {
namespace {

using cluster::MemberState;

constexpr size_t kPermanentNodeCount = 2;
constexpr size_t kMaxAddedNodeCount = 3;
constexpr uint32_t kMaxCoreCount = 3;
constexpr Duration kCommandTimeout = 20s;

}  // namespace

void TopologyOperator::start_operation(bool are_disks_recovered) {
  if (!refresh_view()) return;
  const cluster::Topology& topology = view_->get_topology();
  if (topology.is_moving_data() && !replacement_node_ && random_.draw_bool(0.3)) {
    return submit_change(cluster::CancelTransition{topology.transition->start_epoch});
  }
  const std::vector<size_t> nodes = cluster_.list_active_nodes();
  if (random_.draw_bool(0.2)) return change_core_count(nodes[random_.draw_below(nodes.size())]);
  if (topology.is_moving_data() && added_node_count_ < kMaxAddedNodeCount &&
      random_.draw_bool(0.3)) {
    ++added_node_count_;
    cluster_.add_node({});
  }
  if (!is_settled()) return;
  const size_t node = draw_removable_node();
  const NodeId id = find_member(node)->id;
  const bool can_shrink =
      nodes.size() > std::max<size_t>(get_replication_factor(), settings_.replication_factor);
  const bool can_grow = added_node_count_ < kMaxAddedNodeCount;
  const bool can_lose_node =
      !settings_.has_disk_loss_faults() || (are_disks_recovered && is_fully_recovered());
  const uint64_t choice = random_.draw_below(6);
  if (choice <= 1 && can_grow) {
    for (uint64_t count = 0; count <= choice; ++count, ++added_node_count_) cluster_.add_node({});
  } else if (choice == 2 && can_shrink) {
    submit_change(cluster::DecommissionNode{id});
  } else if (choice == 3 && can_shrink && can_lose_node) {
    is_node_loss_pending_ = true;
    // A node that is declared dead may still be running.
    if (random_.draw_bool(0.5)) return submit_change(cluster::RemoveNodes{{id}});
    cluster_.retire_node(node);
  } else if (choice == 4 && can_grow && can_lose_node) {
    is_node_loss_pending_ = true;
    cluster_.retire_node(node);
    replacement_node_ = cluster_.add_node(node);
    ++added_node_count_;
  } else if (choice == 5 && settings_.quorum_fraction == 1) {
    submit_replication_factor(random_.draw_between(2, std::min<size_t>(5, nodes.size())));
  }
  while (random_.draw_bool(0.4)) extend_transition();
}

bool TopologyOperator::reserve_added_node() {
  if (added_node_count_ >= kMaxAddedNodeCount || !refresh_view() || !is_settled()) return false;
  ++added_node_count_;
  return true;
}

size_t TopologyOperator::draw_removable_node() {
  const std::vector<size_t> nodes = cluster_.list_active_nodes();
  return nodes[random_.draw_between(kPermanentNodeCount, nodes.size() - 1)];
}

std::optional<cluster::TransitionStage> TopologyOperator::find_transition_stage(size_t index) {
  if (!refresh_view() || !find_member(index) || !view_->get_topology().transition)
    return std::nullopt;
  return view_->get_topology().transition->stage;
}

bool TopologyOperator::cancel_transition() {
  if (!refresh_view()) return true;
  const cluster::Topology& topology = view_->get_topology();
  if (!topology.is_moving_data()) return false;
  submit_change(cluster::CancelTransition{topology.transition->start_epoch});
  return true;
}

void TopologyOperator::extend_transition() {
  cluster_.get_simulation().run_for(draw_duration(random_, 10ms, 500ms));
  if (!refresh_view() || !view_->get_topology().is_moving_data() || has_pending_command()) return;
  std::vector<size_t> nodes = cluster_.list_active_nodes();
  std::erase_if(nodes, [this](size_t index) {
    return !find_member(index) || find_member(index)->state != MemberState::normal;
  });
  if (nodes.size() <= kPermanentNodeCount) return;
  if (nodes.size() > std::max<size_t>(get_replication_factor(), settings_.replication_factor) &&
      random_.draw_bool(0.6)) {
    const size_t node = nodes[random_.draw_between(kPermanentNodeCount, nodes.size() - 1)];
    submit_change(cluster::DecommissionNode{find_member(node)->id});
  } else if (settings_.quorum_fraction == 1) {
    submit_replication_factor(random_.draw_between(2, std::min<size_t>(5, nodes.size())));
  }
}

void TopologyOperator::continue_operations() {
  if (!refresh_view()) return;
  // A replacement may be retired between the end of its transition and the end of its start.
  if (replacement_node_ &&
      (cluster_.is_serving(*replacement_node_) || !cluster_.is_active(*replacement_node_))) {
    replacement_node_.reset();
  }
  if (is_node_loss_pending_ && is_fully_recovered()) {
    is_node_loss_pending_ =
        !std::ranges::all_of(cluster_.list_active_nodes(), [this](size_t index) {
          return cluster_.get_first_core(index).cluster->is_metadata_group_complete();
        });
  }
  const cluster::Topology& topology = view_->get_topology();
  cluster::RemoveNodes removal;
  for (size_t index = 0; index < cluster_.get_node_count(); ++index) {
    const cluster::NodeInfo* member = find_member(index);
    if (member == nullptr) continue;
    if (member->state == MemberState::removed) cluster_.retire_node(index);
    if (member->is_participant() && !cluster_.is_active(index)) removal.nodes.push_back(member->id);
  }
  if (removal.nodes.empty() || replacement_node_) return;
  if (topology.is_moving_data() && random_.draw_bool(0.5)) {
    submit_change(cluster::CancelTransition{topology.transition->start_epoch});
  } else {
    submit_change(std::move(removal));
  }
}

Result<> TopologyOperator::finish_operations() {
  continue_operations();
  if (is_settled()) {
    if (std::cmp_equal(get_replication_factor(), settings_.replication_factor)) return {};
    submit_replication_factor(settings_.replication_factor);
  }
  return make_error(ErrorCode::not_ready, "a topology change is unfinished");
}

void TopologyOperator::change_core_count(size_t index) {
  if (!cluster_.is_serving(index)) return;
  SimulatedMachine& machine = cluster_.get_machine(index);
  do {
    machine.cut_power();
    machine.set_core_count(random_.draw_between(1, kMaxCoreCount));
    log_info("restarting node{} with {} cores", index, machine.get_options().core_count);
    cluster_.start_node(index);
    cluster_.get_simulation().run_for(draw_duration(random_, 100us, 200ms));
  } while (machine.is_running() && random_.draw_bool(0.5));
}

bool TopologyOperator::refresh_view() {
  bool has_serving_node = false;
  for (const size_t index : cluster_.list_active_nodes()) {
    if (!cluster_.is_serving(index) || cluster_.is_isolated(index)) continue;
    const auto& metadata = cluster_.get_first_core(index).cluster->get_metadata();
    if (view_ && metadata->get_epoch() < view_->get_epoch()) continue;
    view_ = metadata;
    view_node_ = index;
    has_serving_node = true;
  }
  return has_serving_node;
}

// An address or a host id that was used again has several members, of which the last is the present
// one.
const cluster::NodeInfo* TopologyOperator::find_member(size_t index) const {
  const cluster::NodeInfo* member = nullptr;
  for (const cluster::NodeInfo& node : view_->get_nodes()) {
    if (cluster_.is_same_node(node, index)) member = &node;
  }
  return member;
}

bool TopologyOperator::is_settled() const {
  if (!view_) return false;
  const cluster::Topology& topology = view_->get_topology();
  const std::vector<size_t> nodes = cluster_.list_active_nodes();
  return !topology.transition && topology.count_participants() == nodes.size() &&
         !has_pending_command() && std::ranges::all_of(nodes, [&](size_t index) {
           return find_member(index) && find_member(index)->is_participant();
         });
}

bool TopologyOperator::is_fully_recovered() const {
  return is_settled() && view_->get_topology().suspensions.empty() &&
         std::ranges::all_of(cluster_.list_active_nodes(), [&](size_t index) {
           return cluster_.is_witness(index) && cluster_.has_recovered(index) &&
                  cluster_.get_first_core(index).cluster->get_metadata()->get_epoch() ==
                      view_->get_epoch();
         });
}

uint32_t TopologyOperator::get_replication_factor() const {
  return view_->get_schema().find_keyspace(kKeyspace)->replication.replication_factor;
}

void TopologyOperator::submit_change(cluster::TopologyChange change) {
  log_info("node{} submits topology change {}", view_node_, change.index());
  submit_command(
      [change](cluster::ClusterService& cluster) { return cluster.change_topology(change); });
}

void TopologyOperator::submit_replication_factor(uint32_t replication_factor) {
  log_info("node{} changes the replication factor to {}", view_node_, replication_factor);
  submit_command([replication_factor](cluster::ClusterService& cluster) {
    return cluster.change_schema(AlterKeyspace{
        std::string(kKeyspace), ReplicationSettings{.replication_factor = replication_factor}});
  });
}

void TopologyOperator::submit_command(Command command) {
  if (!cluster_.is_serving(view_node_)) return;
  const size_t command_id = command_count_++;
  command_deadlines_[command_id] = cluster_.get_simulation().get_elapsed_time() + kCommandTimeout;
  cluster_.get_machine(view_node_)
      .spawn_task([this, command, command_id,
                   &service = *cluster_.get_first_core(view_node_).cluster]() -> Task<> {
        const Result<> outcome = co_await command(service);
        if (!outcome) log_info("the command failed: {}", outcome.error().message);
        if (outcome || outcome.error().code != ErrorCode::timeout)
          command_deadlines_.erase(command_id);
      });
}

bool TopologyOperator::has_pending_command() const {
  const Duration now = cluster_.get_simulation().get_elapsed_time();
  return std::ranges::any_of(command_deadlines_,
                             [&](const auto& entry) { return now <= entry.second; });
}

}  // namespace widecore::simulation
