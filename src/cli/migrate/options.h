#pragma once

#include <optional>
#include <string>

#include "client/session_options.h"

namespace widecore::migrate {

struct EndpointOptions {
  // Hedging would only repeat scans and bulk writes.
  client::SessionOptions session{.connect_timeout = 10s, .min_hedge_delay = std::nullopt};
  std::string password_file;
  std::string table;  // KEYSPACE.TABLE
  ConsistencyLevel consistency = ConsistencyLevel::local_quorum;
};

struct MigrationOptions {
  EndpointOptions source;
  EndpointOptions target;
  std::string checkpoint_path;
  uint32_t scan_count = 8;
  int32_t page_size = 1000;
  uint32_t max_rows_per_second = 0;  // 0: unlimited.
  // Replaces the timestamps of non-frozen collections and user types, whose TTLs are then not read.
  std::optional<int64_t> collection_timestamp;

  // For copy and import.
  uint32_t max_concurrent_writes = 128;
  bool is_source_read_only = false;
  bool skips_unwritable_data = false;
  uint16_t target_http_port = 9180;
  std::string target_admin_tls_ca_file;  // Empty: that of `target`.

  // For copy.
  bool has_row_markers = false;

  // For import.
  std::vector<std::string> snapshots;  // Each is IP_ADDRESS=DIRECTORY.
  std::string reader_directory = "/usr/local/lib/widecore/sstable-reader";

  // For compare.
  uint64_t max_difference_count = 100;
  uint32_t ttl_tolerance_seconds = 10;
  bool ignores_timestamps = false;
};

}  // namespace widecore::migrate
