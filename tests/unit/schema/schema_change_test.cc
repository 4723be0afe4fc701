#include "schema_fixture.h"

namespace widecore::cql {
namespace {

using SchemaChangeTest = SchemaFixture;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Pair;
using Change = SchemaEvent::Change;
using Target = SchemaEvent::Target;

std::vector<std::string> list_columns(std::span<const ColumnSchema> columns) {
  std::vector<std::string> texts;
  for (const ColumnSchema& column : columns) {
    texts.push_back(column.name + ' ' + format_type(column.type) +
                    (column.is_descending ? " desc" : ""));
  }
  return texts;
}

TEST_F(SchemaChangeTest, ArrangesColumnsForSelectAll) {
  execute_all(
      {"CREATE TABLE t (z int, s2 int static, c1 text, a varchar, p1 int, s1 int static, p2 blob, "
       "c2 timestamp, PRIMARY KEY ((p2, p1), c2, c1)) WITH CLUSTERING ORDER BY (c2 DESC) "
       "AND default_time_to_live = 60 AND read_repair = 'none' AND comment = 'it''s'"});
  const TableSchema table = get_table("t");
  EXPECT_THAT(list_columns(table.get_partition_key_columns()), ElementsAre("p2 blob", "p1 int"));
  EXPECT_THAT(list_columns(table.get_clustering_columns()),
              ElementsAre("c2 timestamp desc", "c1 text"));
  EXPECT_THAT(list_columns(table.get_static_columns()), ElementsAre("s1 int", "s2 int"));
  EXPECT_THAT(list_columns(table.get_regular_columns()), ElementsAre("a text", "z int"));
  EXPECT_EQ(table.options, (TableOptions{"it's", 60, false}));
}

TEST_F(SchemaChangeTest, NeverReusesIds) {
  execute_all({"CREATE TABLE t (k int PRIMARY KEY, v int)"});
  const TableSchema created = get_table("t");
  execute_all({"ALTER TABLE t DROP v", "ALTER TABLE t ADD v text", "TRUNCATE t"});
  const TableSchema truncated = get_table("t");
  EXPECT_GT(truncated.find_column("v")->id, created.find_column("v")->id);
  EXPECT_GT(truncated.table_id, created.table_id);
  EXPECT_GT(truncated.version, created.version);
  EXPECT_EQ(truncated.uuid, created.uuid);
  execute_all({"DROP TABLE t", "CREATE TABLE t (k int PRIMARY KEY, v int)"});
  EXPECT_GT(get_table("t").table_id, truncated.table_id);
  EXPECT_NE(get_table("t").uuid, created.uuid);
}

TEST_F(SchemaChangeTest, DerivesVersionFromHistory) {
  const Schema initial = schema;
  const auto get_version_after = [&](std::string_view text) {
    schema = initial;
    execute_all({text});
    return schema.version;
  };
  const Uuid version = get_version_after("CREATE TABLE t (k int PRIMARY KEY)");
  EXPECT_NE(version, initial.version);
  EXPECT_EQ(version, get_version_after("create table ks.t (k int, primary key (k))"));
  EXPECT_NE(version, get_version_after("CREATE TABLE t (k text PRIMARY KEY)"));
}

TEST_F(SchemaChangeTest, LeavesOldSchemaUnchanged) {
  execute_all({"CREATE TYPE u (a int)", "CREATE TABLE t (k int PRIMARY KEY, v u)"});
  const Schema old_schema = schema;
  const ByteBuffer old_bytes = serialize(old_schema);
  execute_all({"ALTER TYPE u ADD b int"});
  EXPECT_EQ(serialize(old_schema).view(), old_bytes.view());
}

TEST_F(SchemaChangeTest, HonoursConditions) {
  execute_all({"CREATE TABLE t (k int PRIMARY KEY)", "CREATE TYPE u (a int)"});
  const Uuid version = schema.version;
  for (const std::string_view text :
       {"CREATE TABLE IF NOT EXISTS t (k int PRIMARY KEY, c counter)",
        "CREATE TYPE IF NOT EXISTS u (b int)",
        ("CREATE KEYSPACE IF NOT EXISTS ks WITH replication = {'class': 'SimpleStrategy', "
         "'replication_factor': 1}"),
        "DROP TABLE IF EXISTS absent", "DROP TABLE IF EXISTS absent.t",
        "DROP TYPE IF EXISTS absent", "DROP KEYSPACE IF EXISTS absent",
        "ALTER TABLE IF EXISTS absent ADD v int"}) {
    const auto result = execute_statement(text);
    ASSERT_OK(result) << text;
    EXPECT_EQ(result->event, std::nullopt) << text;
  }
  EXPECT_EQ(schema.version, version);
  execute_all({"ALTER TABLE t ADD IF NOT EXISTS (k text, v int, w int)",
               "ALTER TABLE t DROP IF EXISTS (x, w)",
               "ALTER TABLE t RENAME IF EXISTS x TO y AND k TO key"});
  EXPECT_THAT(list_columns(get_table("t").columns), ElementsAre("key int", "v int"));
  expect_failure("CREATE TABLE t (k int PRIMARY KEY)", ErrorCode::already_exists, "table ks.t");
  expect_failure("CREATE TABLE IF NOT EXISTS absent.t (k int PRIMARY KEY)",
                 ErrorCode::invalid_argument, "keyspace absent");
}

TEST_F(SchemaChangeTest, RefusesInvalidChanges) {
  execute_all({"CREATE TYPE u (a int)", "CREATE TYPE holder (u frozen<u>, l list<int>)",
               "CREATE TABLE t (k frozen<u> PRIMARY KEY, v int)"});
  const std::pair<std::string_view, std::string> cases[] = {
      {"CREATE TABLE x (k int)", "no PRIMARY KEY"},
      {"CREATE TABLE x (k int PRIMARY KEY, v int, PRIMARY KEY (v))", "exactly one PRIMARY KEY"},
      {"CREATE TABLE x (k int PRIMARY KEY, k int)", "column k already exists"},
      {"CREATE TABLE x (k int, PRIMARY KEY (k, c))", "column c does not exist"},
      {"CREATE TABLE x (k int, PRIMARY KEY (k, k))", "repeated"},
      {"CREATE TABLE x (k int, c int static, PRIMARY KEY (k, c))", "is static"},
      {"CREATE TABLE x (k int PRIMARY KEY, s int static)", "needs a clustering column"},
      {"CREATE TABLE x (k list<int> PRIMARY KEY)", "non-frozen"},
      {"CREATE TABLE x (k tuple<duration> PRIMARY KEY)", "unordered"},
      {"CREATE TABLE x (k int PRIMARY KEY, v set<duration>)", "duration has no order"},
      {"CREATE TABLE x (k int PRIMARY KEY, v list<list<int>>)", "must be frozen"},
      {"CREATE TABLE x (k int PRIMARY KEY, v map<int, u>)", "must be frozen"},
      {"CREATE TABLE x (k int PRIMARY KEY, v holder)", "must be frozen"},
      {"CREATE TABLE x (k int PRIMARY KEY, v other.u)", "cannot use type other.u"},
      {"CREATE TABLE x (k int PRIMARY KEY, v integer)", "unknown type ks.integer"},
      {"CREATE TABLE x (k int PRIMARY KEY, v counter, w int)", "counters"},
      {"CREATE TABLE x (k int PRIMARY KEY) WITH cdc = {'enabled': true}", "change data capture"},
      {"CREATE TABLE x (k int, a int, b int, PRIMARY KEY (k, a, b)) WITH CLUSTERING ORDER BY (b "
       "DESC)",
       "CLUSTERING ORDER"},
      {"CREATE TABLE \"a/b\" (k int PRIMARY KEY)", "letters, digits and underscores"},
      {"CREATE TYPE u (b int)", "already exists"},
      {"CREATE TYPE x (a int, a int)", "already has a field a"},
      {"CREATE TYPE x (a u)", "must be frozen"},
      {"ALTER TABLE t DROP k", "cannot drop PRIMARY KEY"},
      {"ALTER TABLE t RENAME v TO w", "not in the PRIMARY KEY"},
      {"ALTER TABLE t RENAME k TO v", "already exists"},
      {"ALTER TYPE u ADD b int", "partition key of table t"},
      {"ALTER TYPE holder ADD next list<frozen<holder>>", "contain itself"},
      {"DROP TYPE u", "uses it"},
      {"TRUNCATE absent", "table ks.absent does not exist"},
  };
  for (const auto& [text, message] : cases)
    expect_failure(text, ErrorCode::invalid_argument, message);
  expect_failure("DROP TABLE IF EXISTS system.local", ErrorCode::unauthorized, "keyspace system");
  expect_failure("ALTER TABLE t WITH colour = 1", ErrorCode::syntax_error, "unknown table option");
  expect_failure("ALTER TABLE t WITH gc_grace_seconds = 'x'", ErrorCode::syntax_error, "type int");
  expect_failure("ALTER TABLE t WITH default_time_to_live = -1", ErrorCode::invalid_configuration,
                 "-1");
  expect_failure(fmt::format("ALTER TABLE t WITH comment = '{}'", std::string(1_MiB, 'x')),
                 ErrorCode::invalid_argument, "exceeds the limit");
  current_keyspace.clear();
  expect_failure("DROP TABLE t", ErrorCode::invalid_argument, "no keyspace");
}

TEST_F(SchemaChangeTest, BoundsExpansionOfUserTypes) {
  execute_all({"CREATE TYPE u0 (a int, b int)"});
  Result<SchemaStatementResult> result;
  for (int level = 1; result && level < 20; ++level) {
    result = execute_statement(
        fmt::format("CREATE TYPE u{0} (a frozen<u{1}>, b frozen<u{1}>)", level, level - 1));
  }
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, HasSubstr("1024 nested types"));
}

TEST_F(SchemaChangeTest, PropagatesTypeChangesAndReportsThem) {
  execute_all({"CREATE TYPE z (a int)", "CREATE TYPE holder (items list<frozen<z>>)",
               "CREATE TABLE t (k int PRIMARY KEY, v frozen<holder>, w tuple<set<int>>)",
               "CREATE TABLE unrelated (k int PRIMARY KEY)"});
  const Schema old_schema = schema;
  execute_all({"ALTER TYPE z ADD b text", "ALTER TYPE z RENAME a TO c", "TRUNCATE unrelated"});
  const TableSchema table = get_table("t");
  const CqlType& items = table.find_column("v")->type.parameters[0];
  EXPECT_EQ(format_type(items), "frozen<list<frozen<z>>>");
  EXPECT_THAT(items.parameters[0].field_names, ElementsAre("c", "b"));
  EXPECT_EQ(format_type(table.find_column("w")->type), "frozen<tuple<frozen<set<int>>>>");
  EXPECT_GT(table.version, old_schema.find_table("ks", "t")->version);
  EXPECT_THAT(diff_schemas(old_schema, schema),
              ElementsAre(SchemaEvent{Change::updated, Target::type, "ks", "holder"},
                          SchemaEvent{Change::updated, Target::type, "ks", "z"},
                          SchemaEvent{Change::updated, Target::table, "ks", "t"}));
  EXPECT_EQ(execute_statement("DROP KEYSPACE ks")->event,
            (SchemaEvent{Change::dropped, Target::keyspace, "ks"}));
  EXPECT_THAT(diff_schemas(old_schema, schema),
              ElementsAre(SchemaEvent{Change::dropped, Target::keyspace, "ks"}));
}

TEST_F(SchemaChangeTest, AlterKeyspaceWithoutAFactorUndoesNoConcurrentChange) {
  const std::string prefix = "ALTER KEYSPACE ks WITH replication = {'class': 'SimpleStrategy'";
  const auto statement = std::get<SchemaStatement>(parse_statement(prefix + "}")->statement);
  const SchemaPlan plan = plan_schema_statement(statement, "", {{"east", 3}}, schema).value();
  ASSERT_OK(execute_statement(prefix + ", 'replication_factor': 2}"));
  schema = apply_schema_change(schema, plan.change).value();
  EXPECT_EQ(schema.find_keyspace("ks")->replication.replication_factor, 2U);
}

TEST_F(SchemaChangeTest, ParsesReplicationSettings) {
  const auto make_statement = [](std::string_view entries) {
    return fmt::format("ALTER KEYSPACE ks WITH replication = {{{}}}", entries);
  };
  const auto get_factors = [&] {
    return schema.find_keyspace("ks")->replication.datacenter_factors;
  };
  auto result = execute_statement(
      make_statement("'class': 'NetworkTopologyStrategy', 'replication_factor': '3'"));
  EXPECT_THAT(get_factors(), ElementsAre(Pair("east", 3), Pair("west", 3)));
  EXPECT_THAT(result->warnings, ElementsAre(HasSubstr("number of nodes in west")));
  result = execute_statement(
      make_statement("'class': 'org.apache.cassandra.locator.NetworkTopologyStrategy', "
                     "'replication_factor': 2, 'west': 0"));
  EXPECT_THAT(get_factors(), ElementsAre(Pair("east", 2)));
  EXPECT_THAT(result->warnings, IsEmpty());
  for (const std::string_view entries :
       {"", "'class': 'LocalStrategy'", "'class': 'SimpleStrategy'",
        "'class': 'SimpleStrategy', 'east': 1",
        "'class': 'SimpleStrategy', 'replication_factor': -1",
        "'class': 'SimpleStrategy', 'replication_factor': 17",
        "'class': 'NetworkTopologyStrategy', 'north': 1",
        "'class': 'NetworkTopologyStrategy', 'east': '3/1'"}) {
    expect_failure(make_statement(entries), ErrorCode::invalid_configuration, "replication");
  }
  expect_failure("CREATE KEYSPACE x WITH durable_writes = true", ErrorCode::invalid_configuration,
                 "replication");
}

TEST_F(SchemaChangeTest, LoadsDumpsWithWarning) {
  for (const std::string_view options :
       {// Cassandra 5.
        "ID = 5bc52802-de25-35ed-aeab-188eecebb090 AND additional_write_policy = '99p' "
        "AND allow_auto_snapshot = true AND bloom_filter_fp_chance = 0.01 "
        "AND caching = {'keys': 'ALL', 'rows_per_partition': 'NONE'} AND cdc = false AND comment = "
        "'' "
        "AND compaction = {'class': 'SizeTieredCompactionStrategy', 'max_threshold': '32'} "
        "AND compression = {'chunk_length_in_kb': '16'} AND memtable = 'default' AND "
        "crc_check_chance = 1.0 "
        "AND default_time_to_live = 0 AND extensions = {} AND gc_grace_seconds = 864000 "
        "AND incremental_backups = true AND max_index_interval = 2048 AND "
        "memtable_flush_period_in_ms = 0 "
        "AND min_index_interval = 128 AND read_repair = 'BLOCKING' AND speculative_retry = '99p'",
        // ScyllaDB 6.
        "compression = { } AND dclocal_read_repair_chance = 0 AND read_repair_chance = 0 "
        "AND paxos_grace_seconds = 864000 AND cdc = {'enabled': 'false'} "
        "AND tombstone_gc = {'mode': 'timeout', 'propagation_delay_in_seconds': '3600'}"}) {
    const auto result =
        execute_statement(fmt::format("CREATE TABLE t (k int PRIMARY KEY,) WITH {};", options));
    ASSERT_OK(result);
    EXPECT_THAT(result->warnings,
                ElementsAre(HasSubstr(options.starts_with("ID") ? "compression.chunk_length_in_kb"
                                                                : "in widecore: dclocal_read")));
    execute_all({"DROP TABLE t"});
  }
}

}  // namespace
}  // namespace widecore::cql
