#include <set>

#include "cql/parser/grammar.h"

namespace widecore::cql {
namespace {

// Keyed by the syntax that follows CREATE, ALTER or DROP.
constexpr std::pair<std::string_view, std::string_view> kUnsupportedObjects[] = {
    {"index", "secondary indexes"},
    {"custom index", "secondary indexes"},
    {"materialized view", "materialized views"},
    {"function", "user-defined functions"},
    {"or replace", "user-defined functions"},
    {"aggregate", "user-defined functions (aggregates)"},
    {"trigger", "triggers"},
    {"user", "USER statements (use ROLE)"},
};

enum class ObjectKind : uint8_t { keyspace, table, type, alias };

bool accept_table_keyword(ParseCursor& cursor) {
  return cursor.accept_syntax("table") || cursor.accept_syntax("columnfamily");
}

ObjectKind parse_object_kind(ParseCursor& cursor) {
  if (cursor.accept_syntax("keyspace") || cursor.accept_syntax("schema"))
    return ObjectKind::keyspace;
  if (accept_table_keyword(cursor)) return ObjectKind::table;
  if (cursor.accept_syntax("type")) return ObjectKind::type;
  if (cursor.accept_syntax("alias")) return ObjectKind::alias;
  for (const auto& [syntax, feature] : kUnsupportedObjects) {
    if (cursor.is_at(syntax)) cursor.refuse_feature(feature);
  }
  cursor.fail_expecting("KEYSPACE, TABLE, TYPE or ALIAS");
  return {};
}

// Parses an optional IF followed by `condition`.
bool accept_condition(ParseCursor& cursor, std::string_view condition) {
  if (!cursor.accept_syntax("if")) return false;
  cursor.expect_syntax(condition);
  return true;
}

QualifiedName parse_object_name(ParseCursor& cursor, ObjectKind kind) {
  if (kind == ObjectKind::keyspace)
    return {.keyspace = cursor.expect_identifier("a keyspace name")};
  if (kind == ObjectKind::alias) return cursor.expect_qualified_name("an alias name");
  return cursor.expect_qualified_name(kind == ObjectKind::table ? "a table name" : "a type name");
}

std::string parse_option_constant(ParseCursor& cursor) {
  const LexemeKind kind = cursor.peek_lexeme().kind;
  if (kind == LexemeKind::end || kind == LexemeKind::symbol || kind == LexemeKind::quoted_name) {
    cursor.fail_expecting("a constant");
    return {};
  }
  const Lexeme& lexeme = cursor.consume_lexeme();
  const bool is_encoded = kind == LexemeKind::word || kind == LexemeKind::string;
  return is_encoded ? decode_lexeme(lexeme) : std::string(lexeme.text);
}

OptionValue parse_option_value(ParseCursor& cursor) {
  if (!cursor.accept_syntax("{")) return parse_option_constant(cursor);
  NameMap<std::string> entries;
  if (cursor.accept_syntax("}")) return entries;
  do {
    std::string key = parse_option_constant(cursor);
    if (entries.contains(key)) {
      cursor.fail_syntax(fmt::format("key '{:.80}' is repeated in an option map", key));
    }
    cursor.expect_syntax(":");
    entries[std::move(key)] = parse_option_constant(cursor);
  } while (cursor.accept_syntax(","));
  cursor.expect_syntax("}");
  return entries;
}

void parse_option(ParseCursor& cursor, NameMap<OptionValue>& options) {
  if (cursor.is_at("compact storage")) cursor.refuse_feature("COMPACT STORAGE");
  std::string name = cursor.expect_identifier("an option name");
  if (options.contains(name)) cursor.fail_syntax(fmt::format("option {} is repeated", name));
  cursor.expect_syntax("=");
  options[std::move(name)] = parse_option_value(cursor);
}

NameMap<OptionValue> parse_with_clause(ParseCursor& cursor) {
  NameMap<OptionValue> options;
  cursor.expect_syntax("with");
  do {
    parse_option(cursor, options);
  } while (cursor.accept_syntax("and"));
  return options;
}

ColumnDefinition parse_field_definition(ParseCursor& cursor) {
  return {.name = cursor.expect_identifier("a field name"), .type = parse_type(cursor)};
}

ColumnDefinition parse_column_definition(ParseCursor& cursor) {
  ColumnDefinition column{.name = parse_column_name(cursor),
                          .type = parse_type(cursor),
                          .is_static = cursor.accept_syntax("static")};
  if (cursor.is_at("masked")) cursor.refuse_feature("data masking");
  return column;
}

// Parses the parenthesized list that follows PRIMARY KEY.
void parse_primary_key(ParseCursor& cursor, CreateTable& table) {
  cursor.expect_syntax("(");
  if (cursor.accept_syntax("(")) {
    table.partition_key = cursor.parse_list(parse_column_name);
    cursor.expect_syntax(")");
  } else {
    table.partition_key = {parse_column_name(cursor)};
  }
  if (cursor.accept_syntax(",")) table.clustering_key = cursor.parse_list(parse_column_name);
  cursor.expect_syntax(")");
}

void parse_table_element(ParseCursor& cursor, CreateTable& table) {
  const bool is_column = !cursor.is_at("primary");
  if (is_column) table.columns.push_back(parse_column_definition(cursor));
  if (!cursor.accept_syntax("primary")) return;
  cursor.expect_syntax("key");
  if (!table.partition_key.empty())
    cursor.fail_invalid("a table must have exactly one PRIMARY KEY");
  if (is_column) {
    table.partition_key = {table.columns.back().name};
  } else {
    parse_primary_key(cursor, table);
  }
}

CreateTable parse_create_table(ParseCursor& cursor, QualifiedName target) {
  CreateTable table{.target = std::move(target)};
  cursor.expect_syntax("(");
  do {
    parse_table_element(cursor, table);
  } while (cursor.accept_syntax(",") && !cursor.is_at(")"));
  cursor.expect_syntax(")");
  if (!cursor.accept_syntax("with")) return table;
  do {
    if (cursor.accept_syntax("clustering order")) {
      if (!table.clustering_order.empty()) cursor.fail_syntax("CLUSTERING ORDER is repeated");
      cursor.expect_syntax("by (");
      table.clustering_order = cursor.parse_list(parse_column_order);
      cursor.expect_syntax(")");
    } else {
      parse_option(cursor, table.options);
    }
  } while (cursor.accept_syntax("and"));
  return table;
}

CreateType parse_create_type(ParseCursor& cursor, QualifiedName target) {
  CreateType type{.target = std::move(target)};
  cursor.expect_syntax("(");
  do {
    type.fields.push_back(parse_field_definition(cursor));
  } while (cursor.accept_syntax(",") && !cursor.is_at(")"));
  cursor.expect_syntax(")");
  return type;
}

Rename parse_rename(ParseCursor& cursor) {
  Rename rename{.old_name = cursor.expect_identifier("the old name")};
  cursor.expect_syntax("to");
  rename.new_name = cursor.expect_identifier("the new name");
  return rename;
}

// Parses a comma-separated list that may be in parentheses.
template <typename ParseItem>
auto parse_item_group(ParseCursor& cursor, ParseItem parse_item) {
  const bool has_parentheses = cursor.accept_syntax("(");
  auto items = cursor.parse_list(parse_item);
  if (has_parentheses) cursor.expect_syntax(")");
  return items;
}

// With IF [NOT] EXISTS, the second occurrence of a name would otherwise be skipped.
template <typename Item>
void check_names_are_distinct(ParseCursor& cursor, const std::vector<Item>& items,
                              std::string Item::* name) {
  std::set<std::string_view> names;
  for (const Item& item : items) {
    if (names.insert(item.*name).second) continue;
    return cursor.fail_invalid(fmt::format("the statement names {:.80} twice", item.*name));
  }
}

std::vector<Rename> parse_renames(ParseCursor& cursor) {
  std::vector<Rename> renames = cursor.parse_list(parse_rename, "and");
  check_names_are_distinct(cursor, renames, &Rename::old_name);
  return renames;
}

AlterTable parse_alter_table(ParseCursor& cursor, QualifiedName target) {
  AlterTable change{.target = std::move(target)};
  if (cursor.accept_syntax("add")) {
    change.is_conditional = accept_condition(cursor, "not exists");
    change.added_columns = parse_item_group(cursor, parse_column_definition);
    check_names_are_distinct(cursor, change.added_columns, &ColumnDefinition::name);
  } else if (cursor.accept_syntax("drop")) {
    if (cursor.is_at("compact storage")) cursor.refuse_feature("COMPACT STORAGE");
    change.is_conditional = accept_condition(cursor, "exists");
    change.dropped_columns = parse_item_group(cursor, parse_column_name);
    if (cursor.is_at("using timestamp")) {
      cursor.refuse_feature("DROP with USING TIMESTAMP (omit it to drop all values of the column)");
    }
  } else if (cursor.accept_syntax("rename")) {
    change.is_conditional = accept_condition(cursor, "exists");
    change.renamed_columns = parse_renames(cursor);
  } else if (cursor.is_at("with")) {
    change.options = parse_with_clause(cursor);
  } else {
    if (cursor.is_at("alter")) cursor.refuse_feature("changing the type or the mask of a column");
    cursor.fail_expecting("ADD, DROP, RENAME or WITH");
  }
  return change;
}

AlterType parse_alter_type(ParseCursor& cursor, QualifiedName target) {
  AlterType change{.target = std::move(target)};
  if (cursor.accept_syntax("add")) {
    change.is_conditional = accept_condition(cursor, "not exists");
    change.added_fields = {parse_field_definition(cursor)};
  } else if (cursor.accept_syntax("rename")) {
    change.is_conditional = accept_condition(cursor, "exists");
    change.renamed_fields = parse_renames(cursor);
  } else {
    if (cursor.is_at("alter")) cursor.refuse_feature("changing the type of a field");
    cursor.fail_expecting("ADD or RENAME");
  }
  return change;
}

// Parses FOR table [ALSO WRITE table, ...].
std::vector<QualifiedName> parse_alias_tables(ParseCursor& cursor) {
  cursor.expect_syntax("for");
  std::vector<QualifiedName> tables = {parse_object_name(cursor, ObjectKind::table)};
  if (!cursor.accept_syntax("also")) return tables;
  cursor.expect_syntax("write");
  do {
    tables.push_back(parse_object_name(cursor, ObjectKind::table));
  } while (cursor.accept_syntax(","));
  return tables;
}

// The words after CREATE, ALTER or DROP, through the object's name.
struct StatementHead {
  ObjectKind kind;
  bool is_conditional;
  QualifiedName target;
};

StatementHead parse_statement_head(ParseCursor& cursor, std::string_view condition) {
  const ObjectKind kind = parse_object_kind(cursor);
  return {kind, accept_condition(cursor, condition), parse_object_name(cursor, kind)};
}

SchemaStatement parse_create(ParseCursor& cursor) {
  auto [kind, is_conditional, target] = parse_statement_head(cursor, "not exists");
  if (kind == ObjectKind::table) return {parse_create_table(cursor, target), is_conditional};
  if (kind == ObjectKind::type) return {parse_create_type(cursor, target), is_conditional};
  if (kind == ObjectKind::alias) {
    return {CreateAlias{target, parse_alias_tables(cursor)}, is_conditional};
  }
  return {CreateKeyspace{target.keyspace}, is_conditional, parse_with_clause(cursor)};
}

SchemaStatement parse_alter(ParseCursor& cursor) {
  auto [kind, is_conditional, target] = parse_statement_head(cursor, "exists");
  if (kind == ObjectKind::table) return {parse_alter_table(cursor, target), is_conditional};
  if (kind == ObjectKind::type) return {parse_alter_type(cursor, target), is_conditional};
  if (kind == ObjectKind::alias) {
    return {AlterAlias{target, parse_alias_tables(cursor)}, is_conditional};
  }
  return {AlterKeyspace{target.keyspace}, is_conditional, parse_with_clause(cursor)};
}

SchemaStatement parse_drop(ParseCursor& cursor) {
  auto [kind, is_conditional, target] = parse_statement_head(cursor, "exists");
  if (kind == ObjectKind::table) return {DropTable{target}, is_conditional};
  if (kind == ObjectKind::type) return {DropType{target}, is_conditional};
  if (kind == ObjectKind::alias) return {DropAlias{target}, is_conditional};
  return {DropKeyspace{target.keyspace}, is_conditional};
}

SchemaStatement parse_truncate(ParseCursor& cursor) {
  accept_table_keyword(cursor);
  TruncateTable change{parse_object_name(cursor, ObjectKind::table)};
  if (cursor.is_at("using timeout")) cursor.refuse_feature("TRUNCATE with USING TIMEOUT");
  return {std::move(change)};
}

}  // namespace

std::optional<SchemaStatement> parse_schema_statement(ParseCursor& cursor) {
  if (cursor.accept_syntax("create")) return parse_create(cursor);
  if (cursor.accept_syntax("alter")) return parse_alter(cursor);
  if (cursor.accept_syntax("drop")) return parse_drop(cursor);
  if (cursor.accept_syntax("truncate")) return parse_truncate(cursor);
  return std::nullopt;
}

}  // namespace widecore::cql
