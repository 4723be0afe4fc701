#include <algorithm>

#include "cql/term/arithmetic.h"
#include "cql/term/collection_functions.h"
#include "cql/term/expression_rules.h"
#include "cql/term/functions.h"
#include "cql/term/term_compiler.h"
#include "cql/value/native_text.h"
#include "model/cql_value.h"

// The part of TermCompiler that resolves functions and operators.
namespace widecore::cql {
namespace {

using Attribute = RowInput::Attribute;

std::optional<Attribute> find_cell_attribute(std::string_view function_name) {
  if (function_name == "writetime") return Attribute::write_time;
  if (function_name == "maxwritetime") return Attribute::max_write_time;
  if (function_name == "ttl") return Attribute::ttl;
  return std::nullopt;
}

// Makes `operand` a decimal if `expression` is a literal whose value its double has changed.
void restore_literal_digits(const Expression& expression, Term& operand) {
  if (expression.kind == ExpressionKind::tuple && expression.operands.size() == 1) {
    return restore_literal_digits(expression.operands[0], operand);
  }
  const CqlType decimal_type{TypeKind::decimal};
  ByteBuffer exact;
  ByteBuffer rounded;
  if (expression.kind == ExpressionKind::floating && operand.type.kind == TypeKind::float64 &&
      parse_native_value(exact, decimal_type, expression.text) &&
      convert_number(rounded, TypeKind::float64, operand.constant, TypeKind::decimal) &&
      compare_values(decimal_type, exact, rounded) != 0) {
    operand.constant = exact.view();
    operand.type = decimal_type;
  }
}

std::unexpected<Error> make_operator_error(const Expression& expression) {
  return make_invalid_error("the operator {} is not supported for the types in {:.80}",
                            expression.text, format_selector(expression));
}

}  // namespace

Result<Term> TermCompiler::compile_operand(const Expression& expression,
                                           std::optional<TypeKind> preferred_kind) {
  if (expression.kind == ExpressionKind::tuple && expression.operands.size() == 1) {
    return compile_operand(expression.operands[0], preferred_kind);
  }
  if (expression.kind == ExpressionKind::operation) {
    return compile_operation(expression, preferred_kind);
  }
  if (!preferred_kind || !is_literal_assignable(expression.kind, *preferred_kind)) {
    preferred_kind = find_default_type(expression);
  }
  if (!preferred_kind || has_intrinsic_type(expression)) return compile_selector(expression);
  return compile_term(expression, {*preferred_kind}, "[operand]");
}

Result<Term> TermCompiler::compile_operation(const Expression& expression,
                                             std::optional<TypeKind> expected_kind) {
  using enum TypeKind;
  if (expected_kind && !CqlType{*expected_kind}.is_native()) expected_kind.reset();
  const Expression& last = expression.operands.back();
  if (!expected_kind && last.kind == ExpressionKind::duration) expected_kind = timestamp;
  // A timestamp takes only a duration, so this computes its milliseconds.
  if (expected_kind == timestamp && last.kind == ExpressionKind::integer) expected_kind = bigint;
  std::vector<Term> operands;
  ASSIGN_OR_RETURN(operands.emplace_back(), compile_operand(expression.operands[0], expected_kind));
  const TypeKind left_kind = operands[0].type.kind;
  char symbol = expression.text[0];
  if (expression.operands.size() == 1) {
    symbol = '*';
    operands.push_back({.kind = Term::Kind::constant, .constant = "\xff", .type = {tinyint}});
  } else {
    // Only a native kind is a complete type, and no operator accepts another one.
    if (!operands[0].type.is_native()) return make_operator_error(expression);
    if (last.kind == ExpressionKind::bind_marker) expected_kind = left_kind;
    if (left_kind == timestamp || left_kind == date) expected_kind = duration;
    ASSIGN_OR_RETURN(operands.emplace_back(), compile_operand(last, expected_kind));
  }
  const std::optional<TypeKind> kind =
      find_operation_type(symbol, left_kind, operands[1].type.kind);
  if (!kind) return make_operator_error(expression);
  for (size_t index = 0; kind == decimal && index < expression.operands.size(); ++index) {
    restore_literal_digits(expression.operands[index], operands[index]);
  }
  Term call = make_call_term(compute_operation, {*kind}, std::move(operands));
  call.index = static_cast<uint8_t>(symbol);
  return call;
}

Result<Term> TermCompiler::compile_call(const Expression& expression) {
  const std::string name = normalize_function_name(expression.text);
  if (name == "token") return compile_token_call(expression);
  if (const auto kind = find_aggregate_kind(name)) return compile_aggregate(expression, *kind);
  if (const auto attribute = find_cell_attribute(name)) {
    return compile_cell_attribute(expression, *attribute);
  }
  const bool is_collection_function = name.starts_with("collection") || name.starts_with("map");
  if ((name != "tojson" && !is_collection_function) || expression.operands.size() != 1) {
    return compile_native_call(expression, name);
  }
  ASSIGN_OR_RETURN(Term operand, compile_selector(expression.operands[0]));
  if (is_collection_function) {
    if (std::optional<Term> call = make_collection_call(name, std::move(operand)))
      return std::move(*call);
    return make_invalid_error("no function {} accepts the argument {:.80}", expression.text,
                              format_operands(expression));
  }
  Term call = make_call_term(encode_json_value, {TypeKind::text}, {std::move(operand)});
  call.propagates_null = false;
  return call;
}

Result<Term> TermCompiler::compile_native_call(const Expression& expression,
                                               std::string_view name) {
  const std::vector<NativeFunction> overloads = find_native_functions(name);
  if (overloads.empty()) return make_invalid_error("unknown function {}", expression.text);
  const std::vector<Expression>& arguments = expression.operands;
  std::vector<Term> operands(arguments.size());
  for (size_t index = 0; index < arguments.size(); ++index) {
    if (!has_intrinsic_type(arguments[index])) continue;
    ASSIGN_OR_RETURN(operands[index], compile_selector(arguments[index]));
  }
  const auto function = std::ranges::find_if(overloads, [&](const NativeFunction& overload) {
    bool is_match = overload.parameters.size() == arguments.size();
    for (size_t index = 0; is_match && index < arguments.size(); ++index) {
      is_match = has_intrinsic_type(arguments[index])
                     ? is_assignable(operands[index].type, {overload.parameters[index]})
                     : is_literal_assignable(arguments[index].kind, overload.parameters[index]);
    }
    return is_match;
  });
  if (function == overloads.end()) {
    return make_invalid_error("no overload of {} accepts the arguments ({:.80})", expression.text,
                              format_operands(expression));
  }
  for (size_t index = 0; index < arguments.size(); ++index) {
    if (has_intrinsic_type(arguments[index])) continue;
    ASSIGN_OR_RETURN(operands[index],
                     compile_term(arguments[index], {function->parameters[index]},
                                  fmt::format("arg{}(system.{})", index, expression.text)));
  }
  return make_call_term(function->body, {function->result}, std::move(operands));
}

Result<Term> TermCompiler::compile_token_call(const Expression& expression) {
  if (expression.operands.size() != table_.partition_key_count) {
    return make_invalid_error("token() requires {} arguments, not {}", table_.partition_key_count,
                              expression.operands.size());
  }
  std::vector<Term> operands;
  for (const ColumnSchema& column : table_.get_partition_key_columns()) {
    ASSIGN_OR_RETURN(operands.emplace_back(),
                     compile_term(expression.operands[column.key_index], column.type,
                                  fmt::format("arg{}(system.token)", column.key_index)));
  }
  return make_call_term(compute_key_token, {TypeKind::bigint}, std::move(operands));
}

Result<Term> TermCompiler::compile_aggregate(const Expression& expression, AggregateKind kind) {
  const auto index = static_cast<uint32_t>(aggregates_.size());
  Term argument{.kind = Term::Kind::constant};
  if (expression.operands.size() == 1) {
    ASSIGN_OR_RETURN(argument, compile_selector(expression.operands[0]));
  } else if (kind != AggregateKind::count || !expression.operands.empty()) {
    return make_invalid_error("{}() requires 1 argument", expression.text);
  }
  if (aggregates_.size() != index) return make_invalid_error("aggregates cannot be nested");
  if (!accepts_argument(kind, argument.type)) {
    return make_invalid_error("{}() requires a number, not {}", expression.text,
                              format_type(argument.type));
  }
  CqlType type = kind == AggregateKind::count ? CqlType{TypeKind::bigint} : argument.type;
  aggregates_.push_back({kind, std::move(argument)});
  return Term{.kind = Term::Kind::aggregate, .index = index, .type = std::move(type)};
}

Result<Term> TermCompiler::compile_cell_attribute(const Expression& expression,
                                                  Attribute attribute) {
  const Expression* target = expression.operands.size() == 1 ? expression.operands.data() : nullptr;
  const bool is_member = target != nullptr && (target->kind == ExpressionKind::field ||
                                               target->kind == ExpressionKind::element);
  if (is_member) target = target->operands.data();
  if (target == nullptr || target->kind != ExpressionKind::column) {
    return make_invalid_error("the argument of {}() must be a column, an element or a field",
                              expression.text);
  }
  ASSIGN_OR_RETURN(const ColumnSchema* column, find_column(target->text));
  if (column->is_primary_key()) {
    return make_invalid_error("{}() cannot be used on the PRIMARY KEY column {}", expression.text,
                              column->name);
  }
  if (column->type.kind == TypeKind::counter) {
    return make_invalid_error("{}() cannot be used on counter column {}", expression.text,
                              column->name);
  }
  if (!is_member) return compile_column(*column, attribute);
  ASSIGN_OR_RETURN(Term call, compile_member_selection(expression.operands[0]));
  const bool is_ttl = attribute == Attribute::ttl;
  call.operands.insert(call.operands.begin() + 1,
                       compile_column(*column, is_ttl ? attribute : Attribute::write_time));
  call.type = {is_ttl ? TypeKind::int32 : TypeKind::bigint};
  return call;
}

}  // namespace widecore::cql
