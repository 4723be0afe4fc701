#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/result.h"
#include "base/serialization.h"
#include "model/schema.h"

// The schema commands of the metadata log. Their types are unresolved, and all validation happens
// when they are applied, so concurrent changes need no other coordination.
namespace widecore {

// The name of a table or a user type.
struct QualifiedName {
  std::string keyspace;
  std::string name;
  WIDECORE_FIELDS(keyspace, name)
};

// A column, or a field of a user type.
struct ColumnDefinition {
  std::string name;
  CqlType type;
  bool is_static = false;
  WIDECORE_FIELDS(name, type, is_static)
};

struct ColumnOrder {
  std::string column;
  bool is_descending = false;
  WIDECORE_FIELDS(column, is_descending)
};

struct Rename {
  std::string old_name;
  std::string new_name;
  WIDECORE_FIELDS(old_name, new_name)
};

struct CreateKeyspace {
  std::string keyspace;
  ReplicationSettings replication;
  WIDECORE_FIELDS(keyspace, replication)
};

struct AlterKeyspace {
  std::string keyspace;
  std::optional<ReplicationSettings> replication;
  WIDECORE_FIELDS(keyspace, replication)
};

struct DropKeyspace {
  std::string keyspace;
  WIDECORE_FIELDS(keyspace)
};

struct CreateTable {
  QualifiedName target;
  std::vector<ColumnDefinition> columns;
  std::vector<std::string> partition_key;
  std::vector<std::string> clustering_key;
  std::vector<ColumnOrder> clustering_order;  // For a prefix of clustering_key.
  NameMap<OptionValue> options;
  WIDECORE_FIELDS(target, columns, partition_key, clustering_key, clustering_order, options)
};

struct AlterTable {
  QualifiedName target;
  std::vector<ColumnDefinition> added_columns;
  std::vector<std::string> dropped_columns;
  std::vector<Rename> renamed_columns;
  NameMap<OptionValue> options;
  // ADD IF NOT EXISTS, DROP IF EXISTS or RENAME IF EXISTS: skip the columns that fail the test.
  bool is_conditional = false;
  WIDECORE_FIELDS(target, added_columns, dropped_columns, renamed_columns, options, is_conditional)
};

struct DropTable {
  QualifiedName target;
  WIDECORE_FIELDS(target)
};

struct TruncateTable {
  QualifiedName target;
  WIDECORE_FIELDS(target)
};

struct CreateType {
  QualifiedName target;
  std::vector<ColumnDefinition> fields;
  WIDECORE_FIELDS(target, fields)
};

struct AlterType {
  QualifiedName target;
  std::vector<ColumnDefinition> added_fields;
  std::vector<Rename> renamed_fields;
  bool is_conditional = false;  // As in AlterTable.
  WIDECORE_FIELDS(target, added_fields, renamed_fields, is_conditional)
};

struct DropType {
  QualifiedName target;
  WIDECORE_FIELDS(target)
};

// Fails with `conflict` unless the table has `table_id` and one of the two stages.
struct SetLegacyKeyStage {
  QualifiedName target;
  TableId table_id;
  LegacyKeyStage old_stage{};
  LegacyKeyStage new_stage{};
  WIDECORE_FIELDS(target, table_id, old_stage, new_stage)
};

// See model/alias.h. The keyspace of an entry of `tables` is that of `target`, or empty.
struct CreateAlias {
  QualifiedName target;
  std::vector<QualifiedName> tables;  // The first one is read.
  WIDECORE_FIELDS(target, tables)
};

struct AlterAlias {
  QualifiedName target;
  std::vector<QualifiedName> tables;
  WIDECORE_FIELDS(target, tables)
};

struct DropAlias {
  QualifiedName target;
  WIDECORE_FIELDS(target)
};

// Replaces kUnmeasuredTimestamp in the tables of the alias `target`. Fails with `conflict` if the
// alias has changed after the schema with `change_count`. Only nodes propose it.
struct SetMissedTimestamp {
  QualifiedName target;
  uint64_t change_count = 0;
  Timestamp max_missed_timestamp = kMissingTimestamp;
  WIDECORE_FIELDS(target, change_count, max_missed_timestamp)
};

// The index is stored in the metadata log: append new alternatives at the end.
using SchemaChange =
    std::variant<CreateKeyspace, AlterKeyspace, DropKeyspace, CreateTable, AlterTable, DropTable,
                 TruncateTable, CreateType, AlterType, DropType, RoleChange, FloorChange,
                 SetLegacyKeyStage, CreateAlias, AlterAlias, DropAlias, ServiceLevelChange,
                 SetMissedTimestamp, RestoreClaimChange, BackupHoldChange>;

// Whether a column of `table` has the user type, at any depth.
bool has_user_type(const TableSchema& table, std::string_view type_name);
bool has_user_type(const ColumnSchema& column, std::string_view type_name);

// Returns `schema` with `change` applied. The result depends only on the arguments.
// Errors: already_exists: the object to create exists.
//         not_found: the object to alter, drop or truncate does not exist.
//         unauthorized: the change is in a system keyspace.
//         invalid_configuration, syntax_error: a table option has a bad value, or is unknown.
//         invalid_argument: any other invalid change.
Result<Schema> apply_schema_change(const Schema& schema, const SchemaChange& change);

// Returns the object whose data `change` can affect. The name is empty for a whole keyspace.
std::optional<QualifiedName> find_change_target(const SchemaChange& change);
// Whether `change` is a TRUNCATE, drops a keyspace, a table, a column or an alias, or alters an
// alias. Data can be lost if such a change takes effect after its client has moved on.
bool discards_data(const SchemaChange& change);

}  // namespace widecore
