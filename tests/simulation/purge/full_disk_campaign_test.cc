// A seeded campaign: expiring rows fill the disks of all replicas one after the other, and the
// cluster must recover without an operator. Every read is checked against a model.
#include <gmock/gmock.h>

#include <numeric>

#include "client/result_set.h"
#include "cql/query_processor.h"
#include "simulation/framework/simulated_cluster.h"
#include "storage/store.h"
#include "support/coroutine_test.h"

namespace widecore::simulation {
namespace {

constexpr size_t kNodeCount = 3;
constexpr size_t kValueBytes = 4_KiB;
constexpr Duration kTtl = 150s;
// Expiry times are in whole seconds.
constexpr Duration kExpiryTolerance = 1s;
constexpr Duration kRoundInterval = 100ms;
constexpr size_t kInsertsPerRound = 24;
constexpr size_t kUpdatesPerRound = 6;
// These keys are updated and deleted while the disks fill, in two columns of a row.
constexpr size_t kHotKeyCount = 30;
constexpr size_t kColumnCount = 2;

// The values that a QUORUM read of one cell may return. Its writes and reads never overlap.
class CellModel {
 public:
  // A `write_id` of 0 is a deletion. The write took effect between the two times, if at all.
  void record_write(uint64_t write_id, bool has_ttl, Duration start_time, Duration end_time,
                    bool is_acknowledged) {
    if (is_acknowledged) candidates_.clear();
    Write& write = candidates_.emplace_back(write_id);
    if (!has_ttl) return;
    write.min_expiry_time = start_time + kTtl - kExpiryTolerance;
    write.max_expiry_time = end_time + kTtl + kExpiryTolerance;
  }

  // Returns whether the result is valid. No later read may return an earlier write.
  bool check_read(uint64_t write_id, Duration start_time, Duration end_time) {
    const auto match = std::ranges::find_if(candidates_, [&](const Write& write) {
      if (write_id == 0) return write.id == 0 || end_time >= write.min_expiry_time;
      return write.id == write_id && start_time < write.max_expiry_time;
    });
    if (match == candidates_.end()) return false;
    candidates_.erase(candidates_.begin(), match);
    return true;
  }

 private:
  struct Write {
    uint64_t id = 0;
    Duration min_expiry_time = Duration::max();
    Duration max_expiry_time = Duration::max();
  };

  // The last write that was acknowledged or read, and the failed ones after it.
  std::vector<Write> candidates_{Write()};
};

class FullDiskCampaignTest : public testing::TestWithParam<uint64_t> {
 protected:
  void SetUp() override {
    start_nodes();
    ASSERT_OK(
        run_query("CREATE KEYSPACE ks WITH replication = {'class': 'SimpleStrategy', "
                  "'replication_factor': 3}"));
    ASSERT_OK(run_query(fmt::format(
        "CREATE TABLE t (k bigint PRIMARY KEY, v0 text, v1 text) WITH gc_grace_seconds = {} "
        "AND compression = {{'enabled': false}}",
        draw_element(random_, {0, 864'000}))));
    // Each disk has another size, in a random order.
    std::array<uint64_t, kNodeCount> free_bytes{14_MiB, 18_MiB, 22_MiB};
    std::ranges::shuffle(free_bytes, random_);
    for (size_t node = 0; node < kNodeCount; ++node) {
      SimulatedDisk& disk = cluster_.get_machine(node).get_disk();
      disk.get_options().capacity_bytes = disk.get_used_bytes() + free_bytes[node];
    }
  }

  void start_nodes() {
    cluster_.start_all_nodes();
    ASSERT_TRUE(wait_for_all_nodes([&](size_t node) { return cluster_.has_recovered(node); }));
    simulation_.run_for(10s);
  }

  bool wait_for_all_nodes(const std::function<bool(size_t)>& is_done) {
    for (Duration elapsed{}; elapsed < 10min; elapsed += 1s) {
      if (std::ranges::all_of(cluster_.list_active_nodes(), is_done)) return true;
      simulation_.run_for(1s);
    }
    return false;
  }

  Task<Result<client::ResultSet>> execute_query(size_t node, std::string text,
                                                ConsistencyLevel consistency) {
    cql::Session session{.keyspace = "ks"};
    cql::Response response;
    const protocol::QueryRequest request{text, {.consistency = consistency}};
    CO_RETURN_IF_ERROR(
        co_await cluster_.get_node(node).get_services().query_processor->execute_request(
            session, request, response));
    co_return client::ResultSet::decode(std::move(response.body));
  }
  Result<client::ResultSet> run_query(const std::string& text) {
    return simulation_.run_task(cluster_.get_machine(0),
                                [&] { return execute_query(0, text, ConsistencyLevel::all); });
  }

  // Runs `execute_request` for all `keys` concurrently, each on a random coordinator.
  void run_requests(const std::vector<size_t>& keys,
                    const std::function<Task<>(size_t node, size_t key)>& execute_request) {
    size_t pending_count = keys.size();
    const auto run_request = [&](size_t node, size_t key) -> Task<> {
      co_await execute_request(node, key);
      --pending_count;
    };
    for (const size_t key : keys) {
      const size_t node = random_.draw_below(kNodeCount);
      cluster_.get_machine(node).spawn_task([&, node, key] { return run_request(node, key); });
    }
    ASSERT_TRUE(simulation_.run_until([&] { return pending_count == 0; }, 1min));
  }

  // New keys get a large value that expires. Hot keys get a permanent value or a deletion too.
  Task<> write_cell(size_t node, size_t key) {
    const bool is_hot = key < kHotKeyCount;
    const size_t column = is_hot ? random_.draw_below(kColumnCount) : 0;
    const uint64_t write_id = is_hot && random_.draw_bool(0.3) ? 0 : ++last_write_id_;
    const bool has_ttl = write_id != 0 && (!is_hot || random_.draw_bool(0.3));
    const std::string value =
        write_id == 0 ? "null" : fmt::format("'{:<{}}'", write_id, is_hot ? 1 : kValueBytes);
    const Duration start_time = simulation_.get_elapsed_time();
    const Result<client::ResultSet> result =
        co_await execute_query(node,
                               fmt::format("UPDATE t USING TTL {} SET v{} = {} WHERE k = {}",
                                           has_ttl ? kTtl / 1s : 0, column, value, key),
                               ConsistencyLevel::quorum);
    rows_[key][column].record_write(write_id, has_ttl, start_time, simulation_.get_elapsed_time(),
                                    result.has_value());
    failed_write_count_ += !result;
  }

  Task<> check_row(size_t node, size_t key) {
    const Duration start_time = simulation_.get_elapsed_time();
    const Result<client::ResultSet> rows = co_await execute_query(
        node, fmt::format("SELECT v0, v1 FROM t WHERE k = {}", key), ConsistencyLevel::quorum);
    CO_ASSERT_OK(rows);
    for (size_t column = 0; column < kColumnCount; ++column) {
      const std::string value(rows->get_row_count() == 0 ? ""
                                                         : rows->get_row(0)[column].get_bytes());
      const uint64_t write_id = value.empty() ? 0 : std::stoull(value);
      EXPECT_TRUE(
          rows_[key][column].check_read(write_id, start_time, simulation_.get_elapsed_time()))
          << "key=" << key << " column=" << column << " write_id=" << write_id;
    }
  }

  std::vector<size_t> draw_distinct_keys(size_t count, size_t key_count) {
    std::set<size_t> keys;
    while (keys.size() < count) keys.insert(random_.draw_below(key_count));
    return {keys.begin(), keys.end()};
  }

  void run_round(size_t insert_count) {
    std::vector<size_t> keys = draw_distinct_keys(kUpdatesPerRound, kHotKeyCount);
    for (size_t count = 0; count < insert_count; ++count) {
      keys.push_back(rows_.size());
      rows_.emplace_back();
    }
    run_requests(keys, std::bind_front(&FullDiskCampaignTest::write_cell, this));
    const auto check = std::bind_front(&FullDiskCampaignTest::check_row, this);
    run_requests(draw_distinct_keys(2, kHotKeyCount), check);
    run_requests(draw_distinct_keys(2, rows_.size()), check);
    simulation_.run_for(kRoundInterval);
  }

  void check_all_rows() {
    constexpr size_t kConcurrency = 16;
    for (size_t first = 0; first < rows_.size() && !HasFailure(); first += kConcurrency) {
      std::vector<size_t> keys(std::min(kConcurrency, rows_.size() - first));
      std::iota(keys.begin(), keys.end(), first);
      run_requests(keys, std::bind_front(&FullDiskCampaignTest::check_row, this));
    }
  }

  bool is_disk_full(size_t node) {
    return cluster_.get_first_core(node).store->get_statistics().is_disk_full;
  }

  void fill_disks() {
    const Duration deadline = simulation_.get_elapsed_time() + kTtl;
    const auto is_full = std::bind_front(&FullDiskCampaignTest::is_disk_full, this);
    // A node accepts writes again after it has freed its log or finished a merge.
    for (int full_round_count = 0; full_round_count < 30 && !HasFailure();) {
      ASSERT_LT(simulation_.get_elapsed_time(), deadline) << "the disks did not fill";
      run_round(kInsertsPerRound);
      full_round_count += std::ranges::all_of(cluster_.list_active_nodes(), is_full);
    }
    ASSERT_GT(failed_write_count_, 0);
  }

  void wait_for_recovery() {
    // Small writes and the reads continue until all large values have expired.
    for (const Duration end_time = simulation_.get_elapsed_time() + kTtl;
         simulation_.get_elapsed_time() < end_time && !HasFailure(); simulation_.run_for(1s)) {
      run_round(0);
    }
    // The keys of the expired rows may remain.
    const auto has_removed_values = [&](size_t node) {
      return cluster_.read_metric(node, "widecore_lsm_data_bytes") < 3_MiB && !is_disk_full(node) &&
             cluster_.read_metric(node, "widecore_purge_horizon_age_seconds") < 30;
    };
    const bool has_recovered = wait_for_all_nodes(has_removed_values);
    for (size_t node = 0; node < kNodeCount && !has_recovered; ++node) {
      ADD_FAILURE() << "node=" << node << " is_disk_full=" << is_disk_full(node)
                    << " data_bytes=" << cluster_.read_metric(node, "widecore_lsm_data_bytes")
                    << " log_bytes=" << cluster_.read_metric(node, "widecore_log_bytes")
                    << " horizon_age_seconds="
                    << cluster_.read_metric(node, "widecore_purge_horizon_age_seconds");
    }
    failed_write_count_ = 0;
    for (int round = 0; round < 10 && !HasFailure(); ++round) run_round(kInsertsPerRound);
    EXPECT_EQ(failed_write_count_, 0);
  }

  Simulation simulation_{GetParam()};
  Random random_{GetParam()};
  Settings settings_{.core_counts = {1, 2, 1},
                     .storage_memory_percent = 10,
                     .uses_tracked_reads = random_.draw_bool(0.5),
                     .max_disk_latency = 400us,
                     .request_timeout = 5s,
                     .has_fast_purging = true};
  SimulatedCluster cluster_{simulation_, settings_};
  std::deque<std::array<CellModel, kColumnCount>> rows_{kHotKeyCount};  // By key.
  uint64_t last_write_id_ = 0;
  uint64_t failed_write_count_ = 0;
};

TEST_P(FullDiskCampaignTest, ClusterRecoversWhenItsDataExpires) {
  for (int cycle = 0; cycle < 2 && !HasFailure(); ++cycle) {
    ASSERT_NO_FATAL_FAILURE(fill_disks());
    check_all_rows();
    if (cycle == 1) {
      const size_t node = random_.draw_below(kNodeCount);
      cluster_.get_machine(node).cut_power();
      cluster_.start_node(node);
      ASSERT_TRUE(simulation_.run_until([&] { return cluster_.is_serving(node); }, 1min));
    }
    if (!HasFailure()) wait_for_recovery();
    check_all_rows();
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, FullDiskCampaignTest, testing::Range<uint64_t>(1, 5));

}  // namespace
}  // namespace widecore::simulation
