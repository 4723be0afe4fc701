#include "backup/cluster/schema_restorer.h"

#include "cql/ddl/schema_plan.h"
#include "cql/parser/parser.h"
#include "cql/system/describe.h"

namespace widecore::backup {
namespace {

bool has_object(const Schema& schema, const cql::SchemaStatement& statement) {
  const QualifiedName target = cql::get_statement_target(statement, {});
  const KeyspaceSchema* keyspace = schema.find_keyspace(target.keyspace);
  if (keyspace == nullptr || target.name.empty()) return keyspace != nullptr;
  if (std::holds_alternative<CreateType>(statement.change)) {
    return keyspace->user_types.contains(target.name);
  }
  const auto& objects =
      std::holds_alternative<CreateAlias>(statement.change) ? keyspace->aliases : keyspace->tables;
  return objects.contains(target.name);
}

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
                                            const cluster::ClusterMetadata& metadata) {
  NameMap<uint32_t> node_counts;
  for (const cluster::NodeInfo& node : metadata.get_nodes()) {
    if (node.is_in_next_ring()) ++node_counts[node.datacenter];
  }
  SchemaCreation creation{.result = metadata.get_schema()};
  ASSIGN_OR_RETURN(
      const cql::DescribeResult description,
      cql::execute_describe({cql::DescribeStatement::Subject::schema}, {saved_schema, {}}));
  for (const std::vector<std::string>& row : description.rows) {
    const auto add_change = [&]() -> Result<> {
      ASSIGN_OR_RETURN(const cql::ParsedStatement parsed, cql::parse_statement(row.back()));
      const auto& statement = std::get<cql::SchemaStatement>(parsed.statement);
      if (has_object(creation.result, statement)) return {};
      ASSIGN_OR_RETURN(cql::SchemaPlan plan,
                       cql::plan_schema_statement(statement, {}, node_counts, creation.result));
      ASSIGN_OR_RETURN(creation.result, apply_schema_change(creation.result, plan.change));
      const bool is_alias = std::holds_alternative<CreateAlias>(plan.change);
      (is_alias ? creation.alias_changes : creation.changes).push_back(std::move(plan.change));
      return {};
    };
    if (const Result<> status = add_change(); !status) {
      return make_error(ErrorCode::invalid_argument,
                        "cannot create {} {}: {}; create it first with another definition, or "
                        "select other tables",
                        row[1], row[2], status.error().message);
    }
  }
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
