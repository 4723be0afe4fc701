#pragma once

#include <algorithm>
#include <limits>

#include "model/schema.h"

// An alias is a name that reads one table and writes one or more of the same keyspace. It is stored
// as a copy of the definition of the table that it reads, with its own name and uuid, so a SELECT
// is compiled and executed exactly as for that table. Its version is the greatest of its tables.
// See docs/internals/aliases.md.
namespace widecore {

inline constexpr size_t kMaxAliasTableCount = 4;
// The TableSchema::max_missed_timestamp of an added table until its SetMissedTimestamp.
inline constexpr Timestamp kUnmeasuredTimestamp = std::numeric_limits<Timestamp>::max();

// Returns the definition of an alias of `keyspace` with the given TableSchema::target_tables.
// Errors: invalid_argument: a table is absent, repeated or unsuitable, or differs from the first.
Result<TableSchema> define_alias(const KeyspaceSchema& keyspace, std::string name, Uuid uuid,
                                 std::vector<std::string> target_tables);
// Checks that `old_alias` and `new_alias` each write the table that the other reads. Nodes use both
// during the change. Errors: invalid_argument.
Result<> check_alias_transition(const TableSchema& old_alias, const TableSchema& new_alias);
// Defines the aliases again whose tables have changed. Errors: those of define_alias().
Result<> refresh_aliases(KeyspaceSchema& keyspace);

// Call when Feature::outdated_alias_columns is enabled. Earlier drops have left no names, so if the
// read table of an alias has lost any column, this marks all that only its other tables have.
void mark_earlier_dropped_columns(Schema& schema);

// Returns the alias that writes the table `table_name`, or nullptr. A table has at most one.
const TableSchema* find_alias_of_table(const KeyspaceSchema& keyspace, std::string_view table_name);
// Returns the least and the greatest TableSchema::max_missed_timestamp of the tables of `alias`.
// No table can order a write at or below the first against the earlier writes.
std::ranges::minmax_result<Timestamp> find_missed_timestamps(const KeyspaceSchema& keyspace,
                                                             const TableSchema& alias);
// Whether a table of `alias` has kUnmeasuredTimestamp.
bool has_unmeasured_table(const KeyspaceSchema& keyspace, const TableSchema& alias);
// Returns the greatest measured TableSchema::max_missed_timestamp of all tables.
Timestamp find_max_missed_timestamp(const Schema& schema);
// Returns all that clients see as tables, and the batch log.
NameMap<std::shared_ptr<const TableSchema>> list_tables_and_aliases(const KeyspaceSchema& keyspace);

// Returns gc_grace_seconds, or a value with which nothing is purged while `table` is loading.
int32_t get_purge_grace_seconds(const TableSchema& table);

struct ConvertedPartition {
  ByteBuffer partition;
  bool has_all_columns = true;
};
// Returns `partition` of `source` with the column ids of `target`. It omits the columns that
// `target` does not have with the same name and type, which may have more fields. Requires
// is_primary_key_extension().
ConvertedPartition convert_column_ids(const TableSchema& source, const TableSchema& target,
                                      Bytes partition);
// Whether the primary key columns differ at most in their ids, and in fields that `target` appends
// to user types. Within one schema, that means equal keys.
bool is_primary_key_extension(const TableSchema& source, const TableSchema& target);

}  // namespace widecore
