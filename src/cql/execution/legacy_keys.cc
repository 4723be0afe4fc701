#include "cql/execution/legacy_keys.h"

#include <algorithm>

#include "cql/term/functions.h"

namespace widecore::cql {

Result<LegacyKeys> evaluate_legacy_keys(const Restrictions& restrictions,
                                        std::span<const Bytes> keys, const BoundValues& values,
                                        EvaluationContext context) {
  const auto has_generated_value = [](const Condition& condition) {
    return std::ranges::any_of(condition.values, generates_uuid);
  };
  LegacyKeys legacy_keys;
  if (values.get_legacy_values().empty() ||
      std::ranges::any_of(restrictions.partition_key, has_generated_value)) {
    return legacy_keys;
  }
  context.bound_values = values.get_legacy_values();
  // Both forms of a value compare as equal, so the keys have the same order.
  ASSIGN_OR_RETURN(const BytesList forms, evaluate_partition_keys(restrictions, context));
  for (size_t index = 0; index < keys.size() && forms.size() == keys.size(); ++index) {
    if (forms[index] != keys[index]) legacy_keys.emplace(keys[index], forms[index]);
  }
  return legacy_keys;
}

}  // namespace widecore::cql
