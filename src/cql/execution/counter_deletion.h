#pragma once

#include "cql/execution/batch_log.h"
#include "cql/term/term.h"

namespace widecore::cql {

// A deletion keeps its timestamp, so that a repeated copy removes no later increment. It thus does
// not cover the increments that have followed a deletion with a later timestamp. This reads what
// `mutations` delete, and succeeds if they remove all of it or repeat a stored deletion. The later
// tombstones that it finds there may hide such increments, and need not be on a quorum, so it adds
// them to `mutations`, in `arena`.
// `options` are those of the write. Errors, all with WriteOutcome::not_applied: those of
// Coordinator::read() and validate_write(). not_ready: a deleted counter would keep an increment,
// or the later tombstones are too many.
Task<Result<>> complete_counter_deletions(replication::Coordinator& coordinator,
                                          std::span<TableMutation> mutations,
                                          replication::RequestOptions options, ValueArena& arena);

}  // namespace widecore::cql
