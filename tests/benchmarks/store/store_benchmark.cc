// Measures the CPU time of one core's Store under bid-lookup's traffic, on a real disk. A core is
// one of three replicas, so it gets three writes for each five reads. Partitions grow throughout.

#include <array>
#include <random>

#include "cli/bench/zipf.h"
#include "model/partition_writer.h"
#include "runtime/file.h"
#include "runtime/metrics.h"
#include "runtime/synchronization.h"
#include "storage/store.h"
#include "support/benchmark_main.h"

namespace widecore::storage {
namespace {

constexpr int kLoadPassCount = 4;
constexpr int kPeriodCount = 3;
constexpr int kWritesPerRound = 48;
constexpr int kReadsPerRound = 80;
constexpr uint32_t kTtlSeconds = 2'592'000;
constexpr uint32_t kMaxFeatureCount = 256;

struct BenchmarkOptions {
  std::string directory;
  uint32_t user_count = 0;
  size_t memory_bytes = 0;
  uint64_t write_count = 0;
};

struct UserKey {
  explicit UserKey(uint64_t user) { store_big_endian(bytes.data(), user); }
  PartitionKey get_key() const {
    const Bytes view(bytes.data(), bytes.size());
    return {TableId(1), compute_token(view), view};
  }
  std::array<char, sizeof(uint64_t)> bytes;
};

struct Stopwatch {
  Duration total{};
  uint64_t count = 0;

  void record_since(MonotonicTime start_time) {
    total += get_monotonic_time() - start_time;
    ++count;
  }
  uint64_t get_mean_nanoseconds() const { return total.count() / std::max<uint64_t>(count, 1); }
};

double get_class_seconds(const char* name) {
  return get_metric_value("widecore_task_seconds_total", {{"class", name}});
}

class Benchmark {
 public:
  Benchmark(const BenchmarkOptions& options, Store& store) : options_(options), store_(store) {
    std::lognormal_distribution<double> distribution(std::log(16), 0.6);
    for (uint32_t user = 0; user < options.user_count; ++user) {
      feature_counts_.push_back(std::clamp<uint32_t>(distribution(random_), 1, kMaxFeatureCount));
    }
    for (uint32_t feature = 0; feature < kMaxFeatureCount; ++feature) {
      append_variable_component(feature_prefixes_.emplace_back(), fmt::format("f{:04}", feature),
                                false);
    }
  }

  Task<Result<>> run_phases() {
    CO_RETURN_IF_ERROR(co_await load_users());
    for (uint32_t user = 0; user < options_.user_count; ++user) {
      const UserKey key(user);
      CO_RETURN_IF_ERROR(co_await store_.read_partition({key.get_key()}, result_));
    }
    fmt::print("nanoseconds: grouped history first_32 miss | submit apply flush | hit rate, MiB\n");
    for (int period = 0; period < kPeriodCount; ++period) CO_RETURN_IF_ERROR(co_await run_period());
    co_return {};
  }

 private:
  void append_row(EntryWriter& writer, uint32_t feature) {
    static const std::string value(128, 'v');
    char event_time[sizeof(uint64_t)];
    store_big_endian(event_time, ++timestamp_);
    position_.assign(feature_prefixes_[feature]);
    append_fixed_component(position_, {event_time, sizeof(event_time)}, true);
    position_.push_back(kRowSuffix);
    Cell cell{.column_id = 1,
              .liveness = {timestamp_, kTtlSeconds, kTtlSeconds},
              .value = Bytes(value).substr(0, random_.draw_between(16, 128))};
    writer.append_row(position_, cell.liveness, {&cell, 1});
  }

  Task<Result<>> load_users() {
    for (int pass = 0; pass < kLoadPassCount; ++pass) {
      for (uint32_t user = 0; user < options_.user_count; ++user) {
        mutation_.clear();
        append_header(mutation_);
        EntryWriter writer(mutation_);
        for (uint32_t feature = 0; feature < feature_counts_[user]; ++feature) {
          if (pass == 0 || random_.draw_bool(0.5)) append_row(writer, feature);
        }
        const UserKey key(user);
        if (store_.submit_write({key.get_key(), mutation_}, {}, nullptr)) continue;
        CO_RETURN_IF_ERROR(co_await store_.apply_mutation({key.get_key(), mutation_}));
      }
    }
    co_await store_.wait_for_accepted_writes();
    co_return {};
  }

  Result<> submit_append(Stopwatch& stopwatch) {
    const uint32_t user = write_distribution_.draw_index(random_);
    mutation_.clear();
    append_header(mutation_);
    EntryWriter writer(mutation_);
    append_row(writer, random_.draw_below(feature_counts_[user]));
    const UserKey key(user);
    const Mutation mutation{key.get_key(), mutation_};
    const MonotonicTime start_time = get_monotonic_time();
    RETURN_IF_ERROR(store_.submit_write(mutation, "origin of 24 bytes......", nullptr));
    stopwatch.record_since(start_time);
    return {};
  }

  // The stopwatches are for hits of the three queries, and for misses, including their waiting.
  Task<Result<>> run_read(std::array<Stopwatch, 4>& stopwatches) {
    const uint32_t user = read_distribution_.draw_index(random_);
    const bool is_known = random_.draw_bool(0.9);
    const UserKey key(is_known ? user : random_());
    ReadCommand command{key.get_key()};
    const size_t query = std::max<int64_t>(random_.draw_between(-2, 2), 0);
    if (query == 0) command.slice.group_component_count = 1;
    if (query == 2) command.slice.row_limit = 32;
    if (query == 1) {
      const Bytes prefix = feature_prefixes_[random_.draw_below(feature_counts_[user])];
      position_.assign(prefix);
      position_.push_back(kAfterSuffix);
      ranges_.clear();
      append_range(ranges_, {prefix, position_});
      command.slice = {.ranges = ranges_, .row_limit = 10};
    }
    const MonotonicTime start_time = get_monotonic_time();
    const bool is_hit = store_.try_read_cached(command, result_);
    if (!is_hit) CO_RETURN_IF_ERROR(co_await store_.read_partition(command, result_));
    stopwatches[is_hit && is_known ? query : 3].record_since(start_time);
    if (query != 0 || result_.live_row_count == (is_known ? feature_counts_[user] : 0))
      co_return {};
    co_return make_error(ErrorCode::internal, "user {} has {} groups, expected {}", user,
                         result_.live_row_count, feature_counts_[user]);
  }

  Task<Result<>> run_period() {
    std::array<Stopwatch, 4> reads;
    Stopwatch submits;
    const double initial_apply_seconds = get_class_seconds("write");
    const double initial_flush_seconds = get_class_seconds("flush");
    while (submits.count < options_.write_count / kPeriodCount) {
      for (int count = 0; count < kWritesPerRound; ++count)
        CO_RETURN_IF_ERROR(submit_append(submits));
      co_await sleep_for(0us);
      for (int count = 0; count < kReadsPerRound; ++count)
        CO_RETURN_IF_ERROR(co_await run_read(reads));
      co_await store_.wait_for_accepted_writes();
    }
    const double nanoseconds_per_write = 1e9 / static_cast<double>(submits.count);
    const uint64_t hit_count = reads[0].count + reads[1].count + reads[2].count;
    fmt::print(
        "{:20} {:7} {:8} {:4} | {:6} {:5.0f} {:5.0f} | {:.3f} {}\n",
        reads[0].get_mean_nanoseconds(), reads[1].get_mean_nanoseconds(),
        reads[2].get_mean_nanoseconds(), reads[3].get_mean_nanoseconds(),
        submits.get_mean_nanoseconds(),
        (get_class_seconds("write") - initial_apply_seconds) * nanoseconds_per_write,
        (get_class_seconds("flush") - initial_flush_seconds) * nanoseconds_per_write,
        static_cast<double>(hit_count) / (0.9 * static_cast<double>(hit_count + reads[3].count)),
        store_.get_statistics().cache_bytes / 1_MiB);
    co_return {};
  }

  const BenchmarkOptions options_;
  Store& store_;
  Random random_{1};
  const cli::bench::ZipfDistribution read_distribution_{options_.user_count, 0.8};
  const cli::bench::ZipfDistribution write_distribution_{options_.user_count, 0.5};
  std::vector<uint16_t> feature_counts_;
  std::vector<ByteBuffer> feature_prefixes_;
  Timestamp timestamp_ = 0;
  ByteBuffer position_;
  ByteBuffer ranges_;
  ByteBuffer mutation_;
  ReadResult result_;
};

Task<Result<>> run_benchmark(const BenchmarkOptions& options) {
  CO_ASSIGN_OR_RETURN(const bool exists, co_await check_path_exists(options.directory));
  if (exists) co_return make_error(ErrorCode::already_exists, "{} exists", options.directory);
  CO_ASSIGN_OR_RETURN(const auto store,
                      co_await Store::open({options.directory, options.memory_bytes}));
  co_return co_await Benchmark(options, *store).run_phases();
}

}  // namespace
}  // namespace widecore::storage

int main(int argc, char** argv) {
  using namespace widecore;
  const auto parse_number = [&](int index) { return std::strtoull(argv[index], nullptr, 10); };
  if (argc != 5 || parse_number(2) == 0) {
    fmt::print(stderr, "usage: store_benchmark NEW_DIRECTORY USER_COUNT MEMORY_MIB WRITE_COUNT\n");
    return 2;
  }
  const storage::BenchmarkOptions options{argv[1], static_cast<uint32_t>(parse_number(2)),
                                          parse_number(3) * 1_MiB, parse_number(4)};
  return run_benchmark_task({.memory_bytes_per_core = options.memory_bytes * 4 / 3},
                            [&] { return storage::run_benchmark(options); });
}
