#include "cql/execution/cell_collector.h"

#include <algorithm>
#include <array>
#include <map>

#include "cql/value/exact_key.h"
#include "cql/value/number.h"
#include "cql/value/temporal.h"
#include "cql/value/value_order.h"
#include "model/cell_merge.h"
#include "model/counter_cells.h"
#include "model/cql_value.h"
#include "model/key_codec.h"
#include "model/omitted_cells.h"
#include "runtime/clock.h"

namespace widecore::cql {

namespace {

using Kind = ColumnOperation::Kind;

// Each operation on the elements of a list sorts its cells.
constexpr size_t kWorkPerListCell = 4 * kWorkPerItem;
// A deletion by index moves the later elements.
constexpr size_t kWorkPerMovedCell = 8;

// As in Cassandra, this is ignored for a list or a set, and an error for a map.
bool is_deletion_of_unset_element(const ColumnOperation& operation,
                                  const EvaluationContext& context) {
  return operation.value.kind == Term::Kind::null && operation.key.kind == Term::Kind::marker &&
         context.bound_values[operation.key.index].is_unset() &&
         operation.column->type.kind != TypeKind::map;
}

// Cassandra identifies a list element by a timeuuid. The paths have the order of the timeuuids, and
// sort among those of appends by their time. They omit the last four bits of the node id.
Result<ByteBuffer> make_timeuuid_list_path(Bytes timeuuid) {
  constexpr int64_t kTicksPerMicrosecond = 10;
  constexpr uint64_t kByteSignBits = 0x8080808080808080;
  const int64_t ticks = timeuuid.empty() ? 0 : get_timeuuid_ticks(timeuuid);
  const int64_t order = ticks / kTicksPerMicrosecond;
  if (order <= UINT32_MAX) {
    return make_invalid_error("the timeuuid of a list element must be after 1970-01-01");
  }
  const uint64_t suffix = static_cast<uint64_t>(ticks % kTicksPerMicrosecond) << 60 |
                          (load_big_endian<uint64_t>(timeuuid.data() + 8) ^ kByteSignBits) >> 4;
  return make_list_path({order, static_cast<uint32_t>(suffix >> 32)},
                        static_cast<uint32_t>(suffix));
}

}  // namespace

ListSegment ListSegmentGenerator::generate_segment(bool is_prepend) {
  // The size limit of a request allows far fewer operations.
  constexpr uint32_t kMaxSegmentCount = 1U << 30;
  if (segment_count_ == 0) {
    first_discriminator_ = kMaxSegmentCount + static_cast<uint32_t>(get_random()()) / 2;
  }
  const uint32_t offset = segment_count_++;
  return is_prepend ? ListSegment{-request_time_, first_discriminator_ - offset}
                    : ListSegment{request_time_, first_discriminator_ + offset};
}

Bytes CellCollector::make_key_path(const ColumnSchema& column, Bytes key) {
  ByteBuffer path;
  append_key_component(path, column.type.parameters[0], /*is_descending=*/false, key);
  return arena_.store_buffer(std::move(path));
}

void CellCollector::add_keyed_element(const ColumnSchema& column, Bytes key, Value mapped_value) {
  if (!mapped_value.is_null() && may_have_exact_key(column.type.parameters[0])) {
    mapped_value =
        arena_.store_buffer(encode_exact_element(column.type, key, mapped_value.get_bytes()));
  }
  add_cell(column, make_key_path(column, key), mapped_value);
}

// The path is the TTL, so that a write with a short one does not replace the cell of a longer one.
void CellCollector::add_exact_key(const ColumnSchema& column, Bytes key, bool has_row_marker) {
  if (!has_row_marker && std::ranges::all_of(cells_, &Cell::is_deleted)) return;
  ByteBuffer path;
  append_big_endian(path, times_.liveness.ttl_seconds);
  add_cell(column, arena_.store_buffer(std::move(path)), key);
}

void CellCollector::add_elements(const ColumnSchema& column, Bytes value,
                                 const ListSegment& segment) {
  const ElementList elements = split_elements(column.type, value);
  for (size_t index = 0; index < elements.size(); ++index) {
    const Value element = elements[index];
    if (element.is_null()) continue;
    if (column.type.kind == TypeKind::list) {
      add_cell(column, arena_.store_buffer(make_list_path(segment, index)), element);
    } else if (column.type.kind == TypeKind::user_type) {
      add_cell(column, arena_.store_buffer(make_field_path(index)), element);
    } else {
      add_keyed_element(column, element.get_bytes(),
                        column.type.kind == TypeKind::map ? elements[++index] : Value(Bytes()));
    }
  }
}

Result<> CellCollector::apply_multi_cell_operation(const ColumnOperation& operation, Value value,
                                                   EvaluationContext& context,
                                                   ListSegmentGenerator& segments) {
  const ColumnSchema& column = *operation.column;
  if (operation.kind == Kind::assign_element) {
    ASSIGN_OR_RETURN(const Bytes key,
                     evaluate_required_term(operation.key, context, "element key"));
    if (column.type.kind == TypeKind::list) {
      ASSIGN_OR_RETURN(ByteBuffer path, make_timeuuid_list_path(key));
      add_cell(column, arena_.store_buffer(std::move(path)), value);
    } else if (column.type.is_collection()) {
      RETURN_IF_ERROR(charge_key_encoding(column.type.parameters[0], key, context.work_bytes));
      add_keyed_element(column, key, value);
    } else {
      add_cell(column, key, value);
    }
    return {};
  }
  // The tombstone of an assignment must not cover the new elements.
  if (operation.kind == Kind::assign && times_.tombstone.timestamp - 1 != kMissingTimestamp) {
    add_cell(column, {}, Value());
    --cells_.back().liveness.timestamp;
  }
  if (value.is_null()) return {};
  // An element of a few bytes becomes a cell and a path.
  RETURN_IF_ERROR(charge_work(context, value.get_bytes().size() * kWorkPerItem / 2));
  RETURN_IF_ERROR(
      charge_normalization(operation.value.type, value.get_bytes(), context.work_bytes));
  if (operation.kind == Kind::remove_keys) {
    for (const Value key : split_elements(operation.value.type, value.get_bytes())) {
      add_cell(column, make_key_path(column, key.get_bytes()), Value());
    }
    return {};
  }
  ListSegment segment;
  if (column.type.kind == TypeKind::list && operation.kind == Kind::assign) {
    segment = make_assigned_segment(value.get_bytes(), times_.liveness.timestamp);
    if (marks_list_assignments_ && ByteReader(value.get_bytes()).read_big_endian<int32_t>() != 0) {
      add_cell(column, arena_.store_buffer(make_segment_path(segment)), Value());
    }
  } else if (column.type.kind == TypeKind::list) {
    segment = segments.generate_segment(operation.kind == Kind::prepend_elements);
  }
  add_elements(column, value.get_bytes(), segment);
  return {};
}

Result<std::vector<Cell>> CellCollector::collect_list_elements(const ColumnSchema& column,
                                                               CellCursor current_cells,
                                                               EvaluationContext& context) const {
  const WallSeconds now = times_.tombstone.deletion_time;
  std::vector<Cell> elements;
  size_t cell_count = cells_.size();
  for (Cell cell; current_cells.read_next(cell); ++cell_count) {
    if (cell.column_id == column.id && is_placeholder(cell)) {
      return make_invalid_error(
          "list {} is in a row above the limit of {} bytes, so it can only be appended to, "
          "replaced or deleted as a whole",
          column.name, kMaxResultBytes);
    }
    if (cell.column_id == column.id && cell.is_live(now)) elements.push_back(cell);
  }
  RETURN_IF_ERROR(charge_work(context, cell_count * kWorkPerListCell));
  std::ranges::copy_if(cells_, std::back_inserter(elements),
                       [&](const Cell& cell) { return cell.column_id == column.id; });
  elements.resize(reconcile_cells(elements, {}).size());
  std::erase_if(elements, [](const Cell& cell) { return cell.is_deleted; });
  return elements;
}

Result<> CellCollector::apply_list_operation(const ColumnOperation& operation, Value value,
                                             std::vector<Cell>& elements,
                                             EvaluationContext& context) {
  const ColumnSchema& column = *operation.column;
  if (operation.kind == Kind::assign_list_element) {
    ASSIGN_OR_RETURN(const Bytes key, evaluate_required_term(operation.key, context, "list index"));
    const int64_t index = decode_integer(key);
    if (key.empty() || index < 0 || index >= std::ssize(elements)) {
      return make_invalid_error("list index {} is out of bounds: {} has {} elements", index,
                                column.name, elements.size());
    }
    if (value.is_unset()) return {};
    add_cell(column, elements[index].path, value);
    // An element with a later timestamp survives its deletion.
    std::array versions{elements[index], cells_.back()};
    if (!reconcile_cells(versions, {}).front().is_deleted) return {};
    elements.erase(elements.begin() + index);
    return charge_work(context, (elements.size() - index) * kWorkPerMovedCell);
  }
  std::vector<Bytes> values;
  for (const Value element : split_elements(column.type, value.get_bytes())) {
    values.push_back(element.get_bytes());
  }
  SortedValues removed;
  RETURN_IF_ERROR(removed.assign_values(column.type.parameters[0], values, context.work_bytes));
  for (const Cell& element : elements) {
    ASSIGN_OR_RETURN(const bool is_removed,
                     removed.contains_value(element.value, context.work_bytes));
    if (is_removed) add_cell(column, element.path, Value());
  }
  return {};
}

Result<> CellCollector::add_delta(const ColumnOperation& operation, Value value,
                                  ListSegmentGenerator& segments) {
  const ColumnSchema& column = *operation.column;
  if (value.get_bytes().empty()) {
    return make_invalid_error("the increment of counter column {} is null or empty", column.name);
  }
  int64_t delta = decode_integer(value.get_bytes());
  if (operation.kind == Kind::decrement && __builtin_sub_overflow(0, int64_t{delta}, &delta)) {
    return make_invalid_error("the negation of {} overflows counter column {}", delta, column.name);
  }
  ByteBuffer buffer;
  append_big_endian<uint64_t>(buffer,
                              segments.generate_segment(/*is_prepend=*/false).discriminator);
  append_big_endian(buffer, static_cast<uint64_t>(delta) * delta_factor_);
  const Bytes bytes = arena_.store_buffer(std::move(buffer));
  add_cell(column, bytes.substr(0, kCounterDeltaPathSize), bytes.substr(kCounterDeltaPathSize));
  return {};
}

Result<> CellCollector::apply_operations(std::span<const ColumnOperation> operations,
                                         CellCursor current_cells, EvaluationContext& context,
                                         ListSegmentGenerator& segments) {
  // The elements of each list whose last operation was by index. Their values may be outdated.
  std::map<ColumnId, std::vector<Cell>> indexed_lists;
  for (const ColumnOperation& operation : operations) {
    ASSIGN_OR_RETURN(const Value value, evaluate_term(operation.value, context));
    const bool is_by_index = operation.kind == Kind::assign_list_element;
    if (!is_by_index) indexed_lists.erase(operation.column->id);
    if (value.is_unset() && !is_by_index) continue;
    if (is_deletion_of_unset_element(operation, context)) continue;
    if (operation.kind == Kind::increment || operation.kind == Kind::decrement) [[unlikely]] {
      RETURN_IF_ERROR(add_delta(operation, value, segments));
    } else if (!operation.column->type.is_multi_cell() || operation.kind == Kind::delete_column) {
      add_cell(*operation.column, {}, value);
    } else if (operation.needs_current_list()) {
      const auto [list, is_new] = indexed_lists.try_emplace(operation.column->id);
      if (is_new) {
        ASSIGN_OR_RETURN(list->second,
                         collect_list_elements(*operation.column, current_cells, context));
      }
      RETURN_IF_ERROR(apply_list_operation(operation, value, list->second, context));
      if (!is_by_index) indexed_lists.erase(list);
    } else {
      RETURN_IF_ERROR(apply_multi_cell_operation(operation, value, context, segments));
    }
  }
  return {};
}

}  // namespace widecore::cql
