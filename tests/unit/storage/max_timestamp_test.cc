#include <gtest/gtest.h>

#include "model/merge.h"
#include "storage/lsm/lsm_tree.h"
#include "unit/storage/store_test_support.h"

namespace widecore::storage {
namespace {

// The parameter is the format version of the SSTables.
class MaxTimestampTest : public StoreFixture, public testing::WithParamInterface<uint32_t> {
 protected:
  void restart_store() {
    ASSERT_OK(reopen_store());
    store_->get_tree().get_context().select_format = [](TableId) {
      return SSTableFormat{GetParam(), Compression::lz4};
    };
  }
  Timestamp find_max_timestamp() {
    return run_task([&] { return store_->find_max_timestamp(kTestTable); }).value();
  }
  void expect_in_memory_and_on_disk(Timestamp expected) {
    EXPECT_EQ(find_max_timestamp(), expected);
    ASSERT_OK(flush_memtables());
    restart_store();
    EXPECT_EQ(find_max_timestamp(), expected);
  }
  void delete_partition(const PartitionKey& key, Timestamp timestamp) {
    ASSERT_OK(write_partition(key, encode_changes({{.kind = Change::Kind::partition_deletion,
                                                    .liveness = {timestamp, 1}}})));
  }
};

INSTANTIATE_TEST_SUITE_P(Versions, MaxTimestampTest,
                         testing::Range<uint32_t>(3, SSTableIndex::kLatestFormatVersion + 1));

TEST_P(MaxTimestampTest, CoversTheClientWritesOfOneTable) {
  restart_store();
  EXPECT_EQ(find_max_timestamp(), kMissingTimestamp);
  for (uint16_t index = 0; index < 100; ++index) {
    ASSERT_OK(write_partition(make_key("large"), encode_row(0, index, 4_KiB)));
  }
  expect_in_memory_and_on_disk(100);

  delete_partition(make_key("deleted"), 200);
  delete_partition(make_key("retired"), kRetiredKeyTimestamp);
  delete_partition(make_key("other table", TableId(2)), 300);
  expect_in_memory_and_on_disk(200);
}

}  // namespace
}  // namespace widecore::storage
