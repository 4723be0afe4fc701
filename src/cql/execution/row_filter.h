#pragma once

#include <vector>

#include "cql/execution/key_selection.h"
#include "cql/plan/select_plan.h"

namespace widecore::cql {

// The conditions that need ALLOW FILTERING, with their values. Errors: invalid_argument.
class RowFilter {
 public:
  // `plan`, the bound values and the context's arena must outlive the filter.
  Result<> bind_values(const SelectPlan& plan, EvaluationContext& context);

  bool is_empty() const { return conditions_.empty(); }
  // Tests the row whose inputs are in `context`. A condition on one of `unknown_inputs` passes.
  Result<bool> test_row(EvaluationContext& context,
                        std::span<const uint32_t> unknown_inputs = {}) const;

 private:
  struct BoundCondition {
    const Condition* condition = nullptr;
    const Term* subject = nullptr;
    BytesList candidates;
    Bytes element_key;

    bool test_value(Bytes value) const;
    bool test_elements(Bytes collection) const;
  };

  std::vector<BoundCondition> conditions_;
};

}  // namespace widecore::cql
