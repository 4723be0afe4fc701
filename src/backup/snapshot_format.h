#pragma once

#include <set>
#include <string>
#include <vector>

#include "backup/snapshot_origin.h"
#include "base/sealed_record.h"
#include "convergence/repair/data_chunk.h"
#include "model/schema.h"
#include "runtime/file.h"
#include "storage/lsm/manifest.h"

// The files of a snapshot, which docs/internals/backup.md specifies. They are restored by
// partition, so they fit any ring and any core count.
namespace widecore::backup {

struct SnapshotManifest {
  Schema schema;
  std::vector<uint64_t> data_file_sizes;  // By the core that wrote the file.
  // Format version 1 has none of the following.
  std::optional<SnapshotOrigin> origin;
  std::vector<uint64_t> index_file_sizes;
  // The data files of an incremental snapshot omit what its base, or a base of that, has.
  std::optional<uint64_t> base_id;
  std::string base_name;
  // From version 3 on, by core. A snapshot that has them has no data files and no index files.
  std::vector<storage::ManifestTable> archives;
  // From version 7 on. It is empty if the keyspaces have had no logged batch.
  std::vector<uint64_t> batch_file_sizes;
  WIDECORE_FIELDS(schema, data_file_sizes, origin, index_file_sizes, base_id, base_name, archives,
                  batch_file_sizes)
};

struct Snapshot {
  std::string directory;
  SnapshotManifest manifest;

  std::string get_archive_prefix(size_t archive_index) const {
    return fmt::format("{}/core{}-", directory, archive_index);
  }
};

struct SnapshotRecord {
  static constexpr RecordFormat kFormat{"WCSNAPDT", 2};
  static constexpr std::string_view kFileExtension = "data";
  static constexpr auto kFileSizes = &SnapshotManifest::data_file_sizes;

  TableId table_id;
  convergence::ChunkData partitions;
  uint64_t file_id = 0;  // Reveals a file of another snapshot or core.
  WIDECORE_FIELDS(table_id, partitions, file_id)
};

// Lists the content of a snapshot, including what its bases supply.
struct SnapshotIndexRecord {
  static constexpr RecordFormat kFormat{"WCSNAPIX", 1};
  static constexpr std::string_view kFileExtension = "index";
  static constexpr auto kFileSizes = &SnapshotManifest::index_file_sizes;

  TableId table_id;
  std::vector<std::pair<Token, uint64_t>> partition_hashes;
  uint64_t file_id = 0;
  WIDECORE_FIELDS(table_id, partition_hashes, file_id)
};

// The partitions that logged batches have written, in no order, also for the ranges of other nodes.
// Format version 1 and the snapshot of a dropped table have only the mutations of those batches.
struct SnapshotBatchRecord {
  static constexpr RecordFormat kFormat{"WCSNAPBT", 2};
  static constexpr std::string_view kFileExtension = "batches";
  static constexpr auto kFileSizes = &SnapshotManifest::batch_file_sizes;

  struct Part {
    TableId table_id;
    std::string key;
    ByteBuffer partition;
    // From format version 2 on. See PartitionPart.
    bool is_first = true;
    bool is_last = true;
    WIDECORE_FIELDS(table_id, key, partition, is_first, is_last)
  };
  std::vector<Part> parts;
  uint64_t file_id = 0;
  WIDECORE_FIELDS(parts, file_id)
};

std::string get_snapshots_directory(const std::string& data_directory);
// Errors: invalid_argument: `name` is not 1 to 200 letters, digits, dashes and underscores.
Result<std::string> get_snapshot_directory(const std::string& data_directory,
                                           std::string_view name);

// A snapshot is complete once it has a manifest.
Task<Result<bool>> check_snapshot_is_complete(const std::string& directory);
Task<Result<>> write_snapshot_manifest(const Snapshot& snapshot);
// Errors: invalid_argument, not_found: it is absent or incomplete. Those of the manifest's file.
Task<Result<Snapshot>> load_snapshot(std::string data_directory, std::string name);
// Like load_snapshot(), for a directory with any name.
Task<Result<Snapshot>> load_snapshot_directory(std::string directory);
// Fails unless each data file, batch file and SSTable has the size that the manifest lists.
Task<Result<>> check_data_files(const Snapshot& snapshot);
// Omits the snapshots that cannot be loaded.
Task<Result<std::vector<Snapshot>>> load_all_snapshots(std::string data_directory);

// A sequence of one of the records above. Data and index records ascend by table id and token.
template <typename Record>
class SnapshotFile {
 public:
  static Task<Result<SnapshotFile>> create(const Snapshot& snapshot, size_t file_index);
  // Errors: not_found, corruption: the size differs from the manifest's.
  static Task<Result<SnapshotFile>> open(const Snapshot& snapshot, size_t file_index);

  Task<Result<>> append_record(Record record);
  Task<Result<>> sync_data() { return file_.sync_data(); }

  bool is_at_end() const { return offset_ >= file_.get_size(); }
  // Errors: corruption, io_error.
  Task<Result<Record>> read_next_record();
  // The bytes that have been written or read.
  uint64_t get_offset() const { return offset_; }

 private:
  static Task<Result<SnapshotFile>> open_in_mode(const Snapshot& snapshot, size_t file_index,
                                                 OpenMode mode);

  File file_;
  uint64_t file_id_ = 0;
  uint64_t offset_ = 0;
};

uint64_t compute_partition_hash(const convergence::ChunkPartition& partition);

// Looks up partitions in an index file, in the order of that file.
class SnapshotIndexCursor {
 public:
  static Task<Result<SnapshotIndexCursor>> open(const Snapshot& snapshot, size_t file_index);

  // Errors: those of SnapshotFile.
  Task<Result<bool>> check_is_listed(TableId table_id,
                                     const convergence::ChunkPartition& partition);

 private:
  using Position = std::pair<TableId, Token>;

  Task<Result<>> load_hashes_at(Position position);

  SnapshotFile<SnapshotIndexRecord> file_;
  SnapshotIndexRecord record_;
  size_t entry_index_ = 0;
  std::optional<Position> position_;
  std::set<uint64_t> hashes_;  // Of the entries at `position_`: a large partition has several.
};

}  // namespace widecore::backup
