#include "cql/execution/alias_change.h"

#include <algorithm>
#include <map>

#include "convergence/recovery/delivery_wait.h"
#include "cql/execution/table_emptiness.h"
#include "model/alias.h"
#include "model/features.h"

namespace widecore::cql {
namespace {

// Each is below the time after which drivers give up on a statement.
constexpr Duration kScanTimeout = 8s;
constexpr Duration kDeliveryTimeout = 8s;

struct AliasTransition {
  bool needs_complete_batches() const {
    return old_alias != nullptr && (removes_read_table || !added_tables.empty());
  }

  std::shared_ptr<const TableSchema> old_alias;
  std::vector<std::shared_ptr<const TableSchema>> added_tables;
  bool removes_read_table = false;  // One that the alias has read at any time.
};

bool changes_alias(const SchemaChange& change) {
  return std::holds_alternative<CreateAlias>(change) ||
         std::holds_alternative<AlterAlias>(change) || std::holds_alternative<DropAlias>(change);
}

// It ignores the objects that do not exist. The metadata log refuses such a change.
AliasTransition find_transition(const Schema& schema, const SchemaChange& change,
                                const QualifiedName& target) {
  AliasTransition transition{schema.find_table_or_alias(target.keyspace, target.name)};
  std::span<const std::string> old_names;
  std::span<const QualifiedName> tables;
  if (const auto* creation = std::get_if<CreateAlias>(&change)) {
    if (transition.old_alias != nullptr) return {};
    tables = creation->tables;
  } else {
    if (transition.old_alias == nullptr || !transition.old_alias->is_alias()) return {};
    old_names = transition.old_alias->target_tables;
    if (const auto* alteration = std::get_if<AlterAlias>(&change)) tables = alteration->tables;
  }
  transition.removes_read_table = std::ranges::any_of(old_names, [&](const std::string& name) {
    return std::ranges::count(tables, name, &QualifiedName::name) == 0 &&
           !schema.find_table(target.keyspace, name)->is_loading;
  });
  for (size_t index = 1; index < std::min(tables.size(), kMaxAliasTableCount); ++index) {
    const std::string& name = tables[index].name;
    auto table = schema.find_table(target.keyspace, name);
    if (table != nullptr && name != tables[0].name && std::ranges::count(old_names, name) == 0) {
      transition.added_tables.push_back(std::move(table));
    }
  }
  return transition;
}

// `has_items` is by the tables that were scanned after the schema with `change_count`.
Result<> check_transition(const AliasTransition& transition, const QualifiedName& target,
                          const AliasTransition& prepared, const std::map<TableId, bool>& has_items,
                          uint64_t change_count) {
  bool is_prepared = !transition.needs_complete_batches() ||
                     (prepared.needs_complete_batches() &&
                      transition.old_alias->alias_change_count <= change_count);
  for (const auto& table : transition.added_tables) {
    const auto scan = has_items.find(table->table_id);
    if (scan == has_items.end() || table->alias_change_count > change_count) {
      is_prepared = false;
    } else if (scan->second) {
      return make_invalid_error(
          "alias {0}.{1} cannot add table {2}, which has rows or deletions that would outrank its "
          "load and may lack later writes; add a new table, or first run TRUNCATE {0}.{2}, and "
          "load it after this statement",
          target.keyspace, target.name, table->name);
    }
  }
  if (is_prepared) return {};
  return make_error(ErrorCode::unavailable,
                    "alias {}.{} or one of its tables has changed during the statement, which was "
                    "not applied",
                    target.keyspace, target.name);
}

}  // namespace

Task<Result<cluster::SchemaPrecondition>> prepare_alias_change(
    ExecutionServices& services, const SchemaChange& change, QualifiedName target,
    cluster::SchemaPrecondition precondition) {
  if (!changes_alias(change)) co_return precondition;
  CO_RETURN_IF_ERROR(co_await services.cluster.catch_up_with_log());
  const auto metadata = services.cluster.get_metadata();
  const Schema& schema = metadata->get_schema();
  CO_RETURN_IF_ERROR(precondition(schema));
  const AliasTransition transition = find_transition(schema, change, target);
  std::map<TableId, bool> has_items;
  const MonotonicTime deadline = get_monotonic_time() + kScanTimeout;
  for (const auto& table : transition.added_tables) {
    const Result<bool> scan = co_await check_table_has_items(
        services.cluster, services.coordinator, *table, ConsistencyLevel::each_quorum, deadline);
    if (!scan) {
      co_return make_error(ErrorCode::unavailable,
                           "alias {}.{} cannot add table {} until that is known to be empty: {}",
                           target.keyspace, target.name, table->name, scan.error().message);
    }
    // The items may be from a delayed attempt of this statement, so only the proposal refuses them.
    has_items[table->table_id] = *scan;
  }
  if (transition.needs_complete_batches()) {
    const Result<> status =
        co_await services.batch_log.complete_alias_batches(*transition.old_alias);
    if (!status) {
      co_return make_error(ErrorCode::unavailable,
                           "alias {}.{} cannot add or remove a table until its logged batches are "
                           "known to be complete: {}",
                           target.keyspace, target.name, status.error().message);
    }
  }
  co_return [=, change_count = schema.change_count](const Schema& latest_schema) -> Result<> {
    RETURN_IF_ERROR(precondition(latest_schema));
    return check_transition(find_transition(latest_schema, change, target), target, transition,
                            has_items, change_count);
  };
}

Task<Result<>> finish_alias_change(ExecutionServices& services, const SchemaChange& change,
                                   QualifiedName target) {
  using convergence::DeliveryScope;
  if (!changes_alias(change)) co_return Result<>();
  const auto metadata = services.cluster.get_metadata();
  const Schema& schema = metadata->get_schema();
  const auto alias = schema.find_table_or_alias(target.keyspace, target.name);
  if (alias == nullptr || std::ranges::none_of(alias->target_tables, [&](const std::string& name) {
        return schema.find_table(target.keyspace, name)->is_loading;
      })) {
    co_return Result<>();
  }
  // Every write through an alias has reached a quorum of some datacenter. That does not hold for
  // release 0.4.0, nor for the writes of a first table from before the alias.
  std::vector scopes{DeliveryScope::all_datacenters};
  if (alias->max_missed_timestamp == kMissingTimestamp ||
      !is_feature_enabled(schema, Feature::quorum_alias_writes)) {
    scopes.push_back(DeliveryScope::live_replicas);
  }
  const std::set keyspaces{target.keyspace};
  const MonotonicTime deadline = get_monotonic_time() + kDeliveryTimeout;
  for (const DeliveryScope scope : scopes) {
    const Result<> status = co_await convergence::wait_for_delivery(
        services.cluster.get_rpc(), services.cluster, keyspaces, scope, deadline);
    if (status) continue;
    co_return make_error(ErrorCode::timeout,
                         "the change of alias {}.{} is committed, but a batch job could still miss "
                         "earlier writes: {}; repeat the statement until it succeeds",
                         target.keyspace, target.name, status.error().message);
  }
  co_return Result<>();
}

}  // namespace widecore::cql
