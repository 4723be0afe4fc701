#include "server/node.h"

#include <unistd.h>

#include <cmath>

#include "backup/backup_context.h"
#include "backup/backup_hold.h"
#include "backup/batch_pause.h"
#include "backup/cluster/segment_job.h"
#include "backup/dropped_tables.h"
#include "backup/erasure_notice.h"
#include "backup/restore_ledger.h"
#include "backup/unfinished_batches.h"
#include "base/assert.h"
#include "base/logging.h"
#include "cluster/clock/clock_gate.h"
#include "cluster/cluster_service.h"
#include "cluster/metadata_log/node_storage.h"
#include "convergence/purge/purge_scheduler.h"
#include "convergence/purge/purge_service.h"
#include "convergence/recovery/recovery_service.h"
#include "convergence/repair/repair_scheduler.h"
#include "convergence/streaming/stream_source.h"
#include "convergence/topology/topology_service.h"
#include "cql/execution/batch_log.h"
#include "cql/execution/live_rows.h"
#include "cql/query_processor.h"
#include "protocol/handshake.h"
#include "replication/catch_up/catch_up_service.h"
#include "replication/coordinator.h"
#include "replication/failover_load.h"
#include "replication/preferred_spans.h"
#include "rpc/rpc_service.h"
#include "runtime/position_file.h"
#include "runtime/process.h"
#include "server/admin/admin_command.h"
#include "server/admin/confirm_disks_command.h"
#include "server/admin/health.h"
#include "server/alias_switch.h"
#include "server/automation/dead_node_removal.h"
#include "server/certificate_reload.h"
#include "server/cluster_id_file.h"
#include "server/core_redistribution.h"
#include "server/cql_acceptor.h"
#include "server/cql_server.h"
#include "server/data_directory.h"
#include "server/descriptor_shares.h"
#include "server/event_publisher.h"
#include "server/founding_guard.h"
#include "server/http/http_server.h"
#include "server/legacy_key_mover.h"
#include "server/missed_timestamps.h"
#include "server/monitoring/hot_key_log.h"
#include "server/monitoring/node_inspector.h"
#include "server/monitoring/table_metrics.h"
#include "server/node_security.h"
#include "server/runtime_directory.h"
#include "server/sstable_formats.h"
#include "storage/lsm/lsm_tree.h"
#include "storage/store.h"

namespace widecore::server {
namespace {

// The kernel releases the sockets and locks of a killed process a moment after it has exited.
constexpr Duration kReleaseTimeout = 2s;
constexpr Duration kReleasePollInterval = 20ms;
// How long a draining node keeps its connections, so that clients see errors that they can retry
// instead of a lost connection, and peers complete what they have sent.
constexpr Duration kDrainGracePeriod = 200ms;
// Clients send a node its full share of reads as soon as it serves, so it loads its cache first.
constexpr Duration kMaxCacheLoadDelay = 5s;
// See ClusterOptions::founding_delay. No connection attempt to a loopback address times out.
constexpr Duration kLoopbackFoundingDelay = 600ms;

// The division of a core's memory budget, besides storage_memory_percent. The remainder is for
// socket buffers, internode queues and allocator fragmentation.
constexpr double kRequestMemoryFraction = 1.0 / 32;
constexpr double kUnfinishedWriteMemoryFraction = 1.0 / 32;
constexpr double kRepairChunkMemoryFraction = 1.0 / 1024;
constexpr double kStatementCacheMemoryFraction = 1.0 / 64;

size_t get_memory_share(double fraction) {
  return static_cast<size_t>(static_cast<double>(get_memory_budget()) * fraction);
}

// Some of the other uses have a fixed size, so a small budget leaves them a larger share.
size_t get_storage_memory(const Configuration& configuration) {
  const size_t reserved_bytes = std::min(32_MiB, get_memory_budget() / 4);
  return std::min(get_memory_share(configuration.storage_memory_percent / 100.0),
                  get_memory_budget() - reserved_bytes);
}

// Calls `acquire`, which returns Task<Result<T>>, until it does not fail with `in_use_code` or
// kReleaseTimeout has expired.
template <typename Acquire>
std::invoke_result_t<Acquire> retry_while_in_use(ErrorCode in_use_code, Acquire acquire) {
  const MonotonicTime deadline = get_monotonic_time() + kReleaseTimeout;
  while (true) {
    auto result = co_await acquire();
    if (result || result.error().code != in_use_code || get_monotonic_time() >= deadline) {
      co_return result;
    }
    co_await sleep_for(kReleasePollInterval);
  }
}

// Runs `function`, which returns Task<Result<>>, on every core, and returns the first error.
template <typename Function>
Task<Result<>> run_on_all_cores_until_error(Function function) {
  for (Result<>& result : co_await run_on_all_cores(function)) CO_RETURN_IF_ERROR(result);
  co_return Result<>();
}

rpc::RpcOptions make_rpc_options(const Configuration& configuration, const CoreSecurity& security) {
  return {.cluster_name = configuration.cluster_name,
          .address = {configuration.get_advertised_address(), configuration.internode_port},
          .bind_address = configuration.listen_address,
          .cluster_secret = security.cluster_secret,
          .alternate_cluster_secret = security.alternate_cluster_secret,
          .is_cluster_secret_optional = configuration.cluster_secret_optional,
          .outbound_tls = configuration.internode_tls ? security.tls.get() : nullptr,
          .inbound_tls = configuration.accepts_internode_tls() ? security.tls.get() : nullptr,
          .is_inbound_tls_optional = configuration.internode_tls_optional,
          .max_send_interval = configuration.internode_send_interval_us * 1us};
}

Task<> resolve_peer_addresses(const Configuration& configuration,
                              cluster::ClusterOptions& options) {
  const auto name_setting = [](const Error& error, std::string_view setting) {
    return Error{error.code, fmt::format("{}; check the setting {}", error.message, setting)};
  };
  for (const std::string& seed : configuration.seeds) {
    if (const auto address = co_await resolve_address(seed, configuration.internode_port)) {
      options.seeds.push_back(*address);
    } else {
      options.unresolved_seed_error = name_setting(address.error(), "seeds");
    }
  }
  options.replaced_host_id = parse_uuid(configuration.replace_address);
  if (configuration.replace_address.empty() || options.replaced_host_id) co_return;
  if (const auto address =
          co_await resolve_address(configuration.replace_address, configuration.internode_port)) {
    options.replaced_address = *address;
  } else {
    options.resolution_error = name_setting(address.error(), "replace_address");
  }
}

Task<cluster::ClusterOptions> make_cluster_options(const Configuration& configuration) {
  cluster::ClusterOptions options{
      .directory = get_metadata_directory(configuration.data_directory),
      .cluster_name = configuration.cluster_name,
      .seed_names = configuration.seeds,
      .client_address = {configuration.get_advertised_address(), configuration.cql_port},
      .allows_fields_after_recovery = configuration.allow_fields_after_recovery,
      .assume_no_disk_rollback = configuration.assume_no_disk_rollback,
      .datacenter = configuration.datacenter,
      .rack = configuration.rack,
      .replica_groupings = configuration.replica_groupings,
      .tokens_per_node = configuration.tokens_per_node,
      .ignore_msb = configuration.sharding_ignore_msb};
  if (is_loopback_address(configuration.listen_address)) {
    options.founding_delay = kLoopbackFoundingDelay;
  }
  co_await resolve_peer_addresses(configuration, options);
  co_return options;
}

Task<bool> has_stored_data(Node& node) {
  const auto has_rows = [&]() -> uint8_t {
    const storage::Store& store = *node.get_services().store;
    return store.get_durable_sequence() != storage::LogSequence() ||
           store.get_statistics().sstable_count != 0;
  };
  co_return std::ranges::max(co_await run_on_all_cores(has_rows)) != 0;
}

Task<Result<std::unique_ptr<storage::Store>>> open_store(const Configuration& configuration) {
  const std::string directory = get_store_directory(configuration.data_directory, get_core_id());
  CO_ASSIGN_OR_RETURN(
      std::unique_ptr<storage::Store> store,
      co_await storage::Store::open({
          .directory = directory,
          .memory_bytes = get_storage_memory(configuration),
          .min_sync_interval = configuration.min_sync_interval_us,
          .max_open_sstable_count = get_sstable_descriptor_limit() / get_core_count(),
          .retains_log_at_open = true,
          .compaction_strategy = configuration.tiered_compaction
                                     ? storage::CompactionStrategy::tiered
                                     : storage::CompactionStrategy::rolling,
          .ignore_msb = configuration.sharding_ignore_msb,
      }));
  co_return store;
}

// Dropped writes are repaired at full speed. The comparisons after a copy rarely find a difference,
// so the two sides of each pair share the pace of an automatic repair.
Task<Result<>> repair_with_marked_peer(CoreServices& services, uint64_t bytes_per_second,
                                       NodeId peer) {
  const cluster::ClusterMetadata& metadata = *services.cluster->get_metadata();
  CO_RETURN_IF_ERROR(
      convergence::check_repair_can_complete(metadata, *services.recovery_gate, peer));
  convergence::RepairScope scope;
  if (!services.coordinator->get_catch_up().has_dropped_writes(peer)) {
    scope.backlog = 0;
    scope.max_bytes_per_second = static_cast<uint64_t>(
        std::ceil(bytes_per_second * convergence::compute_shared_fraction(metadata, peer) / 2));
  }
  CO_RETURN_IF_ERROR(co_await services.repair->repair_with_peer(peer, scope));
  co_return Result<>();
}

void set_peer_repair_rate(CoreServices& services, uint64_t bytes_per_second) {
  services.coordinator->set_repair_function(
      std::bind_front(repair_with_marked_peer, std::ref(services), bytes_per_second));
}

void create_repair_service(CoreServices& services, const Configuration& configuration) {
  const size_t chunk_bytes = std::min(get_memory_share(kRepairChunkMemoryFraction), 256_KiB);
  services.repair = std::make_unique<convergence::RepairService>(
      *services.rpc, *services.cluster, *services.store, *services.coordinator,
      convergence::RepairOptions{.chunk_bytes = static_cast<uint32_t>(chunk_bytes)});
  set_peer_repair_rate(services, configuration.repair_bytes_per_second.bytes);
}

// Builds the services that need the cluster's metadata.
void create_client_services(Node& node) {
  CoreServices& services = node.get_services();
  const Configuration& configuration = node.get_configuration();
  cluster::ClusterService& cluster = *services.cluster;
  const size_t request_memory_bytes = get_memory_share(kRequestMemoryFraction);
  services.query_processor = std::make_unique<cql::QueryProcessor>(
      cluster, *services.coordinator,
      cql::QueryOptions{.read_timeout = configuration.read_timeout_ms,
                        .write_timeout = configuration.write_timeout_ms,
                        .purge_margin = configuration.purge_margin_s,
                        .write_batching_interval = configuration.write_batching_interval_us,
                        .max_paused_batch_bytes = request_memory_bytes / 2,
                        .statement_cache_bytes = get_memory_share(kStatementCacheMemoryFraction),
                        .inspector = create_node_inspector(node)});
  services.table_metrics = std::make_unique<TableMetrics>(cluster, *services.store);
  spawn(SchedulingClass::system, log_hot_keys(services));
  services.cql_server = std::make_unique<CqlServer>(
      *services.query_processor, cluster, services.coordinator->get_hot_key_monitor(),
      CqlServerOptions{
          .sharding = {get_core_id(), get_core_count(), configuration.sharding_ignore_msb,
                       configuration.shard_aware_port},
          .request_memory_bytes = request_memory_bytes,
          .max_frame_size = std::min(configuration.max_frame_size.bytes, request_memory_bytes),
          .batching_interval = configuration.cql_batching_interval_us * 1us,
          .max_queue_delay = configuration.max_queue_delay_ms,
          .authenticator = services.security->authenticator.get(),
          .tls = configuration.cql_tls ? services.security->tls.get() : nullptr,
          .slow_request_threshold = configuration.slow_request_threshold_ms,
          .table_metrics = services.table_metrics.get(),
          .lookup_load = &services.coordinator->get_lookup_load_monitor(),
          .rpc = services.rpc.get()},
      configuration.cql_datagram_port == 0 ? 0 : configuration.cql_datagram_port + get_core_id());
  services.coordinator->set_miss_limit_function(std::bind_front(
      &AdmissionQueue::compute_miss_limit, &services.cql_server->get_admission_queue()));
  services.cql_server->get_admission_queue().set_waiting_miss_function(
      [&coordinator = *services.coordinator] { return coordinator.get_waiting_miss_count(); });
  publish_cluster_events(cluster, *services.cql_server);
}

}  // namespace

std::string_view get_node_state_name(NodeState state) {
  constexpr std::string_view kNames[] = {"starting", "serving", "draining", "drained"};
  return kNames[std::to_underlying(state)];
}

Node::Node(Configuration configuration, std::optional<Duration> founding_delay,
           std::optional<uint16_t> max_feature_level)
    : configuration_(std::move(configuration)),
      founding_delay_(founding_delay),
      max_feature_level_(max_feature_level),
      services_by_core_(get_core_count()) {}

Node::~Node() = default;

CoreServices& Node::get_services() { return services_by_core_[get_core_id()]; }

template <typename Service>
std::vector<Service*> Node::collect_services(
    std::unique_ptr<Service> CoreServices::* member) const {
  std::vector<Service*> instances;
  instances.reserve(services_by_core_.size());
  for (const CoreServices& services : services_by_core_)
    instances.push_back((services.*member).get());
  return instances;
}

Task<Result<>> Node::start() {
  log_info("starting widecore {} with {} cores of {} memory in {}", WIDECORE_VERSION,
           get_core_count(), format_value(ByteSize{get_memory_budget()}),
           configuration_.data_directory);
  CO_RETURN_IF_ERROR(co_await retry_while_in_use(
      ErrorCode::conflict, [this] { return lock_data_directory(configuration_.data_directory); }));
  CO_RETURN_IF_ERROR(co_await create_security_services());
  CO_RETURN_IF_ERROR(co_await check_ports_are_free());
  CO_RETURN_IF_ERROR(co_await retry_while_in_use(
      ErrorCode::conflict, [this] { return open_runtime_directory(configuration_); }));
  const ShardingLayout layout{get_core_count(), configuration_.sharding_ignore_msb};
  CO_RETURN_IF_ERROR(co_await open_data_directory(configuration_.data_directory, layout));
  CO_ASSIGN_OR_RETURN(Listener http_listener, co_await open_listener(kHttpPort));
  spawn(serve_http(*this, std::move(http_listener)));
  CO_RETURN_IF_ERROR(co_await open_stores());
  CO_RETURN_IF_ERROR(co_await create_replica_services());
  register_certificate_handler(*this);
  CO_RETURN_IF_ERROR(co_await create_purge_service());
  CO_RETURN_IF_ERROR(co_await create_recovery_service());
  record_boot(get_services().recovery->get_context().state.boots.back().boot_id);
  register_disk_confirmation_handler(*this);
  CO_RETURN_IF_ERROR(co_await join_cluster());
  record_rollback_handled();
  co_await run_on_all_cores([this] {
    replication::publish_preferred_spans(*get_services().cluster, *get_services().store);
    replication::register_failover_metrics(*get_services().cluster);
  });
  co_await get_services().purge->start_service();
  co_await get_services().clock->start_service();
  create_backup_context();
  backup::register_erasure_handler(*backup_context_);
  CO_RETURN_IF_ERROR(co_await join_ring());
  restore_ledger_ = std::make_unique<backup::RestoreLedger>(*backup_context_);
  backup::register_segment_handlers(*backup_context_);
  backup::start_hold_expiry(*backup_context_);
  legacy_key_mover_ = std::make_unique<LegacyKeyMover>(get_services(), *backup_context_);
  create_repair_scheduler();
  register_health_handler(*this);
  register_top_partitions_handler(*this);
  co_await start_alias_switch_service(*this);
  start_missed_timestamp_service(*this);
  cql::register_live_row_handler(*get_services().cluster, *get_services().coordinator);
  CO_RETURN_IF_ERROR(co_await start_serving_clients());
  repair_scheduler_->start_schedule();
  purge_scheduler_ = std::make_unique<convergence::PurgeScheduler>(
      get_services().recovery->get_context(), configuration_.purge_margin_s);
  spawn(drain_after_removal());
  spawn(SchedulingClass::system, run_dead_node_removal(*this));
  co_return Result<>();
}

Task<Result<Listener>> Node::open_listener(PortSetting port) const {
  const SocketAddress address{configuration_.listen_address, configuration_.*port.member};
  Result<Listener> listener = co_await retry_while_in_use(
      ErrorCode::already_exists, [&]() -> Task<Result<Listener>> { co_return listen_on(address); });
  if (listener) co_return listener;
  co_return make_error(listener.error().code, "{}; check the settings listen_address and {}",
                       listener.error().message, port.name);
}

// A node must not join a cluster and then fail to open a port.
Task<Result<>> Node::check_ports_are_free() const {
  for (const PortSetting& port : kPortSettings) CO_RETURN_IF_ERROR(co_await open_listener(port));
  co_return Result<>();
}

Task<Result<>> Node::create_security_services() {
  CO_ASSIGN_OR_RETURN(const SecurityMaterial material,
                      co_await load_security_material(configuration_));
  co_await run_on_all_cores(
      [&] { get_services().security = std::make_unique<CoreSecurity>(material); });
  co_return Result<>();
}

Task<Result<>> Node::open_stores() {
  CO_RETURN_IF_ERROR(co_await run_on_all_cores_until_error([&]() -> Task<Result<>> {
    CO_ASSIGN_OR_RETURN(get_services().store, co_await open_store(configuration_));
    co_return Result<>();
  }));
  const std::vector<storage::Store*> stores = collect_services(&CoreServices::store);
  co_return co_await import_retired_stores(configuration_.data_directory, stores);
}

Task<Result<>> Node::create_replica_services() {
  cluster::ClusterOptions cluster_options = co_await make_cluster_options(configuration_);
  if (founding_delay_) cluster_options.founding_delay = *founding_delay_;
  if (max_feature_level_) cluster_options.max_feature_level = *max_feature_level_;
  cluster_options.needs_founding_permission =
      has_founding_guard_ && !co_await check_founding_is_safe(configuration_);
  cluster_options.has_hidden_position_file =
      co_await check_for_hidden_position_file(configuration_);
  cluster_options.has_stored_data = co_await has_stored_data(*this);
  CO_ASSIGN_OR_RETURN(cluster_options.cluster_id,
                      co_await load_configured_cluster_id(configuration_));
  CO_ASSIGN_OR_RETURN(cluster_options.host_id,
                      find_configured_host_id(configuration_, get_services().security->tls.get()));
  CO_RETURN_IF_ERROR(co_await run_on_all_cores_until_error([&]() -> Task<Result<>> {
    CoreServices& services = get_services();
    services.rpc =
        std::make_unique<rpc::RpcService>(make_rpc_options(configuration_, *services.security));
    services.cluster = std::make_unique<cluster::ClusterService>(*services.rpc, cluster_options);
    services.purge_gate =
        std::make_unique<convergence::PurgeGate>(services.cluster->get_clock_gate().get_estimate());
    services.store->set_purge_horizon(std::bind_front(
        &convergence::PurgeGate::get_compaction_horizon, services.purge_gate.get()));
    storage::SSTableContext& sstables = services.store->get_tree().get_context();
    sstables.get_cleanup_rule =
        std::bind_front(&convergence::PurgeGate::get_compaction_rule, services.purge_gate.get());
    sstables.select_format = SSTableFormatSelector(*services.cluster);
    services.recovery_gate = std::make_unique<convergence::RecoveryGate>(*services.purge_gate);
    services.coordinator = std::make_unique<replication::Coordinator>(
        *services.rpc, *services.cluster, *services.store,
        replication::ReplicationOptions{
            .uses_tracked_reads = configuration_.tracked_reads,
            .hot_key_rate = configuration_.hot_key_rate,
            .storage_memory_bytes = get_storage_memory(configuration_),
            .max_unfinished_write_bytes = get_memory_share(kUnfinishedWriteMemoryFraction),
            .max_backlog_bytes = configuration_.max_backlog_size.bytes,
            .max_replay_bytes_per_second = configuration_.max_replay_rate.bytes});
    services.coordinator->set_purge_hooks(*services.purge_gate);
    services.coordinator->set_recovery_hooks(*services.recovery_gate);
    services.coordinator->get_catch_up().require_confirmations();
    create_repair_service(services, configuration_);
    co_return Result<>();
  }));
  co_await run_on_all_cores([this] {
    get_services().coordinator->connect_cores(collect_services(&CoreServices::coordinator));
  });
  co_return Result<>();
}

Task<Result<>> Node::create_purge_service() {
  std::vector<convergence::PurgeCore> cores;
  cores.reserve(services_by_core_.size());
  for (const CoreServices& core : services_by_core_) {
    cores.push_back(
        {core.purge_gate.get(), core.cluster.get(), core.coordinator.get(), core.store.get()});
  }
  CoreServices& services = get_services();
  services.clock = std::make_unique<cluster::ClockService>(
      *services.rpc, collect_services(&CoreServices::cluster),
      get_clock_state_path(configuration_.data_directory), configuration_.purge_margin_s);
  services.purge = std::make_unique<convergence::PurgeService>(
      *services.rpc, *services.clock, std::move(cores),
      convergence::PurgeOptions{.state_path = get_purge_state_path(configuration_.data_directory),
                                .margin = configuration_.purge_margin_s});
  CO_RETURN_IF_ERROR(co_await services.purge->load_state());
  co_return co_await services.clock->load_state();
}

Task<Result<>> Node::create_recovery_service() {
  std::vector<convergence::RecoveryCore> cores;
  cores.reserve(services_by_core_.size());
  for (const CoreServices& core : services_by_core_) {
    cores.push_back({core.store.get(), core.cluster.get(), core.coordinator.get(),
                     core.repair.get(), core.recovery_gate.get(), core.purge_gate.get(),
                     core.rpc.get()});
  }
  co_await run_on_all_cores([&] {
    get_services().stream_source = std::make_unique<convergence::StreamSource>(
        cores[get_core_id()], configuration_.streaming_bytes_per_second.bytes);
  });
  CoreServices& services = get_services();
  services.recovery = std::make_unique<convergence::RecoveryService>(
      *services.rpc, std::move(cores), *services.purge,
      get_recovery_state_path(configuration_.data_directory));
  if (configuration_.assume_no_disk_rollback) services.recovery->trust_disk();
  const cluster::NodeStorage storage(get_metadata_directory(configuration_.data_directory));
  CO_ASSIGN_OR_RETURN(const bool has_saved_metadata, co_await storage.check_metadata_exists());
  co_return co_await services.recovery->load_state(has_saved_metadata);
}

Task<Result<>> Node::join_cluster() {
  CoreServices& services = get_services();
  CO_RETURN_IF_ERROR(services.rpc->start_listening(collect_services(&CoreServices::rpc)));
  CO_RETURN_IF_ERROR(co_await services.cluster->start(collect_services(&CoreServices::cluster)));
  CO_RETURN_IF_ERROR(co_await record_runtime_directory(configuration_));
  if (has_founding_guard_) co_await record_membership(configuration_);
  co_await save_cluster_id(configuration_,
                           services.cluster->get_metadata()->get_topology().cluster_id);
  const uint32_t cluster_ignore_msb = services.cluster->get_metadata()->get_ignore_msb();
  if (cluster_ignore_msb == configuration_.sharding_ignore_msb) co_return Result<>();
  co_return make_error(ErrorCode::invalid_configuration,
                       "setting 'sharding_ignore_msb' is {}, but the cluster uses {}",
                       configuration_.sharding_ignore_msb, cluster_ignore_msb);
}

void Node::create_backup_context() {
  std::vector<backup::BackupServices> backup_services;
  backup_services.reserve(services_by_core_.size());
  for (const CoreServices& services : services_by_core_) {
    backup_services.push_back({*services.store, *services.rpc, *services.cluster,
                               *services.purge_gate, *services.coordinator, *services.repair});
  }
  const CoreServices& services = get_services();
  backup_context_ = std::make_unique<backup::BackupContext>(
      configuration_.data_directory, configuration_.s3_config_file, configuration_.purge_margin_s,
      configuration_.dropped_table_retention_s, std::move(backup_services), *services.clock,
      *services.purge, *services.recovery);
}

Task<Result<>> Node::join_ring() {
  CoreServices& services = get_services();
  dropped_tables_ = std::make_unique<backup::DroppedTableService>(*backup_context_);
  services.topology = std::make_unique<convergence::TopologyService>(
      services.recovery->get_context(), configuration_.read_timeout_ms);
  automation_status_.has_begun_join =
      !services.cluster->get_metadata()->get_local_node().is_in_current_ring();
  co_await services.topology->start_service();
  CO_RETURN_IF_ERROR(co_await services.recovery->start_service());
  // A joining node holds the only copies of its ranges before it serves clients.
  CO_RETURN_IF_ERROR(co_await dropped_tables_->start_service());
  co_return co_await services.topology->join_ring();
}

Task<> Node::drain_after_removal() {
  co_await get_services().topology->wait_until_removed([this] { return drain_requests(); });
  log_info("this node has left the cluster and can be stopped");
  co_await drain();
}

void Node::create_repair_scheduler() {
  CoreServices& services = get_services();
  repair_scheduler_ = std::make_unique<convergence::RepairScheduler>(
      *services.rpc, *services.cluster, collect_services(&CoreServices::repair), *services.purge,
      convergence::RepairSchedulerOptions{
          .state_path = get_repair_state_path(configuration_.data_directory),
          .interval = configuration_.repair_interval_s,
          .max_bytes_per_second = configuration_.repair_bytes_per_second.bytes});
}

Task<Result<>> Node::start_serving_clients() {
  const MonotonicTime deadline = get_monotonic_time() + kMaxCacheLoadDelay;
  co_await run_on_all_cores([&] { return get_services().store->wait_for_warm_cache(deadline); });
  co_await run_on_all_cores([this] { create_client_services(*this); });
  co_await run_on_all_cores([this] {
    get_services().query_processor->connect_cores(collect_services(&CoreServices::query_processor));
    get_services().query_processor->get_batch_log().start_replay(
        *services_by_core_[0].purge, [this](TableId table_id, const cql::BatchLog::RowKey& row) {
          return backup::check_batches_are_saved(*backup_context_, table_id, row.keyspace,
                                                 compute_token(row.bucket_key));
        });
  });
  std::vector<cql::BatchGate*> batch_gates;
  for (cql::QueryProcessor* processor : collect_services(&CoreServices::query_processor)) {
    batch_gates.push_back(&processor->get_batch_log().get_gate());
  }
  backup::connect_batch_gates(*backup_context_, std::move(batch_gates));
  cql_acceptor_ = std::make_unique<CqlAcceptor>(collect_services(&CoreServices::cql_server),
                                                configuration_.max_connections);
  if (configuration_.shard_aware_port != 0) {
    CO_ASSIGN_OR_RETURN(Listener listener, co_await open_listener(kShardAwarePort));
    cql_acceptor_->start_accepting(std::move(listener), CqlAcceptor::CoreSelection::source_port);
  }
  CO_ASSIGN_OR_RETURN(Listener listener, co_await open_listener(kCqlPort));
  log_info("serving CQL on {}", format_socket_address(listener.get_address()));
  cql_acceptor_->start_accepting(std::move(listener),
                                 CqlAcceptor::CoreSelection::fewest_connections);
  co_await get_services().cluster->announce_liveness(cluster::Liveness::serving);
  state_ = NodeState::serving;
  co_return Result<>();
}

bool is_setting_reloadable(std::string_view name) {
  constexpr std::string_view kNames[] = {
      "drain_timeout_ms",         "dropped_table_retention_s", "log_level",
      "max_connections",          "max_queue_delay_ms",        "repair_bytes_per_second",
      "remove_dead_node_after_s", "slow_request_threshold_ms", "streaming_bytes_per_second"};
  return std::ranges::count(kNames, name) != 0;
}

Task<> Node::apply_reloadable_settings(const Configuration& configuration) {
  for (const Setting& setting : get_settings()) {
    if (!is_setting_reloadable(setting.name)) continue;
    const Result<> assigned =
        setting.assign_value(configuration_, setting.format_value(configuration));
    WIDECORE_ASSERT(assigned, "setting={}", setting.name);
  }
  set_min_log_level(configuration.log_level);
  cql_acceptor_->set_max_connection_count(configuration.max_connections);
  repair_scheduler_->set_max_rate(configuration.repair_bytes_per_second.bytes);
  co_await run_on_all_cores([&] {
    CoreServices& services = get_services();
    services.cql_server->get_admission_queue().set_max_queue_delay(
        configuration.max_queue_delay_ms);
    services.cql_server->get_slow_request_log().set_threshold(
        configuration.slow_request_threshold_ms);
    services.stream_source->set_busy_rate(configuration.streaming_bytes_per_second.bytes);
    set_peer_repair_rate(services, configuration.repair_bytes_per_second.bytes);
  });
}

Task<> Node::drain_requests() {
  cql_acceptor_->close_listeners();
  const MonotonicTime deadline = get_monotonic_time() + configuration_.drain_timeout_ms;
  co_await run_on_all_cores([&] { return get_services().cql_server->drain_requests(deadline); });
}

Task<> Node::drain() {
  if (state_ != NodeState::serving) {
    co_await drain_completion_.wait();
    co_return;
  }
  log_info("draining");
  state_ = NodeState::draining;
  co_await run_on_all_cores([&, duration = configuration_.drain_timeout_ms / 2] {
    return get_services().coordinator->hand_over_reads(duration);
  });
  const MonotonicTime deadline = get_monotonic_time() + configuration_.drain_timeout_ms;
  co_await drain_requests();
  co_await run_on_all_cores(
      [&] { return get_services().coordinator->drain_forwarded_requests(deadline); });
  co_await get_services().recovery->prepare_stop();
  co_await get_services().cluster->announce_liveness(cluster::Liveness::down);
  co_await run_on_all_cores([&] { return get_services().store->save_cache_keys(); });
  co_await sleep_for(kDrainGracePeriod);
  const MonotonicTime close_deadline = get_monotonic_time() + kDrainGracePeriod;
  co_await run_on_all_cores(
      [&] { return get_services().cql_server->close_connections(close_deadline); });
  state_ = NodeState::drained;
  drain_completion_.set();
}

Task<> Node::run_until_terminated() {
  spawn([](Node& node) -> Task<> {
    const Result<> result = co_await node.start();
    if (result) co_return;
    log_error("cannot start: {}", result.error().message);
    co_await exit_process(EXIT_FAILURE);
  }(*this));
  co_await wait_for_termination_signal();
  if (state_ != NodeState::starting) co_await drain();
  log_info("node stopped");
  co_await exit_process(EXIT_SUCCESS);
}

}  // namespace widecore::server
