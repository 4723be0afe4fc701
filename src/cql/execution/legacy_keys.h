#pragma once

#include <functional>
#include <map>

#include "cql/execution/bound_values.h"
#include "cql/execution/key_selection.h"
#include "cql/plan/modification_plan.h"
#include "model/read_command.h"
#include "runtime/task.h"

// Below feature level 2, a partition key was stored as it was bound. The Node.js driver binds an
// omitted field with the size -2, where a null has -1, so its rows may be under a *legacy key*. A
// request that binds this form reads and deletes in both partitions, and writes to those that have
// rows.
namespace widecore::cql {

inline constexpr uint16_t kNormalizedKeyFeatureLevel = 2;

// From a partition key to its legacy key, if that differs.
using LegacyKeys = std::map<Bytes, Bytes>;

// `keys` is the result of evaluate_partition_keys(), and so are the errors.
Result<LegacyKeys> evaluate_legacy_keys(const Restrictions& restrictions,
                                        std::span<const Bytes> keys, const BoundValues& values,
                                        EvaluationContext context);

bool is_deletion(const ModificationPlan& plan);

using ReadFunction = std::function<Task<Result<ReadResult>>(const ReadCommand&)>;
// `first_result` starts at the beginning of the partition `key`, whose rest is read if needed. A
// live static cell counts as a row. Errors: those of `read_partition`.
Task<Result<bool>> check_has_rows(PartitionKey key, const ReadResult& first_result, WallSeconds now,
                                  ReadFunction read_partition);
// Returns `mutation` without the values and row markers that the deletions and the expired items of
// `dead_partition` hide. That has no live item at `now`.
ByteBuffer remove_hidden_items(Bytes mutation, Bytes dead_partition, WallSeconds now);

using ScanFunction = std::function<Task<Result<ScanResult>>(const ScanCommand&)>;
// As evaluate_token_range(), but a bound has the token of a legacy key if that has rows.
// `values` must have legacy values. Errors: also those of the two functions.
Task<Result<TokenRange>> resolve_token_range(TableId table_id, const Restrictions& restrictions,
                                             const BoundValues& values, EvaluationContext context,
                                             ScanFunction scan_partitions,
                                             ReadFunction read_partition);

}  // namespace widecore::cql
