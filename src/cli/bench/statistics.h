#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/histogram.h"
#include "base/result.h"

namespace widecore::cli::bench {

// Operations by the second in which they were meant to be sent. A failed read counts as late.
struct SecondCounts {
  uint64_t read_count = 0;
  uint64_t late_read_count = 0;
  uint64_t write_count = 0;
  uint64_t late_write_count = 0;
  uint64_t error_count = 0;

  void record_operation(bool is_read, bool is_late, bool has_failed) {
    ++(is_read ? read_count : write_count);
    (is_read ? late_read_count : late_write_count) += is_late;
    error_count += has_failed;
  }
  void add_counts(const SecondCounts& other);
  double get_late_read_fraction() const {
    return read_count ? 1.0 * late_read_count / read_count : 0;
  }
  double get_late_write_fraction() const {
    return write_count ? 1.0 * late_write_count / write_count : 0;
  }
};

// Latencies are in nanoseconds from the intended send time; a failure has the request timeout's.
struct RunStatistics {
  Histogram read_latency;
  Histogram write_latency;
  Histogram send_delay;               // How far the generator was behind its schedule.
  double generator_busy_seconds = 0;  // Summed over `thread_count` threads.
  uint32_t thread_count = 0;
  std::vector<SecondCounts> seconds;
  std::map<ErrorCode, uint64_t> error_counts;
  std::string first_error;
  uint64_t wrong_answer_count = 0;
  std::string first_wrong_answer;

  void merge_from(const RunStatistics& other);
  SecondCounts compute_totals() const;
};

}  // namespace widecore::cli::bench
