#include "model/table_definition.h"

#include <algorithm>

#include "model/table_options.h"

namespace widecore {
namespace {

constexpr size_t kMaxIdentifierSize = 1024;
constexpr size_t kMaxColumnCount = 4096;
constexpr size_t kMaxKeyColumnCount = 64;

template <typename... Args>
std::unexpected<Error> make_table_error(const TableSchema& table,
                                        fmt::format_string<Args...> format, Args&&... args) {
  return make_error(ErrorCode::invalid_argument, "table {}.{}: {}", table.keyspace, table.name,
                    fmt::format(format, std::forward<Args>(args)...));
}

Result<ColumnSchema*> get_column(TableSchema& table, std::string_view name) {
  const auto column = std::ranges::find(table.columns, name, &ColumnSchema::name);
  if (column == table.columns.end())
    return make_table_error(table, "column {} does not exist", name);
  return &*column;
}

Result<void> check_new_column_name(const TableSchema& table, std::string_view name) {
  if (table.find_column(name) != nullptr) {
    return make_table_error(table, "column {} already exists", name);
  }
  return validate_identifier(name);
}

Result<void> add_column(TableSchema& table, const ColumnDefinition& definition) {
  RETURN_IF_ERROR(check_new_column_name(table, definition.name));
  if (table.columns.size() == kMaxColumnCount) {
    return make_table_error(table, "the limit is {} columns", kMaxColumnCount);
  }
  table.columns.push_back({definition.name, definition.type,
                           definition.is_static ? ColumnKind::static_column : ColumnKind::regular,
                           table.next_column_id++});
  return {};
}

Result<void> drop_column(TableSchema& table, std::string_view name) {
  ASSIGN_OR_RETURN(const ColumnSchema* column, get_column(table, name));
  if (column->is_primary_key()) {
    return make_table_error(table, "cannot drop PRIMARY KEY column {}", name);
  }
  table.columns.erase(table.columns.begin() + (column - table.columns.data()));
  return {};
}

Result<void> rename_column(TableSchema& table, const Rename& rename) {
  ASSIGN_OR_RETURN(ColumnSchema * column, get_column(table, rename.old_name));
  if (!column->is_primary_key()) {
    return make_table_error(table, "cannot rename column {}, which is not in the PRIMARY KEY",
                            rename.old_name);
  }
  RETURN_IF_ERROR(check_new_column_name(table, rename.new_name));
  column->name = rename.new_name;
  return {};
}

Result<void> define_key(TableSchema& table, std::span<const std::string> names, ColumnKind kind) {
  if (names.size() > kMaxKeyColumnCount) {
    return make_table_error(table, "a partition or clustering key has at most {} columns",
                            kMaxKeyColumnCount);
  }
  for (uint32_t index = 0; index < names.size(); ++index) {
    ASSIGN_OR_RETURN(ColumnSchema * column, get_column(table, names[index]));
    if (column->kind != ColumnKind::regular) {
      return make_table_error(table, "PRIMARY KEY column {} is {}", column->name,
                              column->is_primary_key() ? "repeated" : "static");
    }
    column->kind = kind;
    column->key_index = index;
  }
  return {};
}

Result<void> define_clustering_order(TableSchema& table, const CreateTable& change) {
  for (size_t index = 0; index < change.clustering_order.size(); ++index) {
    const ColumnOrder& order = change.clustering_order[index];
    if (index >= change.clustering_key.size() || order.column != change.clustering_key[index]) {
      return make_table_error(
          table, "CLUSTERING ORDER must follow the clustering key, but entry {} is column {}",
          index + 1, order.column);
    }
    ASSIGN_OR_RETURN(ColumnSchema * column, get_column(table, order.column));
    column->is_descending = order.is_descending;
  }
  return {};
}

Result<void> validate_column(const TableSchema& table, const ColumnSchema& column) {
  const CqlType& type = column.type;
  if (column.is_primary_key() && (type.is_multi_cell() || type.contains_kind(TypeKind::duration))) {
    return make_table_error(table, "PRIMARY KEY column {} cannot have the {} type {}", column.name,
                            type.is_multi_cell() ? "non-frozen" : "unordered", format_type(type));
  }
  if (column.kind == ColumnKind::static_column && table.clustering_count == 0) {
    return make_table_error(table, "static column {} needs a clustering column", column.name);
  }
  if (type.is_multi_cell() && std::ranges::any_of(type.parameters, &CqlType::is_multi_cell)) {
    return make_table_error(table, "type {} of column {} must be frozen: it has a collection field",
                            format_type(type), column.name);
  }
  return {};
}

// Whether a table has counters never changes.
Result<void> validate_counter_rules(const TableSchema& table, bool has_counters) {
  for (const ColumnSchema& column : table.columns) {
    const bool is_counter = column.type.kind == TypeKind::counter;
    if (column.is_primary_key() && is_counter) {
      return make_table_error(table, "PRIMARY KEY column {} cannot be a counter", column.name);
    }
    if (!column.is_primary_key() && is_counter != has_counters) {
      return make_table_error(table,
                              "column {} of type {} cannot be in a table that was created {} "
                              "counters",
                              column.name, format_type(column.type),
                              has_counters ? "with" : "without");
    }
  }
  if (!has_counters) return {};
  if (!is_counter_table(table)) return make_table_error(table, "cannot drop the last counter");
  if (table.options.default_ttl_seconds != 0) {
    return make_table_error(table, "counters do not expire, so default_time_to_live must be 0");
  }
  return {};
}

void arrange_columns(TableSchema& table) {
  std::ranges::sort(table.columns, {}, [](const ColumnSchema& column) {
    return std::tie(column.kind, column.key_index, column.name);
  });
  const auto count_columns = [&](ColumnKind kind) {
    return std::ranges::count(table.columns, kind, &ColumnSchema::kind);
  };
  table.partition_key_count = count_columns(ColumnKind::partition_key);
  table.clustering_count = count_columns(ColumnKind::clustering);
  table.static_count = count_columns(ColumnKind::static_column);
}

}  // namespace

bool is_counter_table(const TableSchema& table) {
  return std::ranges::any_of(table.columns, [](const ColumnSchema& column) {
    return column.type.kind == TypeKind::counter;
  });
}

Result<TableSchema> define_table(const KeyspaceSchema& keyspace, const CreateTable& change) {
  TableSchema table{.keyspace = keyspace.name, .name = change.target.name};
  if (change.partition_key.empty()) return make_table_error(table, "there is no PRIMARY KEY");
  for (const ColumnDefinition& column : change.columns) RETURN_IF_ERROR(add_column(table, column));
  RETURN_IF_ERROR(define_key(table, change.partition_key, ColumnKind::partition_key));
  RETURN_IF_ERROR(define_key(table, change.clustering_key, ColumnKind::clustering));
  RETURN_IF_ERROR(define_clustering_order(table, change));
  RETURN_IF_ERROR(apply_table_options(table.options, change.options));
  arrange_columns(table);
  RETURN_IF_ERROR(validate_counter_rules(table, is_counter_table(table)));
  // Cells are stored in id order, so a read of these columns visits them in the order of SELECT *.
  ColumnId id = 0;
  for (ColumnSchema& column : table.columns) column.id = id++;
  return refresh_column_types(keyspace, std::move(table));
}

Result<TableSchema> alter_table(const KeyspaceSchema& keyspace, TableSchema table,
                                const AlterTable& change) {
  const auto is_skipped = [&](std::string_view name, bool must_exist) {
    return change.is_conditional && (table.find_column(name) != nullptr) != must_exist;
  };
  const bool has_counters = is_counter_table(table);
  for (const ColumnDefinition& column : change.added_columns) {
    if (!is_skipped(column.name, false)) RETURN_IF_ERROR(add_column(table, column));
  }
  for (const std::string& name : change.dropped_columns) {
    if (!is_skipped(name, true)) RETURN_IF_ERROR(drop_column(table, name));
  }
  for (const Rename& rename : change.renamed_columns) {
    if (!is_skipped(rename.old_name, true)) RETURN_IF_ERROR(rename_column(table, rename));
  }
  RETURN_IF_ERROR(apply_table_options(table.options, change.options));
  arrange_columns(table);
  RETURN_IF_ERROR(validate_counter_rules(table, has_counters));
  return refresh_column_types(keyspace, std::move(table));
}

Result<TableSchema> refresh_column_types(const KeyspaceSchema& keyspace, TableSchema table) {
  for (ColumnSchema& column : table.columns) {
    ASSIGN_OR_RETURN(column.type, resolve_type(keyspace, column.type));
    RETURN_IF_ERROR(validate_column(table, column));
  }
  return table;
}

Result<void> validate_identifier(std::string_view name) {
  if (name.size() <= kMaxIdentifierSize) return {};
  return make_error(ErrorCode::invalid_argument, "a name of {} bytes exceeds the limit of {}",
                    name.size(), kMaxIdentifierSize);
}

}  // namespace widecore
