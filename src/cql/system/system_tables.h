#pragma once

#include <span>
#include <vector>

#include "base/bytes.h"
#include "cql/execution/long_job_runner.h"
#include "cql/system/system_row.h"
#include "cql/system/system_schema.h"

namespace widecore::cluster {
class ClusterService;
}

namespace widecore::cql {

// Returns the current rows of `table`, a table of `system_schema`, which is the result of
// build_system_schema(). They are ordered by partition key bytes and then in clustering order.
// `key_prefix` holds the values of leading primary key columns, if the query fixes any. It only
// saves work: rows that do not match it may be returned too.
Task<std::vector<SystemRow>> read_system_table(const cluster::ClusterService& cluster,
                                               LongJobRunner& long_jobs,
                                               const Schema& system_schema,
                                               const TableSchema& table,
                                               std::span<const Bytes> key_prefix);

}  // namespace widecore::cql
