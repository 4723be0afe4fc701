#include "cql/execution/stored_batch.h"

#include <gtest/gtest.h>

namespace widecore::cql {
namespace {

// The formats of release 0.3.0.
struct EarlierMutation {
  Bytes keyspace;
  Bytes table;
  TableId table_id;
  Bytes key;
  Bytes partition;
  WIDECORE_FIELDS(keyspace, table, table_id, key, partition)
};

struct EarlierBatch {
  WallSeconds creation_time = 0;
  std::vector<EarlierMutation> mutations;
  std::optional<std::string> local_datacenter;
  WIDECORE_FIELDS(creation_time, mutations, local_datacenter)
};

TEST(StoredBatchTest, RecordWithoutAliasesIsCompatibleInBothDirections) {
  const ByteBuffer earlier_value = serialize(
      EarlierBatch{7, {{"ks", "t", TableId(1), "k1", "p1"}, {"ks", "t", TableId(1), "k2", "p2"}}});
  const StoredBatch batch = deserialize<StoredBatch>(earlier_value).value();
  ASSERT_EQ(batch.mutations.size(), 2);
  EXPECT_FALSE(batch.mutations[0].alias_uuid);
  EXPECT_EQ(batch.mutations[1].partition, "p2");

  const ByteBuffer value = serialize(batch);
  EXPECT_EQ(serialize(deserialize<EarlierBatch>(value).value()).view(), earlier_value.view());
}

}  // namespace
}  // namespace widecore::cql
