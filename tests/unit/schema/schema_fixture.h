#pragma once

#include <gmock/gmock.h>

#include "base/assert.h"
#include "cql/ddl/schema_plan.h"
#include "cql/parser/parser.h"
#include "support/coroutine_test.h"

namespace widecore::cql {

// Runs schema statements without a cluster. The current keyspace is ks, which exists.
class SchemaFixture : public testing::Test {
 protected:
  void SetUp() override {
    execute_all(
        {"CREATE KEYSPACE ks WITH replication = {'class': 'SimpleStrategy', 'replication_factor': "
         "3}"});
  }

  Result<SchemaStatementResult> execute_statement(std::string_view text) {
    ASSIGN_OR_RETURN(ParsedStatement parsed, parse_statement(text));
    ASSIGN_OR_RETURN(SchemaPlan plan,
                     plan_schema_statement(std::get<SchemaStatement>(parsed.statement),
                                           current_keyspace, {{"east", 3}, {"west", 2}}, schema));
    // Both the change and the schema pass through their stored forms, as in the metadata log.
    ASSIGN_OR_RETURN(const auto change, deserialize<SchemaChange>(serialize(plan.change)));
    Result<Schema> result = apply_schema_change(schema, change);
    if (!result) return complete_schema_plan(std::move(plan), std::unexpected(result.error()));
    ASSIGN_OR_RETURN(schema, deserialize<Schema>(serialize(*result)));
    return complete_schema_plan(std::move(plan), {});
  }

  void execute_all(std::initializer_list<std::string_view> statements) {
    for (const std::string_view text : statements) ASSERT_OK(execute_statement(text)) << text;
  }

  void expect_failure(std::string_view text, ErrorCode code, const std::string& message_part) {
    const auto result = execute_statement(text);
    ASSERT_EQ(get_error_code(result), code) << text;
    EXPECT_THAT(result.error().message, testing::HasSubstr(message_part)) << text;
  }

  TableSchema get_table(std::string_view name) const {
    const auto table = schema.find_table("ks", name);
    WIDECORE_ASSERT(table != nullptr, "table {} does not exist", name);
    return *table;
  }

  Schema schema;
  std::string current_keyspace = "ks";
};

}  // namespace widecore::cql
