#pragma once

#include <optional>
#include <vector>

#include "cql/plan/restrictions.h"

namespace widecore::cql {

// A change to one column of each selected row.
struct ColumnOperation {
  enum class Kind : uint8_t {
    assign,            // c = value
    delete_column,     // DELETE c
    add_elements,      // c = c + value
    prepend_elements,  // c = value + c
    remove_keys,       // c = c - value, for a set or map
    assign_element,    // c[key] = value or c.field = value; a null value deletes
    increment,         // c = c + value, for a counter
    decrement,         // c = c - value, for a counter
    // These two need the current elements of a list.
    remove_list_values,  // c = c - value
    assign_list_element  // c[key] = value; a null value deletes
  };

  Kind kind = Kind::assign;
  const ColumnSchema* column = nullptr;
  Term value;
  Term key;  // For a user type, the constant path of the field.

  bool needs_current_list() const { return kind >= Kind::remove_list_values; }
};

struct UsingPlan {
  std::optional<Term> ttl;
  std::optional<Term> timestamp;
  std::optional<Term> timeout;
};

// Everything about an INSERT, UPDATE or DELETE that does not depend on its bound values. It points
// into `table`.
struct ModificationPlan {
  enum class Scope : uint8_t {
    static_cells,
    rows,  // May have static operations too.
    row_deletion,
    range_deletion,
    partition_deletion,
  };

  const TableSchema* table = nullptr;
  Scope scope = Scope::rows;
  Restrictions restrictions;
  std::vector<ColumnOperation> static_operations;
  std::vector<ColumnOperation> regular_operations;
  UsingPlan using_plan;
  bool has_counter_table = false;
  bool writes_row_marker = false;
  bool may_have_exact_keys = false;  // In clustering columns; see cql/value/exact_key.h.
  bool needs_current_lists = false;
  bool generates_uuids = false;  // In an operation, so each partition gets another change.
  // The document of INSERT JSON. The other terms are then inputs, by index in `table->columns`.
  std::optional<Term> json;
  bool is_default_unset = false;
};

// Errors of all functions: invalid_argument.
Result<UsingPlan> compile_using_clause(const UsingClause& clause, TermCompiler& compiler);
Result<ModificationPlan> compile_modification(const InsertStatement& statement,
                                              TermCompiler& compiler);
Result<ModificationPlan> compile_modification(const UpdateStatement& statement,
                                              TermCompiler& compiler);
Result<ModificationPlan> compile_modification(const DeleteStatement& statement,
                                              TermCompiler& compiler);

}  // namespace widecore::cql
