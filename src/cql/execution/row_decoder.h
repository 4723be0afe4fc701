#pragma once

#include <absl/container/inlined_vector.h>

#include <vector>

#include "cql/plan/row_layout.h"
#include "model/partition_format.h"

namespace widecore::cql {

// Extracts the inputs of a SELECT from encoded rows. An input is a view of the encoded data where
// possible, and otherwise of a buffer that the next row reuses.
class RowDecoder {
 public:
  RowDecoder(const RowLayout& layout, WallSeconds now)
      : layout_(layout), now_(now), inputs_(layout.inputs.size()) {}

  // The span's address is constant.
  std::span<const Value> get_inputs() const { return inputs_; }

  void decode_partition_key(Bytes key);
  // These two return whether the row has a live marker or a live cell of an existing column.
  bool decode_static_cells(Bytes cells);
  bool decode_row(Bytes position, const Row& row);
  // Sets the clustering and regular inputs to null.
  void clear_row();

  // What the placeholders of model/omitted_cells.h leave unknown.
  struct Omissions {
    std::vector<uint32_t> input_indexes;  // The values of these inputs are meaningless.
    // The cells were reported as live, but may all be deleted.
    bool is_liveness_unknown = false;
  };
  // False if the getters below would return nothing.
  bool may_have_omissions() const { return may_have_omissions_; }
  const Omissions& get_static_omissions() const { return static_omissions_; }
  const Omissions& get_row_omissions() const { return row_omissions_; }

 private:
  bool decode_cells(const Row& row, const RowLayout::CellInputs& targets, Omissions& omissions);
  // Returns whether the cells may be live.
  bool decode_omissions(const Row& row, Omissions& omissions);
  void decode_clustering(Bytes position);
  Bytes decode_component(const RowLayout::ClusteringComponent& component, Bytes& position);
  Value derive_input(uint32_t input_index);
  // Returns the empty buffer of an input.
  ByteBuffer& reset_buffer(uint32_t input_index);

  const RowLayout& layout_;
  const WallSeconds now_;
  absl::InlinedVector<Value, 8> inputs_;
  absl::InlinedVector<ByteBuffer, 4> buffers_;  // By input index, once one is needed.
  std::vector<Cell> derivation_cells_;          // The live cells that derived inputs need.
  bool may_have_omissions_ = false;
  Omissions static_omissions_;
  Omissions row_omissions_;
};

}  // namespace widecore::cql
