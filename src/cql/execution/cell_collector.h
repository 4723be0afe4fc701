#pragma once

#include <absl/container/inlined_vector.h>

#include "cql/plan/modification_plan.h"
#include "cql/value/cell_path.h"
#include "model/partition_format.h"

namespace widecore::cql {

// The times that one statement writes.
struct WriteTimes {
  Liveness liveness;
  Tombstone tombstone;
};

// Gives the appends and prepends of one request their segments. They all have the request's time as
// their order, so that requests keep their order whichever is evaluated first.
class ListSegmentGenerator {
 public:
  explicit ListSegmentGenerator(int64_t request_time) : request_time_(request_time) {}

  // An append sorts after the earlier ones, and a prepend before them.
  ListSegment generate_segment(bool is_prepend);

 private:
  int64_t request_time_;
  uint32_t first_discriminator_ = 0;
  uint32_t segment_count_ = 0;
};

// Turns column operations into the cells of one row. Views point into the operands or `arena`.
class CellCollector {
 public:
  CellCollector(const WriteTimes& times, ValueArena& arena, bool marks_list_assignments = false)
      : times_(times), arena_(arena), marks_list_assignments_(marks_list_assignments) {}

  // `current_cells` are those of the stored row, if an operation needs them.
  // Errors: invalid_argument.
  Result<> apply_operations(std::span<const ColumnOperation> operations, CellCursor current_cells,
                            EvaluationContext& context, ListSegmentGenerator& segments);

  // Later increments and decrements count `factor` times.
  void set_delta_factor(uint64_t factor) { delta_factor_ = factor; }

  // Adds the cells that hold `value` in `column`, and no tombstone.
  void add_value(const ColumnSchema& column, Bytes value, const ListSegment& segment = {}) {
    if (column.type.is_multi_cell()) return add_elements(column, value, segment);
    add_cell(column, {}, value);
  }

  // Keeps the exact key of a clustering column, if the row's other cells or its marker are live.
  void add_exact_key(const ColumnSchema& column, Bytes key, bool has_row_marker);

  std::span<Cell> get_cells() { return cells_; }

 private:
  // A null `value` deletes.
  void add_cell(const ColumnSchema& column, Bytes path, Value value) {
    const Liveness deletion{times_.tombstone.timestamp, times_.tombstone.deletion_time};
    cells_.push_back({column.id, value.is_null(), value.is_null() ? deletion : times_.liveness,
                      path, value.get_bytes()});
  }
  Result<> add_delta(const ColumnOperation& operation, Value value, ListSegmentGenerator& segments);
  void add_elements(const ColumnSchema& column, Bytes value, const ListSegment& segment);
  void add_keyed_element(const ColumnSchema& column, Bytes key, Value mapped_value);
  Bytes make_key_path(const ColumnSchema& column, Bytes key);
  Result<> apply_multi_cell_operation(const ColumnOperation& operation, Value value,
                                      EvaluationContext& context, ListSegmentGenerator& segments);
  // Returns the live elements of the list after the operations so far, as Cassandra does.
  Result<std::vector<Cell>> collect_list_elements(const ColumnSchema& column,
                                                  CellCursor current_cells,
                                                  EvaluationContext& context) const;
  // A deletion by index also removes its element from `elements`.
  Result<> apply_list_operation(const ColumnOperation& operation, Value value,
                                std::vector<Cell>& elements, EvaluationContext& context);

  const WriteTimes& times_;
  ValueArena& arena_;
  const bool marks_list_assignments_;
  uint64_t delta_factor_ = 1;
  absl::InlinedVector<Cell, 8> cells_;
};

}  // namespace widecore::cql
