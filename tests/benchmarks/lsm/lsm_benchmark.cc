// Measures one core's LSM tree on a real disk, without a commit log, memtable or cache: a load in
// four passes, convergence, lookups under appends, and a full compaction.

#include <algorithm>
#include <cmath>
#include <cstdio>
#include <ctime>

#include "model/result_builder.h"
#include "runtime/runtime.h"
#include "storage/lsm/lsm_tree.h"

namespace widecore::storage {
namespace {

constexpr TableId kTable{1};
constexpr int kFeatureCount = 10;
constexpr int kLoadPassCount = 4;
constexpr size_t kFlushSize = 24_MiB;
constexpr size_t kAppendsPerFlush = 180'000;
constexpr double kAppendsPerSecond = 20'000;
constexpr double kLookupsPerSecond = 10'000;

struct BenchmarkOptions {
  LsmOptions lsm;
  uint64_t user_count = 0;
  Duration lookup_duration{};
};

Token get_user_token(uint64_t user) { return static_cast<Token>(mix_bits(user + 1)); }

void append_feature_row(EntryWriter& writer, uint32_t feature, uint64_t version) {
  static const std::string value(72, 'v');
  char component[sizeof(uint64_t)];
  ByteBuffer position;
  for (const uint64_t number : {uint64_t{feature}, ~version}) {
    store_big_endian(component, number);
    append_fixed_component(position, {component, sizeof(component)}, false);
  }
  position.push_back(kRowSuffix);
  Cell cell{.column_id = 1, .liveness = {1, 2, 3}, .value = value};
  writer.append_row(position, cell.liveness, {&cell, 1});
}

class Benchmark {
 public:
  Benchmark(BenchmarkOptions options, LsmTree& tree) : options_(std::move(options)), tree_(tree) {}

  Task<Result<>> run_phases() {
    print_phase("start");
    CO_RETURN_IF_ERROR(co_await run_in_class(SchedulingClass::flush, load_users()));
    print_phase("load");
    co_await tree_.wait_until_idle();
    print_phase("converge");
    const MonotonicTime deadline = get_monotonic_time() + options_.lookup_duration;
    WaitGroup appender;
    appender.spawn(run_in_class(SchedulingClass::flush, append_until(deadline)));
    co_await run_lookups(deadline);
    co_await appender.wait();
    print_phase("lookups");
    CO_RETURN_IF_ERROR(co_await tree_.compact_all());
    print_phase("compact");
    co_return result_;
  }

 private:
  // Writes version `version` of the first `feature_count` features of `tokens`.
  Task<Result<>> flush_users(std::vector<Token> tokens, int feature_count, uint64_t version) {
    ByteBuffer partition;
    append_header(partition);
    EntryWriter entries(partition);
    for (int feature = 0; feature < feature_count; ++feature) {
      append_feature_row(entries, feature, version);
    }
    co_await tree_.wait_for_capacity();
    RunWriter writer(tree_, tokens.size() * (partition.size() + 20));
    for (const Token token : tokens) {
      writer.add_partition({kTable, token, "user-key"}, partition);
      if (writer.is_buffer_full()) CO_RETURN_IF_ERROR(co_await writer.write_buffered());
      co_await yield_if_needed();
    }
    co_return co_await writer.commit_runs(std::nullopt);
  }

  Task<Result<>> load_users() {
    const uint64_t users_per_flush = kFlushSize / (kFeatureCount * 120);
    for (uint64_t user = 0; user < options_.user_count; ++user) {
      sorted_tokens_.push_back(get_user_token(user));
    }
    std::ranges::sort(sorted_tokens_);
    for (int pass = 0; pass < kLoadPassCount; ++pass) {
      const uint64_t stride = options_.user_count / users_per_flush + 1;
      for (uint64_t first = 0; first < stride; ++first) {
        CO_RETURN_IF_ERROR(
            co_await flush_users(co_await select_tokens(first, stride), kFeatureCount, pass));
      }
    }
    co_return {};
  }

  Task<std::vector<Token>> select_tokens(uint64_t first, uint64_t stride) {
    std::vector<Token> tokens;
    tokens.reserve(sorted_tokens_.size() / stride + 1);
    for (uint64_t index = first; index < sorted_tokens_.size(); index += stride) {
      tokens.push_back(sorted_tokens_[index]);
      co_await yield_if_needed();
    }
    co_return tokens;
  }

  Task<> append_until(MonotonicTime deadline) {
    const uint64_t stride = options_.user_count / kAppendsPerFlush + 1;
    for (uint64_t version = kLoadPassCount; result_ && get_monotonic_time() < deadline; ++version) {
      std::vector<Token> tokens = co_await select_tokens(version % stride, stride);
      const Duration period(static_cast<int64_t>(tokens.size() * 1e9 / kAppendsPerSecond));
      const MonotonicTime next_time = std::min(get_monotonic_time() + period, deadline);
      if (Result<> flushed = co_await flush_users(std::move(tokens), 1, version); !flushed) {
        result_ = flushed;
      }
      co_await sleep_for(next_time - get_monotonic_time());
    }
  }

  Task<Result<>> read_user(uint64_t user) {
    const ReadCommand command{.key = {kTable, get_user_token(user), "user-key"},
                              .slice = {.group_component_count = 1}};
    tree_.record_lookup(command.key);
    PartitionReader reader;
    CO_RETURN_IF_ERROR(
        co_await reader.open_partition(tree_.get_snapshot(kTable), command.key, command.slice));
    ReadResult result;
    ResultBuilder builder(command, reader.get_header(), result);
    while (!builder.is_finished()) {
      CO_ASSIGN_OR_RETURN(const MergedBlock block,
                          co_await reader.read_block(builder.get_needed_range()));
      builder.consume_block(block.entries, block.range);
    }
    if (result.live_row_count == kFeatureCount) co_return {};
    co_return make_error(ErrorCode::internal, "user {} has {} features", user,
                         result.live_row_count);
  }

  Task<> time_lookup(MonotonicTime intended_time, Histogram& latencies) {
    if (Result<> read = co_await read_user(get_random().draw_below(options_.user_count)); !read) {
      result_ = read;
    }
    latencies.record_value(to_microseconds(get_monotonic_time() - intended_time));
  }

  // Open loop, with Poisson arrivals.
  Task<> run_lookups(MonotonicTime deadline) {
    Histogram latencies;
    WaitGroup lookups;
    for (MonotonicTime time = get_monotonic_time(); time < deadline;) {
      if (const Duration delay = time - get_monotonic_time(); delay > 0ns)
        co_await sleep_for(delay);
      lookups.spawn(time_lookup(time, latencies));
      time += Duration(static_cast<int64_t>(-std::log1p(-get_random().draw_fraction()) * 1e9 /
                                            kLookupsPerSecond));
    }
    co_await lookups.wait();
    fmt::print("lookups: p50 {} us, p99 {} us, p99.9 {} us, {:.3f} disk reads each\n",
               latencies.get_quantile(0.5), latencies.get_quantile(0.99),
               latencies.get_quantile(0.999),
               get_metric_value("widecore_sstable_disk_reads_total") / latencies.get_count());
  }

  void print_phase(std::string_view name) {
    const auto get_megabytes = [](std::string_view metric) {
      return get_metric_value(metric) / 1e6;
    };
    const MonotonicTime now = get_monotonic_time();
    const std::clock_t cpu_time = std::clock();
    const double compacted = get_megabytes("widecore_compaction_written_bytes_total");
    fmt::print(
        "{:8} {:5.1f} s, CPU {:5.1f} s, compacted {:5.0f} MB; data {:.0f} MB in {} runs, resident "
        "{:.0f} MB, index {:.1f} MB, free files {:.0f} MB\n",
        name, to_seconds(now - phase_time_), 1.0 * (cpu_time - phase_cpu_time_) / CLOCKS_PER_SEC,
        compacted - phase_compacted_, get_megabytes("widecore_lsm_data_bytes"),
        get_metric_value("widecore_lsm_runs"), get_megabytes("widecore_lsm_resident_bytes"),
        get_megabytes("widecore_sstable_index_bytes"),
        get_megabytes("widecore_lsm_free_file_bytes"));
    std::fflush(stdout);
    phase_time_ = now;
    phase_cpu_time_ = cpu_time;
    phase_compacted_ = compacted;
  }

  const BenchmarkOptions options_;
  LsmTree& tree_;
  std::vector<Token> sorted_tokens_;
  Result<> result_;
  MonotonicTime phase_time_ = get_monotonic_time();
  std::clock_t phase_cpu_time_ = std::clock();
  double phase_compacted_ = 0;
};

Task<Result<>> run_benchmark(const BenchmarkOptions& options) {
  CO_ASSIGN_OR_RETURN(const bool exists, co_await check_path_exists(options.lsm.directory));
  if (exists) co_return make_error(ErrorCode::already_exists, "{} exists", options.lsm.directory);
  CO_ASSIGN_OR_RETURN(auto tree, co_await LsmTree::open_tree(options.lsm));
  co_return co_await Benchmark(options, *tree.release()).run_phases();
}

}  // namespace
}  // namespace widecore::storage

int main(int argc, char** argv) {
  using namespace widecore;
  const auto parse_number = [&](int index) { return std::strtoull(argv[index], nullptr, 10); };
  const bool is_tiered = argc == 6 && std::string_view(argv[5]) == "tiered";
  if (argc != (is_tiered ? 6 : 5) || parse_number(2) == 0) {
    fmt::print(
        stderr,
        "usage: lsm_benchmark NEW_DIRECTORY USER_COUNT RESIDENT_MIB LOOKUP_SECONDS [tiered]\n");
    return 2;
  }
  const storage::BenchmarkOptions options{
      {argv[1], parse_number(3) * 1_MiB,
       is_tiered ? storage::CompactionStrategy::tiered : storage::CompactionStrategy::rolling},
      parse_number(2),
      std::chrono::seconds(parse_number(4))};
  const RuntimeOptions runtime_options{
      .memory_bytes_per_core = options.lsm.resident_budget_bytes + 256_MiB,
      .idle_poll_duration = 0us,
      .stall_threshold = 500us};
  const Result<int> status = run_runtime(runtime_options, [&]() -> Task<int> {
    const Result<> result = co_await storage::run_benchmark(options);
    if (!result) fmt::print(stderr, "{}\n", result.error().message);
    co_return result ? 0 : 1;
  });
  if (!status) fmt::print(stderr, "{}\n", status.error().message);
  return status.value_or(1);
}
