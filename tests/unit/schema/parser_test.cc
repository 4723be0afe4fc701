#include "cql/parser/parser.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "base/assert.h"
#include "cql/parser/lexer.h"
#include "model/cql_value.h"
#include "support/coroutine_test.h"

namespace widecore::cql {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// Returns kind[:text][(operands)], with a marker's index or a type as the text.
std::string format_expression(const Expression& expression) {
  constexpr std::string_view kKindNames[] = {
      "null",   "string", "integer", "floating", "boolean", "uuid",      "blob", "duration",
      "marker", "list",   "set",     "map",      "tuple",   "user_type", "hint", "call",
      "cast",   "column", "field",   "element",  "slice",   "operation", "add",  "subtract"};
  std::string text(kKindNames[std::to_underlying(expression.kind)]);
  if (expression.kind == ExpressionKind::bind_marker)
    text += std::to_string(expression.marker_index);
  if (!expression.text.empty()) text += ':' + expression.text;
  if (expression.type) text += ':' + format_type(*expression.type);
  for (const std::string& name : expression.field_names) text += ':' + name;
  std::vector<std::string> operands(expression.operands.size());
  std::ranges::transform(expression.operands, operands.begin(), format_expression);
  return operands.empty() ? text : fmt::format("{}({})", text, fmt::join(operands, " "));
}

template <typename T>
T parse_as(std::string_view text) {
  Result<ParsedStatement> parsed = parse_statement(text);
  WIDECORE_ASSERT(parsed, "{}: {}", text, parsed.error().message);
  return std::get<T>(std::move(parsed->statement));
}

std::string repeat_text(std::string_view text, size_t count) {
  std::string result;
  while (count-- > 0) result += text;
  return result;
}

using TextPair = std::pair<std::string_view, std::string_view>;

TEST(ParserTest, ParsesTerms) {
  const TextPair cases[] = {
      {"NULL", "null"},
      {"'it''s -- \n'", "string:it's -- \n"},
      {"$$a'b$c$$", "string:a'b$c"},
      {"''", "string"},
      {"-12", "integer:-12"},
      {"1.", "floating:1."},
      {"-1.5E-3", "floating:-1.5E-3"},
      {"1e3", "floating:1e3"},
      {"-Infinity", "floating:-Infinity"},
      {"nan", "floating:NaN"},
      {"TRUE", "boolean:true"},
      {"1234567e-1234-1234-1234-123456789abc", "uuid:1234567e-1234-1234-1234-123456789abc"},
      {"0xCAfe", "blob:CAfe"},
      {"0x", "blob"},
      {"-1mo2d3m4ms5\u00b5s", "duration:-1mo2d3m4ms5\u00b5s"},
      {"-P1Y2DT3M", "duration:-P1Y2DT3M"},
      {"P0001-02-03T04:05:06", "duration:P0001-02-03T04:05:06"},
      {"[?, :Name, :\"Name\"]", "list(marker0 marker1:name marker2:Name)"},
      {"{}", "set"},
      {"{:a, :b}", "set(marker0:a marker1:b)"},
      {"{1: :a, 2:[]}", "map(integer:1 marker0:a integer:2 list)"},
      {"{true: 1}", "map(boolean:true integer:1)"},
      {"{a: 1, \"B\": (2, null)}", "user_type:a:B(integer:1 tuple(integer:2 null))"},
      {"(true)", "tuple(boolean:true)"},
      {"(P1D)", "tuple(duration:P1D)"},
      {"(now())", "tuple(call:now)"},
      {"(bigint) ?", "hint:bigint(marker0)"},
      {"(frozen<set<ks.u>>){}", "hint:frozen<set<u>>(set)"},
      {"system.toTimestamp(now())", "call:totimestamp(call:now)"},
  };
  for (const auto& [term, expected] : cases) {
    const auto insert =
        parse_as<InsertStatement>(fmt::format("INSERT INTO t (v) VALUES ({})", term));
    EXPECT_EQ(format_expression(insert.values.at(0)), expected) << term;
  }
}

TEST(ParserTest, ParsesSelectors) {
  const TextPair cases[] = {
      {"json", "column:json"},
      {"JSON DISTINCT distinct", "column:distinct"},
      {"p1d", "column:p1d"},
      {"COUNT(*)", "call:count"},
      {"count(1)", "call:count"},
      {"count(key)", "call:count(column:key)"},
      {"token(a, b)", "call:token(column:a column:b)"},
      {"CAST(writetime(v) AS text)", "cast:text(call:writetime(column:v))"},
      {"m['k'].f", "field:f(element(column:m string:k))"},
      {"(a)", "tuple(column:a)"},
      {"(int) 1", "hint:int(integer:1)"},
  };
  for (const auto& [selector, expected] : cases) {
    const auto select = parse_as<SelectStatement>(fmt::format("SELECT {} FROM t", selector));
    EXPECT_EQ(format_expression(select.selectors.at(0).expression), expected) << selector;
  }
}

constexpr std::string_view kFullSelect =
    "select /* c */ value AS \"V\" FROM Ks.\"T\" WHERE token(k) > ? AND (a, b) IN ((1, 2), ?) // "
    "c\n"
    "AND c IN ? AND (m[1] != 2) AND m CONTAINS KEY 3 AND d IN () GROUP BY k, a ORDER BY a DESC, b "
    "ASC "
    "PER PARTITION LIMIT 2 LIMIT ? ALLOW FILTERING BYPASS CACHE USING TIMEOUT 2000ms;";

constexpr std::string_view kFullBatch =
    "BEGIN UNLOGGED BATCH USING TIMESTAMP -5 "
    "INSERT INTO t JSON ? DEFAULT UNSET USING TTL ? AND TIMEOUT 1s; "
    "UPDATE t USING TTL 3 SET l = [1] + l, s -= {2}, m = m + ?, m[3] = 4, u.f = 5 WHERE k = 1 "
    "DELETE v, l[0], u.f FROM t USING TIMESTAMP :ts WHERE k = 1; APPLY BATCH";

TEST(ParserTest, ParsesEveryClauseOfSelect) {
  const auto select = parse_as<SelectStatement>(kFullSelect);
  EXPECT_EQ(select.table.keyspace + select.table.name + *select.selectors[0].alias, "ksTV");
  std::vector<std::tuple<std::string, RelationOperator, std::string>> relations;
  relations.reserve(select.where.size());
  for (const auto& [left, op, right] : select.where) {
    relations.emplace_back(format_expression(left), op, format_expression(right));
  }
  using enum RelationOperator;
  using testing::FieldsAre;
  EXPECT_THAT(
      relations,
      ElementsAre(
          FieldsAre("call:token(column:k)", greater, "marker0"),
          FieldsAre("tuple(column:a column:b)", in, "list(tuple(integer:1 integer:2) marker1)"),
          FieldsAre("column:c", in, "marker2"),
          FieldsAre("element(column:m integer:1)", not_equal, "integer:2"),
          FieldsAre("column:m", contains_key, "integer:3"), FieldsAre("column:d", in, "list")));
  EXPECT_THAT(select.group_by, ElementsAre("k", "a"));
  EXPECT_THAT(select.order_by, ElementsAre(FieldsAre("a", true), FieldsAre("b", false)));
  EXPECT_EQ(select.per_partition_limit->text, "2");
  EXPECT_EQ(select.limit->marker_index, 3U);
  EXPECT_TRUE(select.allows_filtering && select.bypasses_cache);
  EXPECT_EQ(select.using_clause.timeout->text, "2000ms");
}

TEST(ParserTest, ParsesBatchOfEachModification) {
  EXPECT_EQ(parse_statement(kFullBatch)->marker_count, 4U);
  const auto batch = parse_as<BatchStatement>(kFullBatch);
  EXPECT_FALSE(batch.is_logged);
  EXPECT_EQ(batch.using_clause.timestamp->text, "-5");
  ASSERT_EQ(batch.statements.size(), 3U);
  const auto& insert = std::get<InsertStatement>(batch.statements[0]);
  EXPECT_TRUE(insert.json && insert.is_default_unset && insert.using_clause.ttl &&
              insert.using_clause.timeout);
  std::vector<std::string> texts;
  for (const auto& [target, value] : std::get<UpdateStatement>(batch.statements[1]).assignments) {
    texts.push_back(format_expression(target) + '=' + format_expression(value));
  }
  for (const Expression& target : std::get<DeleteStatement>(batch.statements[2]).targets) {
    texts.push_back(format_expression(target));
  }
  EXPECT_THAT(
      texts,
      ElementsAre("column:l=add(list(integer:1) column:l)",
                  "column:s=subtract(column:s set(integer:2))", "column:m=add(column:m marker2)",
                  "element(column:m integer:3)=integer:4", "field:f(column:u)=integer:5",
                  "column:v", "element(column:l integer:0)", "field:f(column:u)"));
}

TEST(ParserTest, NamesPositionOfSyntaxError) {
  const TextPair cases[] = {
      {"SELECT * FORM t", "line 1:9 expected FROM, found 'FORM'"},
      {"SELECT *\nFROM t\n  WHERE k =",
       "line 3:11 expected a value, found the end of the statement"},
      {"SELECT '\u00e9', from FROM t",
       "line 1:12 expected a column name, found the reserved keyword 'from'"},
      {"SELECT * FROM t WHERE k = 'a", "line 1:26 unterminated string"},
      {"SELECT * FROM t /* a", "line 1:16 unterminated comment"},
      {"SELECT \u201cv\u201d FROM t", "line 1:7 unexpected character '\u201c' (0xe2809c)"},
      {"SELECT \"\" FROM t", "line 1:7 empty identifier"},
      {"USE '\xff'", "line 1:0 the statement is not valid UTF-8"},
      {"USE a; USE b", "line 1:7 expected the end of the statement, found 'USE'"},
      {"DELETE FROM t USING TTL 1 WHERE k = 1",
       "line 1:20 expected TIMESTAMP or TIMEOUT, found 'TTL'"},
      {"UPDATE t USING TTL ? AND TTL ? SET v = 1", "line 1:25 the USING clause repeats an option"},
  };
  for (const auto& [text, message] : cases) {
    const auto result = parse_statement(text);
    ASSERT_EQ(get_error_code(result), ErrorCode::syntax_error) << text;
    EXPECT_EQ(result.error().message, message);
  }
}

void expect_invalid(std::string_view text, std::string_view message_part) {
  const auto result = parse_statement(text);
  ASSERT_EQ(get_error_code(result), ErrorCode::invalid_argument) << text.substr(0, 100);
  EXPECT_THAT(result.error().message, HasSubstr(std::string(message_part)));
}

TEST(ParserTest, RefusesUnsupportedFeaturesByName) {
  expect_invalid("INSERT INTO t (k) VALUES (1) IF NOT EXISTS", "lightweight transactions");
  expect_invalid("UPDATE t SET v = 1 WHERE k = 1 IF v = 2", "lightweight transactions");
  expect_invalid("DELETE FROM t WHERE k = 1 IF EXISTS", "lightweight transactions");
  expect_invalid("CREATE CUSTOM INDEX ON t (v)", "secondary indexes");
  expect_invalid("CREATE MATERIALIZED VIEW v AS SELECT * FROM t", "materialized views");
  expect_invalid("CREATE OR REPLACE FUNCTION f()", "user-defined functions");
  expect_invalid("SELECT ks.f(v) FROM t", "user-defined functions");

  expect_invalid("CREATE TABLE t (k int PRIMARY KEY) WITH COMPACT STORAGE", "COMPACT STORAGE");
}

TEST(ParserTest, EnforcesLimits) {
  const auto make_nested_list = [](int depth) {
    return "UPDATE t SET v = " + repeat_text("[", depth) + repeat_text("]", depth) + " WHERE k = 1";
  };
  EXPECT_OK(parse_statement(make_nested_list(kMaxNestingDepth)));
  expect_invalid(make_nested_list(kMaxNestingDepth + 1), "nesting depth");
  for (const std::string_view unit : {"(", "{", "f(", "(int)", "cast(", "a."}) {
    expect_invalid("SELECT " + repeat_text(unit, 50'000), "nesting depth");
  }
  expect_invalid("CREATE TYPE u (a " + repeat_text("frozen<", 50'000), "nesting depth");
  expect_invalid("SELECT " + repeat_text("?,", kMaxMarkerCount + 1), "bind markers");
  expect_invalid("SELECT " + repeat_text("1,", kMaxLexemeCount), "lexical tokens");
}

// Under the sanitizers this also finds reads past the end of the text.
TEST(ParserTest, AnswersMutatedStatementsWithTreeOrPrintableError) {
  const std::vector<std::string_view> statements = {
      kFullSelect,
      kFullBatch,
      "DESCRIBE ONLY KEYSPACE k WITH INTERNALS",
      "INSERT INTO t (a, b) VALUES ({a: $$\u00e9$$, b: (int) -1.5e3}, {0xff: -P1D, 1h: '\u00e9'})",
      ("CREATE TABLE IF NOT EXISTS k.t (a map<int, frozen<u>> static, b int, PRIMARY KEY ((a), b)) "
       "WITH CLUSTERING ORDER BY (b DESC) AND caching = {'a': 1}"),
      "ALTER TABLE t RENAME IF EXISTS a TO b AND c TO d"};
  Random random(1);
  int accepted_count = 0;
  for (int iteration = 0; iteration < 30'000; ++iteration) {
    std::string text(statements[random.draw_below(statements.size())]);
    for (auto count = random.draw_between(1, 3); count > 0; --count) {
      const std::string_view donor = statements[random.draw_below(statements.size())];
      text.replace(random.draw_below(text.size() + 1), random.draw_below(8),
                   donor.substr(random.draw_below(donor.size()), random.draw_below(8)));
    }
    const size_t size = random.draw_bool(0.2) ? random.draw_below(text.size() + 1) : text.size();
    const std::vector<char> exact_copy(text.data(), text.data() + size);
    const auto result = parse_statement({exact_copy.data(), size});
    accepted_count += result ? 1 : 0;
    if (result) continue;
    ASSERT_TRUE(is_valid_utf8(result.error().message)) << text;
    ASSERT_EQ(result.error().code == ErrorCode::syntax_error,
              result.error().message.starts_with("line "))
        << text;
  }
  EXPECT_GT(accepted_count, 300);
}

}  // namespace
}  // namespace widecore::cql
