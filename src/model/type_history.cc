#include "model/type_history.h"

#include <algorithm>
#include <set>

#include "model/features.h"
#include "model/schema.h"

namespace widecore {
namespace {

using ObjectKind = TypeHistory::ObjectKind;

CqlType remove_frozen_flags(CqlType type) {
  type.is_frozen = false;
  for (CqlType& parameter : type.parameters) parameter = remove_frozen_flags(std::move(parameter));
  return type;
}

// Whether the types differ only in the names of fields, and in fields that `new_type` appends.
bool is_extension(const CqlType& old_type, const CqlType& new_type) {
  const size_t old_count = old_type.parameters.size();
  const size_t new_count = new_type.parameters.size();
  return old_type.kind == new_type.kind && old_type.name == new_type.name &&
         (old_type.kind == TypeKind::user_type ? old_count <= new_count : old_count == new_count) &&
         std::ranges::equal(old_type.parameters, std::span(new_type.parameters).first(old_count),
                            is_extension);
}

// Requires is_extension(old_type, new_type).
bool has_renamed_field(const CqlType& old_type, const CqlType& new_type) {
  for (size_t index = 0; index < old_type.parameters.size(); ++index) {
    if ((old_type.kind == TypeKind::user_type &&
         old_type.field_names[index] != new_type.field_names[index]) ||
        has_renamed_field(old_type.parameters[index], new_type.parameters[index])) {
      return true;
    }
  }
  return false;
}

// Returns false if a field of `type` has a name that another field has had.
bool add_field_names(TypeVersion& version, const CqlType& type, std::vector<uint32_t> path = {}) {
  for (uint32_t index = 0; index < type.parameters.size(); ++index) {
    if (type.kind == TypeKind::user_type &&
        version.field_indexes.try_emplace({path, type.field_names[index]}, index).first->second !=
            index) {
      return false;
    }
    path.push_back(index);
    if (!add_field_names(version, type.parameters[index], path)) return false;
    path.pop_back();
  }
  return true;
}

// Makes the version that ends with `type` current, and appends one if there is none.
void select_version(ColumnHistory& column, const CqlType& type, uint64_t recovery_nonce) {
  std::vector<TypeVersion>& versions = column.versions;
  if (!versions.empty() && versions[column.current_index].latest_type == type) return;
  column.current_index =
      std::ranges::find(versions, type, &TypeVersion::latest_type) - versions.begin();
  if (column.current_index != versions.size()) return;
  versions.push_back({.latest_type = type, .recovery_nonce = recovery_nonce});
  add_field_names(versions.back(), type);
}

void alter_type(ColumnHistory& column, const CqlType& type, const Schema& schema,
                uint64_t recovery_nonce) {
  TypeVersion version = column.versions[column.current_index];
  if (is_extension(version.latest_type, type) && add_field_names(version, type)) {
    if (is_feature_enabled(schema, Feature::extended_type_history) &&
        has_renamed_field(version.latest_type, type)) {
      ++version.rename_count;
    }
    version.latest_type = type;
    column.versions[column.current_index] = std::move(version);
  } else {
    select_version(column, type, recovery_nonce);
  }
}

// The result is empty if the object does not exist.
NameMap<CqlType> list_column_types(const KeyspaceSchema& keyspace, ObjectKind kind,
                                   std::string_view name) {
  NameMap<CqlType> types;
  if (kind == ObjectKind::user_type) {
    if (const auto type = keyspace.user_types.find(name); type != keyspace.user_types.end()) {
      types.emplace(ObjectHistory::kUnnamedColumn, remove_frozen_flags(type->second));
    }
  } else if (const auto table = keyspace.find_table_or_alias(name)) {
    CqlType key_type{TypeKind::tuple};
    for (const ColumnSchema& column : table->columns) {
      const CqlType& type = types[column.name] = remove_frozen_flags(column.type);
      if (column.kind == ColumnKind::partition_key) key_type.parameters.push_back(type);
    }
    types.emplace(ObjectHistory::kUnnamedColumn, std::move(key_type));
  }
  return types;
}

class HistoryEditor {
 public:
  HistoryEditor(TypeHistory& history, const Schema& schema)
      : history_(history), change_count_(schema.change_count), schema_(schema) {}

  // A keyspace that does not exist is passed as an empty one.
  void record_keyspace(std::string_view name, const KeyspaceSchema& old_keyspace,
                       const KeyspaceSchema& new_keyspace) {
    const auto record_objects = [&](ObjectKind kind, const auto& old_items, const auto& new_items) {
      const auto record_name = [&](const std::string& object_name) {
        record_object({kind, std::string(name), object_name},
                      list_column_types(old_keyspace, kind, object_name),
                      list_column_types(new_keyspace, kind, object_name));
      };
      for (const auto& [object_name, item] : old_items) {
        const auto entry = new_items.find(object_name);
        if (entry == new_items.end() || entry->second != item) record_name(object_name);
      }
      for (const auto& [object_name, item] : new_items) {
        if (!old_items.contains(object_name)) record_name(object_name);
      }
    };
    record_objects(ObjectKind::table, old_keyspace.tables, new_keyspace.tables);
    record_objects(ObjectKind::table, old_keyspace.aliases, new_keyspace.aliases);
    record_objects(ObjectKind::user_type, old_keyspace.user_types, new_keyspace.user_types);
    for (const auto& [table_name, table] : old_keyspace.tables) {
      const auto entry = new_keyspace.tables.find(table_name);
      if (entry == new_keyspace.tables.end() || entry->second->table_id != table->table_id) {
        record_dropped_columns(*table);
      }
    }
  }

  void evict_dropped_objects() {
    std::vector<std::pair<uint64_t, const TypeHistory::Key*>> dropped;
    for (const auto& [key, object] : history_.objects) {
      if (object->drop_change_count != 0) dropped.emplace_back(object->drop_change_count, &key);
    }
    if (dropped.size() <= TypeHistory::kMaxDroppedObjectCount) return;
    std::ranges::sort(dropped, [](const auto& left, const auto& right) {
      return std::tie(left.first, *left.second) < std::tie(right.first, *right.second);
    });
    dropped.resize(dropped.size() - TypeHistory::kMaxDroppedObjectCount);
    for (const auto& [count, key] : dropped) history_.objects.erase(history_.objects.find(*key));
    history_.evicted_count += dropped.size();
  }

 private:
  void record_dropped_columns(const TableSchema& table) {
    if (!is_feature_enabled(schema_, Feature::extended_type_history)) return;
    std::set<ColumnId> range_ends = {table.next_column_id};
    for (const ColumnSchema& column : table.columns) range_ends.insert(column.id);
    std::vector<TypeHistory::ColumnIdRange> ranges;
    ColumnId start = 0;
    for (const ColumnId end : range_ends) {
      if (start != end) ranges.emplace_back(start, end);
      start = end + 1;
    }
    if (ranges.empty()) return;
    auto& ids_by_table = history_.dropped_column_ids;
    ids_by_table.emplace_back(table.table_id, std::move(ranges));
    if (ids_by_table.size() > TypeHistory::kMaxDroppedObjectCount) {
      ids_by_table.erase(ids_by_table.begin());
    }
  }

  void record_object(const TypeHistory::Key& key, const NameMap<CqlType>& old_types,
                     const NameMap<CqlType>& new_types) {
    if (old_types == new_types) return;
    const ObjectHistory* existing = history_.find_object(key);
    ObjectHistory object = existing != nullptr ? *existing : ObjectHistory();
    if (existing == nullptr && old_types.empty()) object.generation = history_.evicted_count;
    object.drop_change_count = new_types.empty() ? change_count_ : 0;
    for (const auto& [name, old_type] : old_types) {
      const auto new_type = new_types.find(name);
      if (new_type != new_types.end() && new_type->second == old_type) continue;
      ColumnHistory& column = object.columns[name];
      // A column without a history is older than every recovery.
      select_version(column, old_type, 0);
      if (new_type != new_types.end())
        alter_type(column, new_type->second, schema_, history_.recovery_nonce);
    }
    for (const auto& [name, new_type] : new_types) {
      if (history_.recovery_nonce != 0 && !old_types.contains(name))
        object.columns.try_emplace(name);
    }
    for (auto& [name, column] : object.columns) {
      const auto new_type = new_types.find(name);
      if (new_type != new_types.end())
        select_version(column, new_type->second, history_.recovery_nonce);
    }
    if (is_feature_enabled(schema_, Feature::unused_column_names)) {
      for (auto& [name, column] : object.columns) {
        if (column.unused_name_index) continue;
        const bool had_history = existing != nullptr && existing->columns.contains(name);
        column.unused_name_index = had_history ? existing->columns.at(name).current_index : 0;
      }
    }
    if (object.generation != 0 || !object.columns.empty()) {
      history_.objects[key] = std::make_shared<ObjectHistory>(std::move(object));
    }
  }

  TypeHistory& history_;
  const uint64_t change_count_;
  const Schema& schema_;
};

}  // namespace

const ObjectHistory* TypeHistory::find_object(const Key& key) const {
  const auto object = objects.find(key);
  return object == objects.end() ? nullptr : object->second.get();
}

void record_type_changes(const Schema& old_schema, Schema& new_schema) {
  if (new_schema.type_history == nullptr) return;
  auto history = std::make_shared<TypeHistory>(*new_schema.type_history);
  HistoryEditor editor(*history, new_schema);
  // A new keyspace has no objects.
  const KeyspaceSchema empty_keyspace;
  for (const auto& [name, old_keyspace] : old_schema.keyspaces) {
    const KeyspaceSchema* new_keyspace = new_schema.find_keyspace(name);
    if (new_keyspace == old_keyspace.get()) continue;
    editor.record_keyspace(name, *old_keyspace, new_keyspace ? *new_keyspace : empty_keyspace);
  }
  editor.evict_dropped_objects();
  new_schema.type_history = std::move(history);
}

}  // namespace widecore
