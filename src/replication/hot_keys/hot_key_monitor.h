#pragma once

#include <array>
#include <string>
#include <vector>

#include "model/token.h"
#include "runtime/metrics.h"
#include "runtime/timer.h"

namespace widecore::replication {

// The estimated recent request rates of one partition on one core.
struct PartitionRate {
  TableId table_id;
  Token token = 0;
  std::string key;
  // Both include rejected requests.
  double reads_per_second = 0;
  double writes_per_second = 0;
  double rejections_per_second = 0;

  double get_total_rate() const { return reads_per_second + writes_per_second; }
};

// Finds the partitions that this core receives most often. One instance per core.
class HotKeyMonitor {
 public:
  enum class Verdict : uint8_t { ordinary, hot };

  // A key is hot from `hot_key_rate` requests per second on, until it falls below a quarter of it.
  explicit HotKeyMonitor(double hot_key_rate);

  // Call once for each request.
  Verdict classify_request(const PartitionKey& key, bool is_write) {
    if (--requests_until_sample_ == 0) [[unlikely]]
      sample_request(key, is_write);
    return is_hot(key) ? Verdict::hot : Verdict::ordinary;
  }
  // Call instead of classify_request() for a request that was rejected because of its key.
  void record_rejection(const PartitionKey& key, bool is_write);
  bool is_hot(const PartitionKey& key) { return find_hot_key(key.table_id, key.token) != nullptr; }

  // A heavy key is a hot one with a large share of the core's requests.
  bool has_heavy_key() const { return has_heavy_key_; }
  bool is_heavy(TableId table_id, Token token) {
    const HotKey* const hot_key = find_hot_key(table_id, token);
    return hot_key != nullptr && hot_key->is_heavy;
  }

  // Describes the last complete window of 250 ms, in descending order of rate.
  const std::vector<PartitionRate>& list_top_partitions() const { return top_partitions_; }

 private:
  static constexpr size_t kCandidateCount = 32;

  // An entry of the Space-Saving sketch.
  struct Candidate {
    TableId table_id;
    std::string key;
    // The samples since the key entered the sketch: a lower bound.
    uint32_t read_count = 0;
    uint32_t write_count = 0;
    // When the key was last examined or entered the sketch, and the core's sample count then.
    MonotonicTime interval_start;
    uint32_t interval_first_sample = 0;
  };

  struct HotKey {
    TableId table_id;
    Token token = 0;
    bool is_heavy = false;
    uint32_t rejection_count = 0;  // In the current window.
  };

  HotKey* find_hot_key(TableId table_id, Token token) {
    for (HotKey& hot_key : hot_keys_) {
      if (hot_key.token == token && hot_key.table_id == table_id) return &hot_key;
    }
    return nullptr;
  }
  void sample_request(const PartitionKey& key, bool is_write);
  void promote_key(const PartitionKey& key, Candidate& candidate);
  void close_window();
  double compute_rate(uint32_t sample_count) const;

  const double hot_key_rate_;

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
  bool has_heavy_key_ = false;

  Counter& rejected_requests_ =
      register_counter("widecore_coordinator_rate_limited_requests_total",
                       "Requests rejected because their partition overloads its core.");
  Gauge& hot_key_count_ =
      register_gauge("widecore_coordinator_hot_keys", "Partitions whose reads are coalesced.");
};

}  // namespace widecore::replication
