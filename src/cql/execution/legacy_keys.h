#pragma once

#include <functional>
#include <map>

#include "cql/execution/bound_values.h"
#include "cql/execution/key_selection.h"
#include "cql/plan/modification_plan.h"
#include "model/legacy_keys.h"
#include "model/read_command.h"
#include "runtime/task.h"

// Requests on a table whose legacy keys have not been moved yet. See model/legacy_keys.h.
namespace widecore::cql {

// From a partition key to its legacy key, if that differs.
using LegacyKeys = std::map<Bytes, Bytes>;

// `keys` is the result of evaluate_partition_keys(), and so are the errors.
Result<LegacyKeys> evaluate_legacy_keys(const TableSchema& table, const Restrictions& restrictions,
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

// Returns whether a scan must omit `partition`, because it has a legacy key.
// Errors: not_ready: it has rows that are not moved yet. Those of `read_partition`.
Task<Result<bool>> check_is_obsolete(const TableSchema& table, const ScannedPartition& partition,
                                     WallSeconds now, ReadFunction read_partition);

}  // namespace widecore::cql
