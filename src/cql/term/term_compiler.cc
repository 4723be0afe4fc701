#include "cql/term/term_compiler.h"

#include <fmt/format.h>

#include <algorithm>

#include "cql/term/arithmetic.h"
#include "cql/term/functions.h"
#include "cql/value/native_text.h"
#include "model/cql_text.h"

namespace widecore::cql {
namespace {

using Attribute = RowInput::Attribute;

bool is_any_of(TypeKind kind, std::initializer_list<TypeKind> kinds) {
  return std::ranges::find(kinds, kind) != kinds.end();
}

// Whether every value of `source` is also one of `target`.
bool is_assignable(const CqlType& source, const CqlType& target) {
  using enum TypeKind;
  if (source.kind == target.kind) {
    return source.name == target.name &&
           std::ranges::equal(source.parameters, target.parameters,
                              [](const CqlType& left, const CqlType& right) {
                                return left.kind == right.kind && is_assignable(left, right);
                              });
  }
  return target.kind == blob || (target.kind == text && source.kind == ascii) ||
         (target.kind == uuid && source.kind == timeuuid) ||
         (target.kind == varint && is_any_of(source.kind, {int32, bigint})) ||
         (is_any_of(target.kind, {bigint, timestamp}) &&
          is_any_of(source.kind, {bigint, timestamp}));
}

// Whether an expression without a type of its own can denote a value of the native type `kind`.
bool is_literal_assignable(ExpressionKind literal, TypeKind kind) {
  using enum TypeKind;
  switch (literal) {
    case ExpressionKind::string:
      return is_any_of(kind, {ascii, text, inet, date, time, timestamp, duration});
    case ExpressionKind::integer:
      return is_number(kind) || is_any_of(kind, {date, time, timestamp});
    case ExpressionKind::floating:
      return is_floating_point(kind) || kind == decimal;
    case ExpressionKind::boolean:
      return kind == boolean;
    case ExpressionKind::uuid:
      return kind == uuid || kind == timeuuid;
    case ExpressionKind::blob:
      return kind == blob;
    case ExpressionKind::duration:
      return kind == duration;
    default:
      return literal == ExpressionKind::null || literal == ExpressionKind::bind_marker ||
             literal == ExpressionKind::function_call;
  }
}

bool is_composite_literal(ExpressionKind kind) {
  return kind >= ExpressionKind::list && kind <= ExpressionKind::user_type;
}

bool is_json_decoding(const Expression& expression) {
  return expression.kind == ExpressionKind::function_call && expression.operands.size() == 1 &&
         normalize_function_name(expression.text) == "fromjson";
}

bool has_intrinsic_type(const Expression& expression) {
  return expression.kind >= ExpressionKind::type_hint && !is_json_decoding(expression);
}

// Returns the type that a literal has if nothing else determines one.
std::optional<TypeKind> find_default_type(const Expression& literal) {
  if (literal.kind == ExpressionKind::string) return TypeKind::text;
  if (literal.kind == ExpressionKind::floating) return TypeKind::float64;
  if (literal.kind == ExpressionKind::duration) return TypeKind::duration;
  if (literal.kind != ExpressionKind::integer) return std::nullopt;
  ByteBuffer value;
  for (const TypeKind kind : {TypeKind::int32, TypeKind::bigint}) {
    if (parse_native_value(value, {kind}, literal.text)) return kind;
  }
  return TypeKind::varint;
}

Term make_call(FunctionBody body, CqlType type, std::vector<Term> operands) {
  return {.kind = Term::Kind::call,
          .body = body,
          .operands = std::move(operands),
          .type = std::move(type)};
}

std::unexpected<Error> make_mismatch_error(const Expression& expression, const CqlType& type,
                                           std::string_view receiver_name) {
  return make_invalid_error("invalid value {:.80} for \"{}\" of type {}",
                            format_selector(expression), receiver_name, format_type(type));
}

// Evaluates the composite at once if all of its operands are constants.
Result<Term> make_composite(const CqlType& type, std::vector<Term> operands) {
  const bool is_constant = std::ranges::all_of(
      operands, [](const Term& operand) { return operand.kind <= Term::Kind::constant; });
  Term call = make_call(build_composite_value, type, std::move(operands));
  call.propagates_null = false;
  if (!is_constant) return call;
  ValueArena arena;
  EvaluationContext context{arena};
  ASSIGN_OR_RETURN(const Value value, evaluate_call(call, context));
  return Term{
      .kind = Term::Kind::constant, .constant = std::string(value.get_bytes()), .type = type};
}

std::string format_operands(const Expression& expression) {
  std::string text;
  for (size_t index = 0; index < expression.operands.size(); ++index) {
    if (index > 0) text += expression.kind == ExpressionKind::map && index % 2 == 1 ? ": " : ", ";
    if (index < expression.field_names.size()) text += expression.field_names[index] + ": ";
    text += format_selector(expression.operands[index]);
  }
  return text;
}

std::optional<Attribute> find_cell_attribute(std::string_view function_name) {
  if (function_name == "writetime") return Attribute::write_time;
  if (function_name == "maxwritetime") return Attribute::max_write_time;
  if (function_name == "ttl") return Attribute::ttl;
  return std::nullopt;
}

}  // namespace

Result<const ColumnSchema*> TermCompiler::find_column(std::string_view name) const {
  if (const ColumnSchema* column = table_.find_column(name)) return column;
  return make_invalid_error("Undefined column name {} in table {}.{}", format_identifier(name),
                            table_.keyspace, table_.name);
}

Term TermCompiler::compile_column(const ColumnSchema& column, Attribute attribute) {
  ++term_count_;
  const RowInput input{&column, attribute};
  const size_t index = std::ranges::find(inputs_, input) - inputs_.begin();
  if (index == inputs_.size()) inputs_.push_back(input);
  CqlType type = column.type;
  if (attribute != Attribute::value) {
    type = {attribute == Attribute::ttl ? TypeKind::int32 : TypeKind::bigint};
    if (column.type.is_multi_cell() && attribute != Attribute::max_write_time) {
      type = make_list_type(std::move(type), /*is_frozen=*/true);
    }
  }
  return {
      .kind = Term::Kind::input, .index = static_cast<uint32_t>(index), .type = std::move(type)};
}

Result<std::optional<Term>> TermCompiler::compile_optional_term(
    const std::optional<Expression>& expression, TypeKind kind, std::string_view receiver_name) {
  if (!expression) return std::nullopt;
  return compile_term(*expression, {kind}, receiver_name);
}

Result<Term> TermCompiler::compile_term(const Expression& expression, const CqlType& type,
                                        std::string_view receiver_name) {
  ++term_count_;
  if (expression.kind == ExpressionKind::null) return Term{.type = type};
  if (expression.kind == ExpressionKind::bind_marker) {
    markers_[expression.marker_index] = {
        expression.text.empty() ? std::string(receiver_name) : expression.text, type, &table_,
        type.contains_kind(TypeKind::set) || type.contains_kind(TypeKind::map)};
    return Term{.kind = Term::Kind::marker, .index = expression.marker_index, .type = type};
  }
  if (is_composite_literal(expression.kind)) {
    return compile_composite(expression, type, receiver_name);
  }
  if (is_json_decoding(expression)) {
    ASSIGN_OR_RETURN(Term text,
                     compile_term(expression.operands[0], {TypeKind::text}, "arg0(from_json)"));
    return make_call(decode_json_value, type, {std::move(text)});
  }
  if (has_intrinsic_type(expression)) {
    ASSIGN_OR_RETURN(Term term, expression.kind == ExpressionKind::operation
                                    ? compile_operation(expression, type.kind)
                                    : compile_selector(expression));
    if (!is_assignable(term.type, type)) {
      return make_mismatch_error(expression, type, receiver_name);
    }
    return term;
  }
  if (!is_literal_assignable(expression.kind, type.kind)) {
    return make_mismatch_error(expression, type, receiver_name);
  }
  ByteBuffer value;
  RETURN_IF_ERROR(parse_native_value(value, type, expression.text));
  return Term{.kind = Term::Kind::constant, .constant = std::string(value.view()), .type = type};
}

Result<Term> TermCompiler::compile_composite(const Expression& expression, const CqlType& type,
                                             std::string_view receiver_name) {
  using enum ExpressionKind;
  const std::vector<Expression>& operands = expression.operands;
  if (expression.kind == tuple && operands.size() == 1 && type.kind != TypeKind::tuple) {
    return compile_term(operands[0], type, receiver_name);
  }
  const bool is_empty_braces = expression.kind == set && operands.empty();
  if (type.kind == TypeKind::user_type && (expression.kind == user_type || is_empty_braces)) {
    return compile_user_type(expression, type, receiver_name);
  }
  const bool is_match =
      (type.kind == TypeKind::list && expression.kind == list) ||
      (type.kind == TypeKind::set && expression.kind == set) ||
      (type.kind == TypeKind::map && (expression.kind == map || is_empty_braces)) ||
      (!type.is_native() && !type.is_collection() && expression.kind == tuple &&
       operands.size() <= type.parameters.size());
  if (!is_match) return make_mismatch_error(expression, type, receiver_name);
  std::vector<Term> terms;
  terms.reserve(operands.size());
  for (size_t index = 0; index < operands.size(); ++index) {
    const size_t parameter_index = index % type.parameters.size();
    const std::string name = expression.kind == tuple ? fmt::format("{}[{}]", receiver_name, index)
                             : expression.kind == map && parameter_index == 0
                                 ? fmt::format("key({})", receiver_name)
                                 : fmt::format("value({})", receiver_name);
    ASSIGN_OR_RETURN(terms.emplace_back(),
                     compile_term(operands[index], type.parameters[parameter_index], name));
  }
  return make_composite(type, std::move(terms));
}

Result<Term> TermCompiler::compile_user_type(const Expression& expression, const CqlType& type,
                                             std::string_view receiver_name) {
  std::vector<Term> fields(type.parameters.size());
  for (size_t operand_index = 0; operand_index < expression.operands.size(); ++operand_index) {
    const std::string& name = expression.field_names[operand_index];
    const std::optional<size_t> index = type.find_field(name);
    if (!index) return make_invalid_error("unknown field {} in value of type {}", name, type.name);
    ASSIGN_OR_RETURN(fields[*index],
                     compile_term(expression.operands[operand_index], type.parameters[*index],
                                  fmt::format("{}.{}", receiver_name, name)));
  }
  return make_composite(type, std::move(fields));
}

Result<Term> TermCompiler::infer_composite(const Expression& expression) {
  std::vector<Term> operands;
  CqlType type{.is_frozen = true};
  for (const Expression& operand : expression.operands) {
    ASSIGN_OR_RETURN(operands.emplace_back(), compile_selector(operand));
    type.parameters.push_back(operands.back().type);
  }
  if (expression.kind == ExpressionKind::tuple) {
    if (operands.size() == 1) return std::move(operands[0]);
    type.kind = TypeKind::tuple;
  } else {
    type.kind = expression.kind == ExpressionKind::list  ? TypeKind::list
                : expression.kind == ExpressionKind::set ? TypeKind::set
                                                         : TypeKind::map;
    type.parameters.resize(type.kind == TypeKind::map ? 2 : 1);
  }
  for (size_t index = 0; index < operands.size(); ++index) {
    if (!is_assignable(operands[index].type, type.parameters[index % type.parameters.size()])) {
      return make_mismatch_error(expression, type, "selector");
    }
  }
  return make_composite(type, std::move(operands));
}

Result<Term> TermCompiler::compile_selector(const Expression& expression) {
  using enum ExpressionKind;
  switch (expression.kind) {
    case column: {
      ASSIGN_OR_RETURN(const ColumnSchema* schema, find_column(expression.text));
      return compile_column(*schema);
    }
    case type_hint: {
      ASSIGN_OR_RETURN(const CqlType type, resolve_type(keyspace_, *expression.type));
      ASSIGN_OR_RETURN(Term term, compile_term(expression.operands[0], type, "[selection]"));
      term.type = type;
      return term;
    }
    case operation:
      return compile_operation(expression, std::nullopt);
    case cast:
      return compile_cast(expression);
    case field:
    case element:
      return compile_member_selection(expression);
    case function_call:
      return compile_call(expression);
    case list:
    case set:
    case map:
    case tuple:
      if (!expression.operands.empty()) return infer_composite(expression);
      [[fallthrough]];
    default:
      return make_invalid_error("cannot infer the type of {:.80}; add a type hint such as (int)",
                                format_selector(expression));
  }
}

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
  std::vector<Term> operands;
  ASSIGN_OR_RETURN(operands.emplace_back(), compile_operand(expression.operands[0], expected_kind));
  const TypeKind left_kind = operands[0].type.kind;
  char symbol = expression.text[0];
  if (expression.operands.size() == 1) {
    symbol = '*';
    operands.push_back({.kind = Term::Kind::constant, .constant = "\xff", .type = {tinyint}});
  } else {
    if (last.kind == ExpressionKind::bind_marker) expected_kind = left_kind;
    if (left_kind == timestamp || left_kind == date) expected_kind = duration;
    ASSIGN_OR_RETURN(operands.emplace_back(), compile_operand(last, expected_kind));
  }
  const std::optional<TypeKind> kind =
      find_operation_type(symbol, left_kind, operands[1].type.kind);
  if (!kind) {
    return make_invalid_error("the operator {} is not supported for the types in {:.80}",
                              expression.text, format_selector(expression));
  }
  Term call = make_call(compute_operation, {*kind}, std::move(operands));
  call.index = static_cast<uint8_t>(symbol);
  return call;
}

Result<Term> TermCompiler::compile_cast(const Expression& expression) {
  ASSIGN_OR_RETURN(Term operand, compile_selector(expression.operands[0]));
  const CqlType& target = *expression.type;
  if (target.is_native() && operand.type.kind == target.kind) return operand;
  if (const FunctionBody body = find_cast_function(operand.type.kind, target.kind)) {
    return make_call(body, target, {std::move(operand)});
  }
  return make_invalid_error("{} cannot be cast to {}", format_type(operand.type),
                            format_type(target));
}

Result<Term> TermCompiler::compile_member_selection(const Expression& expression) {
  ASSIGN_OR_RETURN(const Term parent, compile_selector(expression.operands[0]));
  const CqlType& type = parent.type;
  if (expression.kind == ExpressionKind::field) {
    const std::optional<size_t> index = type.find_field(expression.text);
    if (!index) {
      return make_invalid_error("type {} has no field {}", format_type(type), expression.text);
    }
    Term call = make_call(select_field, type.parameters[*index], {parent});
    call.index = *index;
    return call;
  }
  if (type.kind != TypeKind::set && type.kind != TypeKind::map) {
    return make_invalid_error("element selection requires a set or a map, not {}",
                              format_type(type));
  }
  ASSIGN_OR_RETURN(Term key,
                   compile_term(expression.operands[1], type.parameters[0],
                                fmt::format("key({})", format_selector(expression.operands[0]))));
  return make_call(select_element, type.parameters.back(), {parent, std::move(key)});
}

Result<Term> TermCompiler::compile_call(const Expression& expression) {
  const std::string name = normalize_function_name(expression.text);
  if (name == "token") return compile_token_call(expression);
  if (const auto kind = find_aggregate_kind(name)) return compile_aggregate(expression, *kind);
  if (const auto attribute = find_cell_attribute(name)) {
    return compile_cell_attribute(expression, *attribute);
  }
  if (name != "tojson" || expression.operands.size() != 1) {
    return compile_native_call(expression, name);
  }
  ASSIGN_OR_RETURN(Term operand, compile_selector(expression.operands[0]));
  Term call = make_call(encode_json_value, {TypeKind::text}, {std::move(operand)});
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
  return make_call(function->body, {function->result}, std::move(operands));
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
  return make_call(compute_key_token, {TypeKind::bigint}, std::move(operands));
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
  const bool is_arithmetic = kind == AggregateKind::sum || kind == AggregateKind::avg;
  if (is_arithmetic && !is_number(argument.type.kind)) {
    return make_invalid_error("{}() requires a number, not {}", expression.text,
                              format_type(argument.type));
  }
  CqlType type = kind == AggregateKind::count ? CqlType{TypeKind::bigint} : argument.type;
  aggregates_.push_back({kind, std::move(argument)});
  return Term{.kind = Term::Kind::aggregate, .index = index, .type = std::move(type)};
}

Result<Term> TermCompiler::compile_cell_attribute(const Expression& expression,
                                                  Attribute attribute) {
  if (expression.operands.size() != 1 || expression.operands[0].kind != ExpressionKind::column) {
    return make_invalid_error("the argument of {}() must be a column", expression.text);
  }
  ASSIGN_OR_RETURN(const ColumnSchema* column, find_column(expression.operands[0].text));
  if (column->is_primary_key()) {
    return make_invalid_error("{}() cannot be used on the PRIMARY KEY column {}", expression.text,
                              column->name);
  }
  return compile_column(*column, attribute);
}

std::string format_selector(const Expression& expression) {
  using enum ExpressionKind;
  const auto format_first_operand = [&] { return format_selector(expression.operands[0]); };
  switch (expression.kind) {
    case null:
      return "NULL";
    case string:
      return format_string_literal(expression.text);
    case blob:
      return "0x" + expression.text;
    case bind_marker:
      return "?";
    case list:
      return fmt::format("[{}]", format_operands(expression));
    case set:
    case map:
    case user_type:
      return fmt::format("{{{}}}", format_operands(expression));
    case tuple:
      return fmt::format("({})", format_operands(expression));
    case type_hint:
      return fmt::format("({}){}", format_type(*expression.type), format_first_operand());
    case operation:
      if (expression.operands.size() == 1) return "-" + format_first_operand();
      return fmt::format("{} {} {}", format_first_operand(), expression.text,
                         format_selector(expression.operands[1]));
    case cast:
      return fmt::format("cast({} as {})", format_first_operand(), format_type(*expression.type));
    case field:
      return fmt::format("{}.{}", format_first_operand(), expression.text);
    case element:
      return fmt::format("{}[{}]", format_first_operand(), format_selector(expression.operands[1]));
    case function_call:
      if (expression.text == "count" && expression.operands.empty()) return "count";
      return fmt::format("{}{}({})", find_cell_attribute(expression.text) ? "" : "system.",
                         expression.text, format_operands(expression));
    default:
      return expression.text;
  }
}

}  // namespace widecore::cql
