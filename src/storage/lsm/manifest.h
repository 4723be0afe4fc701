#pragma once

#include <array>
#include <map>
#include <string>
#include <vector>

#include "storage/lsm/table_version.h"

namespace widecore::storage {

struct ManifestFile {
  SSTableDescriptor descriptor;
  TokenSpan span;
  WIDECORE_FIELDS(descriptor, span)
};

struct ManifestRun {
  RunId id = 0;
  std::vector<ManifestFile> files;
  WIDECORE_FIELDS(id, files)
};

struct ManifestTable {
  TableId id;
  std::vector<ManifestRun> runs;
  std::vector<TokenSpan> lost_spans;
  Token compaction_cursor = kMinToken;
  WIDECORE_FIELDS(id, runs, lost_spans, compaction_cursor)
};

ManifestTable describe_table(TableId table_id, const TableVersion& version);

struct ManifestContents {
  std::string checkpoint;
  std::vector<ManifestTable> tables;
  std::map<uint64_t, uint64_t>
      deleted_bytes_by_file;  // Each GarbageEstimate::deleted_bytes above 0.
  WIDECORE_FIELDS(checkpoint, tables, deleted_bytes_by_file)
};

// The durable list of a core's SSTables. It has two copies, which are overwritten in place one
// after the other, so it survives a crash at any time, or the corruption of either copy.
// Ownership: one core. Calls must not overlap.
class Manifest {
 public:
  // The position file does not follow the manifest of a store that `is_retired`.
  explicit Manifest(std::string directory, bool is_retired = false)
      : directory_(std::move(directory)), is_retired_(is_retired) {}

  // Returns the newest valid contents, after writing them to both copies. If there is no copy and
  // `may_create` is true, the contents are empty. Otherwise, if no copy is valid, they hold only
  // `checkpoint_after_loss`.
  // Errors: corruption: no copy is valid and there is no such checkpoint; unsupported_version;
  // those of the file functions.
  Task<Result<ManifestContents>> recover_contents(bool may_create,
                                                  std::optional<std::string> checkpoint_after_loss);

  // Durability: on success `contents` survive power loss. After an error, recovery returns them or
  // any contents given since the last success.
  Task<Result<>> store_contents(const ManifestContents& contents);

 private:
  std::string get_path(size_t copy_index) const;
  Task<Result<>> write_copies(Bytes encoded);
  void record_position() const;

  const std::string directory_;
  const bool is_retired_;
  std::array<File, 2> copies_;
  // The copy that is overwritten first. The other one is valid.
  size_t first_copy_index_ = 0;
  uint64_t sequence_number_ = 0;
};

}  // namespace widecore::storage
