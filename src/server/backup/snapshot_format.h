#pragma once

#include <string>
#include <vector>

#include "model/schema.h"
#include "replication/repair/data_chunk.h"
#include "runtime/file.h"

// The files of a snapshot, which docs/backup.md specifies. They hold partitions and not SSTables,
// so they fit any ring and any core count.
namespace widecore::server {

struct SnapshotManifest {
  Schema schema;
  std::vector<uint64_t> data_file_sizes;  // By the core that wrote the file.
  WIDECORE_FIELDS(schema, data_file_sizes)
};

struct SnapshotRecord {
  TableId table_id = 0;
  replication::ChunkData partitions;
  WIDECORE_FIELDS(table_id, partitions)
};

std::string get_snapshots_directory(const std::string& data_directory);
// Errors: invalid_argument: `name` is not 1 to 200 letters, digits, dashes and underscores.
Result<std::string> get_snapshot_directory(const std::string& data_directory,
                                           std::string_view name);
std::string get_snapshot_data_path(const std::string& directory, size_t file_index);

// A snapshot is complete once it has a manifest.
Task<Result<bool>> check_snapshot_is_complete(const std::string& directory);
Task<Result<>> write_snapshot_manifest(std::string directory, const SnapshotManifest& manifest);
Task<Result<SnapshotManifest>> read_snapshot_manifest(std::string directory);

Task<Result<>> append_snapshot_record(File& file, const SnapshotRecord& record);
// Reads the record at `offset`, and advances `offset` to the next. Errors: corruption, io_error.
Task<Result<SnapshotRecord>> read_snapshot_record(const File& file, uint64_t& offset);

}  // namespace widecore::server
