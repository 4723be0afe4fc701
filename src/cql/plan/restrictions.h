#pragma once

#include <optional>
#include <span>
#include <vector>

#include "cql/term/term_compiler.h"

namespace widecore::cql {

// One type-checked relation of a WHERE clause.
struct Condition {
  std::span<const ColumnSchema> columns;  // Several only for a tuple or token().
  RelationOperator op = RelationOperator::equal;
  // The right side. Only IN has other than one term.
  std::vector<Term> values;
  bool is_tuple = false;            // (a, b) op (x, y): each value is a tuple.
  bool has_list_value = false;      // IN ?: the one term is the list of all candidates.
  std::optional<Term> element_key;  // map[key] = value

  bool is_equality() const {
    return (op == RelationOperator::equal || op == RelationOperator::in) && !element_key;
  }
  bool is_lower_bound() const {
    return op == RelationOperator::greater || op == RelationOperator::greater_equal;
  }
  bool is_upper_bound() const {
    return op == RelationOperator::less || op == RelationOperator::less_equal;
  }
  bool is_inclusive() const {
    return op != RelationOperator::less && op != RelationOperator::greater;
  }
};

// A WHERE clause, divided by how each condition is applied.
struct Restrictions {
  // An equality for each partition key column, in key order; or none.
  std::vector<Condition> partition_key;
  std::vector<Condition> token_bounds;
  // Equalities on the first `prefix_column_count` clustering columns, in key order.
  std::vector<Condition> clustering_prefix;
  uint32_t prefix_column_count = 0;
  // At most a lower and an upper bound, which start at the clustering column after the prefix.
  std::vector<Condition> clustering_bounds;
  // All others, which are tested on each row.
  std::vector<Condition> filters;

  bool has_clustering_ranges() const {
    return !clustering_prefix.empty() || !clustering_bounds.empty();
  }
  // Whether `column` is restricted by `=`.
  bool has_single_value(const ColumnSchema& column) const;
};

// Errors: invalid_argument.
Result<Restrictions> compile_restrictions(std::span<const Relation> where, TermCompiler& compiler);

}  // namespace widecore::cql
