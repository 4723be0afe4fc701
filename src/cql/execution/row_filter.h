#pragma once

#include <vector>

#include "cql/execution/key_selection.h"
#include "cql/plan/select_plan.h"
#include "cql/value/value_order.h"

namespace widecore::cql {

// The conditions that need ALLOW FILTERING, with their values. Errors: invalid_argument.
class RowFilter {
 public:
  // `plan`, the bound values and the context's arena must outlive the filter.
  Result<> bind_values(const SelectPlan& plan, EvaluationContext& context);

  bool is_empty() const { return conditions_.empty(); }
  // Call when the static columns have changed, since their conditions are tested only once.
  void reset_static_results();
  // Tests the row whose inputs are in `context`. A condition on one of `unknown_inputs` passes.
  Result<bool> test_row(EvaluationContext& context, std::span<const uint32_t> unknown_inputs = {});

 private:
  struct BoundCondition {
    const Condition* condition = nullptr;
    const Term* subject = nullptr;
    SortedValues candidates;
    SortedValues element_key;
    std::optional<bool> static_result;

    bool tests_elements() const {
      return condition->element_key || condition->op >= RelationOperator::contains;
    }
    const CqlType& get_candidate_type() const;
    Result<bool> test_value(Bytes value, size_t& work_bytes) const;
    Result<bool> test_elements(Bytes collection, size_t& work_bytes) const;
  };

  std::vector<BoundCondition> conditions_;
};

}  // namespace widecore::cql
