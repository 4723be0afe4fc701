#include "cli/bench/timeline.h"

#include <deque>
#include <nlohmann/json.hpp>

#include "base/logging.h"
#include "cli/bench/cpu_times.h"
#include "runtime/cross_core.h"

namespace widecore::cli::bench {
namespace {

using Json = nlohmann::ordered_json;
using Second = std::map<size_t, GroupSecond>;  // By group.

constexpr Duration kStartDelay = 100ms;
// A second is printed this long after its last operation must have ended.
constexpr Duration kPrintDelay = 100ms;

// The groups of the workload's own traffic. One for each extra traffic follows.
constexpr size_t kMainGroup = 0;
constexpr size_t kSameCoreGroup = 1;
constexpr size_t kFirstExtraGroup = 2;

// One thread's part of the timeline.
class TimelineThread {
 public:
  TimelineThread(const BenchOptions& options, LoadGenerator& generator, MonotonicTime start_time)
      : options_(options), generator_(generator), start_time_(start_time) {}

  Task<> run_all_traffic() {
    WaitGroup streams;
    streams.spawn(run_stream(
        kMainGroup, {.rate = options_.rate, .duration_seconds = options_.duration_seconds}));
    for (size_t index = 0; index < options_.extra_traffic.size(); ++index) {
      streams.spawn(run_stream(kFirstExtraGroup + index, options_.extra_traffic[index]));
    }
    co_await streams.wait();
  }

  Second take_next_second() {
    ++first_second_;
    if (seconds_.empty()) return {};
    Second second = std::move(seconds_.front());
    seconds_.pop_front();
    return second;
  }

 private:
  Task<> run_stream(size_t group, ExtraTraffic traffic) {
    co_await generator_.run_observed_traffic(
        {.rate = traffic.rate / get_core_count(),
         .start_time = start_time_ + std::chrono::seconds(traffic.start_second),
         .duration_seconds = traffic.duration_seconds,
         .seed = options_.seed + group,
         .write_fraction = traffic.write_fraction,
         .user = traffic.user,
         .observe_outcome =
             [this, group](const OperationOutcome& outcome) {
               record_outcome(group == kMainGroup ? select_group(outcome) : group, outcome);
             },
         .writes_candidates = group == kMainGroup});
  }

  // Of an operation of the workload. One for the user of an extra traffic belongs to its group.
  size_t select_group(const OperationOutcome& outcome) const {
    const int64_t second = (outcome.intended_time - start_time_) / 1s;
    for (size_t index = 0; index < options_.extra_traffic.size(); ++index) {
      const ExtraTraffic& traffic = options_.extra_traffic[index];
      if (!traffic.user) continue;
      if (outcome.user == *traffic.user && second >= traffic.start_second &&
          second - traffic.start_second < traffic.duration_seconds) {
        return kFirstExtraGroup + index;
      }
      if (find_owner(outcome.user) == find_owner(*traffic.user)) return kSameCoreGroup;
    }
    return kMainGroup;
  }

  std::optional<std::pair<SocketAddress, uint32_t>> find_owner(UserId user) const {
    const Token token = compute_token(UserKey(options_.dataset.key_type, user).get_bytes());
    const client::Connection* connection =
        generator_.get_table().get_session().get_router().find_owner(options_.keyspace, token);
    if (connection == nullptr) return std::nullopt;
    return std::pair(connection->get_address(), connection->get_sharding().shard);
  }

  // If the thread is so far behind that the operation's second is printed, it counts in the next.
  void record_outcome(size_t group, const OperationOutcome& outcome) {
    const auto index = static_cast<size_t>(
        std::max<int64_t>((outcome.intended_time - start_time_) / 1s - first_second_, 0));
    if (index >= seconds_.size()) seconds_.resize(index + 1);
    GroupSecond& second = seconds_[index][group];
    if (outcome.wrong_answer != nullptr && second.wrong_answer_count == 0)
      log_error("wrong answer: {}", outcome.wrong_answer->message);
    second.record_outcome(outcome);
  }

  const BenchOptions& options_;
  LoadGenerator& generator_;
  const MonotonicTime start_time_;
  int64_t first_second_ = 0;
  std::deque<Second> seconds_;  // From `first_second_`.
};

Json describe_errors(const std::map<ErrorCode, uint64_t>& counts) {
  Json json = Json::object();
  for (const auto& [code, count] : counts) json[std::string(get_error_code_name(code))] = count;
  return json;
}

Json describe_group(const GroupSecond& group) {
  const auto get_milliseconds = [](const Histogram& histogram, double fraction) {
    return std::round(static_cast<double>(histogram.get_quantile(fraction)) / 1e3) / 1e3;
  };
  return {{"reads", group.counts.read_count},
          {"late_reads", group.counts.late_read_count},
          {"writes", group.counts.write_count},
          {"late_writes", group.counts.late_write_count},
          {"read_p50_ms", get_milliseconds(group.read_latency, 0.5)},
          {"read_p99_ms", get_milliseconds(group.read_latency, 0.99)},
          {"write_p99_ms", get_milliseconds(group.write_latency, 0.99)},
          {"failure_p99_ms", get_milliseconds(group.failure_latency, 0.99)},
          {"read_errors", describe_errors(group.read_error_counts)},
          {"write_errors", describe_errors(group.write_error_counts)},
          {"wrong_answers", group.wrong_answer_count}};
}

// Appends the steal fraction of each second when it has ended.
Task<> sample_steal_time(MonotonicTime start_time, uint32_t duration_seconds,
                         std::vector<double>& fractions) {
  CpuTimes cpu_times = read_cpu_times();
  for (uint32_t second = 1; second <= duration_seconds; ++second) {
    co_await sleep_until(start_time + std::chrono::seconds(second));
    const CpuTimes previous_cpu_times = std::exchange(cpu_times, read_cpu_times());
    fractions.push_back(compute_steal_fraction(previous_cpu_times, cpu_times));
  }
}

void print_line(const Json& json) { fmt::print("{}\n", json.dump()); }

std::string get_group_name(const BenchOptions& options, size_t group) {
  if (group >= kFirstExtraGroup) return options.extra_traffic[group - kFirstExtraGroup].name;
  return group == kMainGroup ? "main" : "same_core";
}

}  // namespace

Result<ExtraTraffic> parse_extra_traffic(std::string_view text) {
  const Json json = Json::parse(text, nullptr, /*allow_exceptions=*/false);
  if (!json.is_object()) return make_error(ErrorCode::invalid_argument, "expected a JSON object");
  ExtraTraffic traffic;
  for (const auto& [key, value] : json.items()) {
    const bool is_count = value.is_number_unsigned() && value <= UINT32_MAX;
    if (key == "name" && value.is_string()) {
      traffic.name = value.get<std::string>();
    } else if (key == "rate" && value.is_number()) {
      traffic.rate = value.get<double>();
    } else if (key == "start_second" && is_count) {
      traffic.start_second = value.get<uint32_t>();
    } else if (key == "duration_seconds" && is_count) {
      traffic.duration_seconds = value.get<uint32_t>();
    } else if (key == "write_fraction" && value.is_number() && value >= 0 && value <= 1) {
      traffic.write_fraction = value.get<double>();
    } else if (key == "user" && is_count) {
      traffic.user = value.get<int64_t>();
    } else {
      return make_error(ErrorCode::invalid_argument, "unknown member or invalid value: {}={}", key,
                        value.dump());
    }
  }
  if (!traffic.name.empty() && traffic.rate > 0 && traffic.duration_seconds > 0) return traffic;
  return make_error(ErrorCode::invalid_argument,
                    "name, a positive rate and a positive duration_seconds are required");
}

void GroupSecond::record_outcome(const OperationOutcome& outcome) {
  counts.record_operation(outcome.is_read, outcome.is_late, outcome.error != nullptr);
  wrong_answer_count += outcome.wrong_answer != nullptr;
  if (outcome.error == nullptr) {
    (outcome.is_read ? read_latency : write_latency).record_value(outcome.latency.count());
    return;
  }
  failure_latency.record_value(outcome.latency.count());
  ++(outcome.is_read ? read_error_counts : write_error_counts)[outcome.error->code];
}

void GroupSecond::merge_from(const GroupSecond& other) {
  counts.add_counts(other.counts);
  read_latency.merge_from(other.read_latency);
  write_latency.merge_from(other.write_latency);
  failure_latency.merge_from(other.failure_latency);
  for (const auto& [code, count] : other.read_error_counts) read_error_counts[code] += count;
  for (const auto& [code, count] : other.write_error_counts) write_error_counts[code] += count;
  wrong_answer_count += other.wrong_answer_count;
}

Task<Result<>> run_timeline(const BenchOptions& options,
                            std::span<const std::unique_ptr<LoadGenerator>> generators) {
  const Duration unix_time = get_wall_time().time_since_epoch();
  const Duration delay =
      std::max<Duration>(kStartDelay, std::chrono::seconds(options.start_unix_seconds) - unix_time);
  const MonotonicTime start_time = get_monotonic_time() + delay;
  print_line({{"start_unix_seconds", to_seconds(unix_time + delay)}});
  std::deque<TimelineThread> threads;
  for (const auto& generator : generators) threads.emplace_back(options, *generator, start_time);
  std::vector<double> steal_fractions;
  WaitGroup traffic;
  traffic.spawn(sample_steal_time(start_time, options.duration_seconds, steal_fractions));
  traffic.spawn(run_on_all_cores([&] { return threads[get_core_id()].run_all_traffic(); }));

  uint64_t wrong_answer_count = 0;
  for (uint32_t index = 0; index < options.duration_seconds; ++index) {
    co_await sleep_until(start_time + std::chrono::seconds(index + 1) +
                         std::chrono::milliseconds(options.timeout_ms) + kPrintDelay);
    Second total;
    for (const Second& part :
         co_await run_on_all_cores([&] { return threads[get_core_id()].take_next_second(); })) {
      for (const auto& [group, second] : part) total[group].merge_from(second);
      co_await yield_if_needed();
    }
    Json line = {{"second", index}, {"groups", Json::object()}};
    if (index < steal_fractions.size()) line["steal_fraction"] = steal_fractions[index];
    for (const auto& [group, second] : total) {
      line["groups"][get_group_name(options, group)] = describe_group(second);
      wrong_answer_count += second.wrong_answer_count;
    }
    print_line(line);
  }
  co_await traffic.wait();
  if (wrong_answer_count == 0) co_return {};
  co_return make_error(ErrorCode::corruption, "the server gave {} wrong answers",
                       wrong_answer_count);
}

}  // namespace widecore::cli::bench
