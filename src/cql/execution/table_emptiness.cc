#include "cql/execution/table_emptiness.h"

#include "cluster/cluster_service.h"
#include "model/partition_format.h"
#include "replication/coordinator.h"
#include "runtime/unix_time.h"

namespace widecore::cql {
namespace {

constexpr uint32_t kPageBytes = 4_KiB;

// An empty key only marks the end of a page.
bool has_items(const ScannedPartition& partition) {
  return !partition.key.empty() &&
         (partition.result.has_more || !parse_partition(partition.result.partition).is_empty());
}

}  // namespace

Task<Result<bool>> check_table_has_items(cluster::ClusterService& cluster,
                                         replication::Coordinator& coordinator,
                                         const TableSchema& table, ConsistencyLevel consistency,
                                         MonotonicTime deadline) {
  std::string after_key;
  for (Token first_token = kMinToken;;) {
    // NOLINTNEXTLINE(performance-unnecessary-copy-initialization): it is held across an await.
    const auto metadata = cluster.get_metadata();
    const auto current = metadata->get_schema().find_table(table.keyspace, table.name);
    if (current == nullptr || current->table_id != table.table_id) {
      co_return make_error(ErrorCode::stale_metadata, "table {}.{} was dropped or truncated",
                           table.keyspace, table.name);
    }
    const auto replica_map = metadata->find_replica_map(table.keyspace);
    const ScanCommand command{.table_id = table.table_id,
                              .first_token = first_token,
                              .after_key = after_key,
                              .row_limit = 1,
                              .byte_limit = kPageBytes,
                              .now = get_wall_seconds()};
    Result<ScanResult> result = co_await coordinator.scan(*replica_map, command,
                                                          {.consistency = consistency,
                                                           .deadline = deadline,
                                                           .has_blocking_read_repair = false,
                                                           .schema_epoch = metadata->get_epoch()});
    if (!result && result.error().code == ErrorCode::stale_metadata &&
        co_await cluster.wait_for_epoch(metadata->get_epoch() + 1, deadline)) {
      continue;
    }
    CO_ASSIGN_OR_RETURN(ScanResult page, std::move(result));
    if (std::ranges::any_of(page.partitions, has_items)) co_return true;
    if (!page.has_more) co_return false;
    first_token = page.partitions.back().token;
    after_key = std::move(page.partitions.back().key);
  }
}

}  // namespace widecore::cql
