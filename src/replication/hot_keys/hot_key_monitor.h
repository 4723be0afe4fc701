#pragma once

#include <array>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "model/token.h"
#include "runtime/metrics.h"
#include "runtime/timer.h"

namespace widecore::replication {

// The estimated recent request rates of one partition on one core, rejected requests included.
struct PartitionRate {
  TableId table_id = 0;
  Token token = 0;
  std::string key;
  double reads_per_second = 0;
  double writes_per_second = 0;
  // Set while requests beyond this rate are rejected.
  std::optional<double> limit_per_second;

  double get_total_rate() const { return reads_per_second + writes_per_second; }
};

// Finds the partitions that this core coordinates most often, and limits one that overloads it at
// the expense of others. One instance per core.
class HotKeyMonitor {
 public:
  enum class Verdict : uint8_t { ordinary, hot, rejected };

  // A key is hot from `hot_key_rate` requests per second on. `has_backlog` reports an overload that
  // does not show as a delay of the event loop.
  HotKeyMonitor(double hot_key_rate, std::function<bool()> has_backlog);

  // Call once for each request.
  Verdict classify_request(const PartitionKey& key, bool is_write) {
    if (--requests_until_sample_ == 0) [[unlikely]]
      sample_request(key, is_write);
    for (HotKey& hot_key : hot_keys_) {
      if (hot_key.token == key.token && hot_key.table_id == key.table_id)
        return admit_request(hot_key);
    }
    return Verdict::ordinary;
  }

  // Describes the last complete window of 250 ms, in descending order of rate.
  std::vector<PartitionRate> list_top_partitions() const;

 private:
  static constexpr size_t kCandidateCount = 32;

  // An entry of the Space-Saving sketch.
  struct Candidate {
    TableId table_id = 0;
    std::string key;
    // The samples since the key entered the sketch: a lower bound.
    uint32_t read_count = 0;
    uint32_t write_count = 0;
  };

  struct HotKey {
    TableId table_id = 0;
    Token token = 0;
    // The key has a large share of the core's requests, and other keys have traffic to protect.
    bool is_dominant = false;
    std::optional<double> limit_per_second;
    double credit = 0;
    // In the current control period.
    uint32_t offered_count = 0;
    uint32_t admitted_count = 0;
  };

  Verdict admit_request(HotKey& hot_key);
  void sample_request(const PartitionKey& key, bool is_write);
  void close_window();
  void probe_load();
  void adjust_limits(bool is_overloaded, double period_seconds);

  const double hot_key_rate_;
  const std::function<bool()> has_backlog_;

  uint32_t requests_until_sample_ = 1;
  uint32_t sample_count_ = 0;
  // Parallel arrays, so that the two searches read few cache lines.
  std::array<Token, kCandidateCount> tokens_{};
  std::array<uint32_t, kCandidateCount> weights_{};
  std::array<Candidate, kCandidateCount> candidates_;
  MonotonicTime window_start_;
  Timer window_timer_;
  std::vector<PartitionRate> top_partitions_;
  std::vector<HotKey> hot_keys_;

  // It runs only while there are hot keys.
  Timer probe_timer_;
  MonotonicTime period_start_;
  uint32_t probe_count_ = 0;
  uint32_t overloaded_probe_count_ = 0;

  Counter& rejected_requests_ =
      register_counter("widecore_coordinator_rate_limited_requests_total",
                       "Requests rejected because their partition overloads its core.");
  Gauge& hot_key_count_ =
      register_gauge("widecore_coordinator_hot_keys", "Partitions whose reads are coalesced.");
};

}  // namespace widecore::replication
