#include "cql/parser/parser.h"

#include "cql/parser/grammar.h"

namespace widecore::cql {
namespace {

using Subject = DescribeStatement::Subject;

constexpr std::pair<std::string_view, Subject> kDescribeSubjects[] = {
    {"cluster", Subject::cluster},
    {"schema", Subject::schema},
    {"full schema", Subject::full_schema},
    {"keyspaces", Subject::keyspaces},
    {"keyspace", Subject::keyspace},
    {"only keyspace", Subject::only_keyspace},
    {"tables", Subject::tables},
    {"columnfamilies", Subject::tables},
    {"table", Subject::table},
    {"columnfamily", Subject::table},
    {"types", Subject::types},
    {"type", Subject::type},
    {"aliases", Subject::aliases},
    {"alias", Subject::alias},
    {"functions", Subject::functions},
    {"aggregates", Subject::functions},
};

Subject parse_describe_subject(ParseCursor& cursor) {
  if (cursor.is_at(".", 1)) return Subject::any_object;
  for (const auto& [syntax, subject] : kDescribeSubjects) {
    if (cursor.accept_syntax(syntax)) return subject;
  }
  if (cursor.is_at("index")) cursor.refuse_feature("secondary indexes");
  if (cursor.is_at("materialized view")) cursor.refuse_feature("materialized views");
  if ((cursor.is_at("function") || cursor.is_at("aggregate")) && cursor.is_at_identifier(1)) {
    cursor.refuse_feature("user-defined functions");
  }
  return Subject::any_object;
}

DescribeStatement parse_describe(ParseCursor& cursor) {
  DescribeStatement describe{.subject = parse_describe_subject(cursor)};
  switch (describe.subject) {
    case Subject::keyspace:
    case Subject::only_keyspace:
      if (cursor.is_at_identifier())
        describe.target.keyspace = decode_lexeme(cursor.consume_lexeme());
      break;
    case Subject::table:
    case Subject::type:
    case Subject::alias:
    case Subject::any_object:
      describe.target = cursor.expect_qualified_name("the name of an object");
      break;
    default:
      break;
  }
  describe.includes_internals = cursor.accept_syntax("with internals");
  return describe;
}

Statement parse_any_statement(ParseCursor& cursor) {
  if (auto statement = parse_data_statement(cursor)) return std::move(*statement);
  if (auto statement = parse_service_level_statement(cursor)) return std::move(*statement);
  if (auto statement = parse_role_statement(cursor)) return std::move(*statement);
  if (auto statement = parse_schema_statement(cursor)) return std::move(*statement);
  if (cursor.accept_syntax("use")) return UseStatement{cursor.expect_identifier("a keyspace name")};
  if (cursor.accept_syntax("describe") || cursor.accept_syntax("desc"))
    return parse_describe(cursor);
  cursor.fail_expecting(
      "SELECT, INSERT, UPDATE, DELETE, BEGIN, USE, CREATE, ALTER, DROP, TRUNCATE or DESCRIBE");
  return {};
}

}  // namespace

Result<ParsedStatement> parse_statement(std::string_view text,
                                        std::set<std::string>* column_names) {
  ASSIGN_OR_RETURN(std::vector<Lexeme> lexemes, split_lexemes(text));
  ParseCursor cursor(text, std::move(lexemes), column_names);
  Statement statement = parse_any_statement(cursor);
  while (cursor.accept_syntax(";")) continue;
  if (cursor.peek_lexeme().kind != LexemeKind::end)
    cursor.fail_expecting("the end of the statement");
  if (cursor.get_error()) return std::unexpected(std::move(*cursor.get_error()));
  return ParsedStatement{std::move(statement), cursor.get_marker_count()};
}

}  // namespace widecore::cql
