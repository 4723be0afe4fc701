// Disk use under expiring writes, on whole nodes.
#include "cql/query_processor.h"
#include "simulation/fixtures/purge_fixture.h"

namespace widecore::replication {
namespace {

class DiskUseTest : public PurgeFixture {
 protected:
  static constexpr size_t kCoordinator = 1;
  static constexpr size_t kValueBytes = 4_KiB;
  static constexpr size_t kRowsPerSecond = 250;
  static constexpr size_t kMaxBytes = 25 * kRowsPerSecond * kValueBytes;

  DiskUseTest() {
    settings.has_fast_purging = true;
    settings.storage_memory_percent = 16;
    settings.request_timeout = 2s;
  }

  Task<> insert_row(int key) {
    cql::Session session{.keyspace = "ks"};
    cql::Response response;
    const std::string text = fmt::format("INSERT INTO events (key, value) VALUES ({}, '{}')", key,
                                         std::string(kValueBytes, 'x'));
    const protocol::QueryRequest request{text, {.consistency = ConsistencyLevel::quorum}};
    EXPECT_OK(co_await cluster.get_node(kCoordinator)
                  .get_services()
                  .query_processor->execute_request(session, request, response));
  }
  // Returns the largest size of the coordinator's tables.
  double write_rows(int second_count) {
    double max_bytes = 0;
    for (int second = 0; second < second_count; ++second) {
      for (size_t count = 0; count < kRowsPerSecond; ++count) {
        cluster.get_machine(kCoordinator).spawn_task([this] { return insert_row(next_key_++); });
        simulation.run_for(1ms);
      }
      simulation.run_for(1s - kRowsPerSecond * 1ms);
      max_bytes = std::max(max_bytes, cluster.read_metric(kCoordinator, "widecore_lsm_data_bytes"));
    }
    return max_bytes;
  }
  double measure_peak_bytes(Duration max_disk_latency) {
    write_to_all(
        "CREATE TABLE events (key int PRIMARY KEY, value text) "
        "WITH default_time_to_live = 2 AND gc_grace_seconds = 0 AND compression = {'enabled': "
        "false}");
    write_rows(20);
    for (size_t node = 0; node < kNodeCount; ++node) {
      cluster.get_machine(node).get_disk().get_options().max_latency = max_disk_latency;
    }
    return write_rows(60);
  }

  int next_key_ = 0;
};

// At this latency, tier merges alone would take all of compaction's time.
TEST_F(DiskUseTest, TierMergesDoNotStarvePurgingOnASlowDisk) {
  EXPECT_LT(measure_peak_bytes(13ms), kMaxBytes);
}

// At this latency, purge rounds fall behind.
TEST_F(DiskUseTest, ExpiredValuesAreRemovedOnASlowerDisk) {
  EXPECT_LT(measure_peak_bytes(20ms), kMaxBytes);
}

}  // namespace
}  // namespace widecore::replication
