#include "cluster/schema/pending_schema_changes.h"

#include <algorithm>

#include "model/alias.h"
#include "model/features.h"
#include "model/table_change.h"

namespace widecore::cluster {
namespace {

void add_placement(PendingSchemaChange& pending_change, const ReplicationSettings& settings) {
  if (std::ranges::count(pending_change.placements, settings) == 0)
    pending_change.placements.push_back(settings);
}

// A logged batch is first stored in the batch log of the most replicated keyspace that it writes.
std::vector<ReplicationSettings> list_placements(const MetadataVersion& version,
                                                 const KeyspaceSchema& keyspace) {
  PendingSchemaChange pending_change;
  add_keyspace_placements(pending_change, *version.topology, keyspace);
  for (const auto& [name, other] : version.schema->keyspaces) {
    if (other->tables.contains(kBatchLogTableName) &&
        other->replication.get_total_factor() >= keyspace.replication.get_total_factor()) {
      add_keyspace_placements(pending_change, *version.topology, *other);
    }
  }
  return pending_change.placements;
}

// `type` is a later form of `old_type`.
void collect_renamed_fields(const CqlType& old_type, const CqlType& type,
                            std::set<std::string>& old_names) {
  const size_t count = std::min(old_type.parameters.size(), type.parameters.size());
  for (size_t index = 0; index < count; ++index) {
    if (type.kind == TypeKind::user_type &&
        old_type.field_names[index] != type.field_names[index]) {
      old_names.insert(old_type.field_names[index]);
    }
    collect_renamed_fields(old_type.parameters[index], type.parameters[index], old_names);
  }
}

// Version 0.2.0 records the name of a dropped column only in the type history.
bool may_be_dropped_by_earlier_version(const Schema& schema, const QualifiedName& table,
                                       const std::string& column) {
  if (is_feature_enabled(schema, Feature::dropped_column_names) || schema.type_history == nullptr)
    return false;
  const ObjectHistory* history = schema.type_history->find_object(
      {TypeHistory::ObjectKind::table, table.keyspace, table.name});
  return history != nullptr && history->columns.contains(column);
}

// Describes what has happened to `old_table`, except for the placements. `table` has its name in
// `new_schema`, or is null.
std::optional<PendingSchemaChange> find_change(const Schema& old_schema,
                                               const TableSchema& old_table,
                                               const Schema& new_schema, const TableSchema* table) {
  if (table == nullptr) return PendingSchemaChange{new_schema.change_count};
  const TableChange change = classify_changes_since(old_schema, *table);
  if (change == TableChange::none) return std::nullopt;
  PendingSchemaChange pending_change{table->version};
  if (change == TableChange::redefinition) pending_change.blocking_change_count = table->version;
  for (const ColumnSchema& column : old_table.columns) {
    const ColumnSchema* successor = find_column_by_id(*table, column.id);
    if (successor == nullptr || successor->name != column.name) {
      pending_change.dropped_columns.insert(column.name);
    }
    if (successor != nullptr && table->uuid == old_table.uuid) {
      collect_renamed_fields(column.type, successor->type, pending_change.dropped_columns);
    }
  }
  return pending_change;
}

void merge_change(PendingSchemaChange& pending_change, const PendingSchemaChange& added) {
  pending_change.change_count = std::max(pending_change.change_count, added.change_count);
  pending_change.blocking_change_count =
      std::max(pending_change.blocking_change_count, added.blocking_change_count);
  for (const ReplicationSettings& settings : added.placements)
    add_placement(pending_change, settings);
  pending_change.dropped_columns.insert(added.dropped_columns.begin(), added.dropped_columns.end());
}

void add_distinct_change(std::vector<PendingSchemaChange>& pending_changes,
                         PendingSchemaChange pending_change) {
  if (std::ranges::find(pending_changes, pending_change) == pending_changes.end())
    pending_changes.push_back(std::move(pending_change));
}

// Lists the pending changes in `keyspace` for which `is_selected(table_name, pending change)`
// holds, and the unexamined ones.
template <typename Predicate>
std::vector<PendingSchemaChange> select_changes(const PendingSchemaChanges& pending,
                                                const std::string& keyspace,
                                                Predicate is_selected) {
  std::vector<PendingSchemaChange> pending_changes;
  if (const auto entry = pending.by_keyspace.find(keyspace); entry != pending.by_keyspace.end()) {
    for (const auto& [table_name, pending_change] : entry->second) {
      if (!is_selected(table_name, pending_change)) continue;
      add_distinct_change(pending_changes,
                          {pending_change.change_count, pending_change.placements});
    }
  }
  if (pending.unexamined_change_count != 0)
    pending_changes.push_back({pending.unexamined_change_count});
  return pending_changes;
}

// Whether the changes after `old_schema` may have added `table` to its alias.
bool may_be_newly_added(const Schema& old_schema, const TableSchema& table) {
  if (table.max_missed_timestamp != kUnmeasuredTimestamp) return false;
  const auto old_table = old_schema.find_table(table.keyspace, table.name);
  return old_table == nullptr || old_table->max_missed_timestamp != kUnmeasuredTimestamp ||
         table.alias_change_count > old_schema.change_count + 1;
}

// A write through an alias is compared with the earlier tables before it enters an added one. That
// is conclusive only once no write can reach the earlier tables alone.
void block_added_tables(const Schema& old_schema, const Schema& new_schema,
                        const MetadataVersion& placement_version, PendingSchemaChanges& pending) {
  for (const auto& [keyspace_name, keyspace] : new_schema.keyspaces) {
    for (const auto& [alias_name, alias] : keyspace->aliases) {
      for (const std::string& name : alias->target_tables) {
        const TableSchema& table = *keyspace->tables.at(name);
        if (!may_be_newly_added(old_schema, table)) continue;
        merge_change(pending.by_keyspace[keyspace_name][name],
                     {table.alias_change_count, list_placements(placement_version, *keyspace),
                      table.alias_change_count});
      }
    }
  }
}

uint64_t get_blocking_change_count(const PendingSchemaChanges& pending, const std::string& keyspace,
                                   const std::string& table) {
  const auto pending_changes = pending.by_keyspace.find(keyspace);
  if (pending_changes == pending.by_keyspace.end()) return 0;
  const auto pending_change = pending_changes->second.find(table);
  return pending_change == pending_changes->second.end()
             ? 0
             : pending_change->second.blocking_change_count;
}

}  // namespace

void add_keyspace_placements(PendingSchemaChange& pending_change, const Topology& topology,
                             const KeyspaceSchema& keyspace) {
  add_placement(pending_change, keyspace.replication);
  if (!topology.is_moving_data()) return;
  const NameMap<ReplicationSettings>& old_replication = topology.transition->old_replication;
  if (const auto entry = old_replication.find(keyspace.name); entry != old_replication.end()) {
    add_placement(pending_change, entry->second);
  }
}

PendingSchemaChanges PendingSchemaChanges::create_unexamined(const MetadataVersion& version) {
  PendingSchemaChanges pending{.unexamined_change_count = version.schema->change_count};
  block_added_tables(Schema(), *version.schema, version, pending);
  return pending;
}

void PendingSchemaChanges::record_changes(const MetadataVersion& old_version,
                                          const Schema& new_schema) {
  if (new_schema.change_count == old_version.schema->change_count) return;
  // A table may have been created and dropped in between.
  if (new_schema.change_count > old_version.schema->change_count + 1) {
    unexamined_change_count = new_schema.change_count;
  }
  for (const auto& [keyspace_name, old_keyspace] : old_version.schema->keyspaces) {
    if (new_schema.find_keyspace(keyspace_name) == old_keyspace.get()) continue;
    std::vector<ReplicationSettings> placements;
    for (const auto& [table_name, old_table] : old_keyspace->tables) {
      std::optional<PendingSchemaChange> added =
          find_change(*old_version.schema, *old_table, new_schema,
                      new_schema.find_table(keyspace_name, table_name).get());
      if (!added) continue;
      if (table_name == kBatchLogTableName && new_schema.find_table(keyspace_name, table_name)) {
        // The deletion of a record confirms a BackupHold with that record's replicas.
        add_keyspace_placements(*added, *old_version.topology, *old_keyspace);
      } else {
        if (placements.empty()) placements = list_placements(old_version, *old_keyspace);
        added->placements = placements;
      }
      merge_change(by_keyspace[keyspace_name][table_name], *added);
    }
    // The replicas check the tables of an alias, but a later statement finds the change by the
    // alias's name.
    for (const auto& [alias_name, old_alias] : old_keyspace->aliases) {
      const auto alias = new_schema.find_table_or_alias(keyspace_name, alias_name);
      if (alias != nullptr && alias->version == old_alias->version) continue;
      merge_change(by_keyspace[keyspace_name][alias_name],
                   {alias != nullptr ? alias->version : new_schema.change_count,
                    list_placements(old_version, *old_keyspace)});
    }
  }
  block_added_tables(*old_version.schema, new_schema, old_version, *this);
}

void PendingSchemaChanges::erase_confirmed(uint64_t change_count) {
  if (unexamined_change_count <= change_count) unexamined_change_count = 0;
  for (auto& [keyspace_name, pending_changes] : by_keyspace) {
    std::erase_if(pending_changes,
                  [&](const auto& entry) { return entry.second.change_count <= change_count; });
  }
  std::erase_if(by_keyspace, [](const auto& entry) { return entry.second.empty(); });
}

void PendingSchemaChanges::merge_peer_changes(const PendingSchemaChanges& peer,
                                              uint64_t peer_change_count) {
  if (peer.unexamined_change_count != 0) return;
  if (unexamined_change_count != 0 && unexamined_change_count <= peer_change_count) {
    unexamined_change_count = 0;
    for (const auto& [keyspace, pending_changes] : peer.by_keyspace) {
      for (const auto& [table, pending_change] : pending_changes) {
        merge_change(by_keyspace[keyspace][table], pending_change);
      }
    }
  }
  for (auto& [keyspace, pending_changes] : by_keyspace) {
    for (auto& [table, pending_change] : pending_changes) {
      if (pending_change.blocking_change_count <= peer_change_count &&
          get_blocking_change_count(peer, keyspace, table) == 0) {
        pending_change.blocking_change_count = 0;
      }
    }
  }
}

std::vector<PendingSchemaChange> PendingSchemaChanges::list_changes(const SchemaChange& change,
                                                                    const Schema& schema) const {
  if (const auto* hold = std::get_if<BackupHoldChange>(&change)) {
    std::vector<PendingSchemaChange> pending_changes;
    const auto is_log = [](const std::string& name, const PendingSchemaChange&) {
      return name == kBatchLogTableName;
    };
    for (const auto& log : list_batch_logs_of_keyspaces(schema, hold->keyspaces)) {
      for (PendingSchemaChange& pending_change : select_changes(*this, log->keyspace, is_log)) {
        add_distinct_change(pending_changes, std::move(pending_change));
      }
    }
    return pending_changes;
  }
  const std::optional<QualifiedName> target = find_change_target(change);
  if (!target) return {};
  return select_changes(*this, target->keyspace,
                        [&](const std::string& name, const PendingSchemaChange&) {
                          if (!std::holds_alternative<AlterType>(change)) {
                            return target->name.empty() || target->name == name;
                          }
                          const auto table = schema.find_table(target->keyspace, name);
                          return table != nullptr && has_user_type(*table, target->name);
                        });
}

std::vector<PendingSchemaChange> PendingSchemaChanges::list_drops_of_created_names(
    const SchemaChange& change, const Schema& schema) const {
  if (std::holds_alternative<CreateKeyspace>(change) ||
      std::holds_alternative<CreateTable>(change) || std::holds_alternative<CreateAlias>(change)) {
    return list_changes(change, schema);
  }
  if (const auto* type = std::get_if<AlterType>(&change); type && !type->added_fields.empty()) {
    const QualifiedName& target = type->target;
    return select_changes(
        *this, target.keyspace, [&](const std::string& name, const PendingSchemaChange& drop) {
          const auto table = schema.find_table(target.keyspace, name);
          return table != nullptr && has_user_type(*table, target.name) &&
                 std::ranges::any_of(type->added_fields, [&](const ColumnDefinition& field) {
                   return drop.dropped_columns.contains(field.name);
                 });
        });
  }
  const auto* alteration = std::get_if<AlterTable>(&change);
  if (alteration == nullptr || alteration->added_columns.empty()) return {};
  const QualifiedName& target = alteration->target;
  const auto table = schema.find_table(target.keyspace, target.name);
  return select_changes(
      *this, target.keyspace, [&](const std::string& name, const PendingSchemaChange& drop) {
        return name == target.name &&
               std::ranges::any_of(alteration->added_columns, [&](const ColumnDefinition& column) {
                 return !table->find_column(column.name) &&
                        (drop.dropped_columns.contains(column.name) ||
                         may_be_dropped_by_earlier_version(schema, target, column.name));
               });
      });
}

std::vector<PendingSchemaChange> PendingSchemaChanges::list_redefinitions() const {
  std::vector<PendingSchemaChange> redefinitions;
  for (const auto& [keyspace, pending_changes] : by_keyspace) {
    for (const auto& [table, pending_change] : pending_changes) {
      if (pending_change.blocking_change_count == 0) continue;
      add_distinct_change(redefinitions,
                          {pending_change.blocking_change_count, pending_change.placements});
    }
  }
  return redefinitions;
}

void PendingSchemaChanges::release_tables(const PendingSchemaChange& redefinition) {
  for (auto& [keyspace, pending_changes] : by_keyspace) {
    for (auto& [table, pending_change] : pending_changes) {
      if (pending_change.blocking_change_count == redefinition.change_count &&
          pending_change.placements == redefinition.placements) {
        pending_change.blocking_change_count = 0;
      }
    }
  }
}

std::set<TableId> PendingSchemaChanges::list_blocked_tables(const Schema& schema) const {
  std::set<TableId> table_ids;
  for (const auto& [keyspace, pending_changes] : by_keyspace) {
    for (const auto& [name, pending_change] : pending_changes) {
      if (pending_change.blocking_change_count == 0) continue;
      if (const auto table = schema.find_table(keyspace, name)) table_ids.insert(table->table_id);
    }
  }
  return table_ids;
}

}  // namespace widecore::cluster
