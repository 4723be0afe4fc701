#include "cluster/pending_removals.h"

#include <algorithm>

namespace widecore::cluster {
namespace {

void add_placement(Removal& removal, const ReplicationSettings& settings) {
  if (std::ranges::count(removal.placements, settings) == 0) removal.placements.push_back(settings);
}

// A logged batch is first stored in the batch log of the most replicated keyspace that it writes.
Removal describe_removal(const MetadataVersion& version, const KeyspaceSchema& keyspace,
                         uint64_t change_count) {
  Removal removal{change_count};
  add_keyspace_placements(removal, *version.topology, keyspace);
  for (const auto& [name, other] : version.schema->keyspaces) {
    if (other->tables.contains(kBatchLogTableName) &&
        other->replication.get_total_factor() >= keyspace.replication.get_total_factor()) {
      add_keyspace_placements(removal, *version.topology, *other);
    }
  }
  return removal;
}

// Each added column takes one id.
bool has_removed_data(const TableSchema& old_table, const TableSchema& new_table) {
  return old_table.table_id != new_table.table_id ||
         old_table.columns.size() + (new_table.next_column_id - old_table.next_column_id) !=
             new_table.columns.size();
}

std::vector<std::string> list_tables_with_removals(const KeyspaceSchema& old_keyspace,
                                                   const KeyspaceSchema& new_keyspace) {
  std::vector<std::string> names;
  auto successor = new_keyspace.tables.begin();
  const auto end = new_keyspace.tables.end();
  for (const auto& [name, table] : old_keyspace.tables) {
    if (successor != end && successor->second == table) {
      ++successor;
      continue;
    }
    while (successor != end && successor->first < name) ++successor;
    const bool has_successor = successor != end && successor->first == name;
    if (!has_successor || has_removed_data(*table, *successor->second)) names.push_back(name);
    if (has_successor) ++successor;
  }
  return names;
}

template <typename T, typename... Candidates>
constexpr bool kIsAnyOf = (std::is_same_v<T, Candidates> || ...);

// The name is empty for a whole keyspace.
std::optional<QualifiedName> find_target(const SchemaChange& change) {
  return std::visit(
      []<typename Change>(const Change& body) -> std::optional<QualifiedName> {
        if constexpr (kIsAnyOf<Change, CreateTable, AlterTable, DropTable, TruncateTable>) {
          return body.target;
        } else if constexpr (kIsAnyOf<Change, CreateKeyspace, DropKeyspace>) {
          return QualifiedName{.keyspace = body.keyspace};
        } else {
          return std::nullopt;
        }
      },
      change);
}

}  // namespace

void add_keyspace_placements(Removal& removal, const Topology& topology,
                             const KeyspaceSchema& keyspace) {
  add_placement(removal, keyspace.replication);
  if (!topology.is_moving_data()) return;
  const NameMap<ReplicationSettings>& old_replication = topology.transition->old_replication;
  if (const auto entry = old_replication.find(keyspace.name); entry != old_replication.end()) {
    add_placement(removal, entry->second);
  }
}

void PendingRemovals::record_removals(const MetadataVersion& old_version,
                                      const Schema& new_schema) {
  if (new_schema.change_count == old_version.schema->change_count) return;
  // A table may have been created and dropped in between.
  if (new_schema.change_count > old_version.schema->change_count + 1) {
    unexamined_change_count = new_schema.change_count;
  }
  const KeyspaceSchema empty_keyspace;
  for (const auto& [keyspace_name, old_keyspace] : old_version.schema->keyspaces) {
    const KeyspaceSchema* keyspace = new_schema.find_keyspace(keyspace_name);
    if (keyspace == old_keyspace.get()) continue;
    const std::vector<std::string> table_names =
        list_tables_with_removals(*old_keyspace, keyspace ? *keyspace : empty_keyspace);
    if (table_names.empty()) continue;
    const Removal added = describe_removal(old_version, *old_keyspace, new_schema.change_count);
    for (const std::string& table_name : table_names) {
      Removal& removal = by_keyspace[keyspace_name][table_name];
      removal.change_count = added.change_count;
      for (const ReplicationSettings& settings : added.placements) add_placement(removal, settings);
    }
  }
}

void PendingRemovals::erase_confirmed(uint64_t change_count) {
  if (unexamined_change_count <= change_count) unexamined_change_count = 0;
  for (auto& [keyspace_name, removals] : by_keyspace) {
    std::erase_if(removals,
                  [&](const auto& entry) { return entry.second.change_count <= change_count; });
  }
  std::erase_if(by_keyspace, [](const auto& entry) { return entry.second.empty(); });
}

std::vector<Removal> PendingRemovals::list_removals(const SchemaChange& change,
                                                    const MetadataVersion& version) const {
  const std::optional<QualifiedName> target = find_target(change);
  if (!target) return {};
  std::vector<Removal> removals;
  if (const auto entry = by_keyspace.find(target->keyspace); entry != by_keyspace.end()) {
    for (const auto& [table_name, removal] : entry->second) {
      if (!target->name.empty() && target->name != table_name) continue;
      if (std::ranges::find(removals, removal) == removals.end()) removals.push_back(removal);
    }
  }
  const KeyspaceSchema* keyspace = version.schema->find_keyspace(target->keyspace);
  if (keyspace != nullptr && unexamined_change_count != 0) {
    removals.push_back(describe_removal(version, *keyspace, unexamined_change_count));
  }
  return removals;
}

}  // namespace widecore::cluster
