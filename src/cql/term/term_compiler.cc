#include "cql/term/term_compiler.h"

#include <absl/strings/match.h>
#include <fmt/format.h>

#include <algorithm>

#include "cql/term/collection_functions.h"
#include "cql/term/expression_rules.h"
#include "cql/term/functions.h"
#include "cql/value/native_text.h"
#include "model/cql_text.h"
#include "runtime/heap_pressure.h"

namespace widecore::cql {
namespace {

using Attribute = RowInput::Attribute;

// In characters. A name is copied for each element of a literal, and no column name is longer.
constexpr size_t kMaxSelectorNameLength = 1026;

bool is_composite_literal(ExpressionKind kind) {
  return kind >= ExpressionKind::list && kind <= ExpressionKind::user_type;
}

std::unexpected<Error> make_mismatch_error(const Expression& expression, const CqlType& type,
                                           std::string_view receiver_name) {
  return make_invalid_error("invalid value {:.80} for \"{}\" of type {}",
                            format_selector(expression), receiver_name, format_type(type));
}

bool needs_normalization(const CqlType& type) {
  if (type.kind == TypeKind::list) return needs_normalization(type.parameters[0]);
  return !type.is_native() && type.kind != TypeKind::vector;
}

}  // namespace

size_t count_nested_types(const CqlType& type) {
  size_t count = 1 + type.name.size() / sizeof(Term);
  for (const std::string& name : type.field_names) count += name.size() / sizeof(Term);
  for (const CqlType& parameter : type.parameters) count += count_nested_types(parameter);
  return count;
}

Result<Term> TermCompiler::make_composite(const CqlType& type, std::vector<Term> operands) {
  const bool is_constant = std::ranges::all_of(
      operands, [](const Term& operand) { return operand.kind <= Term::Kind::constant; });
  Term call = make_call_term(build_composite_value, type, std::move(operands));
  call.propagates_null = false;
  if (!is_constant) return call;
  ValueArena arena;
  EvaluationContext context{.arena = arena, .work_bytes = work_bytes_};
  ASSIGN_OR_RETURN(const Value value, evaluate_call(call, context));
  work_bytes_ = context.work_bytes;
  return Term{
      .kind = Term::Kind::constant, .constant = std::string(value.get_bytes()), .type = type};
}

Result<> check_term_count(size_t term_count) {
  // A term takes up to about a third of this.
  constexpr size_t kBudgetBytesPerTerm = 1_KiB;
  const size_t budget_bytes = get_heap_budget_per_core();
  const size_t max_count = budget_bytes == 0
                               ? kMaxTermCount
                               : std::min(budget_bytes / kBudgetBytesPerTerm, kMaxTermCount);
  if (term_count <= max_count) return {};
  return make_invalid_error(
      "the statement exceeds the limit of {} terms and nested types, the lower of {} and one for "
      "each KiB of memory_per_core",
      max_count, kMaxTermCount);
}

Result<> TermCompiler::count_term(const CqlType& type) {
  term_count_ += count_nested_types(type);
  return check_term_count(term_count_);
}

Result<const ColumnSchema*> TermCompiler::find_column(std::string_view name) const {
  if (const ColumnSchema* column = table_.find_column(name)) return column;
  return make_invalid_error("Undefined column name {} in table {}.{}", format_identifier(name),
                            table_.keyspace, table_.name);
}

Term TermCompiler::make_input_term(RowInput input, CqlType type) {
  ++term_count_;
  const size_t index = std::ranges::find(inputs_, input) - inputs_.begin();
  if (index == inputs_.size()) inputs_.push_back(input);
  return {
      .kind = Term::Kind::input, .index = static_cast<uint32_t>(index), .type = std::move(type)};
}

Term TermCompiler::compile_column(const ColumnSchema& column, Attribute attribute) {
  if (attribute == Attribute::value) return make_input_term({&column, attribute}, column.type);
  CqlType type{attribute == Attribute::ttl ? TypeKind::int32 : TypeKind::bigint};
  if (column.type.is_multi_cell() && attribute != Attribute::max_write_time) {
    type = make_list_type(std::move(type), /*is_frozen=*/true);
  }
  return make_input_term({&column, attribute}, std::move(type));
}

Result<std::optional<Term>> TermCompiler::compile_optional_term(
    const std::optional<Expression>& expression, TypeKind kind, std::string_view receiver_name) {
  if (!expression) return std::nullopt;
  return compile_term(*expression, {kind}, receiver_name);
}

Result<Term> TermCompiler::compile_term(const Expression& expression, const CqlType& type,
                                        std::string_view receiver_name) {
  RETURN_IF_ERROR(count_term(type));
  if (expression.kind == ExpressionKind::null) return Term{.type = type};
  if (expression.kind == ExpressionKind::bind_marker) {
    term_count_ += receiver_name.size() / sizeof(Term);
    markers_[expression.marker_index] = {
        expression.text.empty() ? std::string(receiver_name) : expression.text, type, &table_,
        needs_normalization(type)};
    return Term{.kind = Term::Kind::marker, .index = expression.marker_index, .type = type};
  }
  if (is_composite_literal(expression.kind)) {
    return compile_composite(expression, type, receiver_name);
  }
  if (is_json_decoding(expression)) {
    ASSIGN_OR_RETURN(
        Term text, compile_term(expression.operands[0], {TypeKind::text}, "arg0(system.fromjson)"));
    return make_call_term(decode_json_value, type, {std::move(text)});
  }
  if (has_intrinsic_type(expression)) {
    const bool is_hint = expression.kind == ExpressionKind::type_hint;
    ASSIGN_OR_RETURN(Term term, is_hint ? compile_type_hint(expression, receiver_name)
                                : expression.kind == ExpressionKind::operation
                                    ? compile_operation(expression, type.kind)
                                    : compile_selector(expression));
    if (!is_assignable(term.type, type)) {
      return make_mismatch_error(expression, type, receiver_name);
    }
    if (is_hint && type.kind == TypeKind::varint) return convert_term(std::move(term), type);
    return term;
  }
  if (!is_literal_assignable(expression.kind, type.kind)) {
    return make_mismatch_error(expression, type, receiver_name);
  }
  if (type.kind == TypeKind::timestamp && absl::EqualsIgnoreCase(expression.text, "now")) {
    return make_call_term(find_native_functions("currenttimestamp").front().body, type, {});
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
      (type.kind == TypeKind::vector && expression.kind == list) ||
      ((type.kind == TypeKind::tuple || type.kind == TypeKind::user_type) &&
       expression.kind == tuple && operands.size() <= type.parameters.size());
  if (!is_match) return make_mismatch_error(expression, type, receiver_name);
  if (type.kind == TypeKind::vector && operands.size() != type.get_dimension()) {
    return make_invalid_error("\"{}\" of type {} cannot have {} elements", receiver_name,
                              format_type(type), operands.size());
  }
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
  std::vector<bool> is_assigned(fields.size());
  for (size_t operand_index = 0; operand_index < expression.operands.size(); ++operand_index) {
    const std::string& name = expression.field_names[operand_index];
    const std::optional<size_t> index = type.find_field(name);
    if (!index) return make_invalid_error("unknown field {} in value of type {}", name, type.name);
    if (is_assigned[*index]) {
      return make_invalid_error("field {} is repeated in a value of type {}", name, type.name);
    }
    is_assigned[*index] = true;
    ASSIGN_OR_RETURN(fields[*index],
                     compile_term(expression.operands[operand_index], type.parameters[*index],
                                  fmt::format("{}.{}", receiver_name, name)));
  }
  return make_composite(type, std::move(fields));
}

Result<Term> TermCompiler::compile_type_hint(const Expression& expression,
                                             std::string_view receiver_name) {
  ASSIGN_OR_RETURN(const CqlType type, resolve_type(keyspace_, *expression.type));
  ASSIGN_OR_RETURN(Term term, compile_term(expression.operands[0], type, receiver_name));
  if (type.contains_kind(TypeKind::user_type)) hinted_types_.push_back(type);
  return convert_term(std::move(term), type);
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
  ASSIGN_OR_RETURN(Term term, compile_uncounted_selector(expression));
  RETURN_IF_ERROR(count_term(term.type));
  return term;
}

Result<Term> TermCompiler::compile_uncounted_selector(const Expression& expression) {
  using enum ExpressionKind;
  switch (expression.kind) {
    case column: {
      ASSIGN_OR_RETURN(const ColumnSchema* schema, find_column(expression.text));
      return compile_column(*schema);
    }
    case type_hint:
      return compile_type_hint(expression, "[selection]");
    case operation:
      return compile_operation(expression, std::nullopt);
    case cast:
      return compile_cast(expression);
    case field:
    case element:
    case slice:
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

Result<Term> TermCompiler::compile_cast(const Expression& expression) {
  const CqlType& target = *expression.type;
  const Expression& source = expression.operands[0];
  const std::optional<TypeKind> literal_kind = find_cast_source_type(source, target.kind);
  ASSIGN_OR_RETURN(Term operand, literal_kind ? compile_term(source, {*literal_kind}, "[cast]")
                                              : compile_selector(source));
  if (target.is_native() && operand.type.kind == target.kind) return operand;
  if (const FunctionBody body = find_cast_function(operand.type.kind, target.kind)) {
    return make_call_term(body, target, {std::move(operand)});
  }
  return make_invalid_error("{} cannot be cast to {}", format_type(operand.type),
                            format_type(target));
}

Result<Term> TermCompiler::compile_member_selection(const Expression& expression) {
  Term call = make_call_term(select_member, {}, {});
  const Expression& operand = expression.operands[0];
  if (expression.kind == ExpressionKind::field && operand.kind == ExpressionKind::column) {
    ASSIGN_OR_RETURN(const ColumnSchema* column, find_column(operand.text));
    if (const std::optional<size_t> index = column->type.find_field(expression.text)) {
      // With a copy of the user type for each field, a plan would grow quadratically.
      call.operands.push_back(make_input_term({column, Attribute::value}, {TypeKind::user_type}));
      call.type = column->type.parameters[*index];
      call.index = *index;
      return call;
    }
  }
  ASSIGN_OR_RETURN(call.operands.emplace_back(), compile_selector(operand));
  const CqlType type = call.operands[0].type;
  if (expression.kind == ExpressionKind::field) {
    const std::optional<size_t> index = type.find_field(expression.text);
    if (!index) {
      return make_invalid_error("type {} has no field {}", format_type(type), expression.text);
    }
    call.type = type.parameters[*index];
    call.index = *index;
    return call;
  }
  if (type.kind != TypeKind::set && type.kind != TypeKind::map) {
    return make_invalid_error("element selection requires a set or a map, not {}",
                              format_type(type));
  }
  const std::string name =
      fmt::format("{}({:.{}})", type.kind == TypeKind::map ? "key" : "value",
                  format_selector(expression.operands[0]), kMaxSelectorNameLength);
  for (const Expression& key : std::span(expression.operands).subspan(1)) {
    ASSIGN_OR_RETURN(call.operands.emplace_back(), compile_term(key, type.parameters[0], name));
  }
  const bool is_slice = expression.kind == ExpressionKind::slice;
  call.type = is_slice ? type : type.parameters.back();
  call.body = is_slice ? select_slice : select_member;
  call.propagates_null = !is_slice;
  return call;
}

}  // namespace widecore::cql
