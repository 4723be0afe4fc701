#include "cql/execution/execution_services.h"

#include "cql/value/temporal.h"

namespace widecore::cql {

Result<> evaluate_timeout(const std::optional<Term>& term, EvaluationContext& context,
                          Duration& timeout) {
  if (!term) return {};
  ASSIGN_OR_RETURN(const Value value, evaluate_term(*term, context));
  if (value.is_unset()) return {};
  const DurationValue duration = decode_duration_value(value.get_bytes());
  timeout = Duration(duration.nanoseconds);
  if (duration.months != 0 || duration.days != 0 || timeout <= 0ns || timeout >= 24h) {
    return make_invalid_error("USING TIMEOUT must be positive and less than 24h");
  }
  return {};
}

}  // namespace widecore::cql
