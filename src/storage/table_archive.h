#pragma once

#include <absl/functional/function_ref.h>

#include <string>

#include "model/position.h"
#include "storage/lsm/manifest.h"

// An archive is a set of hard links to the SSTables of one table on one core, each named by
// `path_prefix` and its number, and the ManifestTable that describes them.
namespace widecore::storage {

class Store;

// Flushes the memtables and links the table's files, not durably. It copies no data.
// Errors: those of a flush and of link_file(), as on another filesystem.
Task<Result<ManifestTable>> create_table_archive(Store& store, TableId table_id,
                                                 std::string path_prefix);

// A file that has several spans counts once for each.
uint64_t get_archive_bytes(const ManifestTable& table);

// Errors: not_found; corruption: a file is truncated.
Task<Result<>> check_archive_files(const ManifestTable& table, std::string path_prefix);

// Takes a key, an encoded partition or a part of a large one, and the positions that this covers.
using ArchiveConsumer = absl::FunctionRef<Task<Result<>>(PartitionKey, Bytes, PositionRange)>;

// Passes the merged partitions to `consume_partition`. Returns false if it skipped corrupt tokens;
// others may then have been passed twice, and a partition may lack its last parts.
// Errors: io_error, unsupported_version, and those of `consume_partition`.
Task<Result<bool>> read_table_archive(const ManifestTable& table, std::string path_prefix,
                                      ArchiveConsumer consume_partition);

}  // namespace widecore::storage
