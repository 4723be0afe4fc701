#pragma once

#include <optional>
#include <vector>

#include "cql/plan/restrictions.h"
#include "cql/plan/row_layout.h"
#include "protocol/result_message.h"

namespace widecore::cql {

// Everything about a SELECT that does not depend on its bound values. It points into `table`.
struct SelectPlan {
  const TableSchema* table = nullptr;
  Restrictions restrictions;
  std::vector<Term> filter_subjects;  // The left side of each of `restrictions.filters`.
  RowLayout layout;
  std::vector<Term> outputs;
  // The input index of each output, if rows are neither computed nor sorted; else empty.
  std::vector<uint32_t> plain_output_indexes;
  std::vector<Aggregate> aggregates;
  std::vector<protocol::ColumnSpec> result_columns;
  protocol::RowsMetadata metadata;

  std::optional<Term> limit;
  std::optional<Term> per_partition_limit;
  std::optional<Term> timeout;

  // With GROUP BY, the number of clustering columns that are equal within a group. It is absent
  // if the other members already give one result row for each group.
  std::optional<uint32_t> group_column_count;
  // Only the first row of each partition counts, as for DISTINCT.
  bool reads_first_row_only = false;
  // Replicas may omit the rows of a group after its first live one.
  bool pushes_down_groups = false;
  // If not 0, rows of several partitions are sorted by this many clustering columns.
  uint32_t sort_column_count = 0;
  bool is_reversed = false;
  // A partition that has static values and no rows gives one result row.
  bool returns_static_only_row = false;
  bool is_wildcard = false;
  bool bypasses_cache = false;
  // The result omits, and names, the partitions whose reads have failed.
  bool allows_partial_results = false;
};

// Errors: invalid_argument.
Result<SelectPlan> compile_select(const SelectStatement& statement, TermCompiler& compiler);

protocol::ColumnSpec make_column_spec(const TableSchema& table, std::string name,
                                      const CqlType& type);

}  // namespace widecore::cql
