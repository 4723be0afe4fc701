#pragma once

#include "backup/backup_context.h"
#include "backup/cluster/segment_stream.h"

namespace widecore::backup {

using PartHandler = std::function<Task<Result<>>(PartitionPart)>;

// Reads the partitions of `span` from their replicas at `consistency`, with their tombstones, and
// appends them to `writer`. Each is in a state that it had at one moment.
// Errors: conflict: the table was changed. invalid_argument: a row is too large. Those of the
// Coordinator, after retries, and of `writer`.
Task<Result<>> scan_segment(const BackupServices& services, const TableSchema& table,
                            storage::TokenSpan span, ConsistencyLevel consistency,
                            SegmentWriter& writer);

// These two read one partition in the same way, and merge it with `mutations`, which may be empty.
// The first returns nothing if the partition exceeds a page.
Task<Result<std::optional<ByteBuffer>>> read_small_partition(const BackupServices& services,
                                                             const TableSchema& table, Bytes key,
                                                             Bytes mutations,
                                                             ConsistencyLevel consistency);
Task<Result<>> scan_large_partition(const BackupServices& services, const TableSchema& table,
                                    Bytes key, Bytes mutations, ConsistencyLevel consistency,
                                    PartHandler handle_part);

}  // namespace widecore::backup
