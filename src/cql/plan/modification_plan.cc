#include "cql/plan/modification_plan.h"

#include <algorithm>

#include "cql/term/expression_rules.h"
#include "cql/term/functions.h"
#include "cql/value/cell_path.h"
#include "cql/value/exact_key.h"
#include "model/table_definition.h"

namespace widecore::cql {
namespace {

using Kind = ColumnOperation::Kind;
using Scope = ModificationPlan::Scope;

void add_operation(ModificationPlan& plan, ColumnOperation operation) {
  plan.needs_current_lists = plan.needs_current_lists || operation.needs_current_list();
  plan.generates_uuids |= generates_uuid(operation.value) || generates_uuid(operation.key);
  const bool is_static = operation.column->kind == ColumnKind::static_column;
  (is_static ? plan.static_operations : plan.regular_operations).push_back(std::move(operation));
}

bool has_only_static_operations(const ModificationPlan& plan) {
  return plan.regular_operations.empty() && !plan.static_operations.empty();
}

// Compiles the left side of an assignment, or a target of DELETE. The value is a null of the type
// that the target has.
Result<ColumnOperation> compile_target(const Expression& target, TermCompiler& compiler) {
  const bool is_whole = target.kind == ExpressionKind::column;
  ASSIGN_OR_RETURN(const ColumnSchema* column,
                   compiler.find_column((is_whole ? target : target.operands[0]).text));
  if (column->is_primary_key()) {
    return make_invalid_error("PRIMARY KEY column {} cannot be set or deleted", column->name);
  }
  const CqlType& type = column->type;
  RETURN_IF_ERROR(compiler.count_term(type));
  if (is_whole) return ColumnOperation{Kind::assign, column, {.type = type}};
  if (!type.is_multi_cell() || (target.kind == ExpressionKind::field) == type.is_collection()) {
    return make_invalid_error("{} is not a valid target for column {} of type {}",
                              format_selector(target), column->name, format_type(type));
  }
  ColumnOperation operation{Kind::assign_element, column, {.type = type.parameters.back()}};
  if (type.kind == TypeKind::user_type) {
    const std::optional<size_t> index = type.find_field(target.text);
    if (!index) return make_invalid_error("column {} has no field {}", column->name, target.text);
    operation.value.type = type.parameters[*index];
    operation.key = {.kind = Term::Kind::constant,
                     .constant = std::string(make_field_path(*index).view())};
    return operation;
  }
  const bool is_list = type.kind == TypeKind::list;
  if (const Expression& key = target.operands[1];
      is_list && key.kind == ExpressionKind::function_call &&
      key.text == "scylla_timeuuid_list_index" && key.operands.size() == 1) {
    ASSIGN_OR_RETURN(operation.key, compiler.compile_term(key.operands[0], {TypeKind::timeuuid},
                                                          fmt::format("idx({})", column->name)));
    return operation;
  }
  if (is_list) operation.kind = Kind::assign_list_element;
  ASSIGN_OR_RETURN(operation.key,
                   compiler.compile_term(target.operands[1],
                                         is_list ? CqlType{TypeKind::int32} : type.parameters[0],
                                         fmt::format("{}({})",
                                                     is_list                      ? "idx"
                                                     : type.kind == TypeKind::map ? "key"
                                                                                  : "value",
                                                     column->name)));
  return operation;
}

// Compiles `c = c + term`, `c = term + c` or `c = c - term`.
Result<> compile_collection_change(const Expression& value, TermCompiler& compiler,
                                   ColumnOperation& operation) {
  const ColumnSchema& column = *operation.column;
  const bool is_prepend = value.operands[0].kind != ExpressionKind::column;
  const bool is_list = column.type.kind == TypeKind::list;
  if (!column.type.is_collection() || column.type.is_frozen || (is_prepend && !is_list)) {
    return make_invalid_error("invalid arithmetic operation for column {} of type {}", column.name,
                              format_type(column.type));
  }
  CqlType operand_type = column.type;
  if (value.kind == ExpressionKind::add) {
    operation.kind = is_prepend ? Kind::prepend_elements : Kind::add_elements;
  } else if (is_list) {
    operation.kind = Kind::remove_list_values;
  } else {
    operation.kind = Kind::remove_keys;
    operand_type = make_set_type(column.type.parameters[0], /*is_frozen=*/false);
  }
  ASSIGN_OR_RETURN(operation.value, compiler.compile_term(value.operands[is_prepend ? 0 : 1],
                                                          operand_type, column.name));
  return {};
}

Result<> compile_counter_change(const Expression& value, TermCompiler& compiler,
                                ColumnOperation& operation) {
  const ColumnSchema& column = *operation.column;
  if ((value.kind != ExpressionKind::add && value.kind != ExpressionKind::subtract) ||
      value.operands[0].kind != ExpressionKind::column) {
    return make_invalid_error(
        "counter column {0} cannot be set; use {0} = {0} + value or {0} = {0} - value",
        column.name);
  }
  operation.kind = value.kind == ExpressionKind::add ? Kind::increment : Kind::decrement;
  ASSIGN_OR_RETURN(operation.value,
                   compiler.compile_term(value.operands[1], column.type, column.name));
  return {};
}

Result<ColumnOperation> compile_assignment(const Assignment& assignment, TermCompiler& compiler) {
  ASSIGN_OR_RETURN(ColumnOperation operation, compile_target(assignment.target, compiler));
  const Expression& value = assignment.value;
  if (operation.column->type.kind == TypeKind::counter) {
    RETURN_IF_ERROR(compile_counter_change(value, compiler, operation));
    return operation;
  }
  if (value.kind == ExpressionKind::add || value.kind == ExpressionKind::subtract) {
    RETURN_IF_ERROR(compile_collection_change(value, compiler, operation));
    return operation;
  }
  const bool is_element = assignment.target.kind == ExpressionKind::element;
  if (is_element && operation.column->type.kind == TypeKind::set) {
    return make_invalid_error("an element of set column {} cannot be assigned",
                              operation.column->name);
  }
  ASSIGN_OR_RETURN(
      operation.value,
      compiler.compile_term(value, operation.value.type,
                            is_element ? fmt::format("value({})", operation.column->name)
                                       : format_selector(assignment.target)));
  return operation;
}

std::unexpected<Error> make_missing_key_error(const ColumnSchema& column) {
  return make_invalid_error("{} column {} is missing or not restricted to single values",
                            column.kind == ColumnKind::clustering ? "clustering" : "partition key",
                            column.name);
}

// Compiles the WHERE and USING clauses of an UPDATE or DELETE whose operations are in `plan`.
template <typename Statement>
Result<ModificationPlan> finish_plan(ModificationPlan plan, const Statement& statement,
                                     TermCompiler& compiler) {
  plan.has_counter_table = is_counter_table(*plan.table);
  if (plan.has_counter_table && (statement.using_clause.ttl || statement.using_clause.timestamp)) {
    return make_invalid_error("USING {} is not supported on counter table {}.{}",
                              statement.using_clause.ttl ? "TTL" : "TIMESTAMP",
                              plan.table->keyspace, plan.table->name);
  }
  ASSIGN_OR_RETURN(plan.using_plan, compile_using_clause(statement.using_clause, compiler));
  ASSIGN_OR_RETURN(plan.restrictions, compile_restrictions(statement.where, compiler));
  const Restrictions& restrictions = plan.restrictions;
  if (!restrictions.token_bounds.empty()) {
    return make_invalid_error("token() cannot be used in UPDATE or DELETE");
  }
  if (restrictions.partition_key.empty()) {
    return make_invalid_error("all partition key columns must be restricted by = or IN");
  }
  if (!restrictions.filters.empty()) {
    return make_invalid_error(
        "column {} cannot be restricted: UPDATE and DELETE select rows by a prefix of the PRIMARY "
        "KEY",
        restrictions.filters[0].columns[0].name);
  }
  const auto unrestricted_columns =
      plan.table->get_clustering_columns().subspan(restrictions.prefix_column_count);
  if (plan.regular_operations.empty() && plan.static_operations.empty()) {
    plan.scope = !restrictions.has_clustering_ranges() ? Scope::partition_deletion
                 : unrestricted_columns.empty()        ? Scope::row_deletion
                                                       : Scope::range_deletion;
  } else if (has_only_static_operations(plan)) {
    plan.scope = Scope::static_cells;
    if (restrictions.has_clustering_ranges()) {
      return make_invalid_error(
          "clustering columns cannot be restricted if only static columns are modified");
    }
  } else if (!unrestricted_columns.empty()) {
    return make_missing_key_error(unrestricted_columns[0]);
  }
  return plan;
}

// Returns the value of each column that the statement names, by index in the table's columns.
Result<std::vector<std::optional<Term>>> compile_insert_values(const InsertStatement& statement,
                                                               TermCompiler& compiler) {
  const std::vector<ColumnSchema>& columns = compiler.get_table().columns;
  std::vector<std::optional<Term>> values(columns.size());
  for (uint32_t index = 0; statement.json && index < columns.size(); ++index) {
    RETURN_IF_ERROR(compiler.count_term(columns[index].type));
    values[index] = {.kind = Term::Kind::input, .index = index, .type = columns[index].type};
  }
  for (size_t index = 0; index < statement.columns.size(); ++index) {
    ASSIGN_OR_RETURN(const ColumnSchema* column, compiler.find_column(statement.columns[index]));
    std::optional<Term>& value = values[column - columns.data()];
    if (value) return make_invalid_error("INSERT names column {} twice", column->name);
    ASSIGN_OR_RETURN(value,
                     compiler.compile_term(statement.values[index], column->type, column->name));
  }
  return values;
}

}  // namespace

Result<UsingPlan> compile_using_clause(const UsingClause& clause, TermCompiler& compiler) {
  UsingPlan plan;
  ASSIGN_OR_RETURN(plan.ttl, compiler.compile_optional_term(clause.ttl, TypeKind::int32, "[ttl]"));
  ASSIGN_OR_RETURN(plan.timestamp, compiler.compile_optional_term(clause.timestamp,
                                                                  TypeKind::bigint, "[timestamp]"));
  ASSIGN_OR_RETURN(plan.timeout,
                   compiler.compile_optional_term(clause.timeout, TypeKind::duration, "[timeout]"));
  return plan;
}

Result<ModificationPlan> compile_modification(const InsertStatement& statement,
                                              TermCompiler& compiler) {
  const TableSchema& table = compiler.get_table();
  if (is_counter_table(table)) {
    return make_invalid_error("INSERT is not supported on counter table {}.{}; use UPDATE",
                              table.keyspace, table.name);
  }
  ModificationPlan plan{.table = &table,
                        .writes_row_marker = true,
                        .may_have_exact_keys = may_have_exact_keys(table),
                        .is_default_unset = statement.is_default_unset};
  ASSIGN_OR_RETURN(plan.using_plan, compile_using_clause(statement.using_clause, compiler));
  ASSIGN_OR_RETURN(plan.json,
                   compiler.compile_optional_term(statement.json, TypeKind::text, "[json]"));
  ASSIGN_OR_RETURN(auto values, compile_insert_values(statement, compiler));
  Restrictions& restrictions = plan.restrictions;
  const ColumnSchema* missing_column = nullptr;
  for (size_t index = 0; index < values.size(); ++index) {
    const ColumnSchema& column = table.columns[index];
    if (!values[index]) {
      if (column.is_primary_key() && missing_column == nullptr) missing_column = &column;
    } else if (column.is_primary_key()) {
      (column.kind == ColumnKind::clustering ? restrictions.clustering_prefix
                                             : restrictions.partition_key)
          .push_back({.columns = {&column, 1}, .values = {std::move(*values[index])}});
    } else {
      add_operation(plan, {Kind::assign, &column, std::move(*values[index])});
    }
  }
  restrictions.prefix_column_count = restrictions.clustering_prefix.size();
  if (missing_column == nullptr) return plan;
  if (missing_column->kind != ColumnKind::clustering || restrictions.has_clustering_ranges() ||
      !has_only_static_operations(plan)) {
    return make_missing_key_error(*missing_column);
  }
  plan.scope = Scope::static_cells;
  return plan;
}

Result<ModificationPlan> compile_modification(const UpdateStatement& statement,
                                              TermCompiler& compiler) {
  ModificationPlan plan{.table = &compiler.get_table(),
                        .may_have_exact_keys = may_have_exact_keys(compiler.get_table())};
  for (const Assignment& assignment : statement.assignments) {
    ASSIGN_OR_RETURN(ColumnOperation operation, compile_assignment(assignment, compiler));
    add_operation(plan, std::move(operation));
  }
  return finish_plan(std::move(plan), statement, compiler);
}

Result<ModificationPlan> compile_modification(const DeleteStatement& statement,
                                              TermCompiler& compiler) {
  ModificationPlan plan{.table = &compiler.get_table()};
  for (const Expression& target : statement.targets) {
    ASSIGN_OR_RETURN(ColumnOperation operation, compile_target(target, compiler));
    if (operation.kind == Kind::assign) operation.kind = Kind::delete_column;
    add_operation(plan, std::move(operation));
  }
  return finish_plan(std::move(plan), statement, compiler);
}

}  // namespace widecore::cql
