#include "cql/plan/row_layout.h"

#include "cql/value/exact_key.h"

namespace widecore::cql {

RowLayout::RowLayout(const TableSchema& table, std::span<const RowInput> row_inputs)
    : inputs(row_inputs.begin(), row_inputs.end()),
      cell_targets(table.next_column_id, {.is_dropped = true}) {
  for (const ColumnSchema& column : table.columns)
    cell_targets[column.id].is_dropped = column.is_primary_key();
  for (uint32_t index = 0; index < inputs.size(); ++index) {
    const ColumnSchema& column = *inputs[index].column;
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
      if (inputs[index].attribute == RowInput::Attribute::value && !column.type.is_multi_cell()) {
        cell_targets[column.id].input_index = index;
        group.value_indexes.push_back(index);
      } else {
        cell_targets[column.id].has_derived_input = true;
        group.derived_indexes.push_back(index);
      }
    }
  }
}

}  // namespace widecore::cql
