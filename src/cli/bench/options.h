#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "client/session_options.h"

namespace widecore::cli::bench {

// The parameters that determine the loaded rows.
struct DatasetOptions {
  uint32_t user_count = 0;
  uint32_t median_feature_count = 16;
  uint32_t min_value_bytes = 16;
  uint32_t max_value_bytes = 128;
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

struct BenchOptions {
  std::string workload;
  client::SessionOptions session;
  ConsistencyLevel consistency = ConsistencyLevel::quorum;
  std::string keyspace;
  uint32_t replication_factor = 3;
  std::string table_options;
  DatasetOptions dataset;
  TrafficOptions traffic;
  bool has_loaded_rows = true;  // False for a workload that starts empty.
  bool warms_cache = false;     // Reads every user once before measuring.
  bool reloads = false;

  uint32_t thread_count = 0;
  std::vector<int> cpus;
  uint64_t seed = 0;
  double rate = 0;  // Operations per second; 0 searches for the highest rate that passes.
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
};

}  // namespace widecore::cli::bench
