#include "storage/flusher.h"

#include <algorithm>
#include <cmath>

#include "base/logging.h"

namespace widecore::storage {
namespace {

constexpr Duration kRetryDelay = 1s;
// The size of SSTables over that of their encoded partitions, with a margin.
constexpr double kSSTableOverheadFactor = 1.125;

uint64_t measure_covered_blocks(const SSTableIndex& index, const LargePartition& partition,
                                BlockSpan blocks, Tombstone tombstone) {
  if (index.is_covered(partition, tombstone)) return index.estimate_uncompressed_size(blocks);
  uint64_t size_bytes = 0;
  for (BlockIndex block = blocks.first; block < blocks.end; ++block) {
    if (index.is_block_covered(partition, block, tombstone)) {
      size_bytes += index.estimate_uncompressed_size({block, block + 1});
    }
  }
  return size_bytes;
}

// Compaction frees the row blocks within a newer tombstone, even if it cannot purge that yet.
void record_deleted_blocks(const LsmTree& tree, const PartitionKey& key, PositionRange range,
                           Tombstone tombstone) {
  if (!tombstone) [[likely]]
    return;
  for (const auto& run : tree.get_snapshot(key.table_id)->runs) {
    const RunFile* file = run->find_file(key.token);
    if (file == nullptr) continue;
    const SSTableIndex& index = file->sstable->get_index();
    const LargePartition* large = index.find_large_partition(key.token, key.bytes);
    if (large == nullptr) continue;
    BlockSpan blocks{index.find_row_block(*large, range.start, false),
                     index.find_row_block(*large, range.end, true)};
    blocks.first += index.get_position_range(*large, blocks.first).start != range.start;
    blocks.end += index.get_position_range(*large, blocks.end).end == range.end;
    if (blocks.first < blocks.end) {
      file->sstable->get_garbage().deleted_bytes +=
          measure_covered_blocks(index, *large, blocks, tombstone);
    }
  }
}

// Assumes that the row has the mean size, and is in the largest run that may have it.
void record_deleted_row(const LsmTree& tree, const PartitionKey& key, Tombstone tombstone) {
  if (!tombstone) [[likely]]
    return;
  for (const auto& run : tree.get_snapshot(key.table_id)->runs) {
    const RunFile* file = run->find_file(key.token);
    if (file == nullptr) continue;
    const SSTableIndex& index = file->sstable->get_index();
    if (index.row_count != 0 && tombstone.covers(index.purge_statistics.min_timestamp) &&
        index.filter.may_contain(key.token)) {
      file->sstable->get_garbage().deleted_bytes += index.get_uncompressed_size() / index.row_count;
      return;
    }
  }
}

void record_deletions(const LsmTree& tree, const PartitionKey& key, const PartitionView& data) {
  record_deleted_blocks(tree, key, {}, data.header.tombstone);
  Bytes start = kMinPosition;
  for (EntryCursor entry(data.entries); entry.is_valid(); entry.advance()) {
    if (entry.is_row()) {
      record_deleted_row(tree, key, entry.get_row().tombstone);
      continue;
    }
    record_deleted_blocks(tree, key, {start, entry.get_position()}, entry.get_range_tombstone());
    start = entry.get_position();
  }
}

// Returns the size of the encoded partition.
Task<Result<uint64_t>> write_large_partition(const LsmTree& tree, RunWriter& writer,
                                             const PartitionKey& key,
                                             const PartitionVersions& versions) {
  ByteBuffer encoded_header;
  versions.merge_headers({}, encoded_header);
  const PartitionHeader header = parse_partition(encoded_header).header;
  writer.begin_partition(key, header);
  record_deletions(tree, key, {.header = header});
  ByteBuffer buffer;
  uint64_t encoded_bytes = encoded_header.size();
  // The boundaries point into the sealed memtable. Each block starts where the previous one ended,
  // because one of the versions has a block boundary there.
  for (Bytes boundary = kMinPosition; boundary != kMaxPosition;) {
    const BlockView block = versions.merge_blocks({}, {boundary}, header.tombstone, buffer);
    writer.add_block(block.entries, block.range);
    record_deletions(tree, key, {.entries = block.entries});
    encoded_bytes += block.entries.size();
    boundary = block.range.end;
    if (writer.is_buffer_full()) CO_RETURN_IF_ERROR(co_await writer.write_buffered());
    co_await yield_if_needed();
  }
  writer.end_partition();
  co_return encoded_bytes;
}

Task<Result<>> commit_checkpoint(RunWriter& writer, Checkpoint checkpoint) {
  return writer.commit_runs(std::string(serialize(checkpoint).view()));
}

}  // namespace

Flusher::Flusher(MemtableSet& memtables, LsmTree& tree, CommitLog& log,
                 const LiveTables& live_tables, bool has_lost_data)
    : memtables_(memtables),
      tree_(tree),
      log_(log),
      live_tables_(live_tables),
      has_lost_data_(has_lost_data),
      flush_count_(register_counter("widecore_memtable_flushes_total", "Completed flushes.")),
      error_count_(register_counter("widecore_memtable_flush_errors_total", "Failed flushes.")) {
  spawn(SchedulingClass::flush, run_loop());
}

Task<Result<>> Flusher::flush_memtables() {
  const BacklogReporter backlog_reporter(SchedulingClass::flush, 0.5);  // The caller waits.
  memtables_.seal_active();
  const LogSequence sequence = memtables_.get_sealed_sequence();
  const uint64_t initial_error_count = error_count_.get_value();
  while (memtables_.get_flushed_sequence() < sequence) {
    if (error_ && error_count_.get_value() != initial_error_count) {
      co_return std::unexpected(*error_);
    }
    co_await memtables_.get_state_change().wait();
  }
  co_return {};
}

Task<Result<>> Flusher::record_data_loss() {
  if (has_lost_data_) co_return {};
  co_return co_await save_data_loss(true);
}

Task<Result<>> Flusher::clear_data_loss() {
  // The checkpoint must pass the gap, or the next replay would report it again.
  CO_RETURN_IF_ERROR(co_await flush_memtables());
  co_return co_await save_data_loss(false);
}

Task<Result<>> Flusher::save_data_loss(bool has_lost_data) {
  const Semaphore::Permit permit = co_await checkpoint_mutex_.acquire();
  RunWriter writer(tree_, 0);
  CO_RETURN_IF_ERROR(
      co_await commit_checkpoint(writer, {memtables_.get_flushed_sequence(), has_lost_data}));
  has_lost_data_ = has_lost_data;
  co_return {};
}

Task<> Flusher::run_loop() {
  while (true) {
    const MemtableSet::Generation* generation = memtables_.find_flush_candidate();
    if (generation == nullptr) {
      update_backlog();  // Flushed memtables are freed in this class too.
      co_await memtables_.get_state_change().wait();
      continue;
    }
    Result<> written = co_await write_memtable(*generation);
    if (written) {
      error_.reset();
      flush_count_.increment();
      log_.set_flushed_sequence(memtables_.get_flushed_sequence());
      continue;
    }
    if (!error_) log_error("flush failed and is being retried: {}", written.error().message);
    error_ = std::move(written.error());
    error_count_.increment();
    memtables_.get_state_change().notify_all();
    log_.get_queue_progress().notify_all();
    co_await sleep_for(kRetryDelay);
  }
}

Task<Result<>> Flusher::write_memtable(const MemtableSet::Generation& generation) {
  co_await tree_.wait_for_capacity();
  CO_RETURN_IF_ERROR(co_await tree_.discard_failed_commits());
  update_backlog();
  const double memory_bytes = generation.memtable.get_memory_bytes();
  RunWriter writer(tree_, static_cast<uint64_t>(file_to_memory_ratio_ * memory_bytes));
  uint64_t encoded_bytes = 0;
  Memtable::Cursor cursor(generation.memtable);
  ByteBuffer buffer;
  PartitionKey key;
  for (PartitionVersions versions; cursor.read_next(key, versions);) {
    co_await yield_if_needed();
    if (live_tables_.is_dropped(key.table_id)) continue;
    encoded_bytes += sizeof(Token) + key.bytes.size();
    if (const std::optional<Bytes> partition = versions.merge_small_versions(buffer)) {
      writer.add_partition(key, *partition);
      encoded_bytes += partition->size();
      record_deletions(tree_, key, parse_partition(*partition));
    } else {
      CO_ASSIGN_OR_RETURN(const uint64_t size_bytes,
                          co_await write_large_partition(tree_, writer, key, versions));
      encoded_bytes += size_bytes;
    }
    if (writer.is_buffer_full()) {
      CO_RETURN_IF_ERROR(co_await writer.write_buffered());
      update_backlog();
    }
  }
  const Semaphore::Permit permit = co_await checkpoint_mutex_.acquire();
  CO_RETURN_IF_ERROR(
      co_await commit_checkpoint(writer, {generation.last_sequence, has_lost_data_}));
  // The memory of a small memtable is mostly unused, so its ratio has little weight.
  file_to_memory_ratio_ =
      std::lerp(file_to_memory_ratio_, kSSTableOverheadFactor * encoded_bytes / (memory_bytes + 1),
                std::min(2 * memory_bytes / memtables_.get_capacity_bytes(), 1.0));
  memtables_.mark_flushed();
  co_return {};
}

// A flush starts when the memtables are half full. From three quarters, replay waits for it.
void Flusher::update_backlog() {
  const double fill_ratio = static_cast<double>(memtables_.get_memory_bytes()) /
                            static_cast<double>(memtables_.get_capacity_bytes());
  backlog_reporter_.set_backlog(4 * fill_ratio - 2);
}

}  // namespace widecore::storage
