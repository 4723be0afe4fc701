#include "storage/log/log_cursor.h"

namespace widecore::storage {

Task<Result<std::optional<LogBatch>>> LogCursor::read_next_batch() {
  while (const std::optional<SegmentLocation> location = log_.locate_record(next_sequence_)) {
    if (location->path.empty()) {
      skip_to(location->end_sequence);
      continue;
    }
    if (!reader_ || segment_.id != location->id ||
        segment_.first_sequence != location->first_sequence) {
      Result<File> file = co_await open_file(location->path, OpenMode::read_only);
      if (!file && file.error().code != ErrorCode::not_found)
        co_return std::unexpected(file.error());
      if (!file) {
        if (!has_moved(*location)) skip_to(location->end_sequence);
        continue;
      }
      segment_ = {location->id, std::move(*file), location->first_sequence};
      reader_.emplace(segment_, location->start_offset);
    }
    CO_ASSIGN_OR_RETURN(const std::optional<LogBatch> batch,
                        co_await reader_->read_next_batch(location->end_offset));
    if (has_moved(*location)) continue;
    if (!batch || batch->first_sequence >= location->end_sequence) {
      skip_to(location->end_sequence);
      reader_.reset();
    } else if (batch->get_end_sequence() > next_sequence_) {
      skip_to(batch->first_sequence);
      next_sequence_ = batch->get_end_sequence();
      co_return batch;
    }
    co_await yield_if_needed();
  }
  co_return std::nullopt;
}

bool LogCursor::has_moved(const SegmentLocation& location) const {
  return log_.locate_record(next_sequence_)->id != location.id;
}

void LogCursor::skip_to(LogSequence sequence) {
  if (sequence <= next_sequence_) return;
  missing_record_count_ += sequence - next_sequence_;
  next_sequence_ = sequence;
}

}  // namespace widecore::storage
