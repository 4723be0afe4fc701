#pragma once

#include "cql/execution/stored_batch.h"
#include "runtime/clock.h"
#include "runtime/task.h"

namespace widecore::cluster {
class ClusterMetadata;
}
namespace widecore::replication {
class Coordinator;
}

// Extends a stored batch to the tables that its aliases have added since it was stored.
// See docs/internals/aliases.md.
namespace widecore::cql {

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

// Writes the items that override the mutations of `batch` to `tables`, which are of `metadata`.
// Returns the encoding of `batch` with a copy of those mutations for each of `tables`. `timeout`
// applies to each request. Errors: those of copy_overriding_items().
Task<Result<ByteBuffer>> extend_batch(replication::Coordinator& coordinator,
                                      const cluster::ClusterMetadata& metadata,
                                      const StoredBatch& batch,
                                      std::span<const MissingTable> tables, Duration timeout);

}  // namespace widecore::cql
