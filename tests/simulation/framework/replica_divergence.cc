#include "simulation/framework/replica_divergence.h"

#include "base/logging.h"
#include "cluster/cluster_service.h"
#include "convergence/purge/purge_gate.h"
#include "convergence/repair/repair_service.h"
#include "replication/coordinator.h"
#include "runtime/unix_time.h"
#include "simulation/framework/fault_injector.h"
#include "simulation/framework/replica_inspector.h"
#include "storage/store.h"

namespace widecore::simulation {
namespace {

constexpr Duration kRestartTimeout = 10s;
constexpr Duration kReconnectTimeout = 2s;
// The replicas report their watermarks within 2 ms.
constexpr Duration kWatermarkDelay = 10ms;
// After this time, the witnesses no longer replay a write to a node that restarts.
constexpr Duration kConfirmationDelay = 2500ms;
constexpr int kMaxCopyStepCount = 12;

using RepairListener = std::function<void(server::CoreServices&)>;

// Refuses replayed writes with an error after which their sender tries again.
class ReplayPostponement final : public replication::PurgeHooks {
 public:
  // `on_repair`, unless it is empty, is called before the store gets any data of a repair.
  ReplayPostponement(server::CoreServices& services, RepairListener on_repair)
      : services_(services), on_repair_(std::move(on_repair)) {}

  Result<> admit_mutation(const PartitionKey& key,
                          const replication::MutationStamp& stamp) const override {
    if (stamp.is_replayed) return make_error(ErrorCode::not_ready, "the test postpones catch-up");
    if (on_repair_ && stamp.source != replication::MutationSource::client) on_repair_(services_);
    return gate_.admit_mutation(key, stamp);
  }
  PurgeEpoch get_purge_epoch(TableId table_id, Token token) const override {
    return gate_.get_purge_epoch(table_id, token);
  }
  PurgeEpoch get_range_purge_epoch(Token first, Token last) const override {
    return gate_.get_range_purge_epoch(first, last);
  }
  WallSeconds get_purge_horizon(TableId table_id, Token token) const override {
    return gate_.get_purge_horizon(table_id, token);
  }
  CleanupRule get_cleanup_rule(TableId table_id, Token token) const override {
    return gate_.get_cleanup_rule(table_id, token);
  }

 private:
  server::CoreServices& services_;
  const replication::PurgeHooks& gate_ = *services_.purge_gate;
  const RepairListener on_repair_;
};

void postpone_catch_up(SimulatedCluster& cluster, size_t node, const RepairListener& on_repair) {
  cluster.spawn_on_cores(node, [on_repair](server::CoreServices& services) -> Task<> {
    // Abandoned, like the other objects of a simulated process.
    services.coordinator->set_purge_hooks(*new ReplayPostponement(services, on_repair));
    co_return;
  });
}

// After `delay`, checks that the current core has no part of a write to `partition`.
Task<> check_store(Workload& workload, const Settings& settings, server::CoreServices& services,
                   size_t node, int partition, Duration delay) {
  co_await sleep_for(delay);
  const auto metadata = services.cluster->get_metadata();
  const auto table = metadata->get_schema().find_table(kKeyspace, kTable);
  if (table == nullptr) co_return;
  const std::string key = encode_integer(partition);
  const ReadCommand command{.key = {table->table_id, compute_token(key), key},
                            .byte_limit = std::numeric_limits<uint32_t>::max(),
                            .now = get_wall_seconds(),
                            .bypass_cache = get_random().draw_bool(0.3)};
  const auto is_served = [&] {
    return services.cluster->get_metadata() == metadata &&
           services.store->owns_token(command.key.token) &&
           is_serving_replica(services, command.key);
  };
  const MonotonicTime start_time = get_monotonic_time();
  ReadResult result;
  if (is_served() && co_await services.store->read_partition(command, result) && is_served()) {
    workload.check_replica(
        node, partition, start_time,
        decode_partition(settings, *table, result.partition, command.now).value());
  }
}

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

  void copy_large_partition() {
    const std::vector<size_t> replicas = list_replicas();
    if (replicas.size() < 2) return;
    for (const size_t node : nodes_) postpone_catch_up(cluster_, node, make_store_checker(node));
    write_wide_batches(12);
    for (int64_t count = random_.draw_between(1, 2); count > 0; --count) {
      std::vector<size_t> pair = replicas;
      std::ranges::shuffle(pair, random_);
      // The isolated replica misses the batches that others coordinate, and alone has its own.
      drop_messages(pair[0], [this] { write_wide_batches(draw_element(random_, {1, 4, 16})); });
      if (random_.draw_bool(0.5)) std::swap(pair[0], pair[1]);
      run_copy(pair[0], pair[1]);
      for (int read_count = 0; read_count < 2; ++read_count) run_delayed_reads();
    }
    for (const size_t node : nodes_) set_catch_up_postponement(cluster_, node, false);
  }

 private:
  // The serving replicas of the partition, by the metadata of one serving node.
  std::vector<size_t> list_replicas() const {
    std::vector<size_t> nodes = nodes_;
    std::erase_if(nodes, [this](size_t node) { return !cluster_.is_serving(node); });
    if (nodes.empty()) return {};
    const auto& metadata = cluster_.get_first_core(nodes.front()).cluster->get_metadata();
    const auto replica_map = metadata->find_replica_map(kKeyspace);
    if (replica_map == nullptr) return {};
    const std::span<const NodeId> ids = replica_map->get_replicas(token_);
    std::erase_if(nodes, [&](size_t node) {
      return std::ranges::count(ids, cluster_.find_node_id(node)) == 0;
    });
    return nodes;
  }

  // The listener outlives this object if the node is paused when the postponement ends.
  RepairListener make_store_checker(size_t node) const {
    return [&workload = faults_.get_workload(), &settings = settings_, node, partition = partition_,
            latency = latency_](server::CoreServices& services) {
      spawn(SchedulingClass::system,
            check_store(workload, settings, services, node, partition,
                        Duration(get_random().draw_below(2 * latency.count()))));
    };
  }

  void write_wide_batches(int count) {
    run_burst({.write_fraction = 1, .request_count = count, .has_wide_batches = true});
  }

  // Repair or reads copy the partition between two replicas, while writes reach only one of them.
  void run_copy(size_t node, size_t peer) {
    const bool is_repair = random_.draw_bool(0.6);
    log_info("copying partition {} between node{} and node{}; is_repair={}", partition_, node, peer,
             is_repair);
    const bool is_pair_separate = random_.draw_bool(0.5);
    const auto set_other_links = [&](Duration delay) {
      for (const size_t other : nodes_) {
        if (other != peer) set_link_delay(other, node, delay);
      }
    };
    if (is_pair_separate) set_other_links(1s);
    const auto is_finished = std::make_shared<bool>(false);
    if (is_repair)
      start_repair(node, peer, is_pair_separate || random_.draw_bool(0.5), is_finished);
    const bool has_writes = random_.draw_bool(0.6);
    const int64_t crash_step = random_.draw_below(8 * kMaxCopyStepCount);
    for (int step = 0; step < kMaxCopyStepCount && !*is_finished; ++step) {
      if (has_writes) write_wide_batches(1);
      if (!is_repair) run_burst({.write_fraction = 0, .request_count = 2});
      if (step == crash_step) {
        log_info("restarting node{}", node);
        cluster_.get_machine(node).cut_power();
        cluster_.start_node(node);
      }
      simulation_.run_for(draw_duration(random_, latency_, 20ms));
    }
    if (is_repair) simulation_.run_until([&] { return *is_finished; }, kReconnectTimeout);
    set_other_links({});
  }

  void start_repair(size_t node, size_t peer, bool is_pairwise,
                    const std::shared_ptr<bool>& is_finished) {
    const std::optional<NodeId> peer_id = cluster_.find_node_id(peer);
    if (!peer_id) return;
    cluster_.spawn_on_cores(node, [=, token = token_](server::CoreServices& services) -> Task<> {
      if (!services.store->owns_token(token)) co_return;
      const convergence::RepairScope scope{.span = {token, token}};
      const Result<convergence::RepairSummary> summary =
          co_await (is_pairwise ? services.repair->repair_with_peer(*peer_id, scope)
                                : services.repair->synchronize_replicas(
                                      convergence::RepairMode::repair, scope));
      log_info("the repair has ended: {}", summary ? "success" : summary.error().message);
      *is_finished = true;
    });
  }

  size_t draw_node() { return nodes_[random_.draw_below(nodes_.size())]; }

  // A write that the stale node coordinates itself causes digest reads, so there are few.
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
  const Token token_ = compute_token(encode_integer(partition_));
  const Duration latency_ = settings_.get_operation_latency();
};

}  // namespace

void set_catch_up_postponement(SimulatedCluster& cluster, size_t node, bool is_postponed) {
  if (is_postponed) return postpone_catch_up(cluster, node, {});
  cluster.spawn_on_cores(node, [](server::CoreServices& services) -> Task<> {
    services.coordinator->set_purge_hooks(*services.purge_gate);
    co_return;
  });
}

void copy_large_partition(FaultInjector& faults, SimulatedCluster& cluster,
                          const Settings& settings) {
  DivergenceSchedule(faults, cluster, settings).copy_large_partition();
}

void diverge_replicas(FaultInjector& faults, SimulatedCluster& cluster, const Settings& settings) {
  DivergenceSchedule(faults, cluster, settings).run_steps();
}

}  // namespace widecore::simulation
