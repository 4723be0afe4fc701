#include "cql/parser/grammar.h"

namespace widecore::cql {
namespace {

struct ExpressionContext {
  bool allows_columns = false;
  int depth = 1;

  ExpressionContext make_nested() const { return {allows_columns, depth + 1}; }
};

Expression parse_expression(ParseCursor& cursor, ExpressionContext context);
Expression parse_factor(ParseCursor& cursor, ExpressionContext context);

CqlType parse_nested_type(ParseCursor& cursor, int depth);

std::vector<CqlType> parse_type_parameters(ParseCursor& cursor, int depth, size_t min_count,
                                           size_t max_count) {
  std::vector<CqlType> parameters;
  parameters.push_back(parse_nested_type(cursor, depth + 1));
  while (parameters.size() < min_count || (parameters.size() < max_count && cursor.is_at(","))) {
    cursor.expect_syntax(",");
    parameters.push_back(parse_nested_type(cursor, depth + 1));
  }
  cursor.expect_syntax(">");
  return parameters;
}

// resolve_type() checks the element type and the dimension.
CqlType parse_vector_type(ParseCursor& cursor, int depth) {
  CqlType type = make_vector_type(parse_nested_type(cursor, depth + 1), 0);
  cursor.expect_syntax(",");
  if (cursor.peek_lexeme().kind != LexemeKind::integer) cursor.fail_expecting("a dimension");
  type.name = cursor.consume_lexeme().text;
  cursor.expect_syntax(">");
  return type;
}

CqlType parse_nested_type(ParseCursor& cursor, int depth) {
  if (!cursor.check_depth(depth)) return {};
  const auto parse_parameterized_type = [&](TypeKind kind, size_t min_count, size_t max_count) {
    return CqlType{.kind = kind,
                   .parameters = parse_type_parameters(cursor, depth, min_count, max_count)};
  };
  if (cursor.accept_syntax("list <")) return parse_parameterized_type(TypeKind::list, 1, 1);
  if (cursor.accept_syntax("set <")) return parse_parameterized_type(TypeKind::set, 1, 1);
  if (cursor.accept_syntax("map <")) return parse_parameterized_type(TypeKind::map, 2, 2);
  if (cursor.accept_syntax("tuple <"))
    return parse_parameterized_type(TypeKind::tuple, 1, SIZE_MAX);
  if (cursor.accept_syntax("frozen <")) {
    CqlType type = std::move(parse_type_parameters(cursor, depth, 1, 1)[0]);
    if (type.is_native()) {
      cursor.fail_invalid("frozen<> is only allowed on collections, tuples and user-defined types");
    }
    type.is_frozen = true;
    return type;
  }
  if (cursor.accept_syntax("vector <")) return parse_vector_type(cursor, depth);
  if (cursor.peek_lexeme().kind == LexemeKind::string) cursor.refuse_feature("custom types");
  if (cursor.peek_lexeme().kind == LexemeKind::word && !cursor.is_at(".", 1)) {
    if (const auto kind = find_native_type(decode_lexeme(cursor.peek_lexeme()))) {
      cursor.consume_lexeme();
      return {.kind = *kind};
    }
  }
  auto [keyspace, name] = cursor.expect_qualified_name("a type");
  return {.kind = TypeKind::user_type, .keyspace = std::move(keyspace), .name = std::move(name)};
}

std::optional<Expression> accept_bind_marker(ParseCursor& cursor) {
  const bool is_named = cursor.accept_syntax(":");
  if (!is_named && !cursor.accept_syntax("?")) return std::nullopt;
  return Expression{.kind = ExpressionKind::bind_marker,
                    .marker_index = cursor.allocate_marker_index(),
                    .text = is_named ? cursor.expect_identifier("a marker name") : ""};
}

struct KeywordConstant {
  std::string_view syntax;
  ExpressionKind kind;
  std::string_view text;
};

constexpr KeywordConstant kKeywordConstants[] = {
    {"null", ExpressionKind::null, ""},
    {"true", ExpressionKind::boolean, "true"},
    {"false", ExpressionKind::boolean, "false"},
    {"nan", ExpressionKind::floating, "NaN"},
    {"- nan", ExpressionKind::floating, "NaN"},
    {"infinity", ExpressionKind::floating, "Infinity"},
    {"- infinity", ExpressionKind::floating, "-Infinity"},
};

std::optional<Expression> accept_constant(ParseCursor& cursor) {
  const auto consume_as = [&](ExpressionKind kind, size_t prefix_size = 0) {
    return Expression{.kind = kind,
                      .text = std::string(cursor.consume_lexeme().text.substr(prefix_size))};
  };
  switch (cursor.peek_lexeme().kind) {
    case LexemeKind::string:
      return Expression{.kind = ExpressionKind::string,
                        .text = decode_lexeme(cursor.consume_lexeme())};
    case LexemeKind::integer:
      return consume_as(ExpressionKind::integer);
    case LexemeKind::floating:
      return consume_as(ExpressionKind::floating);
    case LexemeKind::uuid:
      return consume_as(ExpressionKind::uuid);
    case LexemeKind::blob:
      return consume_as(ExpressionKind::blob, 2);
    case LexemeKind::duration:
      return consume_as(ExpressionKind::duration);
    default:
      break;
  }
  for (const auto& [syntax, kind, text] : kKeywordConstants) {
    if (cursor.accept_syntax(syntax)) return Expression{.kind = kind, .text = std::string(text)};
  }
  return std::nullopt;
}

// A duration such as P1D is also a valid identifier, so it is recognized only in terms.
std::optional<Expression> accept_iso_duration(ParseCursor& cursor) {
  const bool is_negative = cursor.is_at("-");
  if (!is_iso_duration(cursor.peek_lexeme(is_negative ? 1 : 0).text)) return std::nullopt;
  cursor.accept_syntax("-");
  return Expression{
      .kind = ExpressionKind::duration,
      .text = fmt::format("{}{}", is_negative ? "-" : "", cursor.consume_lexeme().text)};
}

// Parses zero or more operands and then `terminator`.
Expression parse_operands(ParseCursor& cursor, ExpressionContext context, ExpressionKind kind,
                          std::string_view terminator) {
  Expression expression{.kind = kind};
  if (cursor.accept_syntax(terminator)) return expression;
  expression.operands = cursor.parse_list(
      [&](ParseCursor&) { return parse_expression(cursor, context.make_nested()); });
  cursor.expect_syntax(terminator);
  return expression;
}

// Parses a set, map or user type literal after its opening brace.
Expression parse_braced_literal(ParseCursor& cursor, ExpressionContext context) {
  Expression literal{.kind = ExpressionKind::set};
  if (cursor.accept_syntax("}")) return literal;
  if (cursor.is_at_identifier() && cursor.is_at(":", 1)) literal.kind = ExpressionKind::user_type;
  do {
    if (literal.kind == ExpressionKind::user_type) {
      literal.field_names.push_back(cursor.expect_identifier("a field name"));
    } else {
      literal.operands.push_back(parse_expression(cursor, context.make_nested()));
      if (literal.operands.size() == 1 && cursor.is_at(":")) literal.kind = ExpressionKind::map;
    }
    if (literal.kind != ExpressionKind::set) {
      cursor.expect_syntax(":");
      literal.operands.push_back(parse_expression(cursor, context.make_nested()));
    }
  } while (cursor.accept_syntax(","));
  cursor.expect_syntax("}");
  return literal;
}

// Distinguishes `(type) operand` from a tuple; the cursor is after the opening parenthesis.
bool is_at_type_hint(const ParseCursor& cursor, ExpressionContext context) {
  if (cursor.is_at("<", 1)) return true;
  const size_t name_size = cursor.is_at(".", 1) ? 3 : 1;
  if (!cursor.is_at_identifier() || !cursor.is_at(")", name_size)) return false;
  if (!context.allows_columns) return !is_iso_duration(cursor.peek_lexeme().text);
  if (cursor.is_at("-", 2) && find_native_type(decode_lexeme(cursor.peek_lexeme()))) return true;
  return std::ranges::none_of(
      std::initializer_list<std::string_view>{",", ")", "]", "}", ".", "as", "from", "+", "-", "*",
                                              "/", "%"},
      [&](std::string_view follower) { return cursor.is_at(follower, name_size + 1); });
}

Expression parse_parenthesized_expression(ParseCursor& cursor, ExpressionContext context) {
  if (cursor.is_at(")")) cursor.fail_expecting("a value");
  if (!is_at_type_hint(cursor, context)) {
    return parse_operands(cursor, context, ExpressionKind::tuple, ")");
  }
  Expression hint{.kind = ExpressionKind::type_hint,
                  .type = std::make_shared<CqlType>(parse_type(cursor))};
  cursor.expect_syntax(")");
  hint.operands.push_back(parse_factor(cursor, context.make_nested()));
  return hint;
}

Expression parse_cast(ParseCursor& cursor, ExpressionContext context) {
  Expression cast{.kind = ExpressionKind::cast};
  cast.operands.push_back(parse_expression(cursor, context.make_nested()));
  cursor.expect_syntax("as");
  cast.type = std::make_shared<CqlType>(parse_type(cursor));
  cursor.expect_syntax(")");
  return cast;
}

bool is_at_function_call(const ParseCursor& cursor) {
  return cursor.is_at("token (") ||
         ((cursor.is_at("(", 1) || (cursor.is_at(".", 1) && cursor.is_at("(", 3))) &&
          cursor.is_at_identifier());
}

Expression parse_function_call(ParseCursor& cursor, ExpressionContext context) {
  cursor.accept_syntax("system .");
  if (cursor.is_at(".", 1)) cursor.refuse_feature("user-defined functions");
  std::string name =
      cursor.accept_syntax("token") ? "token" : cursor.expect_identifier("a function name");
  cursor.expect_syntax("(");
  if (name == "count" && cursor.is_at("* )")) cursor.consume_lexeme();
  Expression call = parse_operands(cursor, context, ExpressionKind::function_call, ")");
  if (name == "count" && call.operands.size() == 1 &&
      call.operands[0].kind >= ExpressionKind::string &&
      call.operands[0].kind <= ExpressionKind::duration) {
    call.operands.clear();
  }
  call.text = std::move(name);
  return call;
}

// Applies one `[term]`, `.field` or, in a selector, `[term..term]` to `expression`, if one is next.
bool accept_subscript(ParseCursor& cursor, Expression& expression, ExpressionContext context) {
  if (cursor.accept_syntax("[")) {
    const auto parse_key = [&](std::string_view omission_mark) {
      const bool is_omitted = context.allows_columns && cursor.is_at(omission_mark);
      return is_omitted ? Expression() : parse_expression(cursor, {.depth = context.depth + 1});
    };
    expression =
        make_binary_expression(ExpressionKind::element, std::move(expression), parse_key(". ."));
    if (context.allows_columns && cursor.accept_syntax(". .")) {
      expression.kind = ExpressionKind::slice;
      expression.operands.push_back(parse_key("]"));
    }
    cursor.expect_syntax("]");
    return true;
  }
  if (!cursor.accept_syntax(".")) return false;
  Expression field{.kind = ExpressionKind::field, .text = cursor.expect_identifier("a field name")};
  field.operands.push_back(std::move(expression));
  expression = std::move(field);
  return true;
}

Expression parse_primary_expression(ParseCursor& cursor, ExpressionContext context) {
  if (auto marker = accept_bind_marker(cursor)) return std::move(*marker);
  if (auto constant = accept_constant(cursor)) return std::move(*constant);
  if (cursor.accept_syntax("[")) return parse_operands(cursor, context, ExpressionKind::list, "]");
  if (cursor.accept_syntax("{")) return parse_braced_literal(cursor, context);
  if (cursor.accept_syntax("(")) return parse_parenthesized_expression(cursor, context);
  if (cursor.accept_syntax("cast (")) return parse_cast(cursor, context);
  if (is_at_function_call(cursor)) return parse_function_call(cursor, context);
  if (context.allows_columns) return parse_column(cursor);
  if (auto duration = accept_iso_duration(cursor)) return std::move(*duration);
  cursor.fail_expecting("a value");
  return {};
}

int measure_depth(const Expression& expression) {
  int operand_depth = 0;
  for (const Expression& operand : expression.operands) {
    operand_depth = std::max(operand_depth, measure_depth(operand));
  }
  return operand_depth + 1;
}

Expression make_operation(char symbol, Expression left, Expression right) {
  Expression operation =
      make_binary_expression(ExpressionKind::operation, std::move(left), std::move(right));
  operation.text = symbol;
  return operation;
}

Expression parse_factor(ParseCursor& cursor, ExpressionContext context) {
  if (!cursor.check_depth(context.depth)) return {};
  if (cursor.is_at("-") && !cursor.is_at("- nan") && !cursor.is_at("- infinity") &&
      !is_iso_duration(cursor.peek_lexeme(1).text)) {
    cursor.consume_lexeme();
    Expression negation{.kind = ExpressionKind::operation, .text = "-"};
    negation.operands.push_back(parse_factor(cursor, context.make_nested()));
    return negation;
  }
  Expression expression = parse_primary_expression(cursor, context);
  while (context.allows_columns && accept_subscript(cursor, expression, context)) {
    cursor.check_depth(context.depth - 1 + measure_depth(expression));
  }
  return expression;
}

// Whether the cursor is at the `+ column` of `column = term + column`.
bool is_at_prepend_target(const ParseCursor& cursor) {
  return cursor.is_at("+") && cursor.is_at_identifier(1) &&
         (cursor.is_at(",", 2) || cursor.is_at("where", 2)) &&
         !is_iso_duration(cursor.peek_lexeme(1).text);
}

// Parses a left-associative chain of the binary operators `symbols`. If `result_symbols` is given,
// it has the operator that the result applies for each.
Expression parse_operations(ParseCursor& cursor, ExpressionContext context,
                            std::string_view symbols,
                            Expression (*parse_operand)(ParseCursor&, ExpressionContext),
                            std::string_view result_symbols = {}) {
  Expression expression = parse_operand(cursor, context);
  while (true) {
    const Lexeme& lexeme = cursor.peek_lexeme();
    if (lexeme.kind != LexemeKind::symbol || lexeme.text.size() != 1 ||
        !symbols.contains(lexeme.text[0]) ||
        (!context.allows_columns && is_at_prepend_target(cursor))) {
      return expression;
    }
    char symbol = cursor.consume_lexeme().text[0];
    if (!result_symbols.empty()) symbol = result_symbols[symbols.find(symbol)];
    expression = make_operation(symbol, std::move(expression), parse_operand(cursor, context));
    cursor.check_depth(context.depth - 1 + measure_depth(expression));
  }
}

Expression parse_product(ParseCursor& cursor, ExpressionContext context) {
  return parse_operations(cursor, context, "*/%", parse_factor);
}

Expression parse_expression(ParseCursor& cursor, ExpressionContext context) {
  return parse_operations(cursor, context, "+-", parse_product);
}

}  // namespace

CqlType parse_type(ParseCursor& cursor) { return parse_nested_type(cursor, 1); }

Expression parse_term(ParseCursor& cursor) { return parse_expression(cursor, {}); }

Expression parse_selector_expression(ParseCursor& cursor) {
  return parse_expression(cursor, {.allows_columns = true});
}

Expression parse_constant_or_marker(ParseCursor& cursor, ExpressionKind kind,
                                    std::string_view description) {
  if (auto marker = accept_bind_marker(cursor)) return std::move(*marker);
  const LexemeKind lexeme_kind = kind == ExpressionKind::integer  ? LexemeKind::integer
                                 : kind == ExpressionKind::string ? LexemeKind::string
                                                                  : LexemeKind::duration;
  if (cursor.peek_lexeme().kind == lexeme_kind) return *accept_constant(cursor);
  cursor.fail_expecting(description);
  return {};
}

std::string parse_column_name(ParseCursor& cursor) {
  std::string name = cursor.expect_identifier("a column name");
  cursor.record_column_name(name);
  return name;
}

Expression parse_column(ParseCursor& cursor) {
  return {.kind = ExpressionKind::column, .text = parse_column_name(cursor)};
}

Expression parse_column_target(ParseCursor& cursor) {
  Expression target = parse_column(cursor);
  accept_subscript(cursor, target, {});
  return target;
}

Expression parse_assigned_value(ParseCursor& cursor) {
  const bool is_addition = cursor.is_at("+", 1);
  if ((is_addition || cursor.is_at("-", 1)) && cursor.is_at_identifier()) {
    Expression column = parse_column(cursor);
    cursor.consume_lexeme();
    if (is_addition) {
      return make_binary_expression(ExpressionKind::add, std::move(column), parse_term(cursor));
    }
    // `c - a + b` subtracts `a - b`.
    return make_binary_expression(ExpressionKind::subtract, std::move(column),
                                  parse_operations(cursor, {}, "+-", parse_product, "-+"));
  }
  // In `c = c -1`, the minus sign is part of the number.
  if (cursor.peek_lexeme(1).kind == LexemeKind::integer && cursor.is_at_identifier() &&
      cursor.peek_lexeme(1).text[0] == '-') {
    Expression column = parse_column(cursor);
    return make_binary_expression(ExpressionKind::add, std::move(column), parse_term(cursor));
  }
  Expression value = parse_term(cursor);
  if (is_at_prepend_target(cursor)) {
    cursor.consume_lexeme();
    return make_binary_expression(ExpressionKind::add, std::move(value), parse_column(cursor));
  }
  return value;
}

Expression make_binary_expression(ExpressionKind kind, Expression left, Expression right) {
  Expression expression{.kind = kind};
  expression.operands.reserve(2);
  expression.operands.push_back(std::move(left));
  expression.operands.push_back(std::move(right));
  return expression;
}

}  // namespace widecore::cql
