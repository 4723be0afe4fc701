#include "client/topology.h"

#include <charconv>

#include "client/result_set.h"
#include "protocol/request.h"

namespace widecore::client {
namespace {

Task<Result<ResultSet>> query_table(Connection& connection, std::string_view text,
                                    size_t column_count, MonotonicTime deadline) {
  ByteBuffer frame;
  protocol::append_request_frame(frame, 0, protocol::QueryRequest{.text = text});
  CO_ASSIGN_OR_RETURN(Response response, co_await connection.call(frame, deadline));
  auto result = ResultSet::decode(std::move(response.message));
  if (result && result->get_columns().size() != column_count) {
    co_return protocol::make_malformed_message_error("Rows");
  }
  co_return result;
}

template <std::integral T>
T parse_integer(Bytes text) {
  T number = 0;
  std::from_chars(text.data(), text.data() + text.size(), number);
  return number;
}

// Returns nothing for a strategy without token placement, such as that of system keyspaces.
std::optional<ReplicationSettings> parse_replication(Value replication) {
  ReplicationSettings settings;
  Bytes strategy;
  const std::vector<Bytes> entries = decode_collection(replication);
  for (size_t index = 0; index + 1 < entries.size(); index += 2) {
    const Bytes value = entries[index + 1];
    if (entries[index] == "class") {
      strategy = value;
    } else if (entries[index] == "replication_factor") {
      settings.replication_factor = parse_integer<uint32_t>(value);
    } else {
      settings.datacenter_factors.emplace(entries[index], parse_integer<uint32_t>(value));
    }
  }
  if (strategy.ends_with("SimpleStrategy")) return settings;
  if (!strategy.ends_with("NetworkTopologyStrategy")) return std::nullopt;
  settings.strategy = ReplicationStrategy::network_topology;
  return settings;
}

}  // namespace

Task<Result<std::string>> fetch_cluster_name(Connection& connection, MonotonicTime deadline) {
  CO_ASSIGN_OR_RETURN(
      const ResultSet rows,
      co_await query_table(connection, "SELECT cluster_name FROM system.local", 1, deadline));
  if (rows.get_row_count() != 1) co_return protocol::make_malformed_message_error("Rows");
  co_return std::string(rows.get_row(0)[0].get_bytes());
}

Task<Result<Topology>> fetch_topology(std::shared_ptr<Connection> connection, uint16_t port,
                                      MonotonicTime deadline) {
  Topology topology;
  std::vector<RingNode> nodes;
  std::string local_schema_version;
  for (const std::string_view table : {"local", "peers"}) {
    const std::string text = fmt::format(
        "SELECT rpc_address, data_center, rack, tokens, schema_version FROM system.{}", table);
    CO_ASSIGN_OR_RETURN(const ResultSet rows, co_await query_table(*connection, text, 5, deadline));
    for (size_t index = 0; index < rows.get_row_count(); ++index) {
      const std::span<const Value> row = rows.get_row(index);
      const bool is_local = table == "local";
      const auto ip =
          is_local ? connection->get_address().ip : decode_ip_address(row[0].get_bytes());
      if (!ip) continue;
      topology.addresses.push_back({*ip, port});
      RingNode& node =
          nodes.emplace_back(std::string(row[1].get_bytes()), std::string(row[2].get_bytes()));
      for (const Bytes token : decode_collection(row[3])) {
        node.tokens.push_back(parse_integer<Token>(token));
      }
      if (is_local) local_schema_version = row[4].get_bytes();
      if (row[4].get_bytes() != local_schema_version) topology.has_schema_agreement = false;
    }
    if (nodes.empty()) co_return make_error(ErrorCode::protocol_error, "system.local is empty");
  }
  topology.ring = std::make_shared<TokenRing>(std::move(nodes));

  CO_ASSIGN_OR_RETURN(
      const ResultSet keyspaces,
      co_await query_table(*connection,
                           "SELECT keyspace_name, replication FROM system_schema.keyspaces", 2,
                           deadline));
  for (size_t index = 0; index < keyspaces.get_row_count(); ++index) {
    const std::span<const Value> row = keyspaces.get_row(index);
    if (auto settings = parse_replication(row[1])) {
      topology.replica_maps.emplace(row[0].get_bytes(),
                                    ReplicaMap(topology.ring, std::move(*settings)));
    }
  }
  co_return topology;
}

}  // namespace widecore::client
