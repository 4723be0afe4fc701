#include "simulation/framework/replica_divergence.h"

#include "base/logging.h"
#include "convergence/purge/purge_gate.h"
#include "replication/coordinator.h"
#include "simulation/framework/fault_injector.h"

namespace widecore::simulation {
namespace {

constexpr Duration kRestartTimeout = 10s;
constexpr Duration kReconnectTimeout = 2s;
// The replicas report their watermarks within 2 ms.
constexpr Duration kWatermarkDelay = 10ms;
// After this time, the witnesses no longer replay a write to a node that restarts.
constexpr Duration kConfirmationDelay = 2500ms;

// Refuses replayed writes with an error after which their sender tries again.
class ReplayPostponement final : public replication::PurgeHooks {
 public:
  explicit ReplayPostponement(const replication::PurgeHooks& gate) : gate_(gate) {}

  Result<> admit_mutation(const PartitionKey& key,
                          const replication::MutationStamp& stamp) const override {
    if (stamp.is_replayed) return make_error(ErrorCode::not_ready, "the test postpones catch-up");
    return gate_.admit_mutation(key, stamp);
  }
  uint64_t get_purge_epoch(TableId table_id, Token token) const override {
    return gate_.get_purge_epoch(table_id, token);
  }
  uint64_t get_range_purge_epoch(Token first, Token last) const override {
    return gate_.get_range_purge_epoch(first, last);
  }
  WallSeconds get_purge_horizon(TableId table_id, Token token) const override {
    return gate_.get_purge_horizon(table_id, token);
  }
  CleanupRule get_cleanup_rule(TableId table_id, Token token) const override {
    return gate_.get_cleanup_rule(table_id, token);
  }

 private:
  const replication::PurgeHooks& gate_;
};

class DivergenceSchedule {
 public:
  DivergenceSchedule(FaultInjector& faults, SimulatedCluster& cluster, const Settings& settings)
      : faults_(faults), cluster_(cluster), settings_(settings) {}

  void run_steps() {
    for (int64_t count = random_.draw_below(4); count > 0; --count) overtake_checks();
    for (const size_t node : nodes_) set_catch_up_postponement(cluster_, node, true);
    for (int64_t count = random_.draw_between(1, 3); count > 0; --count) {
      const size_t stale_node = draw_node();
      // Writes that stay on one node reach a second one only by read repair.
      const bool is_spread_by_reads = random_.draw_bool(0.5);
      if (is_spread_by_reads) drop_messages(draw_node(), [this] { start_writes(); });
      drop_messages(stale_node, [&] {
        if (is_spread_by_reads) return start_reads();
        start_writes();
        if (random_.draw_bool(0.4)) restart_peer(stale_node);
      });
      run_delayed_reads();
    }
    if (settings_.has_fast_purging && random_.draw_bool(0.5)) {
      // No read repairs these writes, and a horizon that ignored the backlog would pass them.
      drop_messages(draw_node(), [this] { run_burst({.write_fraction = 1}); });
      simulation_.run_for(5s + 6 * settings_.max_clock_skew);
    }
    for (const size_t node : nodes_) set_catch_up_postponement(cluster_, node, false);
  }

 private:
  size_t draw_node() { return nodes_[random_.draw_below(nodes_.size())]; }

  // A write that the stale node coordinates itself makes its reads classic, so there are few.
  void start_writes() {
    const std::optional<int> count = draw_element<std::optional<int>>(random_, {1, 2, {}});
    run_burst({.write_fraction = 1, .request_count = count});
  }
  void start_reads() { run_burst({.write_fraction = 0, .is_read_repeated = true}); }
  void run_burst(Burst burst) {
    burst.window = 2 * latency_;
    burst.partition = partition_;
    faults_.run_burst(burst);
    simulation_.run_for(4 * latency_);
  }

  // A write reaches the data replica, and the checker learns of that, while a check is in flight.
  void overtake_checks() {
    const size_t data_replica = draw_node();
    const size_t checker = draw_node();
    if (checker == data_replica) return;
    log_info("delaying the checks of node{} by node{}", data_replica, checker);
    const Duration write_delay = 10 * latency_;
    const auto delay_input = [&](Duration delay) {
      for (const size_t source : nodes_) set_link_delay(source, data_replica, delay);
    };
    simulation_.run_for(kWatermarkDelay);
    delay_input(write_delay);
    run_burst({.write_fraction = 1, .request_count = 1});
    const Duration check_delay = write_delay + kWatermarkDelay;
    delay_input(2 * check_delay);
    set_link_delay(checker, data_replica, {});
    set_link_delay(data_replica, checker, check_delay);
    start_reads();
    set_link_delays(data_replica, {});
    simulation_.run_for(2 * check_delay);
  }

  // The messages between `node` and its peers during `action` are lost, not merely delayed.
  void drop_messages(size_t node, const std::function<void()>& action) {
    log_info("dropping the messages of node{}", node);
    for_each_link(node, std::bind_front(&Simulation::block_link, &simulation_));
    action();
    cluster_.reset_internode_connections(node);
    for_each_link(node, std::bind_front(&Simulation::unblock_link, &simulation_));
    simulation_.run_until([&] { return cluster_.is_up_everywhere(node); }, kReconnectTimeout);
    simulation_.run_for(draw_duration(random_, 1ms, 200ms));
  }

  // A slow peer causes hedges.
  void run_delayed_reads() {
    // A coordinator that misses its cache is the checker, and not the data replica.
    if (random_.draw_bool(0.5)) {
      for (const size_t node : nodes_) cluster_.evict_cached_rows(node);
      simulation_.run_for(20 * latency_);
    }
    const size_t slow_node = draw_node();
    const Duration delay = random_.draw_bool(0.3) ? 0ms : draw_duration(random_, 1ms, 400ms);
    log_info("delaying the messages of node{} by {} us", slow_node, to_microseconds(delay));
    set_link_delays(slow_node, delay);
    start_reads();
    set_link_delays(slow_node, {});
  }

  void restart_peer(size_t stale_node) {
    const size_t node = draw_node();
    if (node == stale_node || !cluster_.is_serving(node)) return;
    simulation_.run_for(kConfirmationDelay);
    log_info("restarting node{}", node);
    // Its verification needs the replay of the reachable witnesses.
    for (const size_t peer : nodes_) set_catch_up_postponement(cluster_, peer, peer == stale_node);
    cluster_.get_machine(node).kill_process();
    cluster_.start_node(node);
    simulation_.run_until([&] { return cluster_.is_verified(node); }, kRestartTimeout);
  }

  void set_link_delay(size_t source, size_t destination, Duration delay) {
    if (source == destination) return;
    simulation_.set_link_delay(cluster_.get_machine(source), cluster_.get_machine(destination),
                               delay);
  }
  void set_link_delays(size_t node, Duration delay) {
    for_each_link(node, [&](const SimulatedMachine& source, const SimulatedMachine& destination) {
      simulation_.set_link_delay(source, destination, delay);
    });
  }

  template <typename Function>
  void for_each_link(size_t node, Function function) {
    for (const size_t peer : nodes_) {
      if (peer == node) continue;
      function(cluster_.get_machine(node), cluster_.get_machine(peer));
      function(cluster_.get_machine(peer), cluster_.get_machine(node));
    }
  }

  FaultInjector& faults_;
  SimulatedCluster& cluster_;
  const Settings& settings_;
  Simulation& simulation_ = cluster_.get_simulation();
  Random& random_ = simulation_.get_random();
  const std::vector<size_t> nodes_ = cluster_.list_active_nodes();
  const int partition_ = static_cast<int>(random_.draw_below(settings_.partition_count));
  const Duration latency_ = settings_.get_operation_latency();
};

}  // namespace

void set_catch_up_postponement(SimulatedCluster& cluster, size_t node, bool is_postponed) {
  cluster.spawn_on_cores(node, [is_postponed](server::CoreServices& services) -> Task<> {
    const replication::PurgeHooks& gate = *services.purge_gate;
    // Abandoned, like the other objects of a simulated process.
    services.coordinator->set_purge_hooks(is_postponed ? *new ReplayPostponement(gate) : gate);
    co_return;
  });
}

void diverge_replicas(FaultInjector& faults, SimulatedCluster& cluster, const Settings& settings) {
  DivergenceSchedule(faults, cluster, settings).run_steps();
}

}  // namespace widecore::simulation
