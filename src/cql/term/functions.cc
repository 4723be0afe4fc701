#include "cql/term/functions.h"

#include <algorithm>

#include "cql/outdated_schema.h"
#include "cql/value/json.h"
#include "cql/value/native_text.h"
#include "cql/value/number.h"
#include "cql/value/temporal.h"
#include "cql/value/uuid_generator.h"
#include "cql/value/value_limits.h"
#include "cql/value/value_order.h"
#include "model/big_integer.h"
#include "model/cql_value.h"
#include "model/key_codec.h"
#include "model/token.h"

namespace widecore::cql {
namespace {

using Arguments = std::span<const Value>;

Value store_value(EvaluationContext& context, ByteBuffer buffer) {
  return context.arena.store_buffer(std::move(buffer));
}

// Returns the timestamp, date or time of day, or the milliseconds as a bigint.
Result<Value> store_time(EvaluationContext& context, TypeKind kind, int64_t milliseconds) {
  int64_t value = milliseconds;
  if (kind == TypeKind::date) {
    value = divide_floor(value, kMillisecondsPerDay) + kDateOffset;
    if (!std::in_range<uint32_t>(value)) {
      return make_invalid_error("timestamp {} exceeds the range of date", milliseconds);
    }
  }
  if (kind == TypeKind::time) value = value % kMillisecondsPerDay * 1'000'000;
  ByteBuffer output;
  append_integer(output, value, get_fixed_size(kind));
  return store_value(context, std::move(output));
}

Result<Value> get_current_time(const Term& call, Arguments, EvaluationContext& context) {
  return store_time(context, call.type.kind, context.now_microseconds / 1000);
}

Result<Value> generate_random_uuid(const Term&, Arguments, EvaluationContext& context) {
  return store_value(context, context.uuid_generator->generate_random_uuid());
}

Result<Value> generate_timeuuid(const Term&, Arguments, EvaluationContext& context) {
  return store_value(context, context.uuid_generator->generate_timeuuid(context.now_microseconds));
}

template <bool kIsMaximum>
Result<Value> get_timeuuid_bound(const Term&, Arguments arguments, EvaluationContext& context) {
  if (arguments[0].get_bytes().empty()) return Value();
  ByteBuffer output;
  append_timeuuid_bound(output, decode_integer(arguments[0].get_bytes()), kIsMaximum);
  return store_value(context, std::move(output));
}

Result<Value> convert_time(const Term& call, Arguments arguments, EvaluationContext& context) {
  const Bytes value = arguments[0].get_bytes();
  if (value.empty()) return Value();
  const auto milliseconds = [&]() -> int64_t {
    if (value.size() == get_fixed_size(TypeKind::timeuuid)) return get_timeuuid_milliseconds(value);
    if (value.size() != get_fixed_size(TypeKind::date)) return decode_integer(value);
    return decode_date(value) * kMillisecondsPerDay;
  }();
  return store_time(context, call.type.kind, milliseconds);
}

Result<Value> reinterpret_value(const Term& call, Arguments arguments, EvaluationContext&) {
  RETURN_IF_ERROR(validate_value(call.type, arguments[0].get_bytes()));
  return arguments[0];
}

// A partition key is compared by its bytes, so a varint must get the form that its literal has.
Result<Value> convert_assignable_value(const Term& call, Arguments arguments, EvaluationContext&) {
  const bool is_widened = call.type.kind == TypeKind::varint;
  return is_widened ? Value(trim_big_integer(arguments[0].get_bytes())) : arguments[0];
}

Result<Value> cast_number(const Term& call, Arguments arguments, EvaluationContext& context) {
  if (arguments[0].get_bytes().empty()) return Value();
  ByteBuffer output;
  RETURN_IF_ERROR(
      convert_number(output, call.operands[0].type.kind, arguments[0].get_bytes(), call.type.kind));
  RETURN_IF_ERROR(validate_value(call.type, output));
  return store_value(context, std::move(output));
}

Result<Value> cast_to_text(const Term& call, Arguments arguments, EvaluationContext& context) {
  if (arguments[0].get_bytes().empty()) return Value();
  ASSIGN_OR_RETURN(const std::string text,
                   format_native_value(call.operands[0].type.kind, arguments[0].get_bytes()));
  return store_value(context, ByteBuffer(text));
}

std::vector<NativeFunction> make_time_conversions(TypeKind result) {
  std::vector<NativeFunction> functions;
  for (const TypeKind source : {TypeKind::timestamp, TypeKind::timeuuid, TypeKind::date}) {
    if (source != result) functions.push_back({{source}, result, convert_time});
  }
  return functions;
}

}  // namespace

std::string normalize_function_name(std::string_view name) {
  std::string normalized(name);
  std::erase(normalized, '_');
  return normalized;
}

std::vector<NativeFunction> find_native_functions(std::string_view name) {
  using enum TypeKind;
  if (name == "now" || name == "currenttimeuuid") return {{{}, timeuuid, generate_timeuuid}};
  if (name == "uuid") return {{{}, uuid, generate_random_uuid}};
  if (name == "currenttimestamp") return {{{}, timestamp, get_current_time}};
  if (name == "currentdate") return {{{}, date, get_current_time}};
  if (name == "currenttime") return {{{}, time, get_current_time}};
  if (name == "mintimeuuid") return {{{timestamp}, timeuuid, get_timeuuid_bound<false>}};
  if (name == "maxtimeuuid") return {{{timestamp}, timeuuid, get_timeuuid_bound<true>}};
  if (name == "todate") return make_time_conversions(date);
  if (name == "totimestamp") return make_time_conversions(timestamp);
  if (name == "tounixtimestamp") return make_time_conversions(bigint);
  const auto find_convertible_type = [](std::string_view type_name) {
    const std::optional<TypeKind> kind = find_native_type(type_name);
    return kind == blob ? std::nullopt : kind;
  };
  if (name.starts_with("blobas")) {
    if (const auto kind = find_convertible_type(name.substr(6))) {
      return {{{blob}, *kind, reinterpret_value}};
    }
  } else if (name.ends_with("asblob")) {
    if (const auto kind = find_convertible_type(name.substr(0, name.size() - 6))) {
      return {{{*kind}, blob, reinterpret_value}};
    }
  }
  return {};
}

FunctionBody find_cast_function(TypeKind source, TypeKind target) {
  using enum TypeKind;
  if (is_number(source) && is_number(target)) return cast_number;
  if (source == ascii && target == text) return reinterpret_value;
  if (target == text || target == ascii) {
    const bool has_text_form = source < duration && source != blob && source != text;
    return has_text_form ? cast_to_text : nullptr;
  }
  if ((source == bigint && target == date) || (source == timestamp && target == bigint)) {
    return convert_time;
  }
  const bool is_instant = source == timeuuid || source == timestamp || source == date;
  return is_instant && (target == timestamp || target == date) ? convert_time : nullptr;
}

// The type of a call selects what its body computes, so it must never be replaced.
Term convert_term(Term term, const CqlType& type) {
  if (term.type == type) return term;
  Term call = make_call_term(convert_assignable_value, type, {std::move(term)});
  call.propagates_unset = true;
  return call;
}

bool generates_uuid(const Term& term) {
  return term.body == generate_random_uuid || term.body == generate_timeuuid ||
         std::ranges::any_of(term.operands, generates_uuid);
}

Result<Value> build_composite_value(const Term& call, Arguments arguments,
                                    EvaluationContext& context) {
  const CqlType& type = call.type;
  ByteBuffer output;
  if (type.kind == TypeKind::vector) {
    for (const Value argument : arguments) {
      if (argument.get_bytes().empty()) {
        return make_invalid_error("null and empty values are not supported inside vectors");
      }
      output.append(argument.get_bytes());
    }
    return store_value(context, std::move(output));
  }
  if (type.is_collection()) {
    if (std::ranges::any_of(arguments, &Value::is_null)) {
      return make_invalid_error("null is not supported inside collections");
    }
    append_big_endian<int32_t>(output, arguments.size() / type.parameters.size());
  }
  size_t size = 0;
  for (const Value argument : arguments) size += sizeof(int32_t) + argument.get_bytes().size();
  RETURN_IF_ERROR(check_value_size(size));
  for (const Value argument : arguments) protocol::append_value(output, argument);
  if (type.kind != TypeKind::set && type.kind != TypeKind::map) {
    return store_value(context, std::move(output));
  }
  RETURN_IF_ERROR(charge_normalization(type, output, context.work_bytes));
  ByteBuffer normalized;
  append_normalized_value(normalized, type, output);
  return store_value(context, std::move(normalized));
}

Result<Value> compute_key_token(const Term&, Arguments arguments, EvaluationContext& context) {
  absl::InlinedVector<Bytes, 4> components;
  for (const Value argument : arguments) components.push_back(argument.get_bytes());
  ByteBuffer buffer;
  Token token = kMinToken;
  if (components.size() > 1 || !components[0].empty()) {
    RETURN_IF_ERROR(append_partition_key(buffer, components));
    token = compute_token(buffer);
  }
  buffer.clear();
  append_big_endian(buffer, token);
  return store_value(context, std::move(buffer));
}

Result<Value> encode_json_value(const Term& call, Arguments arguments, EvaluationContext& context) {
  using enum TypeKind;
  const CqlType& type = call.operands[0].type;
  // As in Cassandra, an empty number, time or id is null to this function, but "" to SELECT JSON.
  const bool is_null = arguments[0].get_bytes().empty() && type.is_native() && type.kind != text &&
                       type.kind != ascii && type.kind != blob;
  ByteBuffer output;
  RETURN_IF_ERROR(
      convert_to_json(output, type, is_null ? std::nullopt : get_optional_bytes(arguments[0])));
  return store_value(context, std::move(output));
}

Result<Value> decode_json_value(const Term& call, Arguments arguments, EvaluationContext& context) {
  const Result<JsonNode> node = parse_json(arguments[0].get_bytes());
  if (!node) return make_call_failure("from_json", call, node.error());
  if (node->kind == JsonNode::Kind::null) return Value();
  ByteBuffer output;
  const Result<> status = convert_from_json(output, call.type, *node, context.work_bytes);
  if (!status) {
    return mark_schema_dependent(make_call_failure("from_json", call, status.error()),
                                 call.type.contains_kind(TypeKind::user_type));
  }
  return store_value(context, std::move(output));
}

Result<Value> encode_json_row(const Term& call, Arguments arguments, EvaluationContext& context) {
  ByteBuffer output("{");
  for (size_t index = 0; index < arguments.size(); ++index) {
    if (index > 0) output.append(index % 2 == 0 ? ", " : ": ");
    RETURN_IF_ERROR(
        convert_to_json(output, call.operands[index].type, get_optional_bytes(arguments[index])));
  }
  output.push_back('}');
  return store_value(context, std::move(output));
}

}  // namespace widecore::cql
