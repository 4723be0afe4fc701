#include "cli/bench/report.h"

#include <algorithm>
#include <nlohmann/json.hpp>

namespace widecore::cli::bench {
namespace {

using Json = nlohmann::ordered_json;

constexpr double kMaxLateFraction = 0.01;
// Above this p99 send delay the generator takes a notable part of the latency budget.
constexpr double kMaxSendDelayMs = 0.5;
// Above this steal time even a healthy cluster is late.
constexpr double kMaxStealFraction = 0.005;
// Replicas confirm records periodically, so some seconds of writes are always pending.
constexpr double kPendingWriteSeconds = 3;
constexpr double kMinPendingRecordGrowth = 10000;

double get_quantile_ms(const Histogram& histogram, double fraction) {
  const uint64_t microseconds = histogram.get_quantile(fraction) / 1000;
  return static_cast<double>(microseconds) / 1000;
}

double get_worst_second_late_fraction(const RunStatistics& statistics) {
  double worst = 0;
  for (const SecondCounts& second : statistics.seconds) {
    worst = std::max(worst, second.get_late_read_fraction());
  }
  return worst;
}

bool is_generator_limited(const RunResult& run) {
  return get_quantile_ms(run.statistics.send_delay, 0.99) > kMaxSendDelayMs;
}

double compute_generator_cpu_us(const RunStatistics& statistics) {
  const SecondCounts totals = statistics.compute_totals();
  return statistics.generator_busy_seconds * 1e6 /
         std::max<uint64_t>(totals.read_count + totals.write_count, 1);
}

double compute_generator_utilization(const RunStatistics& statistics) {
  return statistics.generator_busy_seconds /
         std::max<size_t>(statistics.thread_count * statistics.seconds.size(), 1);
}

struct ServerCost {
  double cpu_us_per_operation;
  double disk_reads_per_lookup;
  double cache_misses_per_lookup;
  double sends_per_operation;
  double receives_per_operation;
};

std::optional<ServerCost> compute_server_cost(const SecondCounts& totals,
                                              const std::optional<ServerMetrics>& before,
                                              const std::optional<ServerMetrics>& after) {
  if (!before || !after) return std::nullopt;
  const auto get_increase = [&](double ServerMetrics::* metric) {
    return (*after).*metric - (*before).*metric;
  };
  const double operation_count =
      std::max<uint64_t>(totals.read_count + totals.write_count - totals.error_count, 1);
  const double lookup_count = std::max<uint64_t>(totals.read_count, 1);
  return ServerCost{get_increase(&ServerMetrics::busy_seconds) * 1e6 / operation_count,
                    get_increase(&ServerMetrics::lookup_disk_read_count) / lookup_count,
                    get_increase(&ServerMetrics::cache_miss_count) / lookup_count,
                    get_increase(&ServerMetrics::send_count) / operation_count,
                    get_increase(&ServerMetrics::receive_count) / operation_count};
}

double compute_compaction_rate(const RunInterval& interval) {
  const auto sum_bytes = [](const ServerMetrics& metrics) {
    double total_bytes = 0;
    for (const auto& [cause, bytes] : metrics.written_bytes_by_cause) {
      if (cause.starts_with("compaction_")) total_bytes += bytes;
    }
    return total_bytes;
  };
  return (sum_bytes(*interval.metrics_after) - sum_bytes(*interval.metrics_before)) /
         interval.duration_seconds;
}

struct WriteCost {
  double new_row_bytes = 0;  // The payload of the written rows on all replicas.
  double total_bytes = 0;
  std::map<std::string, double> bytes_by_cause;
};

std::optional<WriteCost> compute_write_cost(const RunResult& run) {
  WriteCost cost{run.statistics.compute_totals().write_count * run.mean_row_bytes *
                 run.replication_factor};
  if (!run.metrics_before || !run.metrics_after || cost.new_row_bytes == 0) return std::nullopt;
  cost.bytes_by_cause = run.metrics_after->written_bytes_by_cause;
  for (const auto& [cause, bytes] : run.metrics_before->written_bytes_by_cause) {
    cost.bytes_by_cause[cause] -= bytes;
  }
  for (const auto& [cause, bytes] : cost.bytes_by_cause) cost.total_bytes += bytes;
  return cost;
}

std::string format_write_cost(const WriteCost& cost) {
  std::string causes;
  for (const auto& [cause, bytes] : cost.bytes_by_cause) {
    causes +=
        fmt::format("{}{} {:.1f}", causes.empty() ? "" : ", ", cause, bytes / cost.new_row_bytes);
  }
  return fmt::format("{:.1f} bytes written per byte of new rows ({})",
                     cost.total_bytes / cost.new_row_bytes, causes);
}

Json describe_latency(const Histogram& histogram) {
  return {{"p50", get_quantile_ms(histogram, 0.5)},
          {"p99", get_quantile_ms(histogram, 0.99)},
          {"p999", get_quantile_ms(histogram, 0.999)},
          {"max", get_quantile_ms(histogram, 1)}};
}

Json describe_interval(const RunInterval& interval) {
  Json json = {{"end_second", interval.end_second},
               {"late_read_fraction", interval.totals.get_late_read_fraction()},
               {"errors", interval.totals.error_count},
               {"steal_fraction", interval.steal_fraction}};
  if (const auto cost =
          compute_server_cost(interval.totals, interval.metrics_before, interval.metrics_after)) {
    json["cpu_us_per_operation"] = cost->cpu_us_per_operation;
    json["cache_misses_per_lookup"] = cost->cache_misses_per_lookup;
    json["disk_reads_per_lookup"] = cost->disk_reads_per_lookup;
    json["compaction_bytes_per_second"] = compute_compaction_rate(interval);
    json["backlog_bytes"] = interval.metrics_after->backlog_bytes;
  }
  return json;
}

Json describe_run(const RunResult& run) {
  const RunStatistics& statistics = run.statistics;
  const SecondCounts totals = statistics.compute_totals();
  Json json = {{"rate", run.rate},
               {"passed", run.has_passed()},
               {"seed", run.seed},
               {"duration_seconds", statistics.seconds.size()},
               {"reads", totals.read_count},
               {"writes", totals.write_count},
               {"read_ms", describe_latency(statistics.read_latency)},
               {"write_ms", describe_latency(statistics.write_latency)},
               {"send_delay_ms", describe_latency(statistics.send_delay)},
               {"generator_limited", is_generator_limited(run)},
               {"generator_cpu_us_per_operation", compute_generator_cpu_us(statistics)},
               {"generator_utilization", compute_generator_utilization(statistics)},
               {"steal_fraction", run.steal_fraction},
               {"growing_backlog", run.find_growing_backlog()},
               {"late_read_fraction", totals.get_late_read_fraction()},
               {"worst_second_late_read_fraction", get_worst_second_late_fraction(statistics)},
               {"wrong_answers", statistics.wrong_answer_count},
               {"errors", Json::object()}};
  for (const auto& [code, count] : statistics.error_counts) {
    json["errors"][std::string(get_error_code_name(code))] = count;
  }
  if (const auto cost = compute_server_cost(totals, run.metrics_before, run.metrics_after)) {
    json["rate_per_core"] = run.rate / run.metrics_after->core_count;
    json["cpu_us_per_operation"] = cost->cpu_us_per_operation;
    json["disk_reads_per_lookup"] = cost->disk_reads_per_lookup;
    json["sends_per_operation"] = cost->sends_per_operation;
    json["receives_per_operation"] = cost->receives_per_operation;
    json["backlog_bytes"] = {run.metrics_before->backlog_bytes, run.metrics_after->backlog_bytes};
    json["sstable_bytes"] = {run.metrics_before->sstable_bytes, run.metrics_after->sstable_bytes};
    json["pending_records"] = {run.metrics_before->pending_record_count,
                               run.metrics_after->pending_record_count};
  }
  if (const auto cost = compute_write_cost(run)) {
    json["new_row_bytes"] = cost->new_row_bytes;
    json["written_bytes"] = cost->bytes_by_cause;
    json["write_amplification"] = cost->total_bytes / cost->new_row_bytes;
  }
  for (const SecondCounts& second : statistics.seconds) {
    json["late_read_fraction_by_second"].push_back(
        std::round(second.get_late_read_fraction() * 1e4) / 1e4);
  }
  for (const RunInterval& interval : run.intervals) {
    json["intervals"].push_back(describe_interval(interval));
  }
  return json;
}

}  // namespace

std::string_view RunResult::find_growing_backlog() const {
  if (!metrics_before || !metrics_after) return {};
  // Within its budget the compaction backlog rises with each flush and falls with each merge.
  if (metrics_after->max_lag_ratio > std::max(1.0, metrics_before->max_lag_ratio)) {
    return "compaction";
  }
  const double write_rate = 1.0 * statistics.compute_totals().write_count /
                            std::max<size_t>(statistics.seconds.size(), 1);
  const double growth = metrics_after->pending_record_count - metrics_before->pending_record_count;
  return growth > std::max(kMinPendingRecordGrowth,
                           kPendingWriteSeconds * write_rate * replication_factor)
             ? "catch-up"
             : "";
}

bool RunResult::has_passed() const {
  const SecondCounts totals = statistics.compute_totals();
  return statistics.wrong_answer_count == 0 && find_growing_backlog().empty() &&
         totals.get_late_read_fraction() <= kMaxLateFraction &&
         totals.get_late_write_fraction() <= kMaxLateFraction;
}

std::string format_interval(const RunInterval& interval) {
  const SecondCounts& totals = interval.totals;
  std::string text = fmt::format(
      "{:4} s: {} reads/s, {} writes/s, {:.2f}% of reads late, {} errors, {:.2f}% steal",
      interval.end_second, totals.read_count / interval.duration_seconds,
      totals.write_count / interval.duration_seconds, totals.get_late_read_fraction() * 100,
      totals.error_count, interval.steal_fraction * 100);
  if (const auto cost =
          compute_server_cost(totals, interval.metrics_before, interval.metrics_after)) {
    text += fmt::format(
        ", {:.1f} us CPU/op, {:.2f} misses and {:.2f} disk reads/lookup, compaction {:.0f} MB/s, "
        "backlog {:.0f} MB",
        cost->cpu_us_per_operation, cost->cache_misses_per_lookup, cost->disk_reads_per_lookup,
        compute_compaction_rate(interval) / 1e6, interval.metrics_after->backlog_bytes / 1e6);
  }
  return text;
}

std::string format_run(const RunResult& run) {
  const RunStatistics& statistics = run.statistics;
  const SecondCounts totals = statistics.compute_totals();
  std::string text = fmt::format("{} {:.0f} ops/s for {} s:", run.has_passed() ? "pass" : "FAIL",
                                 run.rate, statistics.seconds.size());
  if (totals.read_count != 0) {
    text += fmt::format(
        " read p50 {:.2f} p99 {:.2f} p99.9 {:.2f} ms, {:.2f}% late (worst second {:.1f}%),",
        get_quantile_ms(statistics.read_latency, 0.5),
        get_quantile_ms(statistics.read_latency, 0.99),
        get_quantile_ms(statistics.read_latency, 0.999), totals.get_late_read_fraction() * 100,
        get_worst_second_late_fraction(statistics) * 100);
  }
  text += fmt::format(" write p99 {:.2f} ms, {} errors, {} wrong answers",
                      get_quantile_ms(statistics.write_latency, 0.99), totals.error_count,
                      statistics.wrong_answer_count);
  if (const auto cost = compute_server_cost(totals, run.metrics_before, run.metrics_after)) {
    text += fmt::format(
        ", {:.1f} us CPU/op, {:.2f} sends/op, {:.2f} receives/op, {:.2f} disk reads/lookup, "
        "backlog {:.0f} to {:.0f} MB, SSTables {:.0f} to {:.0f} MB",
        cost->cpu_us_per_operation, cost->sends_per_operation, cost->receives_per_operation,
        cost->disk_reads_per_lookup, run.metrics_before->backlog_bytes / 1e6,
        run.metrics_after->backlog_bytes / 1e6, run.metrics_before->sstable_bytes / 1e6,
        run.metrics_after->sstable_bytes / 1e6);
  }
  if (const auto cost = compute_write_cost(run)) text += ", " + format_write_cost(*cost);
  if (const std::string_view backlog = run.find_growing_backlog(); !backlog.empty()) {
    text += fmt::format(", the {} backlog grew", backlog);
  }
  text += fmt::format(", generator {:.0f}% busy", compute_generator_utilization(statistics) * 100);
  if (is_generator_limited(run)) text += " and behind its schedule";
  text += fmt::format(", {:.2f}% steal", run.steal_fraction * 100);
  if (run.steal_fraction > kMaxStealFraction) text += " (too high for a latency verdict)";
  return text;
}

std::string format_result_text(const BenchOptions& options, const BenchResult& result) {
  std::string text = fmt::format("{}: {} users, {}\n", options.workload, options.dataset.user_count,
                                 get_consistency_level_name(options.consistency));
  for (const RunResult& run : result.runs) text += fmt::format("  {}\n", format_run(run));
  if (result.rate == 0) return text + "no rate passed\n";
  text += fmt::format("{}: {:.0f} operations/s",
                      options.searches_rate()    ? "highest confirmed rate"
                      : options.concurrency != 0 ? "closed-loop rate"
                                                 : "offered rate",
                      result.rate);
  if (const auto& metrics = result.runs.back().metrics_after) {
    text += fmt::format(", {:.0f} per server core", result.rate / metrics->core_count);
  }
  return text + "\n";
}

std::string format_result_json(const BenchOptions& options, const BenchResult& result) {
  Json json = {{"workload", options.workload},
               {"label", options.label},
               {"concurrency", options.concurrency},
               {"users", options.dataset.user_count},
               {"consistency", get_consistency_level_name(options.consistency)},
               {"read_budget_ms", options.read_budget_ms},
               {"rate", result.rate},
               {"runs", Json::array()},
               {"search_steps", Json::array()}};
  for (const RunResult& run : result.runs) json["runs"].push_back(describe_run(run));
  for (const RunResult& run : result.search_steps)
    json["search_steps"].push_back(describe_run(run));
  return json.dump() + "\n";
}

}  // namespace widecore::cli::bench
