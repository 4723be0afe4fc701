#pragma once

#include <array>
#include <optional>
#include <vector>

#include "simulation/framework/history.h"

// What the rows that a SELECT returned, and those that it left out, imply about a partition.
namespace widecore::simulation {

// Inclusive bounds. Items are restricted only within a single group.
struct RowRange {
  RowKey first{0, 0};
  RowKey last{kGroupCount - 1, kItemCount - 1};
  // False for a statement without a clustering restriction, which also covers the static cell.
  bool is_restricted = false;

  // In ascending order of group, then of item.
  std::vector<RowKey> list_rows() const;
};

struct Selection {
  RowRange range;
  bool has_descending_items = false;  // The table's clustering order.
  bool is_reversed = false;
  bool is_grouped = false;  // GROUP BY group: the first row of each group.
  std::optional<size_t> row_limit;
};

struct ResultRow {
  std::optional<RowKey> key;  // Nothing for a partition that has only its static cell.
  std::optional<WriteId> static_value;
  std::array<std::optional<WriteId>, kValueColumnCount> values;
};

// Errors: internal: `rows` are out of order, duplicated, outside the range or beyond the limit.
Result<std::vector<Observation>> derive_observations(const Selection& selection,
                                                     const std::vector<ResultRow>& rows);

}  // namespace widecore::simulation
