#include "cql/plan/row_layout.h"

#include "cql/value/exact_key.h"

namespace widecore::cql {

RowLayout::RowLayout(const TableSchema& table, std::span<const RowInput> row_inputs)
    : inputs(row_inputs.begin(), row_inputs.end()),
      cell_targets(table.next_column_id, {.is_dropped = true}),
      may_have_residual_rows(table.next_column_id != table.columns.size() ||
                             may_have_exact_keys(table)) {
  for (const ColumnSchema& column : table.columns)
    cell_targets[column.id].is_dropped = column.is_primary_key();
  for (uint32_t index = 0; index < inputs.size(); ++index) {
    const ColumnSchema& column = *inputs[index].column;
    if (inputs[index].attribute == RowInput::Attribute::value &&
        column.type.contains_kind(TypeKind::user_type)) {
      user_type_indexes.push_back(index);
    }
    if (column.kind == ColumnKind::partition_key) {
      partition_key_indexes.resize(table.partition_key_count, kNoInput);
      partition_key_indexes[column.key_index] = index;
    } else if (column.kind == ColumnKind::clustering) {
      if (clustering.size() <= column.key_index) clustering.resize(column.key_index + 1);
      clustering[column.key_index] = {&column.type, get_key_order(column.type.kind), index,
                                      may_have_exact_key(column.type)};
      if (may_have_exact_key(column.type)) {
        cell_targets[column.id].has_derived_input = true;
        regular_inputs.derived_indexes.push_back(index);
      }
    } else {
      CellInputs& group = column.kind == ColumnKind::regular ? regular_inputs : static_inputs;
      if (inputs[index].attribute == RowInput::Attribute::value && !column.type.is_multi_cell() &&
          column.type.kind != TypeKind::counter) {
        cell_targets[column.id].input_index = index;
        group.value_indexes.push_back(index);
      } else {
        cell_targets[column.id].has_derived_input = true;
        group.derived_indexes.push_back(index);
      }
    }
  }
}

void RowLayout::plan_output_steps(std::span<const uint32_t> input_indexes) {
  using Kind = OutputStep::Kind;
  if (!regular_inputs.derived_indexes.empty() || !user_type_indexes.empty()) return;
  std::vector<OutputStep> steps;
  size_t next_key_index = 0;
  uint32_t next_column_id = 0;
  for (const uint32_t index : input_indexes) {
    const ColumnSchema& column = *inputs[index].column;
    if (column.kind == ColumnKind::clustering) {
      const KeyOrder order = clustering[column.key_index].order;
      if (column.key_index < next_key_index || order == KeyOrder::transformed) return;
      steps.insert(steps.end(), column.key_index - next_key_index, {Kind::skipped_component});
      next_key_index = column.key_index + 1;
      steps.push_back(
          {order == KeyOrder::signed_integer ? Kind::integer_component : Kind::bytes_component});
    } else if (column.kind == ColumnKind::regular) {
      if (column.id < next_column_id) return;
      next_column_id = column.id + 1;
      steps.push_back({Kind::cell, column.id});
    } else {
      steps.push_back({Kind::partition_input, index});
    }
  }
  output_steps = std::move(steps);
}

}  // namespace widecore::cql
