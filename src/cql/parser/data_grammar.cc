#include <set>

#include "cql/parser/grammar.h"

namespace widecore::cql {
namespace {

constexpr std::pair<std::string_view, RelationOperator> kOperators[] = {
    {"=", RelationOperator::equal},
    {"!=", RelationOperator::not_equal},
    {"<", RelationOperator::less},
    {"<=", RelationOperator::less_equal},
    {">", RelationOperator::greater},
    {">=", RelationOperator::greater_equal},
    {"in", RelationOperator::in},
    {"contains key", RelationOperator::contains_key},
    {"contains", RelationOperator::contains},
};

QualifiedName parse_table_name(ParseCursor& cursor) {
  return cursor.expect_qualified_name("a table name");
}

Expression parse_integer_or_marker(ParseCursor& cursor) {
  return parse_constant_or_marker(cursor, ExpressionKind::integer, "an integer or a bind marker");
}

Expression parse_relation_left_side(ParseCursor& cursor) {
  Expression left;
  if (cursor.accept_syntax("token (")) {
    left = {.kind = ExpressionKind::function_call, .text = "token"};
  } else if (cursor.accept_syntax("(")) {
    left.kind = ExpressionKind::tuple;
  } else {
    if (cursor.is_at("expr (")) cursor.refuse_feature("secondary indexes (custom expressions)");
    if (cursor.is_at(".", 1)) cursor.fail_syntax("a relation cannot restrict a field of a column");
    return parse_column_target(cursor);
  }
  left.operands = cursor.parse_list(parse_column);
  cursor.expect_syntax(")");
  return left;
}

RelationOperator parse_operator(ParseCursor& cursor) {
  for (const auto& [syntax, relation_operator] : kOperators) {
    if (cursor.accept_syntax(syntax)) return relation_operator;
  }
  if (cursor.is_at("like")) cursor.refuse_feature("secondary indexes (LIKE)");
  if (cursor.is_at("is not null")) cursor.refuse_feature("materialized views (IS NOT NULL)");
  cursor.fail_expecting("a comparison operator");
  return {};
}

Expression parse_in_candidates(ParseCursor& cursor) {
  if (cursor.is_at("?") || cursor.is_at(":")) return parse_term(cursor);
  Expression candidates{.kind = ExpressionKind::list};
  cursor.expect_syntax("(");
  if (!cursor.is_at(")")) candidates.operands = cursor.parse_list(parse_term);
  cursor.expect_syntax(")");
  return candidates;
}

Relation parse_relation(ParseCursor& cursor) {
  // Parentheses enclose the whole relation unless they open a tuple of columns.
  size_t parenthesis_count = 0;
  for (; cursor.is_at("(") && !cursor.is_at(",", 2) && !cursor.is_at(")", 2); ++parenthesis_count) {
    cursor.consume_lexeme();
  }
  Relation relation{.left = parse_relation_left_side(cursor), .op = parse_operator(cursor)};
  relation.right =
      relation.op == RelationOperator::in ? parse_in_candidates(cursor) : parse_term(cursor);
  for (; parenthesis_count > 0 && !cursor.get_error(); --parenthesis_count)
    cursor.expect_syntax(")");
  return relation;
}

std::vector<Relation> parse_where_clause(ParseCursor& cursor) {
  cursor.expect_syntax("where");
  return cursor.parse_list(parse_relation, "and");
}

struct UsingOptions {
  bool allows_ttl;
  bool allows_timestamp;
  std::string_view description;
};
constexpr UsingOptions kWriteOptions = {true, true, "TTL, TIMESTAMP or TIMEOUT"};
constexpr UsingOptions kDeleteOptions = {false, true, "TIMESTAMP or TIMEOUT"};
constexpr UsingOptions kSelectOptions = {false, false, "TIMEOUT"};

UsingClause parse_using_clause(ParseCursor& cursor, const UsingOptions& options) {
  UsingClause clause;
  if (!cursor.accept_syntax("using")) return clause;
  const auto accept_option = [&](std::string_view keyword, const std::optional<Expression>& value) {
    // A repeated option would leave the first one's bind marker out of the tree.
    if (value && cursor.is_at(keyword)) cursor.fail_syntax("the USING clause repeats an option");
    return cursor.accept_syntax(keyword);
  };
  do {
    if (options.allows_ttl && accept_option("ttl", clause.ttl)) {
      clause.ttl = parse_integer_or_marker(cursor);
    } else if (options.allows_timestamp && accept_option("timestamp", clause.timestamp)) {
      clause.timestamp = parse_integer_or_marker(cursor);
    } else if (accept_option("timeout", clause.timeout)) {
      clause.timeout =
          parse_constant_or_marker(cursor, ExpressionKind::duration, "a duration such as 500ms");
    } else {
      cursor.fail_expecting(options.description);
    }
  } while (cursor.accept_syntax("and"));
  return clause;
}

void refuse_conditions(ParseCursor& cursor) {
  if (cursor.is_at("if")) cursor.refuse_feature("lightweight transactions (IF conditions)");
}

// JSON and DISTINCT are also valid column names.
bool accept_select_modifier(ParseCursor& cursor, std::string_view keyword) {
  for (const std::string_view follower : {"from", ",", "as", ".", "["}) {
    if (cursor.is_at(follower, 1)) return false;
  }
  return cursor.accept_syntax(keyword);
}

Selector parse_selector(ParseCursor& cursor) {
  Selector selector{.expression = parse_selector_expression(cursor)};
  if (cursor.accept_syntax("as")) selector.alias = cursor.expect_identifier("an alias");
  return selector;
}

// Consumes `first_keyword`, if it is next, and then requires `remainder`.
bool accept_clause(ParseCursor& cursor, std::string_view first_keyword,
                   std::string_view remainder) {
  if (!cursor.accept_syntax(first_keyword)) return false;
  cursor.expect_syntax(remainder);
  return true;
}

SelectStatement parse_select(ParseCursor& cursor) {
  SelectStatement select;
  select.is_json = accept_select_modifier(cursor, "json");
  select.is_distinct = accept_select_modifier(cursor, "distinct");
  if (!cursor.accept_syntax("*")) select.selectors = cursor.parse_list(parse_selector);
  cursor.expect_syntax("from");
  select.table = parse_table_name(cursor);
  if (cursor.is_at("where")) select.where = parse_where_clause(cursor);
  if (accept_clause(cursor, "group", "by")) {
    select.group_by = cursor.parse_list(parse_column_name);
    if (cursor.is_at("(")) cursor.refuse_feature("functions in GROUP BY");
  }
  if (accept_clause(cursor, "order", "by")) {
    select.order_by = cursor.parse_list(parse_column_order);
    if (cursor.is_at("ann of")) cursor.refuse_feature("vector search (ANN OF)");
  }
  if (accept_clause(cursor, "per", "partition limit")) {
    select.per_partition_limit = parse_integer_or_marker(cursor);
  }
  if (cursor.accept_syntax("limit")) select.limit = parse_integer_or_marker(cursor);
  select.allows_filtering =
      !cursor.is_at("allow partial") && accept_clause(cursor, "allow", "filtering");
  select.bypasses_cache = accept_clause(cursor, "bypass", "cache");
  select.using_clause = parse_using_clause(cursor, kSelectOptions);
  select.allows_partial_results = accept_clause(cursor, "allow", "partial results");
  return select;
}

InsertStatement parse_insert(ParseCursor& cursor) {
  cursor.expect_syntax("into");
  InsertStatement insert{.table = parse_table_name(cursor)};
  if (cursor.accept_syntax("json")) {
    insert.json = parse_constant_or_marker(cursor, ExpressionKind::string, "a JSON string");
    if (!cursor.accept_syntax("default null")) {
      insert.is_default_unset = accept_clause(cursor, "default", "unset");
    }
  } else {
    cursor.expect_syntax("(");
    insert.columns = cursor.parse_list(parse_column_name);
    cursor.expect_syntax(") values (");
    insert.values = cursor.parse_list(parse_term);
    cursor.expect_syntax(")");
    if (insert.columns.size() != insert.values.size()) {
      cursor.fail_invalid(fmt::format("INSERT has {} column names but {} values",
                                      insert.columns.size(), insert.values.size()));
    }
  }
  refuse_conditions(cursor);
  insert.using_clause = parse_using_clause(cursor, kWriteOptions);
  return insert;
}

Assignment parse_assignment(ParseCursor& cursor) {
  Assignment assignment{.target = parse_column_target(cursor)};
  const bool is_column = assignment.target.kind == ExpressionKind::column;
  const bool is_addition = cursor.is_at("+=");
  if (is_column && (is_addition || cursor.is_at("-="))) {
    cursor.consume_lexeme();
    assignment.value =
        make_binary_expression(is_addition ? ExpressionKind::add : ExpressionKind::subtract,
                               assignment.target, parse_term(cursor));
    return assignment;
  }
  cursor.expect_syntax("=");
  assignment.value = is_column ? parse_assigned_value(cursor) : parse_term(cursor);
  if (assignment.value.kind != ExpressionKind::add &&
      assignment.value.kind != ExpressionKind::subtract) {
    return assignment;
  }
  for (const Expression& operand : assignment.value.operands) {
    if (operand.kind == ExpressionKind::column && operand.text != assignment.target.text) {
      cursor.fail_invalid(fmt::format("the assignment to column {} refers to another column, {}",
                                      assignment.target.text, operand.text));
    }
  }
  return assignment;
}

// A column that is assigned as a whole cannot be changed in any other way, and a field has one
// value.
void check_assignments_are_compatible(ParseCursor& cursor,
                                      std::span<const Assignment> assignments) {
  std::map<std::string_view, bool> is_whole_by_column;
  std::set<std::pair<std::string_view, std::string_view>> assigned_fields;
  for (const auto& [target, value] : assignments) {
    const bool is_column = target.kind == ExpressionKind::column;
    const bool is_whole = is_column && value.kind < ExpressionKind::add;
    const auto [entry, is_new] =
        is_whole_by_column.emplace((is_column ? target : target.operands[0]).text, is_whole);
    const bool repeats_field = target.kind == ExpressionKind::field &&
                               !assigned_fields.emplace(entry->first, target.text).second;
    if (repeats_field || (!is_new && (is_whole || entry->second))) {
      cursor.fail_syntax(fmt::format("column {} is set in incompatible ways", entry->first));
    }
  }
}

UpdateStatement parse_update(ParseCursor& cursor) {
  UpdateStatement update{.table = parse_table_name(cursor),
                         .using_clause = parse_using_clause(cursor, kWriteOptions)};
  cursor.expect_syntax("set");
  update.assignments = cursor.parse_list(parse_assignment);
  check_assignments_are_compatible(cursor, update.assignments);
  update.where = parse_where_clause(cursor);
  refuse_conditions(cursor);
  return update;
}

DeleteStatement parse_delete(ParseCursor& cursor) {
  DeleteStatement deletion;
  if (!cursor.is_at("from")) deletion.targets = cursor.parse_list(parse_column_target);
  cursor.expect_syntax("from");
  deletion.table = parse_table_name(cursor);
  deletion.using_clause = parse_using_clause(cursor, kDeleteOptions);
  deletion.where = parse_where_clause(cursor);
  refuse_conditions(cursor);
  return deletion;
}

template <typename Variant>
std::optional<Variant> accept_modification(ParseCursor& cursor) {
  if (cursor.accept_syntax("insert")) return parse_insert(cursor);
  if (cursor.accept_syntax("update")) return parse_update(cursor);
  if (cursor.accept_syntax("delete")) return parse_delete(cursor);
  return std::nullopt;
}

BatchStatement parse_batch(ParseCursor& cursor) {
  const bool is_counter = cursor.accept_syntax("counter");
  BatchStatement batch{.is_logged = !is_counter && !cursor.accept_syntax("unlogged"),
                       .is_counter = is_counter};
  cursor.expect_syntax("batch");
  batch.using_clause = parse_using_clause(cursor, kWriteOptions);
  while (auto statement = accept_modification<ModificationStatement>(cursor)) {
    batch.statements.push_back(std::move(*statement));
    cursor.accept_syntax(";");
  }
  if (!accept_clause(cursor, "apply", "batch")) {
    cursor.fail_expecting("INSERT, UPDATE, DELETE or APPLY BATCH");
  }
  return batch;
}

}  // namespace

ColumnOrder parse_column_order(ParseCursor& cursor) {
  ColumnOrder order{.column = parse_column_name(cursor)};
  if (!cursor.accept_syntax("asc")) order.is_descending = cursor.accept_syntax("desc");
  return order;
}

std::optional<Statement> parse_data_statement(ParseCursor& cursor) {
  if (cursor.accept_syntax("select")) return parse_select(cursor);
  if (cursor.accept_syntax("begin")) return parse_batch(cursor);
  return accept_modification<Statement>(cursor);
}

}  // namespace widecore::cql
