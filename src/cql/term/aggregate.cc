#include "cql/term/aggregate.h"

#include <cmath>

#include "cql/value/value_order.h"
#include "model/cql_value.h"

namespace widecore::cql {

std::optional<AggregateKind> find_aggregate_kind(std::string_view name) {
  if (name == "count") return AggregateKind::count;
  if (name == "min") return AggregateKind::min;
  if (name == "max") return AggregateKind::max;
  if (name == "sum") return AggregateKind::sum;
  if (name == "avg") return AggregateKind::avg;
  return std::nullopt;
}

Result<> Accumulator::add_row(EvaluationContext& context) {
  ASSIGN_OR_RETURN(const Value value, evaluate_term(aggregate_->argument, context));
  if (!value.has_bytes()) return {};
  const CqlType& type = aggregate_->argument.type;
  const AggregateKind kind = aggregate_->kind;
  if (kind != AggregateKind::count) {
    RETURN_IF_ERROR(charge_work(context, value.get_bytes().size() * kWorkPerComputedByte));
  }
  if (kind == AggregateKind::sum || kind == AggregateKind::avg) {
    if (value.get_bytes().empty()) return {};
    RETURN_IF_ERROR(charge_work(context, estimate_arithmetic_work(type.kind, value.get_bytes())));
    RETURN_IF_ERROR(add_to_sum(type.kind, value.get_bytes()));
  } else if (kind != AggregateKind::count && value.get_bytes() != extreme_value_.view()) {
    RETURN_IF_ERROR(charge_comparison(type, value.get_bytes(), extreme_value_, context.work_bytes));
    const auto order = value_count_ == 0 ? std::weak_ordering::equivalent
                                         : compare_values(type, value.get_bytes(), extreme_value_);
    if (value_count_ == 0 || (kind == AggregateKind::min ? order < 0 : order > 0)) {
      extreme_value_.assign(value.get_bytes());
    }
  }
  ++value_count_;
  return {};
}

Result<> Accumulator::add_to_sum(TypeKind kind, Bytes value) {
  if (is_fixed_integer(kind)) {
    integer_sum_ += decode_integer(value);
  } else if (is_floating_point(kind)) {
    const double addend = decode_floating_point(value) - floating_compensation_;
    const double sum = floating_sum_ + addend;
    floating_compensation_ = std::isfinite(sum) ? (sum - floating_sum_) - addend : 0;
    floating_sum_ = sum;
    extended_sum_ += decode_floating_point(value);
  } else {
    ASSIGN_OR_RETURN(Decimal addend, Decimal::decode_value(kind, value));
    if (!decimal_sum_) decimal_sum_.emplace();
    return decimal_sum_->add_decimal(std::move(addend));
  }
  return {};
}

Result<Value> Accumulator::compute_result(ValueArena& arena) {
  const TypeKind type = aggregate_->argument.type.kind;
  const AggregateKind kind = aggregate_->kind;
  if (kind == AggregateKind::min || kind == AggregateKind::max) {
    return value_count_ == 0 ? Value() : arena.store_buffer(std::move(extreme_value_));
  }
  const int64_t divisor = kind == AggregateKind::avg ? std::max<int64_t>(value_count_, 1) : 1;
  ByteBuffer output;
  if (kind == AggregateKind::count) {
    append_big_endian(output, value_count_);
  } else if (is_fixed_integer(type)) {
    RETURN_IF_ERROR(append_checked_integer(output, integer_sum_ / divisor, type));
  } else if (is_floating_point(type)) {
    const double result = std::isfinite(floating_sum_)
                              ? floating_sum_ / static_cast<double>(divisor)
                              : static_cast<double>(extended_sum_ / divisor);
    if (std::isfinite(extended_sum_)) {
      RETURN_IF_ERROR(append_finite_floating_point(output, result, type));
    } else {
      append_floating_point(output, result, type);
    }
  } else {
    Decimal sum = decimal_sum_ ? std::move(*decimal_sum_) : Decimal();
    const bool is_decimal = type == TypeKind::decimal;
    sum.divide_by(divisor, /*is_rounding=*/is_decimal);
    is_decimal ? sum.append_as_decimal(output) : sum.append_unscaled_value(output);
    RETURN_IF_ERROR(validate_value(aggregate_->argument.type, output));
  }
  return arena.store_buffer(std::move(output));
}

}  // namespace widecore::cql
