#pragma once

#include "backup/backup_context.h"
#include "backup/cluster/segment_stream.h"

namespace widecore::backup {

// Reads the partitions of `span` from their replicas at `consistency`, with their tombstones, and
// appends them to `writer`. Each is in a state that it had at one moment.
// Errors: conflict: the table was changed. invalid_argument: a row is too large. Those of the
// Coordinator, after retries, and of `writer`.
Task<Result<>> scan_segment(const BackupServices& services, const TableSchema& table,
                            storage::TokenSpan span, ConsistencyLevel consistency,
                            SegmentWriter& writer);

}  // namespace widecore::backup
