#include "cql/ddl/ddl.h"

#include "cluster/clock/clock_gate.h"
#include "model/alias.h"

namespace widecore::cql {
namespace {

constexpr Duration kMaxMeasurementWait = 1s;

// A driver encodes a field that the application's object lacks as null, so a program that still
// has the old name would erase the field. The metadata log applies such renames of 0.3.0.
Result<> check_renamed_type_is_unused(const Schema& schema, const SchemaChange& change) {
  const auto* alteration = std::get_if<AlterType>(&change);
  if (alteration == nullptr || alteration->renamed_fields.empty()) return {};
  ASSIGN_OR_RETURN(const Schema new_schema, apply_schema_change(schema, change));
  const auto& [keyspace_name, type_name] = alteration->target;
  const KeyspaceSchema& keyspace = *schema.find_keyspace(keyspace_name);
  if (keyspace.user_types == new_schema.find_keyspace(keyspace_name)->user_types) return {};
  for (const auto& [table_name, table] : keyspace.tables) {
    if (!has_user_type(*table, type_name)) continue;
    return make_error(ErrorCode::invalid_argument,
                      "cannot rename a field of type {}.{} while table {} uses it, because clients "
                      "with the old name would store null; add a field with the new name instead",
                      keyspace_name, type_name, table_name);
  }
  return {};
}

bool defines_alias(const SchemaChange& change) {
  return std::holds_alternative<CreateAlias>(change) || std::holds_alternative<AlterAlias>(change);
}

// Returns the time of a majority of the nodes, because even a verified clock may be a margin off.
Task<Result<Timestamp>> get_present_time(const cluster::ClockGate& clock) {
  CO_ASSIGN_OR_RETURN(const cluster::VerifiedTime time, co_await clock.wait_for_verified_time());
  co_return time.get_microseconds() + to_microseconds(clock.get_clock_correction());
}

// An alias refuses the writes whose timestamps all of its tables may have missed. A change must not
// extend that to writes with the present time.
Result<> check_alias_stays_writable(const Schema& schema, const SchemaChange& change,
                                    const Result<Timestamp>& present_time) {
  if (!defines_alias(change)) return {};
  const Result<Schema> new_schema = apply_schema_change(schema, change);
  if (!new_schema) return {};
  const QualifiedName target = find_change_target(change).value();
  const auto find_limit = [&](const Schema& version) {
    const KeyspaceSchema& keyspace = *version.find_keyspace(target.keyspace);
    const auto alias = keyspace.find_table_or_alias(target.name);
    return alias ? find_missed_timestamps(keyspace, *alias).min : kMissingTimestamp;
  };
  const Timestamp limit = find_limit(*new_schema);
  if (limit <= find_limit(schema)) return {};
  ASSIGN_OR_RETURN(const Timestamp now, present_time);
  if (limit <= now) return {};
  return make_error(ErrorCode::invalid_argument,
                    "alias {}.{} must write an earlier table for {} more seconds: the named tables "
                    "have missed writes with timestamps up to {}, which must override older ones",
                    target.keyspace, target.name, (limit - now) / 1'000'000 + 1, limit);
}

// The SetMissedTimestamp of an added table normally follows within milliseconds. The alias is
// correct without it, but its writes are slower, and it cannot remove its earlier tables.
Task<> wait_for_measurement(const cluster::ClusterService& cluster, const SchemaChange& change) {
  if (!defines_alias(change)) co_return;
  const QualifiedName target = find_change_target(change).value();
  const auto is_pending = [&] {
    const Schema& schema = cluster.get_metadata()->get_schema();
    const auto alias = schema.find_table_or_alias(target.keyspace, target.name);
    return alias != nullptr && alias->is_alias() &&
           has_unmeasured_table(*schema.find_keyspace(target.keyspace), *alias);
  };
  const MonotonicTime deadline = get_monotonic_time() + kMaxMeasurementWait;
  while (is_pending()) {
    if (!co_await cluster.wait_for_epoch(cluster.get_metadata()->get_epoch() + 1, deadline)) break;
  }
}

}  // namespace

Task<Result<SchemaStatementResult>> execute_schema_statement(
    cluster::ClusterService& cluster, SchemaStatement statement, std::string current_keyspace,
    cluster::SchemaPrecondition precondition, cluster::StatementOrigin origin) {
  // Replication settings are checked against the nodes, and one may have joined a moment ago.
  if (statement.keyspace_options.contains("replication")) {
    CO_RETURN_IF_ERROR(co_await cluster.catch_up_with_log());
  }
  NameMap<uint32_t> node_counts;
  for (const cluster::NodeInfo& node : cluster.get_metadata()->get_nodes()) {
    if (node.is_in_next_ring()) ++node_counts[node.datacenter];
  }
  CO_ASSIGN_OR_RETURN(SchemaPlan plan,
                      plan_schema_statement(std::move(statement), current_keyspace, node_counts,
                                            cluster.get_metadata()->get_schema()));
  Result<Timestamp> present_time = kMissingTimestamp;
  if (defines_alias(plan.change))
    present_time = co_await get_present_time(cluster.get_clock_gate());
  const auto check_schema = [&](const Schema& schema) -> Result<> {
    if (precondition) RETURN_IF_ERROR(precondition(schema));
    RETURN_IF_ERROR(check_alias_stays_writable(schema, plan.change, present_time));
    return check_renamed_type_is_unused(schema, plan.change);
  };
  Result<void> outcome = co_await cluster.change_schema(plan.change, check_schema, origin);
  if (outcome) co_await wait_for_measurement(cluster, plan.change);
  co_return complete_schema_plan(std::move(plan), std::move(outcome));
}

}  // namespace widecore::cql
