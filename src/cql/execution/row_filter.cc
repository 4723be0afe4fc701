#include "cql/execution/row_filter.h"

#include <algorithm>

#include "model/cql_value.h"

namespace widecore::cql {
namespace {

bool uses_any_input(const Term& term, std::span<const uint32_t> input_indexes) {
  if (term.kind == Term::Kind::input) return std::ranges::count(input_indexes, term.index) != 0;
  return std::ranges::any_of(
      term.operands, [&](const Term& operand) { return uses_any_input(operand, input_indexes); });
}

}  // namespace

Result<> RowFilter::bind_values(const SelectPlan& plan, EvaluationContext& context) {
  for (size_t index = 0; index < plan.filter_subjects.size(); ++index) {
    const Condition& condition = plan.restrictions.filters[index];
    BoundCondition& bound = conditions_.emplace_back(&condition, &plan.filter_subjects[index]);
    ASSIGN_OR_RETURN(bound.candidates, evaluate_candidates(condition, context));
    if (bound.candidates.size() > kMaxInProduct) {
      return make_invalid_error("IN has {} values; the limit is {}", bound.candidates.size(),
                                kMaxInProduct);
    }
    if (!condition.element_key) continue;
    ASSIGN_OR_RETURN(bound.element_key,
                     evaluate_required_term(*condition.element_key, context, "map key"));
  }
  return {};
}

Result<bool> RowFilter::test_row(EvaluationContext& context,
                                 std::span<const uint32_t> unknown_inputs) const {
  for (const BoundCondition& bound : conditions_) {
    if (!unknown_inputs.empty() && uses_any_input(*bound.subject, unknown_inputs)) continue;
    ASSIGN_OR_RETURN(const Value value, evaluate_term(*bound.subject, context));
    if (!value.has_bytes() || !bound.test_value(value.get_bytes())) return false;
  }
  return true;
}

bool RowFilter::BoundCondition::test_value(Bytes value) const {
  if (condition->element_key || condition->op >= RelationOperator::contains) {
    return test_elements(value);
  }
  return std::ranges::any_of(candidates, [&](Bytes candidate) {
    const std::weak_ordering order = compare_values(subject->type, value, candidate);
    if (order == 0) return condition->is_inclusive();
    return order < 0 ? condition->is_upper_bound() : condition->is_lower_bound();
  });
}

bool RowFilter::BoundCondition::test_elements(Bytes collection) const {
  const std::vector<CqlType>& types = subject->type.parameters;
  const size_t offset = condition->op == RelationOperator::contains_key ? 0 : types.size() - 1;
  const ElementList elements = split_elements(subject->type, collection);
  for (size_t index = 0; index < elements.size(); index += types.size()) {
    if (compare_values(types[offset], elements[index + offset].get_bytes(), candidates[0]) == 0 &&
        (!condition->element_key ||
         compare_values(types[0], elements[index].get_bytes(), element_key) == 0)) {
      return true;
    }
  }
  return false;
}

}  // namespace widecore::cql
