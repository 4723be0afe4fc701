#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "model/cql_type.h"
#include "model/ids.h"

// The types that the names of a schema have had. A client encodes values for the types at the time
// of its PREPARE, so statement ids include the type versions of the names that they use.
namespace widecore {

struct Schema;

// A sequence of types, each of which accepts the values of the previous ones with the same meaning.
struct TypeVersion {
  CqlType latest_type;  // Without is_frozen, which does not affect the wire form.
  // The index of each name that a field has had, by the path of its user type and that name.
  std::map<std::pair<std::vector<uint32_t>, std::string>, uint32_t> field_indexes;
  // The changes that have renamed fields, from feature level 3 on. Earlier ones keep statement ids.
  uint32_t rename_count = 0;
  uint64_t recovery_nonce = 0;  // That of the TypeHistory when the name got this type.
  WIDECORE_FIELDS(latest_type, field_indexes, rename_count, recovery_nonce)
};

struct ColumnHistory {
  std::vector<TypeVersion> versions;
  uint32_t current_index = 0;
  // The version in the id of a statement that has this name only as a keyword or as the name of
  // something else. Earlier releases use `current_index` for that, so this is its last value from
  // before Feature::unused_column_names. Unset while it is `current_index`.
  std::optional<uint32_t> unused_name_index;
  WIDECORE_FIELDS(versions, current_index, unused_name_index)
};

// The history of one table name or user type name.
struct ObjectHistory {
  // This name stands for the partition key of a table, or for a user type as a whole.
  static constexpr std::string_view kUnnamedColumn = {};

  // TypeHistory::evicted_count when the object was first created. It distinguishes the object from
  // an evicted one of the same name.
  uint64_t generation = 0;
  uint64_t drop_change_count = 0;  // 0 while the object exists.
  // A column whose type has never changed is absent, and has version 0, unless it follows a
  // recovery.
  std::map<std::string, ColumnHistory, std::less<>> columns;
  WIDECORE_FIELDS(generation, drop_change_count, columns)
};

struct TypeHistory {
  static constexpr size_t kMaxDroppedObjectCount = 1000;

  enum class ObjectKind : uint8_t { table, user_type };
  using Key = std::tuple<ObjectKind, std::string, std::string>;  // With keyspace and name.

  using ColumnIdRange = std::pair<ColumnId, ColumnId>;  // Excludes its end.

  std::map<Key, std::shared_ptr<const ObjectHistory>> objects;
  uint64_t evicted_count = 0;
  // The ids of the columns that were dropped before the DROP or TRUNCATE of their table, for a node
  // that has missed both. It has the last kMaxDroppedObjectCount such tables, the oldest first.
  std::vector<std::pair<TableId, std::vector<ColumnIdRange>>> dropped_column_ids;
  // Each recovery of the metadata quorum sets it. A client may have prepared a statement for a lost
  // version, so later versions must have other ids.
  uint64_t recovery_nonce = 0;
  WIDECORE_FIELDS(objects, evicted_count, dropped_column_ids, recovery_nonce)

  // Returns nullptr if the generation and all type versions of the object are 0.
  const ObjectHistory* find_object(const Key& key) const;
};

// Updates `new_schema.type_history`, if it is not null, for the one change since `old_schema`.
void record_type_changes(const Schema& old_schema, Schema& new_schema);

}  // namespace widecore
