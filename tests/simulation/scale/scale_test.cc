// A large cluster of complete nodes in the simulation. WIDECORE_SCALE_NODES sets its size.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <cmath>
#include <cstdlib>
#include <deque>
#include <numeric>

#include "client/session.h"
#include "cluster/cluster_service.h"
#include "convergence/recovery/recovery_service.h"
#include "runtime/metrics.h"
#include "server/node.h"
#include "storage/store.h"
#include "support/coroutine_test.h"

namespace widecore {
namespace {

constexpr size_t kRackCount = 10;
constexpr size_t kSeedCount = 3;
// The bounds on an idle node, which do not depend on the size of the cluster. A node makes 9 calls
// a second and answers about as many; with its pings, each takes at most 4 frames. One call a
// second to each replica neighbor would exceed the bound.
constexpr double kMaxIdleFramesPerSecond = 18 * 4;
constexpr double kMaxIdleConnectionCount = 100;

size_t get_node_count() {
  const char* text = std::getenv("WIDECORE_SCALE_NODES");  // NOLINT(concurrency-mt-unsafe)
  return text == nullptr ? 60 : std::stoul(text);
}

struct Member {
  SimulatedMachine* machine = nullptr;
  server::Node* node = nullptr;
  server::CoreServices* services = nullptr;

  bool is_serving() const {
    return machine->is_running() && node != nullptr &&
           node->get_state() == server::NodeState::serving &&
           !services->recovery->get_status().is_recovering();
  }
  cluster::ClusterService& get_cluster() const { return *services->cluster; }
};

class ScaleTest : public testing::Test {
 protected:
  ScaleTest() {
    simulation_.set_network_options({.min_latency = 500us, .max_latency = 2ms});
    while (members_.size() < get_node_count()) add_member();
  }

  void add_member() {
    const size_t index = members_.size();
    members_.push_back({&simulation_.add_machine(
        {.address = make_ipv4_address(10, 1, index / 250, index % 250 + 1)})});
    if (index < kSeedCount) seeds_.push_back(members_.back().machine->get_name());
  }

  void start_node(size_t index) {
    Member& member = members_[index];
    server::Configuration configuration;
    configuration.data_directory = "/data";
    configuration.seeds = seeds_;
    configuration.purge_margin_s = purge_margin_;
    configuration.rack = fmt::format("rack{}", index % kRackCount);
    configuration.listen_address = member.machine->get_address();
    member.node = nullptr;
    member.machine->start_process([&member, configuration] {
      member.node = new server::Node(configuration);
      member.services = &member.node->get_services();
      return member.node->run_until_terminated();
    });
  }

  // Runs until `condition` holds on every running node, and prints how long that took.
  bool wait_on_all_nodes(std::string_view description, Duration timeout,
                         const std::function<bool(const Member&)>& condition) {
    const auto holds = [&](const Member& member) {
      return !member.machine->is_running() || (member.is_serving() && condition(member));
    };
    Duration elapsed{};
    for (; !std::ranges::all_of(members_, holds); elapsed += 50ms) {
      if (elapsed >= timeout) return false;
      simulation_.run_for(50ms);
    }
    fmt::print("{}: {:.2f} s\n", description, to_seconds(elapsed));
    return true;
  }

  size_t count_serving_peers(const Member& member) const {
    size_t count = 0;
    for (size_t id = 0; id < members_.size(); ++id) {
      count += member.get_cluster().get_liveness(id) == cluster::Liveness::serving;
    }
    return count;
  }

  std::vector<double> read_metric_of_all_nodes(std::string_view name) {
    std::vector<double> values(members_.size());
    for (size_t index = 0; index < members_.size(); ++index) {
      members_[index].machine->spawn_task([&, index]() -> Task<> {
        values[index] = get_metric_value(name);
        co_return;
      });
    }
    simulation_.run_for(10ms);
    return values;
  }

  void execute_statement(std::string_view text) {
    simulation_.run_task(client_, [&]() -> Task<> {
      if (!session_) {
        auto session = co_await client::Session::connect({.hosts = {seeds_[1]}});
        CO_ASSERT_OK(session);
        session_ = session->release();
      }
      CO_ASSERT_OK(co_await session_->execute_query(text));
    });
  }

  // Reads the rows of all earlier calls, then writes five more for each node.
  void check_quorum_traffic() {
    const int64_t old_row_count = std::exchange(row_count_, row_count_ + 5 * std::ssize(members_));
    simulation_.run_task(client_, [&]() -> Task<> {
      const auto select = co_await session_->prepare_statement("SELECT k FROM ks.t WHERE k = ?");
      const auto insert = co_await session_->prepare_statement("INSERT INTO ks.t (k) VALUES (?)");
      CO_ASSERT_OK(select);
      CO_ASSERT_OK(insert);
      const auto access_row = [&](int64_t row) -> Task<> {
        const client::IntegerValue key(row);
        const client::Value values[] = {key};
        const bool is_read = row < old_row_count;
        const auto rows = co_await session_->execute_prepared(
            is_read ? *select : *insert, values,
            {.consistency = ConsistencyLevel::quorum, .is_idempotent = true});
        CO_ASSERT_OK(rows);
        EXPECT_EQ(rows->get_row_count(), is_read ? 1 : 0) << "row=" << row;
      };
      WaitGroup requests;
      for (int64_t row = 0; row < row_count_; ++row) requests.spawn(access_row(row));
      co_await requests.wait();
    });
  }

  void check_ownership() const {
    const std::vector<double> shares =
        members_[0].get_cluster().get_metadata()->find_replica_map("ks")->compute_ownership();
    const double ratio = std::ranges::max(shares) * shares.size() / 3;
    fmt::print("fullest node: {:.3f} times the mean\n", ratio);
    EXPECT_LE(ratio, 1.1);
  }

  // Starts once the connections that the formation needed have expired.
  void check_idle_cost() {
    constexpr Duration kInterval = 10s;
    simulation_.run_for(70s);
    const auto first_counts = read_metric_of_all_nodes("widecore_rpc_sent_frames_total");
    simulation_.run_for(kInterval);
    auto rates = read_metric_of_all_nodes("widecore_rpc_sent_frames_total");
    for (size_t index = 0; index < rates.size(); ++index) {
      rates[index] = (rates[index] - first_counts[index]) / to_seconds(kInterval);
    }
    std::ranges::sort(rates);
    const double connection_count =
        std::ranges::max(read_metric_of_all_nodes("widecore_rpc_connections"));
    fmt::print("idle frames/s: median {:.0f}, at most {:.0f}; connections: at most {}\n",
               rates[rates.size() / 2], rates.back(), connection_count);
    // The metadata leader also sends heartbeats.
    EXPECT_LE(rates[rates.size() - 2], kMaxIdleFramesPerSecond);
    EXPECT_LE(rates.back(), 2 * kMaxIdleFramesPerSecond);
    EXPECT_LE(connection_count, kMaxIdleConnectionCount);
  }

  void form_cluster_with_table() {
    for (size_t index = 0; index < members_.size(); ++index) start_node(index);
    ASSERT_TRUE(wait_on_all_nodes("formation", 5min, [this](const Member& member) {
      return count_serving_peers(member) == members_.size();
    }));
    execute_statement(
        "CREATE KEYSPACE ks WITH replication = "
        "{'class': 'NetworkTopologyStrategy', 'replication_factor': 3}");
    execute_statement("CREATE TABLE ks.t (k bigint PRIMARY KEY)");
  }

  // Covers two purge rounds of each range, and the leader's poll for timestamp floors.
  void check_periodic_connections() {
    simulation_.run_for(80s);  // The connections of the formation expire.
    const std::vector<double> idle_counts = read_metric_of_all_nodes("widecore_rpc_connections");
    double added_count = 0;
    double max_count = 0;
    for (Duration elapsed{}; elapsed < purge_margin_; elapsed += 30s) {
      simulation_.run_for(30s);
      const std::vector<double> counts = read_metric_of_all_nodes("widecore_rpc_connections");
      for (size_t index = 0; index < counts.size(); ++index) {
        added_count = std::max(added_count, counts[index] - idle_counts[index]);
        max_count = std::max(max_count, counts[index]);
      }
    }
    fmt::print("connections during purge rounds: at most {}, or {} more\n", max_count, added_count);
    // A node has children in two trees, and a bulk connection from and to each of six peers.
    EXPECT_LE(added_count, 2 * std::ceil(std::sqrt(members_.size())) + 12);
  }

  // Fails the test if a node outside `failing_rack` is marked down from now on.
  void forbid_down_marks(std::string_view failing_rack) {
    for (const Member& member : members_) {
      cluster::ClusterService& cluster = member.get_cluster();
      cluster.add_liveness_listener([&cluster, failing_rack](NodeId id, auto, auto liveness) {
        if (cluster.get_metadata()->get_node(id).rack == failing_rack) return;
        EXPECT_NE(liveness, cluster::Liveness::down) << "id=" << id;
      });
    }
  }

  Simulation simulation_{1};
  SimulatedMachine& client_ = simulation_.add_machine();
  std::deque<Member> members_;
  std::vector<std::string> seeds_;
  client::Session* session_ = nullptr;  // Abandoned with its simulated process.
  int64_t row_count_ = 0;
  std::chrono::seconds purge_margin_ = server::Configuration().purge_margin_s;
};

TEST_F(ScaleTest, FormsServesAndSurvivesTheRestartOfARack) {
  const size_t node_count = members_.size();
  const auto sees_serving_count = [&](size_t count) {
    return [this, count](const Member& member) { return count_serving_peers(member) == count; };
  };
  for (size_t index = 0; index < node_count; ++index) start_node(index);
  ASSERT_TRUE(wait_on_all_nodes("formation", 5min, sees_serving_count(node_count)));
  forbid_down_marks("rack0");

  execute_statement(
      "CREATE KEYSPACE ks WITH replication = "
      "{'class': 'NetworkTopologyStrategy', 'replication_factor': 3}");
  const Duration start_time = simulation_.get_elapsed_time();
  execute_statement("CREATE TABLE ks.t (k bigint PRIMARY KEY)");
  const Duration agreement_time = simulation_.get_elapsed_time() - start_time;
  fmt::print("schema agreement: {:.2f} s\n", to_seconds(agreement_time));
  EXPECT_LE(agreement_time, 5s);
  for (const Member& member : members_) {
    ASSERT_EQ(member.get_cluster().get_metadata()->get_schema().find_keyspace("ks")->tables.size(),
              1);
  }
  check_ownership();
  check_quorum_traffic();
  check_idle_cost();

  members_[kRackCount].machine->cut_power();
  ASSERT_TRUE(wait_on_all_nodes("dead node noticed", 10s, sees_serving_count(node_count - 1)));
  check_quorum_traffic();

  // The rack has the founder, which leads the metadata log.
  size_t remaining_count = node_count;
  for (size_t index = 0; index < node_count; index += kRackCount, --remaining_count) {
    if (members_[index].machine->is_running()) members_[index].machine->cut_power();
  }
  ASSERT_TRUE(wait_on_all_nodes("dead rack noticed", 10s, sees_serving_count(remaining_count)));
  check_quorum_traffic();
  for (size_t index = 0; index < node_count; index += kRackCount) start_node(index);
  ASSERT_TRUE(wait_on_all_nodes("restart of the rack", 1min, sees_serving_count(node_count)));
  check_quorum_traffic();

  add_member();
  start_node(node_count);
  ASSERT_TRUE(wait_on_all_nodes("join", 1min, sees_serving_count(node_count + 1)));
  check_quorum_traffic();
}

// In a smaller cluster, the leader has a connection to most nodes anyway.
TEST_F(ScaleTest, PurgeRoundsDoNotConnectTheLeaderToAllNodes) {
  while (members_.size() < 120) add_member();
  ASSERT_NO_FATAL_FAILURE(form_cluster_with_table());
  check_periodic_connections();
}

// Only three nodes have the tombstone of each table, and the leader calls few nodes itself.
TEST_F(ScaleTest, OnePollRaisesTheFloorsThatAnyNodeNeeds) {
  constexpr int kTableCount = 8;
  purge_margin_ = 10s;
  ASSERT_NO_FATAL_FAILURE(form_cluster_with_table());
  for (int index = 0; index < kTableCount; ++index) {
    execute_statement(
        fmt::format("CREATE TABLE ks.t{} (k bigint PRIMARY KEY) WITH gc_grace_seconds = 0 AND "
                    "max_write_age_seconds = 0",
                    index));
    execute_statement(fmt::format("DELETE FROM ks.t{0} WHERE k = {0}", index));
  }
  // A floor is needed once the purge horizon has passed a flushed tombstone.
  simulation_.run_for(4 * purge_margin_);
  const auto count_raises = [&] {
    const auto counts = read_metric_of_all_nodes("widecore_purge_floor_raises_total");
    return std::accumulate(counts.begin(), counts.end(), 0.0);
  };
  ASSERT_EQ(count_raises(), 0);
  for (const Member& member : members_) {
    member.machine->spawn_task(
        [&member]() -> Task<> { EXPECT_OK(co_await member.services->store->flush_memtables()); });
  }
  simulation_.run_for(purge_margin_ + 2s);
  EXPECT_EQ(count_raises(), kTableCount);
}

// Each node reads all buckets of a batch log in its purge rounds.
TEST_F(ScaleTest, KnownIssueBatchLogConnectsAllNodes) {
  ASSERT_NO_FATAL_FAILURE(form_cluster_with_table());
  execute_statement(
      "BEGIN BATCH INSERT INTO ks.t (k) VALUES (1); INSERT INTO ks.t (k) VALUES (2); APPLY BATCH");
  EXPECT_NONFATAL_FAILURE(check_periodic_connections(), "added_count");
}

}  // namespace
}  // namespace widecore
