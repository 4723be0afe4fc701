#include "cql/term/term.h"

#include <algorithm>

#include "cql/value/number.h"
#include "cql/value/value_limits.h"
#include "model/cql_value.h"
#include "protocol/error.h"

namespace widecore::cql {

Result<Value> evaluate_call(const Term& call, EvaluationContext& context) {
  ElementList arguments;
  bool has_null_argument = false;
  size_t work_bytes = 0;
  size_t computed_argument_bytes = 0;
  for (const Term& operand : call.operands) {
    const size_t previous_buffer_count = context.arena.get_buffer_count();
    ASSIGN_OR_RETURN(const Value argument, evaluate_term(operand, context));
    if (context.arena.get_buffer_count() != previous_buffer_count) {
      computed_argument_bytes += argument.get_bytes().size();
      RETURN_IF_ERROR(check_value_size(computed_argument_bytes));
    }
    if (argument.is_unset()) {
      if (call.propagates_unset) return argument;
      return make_invalid_error("invalid unset value in an expression of type {}",
                                format_type(call.type));
    }
    has_null_argument = has_null_argument || argument.is_null();
    work_bytes += kWorkPerItem + argument.get_bytes().size();
    arguments.push_back(argument);
  }
  RETURN_IF_ERROR(charge_work(context, work_bytes));
  if (has_null_argument && call.propagates_null) return Value();
  const size_t buffer_count = context.arena.get_buffer_count();
  ASSIGN_OR_RETURN(const Value result, call.body(call, arguments, context));
  const bool is_computed = context.arena.get_buffer_count() != buffer_count;
  const size_t computed_bytes = is_computed ? result.get_bytes().size() : 0;
  RETURN_IF_ERROR(check_value_size(computed_bytes));
  RETURN_IF_ERROR(charge_work(context, kWorkPerItem + computed_bytes * kWorkPerComputedByte));
  return result;
}

std::unexpected<Error> make_call_failure(std::string_view name, const Term& call,
                                         const Error& cause) {
  std::vector<std::string> argument_types(call.operands.size());
  std::ranges::transform(call.operands, argument_types.begin(), format_type, &Term::type);
  return protocol::make_function_failure(name, argument_types, cause.message);
}

Result<Bytes> evaluate_required_term(const Term& term, EvaluationContext& context,
                                     std::string_view receiver_name) {
  ASSIGN_OR_RETURN(const Value value, evaluate_term(term, context));
  if (value.has_bytes()) return value.get_bytes();
  return make_invalid_error("invalid {} value for {}", value.is_null() ? "null" : "unset",
                            receiver_name);
}

Result<std::optional<int64_t>> evaluate_integer_option(const std::optional<Term>& term,
                                                       EvaluationContext& context,
                                                       std::string_view option_name) {
  if (!term) return std::nullopt;
  ASSIGN_OR_RETURN(const Value value, evaluate_term(*term, context));
  if (value.is_unset()) return std::nullopt;
  if (value.get_bytes().empty()) {
    return make_invalid_error("invalid null or empty value for {}", option_name);
  }
  return decode_integer(value.get_bytes());
}

ElementList split_elements(const CqlType& type, Bytes value) {
  ByteReader reader(value);
  if (type.is_collection()) reader.read_bytes(sizeof(int32_t));
  ElementList elements;
  while (!reader.is_at_end()) {
    const std::optional<Bytes> element = read_element(reader);
    elements.push_back(element ? Value(*element) : Value());
  }
  if (!type.is_collection()) elements.resize(type.parameters.size());
  return elements;
}

}  // namespace widecore::cql
