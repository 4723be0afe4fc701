#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <set>
#include <span>
#include <string>
#include <variant>
#include <vector>

#include "base/result.h"
#include "base/serialization.h"
#include "base/uuid.h"
#include "model/backup_holds.h"
#include "model/cql_type.h"
#include "model/ids.h"
#include "model/placement.h"
#include "model/restore_claims.h"
#include "model/roles.h"
#include "model/service_levels.h"
#include "model/timestamp_floors.h"
#include "model/type_history.h"

// The definitions of keyspaces, tables and user types. They are immutable: apply_schema_change() in
// model/schema_change.h returns a new Schema that shares the unchanged parts with the old one.
namespace widecore {

template <typename T>
using NameMap = std::map<std::string, T, std::less<>>;

enum class ColumnKind : uint8_t { partition_key, clustering, static_column, regular };

struct ColumnSchema {
  std::string name;
  CqlType type;
  ColumnKind kind = ColumnKind::regular;
  // Unique in the table and never reused, so a column that is dropped and added again starts empty.
  ColumnId id = 0;
  // The index within the partition key or the clustering key; 0 for other columns.
  uint32_t key_index = 0;
  bool is_descending = false;
  WIDECORE_FIELDS(name, type, kind, id, key_index, is_descending)

  bool is_primary_key() const { return kind <= ColumnKind::clustering; }
  bool operator==(const ColumnSchema&) const = default;
};

// The value of one option of a WITH clause: the text of a constant, or a map of them.
using OptionValue = std::variant<std::string, NameMap<std::string>>;

struct TableOptions {
  std::string comment;
  int32_t default_ttl_seconds = 0;       // 0: cells do not expire.
  bool has_blocking_read_repair = true;  // read_repair = 'BLOCKING' or 'NONE'.
  // Tuning options of Cassandra and ScyllaDB. They are reported back to clients and have no effect.
  NameMap<OptionValue> ignored_options;
  // How long tombstones and expired cells are kept after it has become safe to purge them.
  int32_t gc_grace_seconds = 10 * 24 * 3600;
  WIDECORE_FIELDS(comment, default_ttl_seconds, has_blocking_read_repair, ignored_options,
                  gc_grace_seconds)

  std::string_view get_read_repair_name() const {
    return has_blocking_read_repair ? "BLOCKING" : "NONE";
  }
  bool operator==(const TableOptions&) const = default;
};

enum class LegacyKeyStage : uint8_t;  // See model/legacy_keys.h.

struct TableSchema {
  std::string keyspace;
  std::string name;
  // Identifies the table's data. TRUNCATE replaces it. System tables have 0.
  TableId table_id;
  // The id that clients see. It is constant from CREATE to DROP.
  Uuid uuid;
  // Schema::change_count at the last change of this table or of a user type in it. A prepared
  // statement is valid while its table's version is unchanged.
  uint64_t version = 0;
  // In the order of SELECT *: partition key, clustering, static by name, regular by name.
  std::vector<ColumnSchema> columns;
  uint32_t partition_key_count = 0;
  uint32_t clustering_count = 0;
  uint32_t static_count = 0;
  // Greater than the id of every present or dropped column.
  ColumnId next_column_id = 0;
  TableOptions options;
  LegacyKeyStage legacy_key_stage{};
  // Only an alias has these: the tables that it writes, of which it reads the first one.
  std::vector<std::string> target_tables;
  // Schema::change_count at the last change of an alias that named this table before or after it.
  uint64_t alias_change_count = 0;
  // Whether an alias writes this table and has not read it yet. It purges nothing meanwhile.
  bool is_loading = false;
  // The table may lack those writes through its alias whose timestamps are at most this, because
  // they preceded its addition. It outlasts the alias. See kUnmeasuredTimestamp in model/alias.h.
  Timestamp max_missed_timestamp = kMissingTimestamp;
  // The columns whose namesakes were dropped from the table that this table's alias reads. They
  // still have the dropped values, so the alias must not get them again.
  std::set<ColumnId> outdated_column_ids;
  WIDECORE_FIELDS(keyspace, name, table_id, uuid, version, columns, partition_key_count,
                  clustering_count, static_count, next_column_id, options, legacy_key_stage,
                  target_tables, alias_change_count, is_loading, max_missed_timestamp,
                  outdated_column_ids)

  bool is_alias() const { return !target_tables.empty(); }
  std::span<const ColumnSchema> get_partition_key_columns() const {
    return std::span(columns).first(partition_key_count);
  }
  std::span<const ColumnSchema> get_clustering_columns() const {
    return std::span(columns).subspan(partition_key_count, clustering_count);
  }
  std::span<const ColumnSchema> get_static_columns() const {
    return std::span(columns).subspan(partition_key_count + clustering_count, static_count);
  }
  std::span<const ColumnSchema> get_regular_columns() const {
    return std::span(columns).subspan(partition_key_count + clustering_count + static_count);
  }
  // Returns nullptr if there is no such column.
  const ColumnSchema* find_column(std::string_view column_name) const;
};

struct KeyspaceSchema {
  std::string name;
  ReplicationSettings replication;
  NameMap<std::shared_ptr<const TableSchema>> tables;
  NameMap<CqlType> user_types;                          // Not frozen.
  NameMap<std::shared_ptr<const TableSchema>> aliases;  // See model/alias.h.
  WIDECORE_FIELDS(name, replication, tables, user_types, aliases)

  // Tables and aliases have distinct names. Returns nullptr if neither exists.
  std::shared_ptr<const TableSchema> find_table_or_alias(std::string_view object_name) const;
};

// All user keyspaces. The system keyspaces are in cql/system and are not part of it.
struct Schema {
  NameMap<std::shared_ptr<const KeyspaceSchema>> keyspaces;
  // The schema_version that drivers compare: equal on nodes that applied the same changes.
  Uuid version;
  uint64_t change_count = 0;
  // An id below this one that no table has belongs to a dropped or truncated table.
  TableId next_table_id{1};
  std::shared_ptr<const RoleMap> roles = std::make_shared<RoleMap>();
  // Null until every node of the cluster runs a version that records it.
  std::shared_ptr<const TypeHistory> type_history;
  // What every node of the cluster is known to support. It never decreases.
  uint16_t feature_level = 0;
  std::shared_ptr<const TimestampFloors> timestamp_floors = std::make_shared<TimestampFloors>();
  ServiceLevelMap service_levels{};
  std::shared_ptr<const RestoreClaims> restore_claims = std::make_shared<RestoreClaims>();
  BackupHolds backup_holds{};
  WIDECORE_FIELDS(keyspaces, version, change_count, next_table_id, roles, type_history,
                  feature_level, timestamp_floors, service_levels, restore_claims, backup_holds)

  // Each returns nullptr if the object does not exist.
  const Role* find_role(std::string_view name) const;
  const KeyspaceSchema* find_keyspace(std::string_view keyspace) const;
  std::shared_ptr<const TableSchema> find_table(std::string_view keyspace,
                                                std::string_view table) const;
  std::shared_ptr<const TableSchema> find_table_or_alias(std::string_view keyspace,
                                                         std::string_view name) const;
};

// The table in which a keyspace stores unfinished logged batches. Clients cannot see or name it.
inline constexpr std::string_view kBatchLogTableName = "widecore_batch_log";

// Whether `keyspace` is reserved for system tables.
bool is_system_keyspace(std::string_view keyspace);

// Returns `type` with the fields of the user types that it names, and with is_frozen propagated.
// Errors: invalid_argument: an unknown user type or one of another keyspace; a nested counter; a
// nested
//         collection or user type that must be frozen; a duration as a set element or map key; a
//         type that is too deep or too large.
Result<CqlType> resolve_type(const KeyspaceSchema& keyspace, const CqlType& type);

// One created, updated or dropped object, as in the protocol's SCHEMA_CHANGE result and event.
struct SchemaEvent {
  enum class Change : uint8_t { created, updated, dropped };
  enum class Target : uint8_t { keyspace, table, type };

  Change change = Change::created;
  Target target = Target::keyspace;
  std::string keyspace;
  std::string name;  // Empty for a keyspace.

  bool operator==(const SchemaEvent&) const = default;
};

// Lists the events that tell a client how `new_schema` differs from `old_schema`.
std::vector<SchemaEvent> diff_schemas(const Schema& old_schema, const Schema& new_schema);

}  // namespace widecore
