#include "cql/execution/row_decoder.h"

#include <algorithm>

#include "cql/value/cell_path.h"
#include "cql/value/exact_key.h"
#include "model/counter_cells.h"
#include "model/cql_value.h"
#include "model/omitted_cells.h"

namespace widecore::cql {
namespace {

using Attribute = RowInput::Attribute;

// Returns false, and appends nothing, if the attribute is null.
bool append_attribute(ByteBuffer& output, const Cell& cell, Attribute attribute, WallSeconds now) {
  if (attribute == Attribute::value) {
    output.append(cell.value);
  } else if (attribute != Attribute::ttl) {
    append_big_endian(output, cell.liveness.timestamp);
  } else if (cell.liveness.expiry != 0) {
    append_big_endian<int32_t>(output, cell.liveness.expiry - now);
  } else {
    return false;
  }
  return true;
}

void append_attribute_element(ByteBuffer& output, const Cell* cell, Attribute attribute,
                              WallSeconds now) {
  if (cell == nullptr || (attribute == Attribute::ttl && cell->liveness.expiry == 0)) {
    return append_element(output, std::nullopt);
  }
  append_element_with(output, [&] { append_attribute(output, *cell, attribute, now); });
}

// Appends the value of a multi-cell column, or the list of an attribute of its elements.
void append_multi_cell_input(ByteBuffer& output, const RowInput& input, std::span<const Cell> cells,
                             WallSeconds now) {
  const CqlType& type = input.column->type;
  const bool is_value = input.attribute == Attribute::value;
  if (type.kind == TypeKind::user_type) {
    if (!is_value) append_big_endian<int32_t>(output, type.parameters.size());
    for (size_t index = 0; index < type.parameters.size(); ++index) {
      const bool is_present = !cells.empty() && get_field_index(cells[0].path) == index;
      append_attribute_element(output, is_present ? cells.data() : nullptr, input.attribute, now);
      if (is_present) cells = cells.subspan(1);
    }
    return;
  }
  append_big_endian<int32_t>(output, cells.size());
  if (is_value && type.kind != TypeKind::list && may_have_exact_key(type.parameters[0])) {
    for (const Cell& cell : cells) decode_exact_element(output, type, cell.path, cell.value);
    return;
  }
  for (const Cell& cell : cells) {
    if (is_value && type.kind != TypeKind::list) {
      Bytes path = cell.path;
      append_element_with(output, [&] { decode_key_component(output, type.parameters[0], path); });
    }
    if (!is_value || type.kind != TypeKind::set) {
      append_attribute_element(output, &cell, input.attribute, now);
    }
  }
}

}  // namespace

ByteBuffer& RowDecoder::reset_buffer(uint32_t input_index) {
  if (buffers_.empty()) [[unlikely]]
    buffers_.resize(inputs_.size());
  ByteBuffer& buffer = buffers_[input_index];
  buffer.clear();
  return buffer;
}

void RowDecoder::decode_partition_key(Bytes key) {
  const std::vector<uint32_t>& indexes = layout_.partition_key_indexes;
  if (indexes.empty()) return;
  absl::InlinedVector<Bytes, 4> components(indexes.size());
  split_partition_key(key, components);
  for (size_t index = 0; index < indexes.size(); ++index) {
    if (indexes[index] != RowLayout::kNoInput) inputs_[indexes[index]] = components[index];
  }
}

[[gnu::always_inline]] inline bool RowDecoder::decode_cells(const Row& row,
                                                            const RowLayout::CellInputs& targets,
                                                            Omissions& omissions) {
  Value* const inputs = inputs_.data();
  for (const uint32_t index : targets.value_indexes) inputs[index] = Value();
  bool has_live_cell = false;
  CellCursor cursor = row.get_cells();
  for (Cell cell; cursor.read_next(cell);) {
    if (is_placeholder(cell)) [[unlikely]] {
      may_have_omissions_ = true;
      continue;
    }
    if (!cell.is_live(now_)) continue;
    const RowLayout::CellTarget target = layout_.get_cell_target(cell.column_id);
    has_live_cell |= !target.is_dropped;
    if (target.input_index != RowLayout::kNoInput) inputs[target.input_index] = cell.value;
    if (target.has_derived_input) derivation_cells_.push_back(Cell(cell));
  }
  if (!targets.derived_indexes.empty()) {
    for (const uint32_t index : targets.derived_indexes) inputs[index] = derive_input(index);
    derivation_cells_.clear();
  }
  if (may_have_omissions_) [[unlikely]]
    return decode_omissions(row, omissions);
  return has_live_cell;
}

bool RowDecoder::decode_omissions(const Row& row, Omissions& omissions) {
  using enum OmittedColumn::State;
  const std::vector<OmittedColumn> columns = list_omitted_columns(row.get_cells(), now_);
  const auto get_state = [&](ColumnId id) {
    const auto column = std::ranges::find(columns, id, &OmittedColumn::column_id);
    return column == columns.end() ? std::nullopt : std::optional(column->state);
  };
  omissions = {};
  for (uint32_t index = 0; index < layout_.inputs.size(); ++index) {
    if (get_state(layout_.inputs[index].column->id).value_or(is_null) != is_null) {
      omissions.input_indexes.push_back(index);
    }
  }
  bool is_live = false;
  bool may_be_live = false;
  CellCursor cursor = row.get_cells();
  for (Cell cell; cursor.read_next(cell);) {
    const ColumnId id = cell.column_id;
    if (!cell.is_live(now_) || layout_.get_cell_target(id).is_dropped) continue;
    may_be_live = true;
    is_live |= get_state(id) != is_unknown;
  }
  omissions.is_liveness_unknown = may_be_live && !is_live && !row.marker.is_live(now_);
  return may_be_live;
}

bool RowDecoder::decode_static_cells(Bytes cells) {
  return decode_cells({.cells = cells}, layout_.static_inputs, static_omissions_);
}

// Text, blobs and 8-byte integers are the usual clustering types, and are decoded without a loop
// over their bytes.
inline Bytes RowDecoder::decode_component(const RowLayout::ClusteringComponent& component,
                                          Bytes& position) {
  const auto tag = static_cast<uint8_t>(position[0]);
  const char* const body = position.data() + 1;
  if (tag == kVariableAscendingTag && component.order == KeyOrder::unsigned_bytes) {
    const auto* end = static_cast<const char*>(std::memchr(body, 0, position.size() - 1));
    if (end[1] == 0) {
      position.remove_prefix(end + 2 - position.data());
      return {body, end};
    }
  }
  ByteBuffer& buffer = reset_buffer(component.input_index);
  const bool is_descending_word = tag == kFixedDescendingTag + sizeof(uint64_t);
  if (component.order == KeyOrder::signed_integer &&
      (is_descending_word || tag == kFixedAscendingTag + sizeof(uint64_t))) {
    constexpr uint64_t kFirstByteSignBit = 0x80;
    const uint64_t mask = is_descending_word ? ~kFirstByteSignBit : kFirstByteSignBit;
    append_little_endian(buffer, load_little_endian<uint64_t>(body) ^ mask);
    position.remove_prefix(1 + sizeof(uint64_t));
  } else if (component.may_have_exact_key && !inputs_[component.input_index].is_null()) {
    position.remove_prefix(get_component_size(position));
    return inputs_[component.input_index].get_bytes();
  } else {
    Bytes remaining = position;
    decode_key_component(buffer, *component.type, remaining);
    position = remaining;
  }
  return buffer;
}

inline void RowDecoder::decode_clustering(Bytes position) {
  for (const RowLayout::ClusteringComponent& component : layout_.clustering) {
    if (component.input_index == RowLayout::kNoInput) {
      position.remove_prefix(get_component_size(position));
    } else {
      inputs_[component.input_index] = decode_component(component, position);
    }
  }
}

bool RowDecoder::decode_row(Bytes position, const Row& row) {
  if (!decode_cells(row, layout_.regular_inputs, row_omissions_) && !row.marker.is_live(now_)) {
    return false;
  }
  decode_clustering(position);
  return true;
}

void RowDecoder::clear_row() {
  row_omissions_ = {.is_liveness_unknown = static_omissions_.is_liveness_unknown};
  for (size_t index = 0; index < inputs_.size(); ++index) {
    const ColumnKind kind = layout_.inputs[index].column->kind;
    if (kind == ColumnKind::clustering || kind == ColumnKind::regular) inputs_[index] = Value();
  }
}

Value RowDecoder::derive_input(uint32_t input_index) {
  const RowInput& input = layout_.inputs[input_index];
  const std::span<const Cell> cells =
      std::ranges::equal_range(derivation_cells_, input.column->id, {}, &Cell::column_id);
  if (cells.empty()) return {};
  ByteBuffer& buffer = reset_buffer(input_index);
  if (input.column->type.kind == TypeKind::counter) {
    append_big_endian(buffer, sum_counter_cells(cells));
    return buffer.view();
  }
  if (input.column->type.is_multi_cell() && input.attribute != Attribute::max_write_time) {
    append_multi_cell_input(buffer, input, cells, now_);
    return buffer.view();
  }
  const Cell& newest = *std::ranges::max_element(
      cells, {}, [](const Cell& cell) { return cell.liveness.timestamp; });
  if (input.column->kind == ColumnKind::clustering) return newest.value;
  return append_attribute(buffer, newest, input.attribute, now_) ? Value(buffer.view()) : Value();
}

}  // namespace widecore::cql
