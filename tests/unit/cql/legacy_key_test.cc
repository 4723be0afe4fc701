#include <gmock/gmock.h>

#include <set>

#include "model/partition_format.h"
#include "runtime/cross_core.h"
#include "server/legacy_key_mover.h"
#include "storage/store.h"
#include "unit/cql/query_fixture.h"

namespace widecore::cql {
namespace {

// The Node.js driver binds an omitted field with the length -2.
class LegacyKeyTest : public QueryTest {
 protected:
  void SetUp() override {
    QueryTest::SetUp();
    for (const char* table : {"t", "source"}) {
      execute_statements({fmt::format(
          "CREATE TABLE {} (k tuple<int, int>, c int, v int, l list<int>, PRIMARY KEY (k, c))",
          table)});
    }
    set_stage(LegacyKeyStage::stored);
  }

  std::shared_ptr<const TableSchema> get_table() {
    return get_metadata()->get_schema().find_table("test", "t");
  }
  // The node's own mover has ended, because the cluster is new.
  void set_stage(LegacyKeyStage stage) {
    const SetLegacyKeyStage change{
        {"test", "t"}, get_table()->table_id, get_table()->legacy_key_stage, stage};
    EXPECT_OK(simulation_.run_task(
        machine_, [&] { return get_node().get_services().cluster->change_schema(change); }));
  }
  void start_mover() {
    machine_.spawn_task([this]() -> Task<> {
      mover_ =
          new server::LegacyKeyMover(get_node().get_services(), get_node().get_backup_context());
      co_return;
    });
  }
  void move_keys() {
    start_mover();
    for (int attempt = 0; attempt < 1000 && get_table()->legacy_key_stage < LegacyKeyStage::deleted;
         ++attempt) {
      simulation_.run_for(100ms);
    }
    EXPECT_GE(get_table()->legacy_key_stage, LegacyKeyStage::deleted);
  }

  void store_legacy_rows() {
    execute_statements({"INSERT INTO source (k, c, v, l) VALUES ((null, 1), 1, 10, [1, 2])",
                        "INSERT INTO source (k, c, v) VALUES ((null, 1), 3, 30)"});
    copy_partition("source", normalized_key_, "t", bound_key_);
  }
  void add_padding_column() {
    execute_statements({"ALTER TABLE source ADD padding map<int, blob>",
                        "ALTER TABLE t ADD padding map<int, blob>"});
  }
  // Writes one element of `padding` to the legacy partition. Each call needs another `element`.
  void store_large_cell(int row, int element, size_t size) {
    const std::string value(size, 'x');
    const std::string source_key = encode_integer(4) + encode_integer(element) + second_field_;
    EXPECT_OK(send_query(
        fmt::format("UPDATE source SET padding[{}] = ? WHERE k = ? AND c = {}", element, row),
        {.values = {Value(value), Value(source_key)}}));
    copy_partition("source", source_key, "t", bound_key_);
  }
  void execute_with_key(std::string_view text) {
    EXPECT_OK(send_query(text, {.values = {Value(bound_key_)}})) << text;
  }
  // The tombstones precede the rows with c >= 0, and exceed the byte limit of one read.
  void delete_many_rows() {
    for (int index = 1; index <= 15'000; ++index) {
      execute_with_key(fmt::format("DELETE FROM t WHERE k = ? AND c = -{}", index));
    }
  }
  std::string select_with_key(std::string_view text) {
    return select_rows(text, {Value(bound_key_)});
  }

  server::LegacyKeyMover* mover_ = nullptr;  // It lives as long as its process.
  const std::string second_field_ = encode_integer(4) + encode_integer(1);
  const std::string bound_key_ = encode_integer(-2) + second_field_;
  const std::string normalized_key_ = encode_integer(-1) + second_field_;
};

TEST_F(LegacyKeyTest, OmittedFieldAndNullSelectOnePartition) {
  execute_with_key("INSERT INTO t (k, c, v) VALUES (?, 1, 1)");
  EXPECT_EQ(select_rows("SELECT v FROM t WHERE k = (null, 1)"), "1");
  execute_statements({"INSERT INTO t (k, c, v) VALUES ((null, 1), 1, 2)"});
  EXPECT_EQ(select_rows("SELECT v FROM t"), "2");
  EXPECT_EQ(select_with_key("SELECT v FROM t WHERE k = ?"), "2");
  execute_with_key("DELETE FROM t WHERE k = ?");
  EXPECT_EQ(select_rows("SELECT v FROM t"), "");
}

TEST_F(LegacyKeyTest, OmittedFieldOfANestedValueIsNull) {
  execute_statements(
      {"CREATE TABLE u (a int, k frozen<list<tuple<int, int>>>, v int, PRIMARY KEY ((a, k)))"});
  const std::string list =
      encode_integer(1) + encode_integer<int32_t>(bound_key_.size()) + bound_key_;
  EXPECT_OK(send_query("INSERT INTO u (a, k, v) VALUES (1, ?, 7)", {.values = {Value(list)}}));
  EXPECT_EQ(select_rows("SELECT v FROM u WHERE a = 1 AND k = [(null, 1)]"), "7");
}

TEST_F(LegacyKeyTest, StoredRowsStayReachableInOnePartition) {
  store_legacy_rows();
  execute_with_key("INSERT INTO t (k, c, v) VALUES (?, 2, 20)");
  execute_with_key("UPDATE t SET v = 11, l[1] = 5 WHERE k = ? AND c = 1");
  execute_with_key("BEGIN BATCH DELETE FROM t WHERE k IN (?, (0, 0)) AND c = 3; APPLY BATCH");
  const std::string expected = "1 11 [1, 5]; 2 20 null";
  EXPECT_EQ(select_with_key("SELECT c, v, l FROM t WHERE k = ?"), expected);
  EXPECT_EQ(select_with_key("SELECT c, v, l FROM t WHERE k IN ((0, 0), ?, (null, 0))"), expected);
  EXPECT_EQ(select_rows("SELECT c FROM t WHERE k = (null, 1)"), "");

  execute_with_key("DELETE FROM t WHERE k = ?");
  EXPECT_EQ(select_rows("SELECT v FROM t"), "");
  execute_with_key("INSERT INTO t (k, c, v) VALUES (?, 1, 12)");
  EXPECT_EQ(select_rows("SELECT v FROM t WHERE k = (null, 1)"), "12");
}

TEST_F(LegacyKeyTest, BoundKeyReadsAndDeletesBothPartitions) {
  store_legacy_rows();
  execute_statements({"UPDATE t SET v = 7 WHERE k = (null, 1) AND c IN (2, 3)"});
  EXPECT_EQ(select_with_key("SELECT c, v FROM t WHERE k = ?"), "1 10; 2 7; 3 7");
  EXPECT_EQ(select_with_key("SELECT c FROM t WHERE k = ? ORDER BY c DESC LIMIT 2"), "3; 2");
  execute_with_key("DELETE FROM t WHERE k = ?");
  EXPECT_EQ(select_rows("SELECT v FROM t"), "");
}

TEST_F(LegacyKeyTest, DeletionCoversADelayedWrite) {
  for (const char* deletion :
       {"DELETE FROM t WHERE k = ?", "DELETE FROM t WHERE k = ? AND c < 5",
        "DELETE FROM t WHERE k = ? AND c = 1", "DELETE v FROM t WHERE k = ? AND c = 1"}) {
    execute_statements({"TRUNCATE t", "UPDATE source SET v = 1 WHERE k = (null, 1) AND c = 1"});
    copy_partition("source", normalized_key_, "t", bound_key_);
    ASSERT_EQ(select_with_key("SELECT v FROM t WHERE k = ?"), "1");
    const std::string timestamp = select_with_key("SELECT writetime(v) FROM t WHERE k = ?");
    execute_with_key(deletion);
    execute_with_key("UPDATE t USING TIMESTAMP " + timestamp + " SET v = 1 WHERE k = ? AND c = 1");
    EXPECT_EQ(select_rows("SELECT v FROM t"), "") << deletion;
  }
}

TEST_F(LegacyKeyTest, BatchOnOnePartitionNeedsNoBatchLog) {
  const auto has_batch_log = [&] {
    return get_metadata()->get_schema().find_table("test", kBatchLogTableName) != nullptr;
  };
  constexpr std::string_view kBatch = "BEGIN BATCH DELETE FROM t WHERE k = ?; APPLY BATCH";
  ASSERT_OK(send_query(kBatch, {.values = {Value(normalized_key_)}}));
  ASSERT_FALSE(has_batch_log());
  execute_with_key(kBatch);
  EXPECT_FALSE(has_batch_log());

  store_legacy_rows();
  const Value key(bound_key_);
  EXPECT_OK(send_query(
      "BEGIN BATCH DELETE FROM t WHERE k = ? AND c = 1; UPDATE t SET v = 2 WHERE k = ? AND c = 2; "
      "APPLY BATCH",
      {.values = {key, key}}));
  EXPECT_EQ(select_with_key("SELECT v FROM t WHERE k = ? AND c <= 2"), "2");
  EXPECT_FALSE(has_batch_log());
  execute_with_key("BEGIN BATCH DELETE FROM t WHERE k IN (?, (0, 0)); APPLY BATCH");
  EXPECT_TRUE(has_batch_log());
}

TEST_F(LegacyKeyTest, NullInTheLastLegacyRowCoversADelayedWrite) {
  execute_statements({"UPDATE source USING TIMESTAMP 1 SET v = 1 WHERE k = (null, 1) AND c = 1"});
  copy_partition("source", normalized_key_, "t", bound_key_);
  execute_with_key("UPDATE t SET v = null WHERE k = ? AND c = 1");
  execute_with_key("UPDATE t USING TIMESTAMP 1 SET v = 1 WHERE k = ? AND c = 1");
  EXPECT_EQ(select_rows("SELECT v FROM t"), "");
}

TEST_F(LegacyKeyTest, DeletionOfAnEarlierReleaseCoversOnlyOlderItems) {
  execute_statements({"DELETE FROM source USING TIMESTAMP 5 WHERE k = (null, 1) AND c = 1",
                      "DELETE v FROM source USING TIMESTAMP 5 WHERE k = (null, 1) AND c = 2"});
  copy_partition("source", normalized_key_, "t", bound_key_);
  execute_with_key("INSERT INTO t (k, c, v) VALUES (?, 1, 1) USING TIMESTAMP 4");
  execute_with_key("INSERT INTO t (k, c, v, l) VALUES (?, 2, 1, [1]) USING TIMESTAMP 3");
  execute_with_key("INSERT INTO t (k, c, v, l) VALUES (?, 2, 2, [2]) USING TIMESTAMP 4");
  EXPECT_EQ(select_rows("SELECT c, v, l FROM t"), "2 null [2]");
  execute_with_key("INSERT INTO t (k, c, v) VALUES (?, 1, 6) USING TIMESTAMP 6");
  EXPECT_EQ(select_rows("SELECT c, v, l FROM t"), "1 6 null; 2 null [2]");
}

TEST_F(LegacyKeyTest, ManyTombstonesDoNotCountAsLegacyRows) {
  execute_statements({"DELETE FROM source USING TIMESTAMP 5 WHERE k = (null, 1) AND c = 2"});
  copy_partition("source", normalized_key_, "t", bound_key_);
  delete_many_rows();
  execute_with_key("INSERT INTO t (k, c, v) VALUES (?, 1, 1)");
  execute_with_key("INSERT INTO t (k, c, v) VALUES (?, 2, 2) USING TIMESTAMP 4");
  EXPECT_EQ(select_rows("SELECT v FROM t"), "1");
  execute_statements({"DELETE FROM t WHERE k = (null, 1) AND c = 1"});
  EXPECT_EQ(select_rows("SELECT v FROM t"), "");
}

TEST_F(LegacyKeyTest, ScanNeverReturnsARowTwice) {
  store_legacy_rows();
  execute_statements({"UPDATE t SET v = 7 WHERE k = (null, 1) AND c = 3"});
  EXPECT_EQ(get_error_code(send_query("SELECT c, v FROM t")), ErrorCode::not_ready);
  move_keys();
  EXPECT_EQ(select_rows("SELECT c, v FROM t"), "1 10; 3 7");
  EXPECT_EQ(select_rows("SELECT c, v FROM t WHERE k = (null, 1)"), "1 10; 3 7");
  EXPECT_EQ(select_with_key("SELECT c, v FROM t WHERE k = ?"), "1 10; 3 7");
}

TEST_F(LegacyKeyTest, MoveCopiesALargePartitionWithItsTombstonesAndDeletesTheSource) {
  store_legacy_rows();
  execute_statements({"DELETE FROM source USING TIMESTAMP 5 WHERE k = (null, 1) AND c = 2"});
  copy_partition("source", normalized_key_, "t", bound_key_);
  delete_many_rows();
  move_keys();
  execute_statements({"INSERT INTO t (k, c, v) VALUES ((null, 1), 2, 2) USING TIMESTAMP 4"});
  EXPECT_EQ(select_rows("SELECT c, v FROM t"), "1 10; 3 30");
  // In this stage, a legacy partition with rows would fail the scan.
  set_stage(LegacyKeyStage::stored);
  EXPECT_EQ(select_rows("SELECT c, v FROM t"), "1 10; 3 30");
}

TEST_F(LegacyKeyTest, MoveShowsNoPartOfAPartition) {
  add_padding_column();
  constexpr int kRowCount = 40;
  for (int row = 0; row < kRowCount; ++row) store_large_cell(row, row, 100_KiB);
  start_mover();
  const auto count_copied_rows = [&] {
    const Token token = compute_token(normalized_key_);
    const ReadCommand command{.key = {get_table()->table_id, token, normalized_key_},
                              .byte_limit = 64_MiB};
    const CoreId core = get_metadata()->get_owning_core(0, token);
    ReadResult result;
    EXPECT_OK(simulation_.run_task(machine_, [&] {
      return run_on_core(
          core, [&] { return get_node().get_services().store->read_partition(command, result); });
    }));
    int row_count = 0;
    for (EntryCursor entry(parse_partition(result.partition).entries); entry.is_valid();
         entry.advance())
      row_count += entry.is_row();
    return row_count;
  };
  std::set<int> counts{count_copied_rows()};
  while (get_table()->legacy_key_stage < LegacyKeyStage::deleted) {
    ASSERT_LT(simulation_.get_elapsed_time(), 5min);
    simulation_.run_for(100us);
    counts.insert(count_copied_rows());
  }
  EXPECT_THAT(counts, testing::ElementsAre(0, kRowCount));
}

TEST_F(LegacyKeyTest, MoveKeepsARowThatItCannotCopy) {
  add_padding_column();
  for (int element = 0; element < 260; ++element) store_large_cell(0, element, 512_KiB);
  start_mover();
  simulation_.run_for(30s);
  EXPECT_EQ(get_table()->legacy_key_stage, LegacyKeyStage::copying);
  EXPECT_THAT(mover_->describe_progress().value_or(""), testing::HasSubstr("make the row smaller"));
}

TEST_F(LegacyKeyTest, MoveCopiesAPartitionThatHasOnlyATombstone) {
  execute_statements({"DELETE FROM source USING TIMESTAMP 5 WHERE k = (null, 1)"});
  copy_partition("source", normalized_key_, "t", bound_key_);
  move_keys();
  execute_with_key("INSERT INTO t (k, c, v) VALUES (?, 1, 1) USING TIMESTAMP 4");
  EXPECT_EQ(select_rows("SELECT v FROM t"), "");
}

// The copy may have passed the partition.
TEST_F(LegacyKeyTest, WriteDuringTheCopyReachesTheNormalizedKey) {
  store_legacy_rows();
  set_stage(LegacyKeyStage::copying);
  execute_with_key("INSERT INTO t (k, c, v) VALUES (?, 2, 20)");
  set_stage(LegacyKeyStage::copied);
  EXPECT_EQ(select_with_key("SELECT c FROM t WHERE k = ?"), "2");
  EXPECT_EQ(select_rows("SELECT c FROM t"), "2");
}

// Other partitions lie between the two tokens of the key.
class LegacyTokenTest : public LegacyKeyTest {
 protected:
  static constexpr std::string_view kSelectLaterRows = "SELECT v FROM t WHERE token(k) > token(?)";

  void SetUp() override {
    LegacyKeyTest::SetUp();
    for (int index = 100; index < 150; ++index) {
      execute_statements({fmt::format("INSERT INTO t (k, c, v) VALUES ((0, {0}), 0, {0})", index)});
    }
  }
  void expect_bounds_at_stored_token() {
    const std::string token = select_rows("SELECT token(k) FROM t WHERE c = 1 ALLOW FILTERING");
    for (const std::string comparison : {">", ">=", "=", "<", "<="}) {
      const std::string prefix = "SELECT v FROM t WHERE token(k) " + comparison + " ";
      EXPECT_EQ(select_with_key(prefix + "token(?)"), select_rows(prefix + token)) << comparison;
    }
  }
};

TEST_F(LegacyTokenTest, BoundIsTheTokenOfTheStoredRows) {
  store_legacy_rows();
  move_keys();
  expect_bounds_at_stored_token();
  execute_with_key("DELETE FROM t WHERE k = ?");
  execute_with_key("INSERT INTO t (k, c, v) VALUES (?, 1, 10)");
  expect_bounds_at_stored_token();
}

TEST_F(LegacyTokenTest, ManyTombstonesDoNotMoveTheBound) {
  execute_with_key("INSERT INTO t (k, c, v) VALUES (?, 1, 10)");
  delete_many_rows();
  expect_bounds_at_stored_token();
}

TEST_F(LegacyTokenTest, BoundStaysWhenTheRowsAreDeleted) {
  store_legacy_rows();
  move_keys();
  const std::string expected_rows = select_with_key(kSelectLaterRows);
  execute_with_key("DELETE FROM t WHERE k = ?");
  EXPECT_EQ(select_with_key(kSelectLaterRows), expected_rows);
}

TEST_F(LegacyTokenTest, ScanContinuesOnlyIfNoKeyHasMovedSinceItsLastPage) {
  const Page page = fetch_page("SELECT v FROM t", {.page_size = 1});
  const QueryParameters parameters{.page_size = 1, .paging_state = page.paging_state};
  move_keys();
  EXPECT_OK(send_query("SELECT v FROM t", parameters));
  set_stage(LegacyKeyStage::stored);
  store_legacy_rows();
  move_keys();
  EXPECT_EQ(get_error_code(send_query("SELECT v FROM t", parameters)), ErrorCode::invalid_argument);
}

}  // namespace
}  // namespace widecore::cql
