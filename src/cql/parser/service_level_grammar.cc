#include "cql/parser/grammar.h"
#include "cql/value/temporal.h"

namespace widecore::cql {
namespace {

using Kind = ServiceLevelChange::Kind;
using Subject = ListServiceLevelsStatement::Subject;
using namespace std::chrono_literals;

// Accepts `prefix` with SERVICE LEVEL or SERVICE_LEVEL. `suffix` is "s" for the plural.
bool accept_command(ParseCursor& cursor, std::string_view prefix, std::string_view suffix = {}) {
  return cursor.is_at(prefix) &&
         (cursor.accept_syntax(fmt::format("{} service level{}", prefix, suffix)) ||
          cursor.accept_syntax(fmt::format("{} service_level{}", prefix, suffix)));
}

std::string parse_level_name(ParseCursor& cursor) {
  return parse_access_name(cursor, "a service level name");
}

std::chrono::nanoseconds parse_timeout(ParseCursor& cursor) {
  if (cursor.accept_syntax("null")) return {};
  if (cursor.peek_lexeme().kind != LexemeKind::duration) {
    cursor.fail_expecting("a duration such as 500ms, or null");
    return {};
  }
  const std::string_view text = cursor.consume_lexeme().text;
  const DurationValue duration = parse_duration_value(text).value_or(DurationValue());
  const std::chrono::nanoseconds timeout(duration.nanoseconds);
  if (duration.months != 0 || duration.days != 0 || timeout < 1ms || timeout >= 24h) {
    cursor.fail_invalid(fmt::format("timeout={:.80} must be at least 1ms and less than 24h", text));
  }
  return timeout;
}

WorkloadType parse_workload_type(ParseCursor& cursor) {
  if (cursor.accept_syntax("null")) return WorkloadType::unspecified;
  if (cursor.peek_lexeme().kind != LexemeKind::string) {
    cursor.fail_expecting("'interactive', 'batch' or 'unspecified'");
    return {};
  }
  const std::string name = decode_lexeme(cursor.consume_lexeme());
  for (size_t index = 0; index < kWorkloadTypeNames.size(); ++index) {
    if (equals_ignoring_case(name, kWorkloadTypeNames[index]))
      return static_cast<WorkloadType>(index);
  }
  cursor.fail_invalid(
      fmt::format("workload_type='{:.80}' must be 'interactive', 'batch' or 'unspecified'", name));
  return {};
}

void parse_option(ParseCursor& cursor, ServiceLevelChange& change) {
  if ((change.timeout && cursor.is_at("timeout")) ||
      (change.workload_type && cursor.is_at("workload_type"))) {
    cursor.fail_syntax("the WITH clause repeats an option");
  } else if (cursor.accept_syntax("timeout =")) {
    change.timeout = parse_timeout(cursor);
  } else if (cursor.accept_syntax("workload_type =")) {
    change.workload_type = parse_workload_type(cursor);
  } else if (cursor.is_at("shares")) {
    cursor.refuse_feature("SHARES (use workload_type)");
  } else {
    cursor.fail_expecting("timeout = or workload_type =");
  }
}

ServiceLevelStatement parse_definition(ParseCursor& cursor, Kind kind) {
  ServiceLevelStatement statement{.change = {.kind = kind}};
  statement.is_conditional =
      cursor.accept_syntax(kind == Kind::create ? "if not exists" : "if exists");
  statement.change.name = parse_level_name(cursor);
  if (kind == Kind::drop || (kind == Kind::create && !cursor.is_at("with"))) return statement;
  cursor.expect_syntax("with");
  do {
    parse_option(cursor, statement.change);
  } while (cursor.accept_syntax("and"));
  return statement;
}

ServiceLevelStatement parse_attachment(ParseCursor& cursor, Kind kind) {
  ServiceLevelStatement statement{.change = {.kind = kind}};
  if (kind == Kind::attach) statement.change.name = parse_level_name(cursor);
  cursor.expect_syntax(kind == Kind::attach ? "to" : "from");
  statement.change.role = parse_access_name(cursor);
  return statement;
}

ListServiceLevelsStatement parse_role_listing(ParseCursor& cursor, Subject subject) {
  cursor.expect_syntax("of");
  return {subject, parse_access_name(cursor)};
}

}  // namespace

std::optional<Statement> parse_service_level_statement(ParseCursor& cursor) {
  if (accept_command(cursor, "create")) return parse_definition(cursor, Kind::create);
  if (accept_command(cursor, "alter")) return parse_definition(cursor, Kind::alter);
  if (accept_command(cursor, "drop")) return parse_definition(cursor, Kind::drop);
  if (accept_command(cursor, "attach")) return parse_attachment(cursor, Kind::attach);
  if (accept_command(cursor, "detach")) return parse_attachment(cursor, Kind::detach);
  if (accept_command(cursor, "list")) {
    return ListServiceLevelsStatement{Subject::levels, parse_level_name(cursor)};
  }
  if (accept_command(cursor, "list all", "s")) return ListServiceLevelsStatement{Subject::levels};
  if (accept_command(cursor, "list all attached", "s")) {
    return ListServiceLevelsStatement{Subject::attachments};
  }
  if (accept_command(cursor, "list attached"))
    return parse_role_listing(cursor, Subject::attachments);
  if (accept_command(cursor, "list effective")) {
    return parse_role_listing(cursor, Subject::effective_options);
  }
  return std::nullopt;
}

}  // namespace widecore::cql
