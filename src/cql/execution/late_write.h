#pragma once

#include "cql/execution/execution_services.h"
#include "model/alias.h"

// A write through an alias is *late* if its timestamp is at most the max_missed_timestamp of one of
// its tables. That table then also gets the items that override the write in a table which has
// missed none of them. See docs/internals/aliases.md.
namespace widecore::cql {

struct LateWrite {
  const TableSchema* alias = nullptr;
  Timestamp min_timestamp = kMissingTimestamp;  // Of the items of the mutation.
  // The mutation for each table of the alias, in their order.
  absl::InlinedVector<TableMutation, kMaxAliasTableCount> copies;
};

// Returns the mutations to store atomically with the copies of `writes`. Their bytes are in
// `arena`. `options` are those of the write. Errors, all with WriteOutcome::not_applied: those of
// Coordinator::read(). invalid_argument: all tables of an alias may have missed a timestamp, or the
// items exceed `max_bytes`.
Task<Result<std::vector<TableMutation>>> read_overriding_items(ExecutionServices& services,
                                                               std::span<const LateWrite> writes,
                                                               replication::RequestOptions options,
                                                               size_t max_bytes, ValueArena& arena);

// For a write that can be neither refused nor limited in size, as in the replay of a batch. If
// `write` is late for `target`, stores the items that override it in its own table in `target`, at
// QUORUM. Call before `target` gets the write. `timeout` applies to each page.
// Errors: those of Coordinator::read() and write(), and of select_overriding_items().
Task<Result<>> copy_overriding_items(replication::Coordinator& coordinator, TableMutation write,
                                     const TableSchema& target, Duration timeout);

}  // namespace widecore::cql
