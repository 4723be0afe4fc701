#include "cql/system/node_rows.h"

#include <algorithm>
#include <cmath>

#include "model/alias.h"
#include "runtime/scheduler.h"

namespace widecore::cql {
namespace {

using storage::TokenSpan;

std::vector<const TableSchema*> select_tables(const Schema& schema,
                                              std::span<const Bytes> key_prefix) {
  std::vector<const TableSchema*> tables;
  for (const auto& [keyspace_name, keyspace] : schema.keyspaces) {
    if (!key_prefix.empty() && key_prefix[0] != keyspace_name) continue;
    for (const auto& [name, table] : list_tables_and_aliases(*keyspace)) {
      if (name == kBatchLogTableName || (key_prefix.size() > 1 && key_prefix[1] != name)) continue;
      tables.push_back(table.get());
    }
  }
  return tables;
}

void start_table_row(SystemRowWriter& writer, const TableSchema& table) {
  writer.add_row();
  writer.set_value("keyspace_name", table.keyspace);
  writer.set_value("table_name", table.name);
}

// The ranges whose first replica in this datacenter is this node, with the bounds that drivers see.
// A range of one token is omitted: it would count a whole block, from which clients extrapolate.
std::vector<TokenSpan> list_primary_spans(const cluster::ClusterMetadata& metadata,
                                          const ReplicaMap& replica_map) {
  const cluster::NodeInfo& local_node = metadata.get_local_node();
  const auto tokens = replica_map.get_ring().get_node_tokens();
  std::vector<TokenSpan> spans;
  const auto add_range = [&](Token start, Token end) {
    if (start < end && start + 1 != end) spans.push_back({start + 1, end});
  };
  for (const size_t range : replica_map.list_node_ranges(local_node.id)) {
    const std::span<const NodeId> replicas = replica_map.get_range_replicas(range);
    const auto primary = std::ranges::find_if(replicas, [&](NodeId id) {
      return metadata.get_node(id).datacenter == local_node.datacenter;
    });
    if (primary == replicas.end() || *primary != local_node.id) continue;
    const size_t index = replica_map.get_ring().get_node_token_index(range);
    // While tokens are regrouped, a range of vacant tokens has the node token of the next range.
    if (replica_map.get_ring().find_range_index(tokens[index].first) != range) continue;
    add_range(index == 0 ? kMinToken : tokens[index - 1].first, tokens[index].first);
    if (index == 0) add_range(tokens.back().first, kMaxToken);
  }
  return spans;
}

}  // namespace

Task<> write_client_rows(SystemRowWriter& writer, NodeInspector& inspector) {
  for (const ClientInfo& client : co_await inspector.list_clients()) {
    writer.add_row();
    writer.set_value("address", client.address.ip.view());
    writer.set_integer<int32_t>("port", client.address.port);
    writer.set_integer<int32_t>("shard_id", static_cast<int32_t>(client.core));
    writer.set_value("connection_stage", client.is_ready ? "READY" : "ESTABLISHED");
    writer.set_integer<int64_t>("request_count", static_cast<int64_t>(client.request_count));
    if (!client.username.empty()) writer.set_value("username", client.username);
    if (!client.driver_name.empty()) writer.set_value("driver_name", client.driver_name);
    if (!client.keyspace.empty()) writer.set_value("keyspace_name", client.keyspace);
    co_await yield_if_needed();
  }
}

Task<> write_size_estimate_rows(SystemRowWriter& writer, NodeInspector& inspector,
                                const cluster::ClusterMetadata& metadata,
                                std::span<const Bytes> key_prefix) {
  for (const TableSchema* table : select_tables(metadata.get_schema(), key_prefix)) {
    const std::vector<TokenSpan> spans =
        list_primary_spans(metadata, *metadata.find_replica_map(table->keyspace));
    const auto estimates = co_await inspector.estimate_sizes(table->table_id, spans);
    // A range may have less than one partition, so each passes its rounding error to the next.
    double remainder = 0;
    for (size_t index = 0; index < spans.size(); ++index) {
      const auto [bytes, partition_count] = estimates[index];
      remainder += partition_count;
      const auto count = static_cast<int64_t>(std::ceil(remainder));
      remainder -= static_cast<double>(count);
      start_table_row(writer, *table);
      writer.set_value("range_start", std::to_string(spans[index].first - 1));
      writer.set_value("range_end", std::to_string(spans[index].last));
      writer.set_integer<int64_t>("partitions_count", count);
      writer.set_integer<int64_t>(
          "mean_partition_size",
          count == 0 ? 0 : std::llround(static_cast<double>(bytes) / partition_count));
    }
    co_await yield_if_needed();
  }
}

Task<> write_large_partition_rows(SystemRowWriter& writer, NodeInspector& inspector,
                                  const Schema& schema, std::span<const Bytes> key_prefix) {
  for (const TableSchema* table : select_tables(schema, key_prefix)) {
    for (const auto& [bytes, token] : co_await inspector.list_largest_partitions(table->table_id)) {
      start_table_row(writer, *table);
      writer.set_integer<int64_t>("partition_size", static_cast<int64_t>(bytes));
      writer.set_integer<int64_t>("partition_token", token);
    }
    co_await yield_if_needed();
  }
}

}  // namespace widecore::cql
