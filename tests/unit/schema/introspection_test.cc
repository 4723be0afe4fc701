#include "cql/system/describe.h"
#include "cql/system/schema_rows.h"
#include "cql/system/system_schema.h"
#include "schema_fixture.h"

namespace widecore::cql {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using namespace std::string_literals;

class IntrospectionTest : public SchemaFixture {
 protected:
  void SetUp() override {
    SchemaFixture::SetUp();
    execute_all({R"(CREATE TYPE "z""; DROP" ("select" int, "Mixed" list<text>))",
                 R"(CREATE TYPE "int" (nested frozen<"z""; DROP">))",
                 R"(CREATE TABLE "Odd" ("a b" int, "1" text, c date, s set<inet> static,
                      v map<text, frozen<"int">>, PRIMARY KEY (("a b", "1"), c))
                    WITH CLUSTERING ORDER BY (c DESC) AND comment = 'x''; --' AND crc_check_chance = '.5'
                    AND speculative_retry = '1' AND gc_grace_seconds = 5 AND min_index_interval = 7 AND allow_auto_snapshot = TRUE
                    AND compaction = {'cl''ass': 'a''b'})",
                 "CREATE TABLE plain (k int PRIMARY KEY, v text)"});
  }

  Result<DescribeResult> run_describe(std::string_view text) {
    ASSIGN_OR_RETURN(const ParsedStatement parsed, parse_statement(text));
    return execute_describe(std::get<DescribeStatement>(parsed.statement),
                            {schema, system_schema, "test", current_keyspace});
  }

  std::vector<std::string> list_described_names(std::string_view text) {
    const DescribeResult result = run_describe(text).value();
    std::vector<std::string> names;
    for (const auto& row : result.rows) {
      EXPECT_EQ(row.size(), result.column_names.size());
      names.push_back(row[2]);
    }
    return names;
  }

  // Returns one column of a system_schema table, and checks the types of all values.
  std::vector<std::optional<std::string>> read_column(std::string_view table_name,
                                                      std::string_view column_name,
                                                      std::vector<Bytes> key_prefix) {
    const auto table = system_schema.find_table("system_schema", table_name);
    std::vector<std::optional<std::string>> values;
    for (const SystemRow& row : list_schema_rows(schema, system_schema, *table, key_prefix)) {
      for (size_t index = 0; index < row.size(); ++index) {
        if (row[index]) EXPECT_OK(validate_value(table->columns[index].type, *row[index]));
      }
      values.push_back(row[table->find_column(column_name) - table->columns.data()]);
    }
    return values;
  }

  Schema system_schema = build_system_schema();
};

TEST_F(IntrospectionTest, DescribedStatementsRebuildSchema) {
  const Schema original = schema;
  const DescribeResult dump = run_describe("DESCRIBE SCHEMA WITH INTERNALS").value();
  schema = {};
  current_keyspace.clear();
  for (const auto& row : dump.rows) execute_all({row[3]});
  const KeyspaceSchema& expected = *original.find_keyspace("ks");
  EXPECT_EQ(schema.find_keyspace("ks")->replication, expected.replication);
  EXPECT_EQ(schema.find_keyspace("ks")->user_types, expected.user_types);
  for (const auto& [name, table] : expected.tables) {
    EXPECT_EQ(get_table(name).columns, table->columns);
    EXPECT_EQ(get_table(name).options, table->options);
  }
}

TEST_F(IntrospectionTest, UnknownCompressionClassOfTheFirstReleaseIsNotDescribed) {
  auto table = std::make_shared<TableSchema>(get_table("plain"));
  table->options.ignored_options["compression"] = NameMap<std::string>{{"class", "Unknown"}};
  auto keyspace = std::make_shared<KeyspaceSchema>(*schema.find_keyspace("ks"));
  keyspace->tables["plain"] = table;
  schema.keyspaces["ks"] = keyspace;
  const DescribeResult dump = run_describe("DESCRIBE TABLE plain").value();
  execute_all({"DROP TABLE plain", dump.rows[0][3]});
  EXPECT_EQ(get_table("plain").columns, table->columns);
}

TEST_F(IntrospectionTest, DefaultCompressionSurvivesAnExportOfSystemSchema) {
  const auto read_compression = [&] {
    return read_column("tables", "compression", {"ks", "plain"});
  };
  const auto default_value = read_compression();
  const std::string description = run_describe("DESC plain").value().rows[0][3];
  execute_all({"ALTER TABLE plain WITH compression = {}"});
  EXPECT_NE(read_compression(), default_value);
  execute_all({"ALTER TABLE plain WITH compression = {'enabled': 'true'}"});
  EXPECT_EQ(read_compression(), default_value);
  EXPECT_EQ(run_describe("DESC plain").value().rows[0][3], description);
}

TEST_F(IntrospectionTest, DescribesEachSubject) {
  EXPECT_EQ(run_describe("DESC plain").value().rows[0][3],
            "CREATE TABLE ks.plain (\n    k int PRIMARY KEY,\n    v text\n) WITH comment = ''\n"
            "    AND default_time_to_live = 0\n    AND gc_grace_seconds = 864000\n    AND "
            "read_repair = 'BLOCKING';");
  EXPECT_EQ(run_describe("DESCRIBE CLUSTER").value().rows[0][0], "test");
  EXPECT_THAT(list_described_names("DESCRIBE KEYSPACES"),
              ElementsAre("ks", "system", "system_schema", "system_virtual_schema"));
  EXPECT_THAT(list_described_names("DESCRIBE TABLES"), ElementsAre(R"("Odd")", "plain"));
  EXPECT_THAT(list_described_names("DESCRIBE TYPES"), ElementsAre("int", R"("z""; DROP")"));
  EXPECT_THAT(list_described_names("DESCRIBE FUNCTIONS"), IsEmpty());
  EXPECT_THAT(list_described_names("DESCRIBE ks"),
              ElementsAre("ks", R"("z""; DROP")", "int", R"("Odd")", "plain"));
  EXPECT_THAT(list_described_names("DESCRIBE ONLY KEYSPACE"), ElementsAre("ks"));
  EXPECT_THAT(list_described_names("DESCRIBE TABLE system.local"), ElementsAre("local"));
  for (const char* text : {"DESCRIBE absent", "DESCRIBE TYPE plain", "DESCRIBE KEYSPACE absent"}) {
    EXPECT_EQ(get_error_code(run_describe(text)), ErrorCode::invalid_argument) << text;
  }
}

TEST_F(IntrospectionTest, ListsSchemaRowsInKeyOrder) {
  EXPECT_THAT(read_column("keyspaces", "keyspace_name", {}),
              ElementsAre("ks", "system", "system_schema", "system_virtual_schema"));
  EXPECT_THAT(*read_column("keyspaces", "replication", {"ks"})[0],
              testing::HasSubstr("org.apache.cassandra.locator.SimpleStrategy"));
  EXPECT_THAT(read_column("tables", "min_index_interval", {"ks"}),
              ElementsAre("\0\0\0\7"s, std::nullopt));
  EXPECT_THAT(read_column("types", "type_name", {"ks", "int"}), ElementsAre("int"));
  EXPECT_THAT(read_column("views", "view_name", {}), IsEmpty());
  EXPECT_THAT(read_column("columns", "kind", {"ks", "absent"}), IsEmpty());
  const std::vector<Bytes> key = {"ks", "Odd"};
  EXPECT_THAT(read_column("columns", "column_name", key), ElementsAre("1", "a b", "c", "s", "v"));
  EXPECT_THAT(read_column("columns", "kind", key),
              ElementsAre("partition_key", "partition_key", "clustering", "static", "regular"));
  EXPECT_THAT(
      read_column("columns", "position", key),
      ElementsAre("\0\0\0\1"s, "\0\0\0\0"s, "\0\0\0\0"s, "\xff\xff\xff\xff", "\xff\xff\xff\xff"));
  EXPECT_THAT(read_column("columns", "clustering_order", key),
              ElementsAre("none", "none", "desc", "none", "none"));
  EXPECT_EQ(read_column("columns", "type", key).back(), R"(map<text, frozen<"int">>)");
}

}  // namespace
}  // namespace widecore::cql
