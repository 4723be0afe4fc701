#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "client/session_options.h"

namespace widecore::cli::bench {

enum class KeyType : uint8_t { bigint, text, uuid };

constexpr std::string_view get_key_type_name(KeyType type) {
  return type == KeyType::bigint ? "bigint" : type == KeyType::text ? "text" : "uuid";
}

// The parameters that determine the schema and the rows.
struct DatasetOptions {
  uint32_t user_count = 0;
  uint32_t median_feature_count = 16;
  uint32_t min_value_bytes = 16;
  uint32_t max_value_bytes = 128;
  uint32_t max_version_count = 4;  // Loaded versions of one feature.
  uint32_t value_column_count = 1;
  KeyType key_type = KeyType::bigint;
  bool overwrites = false;  // A feature is one row, and a new version replaces it.
  // The shares of features that the traffic deletes, and that it writes with `ttl_seconds`.
  double deleted_fraction = 0;
  double expiring_fraction = 0;
  uint32_t ttl_seconds = 5;
  // Loaded rows expire uniformly over `ttl_seconds`, as if the traffic had written them.
  bool has_aged_rows = false;
};

struct TrafficOptions {
  double write_fraction = 1.0 / 6;
  double unknown_user_fraction = 0.1;
  // The weights of the three kinds of read.
  double newest_weight = 60;
  double history_weight = 20;
  double first_rows_weight = 20;
  double read_skew = 0.8;
  double write_skew = 0.5;
};

// In `bid-ranking`, each read is a bid: a user's lookup and, concurrently, some candidates.
struct RankingOptions {
  uint32_t candidate_count = 1'000'000;
  uint32_t candidates_per_bid = 100;
  double candidate_write_rate = 10'000;  // Per second, besides BenchOptions::rate.
  bool reads_each_candidate = false;     // With one request for each, instead of one IN relation.
};

// Traffic that joins the workload's for part of a timeline.
struct ExtraTraffic {
  std::string name;
  double rate = 0;  // Operations per second.
  uint32_t start_second = 0;
  uint32_t duration_seconds = 0;
  std::optional<double> write_fraction;  // The default is the workload's.
  std::optional<int64_t> user;           // If set, all operations are for this user.
};

struct BenchOptions {
  std::string workload;
  client::SessionOptions session;
  bool has_idempotent_writes = false;
  ConsistencyLevel consistency = ConsistencyLevel::quorum;
  std::string keyspace;
  uint32_t replication_factor = 3;
  std::string table_options;
  DatasetOptions dataset;
  TrafficOptions traffic;
  RankingOptions ranking;
  bool has_loaded_rows = true;  // False for a workload that starts empty.
  bool warms_cache = false;     // Reads every user once before measuring.
  bool skips_cache_warmup = false;
  bool skips_compaction_wait = false;
  bool reloads = false;
  // An index and a count. If the count is not 0, the process only loads that part of the users.
  std::pair<uint32_t, uint32_t> load_part;

  uint32_t thread_count = 0;
  std::vector<int> cpus;
  uint64_t seed = 0;
  double rate = 0;           // Operations per second; 0 searches for the highest rate that passes.
  uint32_t concurrency = 0;  // If not 0, a closed loop with this many operations in flight.
  double start_rate = 10000;
  uint32_t duration_seconds = 120;
  uint32_t step_seconds = 5;
  uint32_t warmup_seconds = 5;
  uint32_t run_count = 0;
  double read_budget_ms = 2;
  double write_budget_ms = 10;
  uint32_t timeout_ms = 2000;
  uint16_t metrics_port = 9180;
  bool prints_json = false;
  bool prints_timeline = false;
  uint32_t start_unix_seconds = 0;  // The timeline does not start earlier.
  std::vector<ExtraTraffic> extra_traffic;
  std::string label;  // Names the system or variant in the JSON result.

  bool has_candidates() const { return workload == "bid-ranking"; }
  bool searches_rate() const { return rate == 0 && concurrency == 0; }
};

}  // namespace widecore::cli::bench
