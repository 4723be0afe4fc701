#pragma once

#include "cql/execution/stored_batch.h"
#include "runtime/task.h"

namespace widecore::cluster {
class ClusterMetadata;
}

// Extends a stored batch to the tables that its aliases have added since it was stored.
// See docs/internals/aliases.md.
namespace widecore::cql {

class LateWriteReplay;

struct MissingTable {
  Uuid alias_uuid;
  // Of the tables that both the alias and the batch have, the one that has missed the fewest
  // writes.
  const TableSchema* source = nullptr;
  const TableSchema* target = nullptr;
};

bool has_alias_mutation(const StoredBatch& batch);

// Returns the tables that an alias of `batch` writes in `schema`, and `batch` does not. Returns
// nullopt if an alias has removed all tables of `batch`, which then cannot be applied.
std::optional<std::vector<MissingTable>> list_missing_tables(const Schema& schema,
                                                             const StoredBatch& batch);

// Whether each alias of `batch` that `schema` has reads a table of `batch`.
bool has_read_tables(const Schema& schema, const StoredBatch& batch);

// Returns `batch` with a copy of its mutations for each of `tables`, which are of `metadata`.
// Errors: those of LateWriteReplay::complete_write().
Task<Result<StoredBatch>> extend_batch(LateWriteReplay& late_writes,
                                       const cluster::ClusterMetadata& metadata,
                                       const StoredBatch& batch,
                                       std::span<const MissingTable> tables);

}  // namespace widecore::cql
