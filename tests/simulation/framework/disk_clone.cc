#include "simulation/framework/disk_clone.h"

#include <algorithm>

#include "base/logging.h"
#include "simulation/framework/fault_injector.h"

namespace widecore::simulation {
namespace {

constexpr Duration kExitTimeout = 30s;
constexpr Duration kVerificationTimeout = 120s;
constexpr Duration kSupersededWaitDuration = 5s;
constexpr Duration kMaxStep = 2s;

class DiskClone {
 public:
  DiskClone(FaultInjector& faults, SimulatedCluster& cluster, size_t node)
      : faults_(faults), cluster_(cluster), node_(node) {}

  Result<> run_both_copies() {
    SimulatedMachine& original = cluster_.get_machine(node_);
    SimulatedMachine& copy = cluster_.add_spare_machine(node_);
    copy.get_disk().restore_snapshot(original.get_disk().take_snapshot());
    if (random_.draw_bool(0.7)) send_requests(original, draw_duration(random_, 1ms, kMaxStep));
    if (random_.draw_bool(0.3)) return start_in_partition(copy);
    if (random_.draw_bool(0.3)) {
      // The other nodes then have to tell that the original runs.
      if (random_.draw_bool(0.5)) simulation_.partition_machines(original, copy);
      return expect_refusal(copy);
    }
    RETURN_IF_ERROR(take_over(copy));
    faults_.get_history().end_superseded_copy(get_time());
    if (!is_member_ready()) return {};
    RETURN_IF_ERROR(expect_refusal(original));
    if (random_.draw_bool(0.7)) return {};
    log_info("the copy of node{} stops, and the original returns", node_);
    copy.cut_power();
    return start_superseded_disk(original, copy);
  }

 private:
  // It becomes the member again only at the operator's command.
  Result<> start_superseded_disk(SimulatedMachine& original, const SimulatedMachine& copy) {
    cluster_.replace_machine(node_, original);
    faults_.get_disk_losses().expect_address_claim(node_);
    cluster_.start_node(node_);
    const auto is_verified = [this] { return cluster_.is_verified(node_); };
    if (send_requests_until(copy, kSupersededWaitDuration, is_verified)) {
      return make_error(ErrorCode::internal, "the superseded disk of node{} serves", node_);
    }
    cluster_.force_takeover(node_);
    return wait_for_verification(copy);
  }

  MonotonicTime get_time() const { return kSimulationStartTime + simulation_.get_elapsed_time(); }

  // A node that is being removed, or that stops for a damaged disk, gives no verdict.
  bool is_member_ready() const {
    return cluster_.is_verified(node_) && !cluster_.is_non_member(node_);
  }

  void send_requests(const SimulatedMachine& other_copy, Duration duration) {
    faults_.get_cold_keys().start_writes(1);
    faults_.get_cold_keys().start_requests_to_copy(node_, other_copy.get_address());
    faults_.run_burst({std::min<Duration>(duration, 20ms)});
    simulation_.run_for(duration);
  }

  bool send_requests_until(const SimulatedMachine& other_copy, Duration timeout,
                           const std::function<bool()>& is_done) {
    const Duration deadline = simulation_.get_elapsed_time() + timeout;
    for (Duration step = 2ms; !is_done(); step = std::min(3 * step, kMaxStep)) {
      if (simulation_.get_elapsed_time() > deadline) return false;
      send_requests(other_copy, step);
    }
    return true;
  }

  Result<> expect_exit(SimulatedMachine& machine) {
    const SimulatedMachine& member = cluster_.get_machine(node_);
    send_requests_until(machine, kExitTimeout,
                        [&] { return !machine.is_running() || !member.is_running(); });
    if (!machine.is_running()) return {};
    return make_error(
        ErrorCode::internal, "{} of node{}",
        member.is_running() ? "two copies run" : "a second copy has stopped the process", node_);
  }

  Result<> expect_refusal(SimulatedMachine& machine) {
    log_info("starting a second copy of node{} on {}", node_, machine.get_name());
    cluster_.start_copy(node_, machine);
    return expect_exit(machine);
  }

  // Each copy reaches some of the other nodes. Then the original fails, and the partition ends.
  Result<> start_in_partition(SimulatedMachine& copy) {
    log_info("a copy of node{} starts in a partition", node_);
    SimulatedMachine& original = cluster_.get_machine(node_);
    std::vector<const SimulatedMachine*> machines;
    for (const size_t peer : cluster_.list_active_nodes()) {
      if (peer != node_) machines.push_back(&cluster_.get_machine(peer));
    }
    std::ranges::shuffle(machines, random_);
    const size_t first_side_size = random_.draw_between(2, machines.size());
    machines.insert(machines.begin(), &original);
    machines.push_back(&copy);
    for (const SimulatedMachine* first : std::span(machines).first(first_side_size)) {
      for (const SimulatedMachine* second : std::span(machines).subspan(first_side_size)) {
        simulation_.partition_machines(*first, *second);
      }
    }
    // With two peers on its side, the copy may leave the original without a quorum and take over.
    const bool may_take_over = machines.size() - first_side_size > 2;
    if (may_take_over) {
      faults_.get_history().begin_superseded_copy(get_time());
      faults_.get_cold_keys().set_superseded_node(node_);
    }
    cluster_.start_copy(node_, copy);
    for (int step = 0; step < 5; ++step) send_requests(copy, kMaxStep);
    original.cut_power();
    copy.cut_power();
    if (may_take_over) faults_.get_history().end_superseded_copy(get_time());
    faults_.get_cold_keys().set_superseded_node(std::nullopt);
    simulation_.heal_network();
    return start_as_member(copy, original);
  }

  Result<> take_over(SimulatedMachine& copy) {
    SimulatedMachine& original = cluster_.get_machine(node_);
    const bool is_paused = random_.draw_bool(0.5);
    log_info("a copy replaces node{}; is_paused={}", node_, is_paused);
    std::vector<SimulatedMachine*> peers = {&copy};
    for (const size_t peer : cluster_.list_active_nodes()) {
      if (peer != node_) peers.push_back(&cluster_.get_machine(peer));
    }
    for (const SimulatedMachine* peer : peers) simulation_.partition_machines(original, *peer);
    // A paused original answers no read, so reads that end during its pause have no exemption.
    const MonotonicTime isolation_time = get_time();
    if (is_paused) {
      original.pause_process();
    } else {
      faults_.get_history().begin_superseded_copy(isolation_time);
    }
    RETURN_IF_ERROR(start_as_member(copy, original));
    send_requests(original, draw_duration(random_, 1ms, kMaxStep));
    if (is_paused) faults_.get_history().begin_superseded_copy(isolation_time);
    // The original first reaches one node, with which it would be a quorum of three replicas.
    original.resume_process();
    for (size_t count = peers.size(); count > 0; --count) {
      std::swap(peers[count - 1], peers[random_.draw_below(count)]);
      simulation_.unblock_link(original, *peers[count - 1]);
      simulation_.unblock_link(*peers[count - 1], original);
      if (count == peers.size()) send_requests(original, draw_duration(random_, 1ms, kMaxStep));
    }
    if (is_member_ready()) return expect_exit(original);
    original.cut_power();
    return {};
  }

  Result<> start_as_member(SimulatedMachine& machine, const SimulatedMachine& other_copy) {
    cluster_.replace_machine(node_, machine);
    faults_.get_disk_losses().expect_address_claim(node_);
    cluster_.start_node(node_);
    return wait_for_verification(other_copy);
  }

  Result<> wait_for_verification(const SimulatedMachine& other_copy) {
    Result<> restarted;
    if (send_requests_until(other_copy, kVerificationTimeout, [&] {
          restarted = faults_.restart_exited_nodes();
          // Without its identity file, a copy cannot tell the original's claim from a successor's.
          if (faults_.get_disk_losses().has_corrupted_identity(node_)) {
            cluster_.force_takeover(node_, "this disk is superseded");
          }
          return !restarted || cluster_.is_verified(node_) || cluster_.is_non_member(node_);
        })) {
      return restarted;
    }
    return make_error(ErrorCode::internal, "the copy of node{} is not verified after {} s", node_,
                      kVerificationTimeout / 1s);
  }

  FaultInjector& faults_;
  SimulatedCluster& cluster_;
  const size_t node_;
  Simulation& simulation_ = cluster_.get_simulation();
  Random& random_ = simulation_.get_random();
};

}  // namespace

Result<> run_disk_clone(FaultInjector& faults, SimulatedCluster& cluster, size_t node) {
  faults.record_clone(node);
  return DiskClone(faults, cluster, node).run_both_copies();
}

}  // namespace widecore::simulation
