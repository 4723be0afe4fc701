#include "cql/term/expression_rules.h"

#include <algorithm>

#include "cql/term/functions.h"
#include "cql/value/native_text.h"
#include "cql/value/number.h"
#include "model/cql_text.h"

namespace widecore::cql {
namespace {

bool is_any_of(TypeKind kind, std::initializer_list<TypeKind> kinds) {
  return std::ranges::find(kinds, kind) != kinds.end();
}

}  // namespace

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
         (is_any_of(target.kind, {bigint, counter}) && is_any_of(source.kind, {bigint, counter})) ||
         (is_any_of(target.kind, {bigint, timestamp}) &&
          is_any_of(source.kind, {bigint, timestamp}));
}

bool is_literal_assignable(ExpressionKind literal, TypeKind kind) {
  using enum TypeKind;
  switch (literal) {
    case ExpressionKind::string:
      return is_any_of(kind, {ascii, text, inet, date, time, timestamp});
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

bool is_json_decoding(const Expression& expression) {
  return expression.kind == ExpressionKind::function_call && expression.operands.size() == 1 &&
         normalize_function_name(expression.text) == "fromjson";
}

bool has_intrinsic_type(const Expression& expression) {
  return expression.kind >= ExpressionKind::type_hint && !is_json_decoding(expression);
}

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

std::optional<TypeKind> find_cast_source_type(const Expression& literal, TypeKind target) {
  using enum ExpressionKind;
  if (literal.kind == null)
    return CqlType{target}.is_native() ? std::optional(target) : std::nullopt;
  if (literal.kind > duration) return std::nullopt;
  // An integer is a count of milliseconds to CAST, but of days in a date literal.
  if (literal.kind == integer && target == TypeKind::date) return TypeKind::bigint;
  if (is_literal_assignable(literal.kind, target)) return target;
  if (literal.kind == floating && is_number(target)) return TypeKind::decimal;
  if (literal.kind == boolean) return TypeKind::boolean;
  if (literal.kind == uuid) return TypeKind::uuid;
  return find_default_type(literal);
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
    case slice: {
      const auto format_bound = [](const Expression& bound) {
        return bound.kind == null ? "" : format_selector(bound);
      };
      return fmt::format("{}[{}..{}]", format_first_operand(), format_bound(expression.operands[1]),
                         format_bound(expression.operands[2]));
    }
    case function_call:
      if (expression.text == "count" && expression.operands.empty()) return "count";
      return fmt::format(
          "{}{}({})",
          expression.text == "ttl" || expression.text.ends_with("writetime") ? "" : "system.",
          expression.text, format_operands(expression));
    default:
      return expression.text;
  }
}

}  // namespace widecore::cql
