#include "storage/table_archive.h"

#include "base/logging.h"
#include "model/partition_writer.h"
#include "runtime/timer.h"
#include "storage/lsm/lsm_tree.h"
#include "storage/lsm/table_scanner.h"
#include "storage/store.h"

namespace widecore::storage {
namespace {

constexpr Duration kReadAheadPollInterval = 1ms;

std::string get_link_path(std::string_view path_prefix, const SSTableDescriptor& descriptor) {
  return fmt::format("{}{:08}.sst", path_prefix, descriptor.file_number);
}

uint64_t get_used_size(const SSTableDescriptor& descriptor) {
  return descriptor.index_offset + descriptor.index_size;
}

// The rest of a recycled file has rows of its earlier uses, also of other tables.
Task<Result<>> link_sstable(const SSTable& sstable, std::string path) {
  CO_RETURN_IF_ERROR(co_await link_file(sstable.get_path(), path));
  CO_ASSIGN_OR_RETURN(File file, co_await open_file(path, OpenMode::read_write));
  const uint64_t size = align_up(get_used_size(sstable.get_descriptor()), kDiskAlignment);
  if (file.get_size() <= size) co_return {};
  co_return co_await file.truncate_to(size);
}

// Reads a token window at a time, so that only one index of each run is in memory.
class ArchiveReader {
 public:
  ArchiveReader(const ManifestTable& table, std::string path_prefix, ArchiveConsumer consumer)
      : table_(table), path_prefix_(std::move(path_prefix)), consume_partition_(consumer) {
    context_.report_corruption = [this](const SSTable& /*sstable*/, TokenSpan span) {
      if (!corrupt_span_ || span.first < corrupt_span_->first) corrupt_span_ = span;
    };
  }

  Task<Result<bool>> read_all_windows() {
    Result<> result;
    for (Token first = kMinToken; result;) {
      const Result<Token> last = co_await read_window(first);
      if (!last) result = std::unexpected(last.error());
      if (last == kMaxToken) break;
      if (last) first = *last + 1;
    }
    open_files_.clear();
    // A scanner's read-ahead may outlive it, and must not outlive `context_`.
    while (!std::ranges::all_of(opened_files_, &std::weak_ptr<SSTable>::expired)) {
      co_await sleep_for(kReadAheadPollInterval);
    }
    CO_RETURN_IF_ERROR(result);
    co_return is_intact_;
  }

 private:
  // Returns the last token that was read or skipped.
  Task<Result<Token>> read_window(Token first) {
    TokenSpan window{first, kMaxToken};
    auto version = std::make_shared<TableVersion>();
    const auto previous_files = std::exchange(open_files_, {});
    for (const ManifestRun& stored_run : table_.runs) {
      const auto file = std::ranges::lower_bound(
          stored_run.files, first, {}, [](const ManifestFile& stored) { return stored.span.last; });
      if (file == stored_run.files.end()) continue;
      if (file->span.first > first) {
        window.last = std::min(window.last, file->span.first - 1);
        continue;
      }
      window.last = std::min(window.last, file->span.last);
      const uint64_t number = file->descriptor.file_number;
      if (const auto previous = previous_files.find(number); previous != previous_files.end()) {
        open_files_.insert(*previous);
      } else if (!open_files_.contains(number)) {
        auto sstable = co_await SSTable::open_at_path(
            context_, file->descriptor, get_link_path(path_prefix_, file->descriptor));
        if (!sstable) co_return skip_corrupt_span(sstable.error(), file->span);
        opened_files_.push_back(open_files_[number] = *sstable);
      }
      Run run{.id = stored_run.id};
      run.add_file({open_files_[number], file->span});
      version->store_run(std::move(run));
    }
    co_return co_await read_intact_tokens(std::move(version), window);
  }

  // The other runs' rows in a corrupt span are skipped too, since their tombstones may be lost.
  Task<Result<Token>> read_intact_tokens(TableSnapshot version, TokenSpan window) {
    corrupt_span_.reset();
    const Result<> result = co_await read_partitions(version, window);
    if (result) co_return window.last;
    if (!corrupt_span_) co_return std::unexpected(result.error());
    const TokenSpan corrupt = *corrupt_span_;
    if (corrupt.first <= window.first) {
      co_return skip_corrupt_span(
          result.error(), {window.first, std::clamp(corrupt.last, window.first, window.last)});
    }
    if (corrupt.first > window.last) co_return std::unexpected(result.error());
    co_return co_await read_intact_tokens(std::move(version), {window.first, corrupt.first - 1});
  }

  Result<Token> skip_corrupt_span(const Error& error, TokenSpan span) {
    if (error.code != ErrorCode::corruption) return std::unexpected(error);
    log_error("tokens {} to {} are not restored: {}", span.first, span.last, error.message);
    is_intact_ = false;
    return span.last;
  }

  Task<Result<>> read_partitions(TableSnapshot version, TokenSpan window) {
    for (TableScanner scanner(std::move(version), window);;) {
      CO_ASSIGN_OR_RETURN(const bool has_partition, co_await scanner.advance_partition());
      if (!has_partition) co_return {};
      CO_RETURN_IF_ERROR(co_await read_partition(scanner.get_key(), scanner.get_reader()));
    }
  }

  // The boundary of a block can be the key of a deleted row. So a part never ends there inside a
  // deleted range, but before the next row.
  Task<Result<>> read_partition(PartitionKey key, PartitionReader& reader) {
    ByteBuffer part;
    EntryWriter writer(part);
    ByteBuffer part_start(kMinPosition);
    const auto finish_part = [&](Bytes end) -> Task<Result<>> {
      writer.finish();
      CO_RETURN_IF_ERROR(co_await consume_partition_(key, part, {part_start, end}));
      part_start = ByteBuffer(end);
      part.clear();
      append_header(part, {.tombstone = reader.get_header().tombstone});
      co_return {};
    };
    bool is_range_open = false;
    for (ByteBuffer boundary(kMinPosition); boundary.view() != kMaxPosition;) {
      CO_ASSIGN_OR_RETURN(const MergedBlock block, co_await reader.read_block({.start = boundary}));
      if (part.empty()) append_header(part, reader.get_header());
      boundary = ByteBuffer(block.range.end);
      bool ends_with_marker = false;
      for (EntryCursor entry(block.entries); entry.is_valid(); entry.advance()) {
        const Tombstone tombstone = entry.get_range_tombstone();
        ends_with_marker = !entry.is_row() && entry.get_position() == boundary.view();
        if (!entry.is_row()) {
          writer.append_marker(entry.get_position(), tombstone);
          continue;
        }
        if (std::exchange(is_range_open, false)) {
          const Bytes end = get_row_prefix(entry.get_position());
          writer.append_marker(end, tombstone);
          CO_RETURN_IF_ERROR(co_await finish_part(end));
          writer.append_marker(end, {});
        }
        writer.append_encoded_rows(entry.get_bytes(), tombstone);
      }
      is_range_open = ends_with_marker && boundary.view() != kMaxPosition;
      if (!is_range_open) CO_RETURN_IF_ERROR(co_await finish_part(boundary));
      co_await yield_if_needed();
    }
    co_return {};
  }

  const ManifestTable& table_;
  const std::string path_prefix_;
  const ArchiveConsumer consume_partition_;
  SSTableContext context_{"", 0};
  std::map<uint64_t, std::shared_ptr<SSTable>> open_files_;
  std::vector<std::weak_ptr<SSTable>> opened_files_;
  std::optional<TokenSpan> corrupt_span_;
  bool is_intact_ = true;
};

}  // namespace

Task<Result<ManifestTable>> create_table_archive(Store& store, TableId table_id,
                                                 std::string path_prefix) {
  co_await store.wait_for_accepted_writes();
  if (store.has_unflushed_data(table_id)) CO_RETURN_IF_ERROR(co_await store.flush_memtables());
  const TableSnapshot version = store.get_tree().get_snapshot(table_id);
  std::set<uint64_t> linked_numbers;
  for (const auto& run : version->runs) {
    for (const RunFile& file : run->files) {
      const SSTableDescriptor& descriptor = file.sstable->get_descriptor();
      if (!linked_numbers.insert(descriptor.file_number).second) continue;
      CO_RETURN_IF_ERROR(
          co_await link_sstable(*file.sstable, get_link_path(path_prefix, descriptor)));
    }
  }
  co_return describe_table(table_id, *version);
}

uint64_t get_archive_bytes(const ManifestTable& table) {
  uint64_t byte_count = 0;
  std::set<uint64_t> counted_numbers;  // A file has an entry for each of its spans.
  for (const ManifestRun& run : table.runs) {
    for (const ManifestFile& stored : run.files) {
      if (!counted_numbers.insert(stored.descriptor.file_number).second) continue;
      byte_count += get_used_size(stored.descriptor);
    }
  }
  return byte_count;
}

Task<Result<>> check_archive_files(const ManifestTable& table, std::string path_prefix) {
  for (const ManifestRun& run : table.runs) {
    for (const ManifestFile& stored : run.files) {
      CO_ASSIGN_OR_RETURN(
          const File file,
          co_await open_file(get_link_path(path_prefix, stored.descriptor), OpenMode::read_only));
      if (file.get_size() >= get_used_size(stored.descriptor)) continue;
      co_return make_error(ErrorCode::corruption, "{} has {} bytes, expected at least {}",
                           file.get_path(), file.get_size(), get_used_size(stored.descriptor));
    }
  }
  co_return {};
}

Task<Result<bool>> read_table_archive(const ManifestTable& table, std::string path_prefix,
                                      ArchiveConsumer consume_partition) {
  ArchiveReader reader(table, std::move(path_prefix), consume_partition);
  co_return co_await reader.read_all_windows();
}

}  // namespace widecore::storage
