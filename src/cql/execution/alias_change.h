#pragma once

#include "cluster/cluster_service.h"
#include "cql/execution/execution_services.h"

// What a statement does before and after it adds a table to an alias, or removes one. Both
// functions ignore other changes. See docs/internals/aliases.md.
namespace widecore::cql {

// Call before `change` of `target` is proposed. It checks that the added tables are empty, and
// completes the logged batches through the alias: their replay may need a removed table, and would
// repeat an acknowledged batch in an added one.
// Returns `precondition`, extended to refuse a table that is not empty, and an alias that has
// changed meanwhile. Errors: those of `precondition` and of the metadata log. unavailable: a batch
// is unfinished, or a table cannot be scanned.
Task<Result<cluster::SchemaPrecondition>> prepare_alias_change(
    ExecutionServices& services, const SchemaChange& change, QualifiedName target,
    cluster::SchemaPrecondition precondition);

// Call after `change` has succeeded. If the alias has a table to be loaded, this waits until a read
// at QUORUM or LOCAL_QUORUM finds every write which that table has missed. Errors: timeout.
Task<Result<>> finish_alias_change(ExecutionServices& services, const SchemaChange& change,
                                   QualifiedName target);

}  // namespace widecore::cql
