#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "cql/term/term_compiler.h"
#include "model/key_codec.h"

namespace widecore::cql {

// Tells RowDecoder where each part of a stored row goes among the inputs of a SELECT.
struct RowLayout {
  static constexpr uint32_t kNoInput = UINT32_MAX;

  struct ClusteringComponent {
    const CqlType* type = nullptr;
    KeyOrder order = KeyOrder::transformed;
    uint32_t input_index = kNoInput;
    bool may_have_exact_key = false;  // If so, the input is first derived from the row's cells.
  };
  struct CellTarget {
    uint32_t input_index = kNoInput;  // Receives the value of a single-cell column.
    bool has_derived_input = false;
    bool is_dropped = false;  // Also set for a key column: its cells do not keep a row alive.
  };
  // The inputs of the static or of the regular columns.
  struct CellInputs {
    std::vector<uint32_t> value_indexes;
    // Those that are computed from the cells: collections, write times and TTLs.
    std::vector<uint32_t> derived_indexes;
  };

  // One step of RowTranscoder. Each except `skipped_component` writes one output.
  struct OutputStep {
    enum class Kind : uint8_t {
      cell,
      bytes_component,
      integer_component,
      skipped_component,
      partition_input,
    };
    Kind kind = Kind::cell;
    uint32_t operand = 0;  // The ColumnId of a `cell`, or the index of a `partition_input`.
  };

  RowLayout() = default;
  RowLayout(const TableSchema& table, std::span<const RowInput> row_inputs);

  // An id beyond `cell_targets` belongs to a column that was added after the statement was
  // prepared.
  CellTarget get_cell_target(ColumnId id) const {
    return id < cell_targets.size() ? cell_targets[id] : CellTarget();
  }
  // Sets `output_steps`, if one pass over a stored row yields these inputs in this order.
  void plan_output_steps(std::span<const uint32_t> input_indexes);

  std::vector<RowInput> inputs;
  // The inputs whose stored values may have more fields than their types, after an ALTER TYPE.
  std::vector<uint32_t> user_type_indexes;
  // The input index of each partition key column. Empty if none is an input.
  std::vector<uint32_t> partition_key_indexes;
  // The clustering columns up to the last one that is an input.
  std::vector<ClusteringComponent> clustering;
  std::vector<CellTarget> cell_targets;  // By ColumnId.
  CellInputs static_inputs;
  CellInputs regular_inputs;
  std::vector<OutputStep> output_steps;
  bool may_have_residual_rows = false;  // See cql/execution/row_liveness.h.
};

}  // namespace widecore::cql
