#include "model/alias.h"

#include <algorithm>
#include <ranges>

#include "model/legacy_keys.h"
#include "model/partition_transform.h"
#include "model/table_change.h"

namespace widecore {
namespace {

template <typename... Args>
std::unexpected<Error> make_alias_error(const TableSchema& alias,
                                        fmt::format_string<Args...> format, Args&&... args) {
  return make_error(ErrorCode::invalid_argument, "alias {}.{}: {}", alias.keyspace, alias.name,
                    fmt::format(format, std::forward<Args>(args)...));
}

// Whether `type` is `old_type`, except for fields that it appends to user types.
bool is_type_extension(const CqlType& old_type, const CqlType& type) {
  if (old_type == type) return true;
  if (type.parameters.size() < old_type.parameters.size() ||
      (type.parameters.size() > old_type.parameters.size() && type.kind != TypeKind::user_type) ||
      std::ranges::mismatch(old_type.parameters, type.parameters, is_type_extension).in1 !=
          old_type.parameters.end()) {
    return false;
  }
  CqlType truncated_type = type;
  truncated_type.parameters = old_type.parameters;
  truncated_type.field_names.resize(old_type.field_names.size());
  return truncated_type == old_type;
}

// Whether `column` accepts the values of `old_column`, which may be from before an ALTER TYPE.
bool is_column_extension(const ColumnSchema& old_column, const ColumnSchema& column) {
  return std::tie(old_column.name, old_column.kind, old_column.key_index,
                  old_column.is_descending) ==
             std::tie(column.name, column.kind, column.key_index, column.is_descending) &&
         is_type_extension(old_column.type, column.type);
}

// Returns the column of `table` for which is_column_extension() holds, or nullptr.
const ColumnSchema* find_equal_column(const TableSchema& table, const ColumnSchema& column) {
  const auto get_order = [](const ColumnSchema& item) {
    return std::tie(item.kind, item.key_index, item.name);
  };
  const auto match = std::ranges::lower_bound(table.columns, get_order(column), {}, get_order);
  return match != table.columns.end() && is_column_extension(column, *match) ? &*match : nullptr;
}

Result<const TableSchema*> find_target_table(const KeyspaceSchema& keyspace,
                                             const TableSchema& alias, const std::string& name) {
  if (keyspace.aliases.contains(name)) {
    return make_alias_error(alias, "{} is an alias, and an alias can name only tables", name);
  }
  const auto entry = keyspace.tables.find(name);
  if (entry == keyspace.tables.end() || name == kBatchLogTableName) {
    return make_alias_error(alias, "table {}.{:.200} does not exist", keyspace.name, name);
  }
  if (std::ranges::count(alias.target_tables, name) > 1) {
    return make_alias_error(alias, "table {} is named twice", name);
  }
  if (const TableSchema* owner = find_alias_of_table(keyspace, name);
      owner != nullptr && owner->name != alias.name) {
    return make_alias_error(alias, "table {} already belongs to alias {}", name, owner->name);
  }
  const TableSchema& table = *entry->second;
  // A write that overlaps a change of the alias is applied again.
  if (std::ranges::any_of(table.columns, [](const ColumnSchema& column) {
        return column.type.kind == TypeKind::counter;
      })) {
    return make_alias_error(alias, "table {} has counters, which an alias cannot write", name);
  }
  if (are_legacy_keys_read(get_legacy_key_stage(table))) {
    return make_alias_error(alias, "an upgrade is still moving the partition keys of table {}",
                            name);
  }
  return &table;
}

Result<> check_written_table(const TableSchema& alias, const TableSchema& read_table,
                             const TableSchema& table) {
  if (!is_primary_key_extension(read_table, table)) {
    return make_alias_error(alias,
                            "tables {} and {} must have the same primary key and clustering order",
                            read_table.name, table.name);
  }
  for (const ColumnSchema& column : read_table.columns) {
    const ColumnSchema* other_column = find_equal_column(table, column);
    if (other_column != nullptr && table.outdated_column_ids.contains(other_column->id)) {
      return make_alias_error(alias,
                              "table {0} still has the values of the column {1} that was dropped "
                              "from the read table; first drop the column from {0} and add it "
                              "there again",
                              table.name, column.name);
    }
    if (other_column != nullptr) continue;
    return make_alias_error(alias,
                            "table {} must have the column {} {}{} of the read table {}; add a "
                            "column to the read table last, and drop it there first",
                            table.name, column.name, format_type(column.type),
                            column.kind == ColumnKind::static_column ? " static" : "",
                            read_table.name);
  }
  if (read_table.options.default_ttl_seconds != table.options.default_ttl_seconds) {
    return make_alias_error(alias,
                            "default_time_to_live must be equal, but is {} in {} and {} in {}",
                            read_table.options.default_ttl_seconds, read_table.name,
                            table.options.default_ttl_seconds, table.name);
  }
  return {};
}

}  // namespace

Result<TableSchema> define_alias(const KeyspaceSchema& keyspace, std::string name, Uuid uuid,
                                 std::vector<std::string> target_tables) {
  TableSchema alias{.keyspace = keyspace.name,
                    .name = std::move(name),
                    .target_tables = std::move(target_tables)};
  if (alias.target_tables.empty() || alias.target_tables.size() > kMaxAliasTableCount) {
    return make_alias_error(alias, "it names {} tables, but must name 1 to {}",
                            alias.target_tables.size(), kMaxAliasTableCount);
  }
  ASSIGN_OR_RETURN(const TableSchema* read_table,
                   find_target_table(keyspace, alias, alias.target_tables[0]));
  TableSchema definition = *read_table;
  for (const std::string& table_name : std::span(alias.target_tables).subspan(1)) {
    ASSIGN_OR_RETURN(const TableSchema* table, find_target_table(keyspace, alias, table_name));
    RETURN_IF_ERROR(check_written_table(alias, *read_table, *table));
    definition.version = std::max(definition.version, table->version);
  }
  definition.name = std::move(alias.name);
  definition.uuid = uuid;
  definition.target_tables = std::move(alias.target_tables);
  return definition;
}

Result<> check_alias_transition(const TableSchema& old_alias, const TableSchema& new_alias) {
  const std::string& old_table = old_alias.target_tables[0];
  const std::string& new_table = new_alias.target_tables[0];
  if (std::ranges::count(old_alias.target_tables, new_table) == 0) {
    return make_alias_error(
        old_alias,
        "table {0} is not being written, so it may lack writes; first TRUNCATE it, then run ALTER "
        "ALIAS {2} FOR {1} ALSO WRITE {0}, and then load {0}",
        new_table, old_table, old_alias.name);
  }
  if (std::ranges::count(new_alias.target_tables, old_table) == 0) {
    return make_alias_error(old_alias,
                            "table {1} is read until the switch has succeeded, so it must still be "
                            "written; first run ALTER ALIAS {2} FOR {0} ALSO WRITE {1}",
                            new_table, old_table, old_alias.name);
  }
  return {};
}

Result<> refresh_aliases(KeyspaceSchema& keyspace) {
  for (auto& [name, alias] : keyspace.aliases) {
    if (std::ranges::all_of(alias->target_tables, [&](const std::string& table_name) {
          return keyspace.tables.at(table_name)->version <= alias->version;
        })) {
      continue;
    }
    ASSIGN_OR_RETURN(TableSchema definition,
                     define_alias(keyspace, name, alias->uuid, alias->target_tables));
    alias = std::make_shared<TableSchema>(std::move(definition));
  }
  return {};
}

void mark_earlier_dropped_columns(Schema& schema) {
  for (auto& [keyspace_name, stored_keyspace] : schema.keyspaces) {
    auto keyspace = std::make_shared<KeyspaceSchema>(*stored_keyspace);
    for (const auto& [alias_name, alias] : keyspace->aliases) {
      const TableSchema& read_table = *keyspace->tables.at(alias->target_tables[0]);
      if (read_table.next_column_id == read_table.columns.size()) continue;
      for (const std::string& name : std::span(alias->target_tables).subspan(1)) {
        auto table = std::make_shared<TableSchema>(*keyspace->tables.at(name));
        for (const ColumnSchema& column : table->columns) {
          if (read_table.find_column(column.name) == nullptr)
            table->outdated_column_ids.insert(column.id);
        }
        keyspace->tables[name] = std::move(table);
        stored_keyspace = keyspace;
      }
    }
  }
}

const TableSchema* find_alias_of_table(const KeyspaceSchema& keyspace,
                                       std::string_view table_name) {
  for (const auto& [name, alias] : keyspace.aliases) {
    if (std::ranges::count(alias->target_tables, table_name) != 0) return alias.get();
  }
  return nullptr;
}

std::ranges::minmax_result<Timestamp> find_missed_timestamps(const KeyspaceSchema& keyspace,
                                                             const TableSchema& alias) {
  return std::ranges::minmax(alias.target_tables |
                             std::views::transform([&](const std::string& name) {
                               return keyspace.tables.at(name)->max_missed_timestamp;
                             }));
}

bool has_unmeasured_table(const KeyspaceSchema& keyspace, const TableSchema& alias) {
  return find_missed_timestamps(keyspace, alias).max == kUnmeasuredTimestamp;
}

Timestamp find_max_missed_timestamp(const Schema& schema) {
  Timestamp timestamp = kMissingTimestamp;
  for (const auto& [keyspace_name, keyspace] : schema.keyspaces) {
    for (const auto& [name, table] : keyspace->tables) {
      if (table->max_missed_timestamp == kUnmeasuredTimestamp) continue;
      timestamp = std::max(timestamp, table->max_missed_timestamp);
    }
  }
  return timestamp;
}

NameMap<std::shared_ptr<const TableSchema>> list_tables_and_aliases(
    const KeyspaceSchema& keyspace) {
  auto objects = keyspace.tables;
  objects.insert(keyspace.aliases.begin(), keyspace.aliases.end());
  return objects;
}

int32_t get_purge_grace_seconds(const TableSchema& table) {
  return table.is_loading ? INT32_MAX : table.options.gc_grace_seconds;
}

ConvertedPartition convert_column_ids(const TableSchema& source, const TableSchema& target,
                                      Bytes partition) {
  bool has_all_columns = true;
  const auto convert_cell = [&](Cell& cell) {
    const ColumnSchema* source_column = find_column_by_id(source, cell.column_id);
    const ColumnSchema* column =
        source_column == nullptr ? nullptr : find_equal_column(target, *source_column);
    has_all_columns &= column != nullptr;
    if (column != nullptr) cell.column_id = column->id;
    return column != nullptr;
  };
  ByteBuffer converted = transform_partition(
      parse_partition(partition), {convert_cell, [](Tombstone tombstone) { return tombstone; },
                                   [](Liveness marker) { return marker; }});
  return {std::move(converted), has_all_columns};
}

bool is_primary_key_extension(const TableSchema& source, const TableSchema& target) {
  return std::ranges::equal(source.get_partition_key_columns(), target.get_partition_key_columns(),
                            is_column_extension) &&
         std::ranges::equal(source.get_clustering_columns(), target.get_clustering_columns(),
                            is_column_extension);
}

}  // namespace widecore
