#pragma once

#include <map>

#include "cql/execution/bound_values.h"
#include "cql/execution/key_selection.h"

// Below feature level 2, a partition key was stored as it was bound. The Node.js driver binds an
// omitted field with the size -2, where a null has -1, so its rows may be under a *legacy key*. A
// request that binds this form reads both partitions, and writes to those that have rows.
namespace widecore::cql {

inline constexpr uint16_t kNormalizedKeyFeatureLevel = 2;

// From a partition key to its legacy key, if that differs.
using LegacyKeys = std::map<Bytes, Bytes>;

// `keys` is the result of evaluate_partition_keys(), and so are the errors.
Result<LegacyKeys> evaluate_legacy_keys(const Restrictions& restrictions,
                                        std::span<const Bytes> keys, const BoundValues& values,
                                        EvaluationContext context);

}  // namespace widecore::cql
