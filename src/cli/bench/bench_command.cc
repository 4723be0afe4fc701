#include "cli/bench/bench_command.h"

#include <algorithm>
#include <random>

#include "base/logging.h"
#include "cli/bench/benchmark.h"
#include "cli/bench/timeline.h"
#include "runtime/runtime.h"
#include "security/secrets.h"
#include "server/setting_values.h"

namespace widecore::cli {
namespace {

using bench::BenchOptions;

constexpr uint32_t kLargeUserCount = 2'200'000;
constexpr uint32_t kCachedUserCount = 250'000;
constexpr uint32_t kStandardThreadCount = 8;
constexpr uint32_t kMaxTtlSeconds = 1'000'000;

// The default TTL is the time in which the writes replace the loaded rows.
Result<> apply_steady_defaults(BenchOptions& options) {
  bench::DatasetOptions& dataset = options.dataset;
  if (dataset.overwrites || dataset.deleted_fraction != 0 || options.load_part.second != 0) {
    return make_error(ErrorCode::invalid_argument,
                      "bid-lookup-steady excludes --overwrite, --deleted-fraction and --load-part");
  }
  dataset.has_aged_rows = true;
  dataset.expiring_fraction = 1;
  options.reloads = true;
  if (dataset.ttl_seconds != 0) return {};
  const double write_rate = options.rate * options.traffic.write_fraction;
  if (write_rate == 0) {
    return make_error(ErrorCode::invalid_argument,
                      "bid-lookup-steady requires --ttl, or --rate and a --write-fraction above 0");
  }
  dataset.ttl_seconds = std::clamp<double>(
      bench::Dataset(dataset).estimate_loaded_row_count() / write_rate, 1, kMaxTtlSeconds);
  log_info("the writes replace the data in {} s, which is the TTL", dataset.ttl_seconds);
  return {};
}

Result<> apply_workload_defaults(BenchOptions& options) {
  const bool is_ingest = options.workload == "ingest";
  options.warms_cache = options.workload == "bid-lookup-cached";
  options.has_loaded_rows = !is_ingest;
  if (is_ingest) options.traffic.write_fraction = 1;
  if (options.keyspace.empty()) options.keyspace = is_ingest ? "fanwise_ingest" : "fanwise";
  if (options.dataset.user_count == 0) {
    options.dataset.user_count = options.warms_cache ? kCachedUserCount : kLargeUserCount;
  }
  if (options.workload == "bid-lookup-steady") RETURN_IF_ERROR(apply_steady_defaults(options));
  if (options.dataset.ttl_seconds == 0) {
    options.dataset.ttl_seconds = bench::DatasetOptions().ttl_seconds;
  }
  if (options.run_count == 0) options.run_count = options.searches_rate() ? 3 : 1;
  if (options.seed == 0) options.seed = std::random_device()();
  if (options.thread_count == 0) {
    options.thread_count =
        options.cpus.empty()
            ? std::clamp<uint32_t>(get_available_cpus().size() / 2, 1, kStandardThreadCount)
            : options.cpus.size();
  }
  if (!options.cpus.empty() && options.cpus.size() != options.thread_count) {
    return make_error(ErrorCode::invalid_argument, "--cpus lists {} CPUs, but --threads is {}",
                      options.cpus.size(), options.thread_count);
  }
  if (options.prints_timeline && options.rate == 0) {
    return make_error(ErrorCode::invalid_argument, "--timeline requires --rate");
  }
  for (const bench::ExtraTraffic& traffic : options.extra_traffic) {
    if (traffic.user.value_or(0) < options.dataset.user_count) continue;
    return make_error(ErrorCode::invalid_argument, "--extra-traffic has user {}, but --users is {}",
                      *traffic.user, options.dataset.user_count);
  }
  if (options.ranking.candidates_per_bid > options.ranking.candidate_count) {
    return make_error(ErrorCode::invalid_argument,
                      "--candidates-per-bid {} exceeds --candidates {}",
                      options.ranking.candidates_per_bid, options.ranking.candidate_count);
  }
  if (options.dataset.min_value_bytes > options.dataset.max_value_bytes) {
    return make_error(ErrorCode::invalid_argument,
                      "--min-value-bytes {} exceeds --max-value-bytes {}",
                      options.dataset.min_value_bytes, options.dataset.max_value_bytes);
  }
  if (options.dataset.deleted_fraction + options.dataset.expiring_fraction > 1) {
    return make_error(ErrorCode::invalid_argument,
                      "the sum of --deleted-fraction and --expiring-fraction exceeds 1");
  }
  return {};
}

Task<int> run_benchmark(const BenchOptions& options) {
  // The sessions' background tasks use the benchmark until the process exits.
  static bench::Benchmark* benchmark = nullptr;
  benchmark = new bench::Benchmark(options);
  const Result<bench::BenchResult> result = co_await benchmark->run_workload();
  if (!result) {
    log_error("{}", result.error().message);
    co_return 1;
  }
  if (options.prints_timeline || options.load_part.second != 0) co_return 0;
  fmt::print("{}", options.prints_json ? bench::format_result_json(options, *result)
                                       : bench::format_result_text(options, *result));
  co_return 0;
}

Result<int> run_bench_command(BenchOptions& options) {
  RETURN_IF_ERROR(apply_workload_defaults(options));
  const bool has_spare_cpus = get_available_cpus().size() >= 2 * kStandardThreadCount;
  return run_runtime({.core_count = options.thread_count,
                      .cpus = options.cpus,
                      .idle_poll_duration = has_spare_cpus || !options.cpus.empty() ? 2ms : 0ms},
                     [&] { return run_benchmark(options); });
}

void add_data_options(CLI::App& command, BenchOptions& options) {
  const auto check_name = [](const std::string& name) {
    const auto is_allowed = [](unsigned char letter) {
      return std::isalnum(letter) || letter == '_';
    };
    return std::ranges::all_of(name, is_allowed) ? "" : "use letters, digits and underscores";
  };
  command.add_option("--users", options.dataset.user_count, "Number of users; 0: the workload's")
      ->check(CLI::Range(0U, 1U << 31));
  command
      .add_option("--features", options.dataset.median_feature_count, "Median features per user")
      ->check(CLI::Range(1U, bench::kMaxFeatureCount));
  command.add_option("--min-value-bytes", options.dataset.min_value_bytes);
  command.add_option("--max-value-bytes", options.dataset.max_value_bytes)
      ->check(CLI::Range(0, 1 << 20));
  command
      .add_option("--versions", options.dataset.max_version_count,
                  "Most loaded versions of a feature")
      ->check(CLI::Range(1U, bench::kMaxVersionCount));
  command.add_option("--value-columns", options.dataset.value_column_count)
      ->check(CLI::Range(1U, bench::kMaxValueColumnCount));
  std::map<std::string, bench::KeyType> key_types;
  for (const auto type : {bench::KeyType::bigint, bench::KeyType::text, bench::KeyType::uuid}) {
    key_types.emplace(bench::get_key_type_name(type), type);
  }
  command
      .add_option_function<std::string>("--key-type",
                                        [&options, key_types](const std::string& name) {
                                          options.dataset.key_type = key_types.at(name);
                                        })
      ->check(CLI::IsMember(key_types))
      ->default_str("bigint");
  command.add_flag("--overwrite", options.dataset.overwrites,
                   "Keep one row per feature, as Feast does");
  command
      .add_option("--deleted-fraction", options.dataset.deleted_fraction,
                  "Share of features that every second write deletes")
      ->check(CLI::Range(0.0, 1.0));
  command
      .add_option("--expiring-fraction", options.dataset.expiring_fraction,
                  "Share of features that are written with --ttl")
      ->check(CLI::Range(0.0, 1.0));
  command.add_option("--ttl", options.dataset.ttl_seconds, "Seconds; 0: the workload's")
      ->check(CLI::Range(0U, kMaxTtlSeconds));
  command.add_flag("--no-cache-warmup", options.skips_cache_warmup,
                   "Do not read every user before measuring");
  command.add_flag("--no-compaction-wait", options.skips_compaction_wait,
                   "Measure at once, without waiting for the load's compaction backlog");
  command.add_option("--keyspace", options.keyspace, "Default: fanwise, or fanwise_ingest")
      ->check(check_name);
  command.add_option("--replication-factor", options.replication_factor)->check(CLI::Range(1, 16));
  command.add_option("--table-options", options.table_options,
                     "CQL appended to CREATE TABLE's options");
  command.add_flag("--reload", options.reloads, "Drop the benchmark's table first");
  command
      .add_option("--load-part", options.load_part,
                  "INDEX COUNT: only load that part of the users, counted from 0, and exit")
      ->excludes("--reload");
}

void add_traffic_options(CLI::App& command, BenchOptions& options) {
  bench::TrafficOptions& traffic = options.traffic;
  std::map<std::string, ConsistencyLevel> levels;
  using enum ConsistencyLevel;
  for (const ConsistencyLevel level : {one, two, three, quorum, all, local_one, local_quorum}) {
    levels.emplace(get_consistency_level_name(level), level);
  }
  command
      .add_option_function<std::string>(
          "--consistency",
          [&options, levels](const std::string& name) { options.consistency = levels.at(name); })
      ->transform(CLI::IsMember(levels, CLI::ignore_case))
      ->default_str("QUORUM");
  command.add_option("--write-fraction", traffic.write_fraction)->check(CLI::Range(0.0, 1.0));
  command.add_option("--unknown-user-fraction", traffic.unknown_user_fraction)
      ->check(CLI::Range(0.0, 1.0));
  command.add_option("--newest-weight", traffic.newest_weight, "Share of GROUP BY reads")
      ->check(CLI::NonNegativeNumber);
  command.add_option("--history-weight", traffic.history_weight, "Share of single-feature reads")
      ->check(CLI::NonNegativeNumber);
  command.add_option("--first-rows-weight", traffic.first_rows_weight, "Share of LIMIT 32 reads")
      ->check(CLI::NonNegativeNumber);
  command.add_flag_callback(
      "--no-group-by", [&traffic] { traffic.newest_weight = 0; }, "The same as --newest-weight 0");
  command.add_option("--read-skew", traffic.read_skew, "Zipf exponent")
      ->check(CLI::Range(0.0, 4.0));
  command.add_option("--write-skew", traffic.write_skew, "Zipf exponent")
      ->check(CLI::Range(0.0, 4.0));
  command.add_option("--seed", options.seed, "Seed of the traffic; 0: random");
}

void add_ranking_options(CLI::App& command, bench::RankingOptions& ranking) {
  command.add_option("--candidates", ranking.candidate_count, "Candidates of bid-ranking")
      ->check(CLI::Range(1U, 1U << 31));
  command.add_option("--candidates-per-bid", ranking.candidates_per_bid)
      ->check(CLI::Range(1, 10'000));
  command
      .add_option("--candidate-write-rate", ranking.candidate_write_rate,
                  "Writes/s of candidates, besides --rate")
      ->check(CLI::Range(0.0, 1e9));
  command.add_flag("--single-candidate-reads", ranking.reads_each_candidate,
                   "Send one request for each candidate, instead of one IN query");
}

void add_measurement_options(CLI::App& command, BenchOptions& options) {
  command.add_option("--rate", options.rate, "Operations/s; 0: search for the highest that passes")
      ->check(CLI::Range(0.0, 1e9));
  command
      .add_option("--concurrency", options.concurrency,
                  "Measure saturation, with this many operations in flight")
      ->check(CLI::Range(0, 100'000))
      ->excludes("--rate");
  command.add_option("--start-rate", options.start_rate, "First rate of the search")
      ->check(CLI::Range(100.0, 1e9));
  command.add_option("--duration", options.duration_seconds, "Seconds per measured run")
      ->check(CLI::Range(1, 1'000'000));
  command.add_option("--runs", options.run_count,
                     "Measured runs; 0: three after a search, else one");
  command.add_option("--step-duration", options.step_seconds, "Seconds per search step")
      ->check(CLI::Range(1, 1'000'000));
  command.add_option("--warmup", options.warmup_seconds, "Seconds of unmeasured traffic")
      ->check(CLI::Range(0, 1'000'000));
  command.add_option("--read-budget-ms", options.read_budget_ms)->check(CLI::PositiveNumber);
  command.add_option("--write-budget-ms", options.write_budget_ms)->check(CLI::PositiveNumber);
  command.add_option("--timeout-ms", options.timeout_ms)->check(CLI::PositiveNumber);
  command.add_option("--label", options.label, "Names this system in the JSON result");
  command.add_flag("--json", options.prints_json, "Print the result as one line of JSON");
}

void add_timeline_options(CLI::App& command, BenchOptions& options) {
  CLI::Option* const timeline =
      command.add_flag("--timeline", options.prints_timeline,
                       "Run once without warm-up, and print JSON each second");
  command
      .add_option("--start-time", options.start_unix_seconds,
                  "Start the timeline no earlier than this Unix time, to align several clients")
      ->needs(timeline);
  command
      .add_option_function<std::vector<std::string>>(
          "--extra-traffic",
          [&options](const std::vector<std::string>& texts) {
            for (const std::string& text : texts) {
              Result<bench::ExtraTraffic> traffic = bench::parse_extra_traffic(text);
              if (!traffic) throw CLI::ValidationError("--extra-traffic", traffic.error().message);
              options.extra_traffic.push_back(std::move(*traffic));
            }
          },
          "JSON with name, rate, duration_seconds and optionally start_second, write_fraction, "
          "user")
      ->allow_extra_args(false)
      ->needs(timeline);
}

void add_client_options(CLI::App& command, BenchOptions& options) {
  client::SessionOptions& session = options.session;
  command.add_option("--hosts", session.hosts, "Contact points, separated by commas")
      ->delimiter(',')
      ->allow_extra_args(false);
  command.add_option("--port", session.port, "CQL port");
  command.add_option("--username", session.username, "The role to log in as");
  command.add_option_function<std::string>(
      "--password-file",
      [&session](const std::string& path) {
        Result<std::string> password = security::read_secret_file(path);
        if (!password) throw CLI::ValidationError("--password-file", password.error().message);
        session.password = std::move(*password);
      },
      "Holds the role's password");
  command.add_option("--tls-ca-file", session.tls_ca_file, "Use TLS, and trust these authorities");
  command.add_option("--metrics-port", options.metrics_port, "Port of the nodes' /metrics");
  command
      .add_option("--threads", options.thread_count, "Client threads; 0: 8, or half of the CPUs")
      ->check(CLI::Range(0, 256));
  command.add_option_function<std::string>(
      "--cpus",
      [&options](const std::string& text) {
        server::CpuList cpus;
        if (auto result = server::parse_value(text, cpus); !result)
          throw CLI::ValidationError("--cpus", result.error().message);
        options.cpus = std::move(cpus.ids);
      },
      "Pin one client thread to each of these CPUs, such as 8-15");
  command
      .add_option("--connections", session.connections_per_core,
                  "Connections of each client thread to each server core")
      ->check(CLI::Range(1, 1024));
  command.add_flag_callback(
      "--stock-routing",
      [&session] {
        session.prefers_one_replica = false;
        session.spreads_hot_keys = false;
        session.uses_datagrams = false;
        session.min_hedge_delay.reset();
        session.limits_concurrency = false;
      },
      "Send to a random replica over TCP, and never hedge or shed, as stock drivers do");
  command.add_flag_callback(
      "--no-datagrams", [&session] { session.uses_datagrams = false; }, "Send lookups over TCP");
  command.add_flag_callback(
      "--no-spreading", [&session] { session.spreads_hot_keys = false; },
      "Send all reads of a hot key to one core");
  command.add_flag("--idempotent-writes", options.has_idempotent_writes,
                   "Let the client hedge and retry writes");
}

}  // namespace

void add_bench_command(CLI::App& app, int& exit_code) {
  auto options = std::make_shared<BenchOptions>();
  options->session.hosts = {"127.0.0.1"};
  options->dataset.ttl_seconds = 0;
  CLI::App& command = *app.add_subcommand("bench", "Run a checked workload against any CQL server");
  command.option_defaults()->always_capture_default();
  command.add_option("workload", options->workload)
      ->required()
      ->check(CLI::IsMember(
          {"bid-lookup", "bid-lookup-cached", "bid-lookup-steady", "bid-ranking", "ingest"}));
  add_client_options(command, *options);
  add_data_options(command, *options);
  add_traffic_options(command, *options);
  add_ranking_options(command, options->ranking);
  add_measurement_options(command, *options);
  add_timeline_options(command, *options);
  command.callback([options, &exit_code] {
    const Result<int> status = run_bench_command(*options);
    if (!status) log_error("{}", status.error().message);
    exit_code = status.value_or(1);
  });
}

}  // namespace widecore::cli
