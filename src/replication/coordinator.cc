#include "replication/coordinator.h"

#include "base/logging.h"
#include "model/features.h"
#include "replication/catch_up/catch_up_service.h"
#include "replication/counters/increment_router.h"
#include "replication/forwarding_handler.h"
#include "replication/multi_read/multi_read_coordinator.h"
#include "replication/multi_read/multi_read_handler.h"
#include "replication/read/range_scan.h"
#include "replication/read/read_relay.h"
#include "replication/replica/read_handler.h"
#include "replication/request/blocked_requests.h"
#include "replication/request/owned_request.h"
#include "runtime/bounded_core_call.h"

namespace widecore::replication {
namespace {

// A larger mutation is copied only for a core that responds, because an abandoned copy is outside
// of admission.
constexpr size_t kMaxUncheckedMutationBytes = 256_KiB;

}  // namespace

// The parts of one core, each of which depends only on those before it.
struct Coordinator::Components {
  // Counts where a request arrived, and returns whether this node is a replica.
  bool count_route(const ReplicaMap& replica_map, Token token) {
    if (!directory.is_local_node_replica(replica_map, token)) {
      metrics.non_replica_requests.increment();
      return false;
    }
    (is_owning_core(token) ? metrics.owning_core_requests : metrics.other_core_requests)
        .increment();
    return true;
  }
  bool is_owning_core(Token token) const {
    return directory.get_local_owning_core(token) == core_id;
  }

  // Counts where a read arrived, and returns whether this core coordinates it.
  bool route_read(const ReplicaMap& replica_map, Token token) {
    return count_route(replica_map, token) && !local_replica.may_be_stale() &&
           is_owning_core(token);
  }

  Task<Result<>> write_on_owning_core(const ReplicaMap& replica_map, const Mutation& mutation,
                                      const RequestOptions& request, bool is_replica) {
    if (request.is_increment) [[unlikely]]
      return increments.route_deltas(replica_map, mutation, request);
    return is_replica ? writes.coordinate_write(replica_map, mutation, request)
                      : forwarder.forward_write(replica_map, mutation, request);
  }

  // `replica_map` comes from a core with newer metadata, and may name a node that this one lacks.
  Task<Result<>> write_after_epoch(const ReplicaMap& replica_map, Mutation mutation,
                                   RequestOptions request, bool is_replica) {
    co_await cluster.wait_for_epoch(replica_map.get_version(), request.deadline);
    co_return co_await write_on_owning_core(replica_map, mutation, request, is_replica);
  }

  Task<Result<>> accept_relayed_write(const ReplicaMap& replica_map, const Mutation& mutation,
                                      const RequestOptions& request, bool is_replica) {
    if (replica_map.get_version() > cluster.get_metadata()->get_epoch()) [[unlikely]]
      return write_after_epoch(replica_map, mutation, request, is_replica);
    return write_on_owning_core(replica_map, mutation, request, is_replica);
  }

  Task<Result<>> relay_write(CoreId core, const ReplicaMap& replica_map, Mutation mutation,
                             RequestOptions request, bool is_replica) {
    Components* const owner = components_by_core[core];
    if (mutation.partition.size() > kMaxUncheckedMutationBytes) [[unlikely]]
      CO_RETURN_IF_ERROR(co_await check_core_responds(core, request.deadline));
    const auto write =
        std::make_shared<OwnedRequest>(directory, mutation.key.table_id, replica_map, request);
    write->bytes = move_to_buffer(std::array{&mutation.key.bytes, &mutation.partition});
    Result<> status = co_await run_on_core_until(
        core, request.deadline, write->bytes.size(), [write = write, owner, mutation, is_replica] {
          return owner->accept_relayed_write(*write->replica_map, mutation, write->options,
                                             is_replica);
        });
    if (request.trace != nullptr && has_call_ended(write)) *request.trace = write->trace;
    co_return status;
  }

  // Returns the result of `start_request()`, which it calls once the table is no longer blocked.
  template <typename Function>
  std::invoke_result_t<Function> run_after_release(TableId table_id, MonotonicTime deadline,
                                                   Function start_request) {
    if (!co_await blocked_requests.wait_for_release(table_id, deadline)) {
      co_return metrics.report_failure(
          {ErrorCode::unavailable,
           "the table waits until a quorum of each of its ranges has saved its last schema change; "
           "start the replicas that are down, or remove or replace them and wait until that "
           "topology change ends"});
    }
    co_return co_await start_request();
  }

  Coordinator& coordinator;
  const ReplicationOptions options;
  rpc::RpcService& rpc;
  cluster::ClusterService& cluster;
  storage::Store& store;
  const CoreId core_id = get_core_id();
  std::vector<Components*> components_by_core;
  ReplicationMetrics metrics;

  ReplicaDirectory directory{rpc, cluster};
  MissQueue miss_queue;
  LocalScore local_score{rpc, directory, miss_queue};
  LocalCopyPolicy local_copies{options.storage_memory_bytes,
                               [this] { return store.get_statistics().cache_bytes; }};
  ReplicaSelector selector{options, local_score, local_copies};
  RequestGate gate{cluster, directory};
  DeliveryTracker deliveries{rpc, store};
  LocalReplica local_replica{rpc,        store,      directory,   gate,
                             deliveries, miss_queue, local_score, metrics};
  TrackedReadRule tracked_read_rule{local_replica, deliveries};
  ReadHandler read_handler{rpc, local_replica, gate, tracked_read_rule, metrics};
  HotKeyMonitor hot_keys{static_cast<double>(options.hot_key_rate)};

  BlockedRequests blocked_requests{cluster};
  RequestPlanner planner{cluster, directory, gate, metrics};
  ReadRoundFactory read_rounds{rpc, selector, deliveries, gate, metrics};
  Forwarder forwarder{planner, read_rounds};

  SchemaLeases schema_leases{rpc, directory, gate};
  SizeLimits size_limits{rpc, cluster, store};
  WriteRoundFactory write_rounds{options, rpc, deliveries, gate, local_replica, metrics};
  WriteCoordinator writes{cluster, store,     directory,     deliveries,  local_replica, hot_keys,
                          planner, forwarder, schema_leases, size_limits, write_rounds,  metrics};

  ReadPlanner read_planner{options, planner, directory, deliveries};
  ReadCoalescer coalescer{hot_keys};
  ReadRepairer repairer{cluster,     directory,    deliveries, local_replica,
                        read_rounds, write_rounds, metrics};
  SingleReader single_reader{local_replica, tracked_read_rule, hot_keys,
                             read_rounds,   repairer,          metrics};
  ReadBatcher batcher{local_replica, tracked_read_rule, hot_keys,      selector,
                      read_rounds,   read_planner,      single_reader, metrics};
  ViewReader view_reader{rpc,          cluster,     local_replica, tracked_read_rule,
                         read_planner, read_rounds, repairer,      metrics};
  ReadCoordinator reads{cluster,       read_planner, coalescer, batcher,
                        single_reader, view_reader,  forwarder};
  ReadRelay relay{directory, deliveries, local_replica, miss_queue, forwarder, reads};
  ScanCoordinator scans{local_replica, planner, read_rounds, relay};

  LocalMultiReader local_multi_reader{directory,
                                      std::bind_front(&Coordinator::start_read, &coordinator)};
  MultiReadCoordinator multi_reads{options, cluster, directory, gate, selector, local_multi_reader,
                                   metrics};
  MultiReadHandler multi_read_handler{rpc, directory, gate, local_replica, local_multi_reader};

  CounterLeader counter_leader{cluster, store, directory, local_replica, planner, reads, writes};
  IncrementRouter increments{cluster, directory, gate, planner, hot_keys, counter_leader};

  const CatchUpDependencies catch_up_dependencies{options, rpc,       cluster,    store,
                                                  metrics, directory, deliveries, local_replica};
  CatchUpService catch_up{catch_up_dependencies};
  ForwardingHandler forwarding_handler{rpc,       cluster, directory, gate,      local_replica,
                                       forwarder, writes,  reads,     increments};
};

Coordinator::Coordinator(rpc::RpcService& rpc, cluster::ClusterService& cluster,
                         storage::Store& store, ReplicationOptions options)
    : components_(new Components{*this, options, rpc, cluster, store}) {}

Coordinator::~Coordinator() = default;

void Coordinator::connect_cores(std::vector<Coordinator*> coordinators_by_core) {
  std::vector<LocalReplica*> replicas_by_core;
  std::vector<ReadRelay*> relays_by_core;
  std::vector<LocalMultiReader*> multi_readers_by_core;
  for (Coordinator* coordinator : coordinators_by_core) {
    components_->components_by_core.push_back(coordinator->components_.get());
    replicas_by_core.push_back(&coordinator->components_->local_replica);
    relays_by_core.push_back(&coordinator->components_->relay);
    multi_readers_by_core.push_back(&coordinator->components_->local_multi_reader);
  }
  components_->local_replica.connect_cores(std::move(replicas_by_core));
  components_->relay.connect_cores(std::move(relays_by_core));
  components_->local_multi_reader.connect_cores(std::move(multi_readers_by_core));
}

Task<Result<>> Coordinator::validate_write(const ReplicaMap& replica_map, Mutation mutation,
                                           MonotonicTime deadline) {
  return components_->size_limits.validate_size(replica_map, mutation, deadline);
}

Task<Result<>> Coordinator::write(const ReplicaMap& replica_map, Mutation mutation,
                                  RequestOptions options) {
  if (components_->cluster.is_table_blocked(mutation.key.table_id)) [[unlikely]] {
    return components_->run_after_release(
        mutation.key.table_id, options.deadline,
        [=, this, &replica_map] { return write(replica_map, mutation, options); });
  }
  const bool is_replica = components_->count_route(replica_map, mutation.key.token);
  const CoreId core = components_->directory.get_local_owning_core(mutation.key.token);
  // Admission on this core needs to know its heavy keys, also if another one coordinates them.
  if (!is_replica || core != components_->core_id) {
    components_->hot_keys.classify_request(mutation.key, /*is_write=*/true);
  }
  if (core == components_->core_id) [[likely]] {
    return components_->write_on_owning_core(replica_map, mutation, options, is_replica);
  }
  return components_->relay_write(core, replica_map, mutation, options, is_replica);
}

Task<Result<>> Coordinator::confirm_definition(PartitionKey key, RequestOptions options) {
  return components_->writes.confirm_definition(key, options);
}

Task<Result<>> Coordinator::wait_for_table_release(TableId table_id, MonotonicTime deadline) {
  if (!components_->cluster.is_table_blocked(table_id)) co_return Result<>();
  co_return co_await components_->run_after_release(
      table_id, deadline, [=, this] { return wait_for_table_release(table_id, deadline); });
}

Task<Result<ReadResult>> Coordinator::read(const ReplicaMap& replica_map,
                                           const ReadCommand& command, RequestOptions options) {
  if (components_->cluster.is_table_blocked(command.key.table_id)) [[unlikely]] {
    return components_->run_after_release(command.key.table_id, options.deadline, [&, options] {
      return read(replica_map, command, options);
    });
  }
  if (components_->route_read(replica_map, command.key.token)) [[likely]] {
    return components_->reads.coordinate_read(replica_map, command, options);
  }
  // The readers of a hot key on this core share one message to its owner.
  return components_->coalescer.admit_read(components_->relay, replica_map, command, options);
}

std::optional<Task<Result<ReadResult>>> Coordinator::start_read(BatchedRead& read) {
  if (components_->cluster.is_table_blocked(read.command.key.table_id)) [[unlikely]] {
    return Coordinator::read(*read.replica_map, read.command, read.options);
  }
  if (components_->route_read(*read.replica_map, read.command.key.token)) [[likely]] {
    return components_->reads.start_read(read);
  }
  return components_->coalescer.admit_read(components_->relay, *read.replica_map, read.command,
                                           read.options);
}

Task<> Coordinator::read_partitions(MultiRead& read) {
  return components_->multi_reads.read_partitions(read);
}

bool Coordinator::supports_read_views() const {
  return is_feature_enabled(components_->cluster.get_metadata()->get_schema(),
                            Feature::partition_views);
}

void Coordinator::close_view(Token token, ReadView& view) {
  if (!view.is_open()) return;
  const CoreId core = components_->directory.get_local_owning_core(token);
  if (get_core_monitor(core).is_frozen()) return view.snapshot_ids.clear();  // They expire.
  spawn(run_on_core(core, [owner = components_->components_by_core[core], token,
                           snapshot_ids = std::exchange(view.snapshot_ids, {})] {
    owner->view_reader.close_snapshots(token, snapshot_ids);
  }));
}

Task<Result<ScanResult>> Coordinator::scan(const ReplicaMap& replica_map,
                                           const ScanCommand& command, RequestOptions options) {
  if (components_->cluster.is_table_blocked(command.table_id)) [[unlikely]] {
    return components_->run_after_release(command.table_id, options.deadline, [&, options] {
      return scan(replica_map, command, options);
    });
  }
  return components_->scans.coordinate_scan(replica_map, command, options);
}

std::vector<PartitionRate> Coordinator::list_top_partitions() const {
  return components_->hot_keys.list_top_partitions();
}

bool Coordinator::is_hot_key(const PartitionKey& key) const {
  return components_->hot_keys.is_hot(key);
}

// Clients then stay away for a second, which a short stall does not justify.
bool Coordinator::is_behind() const {
  constexpr Duration kMinAvoidanceDuration = 250ms;
  return components_->local_replica.is_behind() &&
         components_->local_score.get_read_ramp().get_ramp_duration() >= kMinAvoidanceDuration;
}

LookupLoadMonitor& Coordinator::get_lookup_load_monitor() {
  return components_->local_replica.get_lookup_load_monitor();
}

HotKeyMonitor& Coordinator::get_hot_key_monitor() { return components_->hot_keys; }

void Coordinator::set_recovery_hooks(const RecoveryHooks& hooks) {
  components_->local_replica.set_recovery_hooks(hooks);
}

const RecoveryHooks& Coordinator::get_recovery_hooks() const {
  return components_->local_replica.get_recovery_hooks();
}

const PurgeHooks& Coordinator::get_purge_hooks() const {
  return components_->local_replica.get_purge_hooks();
}

Task<> Coordinator::hand_over_reads(Duration duration) {
  // Any disk serves this rate of 1,000 reads per second from a cold cache.
  constexpr Duration kSampleDuration = 100ms;
  constexpr uint64_t kMinReadCount = 100;
  const ReplicationMetrics& metrics = components_->metrics;
  const auto count_reads = [&] {
    return metrics.local_tracked_reads.get_value() + metrics.digest_reads.get_value() +
           metrics.replica_reads.get_value();
  };
  const uint64_t initial_count = count_reads();
  // The sample delays the drain, and a core with so few reads since its start has no warm cache.
  if (initial_count < kMinReadCount) co_return;
  co_await sleep_for(kSampleDuration);
  if (count_reads() - initial_count < kMinReadCount) co_return;
  co_await components_->local_score.hand_over_reads(duration);
}

Task<> Coordinator::drain_forwarded_requests(MonotonicTime deadline) {
  return components_->forwarding_handler.drain_requests(deadline);
}

void Coordinator::set_miss_limit_function(std::function<size_t()> function) {
  components_->miss_queue.set_limit_function(std::move(function));
}

size_t Coordinator::get_waiting_miss_count() const {
  return components_->miss_queue.get_local_miss_count();
}

void Coordinator::set_purge_hooks(const PurgeHooks& hooks) {
  components_->local_replica.set_purge_hooks(hooks);
}

Task<Result<>> Coordinator::store_repaired_mutation(Mutation mutation, MutationStamp stamp) {
  return components_->writes.store_repaired_mutation(mutation, stamp);
}

Task<> Coordinator::wait_for_accepted_writes() {
  return components_->local_replica.wait_until_synced();
}

Task<> Coordinator::fence_acknowledgements(NodeId node) {
  log_debug("fencing the acknowledgements of node {}", node);
  components_->write_rounds.record_acknowledgement_fence();
  // A delayed watermark of the node's previous process would claim writes that it has lost.
  if (const auto& metadata = components_->cluster.get_metadata();
      metadata != nullptr && node < metadata->get_nodes().size()) {
    components_->rpc.close_connections(metadata->get_node(node).get_endpoint(),
                                       rpc::Lane::foreground);
  }
  co_await wait_for_accepted_writes();
}

CatchUpService& Coordinator::get_catch_up() { return components_->catch_up; }

void Coordinator::request_repair(NodeId peer) {
  components_->deliveries.mark_for_repair(peer, RepairCause::copied_range);
}

void Coordinator::set_repair_function(RepairFunction repair_with_peer) {
  components_->catch_up.set_repair_function(std::move(repair_with_peer));
}

}  // namespace widecore::replication
