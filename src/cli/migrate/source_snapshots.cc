#include "cli/migrate/source_snapshots.h"

#include <algorithm>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <nlohmann/json.hpp>
#include <sstream>

#include "base/checksum.h"
#include "base/uuid.h"
#include "cql/value/temporal.h"

namespace widecore::migrate {
namespace {

using Path = std::filesystem::path;

constexpr std::string_view kDataSuffix = "Data.db";

struct Manifest {
  std::vector<std::string> data_paths;
  int64_t creation_seconds = 0;
  uint64_t fingerprint = 0;
};

Result<std::string> read_snapshot_file(const Path& path) {
  const std::ifstream file(path, std::ios::binary);
  if (!file) {
    return make_error(ErrorCode::not_found,
                      "cannot read {}: {}; --snapshot needs all files of a node's "
                      "KEYSPACE/TABLE-ID/snapshots/NAME",
                      path.string(), std::strerror(errno));
  }
  std::ostringstream contents;
  contents << file.rdbuf();
  return std::move(contents).str();
}

Result<> check_table_id(const Path& directory, const TableLayout& layout) {
  ASSIGN_OR_RETURN(const std::string schema, read_snapshot_file(directory / "schema.cql"));
  Uuid id;
  std::memcpy(id.bytes.data(), layout.id.data(), std::min(id.bytes.size(), layout.id.size()));
  if (schema.contains(format_uuid(id))) return {};
  return make_error(ErrorCode::invalid_argument,
                    "{} is a snapshot of another table: its schema.cql lacks the id {} of {}",
                    directory.string(), format_uuid(id), layout.name);
}

Result<Manifest> load_manifest(const Path& directory) {
  const Path path = directory / "manifest.json";
  ASSIGN_OR_RETURN(const std::string text, read_snapshot_file(path));
  std::vector<std::string> file_names;
  Manifest manifest{.fingerprint = compute_hash(text)};
  try {
    const auto document = nlohmann::json::parse(text);
    document.at("files").get_to(file_names);
    // Cassandra records the time from version 4.1 on.
    manifest.creation_seconds =
        cql::parse_timestamp(document.value("created_at", "")).value_or(0) / 1000;
  } catch (const nlohmann::json::exception& exception) {
    return make_error(ErrorCode::corruption, "{} is damaged: {}", path.string(), exception.what());
  }
  for (const std::string& name : file_names) {
    if (!name.ends_with(kDataSuffix)) {
      return make_error(ErrorCode::corruption, "{} is damaged: '{}' is not a {} file",
                        path.string(), name, kDataSuffix);
    }
    if (name.starts_with('.')) continue;  // The subdirectory of a secondary index.
    const std::string& data_path = manifest.data_paths.emplace_back(directory / name);
    // It has positions in the commit log of its node, so it differs between replicas.
    ASSIGN_OR_RETURN(const std::string statistics,
                     read_snapshot_file(data_path.substr(0, data_path.size() - kDataSuffix.size()) +
                                        "Statistics.db"));
    manifest.fingerprint = compute_hash(statistics, manifest.fingerprint);
  }
  return manifest;
}

// Returns the directory of each node that `arguments` name.
Result<std::map<NodeId, Path>> parse_snapshot_arguments(std::span<const std::string> arguments,
                                                        std::span<const SocketAddress> addresses) {
  std::map<NodeId, Path> directories;
  for (const std::string& argument : arguments) {
    const size_t separator = argument.find('=');
    const Result<IpAddress> ip = parse_ip_address(argument.substr(0, separator));
    if (separator == std::string::npos || separator + 1 == argument.size() || !ip) {
      return make_error(ErrorCode::invalid_argument,
                        "--snapshot: expected IP_ADDRESS=DIRECTORY, got '{}'", argument);
    }
    const auto address = std::ranges::find(addresses, *ip, &SocketAddress::ip);
    if (address == addresses.end()) {
      return make_error(ErrorCode::invalid_argument,
                        "--snapshot: no node of the source has the CQL address {}; if the node has "
                        "left, take new snapshots on all nodes",
                        format_ip_address(*ip));
    }
    const Path directory = std::filesystem::absolute(argument.substr(separator + 1));
    if (!directories.emplace(address - addresses.begin(), directory).second) {
      return make_error(ErrorCode::invalid_argument, "--snapshot names the node {} twice",
                        format_ip_address(*ip));
    }
  }
  return directories;
}

}  // namespace

Task<Result<HostIds>> fetch_host_ids(const Migration& migration) {
  // As in the topology, a node's own rpc_address may be a wildcard, so both queries need one node.
  const client::SessionOptions& options = migration.options.source.session;
  const SocketAddress address = migration.source_session.get_topology().addresses[0];
  CO_ASSIGN_OR_RETURN(const auto connector, co_await client::Connector::create(options));
  CO_ASSIGN_OR_RETURN(const client::ResultSet local,
                      co_await query_node(*connector, address, "SELECT host_id FROM system.local"));
  CO_ASSIGN_OR_RETURN(
      const client::ResultSet peers,
      co_await query_node(*connector, address, "SELECT host_id, rpc_address FROM system.peers"));
  HostIds host_ids;
  if (local.get_row_count() == 1) {
    host_ids[format_ip_address(address.ip)] = local.get_row(0)[0].get_bytes();
  }
  for (size_t index = 0; index < peers.get_row_count(); ++index) {
    const auto ip = decode_ip_address(peers.get_row(index)[1].get_bytes());
    if (ip) host_ids[format_ip_address(*ip)] = peers.get_row(index)[0].get_bytes();
  }
  co_return host_ids;
}

Result<SourceSnapshots> load_source_snapshots(const Migration& migration, const HostIds& host_ids) {
  const client::Topology& topology = migration.source_session.get_topology();
  const std::string& table = migration.options.source.table;
  const auto replica_map = topology.replica_maps.find(table.substr(0, table.find('.')));
  if (replica_map == topology.replica_maps.end()) {
    return make_error(ErrorCode::invalid_argument,
                      "the keyspace of {} must have SimpleStrategy or NetworkTopologyStrategy",
                      table);
  }
  ASSIGN_OR_RETURN(const auto directories,
                   parse_snapshot_arguments(migration.options.snapshots, topology.addresses));
  SourceSnapshots snapshots{.min_creation_seconds = UINT32_MAX};
  std::ranges::copy(topology.ring->get_tokens(), std::back_inserter(snapshots.ring_tokens));
  std::map<uint64_t, Path> directories_by_fingerprint;
  std::string missing_addresses;
  for (size_t node = 0; node < topology.addresses.size(); ++node) {
    const std::vector<size_t> ranges = replica_map->second.list_node_ranges(node);
    if (ranges.empty()) continue;
    if (!directories.contains(node)) {
      missing_addresses += ' ' + format_ip_address(topology.addresses[node].ip);
      continue;
    }
    const Path& directory = directories.at(node);
    ASSIGN_OR_RETURN(Manifest manifest, load_manifest(directory));
    RETURN_IF_ERROR(check_table_id(directory, migration.source_layout));
    const auto [first, is_new] =
        directories_by_fingerprint.emplace(manifest.fingerprint, directory);
    if (!is_new && !manifest.data_paths.empty()) {
      return make_error(ErrorCode::invalid_argument,
                        "--snapshot: {} and {} are the same snapshot; each node needs its own",
                        first->second.string(), directory.string());
    }
    const std::string address = format_ip_address(topology.addresses[node].ip);
    NodeSnapshot& snapshot = snapshots.nodes.emplace_back(
        address, host_ids.contains(address) ? host_ids.at(address) : "",
        std::move(manifest.data_paths), std::vector<bool>(snapshots.ring_tokens.size()));
    for (const size_t range_index : ranges) {
      snapshot.is_range_replicated[range_index] = true;
      // A sum, because the order of the nodes depends on the contact point.
      snapshots.fingerprint +=
          compute_hash(std::to_string(snapshots.ring_tokens[range_index]), manifest.fingerprint);
    }
    snapshots.min_creation_seconds =
        std::min(snapshots.min_creation_seconds, manifest.creation_seconds);
  }
  if (missing_addresses.empty()) return snapshots;
  return make_error(ErrorCode::invalid_argument,
                    "--snapshot is missing for these replicas of {}, which may have writes that "
                    "the others lack:{}",
                    table, missing_addresses);
}

}  // namespace widecore::migrate
