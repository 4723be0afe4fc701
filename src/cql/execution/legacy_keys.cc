#include "cql/execution/legacy_keys.h"

#include <algorithm>

#include "cql/term/functions.h"
#include "model/merge.h"
#include "model/partition_format.h"
#include "model/partition_transform.h"

namespace widecore::cql {
namespace {

// Returns either the live cells and row markers of `partition`, or all of its other items.
ByteBuffer select_by_liveness(Bytes partition, bool selects_live, WallSeconds now) {
  return transform_partition(
      parse_partition(partition),
      {[&](Cell& cell) { return cell.is_live(now) == selects_live; },
       [&](Tombstone tombstone) { return selects_live ? Tombstone() : tombstone; },
       [&](Liveness marker) { return marker.is_live(now) == selects_live ? marker : Liveness(); }});
}

ByteBuffer merge_two_partitions(Bytes first, Bytes second) {
  ByteBuffer merged;
  merge_partitions(std::array{first, second}, merged);
  return merged;
}

}  // namespace

Result<LegacyKeys> evaluate_legacy_keys(const TableSchema& table, const Restrictions& restrictions,
                                        std::span<const Bytes> keys, const BoundValues& values,
                                        EvaluationContext context) {
  const auto has_generated_value = [](const Condition& condition) {
    return std::ranges::any_of(condition.values, generates_uuid);
  };
  LegacyKeys legacy_keys;
  if (values.get_legacy_values().empty() || !are_legacy_keys_read(table.legacy_key_stage) ||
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

bool is_deletion(const ModificationPlan& plan) {
  const auto deletes_column = [](const ColumnOperation& operation) {
    return operation.kind == ColumnOperation::Kind::delete_column;
  };
  return !plan.writes_row_marker && std::ranges::all_of(plan.static_operations, deletes_column) &&
         std::ranges::all_of(plan.regular_operations, deletes_column);
}

Task<Result<bool>> check_has_rows(PartitionKey key, const ReadResult& first_result, WallSeconds now,
                                  ReadFunction read_partition) {
  const CellCursor static_cells(parse_partition(first_result.partition).header.static_cells);
  if (static_cells.has_live_cell(now)) co_return true;
  const ReadResult* result = &first_result;
  ReadResult later_result;
  while (result->live_row_count == 0) {
    ByteBuffer ranges;
    if (!result->has_more || !intersect_ranges({}, {.start = result->resume_position}, ranges)) {
      co_return false;
    }
    const ReadCommand command{.key = key, .slice = {.ranges = ranges, .row_limit = 1}, .now = now};
    CO_ASSIGN_OR_RETURN(later_result, co_await read_partition(command));
    result = &later_result;
  }
  co_return true;
}

ByteBuffer remove_hidden_items(Bytes mutation, Bytes dead_partition, WallSeconds now) {
  return merge_two_partitions(
      select_by_liveness(merge_two_partitions(mutation, dead_partition), true, now),
      select_by_liveness(mutation, false, now));
}

Task<Result<bool>> check_is_obsolete(const TableSchema& table, const ScannedPartition& partition,
                                     WallSeconds now, ReadFunction read_partition) {
  if (!normalize_legacy_key(table, partition.key)) co_return false;
  if (!are_legacy_keys_read(table.legacy_key_stage)) co_return true;
  const PartitionKey key{table.table_id, partition.token, partition.key};
  CO_ASSIGN_OR_RETURN(const bool has_rows, co_await check_has_rows(key, partition.result, now,
                                                                   std::move(read_partition)));
  if (!has_rows) co_return true;
  // The normalized key has another token, and may have other versions of the same rows.
  co_return make_error(
      ErrorCode::not_ready,
      "table {}.{} cannot be scanned until the upgrade has moved its partition "
      "keys with omitted fields, which needs all nodes; see `widecore admin status`",
      table.keyspace, table.name);
}

}  // namespace widecore::cql
