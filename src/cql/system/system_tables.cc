#include "cql/system/system_tables.h"

#include <algorithm>

#include "cluster/cluster_service.h"
#include "cql/execution/execution_services.h"
#include "cql/system/node_rows.h"
#include "cql/system/schema_rows.h"
#include "protocol/handshake.h"

namespace widecore::cql {
namespace {

// Drivers choose their schema queries by this version, and cqlsh needs 4 for DESCRIBE.
constexpr std::string_view kReleaseVersion = "4.0.0";

void start_node_row(SystemRowWriter& writer, const cluster::ClusterService& cluster,
                    const cluster::NodeInfo& node) {
  writer.add_row();
  writer.set_value("data_center", node.datacenter);
  writer.set_value("rack", node.rack);
  writer.set_value("host_id", node.host_id.view());
  writer.set_value("release_version", kReleaseVersion);
  writer.set_value("rpc_address", node.client_address.ip.view());
  writer.set_value("schema_version", cluster.get_schema_version(node.id).view());
  std::vector<std::string> tokens(node.tokens.size());
  std::ranges::transform(node.tokens, tokens.begin(),
                         [](Token token) { return std::to_string(token); });
  std::ranges::sort(tokens);
  writer.set_elements("tokens", tokens);
}

void write_local_row(SystemRowWriter& writer, const cluster::ClusterService& cluster) {
  const cluster::NodeInfo& node = cluster.get_metadata()->get_local_node();
  start_node_row(writer, cluster, node);
  writer.set_value("key", "local");
  writer.set_value("bootstrapped", "COMPLETED");
  writer.set_value("broadcast_address", node.address.ip.view());
  writer.set_value("listen_address", node.address.ip.view());
  writer.set_value("cluster_name", cluster.get_metadata()->get_cluster_name());
  writer.set_value("cql_version", protocol::kCqlVersion);
  writer.set_value("native_protocol_version", "4");
  writer.set_value("partitioner", protocol::kPartitionerName);
  writer.set_integer<int32_t>("rpc_port", node.client_address.port);
}

Task<> write_peer_rows(SystemRowWriter& writer, const cluster::ClusterService& cluster,
                       std::span<const Bytes> key_prefix) {
  // NOLINTNEXTLINE(performance-unnecessary-copy-initialization): it is held across an await.
  const auto metadata = cluster.get_metadata();
  std::map<Bytes, const cluster::NodeInfo*> peers;
  for (const cluster::NodeInfo& node : metadata->get_nodes()) {
    const Bytes address = node.address.ip.view();
    if (node.id == metadata->get_local_node_id() || !node.is_in_current_ring()) continue;
    if (!key_prefix.empty() && key_prefix[0] != address) continue;
    // A node that is down may have the address that another has claimed since.
    if (node.address == metadata->get_local_node().address) continue;
    const cluster::NodeInfo*& owner = peers[address];
    if (owner == nullptr || node.address_version >= owner->address_version) owner = &node;
  }
  for (const auto& [address, node] : peers) {
    start_node_row(writer, cluster, *node);
    writer.set_value("peer", address);
    co_await yield_if_needed();
  }
}

}  // namespace

Task<std::vector<SystemRow>> read_system_table(ExecutionServices& services,
                                               const TableSchema& table,
                                               std::span<const Bytes> key_prefix) {
  const cluster::ClusterService& cluster = services.cluster;
  // NOLINTNEXTLINE(performance-unnecessary-copy-initialization): it is held across an await.
  const auto metadata = cluster.get_metadata();
  if (table.keyspace == "system_schema") {
    const Schema& schema = metadata->get_schema();
    co_return co_await services.long_jobs.run_job(
        key_prefix.size() < 2 && is_large_schema(schema),
        [&] { return list_schema_rows(schema, services.system_schema, table, key_prefix); });
  }
  SystemRowWriter writer(table);
  if (table.name == "local") write_local_row(writer, cluster);
  if (table.name == "peers") co_await write_peer_rows(writer, cluster, key_prefix);
  if (NodeInspector* const inspector = services.options.inspector.get()) {
    if (table.name == "clients") co_await write_client_rows(writer, *inspector);
    if (table.name == "size_estimates") {
      co_await write_size_estimate_rows(writer, *inspector, *metadata, key_prefix);
    }
    if (table.name == "large_partitions") {
      co_await write_large_partition_rows(writer, *inspector, metadata->get_schema(), key_prefix);
    }
  }
  // cqlsh prints the result of LIST only if it knows a keyspace of this name.
  constexpr std::string_view kAuthKeyspace = "system_auth";
  if (table.keyspace == "system_virtual_schema" && table.name == "keyspaces" &&
      cluster.get_metadata()->get_schema().find_keyspace(kAuthKeyspace) == nullptr) {
    writer.add_row();
    writer.set_value("keyspace_name", kAuthKeyspace);
  }
  co_return writer.release_rows();
}

}  // namespace widecore::cql
