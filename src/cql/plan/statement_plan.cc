#include "cql/plan/statement_plan.h"

#include <algorithm>

#include "cql/parser/parser.h"

namespace widecore::cql {
namespace {

// TermCompiler counts a wildcard column or a filtered one without its name and its nested types.
size_t estimate_implied_bytes(const SelectPlan& plan) {
  size_t type_count = 0;
  for (const Term& subject : plan.filter_subjects)
    type_count += count_nested_types(subject.type) - 1;
  size_t bytes = plan.layout.cell_targets.size() * sizeof(RowLayout::CellTarget);
  if (plan.is_wildcard) {
    for (const ColumnSchema& column : plan.table->columns) {
      type_count += count_nested_types(column.type) - 1;
      bytes += 2 * column.name.size();
    }
  }
  return bytes + type_count * 2 * sizeof(Term);
}

class StatementCompiler {
 public:
  StatementCompiler(std::string_view session_keyspace, const Schema& schema,
                    const Schema& system_schema, StatementPlan& plan)
      : session_keyspace_(session_keyspace),
        schema_(schema),
        system_schema_(system_schema),
        plan_(plan) {}

  Result<> compile_body(const SelectStatement& statement) {
    ASSIGN_OR_RETURN(TermCompiler compiler, add_table(statement.table));
    ASSIGN_OR_RETURN(plan_.body, compile_select(statement, compiler));
    plan_.implied_bytes = estimate_implied_bytes(std::get<SelectPlan>(plan_.body));
    return record_terms(compiler);
  }

  Result<> compile_body(const BatchStatement& statement) {
    if (statement.using_clause.ttl) {
      return make_invalid_error("USING TTL is not supported on a BATCH, only on its statements");
    }
    BatchPlan batch{.is_logged = statement.is_logged, .is_counter = statement.is_counter};
    for (const ModificationStatement& child : statement.statements) {
      ASSIGN_OR_RETURN(batch.modifications.emplace_back(),
                       std::visit([this](const auto& item) { return compile_write(item); }, child));
      if (statement.using_clause.timestamp && batch.modifications.back().using_plan.timestamp) {
        return make_invalid_error("a timestamp must be set on the BATCH or on its statements");
      }
    }
    // The metadata of a marker must name a table, even in an empty batch.
    const TableSchema& table =
        *(plan_.tables.empty() ? system_schema_.find_table("system", "local") : plan_.tables[0]);
    TermCompiler compiler(*find_keyspace(table.keyspace), table, plan_.markers);
    ASSIGN_OR_RETURN(batch.using_plan, compile_using_clause(statement.using_clause, compiler));
    plan_.body = std::move(batch);
    return {};
  }

  template <typename Body>
  Result<> compile_body(const Body& statement) {
    if constexpr (std::is_constructible_v<ModificationStatement, Body>) {
      ASSIGN_OR_RETURN(plan_.body, compile_write(statement));
    } else {
      plan_.body = UtilityPlan{statement, std::string(session_keyspace_)};
      plan_.uses_session_keyspace = !std::is_same_v<Body, UseStatement>;
    }
    return {};
  }

  bool uses_schema() const { return uses_schema_; }

 private:
  const KeyspaceSchema* find_keyspace(std::string_view name) const {
    return (is_system_keyspace(name) ? system_schema_ : schema_).find_keyspace(name);
  }

  Result<TermCompiler> add_table(const QualifiedName& name) {
    plan_.uses_session_keyspace = plan_.uses_session_keyspace || name.keyspace.empty();
    const std::string_view keyspace_name =
        name.keyspace.empty() ? session_keyspace_ : name.keyspace;
    if (keyspace_name.empty()) {
      return make_invalid_error(
          "No keyspace has been specified. USE a keyspace, or explicitly specify "
          "keyspace.tablename");
    }
    uses_schema_ = uses_schema_ || !is_system_keyspace(keyspace_name);
    const KeyspaceSchema* keyspace = find_keyspace(keyspace_name);
    if (keyspace == nullptr) return make_invalid_error("keyspace {} does not exist", keyspace_name);
    auto table = keyspace->find_table_or_alias(name.name);
    if (table == nullptr || name.name == kBatchLogTableName) {
      return make_invalid_error("table {}.{} does not exist", keyspace_name, name.name);
    }
    return TermCompiler(*keyspace, *plan_.tables.emplace_back(std::move(table)), plan_.markers);
  }

  template <typename Modification>
  Result<ModificationPlan> compile_write(const Modification& statement) {
    ASSIGN_OR_RETURN(TermCompiler compiler, add_table(statement.table));
    if (const std::string& keyspace = compiler.get_table().keyspace; is_system_keyspace(keyspace)) {
      return make_error(ErrorCode::unauthorized, "keyspace {} is not user-modifiable", keyspace);
    }
    Result<ModificationPlan> plan = compile_modification(statement, compiler);
    if (plan && !(compiler.get_inputs().empty() && compiler.get_aggregates().empty())) {
      return make_invalid_error("a written value cannot refer to a column or an aggregate");
    }
    // The elements of a list have other identifiers in each table of an alias.
    if (plan && plan->needs_current_lists && plan->table->is_alias()) {
      return make_invalid_error(
          "a list element cannot be changed by index or removed by value through alias {}.{}; "
          "assign the whole list, or use a set or a map",
          plan->table->keyspace, plan->table->name);
    }
    if (plan) RETURN_IF_ERROR(record_terms(compiler));
    return plan;
  }

  Result<> record_terms(const TermCompiler& compiler) {
    std::ranges::copy(compiler.get_hinted_types(), std::back_inserter(plan_.hinted_types));
    // A term usually comes with a marker, a condition or a column specification of similar size.
    plan_.estimated_bytes += compiler.get_term_count() * 2 * sizeof(Term);
    term_count_ += compiler.get_term_count();
    RETURN_IF_ERROR(add_work(work_bytes_, compiler.get_work_bytes()));
    return check_term_count(term_count_);
  }

  const std::string_view session_keyspace_;
  const Schema& schema_;
  const Schema& system_schema_;
  StatementPlan& plan_;
  size_t term_count_ = 0;
  size_t work_bytes_ = 0;
  bool uses_schema_ = false;
};

const Restrictions& get_first_restrictions(const StatementPlan& plan) {
  if (const auto* select = std::get_if<SelectPlan>(&plan.body)) return select->restrictions;
  if (const auto* modification = std::get_if<ModificationPlan>(&plan.body))
    return modification->restrictions;
  return std::get<BatchPlan>(plan.body).modifications[0].restrictions;
}

std::vector<uint16_t> find_routing_markers(const Restrictions& restrictions) {
  std::vector<uint16_t> indexes;
  for (const Condition& condition : restrictions.partition_key) {
    if (condition.op != RelationOperator::equal || condition.values[0].kind != Term::Kind::marker) {
      return {};
    }
    indexes.push_back(condition.values[0].index);
  }
  return indexes;
}

}  // namespace

Result<StatementPlan> compile_statement(std::string_view text, std::string_view session_keyspace,
                                        const Schema& schema, const Schema& system_schema,
                                        bool* uses_schema) {
  if (uses_schema != nullptr) *uses_schema = false;
  ASSIGN_OR_RETURN(const ParsedStatement parsed, parse_statement(text));
  StatementPlan plan{.markers = std::vector<BindMarker>(parsed.marker_count),
                     .estimated_bytes = sizeof(StatementPlan) + 2 * text.size()};
  StatementCompiler compiler(session_keyspace, schema, system_schema, plan);
  const Result<> status =
      std::visit([&](const auto& body) { return compiler.compile_body(body); }, parsed.statement);
  if (uses_schema != nullptr) *uses_schema = compiler.uses_schema();
  RETURN_IF_ERROR(status);
  if (std::ranges::count(plan.markers, nullptr, &BindMarker::table) > 0) {
    return make_invalid_error("the statement has a bind marker without a receiver");
  }
  if (!plan.tables.empty())
    plan.routing_markers = find_routing_markers(get_first_restrictions(plan));
  return plan;
}

protocol::PreparedResult describe_plan(const StatementPlan& plan, Bytes statement_id) {
  protocol::PreparedResult result{.statement_id = std::string(statement_id)};
  for (const BindMarker& marker : plan.markers) {
    result.bind_columns.push_back(make_column_spec(*marker.table, marker.name, marker.type));
  }
  if (const auto* select = std::get_if<SelectPlan>(&plan.body))
    result.result_columns = select->result_columns;
  result.partition_key_indexes = plan.routing_markers;
  return result;
}

}  // namespace widecore::cql
