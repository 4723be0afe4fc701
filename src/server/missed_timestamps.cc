#include "server/missed_timestamps.h"

#include "base/logging.h"
#include "cluster/cluster_service.h"
#include "cluster/schema/schema_barrier.h"
#include "model/alias.h"
#include "replication/coordinator.h"
#include "rpc/rpc_service.h"
#include "runtime/cross_core.h"
#include "runtime/timer.h"
#include "server/node.h"
#include "storage/store.h"

namespace widecore::server {
namespace {

// The first timeout bounds the delay by a node that has failed and still counts as up. It doubles
// after each failed attempt.
constexpr Duration kMinQueryTimeout = 200ms;
constexpr Duration kMaxQueryTimeout = 10s;
constexpr Duration kRetryDelay = 100ms;

// A node answers only if it has all data of the tables for its ranges in that placement.
struct MaxTimestampRequest {
  static constexpr rpc::Verb kVerb{238, rpc::Lane::control, SchedulingClass::system};
  using Response = Timestamp;

  MetadataEpoch placement_epoch;
  std::string keyspace;
  std::vector<TableId> table_ids;
  WIDECORE_FIELDS(placement_epoch, keyspace, table_ids)
};

// The ranges that a node has released never count as readable.
Task<Result<>> check_has_all_data(CoreServices& services, const MaxTimestampRequest& request) {
  // NOLINTNEXTLINE(performance-unnecessary-copy-initialization): it is held across an await.
  const auto metadata = services.cluster->get_metadata();
  const auto replica_map = metadata->find_replica_map(request.keyspace);
  if (replica_map == nullptr ||
      metadata->get_topology().placement_epoch != request.placement_epoch) {
    co_return make_error(ErrorCode::not_ready, "the node has another placement than epoch {}",
                         request.placement_epoch);
  }
  const replication::RecoveryHooks& recovery = services.coordinator->get_recovery_hooks();
  for (Token first = kMinToken;;) {
    const Token last = replica_map->get_ring().find_range_end(first);
    const auto can_serve = [&](TableId id) { return recovery.can_serve_reads(id, first, last); };
    if (std::ranges::count(replica_map->get_replicas(first), metadata->get_local_node_id()) != 0 &&
        !std::ranges::all_of(request.table_ids, can_serve)) {
      co_return make_error(ErrorCode::not_ready, "the node is recovering tokens {} to {}", first,
                           last);
    }
    if (last == kMaxToken) co_return Result<>();
    first = last + 1;
    co_await yield_if_needed();
  }
}

Task<Result<Timestamp>> find_core_timestamp(CoreServices& services,
                                            const MaxTimestampRequest& request) {
  CO_RETURN_IF_ERROR(co_await check_has_all_data(services, request));
  Timestamp timestamp = kMissingTimestamp;
  for (const TableId id : request.table_ids) {
    CO_ASSIGN_OR_RETURN(
        const Timestamp table_timestamp,
        co_await run_in_class(SchedulingClass::scan, services.store->find_max_timestamp(id)));
    timestamp = std::max(timestamp, table_timestamp);
  }
  CO_RETURN_IF_ERROR(co_await check_has_all_data(services, request));
  co_return timestamp;
}

class MissedTimestampService {
 public:
  explicit MissedTimestampService(Node& node)
      : node_(node), cluster_(*node.get_services().cluster), rpc_(*node.get_services().rpc) {}

  Task<> run_service();

 private:
  Task<Result<Timestamp>> find_local_timestamp(MaxTimestampRequest request);
  // Covers every write that a quorum had acknowledged before the call.
  Task<Result<Timestamp>> find_cluster_timestamp(const cluster::ClusterMetadata& metadata,
                                                 const MaxTimestampRequest& request);
  Task<Result<>> measure_alias(const cluster::ClusterMetadata& metadata, const TableSchema& alias);

  Node& node_;
  cluster::ClusterService& cluster_;
  rpc::RpcService& rpc_;
  Duration query_timeout_ = kMinQueryTimeout;
  // SSTables of an earlier release can take longer than many queries' timeouts.
  bool is_answering_ = false;
};

Task<Result<Timestamp>> MissedTimestampService::find_local_timestamp(MaxTimestampRequest request) {
  if (std::exchange(is_answering_, true)) {
    co_return make_error(ErrorCode::not_ready, "the node is answering an earlier query");
  }
  const std::vector<Result<Timestamp>> results =
      co_await run_on_all_cores([&] { return find_core_timestamp(node_.get_services(), request); });
  is_answering_ = false;
  Timestamp timestamp = kMissingTimestamp;
  for (const Result<Timestamp>& result : results) {
    CO_RETURN_IF_ERROR(result);
    timestamp = std::max(timestamp, *result);
  }
  co_return timestamp;
}

Task<Result<Timestamp>> MissedTimestampService::find_cluster_timestamp(
    const cluster::ClusterMetadata& metadata, const MaxTimestampRequest& request) {
  const MonotonicTime deadline = get_monotonic_time() + query_timeout_;
  const auto query_node = [&](const cluster::NodeInfo& peer) -> Task<Result<Timestamp>> {
    if (peer.id == metadata.get_local_node_id()) co_return co_await find_local_timestamp(request);
    if (!cluster_.is_node_up(peer.id)) co_return make_error(ErrorCode::unavailable, "it is down");
    co_return co_await rpc_.call(peer.get_endpoint(), request, deadline);
  };
  std::vector<Task<Result<Timestamp>>> queries;
  for (const cluster::NodeInfo& peer : metadata.get_nodes()) queries.push_back(query_node(peer));
  const std::vector<Result<Timestamp>> answers = co_await when_all(std::move(queries));
  Timestamp timestamp = kMissingTimestamp;
  std::vector<NodeId> failed_nodes;
  for (const cluster::NodeInfo& peer : metadata.get_nodes()) {
    timestamp = std::max(timestamp, answers[peer.id].value_or(kMissingTimestamp));
    if (!answers[peer.id]) failed_nodes.push_back(peer.id);
  }
  const std::vector<NodeId> quorum = cluster::find_quorum_among(
      failed_nodes, *metadata.find_replica_map(request.keyspace), metadata.get_topology());
  if (quorum.empty()) co_return timestamp;
  co_return make_error(ErrorCode::unavailable, "a quorum has not answered, such as node {}: {}",
                       format_ip_address(metadata.get_node(quorum[0]).address.ip),
                       answers[quorum[0]].error().message);
}

Task<Result<>> MissedTimestampService::measure_alias(const cluster::ClusterMetadata& metadata,
                                                     const TableSchema& alias) {
  const Schema& schema = metadata.get_schema();
  MaxTimestampRequest request{metadata.get_topology().placement_epoch, alias.keyspace};
  Timestamp timestamp = kMissingTimestamp;
  for (const std::string& name : alias.target_tables) {
    const auto table = schema.find_table(alias.keyspace, name);
    if (table->max_missed_timestamp != kUnmeasuredTimestamp) {
      request.table_ids.push_back(table->table_id);
      timestamp = std::max(timestamp, table->max_missed_timestamp);
    } else if (!co_await cluster_.wait_for_table_release(table->table_id,
                                                         get_monotonic_time() + kMaxQueryTimeout)) {
      co_return make_error(ErrorCode::timeout, "a quorum may still write without table {}", name);
    }
  }
  CO_ASSIGN_OR_RETURN(const Timestamp stored_timestamp,
                      co_await find_cluster_timestamp(metadata, request));
  // A floor stands for the tombstones that were purged.
  for (const TableId id : request.table_ids) {
    timestamp = std::max({timestamp, schema.timestamp_floors->get_floor(id),
                          schema.timestamp_floors->get_estimated_floor(id)});
  }
  co_return co_await cluster_.change_schema(SetMissedTimestamp{
      {alias.keyspace, alias.name}, schema.change_count, std::max(timestamp, stored_timestamp)});
}

Task<> MissedTimestampService::run_service() {
  rpc_.register_call_handler<MaxTimestampRequest>(
      [this](rpc::Endpoint, MaxTimestampRequest request) {
        return find_local_timestamp(std::move(request));
      });
  while (true) {
    const bool is_leader = (co_await cluster_.get_consensus_status()).leader ==
                           cluster_.get_metadata()->get_local_node_id();
    std::shared_ptr<const cluster::ClusterMetadata> metadata = cluster_.get_metadata();
    bool is_pending = false;
    bool has_failed = false;
    for (const auto& [keyspace_name, keyspace] : metadata->get_schema().keyspaces) {
      for (const auto& [name, alias] : keyspace->aliases) {
        if (!has_unmeasured_table(*keyspace, *alias)) continue;
        is_pending = true;
        if (!is_leader) continue;
        const Result<> status = co_await measure_alias(*metadata, *alias);
        if (status) continue;
        has_failed = true;
        log_info("the timestamps that a table of alias {}.{} has missed are not measured yet: {}",
                 keyspace_name, name, status.error().message);
      }
    }
    const Duration delay = has_failed ? query_timeout_ / 2 : kRetryDelay;
    query_timeout_ = has_failed ? std::min(2 * query_timeout_, kMaxQueryTimeout) : kMinQueryTimeout;
    const MetadataEpoch epoch = std::exchange(metadata, nullptr)->get_epoch();
    co_await cluster_.wait_for_epoch(epoch + 1,
                                     is_pending ? get_monotonic_time() + delay : kNoDeadline);
  }
}

Task<> run_missed_timestamp_service(Node& node) {
  MissedTimestampService service(node);
  co_await service.run_service();
}

}  // namespace

void start_missed_timestamp_service(Node& node) {
  spawn(SchedulingClass::system, run_missed_timestamp_service(node));
}

}  // namespace widecore::server
