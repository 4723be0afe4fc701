#pragma once

#include <span>

#include "cli/migrate/migration.h"

// Cassandra stores a set or map inside a bound tuple or user type in the order in which it arrives,
// and widecore sorts it. So two keys of the source can be one key of the target.
namespace widecore::migrate {

// Returns `value` as widecore stores it. An invalid value is returned unchanged.
std::string normalize_value(const CqlType& type, std::string value);

// `key` is a primary key or a prefix. The results are equal if the keys are equal in widecore.
std::string encode_normalized_key(const Migration& migration, std::span<const std::string> key);

// Whether the target accepts `key`, which is a primary key or a prefix.
bool is_valid_key(const Migration& migration, std::span<const std::string> key);

// Returns a key column, or a non-frozen set or map, whose keys Cassandra may store unsorted.
std::optional<std::string> find_order_dependent_key(const Migration& migration);

// Scans the source with `read_page` if it has such a column, in bounded memory.
// Errors: conflict: sorting would merge two keys, or could move a row into or out of a deleted
//         range. Those of `read_page`.
Task<Result<>> check_key_collisions(Migration migration, PageFunction read_page);

}  // namespace widecore::migrate
