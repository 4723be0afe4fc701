#include "backup/snapshot_reader.h"

#include "runtime/scheduler.h"
#include "storage/staged_partition.h"

namespace widecore::backup {

bool SnapshotChainReader::FileCursor::precedes_cursor(const FileCursor& other) const {
  const auto get_sort_key = [](const FileCursor& cursor) {
    const convergence::ChunkPartition& part = cursor.record.partitions[cursor.part_index];
    return std::tuple(cursor.record.table_id, part.token, Bytes(part.key),
                      storage::find_first_boundary(part.data));
  };
  return get_sort_key(*this) < get_sort_key(other);
}

Task<Result<SnapshotChainReader>> SnapshotChainReader::open(const std::vector<Snapshot>& chain,
                                                            size_t file_index,
                                                            ProgressCounter& progress) {
  SnapshotChainReader reader(progress);
  for (const Snapshot& snapshot : chain) {
    CO_ASSIGN_OR_RETURN(auto file,
                        co_await SnapshotFile<SnapshotRecord>::open(snapshot, file_index));
    reader.cursors_.push_back({std::move(file)});
  }
  if (chain.size() > 1) {
    CO_ASSIGN_OR_RETURN(reader.index_, co_await SnapshotIndexCursor::open(chain[0], file_index));
  }
  co_return reader;
}

Task<Result<std::optional<SnapshotPart>>> SnapshotChainReader::read_next_part() {
  while (true) {
    co_await yield_if_needed();
    FileCursor* first = nullptr;
    for (FileCursor& cursor : cursors_) {
      if (!cursor.has_part()) CO_RETURN_IF_ERROR(co_await load_next_record(cursor));
      if (cursor.has_part() && (first == nullptr || cursor.precedes_cursor(*first))) {
        first = &cursor;
      }
    }
    if (first == nullptr) co_return std::nullopt;
    SnapshotPart part{first->record.table_id,
                      std::move(first->record.partitions[first->part_index++])};
    if (first == &cursors_.front()) co_return part;
    CO_ASSIGN_OR_RETURN(const bool is_listed,
                        co_await index_->check_is_listed(part.table_id, part.partition));
    if (is_listed) co_return part;
  }
}

Task<Result<>> SnapshotChainReader::load_next_record(FileCursor& cursor) {
  while (!cursor.has_part() && !cursor.file.is_at_end()) {
    const uint64_t offset = cursor.file.get_offset();
    CO_ASSIGN_OR_RETURN(cursor.record, co_await cursor.file.read_next_record());
    cursor.part_index = 0;
    for (const convergence::ChunkPartition& partition : cursor.record.partitions) {
      CO_RETURN_IF_ERROR(validate_partition(partition.data));
      co_await yield_if_needed();
    }
    co_await progress_.add_bytes(cursor.file.get_offset() - offset);
  }
  co_return Result<>();
}

}  // namespace widecore::backup
