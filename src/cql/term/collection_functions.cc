#include "cql/term/collection_functions.h"

#include "cql/term/aggregate.h"
#include "cql/term/functions.h"
#include "cql/value/value_order.h"
#include "model/cql_value.h"

namespace widecore::cql {
namespace {

using Arguments = std::span<const Value>;

// `call.index` is 0 for the keys and 1 for the values.
Result<Value> project_map(const Term& call, Arguments arguments, EvaluationContext& context) {
  const ElementList elements = split_elements(call.operands[0].type, arguments[0].get_bytes());
  ElementList projected;
  for (size_t index = call.index; index < elements.size(); index += 2) {
    projected.push_back(elements[index]);
  }
  return build_composite_value(call, projected, context);
}

Result<Value> count_elements(const Term&, Arguments arguments, EvaluationContext&) {
  return arguments[0].get_bytes().substr(0, sizeof(int32_t));
}

// `call.index` is the AggregateKind.
Result<Value> aggregate_elements(const Term& call, Arguments arguments,
                                 EvaluationContext& context) {
  const Aggregate aggregate{static_cast<AggregateKind>(call.index),
                            {.kind = Term::Kind::input, .type = call.type}};
  Accumulator accumulator(aggregate);
  EvaluationContext element_context = context;
  for (const Value& element : split_elements(call.operands[0].type, arguments[0].get_bytes())) {
    element_context.inputs = {&element, 1};
    RETURN_IF_ERROR(accumulator.add_row(element_context));
  }
  context.work_bytes = element_context.work_bytes;
  return accumulator.compute_result(context.arena);
}

struct KeySearchResult {
  size_t index = 0;  // Of the first entry whose key is not below the searched one.
  bool is_found = false;
};

// `elements` are those of a set or map, which are sorted.
Result<KeySearchResult> search_key(const CqlType& type, const ElementList& elements, Bytes key,
                                   EvaluationContext& context) {
  SortedValues searched;
  RETURN_IF_ERROR(searched.assign_values(type.parameters[0], {&key, 1}, context.work_bytes));
  const size_t stride = type.parameters.size();
  size_t start = 0;
  for (size_t end = elements.size() / stride; start < end;) {
    const size_t middle = (start + end) / 2;
    ASSIGN_OR_RETURN(
        const std::weak_ordering order,
        searched.compare_with_first(elements[middle * stride].get_bytes(), context.work_bytes));
    if (order == 0) return KeySearchResult{middle, true};
    if (order < 0) {
      start = middle + 1;
    } else {
      end = middle;
    }
  }
  return KeySearchResult{start, false};
}

}  // namespace

std::optional<Term> make_collection_call(std::string_view name, Term operand) {
  constexpr std::string_view kAggregatePrefix = "collection";
  const CqlType type = operand.type;
  const auto make_call = [&](FunctionBody body, CqlType result_type, uint32_t index) {
    Term call = make_call_term(body, std::move(result_type), {std::move(operand)});
    call.index = index;
    return call;
  };
  const bool is_map = type.kind == TypeKind::map;
  if (is_map && name == "mapkeys") {
    return make_call(project_map, make_set_type(type.parameters[0], /*is_frozen=*/true), 0);
  }
  if (is_map && name == "mapvalues") {
    return make_call(project_map, make_list_type(type.parameters[1], /*is_frozen=*/true), 1);
  }
  if (!type.is_collection() || !name.starts_with(kAggregatePrefix)) return std::nullopt;
  const std::optional<AggregateKind> kind =
      find_aggregate_kind(name.substr(kAggregatePrefix.size()));
  if (kind == AggregateKind::count) return make_call(count_elements, {TypeKind::int32}, 0);
  if (!kind || is_map || !accepts_argument(*kind, type.parameters[0])) return std::nullopt;
  return make_call(aggregate_elements, type.parameters[0], std::to_underlying(*kind));
}

Result<Value> select_member(const Term& call, Arguments arguments, EvaluationContext& context) {
  const CqlType& type = call.operands[0].type;
  const bool has_key = type.is_collection();
  size_t index = call.index;
  Value member;
  if (has_key) {
    const ElementList elements = split_elements(type, arguments[0].get_bytes());
    ASSIGN_OR_RETURN(const KeySearchResult result,
                     search_key(type, elements, arguments.back().get_bytes(), context));
    if (!result.is_found) return Value();
    index = result.index;
    member = elements[(index + 1) * type.parameters.size() - 1];
  } else {
    // `type` may lack its fields, and the value may end before the selected one.
    ByteReader reader(arguments[0].get_bytes());
    for (size_t position = 0; position <= index && !reader.is_at_end(); ++position) {
      const std::optional<Bytes> field = read_element(reader);
      if (position == index && field) member = *field;
    }
  }
  if (member.is_null() || arguments.size() == (has_key ? 2 : 1)) return member;
  const CqlType& attribute_type = call.operands[1].type;
  if (attribute_type.is_native()) return arguments[1];
  return split_elements(attribute_type, arguments[1].get_bytes())[index];
}

Result<Value> select_slice(const Term& call, Arguments arguments, EvaluationContext& context) {
  const CqlType& type = call.type;
  const ElementList elements = split_elements(type, arguments[0].get_bytes());
  const size_t stride = type.parameters.size();
  size_t start = 0;
  size_t end = elements.size();
  if (!arguments[1].is_null()) {
    ASSIGN_OR_RETURN(const KeySearchResult lower,
                     search_key(type, elements, arguments[1].get_bytes(), context));
    start = lower.index * stride;
  }
  if (!arguments[2].is_null()) {
    ASSIGN_OR_RETURN(const KeySearchResult upper,
                     search_key(type, elements, arguments[2].get_bytes(), context));
    end = (upper.index + (upper.is_found ? 1 : 0)) * stride;
  }
  const Arguments selected = Arguments(elements).first(end).subspan(std::min(start, end));
  if (arguments[0].is_null() || (selected.empty() && !type.is_frozen)) return Value();
  return build_composite_value(call, selected, context);
}

}  // namespace widecore::cql
