#pragma once

#include <optional>
#include <vector>

#include "backup/progress_counter.h"
#include "backup/snapshot_format.h"

namespace widecore::backup {

// A partition of a snapshot, or one part of a large one.
struct SnapshotPart {
  TableId table_id;
  convergence::ChunkPartition partition;
};

// Reads one data file of a snapshot, merged with the same file of each of its bases. The parts of a
// partition are consecutive, and ascend by position. It keeps one record of each file in memory.
class SnapshotChainReader {
 public:
  // `chain` is a snapshot, followed by its base, the base of that, and so on.
  // Errors: those of SnapshotFile.
  static Task<Result<SnapshotChainReader>> open(const std::vector<Snapshot>& chain,
                                                size_t file_index, ProgressCounter& progress);

  // Returns a valid part, or nothing after the last one. Errors: corruption, io_error.
  Task<Result<std::optional<SnapshotPart>>> read_next_part();

 private:
  struct FileCursor {
    SnapshotFile<SnapshotRecord> file;
    SnapshotRecord record;
    size_t part_index = 0;

    bool has_part() const { return part_index < record.partitions.size(); }
    bool precedes_cursor(const FileCursor& other) const;
  };

  explicit SnapshotChainReader(ProgressCounter& progress) : progress_(progress) {}

  // Afterwards `cursor` has a part, unless its file has ended.
  Task<Result<>> load_next_record(FileCursor& cursor);

  ProgressCounter& progress_;
  std::vector<FileCursor> cursors_;  // In the order of the chain.
  // Of the first snapshot, if it has a base. A part of a base that it does not list has been
  // overwritten or deleted, possibly by a tombstone that has since been purged.
  std::optional<SnapshotIndexCursor> index_;
};

}  // namespace widecore::backup
