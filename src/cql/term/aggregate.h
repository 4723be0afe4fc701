#pragma once

#include <optional>

#include "cql/term/term.h"
#include "cql/value/number.h"

namespace widecore::cql {

enum class AggregateKind : uint8_t { count, min, max, sum, avg };

std::optional<AggregateKind> find_aggregate_kind(std::string_view name);

inline bool accepts_argument(AggregateKind kind, const CqlType& type) {
  return (kind != AggregateKind::sum && kind != AggregateKind::avg) || is_number(type.kind);
}

struct Aggregate {
  AggregateKind kind = AggregateKind::count;
  Term argument;  // For count(*), a constant.
};

// Computes one aggregate over one group. Null values are ignored.
// Errors: invalid_argument: a sum exceeds the range of its type, or as charge_work().
class Accumulator {
 public:
  // `aggregate` must outlive the accumulator.
  explicit Accumulator(const Aggregate& aggregate) : aggregate_(&aggregate) {}

  Result<> add_row(EvaluationContext& context);
  size_t get_retained_bytes() const { return extreme_value_.size(); }
  // Must be the last call. The result is in `arena`.
  Result<Value> compute_result(ValueArena& arena);

 private:
  Result<> add_to_sum(TypeKind kind, Bytes value);

  const Aggregate* aggregate_;
  uint64_t value_count_ = 0;
  ByteBuffer extreme_value_;
  __int128_t integer_sum_ = 0;
  double floating_sum_ = 0;
  double floating_compensation_ = 0;  // Of Kahan summation.
  long double extended_sum_ = 0;      // Replaces `floating_sum_` if that overflows.
  std::optional<Decimal> decimal_sum_;
};

}  // namespace widecore::cql
