#include "storage/lsm/table_scanner.h"

#include <algorithm>

#include "runtime/synchronization.h"

namespace widecore::storage {
namespace {

constexpr size_t kMinReadSize = 16_KiB;
// With the partial sectors at both ends, the buffer is no larger than a chunk.
constexpr size_t kMaxReadSize = kChunkSize - 2 * kDiskAlignment;
// For the largest run. With one request at a time, a busy disk would starve compaction.
constexpr size_t kMaxReadAheadCount = 4;

bool is_after(const RunCursor* left, const RunCursor* right) {
  const Record& left_record = left->get_record();
  const Record& right_record = right->get_record();
  return std::tie(left_record.token, left_record.key) >
         std::tie(right_record.token, right_record.key);
}

}  // namespace

struct RunCursor::ReadAhead {
  static DetachedTask load_extent(std::shared_ptr<ReadAhead> read) {
    read->result = co_await read->extent.load_from_disk();
    read->is_done.set();
  }

  std::shared_ptr<SSTable> sstable;
  Extent extent;
  Result<> result;
  Event is_done;
};

RunCursor::RunCursor(const Run& run, TokenSpan span, size_t first_read_size,
                     size_t max_read_ahead_count)
    : files_(run.get_files_from(span.first)),
      span_(span),
      read_size_(std::clamp(first_read_size, kMinReadSize, kMaxReadSize)),
      max_read_ahead_count_(max_read_ahead_count) {
  enter_first_file();
}

void RunCursor::enter_first_file() {
  if (is_at_end()) return;
  file_span_ = files_.front().span.intersect_with(span_);
  if (file_span_.is_empty()) {
    files_ = {};
  } else {
    unread_blocks_ = files_.front().sstable->get_index().find_blocks(file_span_);
  }
}

Result<bool> RunCursor::try_advance() {
  while (!is_at_end()) {
    const SSTable& sstable = *files_.front().sstable;
    if (!unread_records_.empty()) {
      record_ = consume_record(unread_records_);
      if (!file_span_.contains_token(record_.token)) continue;
      large_partition_ = nullptr;
      if (record_.is_large) {
        large_partition_ = sstable.get_index().find_large_partition(record_.token, record_.key);
        unread_blocks_.first = large_partition_->row_blocks.end;
      }
      break;
    }
    if (unread_blocks_.first >= unread_blocks_.end) {
      files_ = files_.subspan(1);
      enter_first_file();
    } else if (extent_.contains_block(sstable, unread_blocks_.first)) {
      ASSIGN_OR_RETURN(unread_records_, extent_.get_payload(unread_blocks_.first++));
    } else {
      return false;
    }
  }
  return true;
}

Task<Result<>> RunCursor::load_next_extent() {
  const SSTable& sstable = *files_.front().sstable;
  const auto useful = std::ranges::find_if(read_aheads_, [&](const auto& read) {
    return read->extent.contains_block(sstable, unread_blocks_.first);
  });
  read_aheads_.erase(read_aheads_.begin(), useful);
  // The read-ahead grows by one extent each time that it is used.
  const size_t read_ahead_count = std::min(read_aheads_.size() + 1, max_read_ahead_count_);
  if (!read_aheads_.empty()) {
    const std::shared_ptr<ReadAhead> read = std::move(read_aheads_.front());
    read_aheads_.erase(read_aheads_.begin());
    co_await read->is_done.wait();
    CO_RETURN_IF_ERROR(read->result);
    extent_ = std::move(read->extent);
  } else {
    extent_ = Extent(sstable, sstable.get_index().limit_size(unread_blocks_, read_size_));
    co_await yield_if_needed();
    if (extent_.try_load_from_memory()) co_return {};
    CO_RETURN_IF_ERROR(co_await extent_.load_from_disk());
  }
  while (read_size_ == kMaxReadSize && read_aheads_.size() < read_ahead_count && start_read_ahead())
    continue;
  read_size_ = std::min(read_size_ * 2, kMaxReadSize);
  co_return {};
}

bool RunCursor::start_read_ahead() {
  const std::shared_ptr<SSTable>& sstable = files_.front().sstable;
  const SSTableIndex& index = sstable->get_index();
  const Extent& previous = read_aheads_.empty() ? extent_ : read_aheads_.back()->extent;
  const BlockSpan remaining{previous.get_blocks().end, unread_blocks_.end};
  // The PartitionReader reads the remaining row blocks of a large partition itself.
  if (remaining.first >= remaining.end || index.has_flag(remaining.first, kIsRowBlock))
    return false;
  const auto& read = read_aheads_.emplace_back(std::make_shared<ReadAhead>());
  read->sstable = sstable;
  read->extent = Extent(*sstable, index.limit_size(remaining, read_size_));
  ReadAhead::load_extent(read);
  return true;
}

TableScanner::TableScanner(TableSnapshot snapshot, TokenSpan span, Slice slice,
                           LostSpanPolicy policy, uint64_t expected_size)
    : snapshot_(std::move(snapshot)), span_(span), slice_(slice), policy_(policy) {
  const double scanned_fraction = expected_size / (snapshot_->get_size() + 1.0);
  cursors_.reserve(snapshot_->runs.size());
  for (const auto& run : snapshot_->runs) {
    const auto first_read_size = static_cast<size_t>(run->size_bytes * scanned_fraction / 2);
    consumed_.push_back(&cursors_.emplace_back(*run, span, first_read_size,
                                               cursors_.empty() ? kMaxReadAheadCount : 1));
  }
}

Task<Result<bool>> TableScanner::advance_partition() {
  while (!consumed_.empty()) {
    std::vector<Task<Result<>>> loads;
    for (RunCursor* cursor : consumed_) {
      CO_ASSIGN_OR_RETURN(const bool has_advanced, cursor->try_advance());
      if (!has_advanced) {
        consumed_[loads.size()] = cursor;
        loads.push_back(cursor->load_next_extent());
      } else if (!cursor->is_at_end()) {
        heap_.push_back(cursor);
        std::ranges::push_heap(heap_, is_after);
      }
    }
    consumed_.resize(loads.size());
    if (!loads.empty()) CO_RETURN_IF_ERROR(co_await when_all_succeed(std::move(loads)));
  }
  if (policy_ == LostSpanPolicy::fail) {
    const Token reached = heap_.empty() ? span_.last : heap_.front()->get_record().token;
    CO_RETURN_IF_ERROR(snapshot_->check_span_is_intact({span_.first, reached}));
  }
  if (heap_.empty()) co_return false;
  select_next_partition();
  co_return true;
}

void TableScanner::select_next_partition() {
  const RunCursor* first = heap_.front();
  key_ = {first->get_extent().get_sstable()->get_index().table_id, first->get_record().token,
          first->get_record().key};
  reader_.reset_partition(slice_);
  do {
    std::ranges::pop_heap(heap_, is_after);
    RunCursor* cursor = consumed_.emplace_back(heap_.back());
    heap_.pop_back();
    reader_.add_source({.sstable = cursor->get_extent().get_sstable(),
                        .record_partition = cursor->get_record().partition,
                        .large = cursor->get_large_partition(),
                        .scanned_extent = &cursor->get_extent()});
  } while (!heap_.empty() && !is_after(heap_.front(), first));
  reader_.merge_source_headers();
}

}  // namespace widecore::storage
