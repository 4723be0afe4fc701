#include "cql/term/arithmetic.h"

#include <cmath>

#include "cql/value/number.h"
#include "cql/value/temporal.h"
#include "cql/value/value_limits.h"
#include "model/cql_value.h"

namespace widecore::cql {
namespace {

bool is_text(TypeKind kind) { return kind == TypeKind::text || kind == TypeKind::ascii; }

TypeKind find_common_number_type(TypeKind left, TypeKind right) {
  using enum TypeKind;
  if (left == decimal || right == decimal) return decimal;
  const bool has_fraction = is_floating_point(left) || is_floating_point(right);
  if (left == varint || right == varint) return has_fraction ? decimal : varint;
  const TypeKind wider = get_fixed_size(left) > get_fixed_size(right) ? left : right;
  if (!has_fraction) return wider;
  return get_fixed_size(wider) == sizeof(double) ? float64 : float32;
}

// `right` must not be an integer zero for / and %.
template <typename T>
T apply_operator(char symbol, T left, T right) {
  if (symbol == '+') return left + right;
  if (symbol == '-') return left - right;
  if (symbol == '*') return left * right;
  if (symbol == '/') return left / right;
  if constexpr (std::is_floating_point_v<T>) {
    return std::fmod(left, right);
  } else {
    return left % right;
  }
}

Result<> compute_big_operation(ByteBuffer& output, char symbol, TypeKind kind, Bytes left,
                               Bytes right) {
  ASSIGN_OR_RETURN(Decimal result, Decimal::decode_value(kind, left));
  ASSIGN_OR_RETURN(Decimal operand, Decimal::decode_value(kind, right));
  if (symbol == '-') RETURN_IF_ERROR(operand.multiply_by(Decimal(-1)));
  if (symbol == '*') {
    RETURN_IF_ERROR(result.multiply_by(operand));
  } else if (symbol == '/') {
    RETURN_IF_ERROR(kind == TypeKind::decimal ? result.divide_as_decimal(std::move(operand))
                                              : result.divide_as_integer(std::move(operand)));
  } else {
    RETURN_IF_ERROR(symbol == '%' ? result.reduce_modulo(std::move(operand))
                                  : result.add_decimal(std::move(operand)));
  }
  kind == TypeKind::decimal ? result.append_as_decimal(output)
                            : result.append_unscaled_value(output);
  return {};
}

Result<> compute_number(ByteBuffer& output, const Term& call, std::span<const Value> arguments) {
  const auto symbol = static_cast<char>(call.index);
  const TypeKind kind = call.type.kind;
  ByteBuffer left;
  ByteBuffer right;
  RETURN_IF_ERROR(convert_number(left, call.operands[0].type.kind, arguments[0].get_bytes(), kind));
  RETURN_IF_ERROR(
      convert_number(right, call.operands[1].type.kind, arguments[1].get_bytes(), kind));
  if (is_floating_point(kind)) {
    append_floating_point(
        output, apply_operator(symbol, decode_floating_point(left), decode_floating_point(right)),
        kind);
  } else if (!is_fixed_integer(kind)) {
    return compute_big_operation(output, symbol, kind, left, right);
  } else if ((symbol == '/' || symbol == '%') && decode_integer(right) == 0) {
    return make_invalid_error("division by zero");
  } else {
    const auto result =
        apply_operator<__int128_t>(symbol, decode_integer(left), decode_integer(right));
    return append_checked_integer(output, result, kind);
  }
  return {};
}

Result<> compute_time(ByteBuffer& output, const Term& call, std::span<const Value> arguments) {
  const Bytes time = arguments[0].get_bytes();
  const DurationValue duration = decode_duration_value(arguments[1].get_bytes());
  const bool is_date = call.type.kind == TypeKind::date;
  if (duration.nanoseconds % (is_date ? kNanosecondsPerDay : 1'000'000) != 0) {
    return make_invalid_error("a duration that is added to a {} must be whole {}",
                              format_type(call.type), is_date ? "days" : "milliseconds");
  }
  const int64_t sign = call.index == '-' ? -1 : 1;
  const int64_t start = is_date ? decode_date(time) * kMillisecondsPerDay : decode_integer(time);
  const int64_t start_day = divide_floor(start, kMillisecondsPerDay);
  const int64_t day = add_months(start_day, sign * duration.months) + sign * duration.days;
  const int64_t offset =
      (day - start_day) * kMillisecondsPerDay + duration.nanoseconds / 1'000'000 * sign;
  int64_t end = 0;
  if (__builtin_add_overflow(start, offset, &end) ||
      (is_date && !std::in_range<int32_t>(end / kMillisecondsPerDay))) {
    return make_invalid_error("the result exceeds the range of {}", format_type(call.type));
  }
  append_integer(output, is_date ? end / kMillisecondsPerDay + kDateOffset : end, time.size());
  return {};
}

}  // namespace

std::optional<TypeKind> find_operation_type(char symbol, TypeKind left, TypeKind right) {
  const bool is_additive = symbol == '+' || symbol == '-';
  if (is_number(left) && is_number(right)) return find_common_number_type(left, right);
  if (is_text(left) && is_text(right)) {
    if (symbol == '+') return left == right ? left : TypeKind::text;
  } else if (left == TypeKind::timestamp || left == TypeKind::date) {
    if (is_additive && right == TypeKind::duration) return left;
  }
  return std::nullopt;
}

Result<Value> compute_operation(const Term& call, std::span<const Value> arguments,
                                EvaluationContext& context) {
  ByteBuffer output;
  if (is_text(call.type.kind)) {
    RETURN_IF_ERROR(
        check_value_size(arguments[0].get_bytes().size() + arguments[1].get_bytes().size()));
    for (const Value argument : arguments) output.append(argument.get_bytes());
  } else if (arguments[0].get_bytes().empty() || arguments[1].get_bytes().empty()) {
    return Value();
  } else {
    for (size_t index = 0; is_number(call.type.kind) && index < arguments.size(); ++index) {
      RETURN_IF_ERROR(charge_work(context, estimate_arithmetic_work(call.operands[index].type.kind,
                                                                    arguments[index].get_bytes())));
    }
    Result<> status =
        (is_number(call.type.kind) ? compute_number : compute_time)(output, call, arguments);
    if (status) status = validate_value(call.type, output);
    if (!status) {
      return make_call_failure(std::string(1, static_cast<char>(call.index)), call, status.error());
    }
  }
  return context.arena.store_buffer(std::move(output));
}

}  // namespace widecore::cql
