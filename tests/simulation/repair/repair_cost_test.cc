#include "simulation/fixtures/repair_fixture.h"

namespace widecore::replication {
namespace {

using server::CoreServices;

class RepairCostTest : public RepairFixture {
 protected:
  static constexpr int kPartitionCount = 24'000;
  static constexpr size_t kValueBytes = 3_KiB;

  void SetUp() override {
    core_memory_bytes_ = 256_MiB;  // For chunks of the full size.
    start_cluster({1, 1, 1});
    Random random(1);
    for (int key = 0; key < kPartitionCount; ++key) {
      std::string value(kValueBytes, 0);
      for (char& byte : value) byte = static_cast<char>(random());
      const ByteBuffer row = storage::encode_changes(
          {{.position = storage::make_row_position(0, 0), .liveness = {1}, .value = value}});
      for (const size_t index : {0, 1, 2}) write_to_store(index, std::to_string(key), row);
    }
    for (const size_t index : {0, 1, 2}) {
      ASSERT_OK(
          run_on_node(index, 0, [](CoreServices& node) { return node.store->compact_sstables(); }));
    }
  }
};

TEST_F(RepairCostTest, EqualReplicasReadTheirDataOnceInLargeRequests) {
  // The catch-up of the set-up's writes reads the commit log in the same class.
  ASSERT_EQ(synchronize_ring(0).value().difference_count, 0);
  simulation_.run_for(1min);
  const auto read_counter = [&](std::string_view name) {
    return read_metric(std::nullopt, name, {{"class", "catch_up"}, {"operation", "read"}});
  };
  const double earlier_bytes = read_counter("widecore_disk_bytes_total");
  const double earlier_request_count = read_counter("widecore_disk_requests_total");
  ASSERT_EQ(synchronize_ring(0).value().difference_count, 0);
  const double read_bytes = read_counter("widecore_disk_bytes_total") - earlier_bytes;
  const double request_count = read_counter("widecore_disk_requests_total") - earlier_request_count;
  EXPECT_NEAR(read_bytes / (3 * kPartitionCount * kValueBytes), 1, 0.15);
  EXPECT_GT(read_bytes / request_count, 64_KiB);
}

}  // namespace
}  // namespace widecore::replication
