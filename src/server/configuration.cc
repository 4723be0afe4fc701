#include "server/configuration.h"

#include <yaml-cpp/yaml.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <map>
#include <set>
#include <sstream>

#include "model/cql_value.h"
#include "server/yaml_settings.h"

namespace widecore::server {
namespace {

using C = Configuration;

constexpr uint32_t kMaxCoreCount = 256;

template <typename T>
Setting define_setting(std::string name, T C::* member, std::string description) {
  return {std::move(name), std::move(description),
          [member](C& target, std::string_view text) { return parse_value(text, target.*member); },
          [member](const C& source) { return format_value(source.*member); },
          std::same_as<T, std::vector<std::string>> || std::same_as<T, CpuList>};
}

// A setting whose value must lie in [min, max].
template <typename T>
Setting define_setting(std::string name, T C::* member, std::type_identity_t<T> min,
                       std::type_identity_t<T> max, std::string description) {
  Setting setting = define_setting(std::move(name), member, std::move(description));
  setting.assign_value = [=](C& target, std::string_view text) -> Result<> {
    RETURN_IF_ERROR(parse_value(text, target.*member));
    if (target.*member >= min && target.*member <= max) return {};
    return make_error(ErrorCode::invalid_configuration, "expected a value from {} to {}",
                      format_value(min), format_value(max));
  };
  return setting;
}

std::vector<Setting> build_settings() {
  return {
      define_setting("cluster_name", &C::cluster_name, "Equal on all nodes of a cluster."),
      define_setting("cluster_id", &C::cluster_id,
                     "The cluster's UUID. If set, the node founds no cluster and joins no other."),
      define_setting("cluster_id_file", &C::cluster_id_file,
                     "Holds cluster_id, on another disk than the data. The node writes it once."),
      define_setting("data_directory", &C::data_directory,
                     "Holds all persistent state. Its filesystem should support O_DIRECT."),
      define_setting("runtime_directory", &C::runtime_directory,
                     "A directory on tmpfs that outlives the process. It holds the position file."),
      define_setting("datacenter", &C::datacenter, "The node's datacenter."),
      define_setting("rack", &C::rack, "The node's rack."),
      define_setting(
          "seeds", &C::seeds,
          "Nodes to contact, as HOST or HOST:INTERNODE_PORT. Use one list on all nodes."),
      define_setting(
          "replace_address", &C::replace_address,
          "The address or host id of a dead node whose ranges this one takes at its first join."),
      define_setting(
          "host_id", &C::host_id,
          "The node's UUID. Empty selects that of its data or certificate, or a random one."),
      define_setting("sharding_ignore_msb", &C::sharding_ignore_msb, 1, 32,
                     "The ring has 2^N stripes, each divided among the cores. Equal on all nodes."),
      define_setting("replica_groupings", &C::replica_groupings, 0, 4,
                     "The groups of three replicas that a node is in. The founder's value counts."),
      define_setting("tokens_per_node", &C::tokens_per_node, 1, 256,
                     "The tokens of a node without replica groups. The founder's value counts."),
      define_setting("listen_address", &C::listen_address,
                     "The address of every port. 0.0.0.0 or :: needs advertised_address."),
      define_setting(
          "advertised_address", &C::advertised_address,
          "The address by which peers and clients know this node. Empty selects listen_address."),
      define_setting("cql_port", &C::cql_port, 1, UINT16_MAX,
                     "The CQL port. Drivers need it to be equal on all nodes."),
      define_setting("shard_aware_port", &C::shard_aware_port,
                     "The CQL port on which the source port selects the core. 0 disables it."),
      define_setting(
          "cql_datagram_port", &C::cql_datagram_port, 0, 64000,
          "Core N takes the C++ client's lookups on this UDP port plus N. 0 disables it."),
      define_setting("internode_port", &C::internode_port, 1, UINT16_MAX,
                     "The port for other nodes."),
      define_setting("http_port", &C::http_port, 1, UINT16_MAX,
                     "The port of /metrics and the admin API."),
      define_setting("superuser_password_file", &C::superuser_password_file,
                     "Holds the password of the role 'admin'. If set, clients must log in."),
      define_setting("cluster_secret_file", &C::cluster_secret_file,
                     "Holds the secret with which nodes prove their membership."),
      define_setting("alternate_cluster_secret_file", &C::alternate_cluster_secret_file,
                     "Holds a second secret that peers may prove, while the secret is replaced."),
      define_setting("cluster_secret_optional", &C::cluster_secret_optional,
                     "Whether peers may have no secret, while the secret is added or removed."),
      define_setting("cql_tls", &C::cql_tls, "Whether the CQL ports use TLS."),
      define_setting("http_tls", &C::http_tls, "Whether the HTTP port uses TLS."),
      define_setting("internode_tls", &C::internode_tls, "Whether nodes use mutual TLS."),
      define_setting("internode_tls_optional", &C::internode_tls_optional,
                     "Whether peers may connect with or without TLS, while internode_tls changes."),
      define_setting(
          "tls_certificate_file", &C::tls_certificate_file,
          "The PEM certificate chain of this node, which names its IP address or host id."),
      define_setting("tls_key_file", &C::tls_key_file, "The PEM private key of this node."),
      define_setting("tls_ca_file", &C::tls_ca_file,
                     "The PEM authorities whose certificates identify nodes of this cluster."),
      define_setting("cores", &C::cores, 0, kMaxCoreCount,
                     "The number of cores. 0 selects one for each CPU."),
      define_setting("cpus", &C::cpus,
                     "The CPUs to which the cores are pinned, in order. Empty selects all."),
      define_setting("auxiliary_cpus", &C::auxiliary_cpus,
                     "The CPUs of the auxiliary thread and kernel I/O workers. Empty selects all."),
      define_setting("memory_per_core", &C::memory_per_core, {64_MiB}, {1024_GiB},
                     "The memory budget of each core, allocated at start."),
      define_setting("storage_memory_percent", &C::storage_memory_percent, 2, 90,
                     "The share of memory_per_core for memtables, indexes and the row cache."),
      define_setting("tiered_compaction", &C::tiered_compaction,
                     "Compaction writes less, but a cache miss needs several disk reads."),
      define_setting("idle_poll_us", &C::idle_poll_us, 0us, 1s,
                     "How long an idle core polls before it sleeps. Use 0 on shared CPUs."),
      define_setting("disk_batching_interval_us", &C::disk_batching_interval_us, 0us, 10ms,
                     "The time between a fully loaded core's submissions to the disk."),
      define_setting("stall_threshold_us", &C::stall_threshold_us,
                     "A task that runs longer without yielding is logged. 0 disables this."),
      define_setting("read_timeout_ms", &C::read_timeout_ms, 1ms, 1h,
                     "The timeout of a read without USING TIMEOUT."),
      define_setting("write_timeout_ms", &C::write_timeout_ms, 1ms, 1h,
                     "The timeout of a write without USING TIMEOUT."),
      define_setting("max_queue_delay_ms", &C::max_queue_delay_ms, 0ms, 1h,
                     "A core starts to reject requests as overloaded when thousands have been "
                     "queued for this long. 0: never."),
      define_setting("drain_timeout_ms", &C::drain_timeout_ms,
                     "How long a stopping node waits for requests in flight."),
      define_setting("purge_margin_s", &C::purge_margin_s, 1s, 24h,
                     "The clock skew plus delay that a write may have without being refused."),
      define_setting("max_connections", &C::max_connections, 1, 1'000'000,
                     "CQL connections beyond this number are closed."),
      define_setting("max_frame_size", &C::max_frame_size, {64_KiB}, {256_MiB},
                     "The largest CQL request. At most 1/32 of memory_per_core takes effect."),
      define_setting(
          "cql_batching_interval_us", &C::cql_batching_interval_us, 0, 10000,
          "The time between a fully loaded core's reads of a client. It shrinks with the load."),
      define_setting(
          "write_batching_interval_us", &C::write_batching_interval_us, 0us, 10ms,
          "The time between a fully loaded core's batches of writes. It shrinks with the load."),
      define_setting(
          "internode_send_interval_us", &C::internode_send_interval_us, 0, 10000,
          "The time between a fully loaded core's sends to a replica. It shrinks with the load."),
      define_setting("tracked_reads", &C::tracked_reads,
                     "Whether a quorum read may read the storage of only one replica."),
      define_setting("allow_fields_after_recovery", &C::allow_fields_after_recovery,
                     "Whether this node adds a field to a user type whose added fields "
                     "recover-metadata-quorum may have lost."),
      define_setting("assume_no_disk_rollback", &C::assume_no_disk_rollback,
                     "Whether this node's disk is never restored from a copy, so that a restart "
                     "waits for no absent node."),
      define_setting("hot_key_rate", &C::hot_key_rate,
                     "The requests per second from which a partition's reads are coalesced, and it "
                     "may be rate-limited."),
      define_setting("max_backlog_size", &C::max_backlog_size,
                     "The commit log that each core keeps for a replica that missed writes."),
      define_setting("max_replay_rate", &C::max_replay_rate,
                     "Missed writes that a serving core accepts per second. 0 is unlimited."),
      define_setting("min_sync_interval_us", &C::min_sync_interval_us, 0us, 100ms,
                     "The time between commit log syncs while writes arrive steadily."),
      define_setting("repair_interval_s", &C::repair_interval_s, 0s, 8760h,
                     "The time between automatic repairs of a token range. 0 disables them."),
      define_setting("remove_dead_node_after_s", &C::remove_dead_node_after_s, 0s, 8760h,
                     "A node that has been down for this long is removed. 0 disables that."),
      define_setting("repair_bytes_per_second", &C::repair_bytes_per_second,
                     "The data that automatic repair compares on each core. 0 is unlimited."),
      define_setting("streaming_bytes_per_second", &C::streaming_bytes_per_second,
                     "What a core streams while its lookups read from disk. 0 is unlimited."),
      define_setting("dropped_table_retention_s", &C::dropped_table_retention_s,
                     "How long DROP and TRUNCATE keep a snapshot. 0 keeps none."),
      define_setting("s3_config_file", &C::s3_config_file,
                     "Holds the credentials, region and endpoint for backups to S3."),
      define_setting("slow_request_threshold_ms", &C::slow_request_threshold_ms,
                     "A read or write that takes this long is logged. 0 disables this."),
      define_setting("log_level", &C::log_level, "debug, info, warning or error."),
  };
}

Result<> validate_security(const Configuration& configuration) {
  const auto make_missing_error = [](std::string_view names, std::string_view reason) {
    return make_error(ErrorCode::invalid_configuration, "setting {} is required {}", names, reason);
  };
  if (!is_loopback_address(configuration.listen_address)) {
    constexpr std::string_view kReason = "unless listen_address is a loopback address";
    if (configuration.superuser_password_file.empty()) {
      return make_missing_error("'superuser_password_file'", kReason);
    }
    if (configuration.cluster_secret_file.empty() && !configuration.internode_tls) {
      return make_missing_error("'cluster_secret_file' or 'internode_tls'", kReason);
    }
    if (configuration.cluster_secret_optional && !configuration.internode_tls) {
      return make_missing_error("'internode_tls'",
                                fmt::format("for cluster_secret_optional, {}", kReason));
    }
  }
  if (configuration.internode_tls_optional) {
    if (configuration.cluster_secret_file.empty()) {
      return make_missing_error("'cluster_secret_file'", "for internode_tls_optional");
    }
    if (configuration.cluster_secret_optional) {
      return make_error(ErrorCode::invalid_configuration,
                        "settings 'cluster_secret_optional' and 'internode_tls_optional' together "
                        "would admit peers without credentials");
    }
  }
  if (!configuration.uses_tls()) return {};
  if (configuration.tls_certificate_file.empty()) {
    return make_missing_error("'tls_certificate_file'", "for TLS");
  }
  if (configuration.tls_key_file.empty()) return make_missing_error("'tls_key_file'", "for TLS");
  if (configuration.tls_ca_file.empty()) return make_missing_error("'tls_ca_file'", "for TLS");
  return {};
}

}  // namespace

std::span<const Setting> get_settings() {
  static const std::vector<Setting> settings = build_settings();
  return settings;
}

Result<> apply_setting(Configuration& configuration, std::string_view name, std::string_view text) {
  const auto setting = std::ranges::find(get_settings(), name, &Setting::name);
  if (setting == get_settings().end()) {
    return make_error(ErrorCode::invalid_configuration,
                      "unknown setting '{}'; 'widecore server --help' lists the settings", name);
  }
  if (const Result<> result = setting->assign_value(configuration, text); !result) {
    return make_error(ErrorCode::invalid_configuration, "setting '{}' has invalid value '{}': {}",
                      name, text, result.error().message);
  }
  return {};
}

Result<> apply_yaml_settings(Configuration& configuration, const std::string& yaml) {
  ASSIGN_OR_RETURN(const std::vector<YamlSetting> entries, parse_yaml_settings(yaml));
  for (const YamlSetting& entry : entries) {
    RETURN_IF_ERROR(apply_setting(configuration, entry.name, entry.text));
    if (entry.is_sequence &&
        !std::ranges::find(get_settings(), entry.name, &Setting::name)->is_list) {
      return make_error(ErrorCode::invalid_configuration,
                        "setting '{}' takes one value, not a list", entry.name);
    }
  }
  return {};
}

Result<Configuration> load_configuration_file(const std::string& path) {
  std::error_code error;
  const bool is_directory = std::filesystem::is_directory(path, error);
  std::ifstream file(path);
  if (is_directory || !file) {
    return make_error(ErrorCode::invalid_configuration, "cannot read configuration file {}: {}",
                      path, std::strerror(is_directory ? EISDIR : errno));
  }
  Configuration configuration;
  const std::string yaml = (std::ostringstream() << file.rdbuf()).str();
  if (yaml.find_first_not_of(" \t\r\n") == std::string::npos) {
    return make_error(ErrorCode::invalid_configuration, "configuration file '{}' is empty", path);
  }
  if (const Result<> result = apply_yaml_settings(configuration, yaml); !result) {
    return make_error(ErrorCode::invalid_configuration, "{}: {}", path, result.error().message);
  }
  for (const auto member :
       {&C::data_directory, &C::runtime_directory, &C::cluster_id_file, &C::superuser_password_file,
        &C::cluster_secret_file, &C::alternate_cluster_secret_file, &C::tls_certificate_file,
        &C::tls_key_file, &C::tls_ca_file, &C::s3_config_file}) {
    std::string& value = configuration.*member;
    if (!value.empty()) value = std::filesystem::path(path).parent_path() / value;
  }
  return configuration;
}

std::string format_configuration(const Configuration& configuration) {
  std::string yaml;
  for (const Setting& setting : get_settings()) {
    YAML::Emitter value;
    value << setting.format_value(configuration);
    yaml += fmt::format("# {}\n{}: {}\n", setting.description, setting.name, value.c_str());
  }
  return yaml;
}

bool is_loopback_address(const IpAddress& address) {
  return address.is_ipv6 ? address == parse_ip_address("::1") : address.bytes[0] == 127;
}

Result<> validate_configuration(const Configuration& configuration) {
  for (const auto& [name, text] : {std::pair{"cluster_name", configuration.cluster_name},
                                   {"data_directory", configuration.data_directory},
                                   {"runtime_directory", configuration.runtime_directory},
                                   {"datacenter", configuration.datacenter},
                                   {"rack", configuration.rack}}) {
    if (text.empty()) {
      return make_error(ErrorCode::invalid_configuration, "setting '{}' must not be empty", name);
    }
    // Drivers decode the names as UTF-8 when they connect.
    if (!std::string_view(name).ends_with("_directory") && !is_valid_utf8(text)) {
      return make_error(ErrorCode::invalid_configuration, "setting '{}' must be UTF-8", name);
    }
  }
  if (configuration.get_advertised_address().is_wildcard()) {
    return make_error(ErrorCode::invalid_configuration,
                      "setting 'advertised_address', whose default is 'listen_address', must be an "
                      "address that peers can reach, not {}",
                      format_ip_address(configuration.get_advertised_address()));
  }
  for (const std::string& seed : configuration.seeds) {
    const Result<HostAndPort> parsed = split_host_and_port(seed, configuration.internode_port);
    if (parsed) continue;
    return make_error(ErrorCode::invalid_configuration, "setting 'seeds': {}",
                      parsed.error().message);
  }
  std::map<uint16_t, std::string_view> names_by_port;
  for (const auto& [name, member] : kPortSettings) {
    const uint16_t port = configuration.*member;
    if (names_by_port.emplace(port, name).second) continue;
    return make_error(ErrorCode::invalid_configuration, "settings '{}' and '{}' both have port {}",
                      names_by_port[port], name, port);
  }
  return validate_security(configuration);
}

RuntimeOptions make_runtime_options(const Configuration& configuration,
                                    const std::vector<int>& available_cpus) {
  const std::vector<int>& cpus =
      configuration.cpus.ids.empty() ? available_cpus : configuration.cpus.ids;
  RuntimeOptions options{.core_count = configuration.cores > 0
                                           ? configuration.cores
                                           : std::min<uint32_t>(cpus.size(), kMaxCoreCount),
                         .auxiliary_cpus = configuration.auxiliary_cpus.ids,
                         .memory_bytes_per_core = configuration.memory_per_core.bytes,
                         .idle_poll_duration = configuration.idle_poll_us,
                         .disk_batching_interval = configuration.disk_batching_interval_us,
                         .stall_threshold = configuration.stall_threshold_us,
                         .handles_signals = true};
  for (uint32_t core = 0; core < options.core_count; ++core) {
    options.cpus.push_back(cpus[core % cpus.size()]);
  }
  // A polling core would delay the other cores on its CPU.
  if (std::set(options.cpus.begin(), options.cpus.end()).size() < options.core_count) {
    options.idle_poll_duration = 0us;
  }
  return options;
}

}  // namespace widecore::server
