#include "cql/parser/grammar.h"

namespace widecore::cql {
namespace {

using Kind = RoleChange::Kind;

bool parse_boolean(ParseCursor& cursor) {
  if (cursor.accept_syntax("true")) return true;
  cursor.expect_syntax("false");
  return false;
}

void parse_role_option(ParseCursor& cursor, RoleStatement& statement) {
  if ((statement.change.can_login && cursor.is_at("login")) ||
      (statement.change.is_superuser && cursor.is_at("superuser")) ||
      (statement.password && cursor.is_at("password"))) {
    cursor.fail_syntax("the WITH clause repeats an option");
  } else if (cursor.accept_syntax("login =")) {
    statement.change.can_login = parse_boolean(cursor);
  } else if (cursor.accept_syntax("superuser =")) {
    statement.change.is_superuser = parse_boolean(cursor);
  } else if (!cursor.accept_syntax("password =")) {
    cursor.fail_syntax("expected PASSWORD =, LOGIN = or SUPERUSER =");
  } else if (cursor.peek_lexeme().kind == LexemeKind::string) {
    statement.password = decode_lexeme(cursor.consume_lexeme());
  } else {
    // Unlike fail_expecting(), this does not quote the input.
    cursor.fail_syntax("expected a password in single quotes");
  }
}

RoleStatement parse_role_definition(ParseCursor& cursor, Kind kind) {
  RoleStatement statement{.change = {.kind = kind}};
  statement.is_conditional =
      cursor.accept_syntax(kind == Kind::create ? "if not exists" : "if exists");
  statement.change.role = parse_access_name(cursor);
  if (kind != Kind::drop && cursor.accept_syntax("with")) {
    do {
      parse_role_option(cursor, statement);
    } while (cursor.accept_syntax("and"));
  }
  return statement;
}

PermissionSet parse_permission(ParseCursor& cursor) {
  constexpr std::string_view kKeywords[] = {"create", "alter", "drop", "select", "modify"};
  PermissionSet permissions = cursor.accept_syntax("all") ? kAllPermissions : 0;
  for (size_t index = 0; permissions == 0 && index < std::size(kKeywords); ++index) {
    if (cursor.accept_syntax(kKeywords[index])) permissions = 1 << index;
  }
  if (permissions == 0) {
    if (cursor.is_at("to", 1) || cursor.is_at("from", 1)) cursor.refuse_feature("nested roles");
    cursor.fail_expecting("ALL, CREATE, ALTER, DROP, SELECT or MODIFY");
  }
  if (!cursor.accept_syntax("permission")) cursor.accept_syntax("permissions");
  return permissions;
}

RoleStatement parse_permission_change(ParseCursor& cursor, Kind kind) {
  RoleStatement statement{.change = {.kind = kind}};
  Grant& grant = statement.change.grant;
  for (const PermissionSet permissions : cursor.parse_list(parse_permission)) {
    grant.permissions |= permissions;
  }
  cursor.expect_syntax("on");
  if (cursor.accept_syntax("keyspace")) {
    grant.keyspace = cursor.expect_identifier("a keyspace name");
  } else if (!cursor.accept_syntax("all keyspaces")) {
    cursor.accept_syntax("table");
    QualifiedName table = cursor.expect_qualified_name("a table name");
    grant.keyspace = std::move(table.keyspace);
    grant.table = std::move(table.name);
  }
  cursor.expect_syntax(kind == Kind::grant ? "to" : "from");
  statement.change.role = parse_access_name(cursor);
  return statement;
}

ListStatement parse_list_statement(ParseCursor& cursor) {
  ListStatement statement;
  if (cursor.accept_syntax("users")) cursor.refuse_feature("LIST USERS (use LIST ROLES)");
  if (!cursor.accept_syntax("roles")) statement.permissions = parse_permission(cursor);
  if (cursor.accept_syntax("of")) statement.role = parse_access_name(cursor);
  return statement;
}

}  // namespace

std::string parse_access_name(ParseCursor& cursor, std::string_view description) {
  if (cursor.peek_lexeme().kind == LexemeKind::string)
    return decode_lexeme(cursor.consume_lexeme());
  return cursor.expect_identifier(description);
}

std::optional<Statement> parse_role_statement(ParseCursor& cursor) {
  if (cursor.accept_syntax("create role")) return parse_role_definition(cursor, Kind::create);
  if (cursor.accept_syntax("alter role")) return parse_role_definition(cursor, Kind::alter);
  if (cursor.accept_syntax("drop role")) return parse_role_definition(cursor, Kind::drop);
  if (cursor.accept_syntax("grant")) return parse_permission_change(cursor, Kind::grant);
  if (cursor.accept_syntax("revoke")) return parse_permission_change(cursor, Kind::revoke);
  if (cursor.accept_syntax("list")) return parse_list_statement(cursor);
  return std::nullopt;
}

}  // namespace widecore::cql
