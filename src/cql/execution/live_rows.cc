#include "cql/execution/live_rows.h"

#include <algorithm>
#include <limits>

#include "cluster/cluster_service.h"
#include "cluster/schema/schema_barrier.h"
#include "replication/coordinator.h"
#include "rpc/rpc_service.h"
#include "runtime/synchronization.h"
#include "runtime/unix_time.h"

namespace widecore::cql {
namespace {

constexpr Duration kQueryTimeout = 8s;
constexpr size_t kMaxRowCount = 100'000;  // Of one node.
constexpr size_t kMaxConcurrentReads = 16;

// The receiver answers for those of `keys` that it replicates.
struct LiveRowRequest {
  static constexpr rpc::Verb kVerb{185, rpc::Lane::bulk, SchedulingClass::scan};
  using Response = RowPositions;

  std::string keyspace;
  TableId table_id;
  MetadataEpoch placement_version;
  std::vector<std::string> keys;
  std::string ranges;  // See Slice::ranges.
  WIDECORE_FIELDS(keyspace, table_id, placement_version, keys, ranges)
};

class LocalRowReader {
 public:
  LocalRowReader(replication::Coordinator& coordinator, const ReplicaMap& replica_map, NodeId node)
      : coordinator_(coordinator), replica_map_(replica_map), node_(node) {}

  Task<Result<>> read_partition(PartitionKey key, Bytes ranges);
  RowPositions take_rows() { return std::move(rows_); }

 private:
  replication::Coordinator& coordinator_;
  const ReplicaMap& replica_map_;
  const NodeId node_;
  const MonotonicTime deadline_ = get_monotonic_time() + kQueryTimeout;
  RowPositions rows_;
  size_t row_count_ = 0;
};

Task<Result<>> LocalRowReader::read_partition(PartitionKey key, Bytes ranges) {
  const std::span<const NodeId> replicas = replica_map_.get_replicas(key.token);
  const size_t index = std::ranges::find(replicas, node_) - replicas.begin();
  if (index == replicas.size()) co_return Result<>();
  // The level applies instead of the mask while ranges move.
  replication::RequestOptions options{.consistency = ConsistencyLevel::each_quorum,
                                      .deadline = deadline_};
  if (index < std::numeric_limits<uint64_t>::digits) {
    options.required_replica_mask = uint64_t{1} << index;
  }
  ReadCommand command{
      .key = key, .slice = {.ranges = ranges}, .now = get_wall_seconds(), .bypass_cache = true};
  ByteBuffer unread_ranges;
  while (true) {
    CO_ASSIGN_OR_RETURN(const ReadResult result,
                        co_await coordinator_.read(replica_map_, command, options));
    for (EntryCursor entry(parse_partition(result.partition).entries); entry.is_valid();
         entry.advance()) {
      Cell cell;
      if (!entry.is_row() || !entry.get_row().get_cells().read_next(cell)) continue;
      if (++row_count_ > kMaxRowCount) {
        co_return make_error(ErrorCode::unavailable, "it has over {} live rows", kMaxRowCount);
      }
      rows_[std::string(key.bytes)].emplace(entry.get_position());
    }
    if (!result.has_more) co_return Result<>();
    unread_ranges.clear();
    intersect_ranges(ranges, {.start = result.resume_position}, unread_ranges);
    command.slice.ranges = unread_ranges;
    co_await yield_if_needed();
  }
}

Task<Result<RowPositions>> read_local_rows(cluster::ClusterService& cluster,
                                           replication::Coordinator& coordinator,
                                           LiveRowRequest request) {
  const auto replica_map = cluster.get_metadata()->find_replica_map(request.keyspace);
  if (replica_map == nullptr || replica_map->get_version() != request.placement_version) {
    co_return make_error(ErrorCode::not_ready, "the node has another placement than version {}",
                         request.placement_version);
  }
  LocalRowReader reader(coordinator, *replica_map, cluster.get_metadata()->get_local_node_id());
  for (std::span<const std::string> keys = request.keys; !keys.empty();) {
    std::vector<Task<Result<>>> reads;
    for (; !keys.empty() && reads.size() < kMaxConcurrentReads; keys = keys.subspan(1)) {
      reads.push_back(reader.read_partition({request.table_id, compute_token(keys[0]), keys[0]},
                                            request.ranges));
    }
    CO_RETURN_IF_ERROR(co_await when_all_succeed(std::move(reads)));
  }
  co_return reader.take_rows();
}

// It is shared with the calls, which may outlast the query.
struct LiveRowQuery {
  LiveRowRequest request;
  RowPositions rows;
  std::set<NodeId> unanswered_nodes;  // Includes the failed ones.
  std::map<NodeId, std::string> failures;
  ConditionVariable has_outcome;
};

Task<> query_node(cluster::ClusterService& cluster, replication::Coordinator& coordinator,
                  NodeId id, std::shared_ptr<LiveRowQuery> query) {
  const auto metadata = cluster.get_metadata();
  Result<RowPositions> rows = make_error(ErrorCode::unavailable, "it is down");
  if (id == metadata->get_local_node_id()) {
    rows = co_await read_local_rows(cluster, coordinator, query->request);
  } else if (cluster.is_node_up(id)) {
    rows = co_await cluster.get_rpc().call(metadata->get_node(id).get_endpoint(), query->request,
                                           get_monotonic_time() + kQueryTimeout);
  }
  if (rows) {
    for (auto& [key, positions] : *rows) query->rows[key].merge(positions);
    query->unanswered_nodes.erase(id);
  } else {
    query->failures[id] = rows.error().message;
  }
  query->has_outcome.notify_all();
}

}  // namespace

void register_live_row_handler(cluster::ClusterService& cluster,
                               replication::Coordinator& coordinator) {
  cluster.get_rpc().register_call_handler<LiveRowRequest>(
      [&cluster, &coordinator](rpc::Endpoint, LiveRowRequest request) {
        return read_local_rows(cluster, coordinator, std::move(request));
      });
}

Task<Result<RowPositions>> list_live_rows(cluster::ClusterService& cluster,
                                          replication::Coordinator& coordinator,
                                          const TableSchema& table, std::vector<std::string> keys,
                                          Bytes ranges) {
  // NOLINTNEXTLINE(performance-unnecessary-copy-initialization): it is held across an await.
  const auto metadata = cluster.get_metadata();
  const auto replica_map = metadata->find_replica_map(table.keyspace);
  if (replica_map == nullptr) co_return RowPositions();
  const auto query = std::make_shared<LiveRowQuery>();
  for (const std::string& key : keys) {
    const std::span<const NodeId> replicas = replica_map->get_replicas(compute_token(key));
    query->unanswered_nodes.insert(replicas.begin(), replicas.end());
  }
  query->request = {table.keyspace, table.table_id, replica_map->get_version(), std::move(keys),
                    std::string(ranges)};
  for (const NodeId id : std::set(query->unanswered_nodes)) {
    spawn(query_node(cluster, coordinator, id, query));
  }
  const auto find_quorum = [&](const auto& ids) {
    return cluster::find_quorum_among({ids.begin(), ids.end()}, *replica_map,
                                      metadata->get_topology());
  };
  while (!find_quorum(query->unanswered_nodes).empty()) {
    if (const auto quorum = find_quorum(std::views::keys(query->failures)); !quorum.empty()) {
      co_return make_error(ErrorCode::unavailable, "a quorum has not answered, such as node {}: {}",
                           format_ip_address(metadata->get_node(quorum[0]).address.ip),
                           query->failures.at(quorum[0]));
    }
    co_await query->has_outcome.wait();
  }
  co_return std::move(query->rows);
}

}  // namespace widecore::cql
