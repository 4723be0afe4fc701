#pragma once

#include <absl/container/inlined_vector.h>

#include <map>
#include <string>

#include "cql/plan/restrictions.h"
#include "model/token.h"

// Evaluates Restrictions to keys and ranges. Views point into the bound values, the plan or the
// context's arena. Errors of all functions: invalid_argument.
namespace widecore::cql {

// The greatest number of partitions, and of clustering prefixes, that IN relations may select.
constexpr size_t kMaxInProduct = 10'000;

using BytesList = absl::InlinedVector<Bytes, 2>;

// Returns the values on the right side. None is null, nor is a field of a multi-column value.
Result<BytesList> evaluate_candidates(const Condition& condition, EvaluationContext& context);

// Returns the distinct keys, in the order of their values.
Result<BytesList> evaluate_partition_keys(const Restrictions& restrictions,
                                          EvaluationContext& context);

// Returns the distinct encoded prefixes in ascending order. Without restrictions that is the one
// empty prefix.
Result<BytesList> evaluate_clustering_prefixes(const Restrictions& restrictions,
                                               EvaluationContext& context);

// Maps the components of clustering values that need an exact key to those values.
using ExactKeys = std::map<std::pair<ColumnId, std::string>, Bytes>;
Result<ExactKeys> evaluate_exact_keys(const Restrictions& restrictions, EvaluationContext& context);

// Returns a Slice::ranges value.
Result<Bytes> evaluate_clustering_ranges(const Restrictions& restrictions,
                                         EvaluationContext& context);

// Both ends are inclusive. The range is empty if first > last.
struct TokenRange {
  Token first = kMinToken;
  Token last = kMaxToken;

  bool contains(Token token) const { return first <= token && token <= last; }
};

Result<TokenRange> evaluate_token_range(const Restrictions& restrictions,
                                        EvaluationContext& context);

}  // namespace widecore::cql
