#include "cql/execution/stored_batch.h"

#include <gtest/gtest.h>

#include "model/partition_writer.h"
#include "unit/cql/query_fixture.h"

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

using BatchEncodingTest = QueryTest;

TEST_F(BatchEncodingTest, CopiesOfAnAliasShareOnePartitionAfterTheUpgrade) {
  execute_statements({"CREATE TABLE v1 (k int PRIMARY KEY, b text)", "ALTER TABLE v1 ADD a text",
                      "CREATE TABLE v2 (k int PRIMARY KEY, a text, b text)",
                      "CREATE TABLE v3 (k int PRIMARY KEY, a text, b text)"});
  Schema schema = get_metadata()->get_schema();
  const std::string large_value(10_KiB, 'v');
  StoredBatch batch;
  for (const std::string_view name : {"v1", "v2", "v3"}) {
    const TableSchema& table = *schema.find_table("test", name);
    // The third table also gets an overriding item.
    std::array<Cell, 2> cells{
        {{.column_id = table.find_column("a")->id, .liveness = {1}, .value = large_value},
         {.column_id = table.find_column("b")->id, .liveness = {name == "v3" ? 2 : 1}}}};
    ByteBuffer partition;
    append_header(partition, {}, cells);
    const Bytes bytes = batch.retain_buffer(std::move(partition));
    batch.mutations.push_back({"test", name, table.table_id, "key", bytes, Uuid()});
  }
  for (const auto& [level, copy_count] : {std::pair{5, 3}, {6, 2}}) {
    schema.feature_level = level;
    const ByteBuffer value =
        simulation_.run_task(machine_, [&] { return encode_batch(batch, schema); });
    EXPECT_EQ(value.size() / large_value.size(), copy_count);
    const Result<StoredBatch> decoded =
        simulation_.run_task(machine_, [&] { return decode_batch(value); });
    EXPECT_EQ(serialize(decoded.value()).view(), serialize(batch).view());
  }
}

}  // namespace
}  // namespace widecore::cql
