#include "storage/retired_store.h"

#include "runtime/cross_core.h"
#include "storage/flusher.h"
#include "storage/lsm/lsm_tree.h"
#include "storage/lsm/span_export.h"
#include "storage/store_paths.h"

namespace widecore::storage {
namespace {

// For each core: the files of a batch, that of a merge step, and the partly merged ones.
constexpr uint64_t kMinFreeFileCount = 10;

// A merge skips the files that no other run overlaps, so repeating it costs little. Its errors are
// ignored, because the import may still fit.
Task<> merge_duplicates_if_space_is_low(Store& store) {
  LsmTree& tree = store.get_tree();
  const Result<DiskSpace> space = co_await get_disk_space(store.get_directory());
  // Some filesystems report no size.
  if (!space || space->total_bytes == 0 ||
      space->available_bytes >=
          kMinFreeFileCount * get_core_count() * tree.get_target_file_size()) {
    co_return;
  }
  std::ignore = co_await tree.compact_all();
  co_await tree.remove_free_files();
}

// The SSTables of a retired store, without compaction.
class RetiredTables {
 public:
  explicit RetiredTables(const std::string& store_directory)
      : store_directory_(store_directory), directory_(get_sstable_directory(store_directory)) {}

  Task<Result<Checkpoint>> open_tables() {
    // A merge reads one file of each run.
    context_.descriptors.set_capacity(LsmOptions().max_run_count);
    CO_RETURN_IF_ERROR(co_await create_directories(directory_));
    CO_ASSIGN_OR_RETURN(const bool was_created, co_await check_log_has_files(store_directory_));
    CO_RETURN_IF_ERROR(co_await versions_.recover_tables(
        was_created, std::string(serialize(Checkpoint{.has_lost_data = true}).view())));
    if (versions_.get_checkpoint().empty()) co_return Checkpoint();
    co_return deserialize<Checkpoint>(versions_.get_checkpoint());
  }

  Task<Result<std::vector<LostSpan>>> copy_tables(Store& store, bool is_resumed) {
    is_resumed_ = is_resumed;
    // Without its compression, the copy might not fit the disk.
    for (const auto& [table_id, format] : context_.stored_formats) {
      store.get_tree().get_context().record_stored_format(table_id, format);
    }
    std::vector<LostSpan> lost_spans;
    for (const auto& [table_id, snapshot] : versions_.get_tables()) {
      TableVersion version = *snapshot;
      CO_RETURN_IF_ERROR(co_await copy_table(table_id, version, store));
      for (const TokenSpan span : version.lost_spans) lost_spans.push_back({table_id, span});
    }
    co_return lost_spans;
  }

 private:
  // A corrupt block becomes a lost span of `version`, and the copy continues without it.
  Task<Result<>> copy_table(TableId table_id, TableVersion& version, Store& store) {
    context_.report_corruption = [&version](const SSTable& sstable, TokenSpan span) {
      version.remove_corrupt_span(sstable.get_descriptor().salt, span);
    };
    Result<> outcome;
    TokenSpan remaining_span;
    size_t lost_span_count = 0;
    do {
      lost_span_count = version.lost_spans.size();
      outcome = co_await copy_span(table_id, version, remaining_span, store);
    } while (!outcome && version.lost_spans.size() != lost_span_count);
    context_.report_corruption = [](const SSTable&, TokenSpan) {};
    co_return outcome;
  }

  // Advances the start of `span` with each batch.
  Task<Result<>> copy_span(TableId table_id, const TableVersion& version, TokenSpan& span,
                           Store& store) const {
    SpanExport span_export(store.get_tree(), version, span,
                           [&store](Token token) { return store.owns_token(token); });
    while (true) {
      if (is_resumed_) co_await merge_duplicates_if_space_is_low(store);
      CO_ASSIGN_OR_RETURN(std::optional<FileBatch> batch, co_await span_export.prepare_batch());
      if (!batch) co_return {};
      const Token last_token = batch->span.last;
      CO_RETURN_IF_ERROR(
          co_await store.import_batch(table_id, std::move(*batch), [] { return Result<>(); }));
      if (last_token != span.last) span.first = last_token + 1;
    }
  }

  const std::string store_directory_;
  const std::string directory_;
  SSTableContext context_{directory_, 0};
  VersionSet versions_{context_, directory_, /*is_retired=*/true};
  bool is_resumed_ = false;
};

// Returns the last sequence.
Task<Result<LogSequence>> replay_retired_log(
    std::string directory, LogSequence flushed_sequence,
    absl::FunctionRef<Task<>(const LogBatch&)> replay_batch, CommitLog::LossRecorder record_loss) {
  CommitLog log({.directory = get_log_directory(directory),
                 .alignment = StoreOptions().log_alignment,
                 .is_retired = true});
  CO_RETURN_IF_ERROR(co_await log.recover_records(flushed_sequence, replay_batch, record_loss));
  co_return log.get_accepted_sequence();
}

Task<Result<>> copy_record(const LogRecord& record, Store& store) {
  // The log shrinks with the memory of its core.
  if (get_log_record_size(record.mutation, record.origin) > store.get_max_record_size()) {
    co_await store.get_tree().wait_for_capacity();
    RunWriter writer(store.get_tree(), record.mutation.partition.size());
    writer.add_partition(record.mutation.key, record.mutation.partition);
    co_return co_await writer.commit_runs(std::nullopt);
  }
  const Result<LogSequence> sequence = store.submit_write(record.mutation, record.origin, nullptr);
  if (sequence) co_return {};
  co_return co_await store.apply_mutation(record.mutation, record.origin);
}

}  // namespace

Task<Result<RetiredLogBounds>> inspect_retired_store(std::string directory,
                                                     CommitLog::LossRecorder record_loss) {
  RetiredTables tables(directory);
  CO_ASSIGN_OR_RETURN(const Checkpoint checkpoint, co_await tables.open_tables());
  if (checkpoint.has_lost_data) CO_RETURN_IF_ERROR(co_await record_loss("its checkpoint says so"));
  size_t max_record_size = 0;
  const auto measure_batch = [&](const LogBatch& batch) -> Task<> {
    LogRecordCursor cursor(batch);
    for (LogRecord record; cursor.read_next(record);) {
      max_record_size =
          std::max(max_record_size, get_log_record_size(record.mutation, record.origin));
    }
    co_return;
  };
  CO_ASSIGN_OR_RETURN(const LogSequence last_sequence,
                      co_await replay_retired_log(directory, checkpoint.flushed_sequence,
                                                  measure_batch, record_loss));
  co_return RetiredLogBounds{checkpoint.flushed_sequence, last_sequence, max_record_size};
}

// Flushed records are not copied, because a tombstone that covered one may have been purged.
Task<Result<std::vector<LostSpan>>> import_retired_store(std::string directory, Store& store,
                                                         ImportOptions options) {
  RetiredTables tables(directory);
  CO_ASSIGN_OR_RETURN(const Checkpoint checkpoint, co_await tables.open_tables());
  CO_ASSIGN_OR_RETURN(std::vector<LostSpan> lost_spans,
                      co_await tables.copy_tables(store, options.is_resumed));
  Result<> outcome;
  const auto copy_batch = [&](const LogBatch& batch) -> Task<> {
    LogRecordCursor cursor(batch);
    for (LogRecord record; outcome && cursor.read_next(record);) {
      if (record.sequence > checkpoint.flushed_sequence &&
          store.owns_token(record.mutation.key.token)) {
        const ByteBuffer origin =
            options.convert_origin ? options.convert_origin(record) : ByteBuffer(record.origin);
        record.origin = origin;
        outcome = co_await copy_record(record, store);
      }
      co_await yield_if_needed();
    }
  };
  // inspect_retired_store() has recorded the losses.
  const auto ignore_loss = [](std::string /*reason*/) -> Task<Result<>> { co_return {}; };
  CO_RETURN_IF_ERROR(
      co_await replay_retired_log(directory, checkpoint.flushed_sequence, copy_batch, ignore_loss));
  CO_RETURN_IF_ERROR(outcome);
  co_await store.wait_for_accepted_writes();
  co_return lost_spans;
}

Task<Result<bool>> copy_flushed_records(std::string directory, LogSequence first_sequence,
                                        LogSequence flushed_sequence,
                                        absl::FunctionRef<bool(const LogRecord&)> should_copy,
                                        Store& store) {
  Result<> outcome;
  uint64_t record_count = 0;
  bool has_oversized_record = false;
  const auto copy_batch = [&](const LogBatch& batch) -> Task<> {
    LogRecordCursor cursor(batch);
    for (LogRecord record; outcome && cursor.read_next(record);) {
      co_await yield_if_needed();
      if (record.sequence < first_sequence || record.sequence > flushed_sequence) continue;
      ++record_count;
      if (!store.owns_token(record.mutation.key.token) || !should_copy(record)) continue;
      if (get_log_record_size(record.mutation, record.origin) > store.get_max_record_size()) {
        has_oversized_record = true;
      } else {
        outcome = co_await copy_record(record, store);
      }
    }
  };
  // The SSTables have the data of a missing record.
  const auto ignore_loss = [](std::string /*reason*/) -> Task<Result<>> { co_return {}; };
  CO_RETURN_IF_ERROR(
      co_await replay_retired_log(directory, first_sequence - 1, copy_batch, ignore_loss));
  CO_RETURN_IF_ERROR(outcome);
  co_await store.wait_for_accepted_writes();
  co_return !has_oversized_record && record_count == flushed_sequence + 1 - first_sequence;
}

}  // namespace widecore::storage
