#include "simulation/framework/selection.h"

#include <algorithm>

namespace widecore::simulation {
namespace {

Observation observe_value(CellIndex cell, std::optional<WriteId> writer) {
  return {cell, writer.has_value(), writer};
}

std::vector<RowKey> list_rows_in_result_order(const Selection& selection) {
  std::vector<RowKey> keys = selection.range.list_rows();
  std::ranges::sort(keys, {}, [&](RowKey key) {
    return std::pair(key.group, selection.has_descending_items ? -key.item : key.item);
  });
  if (selection.is_reversed) std::ranges::reverse(keys);
  return keys;
}

// `row` is null for a row that the result left out.
void observe_row(RowKey key, const ResultRow* row, std::vector<Observation>& observations) {
  bool has_value = false;
  for (int column = 0; column < kValueColumnCount; ++column) {
    const std::optional<WriteId> writer = row != nullptr ? row->values[column] : std::nullopt;
    observations.push_back(observe_value(get_cell_index(key, column), writer));
    has_value |= writer.has_value();
  }
  // A row with a value is returned with or without a marker.
  if (!has_value) observations.push_back({get_cell_index(key, kMarkerColumn), row != nullptr});
}

}  // namespace

std::vector<RowKey> RowRange::list_rows() const {
  std::vector<RowKey> keys;
  for (int group = first.group; group <= last.group; ++group) {
    for (int item = first.item; item <= last.item; ++item) keys.push_back({group, item});
  }
  return keys;
}

Result<std::vector<Observation>> derive_observations(const Selection& selection,
                                                     const std::vector<ResultRow>& rows) {
  std::vector<Observation> observations;
  observations.reserve(kStaticCell + rows.size());
  for (const ResultRow& row : rows)
    observations.push_back(observe_value(kStaticCell, row.static_value));
  const bool is_whole_partition = !selection.range.is_restricted;
  if (rows.empty() && is_whole_partition) observations.push_back({kStaticCell});
  const bool is_static_only =
      is_whole_partition && rows.size() == 1 && !rows[0].key && rows[0].static_value;

  size_t matched_count = 0;
  std::optional<int> finished_group;
  for (const RowKey key : list_rows_in_result_order(selection)) {
    if (matched_count == selection.row_limit) break;
    if (key.group == finished_group) continue;
    const bool is_returned = matched_count < rows.size() && rows[matched_count].key == key;
    observe_row(key, is_returned ? &rows[matched_count++] : nullptr, observations);
    if (is_returned && selection.is_grouped) finished_group = key.group;
  }
  if (matched_count == rows.size() || is_static_only) return observations;
  std::string keys;
  for (const ResultRow& row : rows) {
    keys += row.key ? fmt::format(" ({}, {})", row.key->group, row.key->item) : " (null)";
  }
  return make_error(ErrorCode::internal, "unexpected row at index {} of{}", matched_count, keys);
}

}  // namespace widecore::simulation
