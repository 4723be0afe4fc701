#include "backup/cluster/schema_restorer.h"

#include "cql/ddl/schema_plan.h"
#include "model/compression_option.h"

namespace widecore::backup {
namespace {

// A table or a type can have grown beyond the size of one schema change.
constexpr size_t kMaxStepBytes = 64_KiB;

using Definitions = std::vector<ColumnDefinition>;

// Returns `type` with only the names of its user types, as a statement has it.
CqlType make_unresolved_type(const CqlType& type) {
  if (type.kind == TypeKind::user_type) {
    return {.kind = type.kind, .is_frozen = type.is_frozen, .name = type.name};
  }
  CqlType unresolved = type;
  for (CqlType& parameter : unresolved.parameters) parameter = make_unresolved_type(parameter);
  return unresolved;
}

// Returns at least one step. The first has at least `min_first_count` definitions.
std::vector<Definitions> split_definitions(Definitions definitions, size_t min_first_count) {
  std::vector<Definitions> steps(1);
  size_t step_bytes = 0;
  for (size_t index = 0; index < definitions.size(); ++index) {
    const size_t size = serialize(definitions[index]).size();
    if (index >= min_first_count && step_bytes + size > kMaxStepBytes) {
      steps.emplace_back();
      step_bytes = 0;
    }
    step_bytes += size;
    steps.back().push_back(std::move(definitions[index]));
  }
  return steps;
}

NameMap<OptionValue> list_options(const TableOptions& options) {
  NameMap<OptionValue> values = options.ignored_options;
  if (find_compression_entries(options) == nullptr) values.erase(std::string(kCompressionOption));
  values["comment"] = options.comment;
  values["default_time_to_live"] = std::to_string(options.default_ttl_seconds);
  values["gc_grace_seconds"] = std::to_string(options.gc_grace_seconds);
  values["read_repair"] = std::string(options.get_read_repair_name());
  return values;
}

class CreationPlanner {
 public:
  CreationPlanner(const Schema& schema, const NameMap<uint32_t>& node_counts)
      : creation_{.result = schema}, node_counts_(node_counts) {}

  Result<> add_keyspace(const KeyspaceSchema& keyspace) {
    if (creation_.result.find_keyspace(keyspace.name) == nullptr) {
      RETURN_IF_ERROR(add_statement(
          "keyspace", {.change = CreateKeyspace{keyspace.name},
                       .keyspace_options = {{"replication", cql::format_replication_option(
                                                                keyspace.replication)}}}));
    }
    for (const auto& [name, type] : keyspace.user_types) {
      RETURN_IF_ERROR(add_user_types(keyspace, type));
    }
    for (const auto& [name, table] : keyspace.tables) {
      if (name == kBatchLogTableName || creation_.result.find_table(keyspace.name, name)) continue;
      RETURN_IF_ERROR(add_table(*table));
    }
    return {};
  }

  // It only validates the aliases against SchemaCreation::result.
  Result<> add_aliases(const KeyspaceSchema& keyspace, bool keeps_earlier_tables) {
    const Schema schema = creation_.result;
    for (const auto& [name, alias] : keyspace.aliases) {
      if (creation_.result.find_keyspace(keyspace.name)->aliases.contains(name)) continue;
      RETURN_IF_ERROR(add_alias(keyspace, *alias, keeps_earlier_tables));
    }
    creation_.result = schema;
    return {};
  }

  SchemaCreation take_creation() { return std::move(creation_); }

 private:
  // Adds the missing user types in `type`, each after those that it uses.
  Result<> add_user_types(const KeyspaceSchema& keyspace, const CqlType& type) {
    const bool is_user_type = type.kind == TypeKind::user_type;
    if (is_user_type &&
        creation_.result.find_keyspace(keyspace.name)->user_types.contains(type.name)) {
      return {};
    }
    for (const CqlType& nested : type.parameters) RETURN_IF_ERROR(add_user_types(keyspace, nested));
    if (!is_user_type) return {};
    const CqlType& definition = keyspace.user_types.at(type.name);
    Definitions fields;
    for (size_t index = 0; index < definition.parameters.size(); ++index) {
      fields.push_back(
          {definition.field_names[index], make_unresolved_type(definition.parameters[index])});
    }
    const QualifiedName target{keyspace.name, type.name};
    const std::vector<Definitions> steps = split_definitions(std::move(fields), 1);
    RETURN_IF_ERROR(add_statement("type", {CreateType{target, steps[0]}}));
    for (const Definitions& step : std::span(steps).subspan(1)) {
      RETURN_IF_ERROR(add_statement("type", {AlterType{.target = target, .added_fields = step}}));
    }
    return {};
  }

  Result<> add_table(const TableSchema& table) {
    const QualifiedName target{table.keyspace, table.name};
    CreateTable change{.target = target, .options = list_options(table.options)};
    Definitions columns;
    for (const ColumnSchema& column : table.columns) {
      columns.push_back({column.name, make_unresolved_type(column.type),
                         column.kind == ColumnKind::static_column});
      if (column.kind == ColumnKind::partition_key) change.partition_key.push_back(column.name);
      if (column.kind != ColumnKind::clustering) continue;
      change.clustering_key.push_back(column.name);
      change.clustering_order.push_back({column.name, column.is_descending});
    }
    // The first column outside the key decides whether the table has counters.
    const std::vector<Definitions> steps = split_definitions(
        std::move(columns), table.partition_key_count + table.clustering_count + 1);
    change.columns = steps[0];
    RETURN_IF_ERROR(add_statement("table", {std::move(change)}));
    for (const Definitions& step : std::span(steps).subspan(1)) {
      RETURN_IF_ERROR(
          add_statement("table", {AlterTable{.target = target, .added_columns = step}}));
    }
    return {};
  }

  // The tables were saved at different moments, so the alias can never switch between them. Only
  // one that has missed fewer writes than the read table is still of use: it orders late writes.
  Result<> add_alias(const KeyspaceSchema& keyspace, const TableSchema& alias,
                     bool keeps_earlier_tables) {
    const TableSchema& read_table = *keyspace.tables.at(alias.target_tables[0]);
    CreateAlias change{{keyspace.name, alias.name}, {{.name = read_table.name}}};
    for (const std::string& name : std::span(alias.target_tables).subspan(1)) {
      const TableSchema& table = *keyspace.tables.at(name);
      if (keeps_earlier_tables && table.max_missed_timestamp < read_table.max_missed_timestamp) {
        change.tables.push_back({.name = name});
        creation_.writing_aliases[table.table_id] = alias.name;
      }
    }
    return add_statement("alias", {std::move(change)});
  }

  Result<> add_statement(std::string_view kind, const cql::SchemaStatement& statement) {
    const auto add_change = [&]() -> Result<> {
      ASSIGN_OR_RETURN(cql::SchemaPlan plan,
                       cql::plan_schema_statement(statement, {}, node_counts_, creation_.result));
      ASSIGN_OR_RETURN(creation_.result, apply_schema_change(creation_.result, plan.change));
      const bool is_alias = std::holds_alternative<CreateAlias>(plan.change);
      (is_alias ? creation_.alias_changes : creation_.changes).push_back(std::move(plan.change));
      return {};
    };
    const Result<> status = add_change();
    if (status) return {};
    const QualifiedName target = cql::get_statement_target(statement, {});
    return make_error(ErrorCode::invalid_argument,
                      "cannot create {} {}: {}; create it first with another definition, or select "
                      "other tables",
                      kind, target.name.empty() ? target.keyspace : target.name,
                      status.error().message);
  }

  SchemaCreation creation_;
  const NameMap<uint32_t>& node_counts_;
};

// A restore writes to all replicas, which is impossible with fewer nodes.
Result<> check_node_counts(const KeyspaceSchema& keyspace, const NameMap<uint32_t>& node_counts) {
  const ReplicationSettings& settings = keyspace.replication;
  uint32_t replica_count = 0;
  for (const auto& [datacenter, node_count] : node_counts) {
    replica_count += settings.strategy == ReplicationStrategy::simple
                         ? node_count
                         : std::min(node_count, settings.get_datacenter_factor(datacenter));
  }
  if (replica_count >= settings.get_total_factor()) return {};
  return make_error(ErrorCode::invalid_configuration,
                    "keyspace {} has the replication factor {}, but the cluster has only {} nodes "
                    "for it; first create or alter the keyspace with a lower factor",
                    keyspace.name, settings.get_total_factor(), replica_count);
}

}  // namespace

Result<SchemaCreation> plan_schema_creation(const Schema& saved_schema,
                                            const cluster::ClusterMetadata& metadata,
                                            bool are_targets_unused) {
  NameMap<uint32_t> node_counts;
  for (const cluster::NodeInfo& node : metadata.get_nodes()) {
    if (node.is_in_next_ring()) ++node_counts[node.datacenter];
  }
  CreationPlanner planner(metadata.get_schema(), node_counts);
  for (const auto& [name, keyspace] : saved_schema.keyspaces) {
    RETURN_IF_ERROR(planner.add_keyspace(*keyspace));
    RETURN_IF_ERROR(planner.add_aliases(*keyspace, are_targets_unused));
  }
  SchemaCreation creation = planner.take_creation();
  for (const auto& [name, keyspace] : saved_schema.keyspaces) {
    if (keyspace->tables.empty()) continue;
    RETURN_IF_ERROR(check_node_counts(*creation.result.find_keyspace(name), node_counts));
  }
  return creation;
}

std::vector<SchemaChange> plan_role_creation(const Schema& saved_schema, const Schema& schema) {
  using enum ServiceLevelChange::Kind;
  std::vector<SchemaChange> changes;
  for (const auto& [name, level] : saved_schema.service_levels) {
    if (schema.service_levels.contains(name)) continue;
    changes.emplace_back(ServiceLevelChange{create, name, {}, level.workload_type, level.timeout});
  }
  for (const auto& [name, role] : *saved_schema.roles) {
    const Role* existing = schema.find_role(name);
    if (existing == nullptr) {
      changes.emplace_back(RoleChange{RoleChange::Kind::create, name, role.password_hash,
                                      role.can_login, role.is_superuser});
    } else if (existing->password_hash != role.password_hash) {
      continue;
    }
    if (!role.service_level.empty() && (existing == nullptr || existing->service_level.empty())) {
      changes.emplace_back(ServiceLevelChange{attach, role.service_level, name, {}, {}});
    }
    for (const Grant& grant : role.grants) {
      const bool has_resource =
          grant.table.empty()
              ? grant.keyspace.empty() || schema.find_keyspace(grant.keyspace) != nullptr
              : schema.find_table_or_alias(grant.keyspace, grant.table) != nullptr;
      if (!has_resource) continue;
      changes.emplace_back(
          RoleChange{.kind = RoleChange::Kind::grant, .role = name, .grant = grant});
    }
  }
  return changes;
}

Task<Result<>> apply_schema_changes(cluster::ClusterService& cluster,
                                    std::vector<SchemaChange> changes) {
  for (SchemaChange& change : changes) {
    CO_RETURN_IF_ERROR(co_await cluster.change_schema(std::move(change)));
  }
  co_return Result<>();
}

}  // namespace widecore::backup
