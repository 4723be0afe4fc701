#include "cli/bench/statistics.h"

namespace widecore::cli::bench {

void SecondCounts::add_counts(const SecondCounts& other) {
  read_count += other.read_count;
  late_read_count += other.late_read_count;
  write_count += other.write_count;
  late_write_count += other.late_write_count;
  error_count += other.error_count;
}

void RunStatistics::merge_from(const RunStatistics& other) {
  read_latency.merge_from(other.read_latency);
  write_latency.merge_from(other.write_latency);
  send_delay.merge_from(other.send_delay);
  generator_busy_seconds += other.generator_busy_seconds;
  thread_count += other.thread_count;
  seconds.resize(std::max(seconds.size(), other.seconds.size()));
  for (size_t index = 0; index < other.seconds.size(); ++index) {
    seconds[index].add_counts(other.seconds[index]);
  }
  for (const auto& [code, count] : other.error_counts) error_counts[code] += count;
  if (first_error.empty()) first_error = other.first_error;
  wrong_answer_count += other.wrong_answer_count;
  if (first_wrong_answer.empty()) first_wrong_answer = other.first_wrong_answer;
}

SecondCounts RunStatistics::compute_totals() const {
  SecondCounts totals;
  for (const SecondCounts& second : seconds) totals.add_counts(second);
  return totals;
}

}  // namespace widecore::cli::bench
