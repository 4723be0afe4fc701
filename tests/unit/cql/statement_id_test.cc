#include "cql/statement_id.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "client/session.h"
#include "cluster/metadata_log/metadata_state.h"
#include "model/features.h"
#include "unit/cql/query_fixture.h"

namespace widecore::cql {
namespace {

using Statements = std::initializer_list<std::string_view>;

constexpr std::string_view kCreateKeyspace =
    "CREATE KEYSPACE test WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1}";
constexpr std::string_view kCreateType = "CREATE TYPE point (x int, y int)";
constexpr std::string_view kCreateTable =
    "CREATE TABLE t (k int PRIMARY KEY, score bigint, points list<frozen<point>>)";
constexpr std::string_view kWriteScore = "INSERT INTO t (k, SCORE) VALUES (1, ?)";
constexpr std::string_view kWritePoints = "UPDATE t SET \"points\" = ? WHERE k = 1";

class StatementIdTest : public QueryTest {
 protected:
  void SetUp() override {
    QueryTest::SetUp();
    execute_statements({kCreateType, kCreateTable});
  }

  // Whether `text` keeps its id, also on a node that has never prepared it. If not, the old id must
  // be refused although another client has prepared the same text.
  bool keeps_id(std::string_view text, Statements changes) {
    const std::string old_id = prepare_statement(text).statement_id;
    execute_as_previous_release(changes);
    const std::string new_id = prepare_statement(text).statement_id;
    for (uint32_t core = 0; core < kCoreCount; ++core) {
      EXPECT_EQ(
          get_error_code(send_request(protocol::ExecuteRequest{old_id})) == ErrorCode::unprepared,
          old_id != new_id);
    }
    restart_processors();
    EXPECT_EQ(prepare_statement(text).statement_id, new_id);
    return old_id == new_id;
  }

  // Earlier releases ignore hints, and running clients keep their ids across an upgrade.
  bool has_id_of_earlier_release(std::string_view text) {
    const auto metadata = get_metadata();
    const Schema& schema = metadata->get_schema();
    StatementPlan plan = compile_statement(text, "test", schema, {}).value();
    plan.hinted_types.clear();
    return prepare_statement(text).statement_id ==
           compute_statement_id(StatementIdKind::stable, plan, text, "test", schema);
  }
};

TEST_F(StatementIdTest, ChangesWithTheTypeOfAColumn) {
  const std::string id = prepare_statement(kWriteScore).statement_id;
  EXPECT_FALSE(
      keeps_id(kWriteScore, {"ALTER TABLE t DROP score", "ALTER TABLE t ADD score double"}));
  EXPECT_FALSE(keeps_id("SELECT score FROM t",
                        {"DROP TABLE t", "CREATE TABLE t (k int PRIMARY KEY, score timestamp)"}));
  EXPECT_FALSE(keeps_id("BEGIN BATCH DELETE FROM t WHERE k = ?; APPLY BATCH",
                        {"DROP KEYSPACE test", kCreateKeyspace,
                         "CREATE TABLE t (k float PRIMARY KEY, score bigint)"}));
  execute_statements({"DROP TABLE t", "CREATE TABLE t (k int PRIMARY KEY, score bigint)"});
  EXPECT_EQ(prepare_statement(kWriteScore).statement_id, id);
  EXPECT_FALSE(keeps_id("SELECT * FROM t WHERE score = token(?) ALLOW FILTERING",
                        {"DROP TABLE t", "CREATE TABLE t (j float PRIMARY KEY, score bigint)"}));
}

TEST_F(StatementIdTest, ChangesIfARenameGivesANameAnotherType) {
  execute_statements({"CREATE TABLE u (a int, b float, PRIMARY KEY (a, b))"});
  EXPECT_FALSE(keeps_id("INSERT INTO u (a, b) VALUES (?, ?)",
                        {"ALTER TABLE u RENAME a TO c", "ALTER TABLE u RENAME b TO a",
                         "ALTER TABLE u RENAME c TO b"}));
}

TEST_F(StatementIdTest, OutlastsCompatibleChanges) {
  for (const Statements changes : {
           Statements{"ALTER TABLE t ADD added int", "TRUNCATE t"},
           Statements{"ALTER TABLE t DROP added", "ALTER TABLE t ADD added text"},
           Statements{"ALTER TABLE t DROP points", "ALTER TABLE t ADD points frozen<list<point>>"},
           Statements{"DROP KEYSPACE test", kCreateKeyspace, kCreateType, kCreateTable},
           Statements{"ALTER TYPE point ADD z int", "ALTER TYPE point RENAME x TO w"},
           Statements{"ALTER TYPE point RENAME w TO x"},
       }) {
    EXPECT_TRUE(keeps_id(kWritePoints, changes)) << *changes.begin();
  }
  EXPECT_TRUE(
      keeps_id("SELECT * FROM t", {"ALTER TABLE t DROP score", "ALTER TABLE t ADD score double"}));
}

TEST_F(StatementIdTest, IgnoresAColumnThatIsNamedLikeAnotherWord) {
  for (const auto& [name, text] :
       {std::pair("ttl", "UPDATE t USING TTL ? SET score = 1 WHERE k = 1"),
        std::pair("count", "SELECT count(score) FROM t"), std::pair("t", "SELECT score FROM t"),
        std::pair("marker", "DELETE FROM t WHERE k = :marker")}) {
    const std::string drop = fmt::format("ALTER TABLE t DROP {}", name);
    const std::string add = fmt::format("ALTER TABLE t ADD {} ", name);
    EXPECT_TRUE(keeps_id(text, {add + "int", drop, add + "bigint"})) << text;
    EXPECT_TRUE(keeps_id(text, {drop, add + "double"})) << text;
  }
}

TEST_F(StatementIdTest, ChangesWithAColumnInAnyClause) {
  const auto make_table = [](std::string_view type) {
    return fmt::format("CREATE TABLE u (k int, ttl {0}, count map<{0}, {0}>, PRIMARY KEY (k, ttl))",
                       type);
  };
  for (const std::string_view text : {
           "INSERT INTO u (k, ttl) VALUES (1, ?) USING TTL ?",
           "UPDATE u USING TTL ? SET count = {} WHERE k = 1 AND \"ttl\" = ?",
           "DELETE FROM u WHERE k = 1 AND (ttl) > (?)",
           "SELECT max(ttl) FROM u",
           "SELECT count[?] FROM u",
           "SELECT count(*) FROM u WHERE count CONTAINS ? ALLOW FILTERING",
       }) {
    execute_statements({"DROP TABLE IF EXISTS u", make_table("int")});
    EXPECT_FALSE(keeps_id(text, {"DROP TABLE u", make_table("float")})) << text;
  }
}

TEST_F(StatementIdTest, UpgradeKeepsAnIdThatAKeywordHasChanged) {
  execute_statements({"ALTER TABLE t ADD ttl int"});
  Schema schema = get_metadata()->get_schema();
  const auto compute_id = [&] {
    const std::string_view text = "UPDATE t USING TTL ? SET score = 1 WHERE k = 1";
    const StatementPlan plan = compile_statement(text, "test", schema, {}).value();
    return compute_statement_id(StatementIdKind::stable, plan, text, "test", schema);
  };
  const auto change_type = [&](TypeKind kind) {
    AlterTable drop{{"test", "t"}};
    AlterTable add = drop;
    drop.dropped_columns = {"ttl"};
    add.added_columns = {{.name = "ttl", .type = {kind}}};
    for (const AlterTable& change : {drop, add}) {
      Schema next = apply_schema_change(schema, change).value();
      record_type_changes(schema, next);
      schema = std::move(next);
    }
  };
  schema.feature_level = std::to_underlying(Feature::unused_column_names) - 1;
  const std::string first_id = compute_id();
  change_type(TypeKind::text);
  const std::string id = compute_id();
  ASSERT_NE(id, first_id);
  schema.feature_level = std::to_underlying(Feature::unused_column_names);
  EXPECT_EQ(compute_id(), id);
  for (const TypeKind kind : {TypeKind::blob, TypeKind::int32}) {
    change_type(kind);
    EXPECT_EQ(compute_id(), id);
  }
}

TEST_F(StatementIdTest, ChangesWithAHintedTypeThatIsNamedLikeItsColumn) {
  execute_statements({"ALTER TABLE t ADD point frozen<point>"});
  EXPECT_FALSE(keeps_id("SELECT to_json((frozen<point>){x: ?}) FROM t",
                        {"DROP TABLE t", "DROP TYPE point", "CREATE TYPE point (x float)",
                         kCreateTable, "ALTER TABLE t ADD point frozen<point>"}));
}

// A known issue: with a hint for a user type, every word of the text counts as a column name.
TEST_F(StatementIdTest, KnownIssueChangesWithAColumnThatIsNamedLikeAKeywordAfterAHint) {
  execute_statements({"ALTER TABLE t ADD ttl int"});
  const bool is_id_kept =
      keeps_id("UPDATE t USING TTL ? SET points = [(frozen<point>){x: 1}] WHERE k = 1",
               {"ALTER TABLE t DROP ttl", "ALTER TABLE t ADD ttl bigint"});
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_id_kept), "is_id_kept");
}

TEST_F(StatementIdTest, ChangesWithTheMeaningOfAField) {
  EXPECT_FALSE(
      keeps_id(kWritePoints, {"ALTER TYPE point RENAME x TO w", "ALTER TYPE point ADD x int"}));
  for (const std::string_view definition :
       {"CREATE TYPE point (x int, y float)", "CREATE TYPE point (y float, x int)",
        "CREATE TYPE point (a float, b int)"}) {
    EXPECT_FALSE(
        keeps_id(kWritePoints, {"DROP TABLE t", "DROP TYPE point", definition, kCreateTable}));
  }
  execute_statements({"CREATE TYPE unused (x int)"});
  EXPECT_FALSE(keeps_id("SELECT (frozen<unused>) ? FROM t",
                        {"DROP TYPE unused", "CREATE TYPE unused (x float)"}));
}

TEST_F(StatementIdTest, SeparatesTypesWithACommonPrefix) {
  execute_statements({"ALTER TYPE point ADD z bigint"});
  EXPECT_FALSE(keeps_id(kWritePoints, {"DROP TABLE t", "DROP TYPE point", kCreateType, kCreateTable,
                                       "ALTER TYPE point ADD z double"}));
  execute_statements({"DROP TABLE t", "DROP TYPE point", kCreateType, kCreateTable});
  EXPECT_TRUE(keeps_id(kWritePoints, {"ALTER TYPE point ADD z bigint"}));
}

TEST_F(StatementIdTest, ExactIdChangesWithAnyMetadata) {
  const std::string stable_id = prepare_statement(kWritePoints).statement_id;
  session_.statement_id_kind = select_statement_id_kind("ScyllaDB GoCQL Driver");
  EXPECT_EQ(get_error_code(send_request(protocol::ExecuteRequest{stable_id})),
            ErrorCode::unprepared);
  EXPECT_FALSE(keeps_id(kWritePoints, {"ALTER TYPE point ADD z int"}));
  EXPECT_FALSE(keeps_id("SELECT * FROM t", {"ALTER TABLE t ADD added int"}));
  EXPECT_TRUE(keeps_id("SELECT * FROM t", {"TRUNCATE t"}));
}

TEST_F(StatementIdTest, DriverThatKeepsItsIdGetsNoMetadataOfAnotherType) {
  session_.statement_id_kind = select_statement_id_kind("Apache Cassandra Node.js Driver");
  const std::string id = prepare_statement(kWriteScore).statement_id;
  const auto expect_unprepared = [&] {
    EXPECT_EQ(get_error_code(send_request(protocol::ExecuteRequest{id})), ErrorCode::unprepared);
  };
  execute_statements({"ALTER TABLE t ADD added int"});
  expect_unprepared();
  EXPECT_EQ(prepare_statement(kWriteScore).statement_id, id);

  execute_statements({"ALTER TABLE t DROP score", "ALTER TABLE t ADD score double"});
  expect_unprepared();
  for (int attempt = 0; attempt < 2; ++attempt) {
    EXPECT_EQ(get_error_code(send_request(protocol::PrepareRequest{kWriteScore})),
              ErrorCode::invalid_argument);
  }
  EXPECT_OK(send_request(protocol::PrepareRequest{kWritePoints}));

  execute_statements({"ALTER TABLE t DROP score", "ALTER TABLE t ADD score bigint"});
  EXPECT_EQ(prepare_statement(kWriteScore).statement_id, id);

  execute_statements({"ALTER TABLE t DROP score", "ALTER TABLE t ADD score double"});
  session_.unprepared_ids.clear();  // A new connection.
  EXPECT_NE(prepare_statement(kWriteScore).statement_id, id);
}

TEST_F(StatementIdTest, DriverThatKeepsAStableIdOfAnEarlierVersionIsRefused) {
  execute_statements({"ALTER TABLE t DROP score", "ALTER TABLE t ADD score double"});
  const std::string id = prepare_statement(kWriteScore).statement_id;
  restart_processors();
  session_.statement_id_kind = StatementIdKind::pinned;
  EXPECT_EQ(get_error_code(send_request(protocol::ExecuteRequest{id})), ErrorCode::unprepared);
  EXPECT_EQ(get_error_code(send_request(protocol::PrepareRequest{kWriteScore})),
            ErrorCode::invalid_argument);
}

TEST_F(StatementIdTest, BatchWithASupersededIdEndsAfterOnePrepare) {
  session_.statement_id_kind = select_statement_id_kind("Apache Cassandra Python Driver");
  const std::string id = prepare_statement(kWriteScore).statement_id;
  protocol::BatchRequest batch;
  batch.entries.push_back({true, id, {Value()}});
  execute_statements({"ALTER TABLE t DROP score", "ALTER TABLE t ADD score double"});
  EXPECT_EQ(get_error_code(send_request(batch)), ErrorCode::unprepared);
  prepare_statement(kWriteScore);
  EXPECT_EQ(get_error_code(send_request(batch)), ErrorCode::invalid_argument);

  execute_statements({"ALTER TABLE t DROP score", "ALTER TABLE t ADD score bigint"});
  EXPECT_EQ(get_error_code(send_request(batch)), ErrorCode::unprepared);
  prepare_statement(kWriteScore);
  EXPECT_OK(send_request(batch));
}

TEST_F(StatementIdTest, WorksAgainAfterAReplayOfTheSameMigrations) {
  execute_statements({"ALTER TYPE point ADD z bigint"});
  const std::string id = prepare_statement(kWritePoints).statement_id;
  const protocol::ExecuteRequest write{id, {.values = {Value()}}};
  for (const std::string type : {"bigint", "double", "bigint"}) {
    execute_statements({"DROP KEYSPACE test", kCreateKeyspace, kCreateType, kCreateTable,
                        "ALTER TYPE point ADD z " + type});
    EXPECT_EQ(get_error_code(send_request(write)), ErrorCode::unprepared);
    for (uint32_t core = 0; core < kCoreCount; ++core) {
      EXPECT_EQ(prepare_statement(kWritePoints).statement_id == id, type == "bigint");
    }
    EXPECT_EQ(send_request(write).has_value(), type == "bigint");
  }
  // Known issue: a further field extends only the current version of the type.
  execute_statements({"ALTER TYPE point ADD w int"});
  const bool is_id_kept = prepare_statement(kWritePoints).statement_id == id;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_id_kept), "is_id_kept");
}

TEST_F(StatementIdTest, UserTypeMarkerStaysPreparedAfterANewField) {
  const std::string id = prepare_statement("UPDATE t SET points = [?] WHERE k = 1").statement_id;
  execute_statements({"ALTER TYPE point ADD z int"});
  const std::string field = encode_integer(4) + encode_integer(7);
  const std::string old_value = field + field;
  EXPECT_OK(send_request(protocol::ExecuteRequest{id, {.values = {Value(old_value)}}}));
  EXPECT_EQ(select_rows("SELECT points FROM t"), "[{'x': 7, 'y': 7, 'z': null}]");
}

class MarkerRefreshTest : public StatementIdTest {
 protected:
  static constexpr std::string_view kWritePoint = "UPDATE t SET points = [?] WHERE k = 1";

  void connect_driver(std::string_view name) {
    session_ = {.keyspace = "test",
                .statement_id_kind = select_statement_id_kind(name),
                .marker_refresh = MarkerRefresh(name, get_metadata()->get_schema().change_count)};
    id_ = prepare_statement(kWritePoint).statement_id;
  }

  std::optional<ErrorCode> write_point(int field_count, int32_t field_size = -1) {
    std::string value;
    for (int index = 0; index < field_count; ++index) value += encode_integer(field_size);
    return get_error_code(send_request(protocol::ExecuteRequest{id_, {.values = {Value(value)}}}));
  }

  // Repeats a batch with null fields after Unprepared, as the Node.js driver does.
  std::optional<ErrorCode> write_null_batch() {
    const std::string value = encode_integer(-1) + encode_integer(-1);
    protocol::BatchRequest batch;
    batch.entries.push_back({true, id_, {Value(value)}});
    while (true) {
      const std::optional<ErrorCode> code = get_error_code(send_request(batch));
      if (code != ErrorCode::unprepared) return code;
      prepare_statement(kWritePoint);
    }
  }

  static std::string make_point_write(int key) {
    return fmt::format("UPDATE t SET points = [?] WHERE k = {}", key);
  }

  // Executes `text` as the Node.js driver does, but with at most three attempts.
  std::optional<ErrorCode> execute_with_refresh(const std::string& text) {
    std::optional<ErrorCode> code = ErrorCode::unprepared;
    for (int attempt = 0; attempt < 3 && code == ErrorCode::unprepared; ++attempt) {
      id_ = prepare_statement(text).statement_id;
      code = write_point(3);
    }
    return code;
  }

  std::string id_;
};

TEST_F(MarkerRefreshTest, NodejsExecutesMoreStatementsThanAConnectionTracks) {
  execute_statements({"ALTER TYPE point ADD z int"});
  connect_driver("Apache Cassandra Node.js Driver");
  ASSERT_EQ(execute_with_refresh(make_point_write(0)), std::nullopt);
  const std::string frequent_id = id_;
  for (int key = 1; key < 2500; ++key) {
    ASSERT_EQ(execute_with_refresh(make_point_write(key)), std::nullopt) << key;
    id_ = frequent_id;
    ASSERT_EQ(write_point(3), std::nullopt) << key;
  }
}

// A known issue: each refresh evicts the progress of another statement of the batch.
TEST_F(MarkerRefreshTest, KnownIssueBatchOfMoreStatementsThanAConnectionTracksNeverEnds) {
  execute_statements({"ALTER TYPE point ADD z int"});
  connect_driver("Apache Cassandra Node.js Driver");
  const std::string value = encode_integer(-1) + encode_integer(-1) + encode_integer(-1);
  std::map<std::string, std::string> text_by_id;
  protocol::BatchRequest batch;
  const auto add_statements_and_send = [&](size_t statement_count) {
    while (text_by_id.size() < statement_count) {
      const std::string text = make_point_write(static_cast<int>(text_by_id.size()));
      const auto entry = text_by_id.emplace(prepare_statement(text).statement_id, text).first;
      batch.entries.push_back({true, entry->first, {Value(value)}});
    }
    for (const auto& [id, text] : text_by_id) EXPECT_EQ(execute_with_refresh(text), std::nullopt);
    return get_error_code(send_request(batch));
  };
  ASSERT_EQ(add_statements_and_send(2048), std::nullopt);
  const bool is_unprepared = add_statements_and_send(2049) == ErrorCode::unprepared;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_unprepared), "is_unprepared");
}

TEST_F(MarkerRefreshTest, RepeatedNodejsBatchStoresNoNullInARenamedField) {
  connect_driver("Apache Cassandra Node.js Driver");
  EXPECT_EQ(write_null_batch(), std::nullopt);
  execute_as_previous_release({"ALTER TYPE point RENAME x TO w"});
  EXPECT_EQ(write_null_batch(), ErrorCode::invalid_argument);
  simulation_.run_for(20s);
  EXPECT_EQ(write_null_batch(), std::nullopt);
}

// A client with the old name sends the same bytes as one with an explicit null.
TEST_F(MarkerRefreshTest, RenameIsRefusedWhileATableUsesTheType) {
  execute_statements({"CREATE TYPE inner_type (x int)",
                      "CREATE TYPE outer_type (f frozen<inner_type>)",
                      "ALTER TYPE inner_type RENAME x TO y",
                      "CREATE TABLE nested (k int PRIMARY KEY, v outer_type)",
                      "ALTER TYPE inner_type RENAME IF EXISTS x TO y"});
  expect_invalid({"ALTER TYPE point RENAME x TO w", "ALTER TYPE inner_type RENAME y TO z"});
  execute_statements({"UPDATE nested SET v.f = {y: 1} WHERE k = 1", "DROP TABLE nested",
                      "ALTER TYPE inner_type RENAME y TO z",
                      "ALTER TYPE IF EXISTS absent RENAME x TO y"});
}

// An object with an earlier field name would have the same encoding as this key.
TEST_F(MarkerRefreshTest, NoRenameMakesAKeyWithAnOmittedFieldUnreachable) {
  execute_statements({"CREATE TABLE u (k frozen<point> PRIMARY KEY)"});
  connect_driver("Apache Cassandra Node.js Driver");
  const std::string legacy_key = encode_integer(-2) + encode_integer(-1);
  const auto delete_partition = [&] {
    std::optional<ErrorCode> code = ErrorCode::unprepared;
    while (code == ErrorCode::unprepared) {
      const std::string id = prepare_statement("DELETE FROM u WHERE k = ?").statement_id;
      code = get_error_code(
          send_request(protocol::ExecuteRequest{id, {.values = {Value(legacy_key)}}}));
    }
    return code;
  };
  ASSERT_EQ(delete_partition(), std::nullopt);
  expect_invalid({"ALTER TYPE point RENAME x TO w"});
  EXPECT_EQ(delete_partition(), std::nullopt);
}

TEST_F(MarkerRefreshTest, NodejsWritesOnlyAfterItHasLoadedTheCurrentType) {
  constexpr std::string_view kDriverName = "Apache Cassandra Node.js Driver";
  const auto expect_refresh = [&] {
    for (int round = 0; round < 2; ++round) {
      EXPECT_EQ(write_point(3), ErrorCode::unprepared);
      EXPECT_EQ(write_point(3), ErrorCode::unprepared);
      prepare_statement(kWritePoint);
    }
    EXPECT_EQ(write_point(3), std::nullopt);
  };
  const auto expect_refusal = [&](int field_count, int32_t field_size = -1) {
    EXPECT_EQ(write_point(field_count, field_size), ErrorCode::unprepared);
    prepare_statement(kWritePoint);
    EXPECT_EQ(write_point(field_count, field_size), ErrorCode::invalid_argument);
  };
  connect_driver(kDriverName);
  EXPECT_EQ(write_point(2), std::nullopt);
  execute_statements({"ALTER TYPE point ADD z int"});
  expect_refresh();
  expect_refusal(2);
  constexpr int32_t kUndefinedSize = -2;
  EXPECT_EQ(write_point(3, kUndefinedSize), std::nullopt);
  execute_as_previous_release({"ALTER TYPE point RENAME x TO w"});
  expect_refresh();
  expect_refusal(3, kUndefinedSize);
  connect_driver(kDriverName);
  expect_refresh();
  expect_refusal(3, kUndefinedSize);
}

TEST_F(MarkerRefreshTest, ScyllaDriverLoadsANewFieldAndCannotRepeatTheEarlierEncoding) {
  connect_driver("ScyllaDB Python Driver");
  execute_statements({"ALTER TYPE point ADD z int"});
  for (int statement_index = 0; statement_index < 2; ++statement_index) {
    EXPECT_EQ(write_point(2), ErrorCode::unprepared);
    EXPECT_EQ(prepare_statement(kWritePoint).statement_id, id_);
    EXPECT_EQ(write_point(2), ErrorCode::invalid_argument);
    EXPECT_EQ(write_point(3), std::nullopt);
  }
}

TEST_F(MarkerRefreshTest, CassandraDriverCannotWriteWithoutANewField) {
  connect_driver("Apache Cassandra Python Driver");
  execute_statements({"ALTER TYPE point ADD z int"});
  EXPECT_EQ(write_point(2), ErrorCode::invalid_argument);
  EXPECT_EQ(write_point(3), std::nullopt);
}

TEST_F(MarkerRefreshTest, RenameChangesTheIdOnlyForPythonDrivers) {
  for (const std::string_view name : {"ScyllaDB Python Driver", "Apache Cassandra Python Driver"}) {
    connect_driver(name);
    const std::string old_id = id_;
    connect_driver("Java Driver");
    execute_as_previous_release(
        {"ALTER TYPE point RENAME x TO w", "ALTER TYPE point RENAME w TO x"});
    EXPECT_EQ(prepare_statement(kWritePoint).statement_id, id_);
    EXPECT_EQ(write_point(2), std::nullopt);
    connect_driver(name);
    EXPECT_NE(id_, old_id);
    EXPECT_EQ(write_point(2), std::nullopt);
    id_ = old_id;
    EXPECT_EQ(write_point(2), ErrorCode::unprepared);
    EXPECT_NE(prepare_statement(kWritePoint).statement_id, old_id);
  }
}

TEST_F(MarkerRefreshTest, BatchOfCassandraDriverEndsAfterARename) {
  connect_driver("Apache Cassandra Python Driver");
  protocol::BatchRequest batch;
  const std::string id = prepare_statement(kWritePoints).statement_id;
  batch.entries.push_back({true, id, {Value()}});
  execute_as_previous_release({"ALTER TYPE point RENAME x TO w"});
  EXPECT_EQ(get_error_code(send_request(batch)), ErrorCode::unprepared);
  prepare_statement(kWritePoints);
  EXPECT_EQ(get_error_code(send_request(batch)), ErrorCode::invalid_argument);
}

TEST_F(StatementIdTest, ResultWithAUserTypeHasMetadata) {
  const std::string id = prepare_statement("SELECT points FROM t").statement_id;
  const auto body = send_request(protocol::ExecuteRequest{id, {.skip_metadata = true}});
  EXPECT_EQ(protocol::decode_rows_result(body.value())->columns.size(), 1);
}

TEST_F(StatementIdTest, CellFunctionOfACollectionHasMetadata) {
  execute_statements({"CREATE TABLE sets (k int PRIMARY KEY, v frozen<set<int>>)"});
  const std::string id = prepare_statement("SELECT writetime(v) FROM sets").statement_id;
  const auto body = send_request(protocol::ExecuteRequest{id, {.skip_metadata = true}});
  EXPECT_EQ(protocol::decode_rows_result(body.value())->columns.size(), 1);
}

TEST_F(StatementIdTest, ChangesWithAUserTypeThatOnlyAHintNames) {
  execute_statements({"CREATE TYPE unused (x int)"});
  EXPECT_FALSE(keeps_id("SELECT to_json((frozen<unused>){x: ?}) FROM t",
                        {"DROP TYPE unused", "CREATE TYPE unused (x float)"}));
}

TEST_F(StatementIdTest, IgnoresAHintForTheTypeOfANamedColumn) {
  execute_statements({"DROP TABLE t", "DROP TYPE point", "CREATE TYPE point (x float)",
                      "CREATE TYPE shape (center frozen<point>)", kCreateTable,
                      "ALTER TABLE t ADD area frozen<shape>"});
  for (const char* text : {"UPDATE t SET points = [(frozen<point>){x: ?}] WHERE k = 1",
                           "UPDATE t SET area = {center: (frozen<point>){x: ?}} WHERE k = 1"}) {
    EXPECT_TRUE(has_id_of_earlier_release(text)) << text;
  }
  EXPECT_FALSE(keeps_id("UPDATE t SET points = [(frozen<point>){x: ?}] WHERE k = 1",
                        {"DROP TABLE t", "DROP TYPE shape", "DROP TYPE point",
                         "CREATE TYPE point (x text)", kCreateTable}));
}

TEST_F(StatementIdTest, KnownIssueUpgradeChangesTheIdForARecreatedTypeThatOnlyAHintNames) {
  execute_statements(
      {"CREATE TYPE unused (x float)", "DROP TYPE unused", "CREATE TYPE unused (x int)"});
  const std::string_view text = "SELECT (frozen<unused>){x: k} FROM t";
  const bool is_id_kept = has_id_of_earlier_release(text);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_id_kept), "is_id_kept");
}

TEST(TypeHistoryTest, EvictedNameGetsANewGeneration) {
  Schema schema{.type_history = std::make_shared<TypeHistory>()};
  const auto apply_change = [&](const SchemaChange& change) {
    Schema next = apply_schema_change(schema, change).value();
    record_type_changes(schema, next);
    schema = std::move(next);
  };
  const auto create_type = [&](const std::string& name) {
    apply_change(CreateType{{"test", name}, {{.name = "x", .type = {TypeKind::int32}}}});
    return schema.type_history->find_object({TypeHistory::ObjectKind::user_type, "test", name});
  };
  apply_change(CreateKeyspace{"test"});
  for (size_t index = 0; index <= TypeHistory::kMaxDroppedObjectCount; ++index) {
    EXPECT_EQ(create_type(std::to_string(index)), nullptr);
    apply_change(DropType{{"test", std::to_string(index)}});
  }
  EXPECT_EQ(schema.type_history->objects.size(), TypeHistory::kMaxDroppedObjectCount);
  EXPECT_EQ(create_type("0")->generation, 1);
  EXPECT_EQ(create_type("1")->generation, 0);
}

TEST(SchemaCommandTest, DelayedProposalDiscardsNoDataOfALaterChange) {
  cluster::MetadataState state{
      .topology = std::make_shared<cluster::Topology>(cluster::Topology{.epoch = MetadataEpoch(1)}),
      .schema = std::make_shared<Schema>(Schema{.feature_level = kLatestFeatureLevel})};
  const auto apply_change = [&](SchemaChange change, MetadataEpoch base_epoch) {
    Random random(state.epoch.get_value());
    const cluster::SchemaCommand command{generate_uuid(random), base_epoch, std::move(change)};
    EXPECT_OK(state.apply_entry(
        {.index = state.get_next_index(), .command = cluster::encode_command(command)}));
    return state.outcomes.back().error_code;
  };
  for (const std::string name : {"test", "other"}) apply_change(CreateKeyspace{name}, state.epoch);
  const MetadataEpoch base_epoch = state.epoch;
  apply_change(DropKeyspace{"test"}, state.epoch);
  apply_change(CreateKeyspace{"test"}, state.epoch);
  EXPECT_EQ(apply_change(DropKeyspace{"test"}, base_epoch), ErrorCode::not_ready);
  EXPECT_EQ(apply_change(DropKeyspace{"other"}, base_epoch), std::nullopt);
  EXPECT_EQ(apply_change(DropKeyspace{"test"}, state.epoch), std::nullopt);
}

TEST(SchemaCommandTest, DelayedProposalUndoesNoRevocation) {
  using enum RoleChange::Kind;
  for (const uint16_t level : {5, 6}) {
    cluster::MetadataState state{
        .topology =
            std::make_shared<cluster::Topology>(cluster::Topology{.epoch = MetadataEpoch(1)}),
        .schema = std::make_shared<Schema>(Schema{.feature_level = level})};
    const auto apply_change = [&](RoleChange::Kind kind, std::string role,
                                  MetadataEpoch base_epoch) {
      Random random(state.epoch.get_value());
      const cluster::SchemaCommand command{
          generate_uuid(random), base_epoch,
          RoleChange{
              .kind = kind, .role = std::move(role), .grant = {.permissions = kAllPermissions}}};
      EXPECT_OK(state.apply_entry(
          {.index = state.get_next_index(), .command = cluster::encode_command(command)}));
      return state.outcomes.back().error_code;
    };
    for (const std::string role : {"r", "s"}) apply_change(create, role, state.epoch);
    const MetadataEpoch base_epoch = state.epoch;
    EXPECT_EQ(apply_change(revoke, "r", state.epoch), std::nullopt);
    // At level 5, an entry must have the effect that it has in release 0.4.0.
    EXPECT_EQ(apply_change(grant, "r", base_epoch) == ErrorCode::not_ready, level == 6);
    EXPECT_EQ(apply_change(grant, "s", base_epoch), std::nullopt);
    EXPECT_EQ(apply_change(revoke, "r", base_epoch), std::nullopt);
    EXPECT_EQ(apply_change(grant, "r", state.epoch), std::nullopt);
  }
}

TEST(TypeHistoryTest, DelayedStartCommandErasesNoHistory) {
  cluster::MetadataState state{
      .topology = std::make_shared<cluster::Topology>(cluster::Topology{.epoch = MetadataEpoch(1)}),
      .schema = std::make_shared<Schema>()};
  const auto apply_command = [&](const cluster::Command& command) {
    EXPECT_OK(
        state.apply_entry({.index = state.get_next_index(), .command = encode_command(command)}));
  };
  const auto apply_change = [&](SchemaChange change) {
    Random random(state.epoch.get_value());
    apply_command(cluster::SchemaCommand{generate_uuid(random), state.epoch, std::move(change)});
  };
  apply_change(CreateKeyspace{"test"});
  apply_change(CreateType{{"test", "point"}, {{.name = "x", .type = {TypeKind::int32}}}});
  EXPECT_EQ(state.schema->type_history, nullptr);
  const cluster::AdmissionCommand start{.type_history_change_count = state.schema->change_count};
  apply_command(start);
  ASSERT_NE(state.schema->type_history, nullptr);
  apply_change(DropType{{"test", "point"}});
  apply_command(start);
  EXPECT_EQ(state.schema->type_history->objects.size(), 1);
}

// The client library keeps its statements while another session changes the schema.
class ClientSchemaChangeTest : public StatementIdTest {
 protected:
  void SetUp() override {
    StatementIdTest::SetUp();
    execute_statements({"INSERT INTO t (k, score, points) VALUES (1, 7, [{x: 1, y: 2}])"});
    connect_client({});
  }

  void connect_client(client::SessionOptions options) {
    options.hosts = {format_ip_address(machine_.get_address())};
    const auto open_session = [&] { return client::Session::connect(options); };
    client_ = simulation_.run_task(machine_, open_session).value().release();
  }

  client::PreparedStatement prepare_with_client(const std::string& text) {
    return simulation_.run_task(machine_, [&] { return client_->prepare_statement(text); }).value();
  }
  Result<client::ResultSet> execute_with_client(const client::PreparedStatement& statement,
                                                const std::vector<Value>& values = {}) {
    return simulation_.run_task(machine_, [&] {
      return client_->execute_prepared(statement, values, {.consistency = ConsistencyLevel::one});
    });
  }

  client::Session* client_ = nullptr;  // Like the node, it lives as long as its process.
};

TEST_F(ClientSchemaChangeTest, RefusesValuesOfAnotherType) {
  const std::string text = "UPDATE test.t SET score = ? WHERE k = 1";
  const auto update = prepare_with_client(text);
  const auto select = prepare_with_client("SELECT * FROM test.t");
  execute_statements({"ALTER TABLE t DROP score", "ALTER TABLE t ADD score double"});
  prepare_with_client(text);
  prepare_with_client(select.get_text());
  EXPECT_EQ(get_error_code(execute_with_client(update, {client::IntegerValue<int64_t>(7)})),
            ErrorCode::unprepared);
  EXPECT_EQ(get_error_code(execute_with_client(select)), ErrorCode::unprepared);
  EXPECT_EQ(select_rows("SELECT score FROM t"), "null");
}

TEST_F(ClientSchemaChangeTest, DroppedColumnIsUnprepared) {
  const auto select = prepare_with_client("SELECT score FROM test.t");
  execute_statements({"ALTER TABLE t DROP score"});
  EXPECT_EQ(get_error_code(execute_with_client(select)), ErrorCode::unprepared);
}

TEST_F(ClientSchemaChangeTest, WildcardRefusesAFieldNameThatHasMoved) {
  const auto select = prepare_with_client("SELECT * FROM test.t");
  for (const std::string_view definition :
       {"CREATE TYPE point (y int, x int)", "CREATE TYPE point (w int, y int, x int)"}) {
    execute_statements({"DROP TABLE t", "DROP TYPE point", definition, kCreateTable});
    EXPECT_EQ(get_error_code(execute_with_client(select)), ErrorCode::unprepared) << definition;
  }
}

TEST_F(ClientSchemaChangeTest, WildcardKeepsItsColumns) {
  const auto select = prepare_with_client("SELECT * FROM test.t");
  for (const char* change : {"ALTER TABLE t ADD added bigint", "ALTER TYPE point ADD z int",
                             "ALTER TYPE point RENAME x TO w"}) {
    execute_as_previous_release({change});
    const Result<client::ResultSet> rows = execute_with_client(select);
    ASSERT_OK(rows) << change;
    ASSERT_EQ(rows->get_row(0).size(), 3);
    EXPECT_EQ(client::decode_integer<int64_t>(rows->get_row(0)[2]), 7);
  }
}

// Like Cassandra, the proxy reports no extensions and always obeys skip_metadata.
Task<> relay_like_cassandra(Socket socket, SocketAddress server_address) {
  using namespace protocol;
  const auto server = (co_await client::Connection::open(
                           (co_await connect_to(server_address)).value(), {}, kNoDeadline))
                          .value();
  while (co_await socket.wait_for_input(kFrameHeaderSize)) {
    const FrameHeader header = decode_frame_header(socket.get_input());
    const size_t frame_size = kFrameHeaderSize + header.body_size;
    if (!co_await socket.wait_for_input(frame_size)) break;
    const Bytes frame = socket.get_input().substr(0, frame_size);
    client::Response response{Opcode::ready};
    if (header.opcode != Opcode::startup) {
      response = (co_await server->call(frame, kNoDeadline)).value();
    }
    ByteBuffer& output = socket.get_output();
    const size_t offset = begin_response_frame(output, header.stream, response.opcode);
    ExecuteRequest request;
    if (header.opcode == Opcode::options) {
      append_short(output, 0);
    } else if (header.opcode == Opcode::execute &&
               decode_request(frame.substr(kFrameHeaderSize), request) &&
               request.parameters.skip_metadata) {
      const RowsResult rows = decode_rows_result(response.message).value();
      RowsMetadata(rows.columns).append_rows_prefix(output, /*skip_metadata=*/true);
      append_int(output, rows.row_count);
      output.append(rows.values);
    } else {
      output.append(response.message);
    }
    finish_frame(output, offset);
    socket.consume_input(frame_size);
  }
}

TEST_F(ClientSchemaChangeTest, WildcardKeepsItsColumnsOnAServerThatAlwaysSkipsMetadata) {
  constexpr uint16_t kProxyPort = 9999;
  machine_.spawn_task([&]() -> Task<> {
    Listener listener = listen_on({machine_.get_address(), kProxyPort}).value();
    while (auto connection = co_await listener.accept_connection()) {
      spawn(relay_like_cassandra(Socket(std::move(*connection)),
                                 {machine_.get_address(), client::SessionOptions().port}));
    }
  });
  connect_client({.port = kProxyPort});
  const auto select = prepare_with_client("SELECT * FROM test.t");
  execute_statements({"ALTER TABLE t ADD added bigint"});
  prepare_with_client(select.get_text());
  const Result<client::ResultSet> rows = execute_with_client(select);
  ASSERT_OK(rows);
  ASSERT_EQ(rows->get_row(0).size(), 3);
  EXPECT_EQ(client::decode_integer<int64_t>(rows->get_row(0)[2]), 7);
}

TEST_F(ClientSchemaChangeTest, RefusesABatchWhoseCountExceedsTheProtocolLimit) {
  const auto update = prepare_with_client("UPDATE test.t SET score = 8 WHERE k = 1");
  const std::vector<client::BoundStatement> statements(UINT16_MAX + 1, {&update});
  const auto result =
      simulation_.run_task(machine_, [&] { return client_->execute_batch(statements); });
  ASSERT_EQ(get_error_code(result), ErrorCode::invalid_argument);
  EXPECT_THAT(result.error().message, testing::HasSubstr("65536 statements"));
}

}  // namespace
}  // namespace widecore::cql
