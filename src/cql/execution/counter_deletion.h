#pragma once

#include "cql/execution/batch_log.h"

namespace widecore::cql {

// A deletion keeps its timestamp, so that a repeated copy removes no later increment. It thus does
// not cover the increments that have followed a deletion with a later timestamp. This reads what
// `mutations` delete, and succeeds if they remove all of it or repeat a stored deletion.
// `options` are those of the write. Errors, all with WriteOutcome::not_applied: those of
// Coordinator::read(). not_ready: a deleted counter would keep an increment.
Task<Result<>> check_counter_deletions(replication::Coordinator& coordinator,
                                       std::span<const TableMutation> mutations,
                                       replication::RequestOptions options);

}  // namespace widecore::cql
