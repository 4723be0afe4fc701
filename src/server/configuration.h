#pragma once

#include <chrono>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/logging.h"
#include "base/result.h"
#include "runtime/runtime.h"
#include "runtime/socket_address.h"
#include "server/setting_values.h"

namespace widecore::server {

// The settings of one node, with their defaults. get_settings() describes each member.
struct Configuration {
  std::string cluster_name = "widecore";
  std::optional<Uuid> cluster_id;
  std::string cluster_id_file;
  std::string data_directory = "data";
  std::string runtime_directory = "/dev/shm";
  std::string datacenter = "datacenter1";
  std::string rack = "rack1";
  std::vector<std::string> seeds;
  std::string replace_address;
  std::optional<Uuid> host_id;
  uint32_t sharding_ignore_msb = 20;
  uint32_t replica_groupings = 2;
  uint32_t tokens_per_node = 12;

  IpAddress listen_address = make_ipv4_address(127, 0, 0, 1);
  std::optional<IpAddress> advertised_address;
  uint16_t cql_port = 9042;
  uint16_t shard_aware_port = 19042;
  uint16_t cql_datagram_port = 19042;
  uint16_t internode_port = 7000;
  uint16_t http_port = 9180;

  std::string superuser_password_file;
  std::string cluster_secret_file;
  std::string alternate_cluster_secret_file;
  bool cluster_secret_optional = false;
  bool cql_tls = false;
  bool http_tls = false;
  bool internode_tls = false;
  bool internode_tls_optional = false;
  std::string tls_certificate_file;
  std::string tls_key_file;
  std::string tls_ca_file;

  uint32_t cores = 0;
  CpuList cpus;
  CpuList auxiliary_cpus;
  ByteSize memory_per_core{1_GiB};
  uint32_t storage_memory_percent = 86;
  bool tiered_compaction = false;
  std::chrono::microseconds idle_poll_us{200};
  std::chrono::microseconds disk_batching_interval_us{300};
  std::chrono::microseconds stall_threshold_us{500};

  std::chrono::milliseconds read_timeout_ms{2000};
  std::chrono::milliseconds write_timeout_ms{2000};
  std::chrono::milliseconds max_queue_delay_ms{50};
  std::chrono::milliseconds drain_timeout_ms{10'000};
  std::chrono::seconds purge_margin_s{300};
  uint32_t max_connections = 30'000;
  ByteSize max_frame_size{16_MiB};
  uint32_t cql_batching_interval_us = 600;
  std::chrono::microseconds write_batching_interval_us{1000};
  uint32_t internode_send_interval_us = 600;
  bool tracked_reads = true;
  bool allow_fields_after_recovery = false;
  // Lets a node serve after a reboot beside a dead replica. It is off because a disk that is
  // restored from a copy may then lose writes unnoticed. Turn it on for local disks that are never
  // imaged. See journal/design/strict-disk-verification.md.
  bool assume_no_disk_rollback = false;
  uint32_t hot_key_rate = 4000;
  ByteSize max_backlog_size{16_GiB};
  ByteSize max_replay_rate{0};
  std::chrono::microseconds min_sync_interval_us{6000};
  std::chrono::seconds repair_interval_s = std::chrono::hours(24);
  // It restores the redundancy without an operator. It is off because a removal is irreversible and
  // needs spare disk space; see journal/design/unattended-operation.md.
  std::chrono::seconds remove_dead_node_after_s{0};
  ByteSize repair_bytes_per_second{0};
  ByteSize streaming_bytes_per_second{0};
  std::chrono::seconds dropped_table_retention_s = std::chrono::hours(24);
  std::string s3_config_file;
  std::chrono::milliseconds slow_request_threshold_ms{10};
  LogLevel log_level = LogLevel::info;

  IpAddress get_advertised_address() const { return advertised_address.value_or(listen_address); }
  bool accepts_internode_tls() const { return internode_tls || internode_tls_optional; }
  bool uses_tls() const { return cql_tls || http_tls || accepts_internode_tls(); }
  // Without http_tls, the HTTP port then accepts both TLS and, except for the admin API, plaintext.
  bool requires_tls_for_admin_api() const {
    return http_tls || (uses_tls() && !superuser_password_file.empty());
  }
};

struct PortSetting {
  std::string_view name;
  uint16_t Configuration::* member;
};

constexpr PortSetting kCqlPort{"cql_port", &Configuration::cql_port};
constexpr PortSetting kShardAwarePort{"shard_aware_port", &Configuration::shard_aware_port};
constexpr PortSetting kInternodePort{"internode_port", &Configuration::internode_port};
constexpr PortSetting kHttpPort{"http_port", &Configuration::http_port};
constexpr PortSetting kPortSettings[] = {kCqlPort, kShardAwarePort, kInternodePort, kHttpPort};

// A key of the configuration file, which is also a flag of `widecore server`.
struct Setting {
  std::string name;
  std::string description;
  // Errors: invalid_configuration, with a message that says what was expected.
  std::function<Result<>(Configuration&, std::string_view text)> assign_value;
  std::function<std::string(const Configuration&)> format_value;
  bool is_list = false;
};

std::span<const Setting> get_settings();

// All errors below are invalid_configuration, and name the setting.

Result<> apply_setting(Configuration& configuration, std::string_view name, std::string_view text);
// `yaml` is a mapping from setting names to scalars, or to sequences for list settings.
Result<> apply_yaml_settings(Configuration& configuration, const std::string& yaml);
// Blocks. Relative paths are resolved against the directory of `path`.
Result<Configuration> load_configuration_file(const std::string& path);
// Returns YAML with every setting and its description.
std::string format_configuration(const Configuration& configuration);

bool is_loopback_address(const IpAddress& address);
// Checks the constraints between settings.
Result<> validate_configuration(const Configuration& configuration);
// `available_cpus` apply if the setting `cpus` is empty.
RuntimeOptions make_runtime_options(const Configuration& configuration,
                                    const std::vector<int>& available_cpus);

}  // namespace widecore::server
