#include "cql/plan/select_plan.h"

#include <algorithm>

#include "cql/term/expression_rules.h"
#include "cql/term/functions.h"
#include "cql/value/json.h"
#include "model/cql_value.h"

namespace widecore::cql {
namespace {

// Returns Cassandra's Java class of a duration, a vector or the element of a vector.
std::string format_type_class(const CqlType& type) {
  const std::string package = "org.apache.cassandra.db.marshal.";
  switch (type.kind) {
    case TypeKind::vector:
      return fmt::format("{}VectorType({} , {})", package, format_type_class(type.parameters[0]),
                         type.get_dimension());
    case TypeKind::float32:
      return package + "FloatType";
    case TypeKind::float64:
      return package + "DoubleType";
    case TypeKind::int32:
      return package + "Int32Type";
    case TypeKind::bigint:
      return package + "LongType";
    default:
      return package + "DurationType";
  }
}

// Appends the protocol's [option].
void append_type_option(ByteBuffer& output, const CqlType& type) {
  if (type.kind == TypeKind::duration || type.kind == TypeKind::vector) {
    // Protocol v4 has no ids for these, so they are custom types.
    protocol::append_short(output, 0);
    return protocol::append_string(output, format_type_class(type));
  }
  protocol::append_short(output, static_cast<uint16_t>(type.kind));
  const bool is_user_type = type.kind == TypeKind::user_type;
  if (is_user_type) {
    protocol::append_string(output, type.keyspace);
    protocol::append_string(output, type.name);
  }
  if (is_user_type || type.kind == TypeKind::tuple) {
    protocol::append_short(output, type.parameters.size());
  }
  for (size_t index = 0; index < type.parameters.size(); ++index) {
    if (is_user_type) protocol::append_string(output, type.field_names[index]);
    append_type_option(output, type.parameters[index]);
  }
}

void convert_outputs_to_json(SelectPlan& plan) {
  const CqlType text_type{TypeKind::text};
  Term row{.kind = Term::Kind::call,
           .propagates_null = false,
           .body = encode_json_row,
           .type = text_type};
  for (size_t index = 0; index < plan.outputs.size(); ++index) {
    row.operands.push_back({.kind = Term::Kind::constant,
                            .constant = format_json_identifier(plan.result_columns[index].name),
                            .type = text_type});
    row.operands.push_back(std::move(plan.outputs[index]));
  }
  plan.outputs = {std::move(row)};
  plan.result_columns = {make_column_spec(*plan.table, "[json]", text_type)};
}

Result<> compile_outputs(const SelectStatement& statement, TermCompiler& compiler,
                         SelectPlan& plan) {
  constexpr size_t kMaxSelectorCount = 4096;
  if (statement.selectors.size() > kMaxSelectorCount) {
    return make_invalid_error("SELECT has {} selectors; the limit is {}",
                              statement.selectors.size(), kMaxSelectorCount);
  }
  const auto add_output = [&](Term term, std::string name) {
    plan.result_columns.push_back(make_column_spec(*plan.table, std::move(name), term.type));
    plan.outputs.push_back(std::move(term));
  };
  if (plan.is_wildcard) {
    for (const ColumnSchema& column : plan.table->columns) {
      add_output(compiler.compile_column(column), column.name);
    }
  }
  for (const Selector& selector : statement.selectors) {
    ASSIGN_OR_RETURN(Term term, compiler.compile_selector(selector.expression));
    const bool is_identity_cast =
        selector.expression.kind == ExpressionKind::cast && term.kind != Term::Kind::call;
    const Expression& name_source =
        is_identity_cast ? selector.expression.operands[0] : selector.expression;
    add_output(std::move(term), selector.alias.value_or(format_selector(name_source)));
  }
  if (statement.is_json) convert_outputs_to_json(plan);
  plan.aggregates = compiler.get_aggregates();
  return {};
}

// `kind` is clustering or regular.
bool restricts_kind(const Restrictions& restrictions, ColumnKind kind) {
  return (kind == ColumnKind::clustering && restrictions.has_clustering_ranges()) ||
         std::ranges::any_of(restrictions.filters, [&](const Condition& filter) {
           return filter.columns[0].kind == kind;
         });
}

bool restricts_rows(const Restrictions& restrictions) {
  return restricts_kind(restrictions, ColumnKind::clustering) ||
         restricts_kind(restrictions, ColumnKind::regular);
}

// `inputs` are those of the selectors.
Result<> check_static_selection(const SelectPlan& plan, std::span<const RowInput> inputs) {
  const auto selects_kind = [&](ColumnKind kind) {
    return std::ranges::any_of(inputs,
                               [&](const RowInput& input) { return input.column->kind == kind; });
  };
  if (selects_kind(ColumnKind::static_column) && !selects_kind(ColumnKind::clustering) &&
      !selects_kind(ColumnKind::regular) &&
      restricts_kind(plan.restrictions, ColumnKind::clustering)) {
    return make_invalid_error(
        "clustering columns cannot be restricted if only static columns are selected");
  }
  return {};
}

// `inputs` are those of the selectors.
Result<> check_distinct(const SelectPlan& plan, std::span<const RowInput> inputs) {
  if (restricts_rows(plan.restrictions)) {
    return make_invalid_error(
        "SELECT DISTINCT supports restrictions only on partition key and static columns");
  }
  if (plan.per_partition_limit) {
    return make_invalid_error("PER PARTITION LIMIT is not allowed with SELECT DISTINCT");
  }
  if (plan.sort_column_count != 0) {
    return make_invalid_error("SELECT DISTINCT cannot order partitions by a clustering column");
  }
  size_t key_column_count = 0;
  for (const RowInput& input : inputs) {
    if (input.column->kind == ColumnKind::partition_key) {
      ++key_column_count;
    } else if (input.column->kind != ColumnKind::static_column) {
      return make_invalid_error(
          "SELECT DISTINCT can select only partition key and static columns, not {}",
          input.column->name);
    }
  }
  if (plan.restrictions.partition_key.empty() &&
      key_column_count != plan.table->partition_key_count) {
    return make_invalid_error("SELECT DISTINCT must select all partition key columns");
  }
  return {};
}

// Advances `next` past `column`. Columns that are restricted to one value may be left out.
Result<> advance_past_column(const ColumnSchema*& next, const ColumnSchema& column,
                             const Restrictions& restrictions, std::string_view clause) {
  while (next < &column && restrictions.has_single_value(*next)) ++next;
  if (next++ == &column) return {};
  return make_invalid_error("{} must follow the order of the columns in the PRIMARY KEY, at {}",
                            clause, column.name);
}

Result<> compile_ordering(const SelectStatement& statement, const TermCompiler& compiler,
                          SelectPlan& plan) {
  if (statement.order_by.empty()) return {};
  const std::vector<Condition>& partition_key = plan.restrictions.partition_key;
  if (partition_key.empty()) {
    return make_invalid_error(
        "ORDER BY is only supported when the partition key is restricted by = or IN");
  }
  const ColumnSchema* const first = plan.table->get_clustering_columns().data();
  const ColumnSchema* next = first;
  for (const ColumnOrder& order : statement.order_by) {
    ASSIGN_OR_RETURN(const ColumnSchema* column, compiler.find_column(order.column));
    if (column->kind != ColumnKind::clustering) {
      return make_invalid_error("ORDER BY supports only clustering columns, not {}", column->name);
    }
    const bool is_reversed = order.is_descending != column->is_descending;
    if (next != first && is_reversed != plan.is_reversed) {
      return make_invalid_error("ORDER BY must be the clustering order or its exact reverse");
    }
    plan.is_reversed = is_reversed;
    RETURN_IF_ERROR(advance_past_column(next, *column, plan.restrictions, "ORDER BY"));
  }
  if (std::ranges::count(partition_key, RelationOperator::in, &Condition::op) > 0) {
    plan.sort_column_count = next - first;
  }
  return {};
}

Result<> compile_grouping(const SelectStatement& statement, const TermCompiler& compiler,
                          SelectPlan& plan) {
  if (statement.group_by.empty()) {
    if (plan.aggregates.empty() || !plan.per_partition_limit) return {};
    return make_invalid_error("PER PARTITION LIMIT with an aggregate requires GROUP BY");
  }
  const ColumnSchema* next = plan.table->columns.data();
  for (const std::string& name : statement.group_by) {
    ASSIGN_OR_RETURN(const ColumnSchema* column, compiler.find_column(name));
    if (!column->is_primary_key()) {
      return make_invalid_error("GROUP BY supports only PRIMARY KEY columns, not {}", name);
    }
    RETURN_IF_ERROR(advance_past_column(next, *column, plan.restrictions, "GROUP BY"));
  }
  const ptrdiff_t column_count = next - plan.table->get_clustering_columns().data();
  if (column_count < 0) {
    return make_invalid_error("GROUP BY is not supported on only a part of the partition key");
  }
  if (column_count > 0 && statement.is_distinct) {
    return make_invalid_error("SELECT DISTINCT cannot group by clustering columns");
  }
  if (!plan.aggregates.empty()) {
    plan.group_column_count = column_count;
  } else if (column_count == 0) {
    plan.reads_first_row_only = true;
  } else if (column_count < plan.table->clustering_count) {
    plan.group_column_count = column_count;
    plan.pushes_down_groups =
        plan.restrictions.filters.empty() && !plan.is_reversed && column_count <= UINT8_MAX;
  }
  return {};
}

Term compile_filter_subject(const Condition& filter, TermCompiler& compiler) {
  if (!filter.is_tuple) return compiler.compile_column(filter.columns[0]);
  Term tuple{.kind = Term::Kind::call, .body = build_composite_value, .type = {TypeKind::tuple}};
  for (const ColumnSchema& column : filter.columns) {
    tuple.operands.push_back(compiler.compile_column(column));
    tuple.type.parameters.push_back(column.type);
  }
  return tuple;
}

// A missing partition must not change the rows of any other.
Result<> check_partial_results(const SelectPlan& plan) {
  if (plan.restrictions.partition_key.empty()) {
    return make_invalid_error("ALLOW PARTIAL RESULTS requires = or IN on the whole partition key");
  }
  if (!plan.aggregates.empty() || plan.limit || plan.sort_column_count != 0) {
    return make_invalid_error(
        "ALLOW PARTIAL RESULTS excludes aggregates, LIMIT, and ORDER BY across partitions; PER "
        "PARTITION LIMIT is allowed");
  }
  return {};
}

}  // namespace

protocol::ColumnSpec make_column_spec(const TableSchema& table, std::string name,
                                      const CqlType& type) {
  // A [string] has a 16-bit size, and must end at a character boundary.
  name.resize(std::min<size_t>(name.size(), UINT16_MAX));
  while (!is_valid_utf8(name)) name.pop_back();
  ByteBuffer option;
  append_type_option(option, type);
  return {table.keyspace, table.name, std::move(name), std::string(option.view())};
}

Result<SelectPlan> compile_select(const SelectStatement& statement, TermCompiler& compiler) {
  SelectPlan plan{.table = &compiler.get_table(),
                  .reads_first_row_only = statement.is_distinct,
                  .is_wildcard = statement.selectors.empty(),
                  .bypasses_cache = statement.bypasses_cache,
                  .allows_partial_results = statement.allows_partial_results};
  RETURN_IF_ERROR(compile_outputs(statement, compiler, plan));
  ASSIGN_OR_RETURN(plan.restrictions, compile_restrictions(statement.where, compiler));
  if (compiler.get_aggregates().size() != plan.aggregates.size()) {
    return make_invalid_error("aggregates are not allowed in WHERE");
  }
  ASSIGN_OR_RETURN(plan.limit,
                   compiler.compile_optional_term(statement.limit, TypeKind::int32, "[limit]"));
  ASSIGN_OR_RETURN(plan.per_partition_limit,
                   compiler.compile_optional_term(statement.per_partition_limit, TypeKind::int32,
                                                  "[per_partition_limit]"));
  ASSIGN_OR_RETURN(plan.timeout, compiler.compile_optional_term(statement.using_clause.timeout,
                                                                TypeKind::duration, "[timeout]"));
  RETURN_IF_ERROR(check_static_selection(plan, compiler.get_inputs()));
  RETURN_IF_ERROR(compile_ordering(statement, compiler, plan));
  if (statement.is_distinct) RETURN_IF_ERROR(check_distinct(plan, compiler.get_inputs()));
  RETURN_IF_ERROR(compile_grouping(statement, compiler, plan));
  if (plan.allows_partial_results) RETURN_IF_ERROR(check_partial_results(plan));

  const Restrictions& restrictions = plan.restrictions;
  const bool needs_filtering =
      !restrictions.filters.empty() ||
      (restrictions.partition_key.empty() && restrictions.has_clustering_ranges());
  if (needs_filtering && !statement.allows_filtering) {
    return make_invalid_error(
        "Cannot execute this query as it might involve data filtering and thus may have "
        "unpredictable performance. Restrict the primary key in order, or use ALLOW FILTERING");
  }
  for (const Condition& filter : restrictions.filters) {
    plan.filter_subjects.push_back(compile_filter_subject(filter, compiler));
  }
  plan.returns_static_only_row = plan.table->static_count > 0 && !restricts_rows(restrictions);
  if (plan.sort_column_count == 0 && std::ranges::count(plan.outputs, Term::Kind::input,
                                                        &Term::kind) == std::ssize(plan.outputs)) {
    for (const Term& output : plan.outputs) plan.plain_output_indexes.push_back(output.index);
  }
  plan.layout = RowLayout(*plan.table, compiler.get_inputs());
  if (restrictions.filters.empty() && plan.aggregates.empty() && !plan.reads_first_row_only &&
      (!plan.group_column_count || plan.pushes_down_groups)) {
    plan.layout.plan_output_steps(plan.plain_output_indexes);
  }
  plan.metadata = protocol::RowsMetadata(plan.result_columns);
  return plan;
}

}  // namespace widecore::cql
