#include "storage/log/commit_log.h"

#include <algorithm>

#include "base/logging.h"
#include "runtime/cross_core.h"
#include "runtime/position_file.h"
#include "runtime/scheduling/backlog.h"
#include "runtime/scheduling/disk_budget.h"

namespace widecore::storage {
namespace {

// A cursor reads this much at a time, and usually starts in the last seconds of the log.
constexpr uint64_t kSeekPointSpacingBytes = 128_KiB;
constexpr size_t kMaxSeekPointCount = 1024;
constexpr size_t kMaxBatchCapacity = 256_KiB;
constexpr size_t kMaxUnusedBatchCount = 2;
// The free space that a node needs at its start, for its state files and their reserves.
constexpr size_t kStateFileBytes = 1_MiB;
// Appends need one spare segment, so on a full disk they can fill the other.
constexpr size_t kMinSpareSegmentCount = 2;
constexpr Duration kSegmentRetryDelay = 500ms;
// A flushed segment that stays retained for this long is part of a replica's backlog.
constexpr Duration kRepackDelay = 5s;
// During a backlog, segments are repacked in time to be recycled.
constexpr Duration kRepackInterval = 100ms;
constexpr Duration kErasurePollInterval = 100ms;
// A healthy replica confirms its cursor within seconds.
constexpr Duration kErasureTimeout = 1min;

// The last write of a process may have failed and still be readable. After a failed sync, a later
// successful one does not make it durable; writing the same bytes again does.
Task<Result<>> rewrite_synced(File& file, uint64_t start, uint64_t end) {
  start = align_down(start, file.get_alignment());
  // Only a truncated segment, whose loss is recorded, ends within a sector.
  end = std::min<uint64_t>(align_up(end, file.get_alignment()),
                           align_down(file.get_size(), file.get_alignment()));
  if (start >= end) co_return {};
  CO_ASSIGN_OR_RETURN(const AlignedBuffer sectors, co_await file.read_at(start, end - start));
  Result<> written = co_await file.write_synced_at(start, sectors.view());
  // Only a copy on write needs space, and a failed one would not have become readable.
  if (!written && written.error().code == ErrorCode::disk_full) co_return {};
  co_return written;
}

Task<Result<>> open_segment(LogSegment& segment) {
  CO_ASSIGN_OR_RETURN(segment.file, co_await open_file(segment.path, OpenMode::read_write));
  co_return {};
}

}  // namespace

CommitLog::CommitLog(CommitLogOptions options)
    : options_(std::move(options)),
      batch_capacity_(align_up(
          std::min({kMaxBatchCapacity, options_.segment_bytes / 4, options_.max_queued_bytes / 2}),
          options_.alignment)),
      sync_latency_(
          register_histogram("widecore_log_sync_seconds", "Duration of synced commit log writes.")),
      written_bytes_(register_counter("widecore_log_written_bytes_total",
                                      "Bytes written to the commit log, including padding.")),
      record_bytes_(register_counter("widecore_log_record_bytes_total",
                                     "Bytes of the records written to the commit log.")) {}

Task<Result<>> CommitLog::recover_records(LogSequence flushed_sequence,
                                          absl::FunctionRef<Task<>(const LogBatch&)> replay_batch,
                                          LossRecorder record_loss) {
  bool has_loss = false;
  const auto report_loss = [&](std::string reason) {
    has_loss = true;
    return record_loss(std::move(reason));
  };
  CO_RETURN_IF_ERROR(co_await create_directories(options_.directory));
  CO_RETURN_IF_ERROR(co_await remove_incomplete_log_segments(options_.directory));
  // A killed process may have left a rename or a write unsynced. What is replayed becomes visible,
  // and later records depend on it, so it must be durable first.
  CO_RETURN_IF_ERROR(co_await sync_directory(options_.directory));
  CO_ASSIGN_OR_RETURN(std::vector<LogSegment> segments,
                      co_await list_log_segments(options_.directory));
  if (segments.empty() && flushed_sequence != LogSequence()) {
    CO_RETURN_IF_ERROR(co_await report_loss("it has no segment"));
  }
  CO_RETURN_IF_ERROR(co_await check_segment_files(segments, report_loss));
  next_sequence_ = flushed_sequence + 1;
  File* last_batch_file = nullptr;
  uint64_t last_batch_start = 0;
  uint64_t last_batch_end = 0;
  LogSequence end_sequence;
  // The batch after the last valid one may have started any of these.
  std::vector<LogSegment*> reusable_segments;
  for (size_t index = 0; index < segments.size(); ++index) {
    LogSegment& segment = segments[index];
    const bool is_flushed =
        index + 1 < segments.size() && segments[index + 1].first_sequence <= flushed_sequence + 1;
    if (is_flushed || segment.first_sequence == LogSequence()) {
      reusable_segments.push_back(&segment);
      continue;
    }
    CO_RETURN_IF_ERROR(co_await open_segment(segment));
    CO_RETURN_IF_ERROR(co_await segment.file.sync_data());
    LogSegmentReader reader(segment);
    while (true) {
      CO_ASSIGN_OR_RETURN(const std::optional<LogBatch> batch, co_await reader.read_next_batch());
      if (!batch) break;
      last_batch_file = &segment.file;
      last_batch_end = reader.get_batch_end_offset();
      last_batch_start = reader.get_batch_start_offset();
      end_sequence = batch->get_end_sequence();
      if (batch->get_end_sequence() <= next_sequence_) continue;
      if (batch->first_sequence > next_sequence_) {
        CO_RETURN_IF_ERROR(co_await report_loss(fmt::format(
            "records {} to {} are missing", next_sequence_, batch->first_sequence - 1)));
      }
      co_await replay_batch(*batch);
      next_sequence_ = batch->get_end_sequence();
    }
    append_offset_ = align_up(reader.get_batch_end_offset(), options_.alignment);
  }
  if (last_batch_file != nullptr) {
    CO_RETURN_IF_ERROR(co_await rewrite_synced(*last_batch_file, last_batch_start, last_batch_end));
    CO_RETURN_IF_ERROR(
        co_await check_tail(segments.back(), append_offset_, end_sequence, report_loss));
  }
  for (LogSegment* segment : reusable_segments) {
    CO_RETURN_IF_ERROR(co_await open_segment(*segment));
    CO_RETURN_IF_ERROR(co_await check_tail(*segment, 0, end_sequence, report_loss));
    if (segment->first_sequence != LogSequence() &&
        std::cmp_greater(&segments.back() - segment, options_.max_recycled_segment_count)) {
      segment->file = {};
    }
  }
  if (options_.is_retired) co_return {};

  if (!co_await check_free_space(0)) CO_RETURN_IF_ERROR(co_await release_unused_space(segments));
  for (LogSegment& segment : segments) {
    if (has_loss && segment.file.is_open()) {
      const Result<> reformatted = co_await reformat_damaged_sectors(segment);
      if (!reformatted) log_warning("cannot reformat the log: {}", reformatted.error().message);
    }
    if (segment.first_sequence != LogSequence()) {
      append_segment(segments_, std::move(segment));
    } else if (segment.size_bytes == options_.segment_bytes) {
      spare_segments_.push_back(std::move(segment));
    } else {
      obsolete_segments_.push_back(std::move(segment));
    }
  }
  recovered_end_sequence_ = next_sequence_;
  durable_sequence_ = next_sequence_ - 1;
  set_flushed_sequence(std::max(flushed_sequence_, flushed_sequence));
  if (segments_.empty() && spare_segments_.empty()) co_await add_spare_segment();
  spawn(SchedulingClass::flush, maintain_spare_segments());
  spawn(SchedulingClass::flush, remove_obsolete_segments());
  spawn(SchedulingClass::catch_up, repack_retained_segments());
  co_return {};
}

// Fails unless `size_bytes` are available besides the space for the state files.
Task<Result<>> CommitLog::check_free_space(uint64_t size_bytes) const {
  size_bytes += std::min(kStateFileBytes, options_.segment_bytes);
  const Result<DiskSpace> space = co_await get_disk_space(options_.directory);
  // Some filesystems report no size.
  if (!space || space->total_bytes == 0 || space->available_bytes >= size_bytes) co_return {};
  co_return make_error(ErrorCode::disk_full, "{}: less than {} bytes are available",
                       options_.directory, size_bytes);
}

// A state file without a reserve, as in a directory of version 0.1.0, needs free space.
Task<Result<>> CommitLog::release_unused_space(std::span<LogSegment> segments) {
  has_released_space_ = true;
  for (LogSegment& segment : segments) {
    if (segment.first_sequence != LogSequence() && &segment != &segments.back()) continue;
    const uint64_t size_bytes = segment.first_sequence == LogSequence()
                                    ? kDiskAlignment
                                    : align_up(append_offset_, kDiskAlignment);
    if (size_bytes >= segment.size_bytes) continue;
    const Result<> truncated =
        co_await truncate_log_segment(options_.directory, segment, size_bytes);
    // A filesystem that copies on write may need space for that.
    if (!truncated && truncated.error().code != ErrorCode::disk_full) co_return truncated;
  }
  co_return {};
}

Task<Result<>> CommitLog::check_segment_files(std::span<const LogSegment> segments,
                                              LossRecorder record_loss) {
  CO_ASSIGN_OR_RETURN(const std::vector<std::string> paths,
                      co_await list_unmatched_log_markers(options_.directory, segments));
  for (const std::string& path : paths) {
    CO_RETURN_IF_ERROR(
        co_await record_loss(fmt::format("the segment of {} is missing or truncated", path)));
    CO_RETURN_IF_ERROR(co_await remove_file(path));
  }
  for (const LogSegment& segment : segments) {
    CO_RETURN_IF_ERROR(co_await create_log_marker(options_.directory, segment));
  }
  co_return co_await sync_directory(options_.directory);
}

// `offset` is one at which the batch after the last valid one may have been written.
Task<Result<>> CommitLog::check_tail(LogSegment& segment, uint64_t offset, LogSequence min_sequence,
                                     LossRecorder record_loss) {
  CO_ASSIGN_OR_RETURN(const bool is_damaged,
                      co_await check_batch_damage(segment, offset, min_sequence));
  if (!is_damaged) co_return {};
  CO_RETURN_IF_ERROR(co_await record_loss(
      fmt::format("the batch at offset {} of {} is damaged", offset, segment.path)));
  // A truncated segment must keep the size that its marker has.
  if (offset + options_.alignment > segment.size_bytes) co_return {};
  CO_RETURN_IF_ERROR(co_await erase_log_sectors(segment, offset, options_.alignment));
  co_return co_await segment.file.sync_data();
}

Result<LogSequence> CommitLog::append_record(const Mutation& mutation, Bytes origin,
                                             QueuedBatch::Completion completion) {
  if (spare_error_) [[unlikely]] {
    return std::unexpected(*spare_error_);
  }
  const size_t record_size = get_log_record_size(mutation, origin);
  if (!is_last_batch_open_ ||
      queue_.back().size + record_size > get_batch_size_limit(queue_.back().buffer.size())) {
    RETURN_IF_ERROR(start_batch(record_size));
  }
  QueuedBatch& batch = queue_.back();
  store_log_record(batch.buffer.data() + batch.size, mutation, origin);
  batch.size += record_size;
  batch.completions.push_back(completion);
  return next_sequence_++;
}

Result<> CommitLog::start_batch(size_t record_size) {
  const size_t capacity =
      std::max(batch_capacity_, get_padded_size(kLogBatchHeaderSize + record_size));
  if (!has_queue_space()) {
    return make_error(ErrorCode::overloaded, "commit log queue is full: {} bytes are waiting",
                      queued_bytes_);
  }
  if (capacity == batch_capacity_ && !unused_batches_.empty()) {
    queue_.push_back(std::move(unused_batches_.back()));
    unused_batches_.pop_back();
  } else {
    queue_.push_back({.buffer = AlignedBuffer(capacity)});
  }
  QueuedBatch& batch = queue_.back();
  batch.size = kLogBatchHeaderSize;
  batch.first_sequence = next_sequence_;
  batch.completions.clear();
  queued_bytes_ += capacity;
  is_last_batch_open_ = true;
  has_records_.set();
  return {};
}

Task<const QueuedBatch*> CommitLog::commit_batch() {
  commit_start_time_ = get_monotonic_time();
  QueuedBatch& batch = queue_.front();
  if (segments_.empty() || segments_.back().is_marked_for_erasure ||
      append_offset_ + get_padded_size(batch.size) > segments_.back().size_bytes) {
    co_await switch_segment(batch.first_sequence, batch.buffer.size());
  }
  if (queue_.size() == 1) is_last_batch_open_ = false;
  LogSegment& segment = segments_.back();
  const size_t padded_size = get_padded_size(batch.size);
  store_log_batch_header(batch.buffer.data(), segment.id, batch.get_records());
  AlignedBuffer large_buffer;
  if (padded_size > sector_buffer_.size()) large_buffer = AlignedBuffer(padded_size);
  char* const sectors = (large_buffer.size() != 0 ? large_buffer : sector_buffer_).data();
  encode_log_sectors({segment.id, append_offset_}, {batch.buffer.data(), batch.size},
                     {sectors, padded_size});

  const MonotonicTime start_time = get_monotonic_time();
  co_await write_batch(segment, {sectors, padded_size});
  sync_latency_.record_value(to_microseconds(get_monotonic_time() - start_time));
  written_bytes_.increment(padded_size);
  record_bytes_.increment(batch.size - kLogBatchHeaderSize);
  add_seek_point({batch.first_sequence, segment.id, append_offset_});
  append_offset_ += padded_size;
  segment.payload_bytes += batch.size - kLogBatchHeaderSize;
  durable_sequence_ = batch.get_records().get_end_sequence() - 1;
  record_store_position(StorePosition::log_sequence, durable_sequence_.get_value());
  commit_start_time_.reset();
  co_return &batch;
}

// Each attempt writes all sectors again, so its success does not rely on a failed sync. They hold
// no earlier batch. An overwrite needs space if a copy of the file shares its blocks.
Task<> CommitLog::write_batch(LogSegment& segment, Bytes sectors) {
  for (bool is_retry = false;; is_retry = true) {
    Result<> written = co_await segment.file.write_synced_at(append_offset_, sectors);
    if (written) {
      if (is_retry && !spare_segments_.empty()) spare_error_.reset();
      co_return;
    }
    refuse_records(std::move(written.error()));
    co_await sleep_for(kSegmentRetryDelay);
  }
}

void CommitLog::refuse_records(Error error) {
  if (!spare_error_) log_error("refusing writes: {}", error.message);
  spare_error_ = std::move(error);
  queue_progress_.notify_all();
}

// A backlog may have any number of segments, so only the newest stay open.
void CommitLog::append_segment(std::deque<LogSegment>& segments, LogSegment segment) const {
  segments.push_back(std::move(segment));
  const size_t max_open_count = options_.max_recycled_segment_count + 1;
  if (segments.size() > max_open_count) segments[segments.size() - max_open_count - 1].file = {};
}

void CommitLog::release_batch() {
  QueuedBatch& batch = queue_.front();
  queued_bytes_ -= batch.buffer.size();
  if (batch.buffer.size() == batch_capacity_ && unused_batches_.size() < kMaxUnusedBatchCount) {
    unused_batches_.push_back(std::move(batch));
  }
  queue_.pop_front();
  if (queue_.empty()) has_records_.reset();
  queue_progress_.notify_all();
}

// For a record that was accepted by a node with larger segments, or before this one's shrank.
Task<LogSegment> CommitLog::create_large_segment(size_t size_bytes) {
  while (true) {
    Result<LogSegment> segment = co_await create_log_segment(options_.directory, size_bytes);
    if (segment) {
      if (!spare_segments_.empty()) spare_error_.reset();
      co_return std::move(*segment);
    }
    refuse_records(std::move(segment.error()));
    co_await sleep_for(kSegmentRetryDelay);
  }
}

Task<> CommitLog::switch_segment(LogSequence first_sequence, size_t min_size_bytes) {
  if (min_size_bytes > options_.segment_bytes) {
    append_segment(segments_, co_await create_large_segment(min_size_bytes));
  } else {
    while (spare_segments_.empty()) co_await spares_changed_.wait();
    append_segment(segments_, std::move(spare_segments_.front()));
    spare_segments_.pop_front();
  }
  segments_.back().first_sequence = first_sequence;
  append_offset_ = 0;
  spares_changed_.notify_all();
}

void CommitLog::set_flushed_sequence(LogSequence sequence) {
  flushed_sequence_ = sequence;
  release_segments();
}

void CommitLog::set_retention(LogSequence first_retained_sequence) {
  first_retained_sequence_ = first_retained_sequence;
  release_segments();
}

Task<Result<>> CommitLog::begin_erasure() {
  // It is created first, so that a full disk does not leave the log without a spare segment.
  CO_ASSIGN_OR_RETURN(LogSegment new_segment,
                      co_await create_log_segment(options_.directory, options_.segment_bytes));
  std::ranges::move(std::exchange(spare_segments_, {}), std::back_inserter(obsolete_segments_));
  std::ranges::move(std::exchange(unremoved_segments_, {}), std::back_inserter(obsolete_segments_));
  for (std::deque<LogSegment>* segments : {&segments_, &obsolete_segments_}) {
    for (LogSegment& segment : *segments) {
      segment.is_marked_for_erasure = true;
      erased_paths_.insert(segment.path);
    }
  }
  retire_segment(std::move(new_segment));
  co_return {};
}

Task<Result<>> CommitLog::wait_for_erasure() {
  const MonotonicTime deadline = get_monotonic_time() + kErasureTimeout;
  const auto has_marked_segment = [](const std::deque<LogSegment>& segments) {
    return std::ranges::any_of(segments, &LogSegment::is_marked_for_erasure);
  };
  for (; has_marked_segment(segments_); co_await sleep_for(kErasurePollInterval)) {
    // Without further writes, no batch would end the last segment.
    if (segments_.size() == 1 && queue_.empty() &&
        next_sequence_ <= std::min(flushed_sequence_ + 1, first_retained_sequence_)) {
      LogSegment segment = std::move(segments_.front());
      segments_.clear();
      retire_segment(std::move(segment));
    } else if (get_monotonic_time() >= deadline) {
      co_return make_error(ErrorCode::timeout,
                           "the commit log is retained from record {} on, for a replica that has "
                           "not caught up",
                           first_retained_sequence_);
    }
  }
  while (has_marked_segment(obsolete_segments_)) co_await sleep_for(kErasurePollInterval);
  const MonotonicTime removal_deadline = get_monotonic_time() + kErasureTimeout;
  for (const std::string& path : std::exchange(erased_paths_, {})) {
    while (true) {
      const Result<File> file = co_await open_file(path, OpenMode::read_only);
      if (!file && file.error().code == ErrorCode::not_found) break;
      if (get_monotonic_time() >= removal_deadline) {
        co_return make_error(ErrorCode::io_error, "{} could not be removed", path);
      }
      co_await sleep_for(kErasurePollInterval);
    }
  }
  co_return co_await sync_directory(options_.directory);
}

std::optional<SegmentLocation> CommitLog::locate_record(LogSequence sequence) const {
  if (sequence > durable_sequence_) return std::nullopt;
  // Flushed records may have no segment at all, if the log's files were removed.
  if (segments_.empty()) return SegmentLocation{.end_sequence = durable_sequence_ + 1};
  auto next = std::ranges::upper_bound(segments_, sequence, {}, &LogSegment::first_sequence);
  if (next == segments_.begin()) ++next;
  const LogSegment& segment = *std::prev(next);
  const bool is_last = next == segments_.end();
  return SegmentLocation{.id = segment.id,
                         .path = segment.path,
                         .first_sequence = segment.first_sequence,
                         .end_sequence = is_last ? durable_sequence_ + 1 : next->first_sequence,
                         .end_offset = is_last ? append_offset_ : segment.size_bytes,
                         .start_offset = find_start_offset(segment, sequence)};
}

void CommitLog::add_seek_point(const SeekPoint& point) {
  if (!seek_points_.empty() && seek_points_.back().segment_id == point.segment_id &&
      point.offset - seek_points_.back().offset < kSeekPointSpacingBytes) {
    return;
  }
  if (seek_points_.size() == kMaxSeekPointCount) seek_points_.pop_front();
  seek_points_.push_back(point);
}

uint64_t CommitLog::find_start_offset(const LogSegment& segment, LogSequence sequence) const {
  const auto next = std::ranges::upper_bound(seek_points_, sequence, {}, &SeekPoint::sequence);
  if (next == seek_points_.begin()) return 0;
  const SeekPoint& point = *std::prev(next);
  // A repacked segment has a new id, and a recycled one has later sequences.
  return point.segment_id == segment.id && point.sequence >= segment.first_sequence ? point.offset
                                                                                    : 0;
}

void CommitLog::release_segments() {
  const LogSequence first_needed = std::min(flushed_sequence_ + 1, first_retained_sequence_);
  while (segments_.size() > 1 && segments_[1].first_sequence <= first_needed) {
    LogSegment segment = std::move(segments_.front());
    segments_.pop_front();
    retire_segment(std::move(segment));
  }
}

void CommitLog::retire_segment(LogSegment segment) {
  // Repacked segments are the oldest ones, and do not count.
  const size_t limit = options_.max_recycled_segment_count;
  const size_t allowed_count = limit - std::min(limit, spare_segments_.size() + 1);
  const bool is_surplus =
      !spare_segments_.empty() && segments_.size() > allowed_count &&
      segments_[segments_.size() - allowed_count - 1].size_bytes == options_.segment_bytes;
  if (is_surplus || segment.is_marked_for_erasure || !segment.file.is_open() ||
      segment.size_bytes != options_.segment_bytes) {
    append_segment(obsolete_segments_, std::move(segment));
  } else {
    segment.payload_bytes = 0;
    spare_segments_.push_back(std::move(segment));
    spare_error_.reset();
  }
  spares_changed_.notify_all();
}

void CommitLog::remove_surplus_segments() {
  if (spare_segments_.size() <= kMinSpareSegmentCount) return;
  for (; spare_segments_.size() > kMinSpareSegmentCount; spare_segments_.pop_back()) {
    append_segment(obsolete_segments_, std::move(spare_segments_.back()));
  }
  spares_changed_.notify_all();
}

size_t CommitLog::count_segments_after(LogSequence sequence) const {
  const auto first_later =
      std::ranges::upper_bound(segments_, sequence + 1, {}, &LogSegment::first_sequence);
  return (segments_.end() - first_later) + (first_later != segments_.begin());
}

uint64_t CommitLog::get_bytes_from(LogSequence sequence) const {
  uint64_t bytes = 0;
  const size_t segment_count = count_segments_after(std::max(sequence, LogSequence(1)) - 1);
  for (size_t index = segments_.size() - segment_count; index < segments_.size(); ++index) {
    bytes += segments_[index].size_bytes;
  }
  return bytes;
}

uint64_t CommitLog::get_disk_bytes() const {
  uint64_t bytes = get_bytes_from(LogSequence()) + spare_segments_.size() * options_.segment_bytes;
  for (const LogSegment& segment : obsolete_segments_) bytes += segment.size_bytes;
  return bytes;
}

Task<Result<LogSegment>> CommitLog::create_spare_segment() {
  // All cores may create a segment at once, and must not take the released space back.
  if (has_released_space_) {
    CO_RETURN_IF_ERROR(co_await check_free_space(get_core_count() * options_.segment_bytes));
    has_released_space_ = false;
  }
  co_return co_await create_log_segment(options_.directory, options_.segment_bytes);
}

Task<> CommitLog::add_spare_segment() {
  Result<LogSegment> segment = co_await create_spare_segment();
  if (segment) {
    spare_segments_.push_back(std::move(*segment));
    spare_error_.reset();
    spares_changed_.notify_all();
  } else if (spare_segments_.empty()) {
    refuse_records(std::move(segment.error()));
  }
}

// Returns false if the newest obsolete segment cannot be recycled.
Task<bool> CommitLog::recycle_obsolete_segment() {
  if (obsolete_segments_.empty()) co_return false;
  auto entry = std::prev(obsolete_segments_.end());
  if (entry->is_marked_for_erasure || entry->size_bytes != options_.segment_bytes) co_return false;
  if (!entry->file.is_open()) {
    // Recovery does not reformat the damaged sectors of the segments that it closes.
    if (entry->first_sequence < recovered_end_sequence_) co_return false;
    const std::string path = entry->path;
    Result<File> file = co_await open_file(path, OpenMode::read_write);
    entry = std::ranges::find(obsolete_segments_, path, &LogSegment::path);
    if (!file || entry == obsolete_segments_.end() || entry->is_marked_for_erasure) co_return false;
    entry->file = std::move(*file);
  }
  LogSegment segment = std::move(*entry);
  obsolete_segments_.erase(entry);
  retire_segment(std::move(segment));
  co_return true;
}

Task<> CommitLog::maintain_spare_segments() {
  while (true) {
    while (!spare_segments_.empty()) co_await spares_changed_.wait();
    if (co_await recycle_obsolete_segment()) continue;
    {
      // Writes stop if the active segment fills first.
      const BacklogReporter backlog_reporter(SchedulingClass::flush, 1);
      co_await add_spare_segment();
    }
    if (spare_error_) co_await sleep_for(kSegmentRetryDelay);
  }
}

// A replay releases gigabytes. A filesystem may discard freed blocks at once, which delays the
// other requests of the disk, so they are freed slowly unless space is short.
Task<> CommitLog::remove_obsolete_segments() {
  while (true) {
    // Recovery reports a log without any segment as lost.
    while (obsolete_segments_.empty() ||
           obsolete_segments_.size() + segments_.size() + spare_segments_.size() == 1) {
      co_await spares_changed_.wait();
    }
    LogSegment segment = std::move(obsolete_segments_.front());
    obsolete_segments_.pop_front();
    const uint64_t size_bytes = segment.size_bytes;
    const Result<> removed = co_await remove_log_segment(options_.directory, segment);
    segment.file = {};
    if (!removed && removed.error().code != ErrorCode::not_found) {
      log_warning("cannot remove a log segment: {}", removed.error().message);
      unremoved_segments_.push_back(std::move(segment));
    }
    if (obsolete_segments_.empty()) continue;
    const Result<DiskSpace> space = co_await get_disk_space(options_.directory);
    if (space && space->available_bytes / get_core_count() >
                     obsolete_segments_.size() * options_.segment_bytes) {
      co_await wait_for_discard_budget(size_bytes);
    }
  }
}

// At a low write rate most of a segment is sync padding.
Task<> CommitLog::repack_retained_segments() {
  LogSequence next_sequence;  // The segments that start below it need no repacking.
  LogSequence backlog_end;    // The records below it were flushed at least kRepackDelay ago.
  const auto has_segment_below = [this](LogSequence sequence) {
    return segments_.size() > 1 && segments_[1].first_sequence <= sequence;
  };
  while (true) {
    if (!has_segment_below(backlog_end)) {
      backlog_end = flushed_sequence_ + 1;
      co_await sleep_for(kRepackDelay);
      continue;
    }
    const LogSequence end_sequence = flushed_sequence_ + 1;
    co_await sleep_for(kRepackInterval);
    while (true) {
      const size_t index =
          std::ranges::lower_bound(segments_, next_sequence, {}, &LogSegment::first_sequence) -
          segments_.begin();
      if (index + 1 >= segments_.size() || segments_[index + 1].first_sequence > end_sequence)
        break;
      const LogSegment& segment = segments_[index];
      const LogSequence first_sequence = segment.first_sequence;
      const uint64_t size = segment.size_bytes;
      if (size == options_.segment_bytes && segment.payload_bytes < size / 2) {
        if (const Result<> repacked = co_await repack_segment(index); !repacked) {
          log_debug("cannot repack a log segment: {}", repacked.error().message);
          co_await sleep_for(kRepackDelay);
          break;
        }
      }
      next_sequence = first_sequence + 1;
    }
  }
}

// After a crash both files may exist. They hold the same flushed records, so either will do.
Task<Result<>> CommitLog::repack_segment(size_t index) {
  const LogSequence end_sequence = segments_[index + 1].first_sequence;
  // Opened separately, because the segment may be released meanwhile.
  LogSegment source{.id = segments_[index].id, .first_sequence = segments_[index].first_sequence};
  CO_ASSIGN_OR_RETURN(source.file, co_await open_file(segments_[index].path, OpenMode::read_only));
  CO_ASSIGN_OR_RETURN(LogSegment repacked,
                      co_await repack_log_segment(options_.directory, source, end_sequence));
  repacked.file = {};
  const auto original = std::ranges::find(segments_, source.id, &LogSegment::id);
  if (original != segments_.end() && original->first_sequence == source.first_sequence) {
    repacked.is_marked_for_erasure = original->is_marked_for_erasure;
    if (repacked.is_marked_for_erasure) erased_paths_.insert(repacked.path);
    std::swap(*original, repacked);
  }
  retire_segment(std::move(repacked));
  co_return {};
}

}  // namespace widecore::storage
