#pragma once

#include "cluster/cluster_service.h"
#include "cql/execution/execution_services.h"

namespace widecore::cql {

// Call before `change` of `target` is proposed. If it removes a table that an alias has read, this
// completes the logged batches through the alias, whose replay may need that table.
// Returns `precondition`, extended to refuse a removal that those batches were not completed for.
// Errors: those of `precondition` and of the metadata log. unavailable: a batch is unfinished.
Task<Result<cluster::SchemaPrecondition>> prepare_alias_removal(
    ExecutionServices& services, const SchemaChange& change, QualifiedName target,
    cluster::SchemaPrecondition precondition);

}  // namespace widecore::cql
