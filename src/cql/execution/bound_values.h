#pragma once

#include <span>
#include <string_view>
#include <vector>

#include "cql/term/term_compiler.h"

namespace widecore::cql {

// Checks a request's untrusted values against the markers of a statement.
class BoundValues {
 public:
  // `names` is empty, or has a name for each value. Sets `context.bound_values`, which points into
  // `values`, the context's arena or this object.
  // Errors: invalid_argument: a value is missing or not valid for its marker's type.
  Result<> bind_values(std::span<const BindMarker> markers, std::span<const Value> values,
                       std::span<const std::string_view> names, EvaluationContext& context);
  // The values with their null fields as the client has encoded them. Empty if that is no
  // different.
  std::span<const Value> get_legacy_values() const { return legacy_values_; }

 private:
  Result<> order_by_name(std::span<const BindMarker> markers, std::span<const Value> values,
                         std::span<const std::string_view> names);

  std::vector<Value> changed_values_;  // Used only if a value moves or is normalized.
  std::vector<Value> legacy_values_;
};

}  // namespace widecore::cql
