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
    ASSIGN_OR_RETURN(const BytesList candidates, evaluate_candidates(condition, context));
    if (candidates.size() > kMaxInProduct) {
      return make_invalid_error("IN has {} values; the limit is {}", candidates.size(),
                                kMaxInProduct);
    }
    RETURN_IF_ERROR(
        bound.candidates.assign_values(bound.get_candidate_type(), candidates, context.work_bytes));
    if (!condition.element_key) continue;
    ASSIGN_OR_RETURN(const Bytes key,
                     evaluate_required_term(*condition.element_key, context, "map key"));
    RETURN_IF_ERROR(bound.element_key.assign_values(bound.subject->type.parameters[0], {&key, 1},
                                                    context.work_bytes));
  }
  return {};
}

void RowFilter::reset_static_results() {
  for (BoundCondition& bound : conditions_) bound.static_result.reset();
}

Result<bool> RowFilter::test_row(EvaluationContext& context,
                                 std::span<const uint32_t> unknown_inputs) {
  for (BoundCondition& bound : conditions_) {
    if (!unknown_inputs.empty() && uses_any_input(*bound.subject, unknown_inputs)) continue;
    ASSIGN_OR_RETURN(const Value value, evaluate_term(*bound.subject, context));
    if (!value.has_bytes()) return false;
    ASSIGN_OR_RETURN(const bool is_match,
                     bound.static_result ? *bound.static_result
                                         : bound.test_value(value.get_bytes(), context.work_bytes));
    if (bound.condition->columns[0].kind == ColumnKind::static_column)
      bound.static_result = is_match;
    if (!is_match) return false;
  }
  return true;
}

const CqlType& RowFilter::BoundCondition::get_candidate_type() const {
  if (!tests_elements()) return subject->type;
  const std::vector<CqlType>& types = subject->type.parameters;
  return condition->op == RelationOperator::contains_key ? types.front() : types.back();
}

Result<bool> RowFilter::BoundCondition::test_value(Bytes value, size_t& work_bytes) const {
  if (tests_elements()) return test_elements(value, work_bytes);
  if (condition->is_equality()) return candidates.contains_value(value, work_bytes);
  ASSIGN_OR_RETURN(const std::weak_ordering order,
                   candidates.compare_with_first(value, work_bytes));
  if (order == 0) return condition->is_inclusive();
  return order < 0 ? condition->is_upper_bound() : condition->is_lower_bound();
}

Result<bool> RowFilter::BoundCondition::test_elements(Bytes collection, size_t& work_bytes) const {
  const bool is_map = subject->type.kind == TypeKind::map;
  ByteReader reader(collection);
  reader.read_bytes(sizeof(int32_t));
  while (!reader.is_at_end()) {
    const Bytes key = read_element(reader).value_or(Bytes());
    const Bytes value = is_map ? read_element(reader).value_or(Bytes()) : key;
    if (condition->element_key) {
      ASSIGN_OR_RETURN(const bool has_key, element_key.contains_value(key, work_bytes));
      if (!has_key) continue;
    }
    const Bytes operand = condition->op == RelationOperator::contains_key ? key : value;
    ASSIGN_OR_RETURN(const bool is_match, candidates.contains_value(operand, work_bytes));
    if (is_match) return true;
  }
  return false;
}

}  // namespace widecore::cql
