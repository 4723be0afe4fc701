#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <memory>
#include <set>

#include "runtime/metrics.h"
#include "runtime/synchronization.h"
#include "storage/log/log_segment.h"

namespace widecore::storage {

struct CommitLogOptions {
  std::string directory;
  size_t segment_bytes = 0;
  size_t alignment = 0;
  // The buffers of records that are not committed yet. One large record may exceed it.
  size_t max_queued_bytes = 0;
  // Released segments are deleted, instead of recycled, while the log has more than this.
  size_t max_recycled_segment_count = 0;
  // The first value of set_retention().
  LogSequence first_retained_sequence;
  // The log is only recovered, and may be destroyed afterwards. The sizes above are then unused.
  bool is_retired = false;
};

// The durable part of a segment.
struct SegmentLocation {
  uint64_t id = 0;
  std::string path;  // Empty if the log has no segment.
  LogSequence first_sequence;
  LogSequence end_sequence;
  uint64_t end_offset = 0;
  // Of a batch that does not follow the located record.
  uint64_t start_offset = 0;
};

// Records that go to disk in one write.
struct QueuedBatch {
  struct Completion {
    WriteListener* listener;
    uint64_t tag;
  };

  AlignedBuffer buffer;
  size_t size = 0;  // Includes the header.
  LogSequence first_sequence;
  std::vector<Completion> completions;  // One for each record.

  LogBatch get_records() const {
    return {first_sequence, static_cast<uint32_t>(completions.size()),
            buffer.view().substr(kLogBatchHeaderSize, size - kLogBatchHeaderSize)};
  }
};

// An append-only log of mutations in pre-written, recycled segments. One write is in flight at a
// time, and the records that arrive meanwhile form the next one.
// Ownership: the constructing core, until the process ends.
class CommitLog {
 public:
  using LossRecorder = absl::FunctionRef<Task<Result<>>(std::string reason)>;

  explicit CommitLog(CommitLogOptions options);

  // Passes each batch with a record above `flushed_sequence` to `replay_batch`, in order, and
  // prepares for appending. A torn tail is discarded. If synced records may be missing,
  // `record_loss` is called, and must record that durably, because the evidence is then erased.
  // Call it once, first. Errors: io_error, unsupported_version, and those of `record_loss`.
  Task<Result<>> recover_records(LogSequence flushed_sequence,
                                 absl::FunctionRef<Task<>(const LogBatch&)> replay_batch,
                                 LossRecorder record_loss);

  // Queues a record. Errors: overloaded, the error of a write that is being repeated, and that of
  // segment creation while there is no spare segment.
  Result<LogSequence> append_record(const Mutation& mutation, Bytes origin,
                                    QueuedBatch::Completion completion);
  // If true, no record is refused as `overloaded`. That does not depend on its size, so that small
  // records cannot starve a large one.
  bool has_queue_space() const {
    return queue_.empty() || queued_bytes_ + batch_capacity_ <= options_.max_queued_bytes;
  }
  // The largest get_log_record_size() that fits a pre-written segment.
  size_t get_max_record_size() const {
    return get_batch_size_limit(options_.segment_bytes) - kLogBatchHeaderSize;
  }
  const std::optional<Error>& get_spare_error() const { return spare_error_; }
  LogSequence get_accepted_sequence() const { return next_sequence_ - 1; }
  // Notified when the queue becomes shorter, or the log starts to refuse records.
  ConditionVariable& get_queue_progress() { return queue_progress_; }

  // One task calls these three in a loop. commit_batch() returns the oldest batch when it is
  // durable. It repeats a failed write, and further records are refused meanwhile.
  ConditionVariable::Awaiter wait_for_records() { return has_records_.wait(); }
  bool has_full_batch() const { return queue_.size() > 1; }
  Task<const QueuedBatch*> commit_batch();
  void release_batch();

  // A segment is reused once all its records are flushed and below `first_retained_sequence`.
  void set_flushed_sequence(LogSequence sequence);
  void set_retention(LogSequence first_retained_sequence);
  // Starts to delete the spare segments that appends do not need soon.
  void remove_surplus_segments();
  // Makes all present segments be deleted once they are released, and later batches go to new ones.
  // Errors: disk_full, io_error.
  Task<Result<>> begin_erasure();
  // Waits until those segments are deleted. Their records must be flushed.
  // Errors: timeout: they are retained. io_error.
  Task<Result<>> wait_for_erasure();
  // Returns the segment that holds `sequence`, or the oldest one if that was released. Returns
  // nothing if `sequence` is not durable yet.
  std::optional<SegmentLocation> locate_record(LogSequence sequence) const;
  // Counts the segments that hold records above `sequence`.
  size_t count_segments_after(LogSequence sequence) const;
  // The size of the segments that hold the records from `sequence` on.
  uint64_t get_bytes_from(LogSequence sequence) const;
  uint64_t get_disk_bytes() const;
  uint64_t get_sync_count() const { return sync_latency_.get_count(); }
  // How long the present call of commit_batch() has lasted, or 0.
  Duration get_commit_duration() const {
    return commit_start_time_ ? get_monotonic_time() - *commit_start_time_ : Duration();
  }
  // Whether appends are refused because no segment can be created or written.
  bool has_spare_error() const { return spare_error_.has_value(); }

 private:
  // The position of a batch that this process has written.
  struct SeekPoint {
    LogSequence sequence;
    uint64_t segment_id = 0;
    uint64_t offset = 0;
  };

  static size_t get_batch_size_limit(size_t disk_bytes) {
    return disk_bytes / kLogSectorSize * kLogSectorContentSize;
  }
  size_t get_padded_size(size_t batch_size) const {
    return align_up(get_log_sectors_size(batch_size), options_.alignment);
  }
  Task<Result<>> check_free_space(uint64_t size_bytes) const;
  Task<Result<>> release_unused_space(std::span<LogSegment> segments);
  Task<Result<>> check_segment_files(std::span<const LogSegment> segments,
                                     LossRecorder record_loss);
  Task<Result<>> check_tail(LogSegment& segment, uint64_t offset, LogSequence min_sequence,
                            LossRecorder record_loss);
  Task<> write_batch(LogSegment& segment, Bytes sectors);
  void refuse_records(Error error);
  void append_segment(std::deque<LogSegment>& segments, LogSegment segment) const;
  Result<> start_batch(size_t record_size);
  void add_seek_point(const SeekPoint& point);
  uint64_t find_start_offset(const LogSegment& segment, LogSequence sequence) const;
  void release_segments();
  void retire_segment(LogSegment segment);
  Task<> switch_segment(LogSequence first_sequence, size_t min_size_bytes);
  Task<LogSegment> create_large_segment(size_t size_bytes);
  Task<Result<LogSegment>> create_spare_segment();
  Task<> add_spare_segment();
  Task<bool> recycle_obsolete_segment();
  Task<> maintain_spare_segments();
  Task<> remove_obsolete_segments();
  Task<> repack_retained_segments();
  Task<Result<>> repack_segment(size_t index);

  const CommitLogOptions options_;
  const size_t batch_capacity_;
  LogSequence next_sequence_{1};
  LogSequence recovered_end_sequence_{1};
  LogSequence durable_sequence_;
  LogSequence flushed_sequence_;
  LogSequence first_retained_sequence_ = options_.first_retained_sequence;

  std::deque<QueuedBatch> queue_;
  size_t queued_bytes_ = 0;
  bool is_last_batch_open_ = false;
  std::vector<QueuedBatch> unused_batches_;
  AlignedBuffer sector_buffer_{batch_capacity_};  // For the write in flight.
  Event has_records_;
  std::optional<MonotonicTime> commit_start_time_;
  ConditionVariable queue_progress_;

  // In order of sequence. The last one is appended to.
  std::deque<LogSegment> segments_;
  uint64_t append_offset_ = 0;
  std::deque<SeekPoint> seek_points_;  // For the newest part of the log, ascending.
  std::deque<LogSegment> spare_segments_;
  std::deque<LogSegment> obsolete_segments_;
  std::deque<LogSegment> unremoved_segments_;  // Their removal failed; an erasure repeats it.
  std::set<std::string> erased_paths_;         // Of the segments that are marked for erasure.
  ConditionVariable spares_changed_;
  std::optional<Error> spare_error_;
  bool has_released_space_ = false;

  Histogram& sync_latency_;
  Counter& written_bytes_;
  Counter& record_bytes_;
};

}  // namespace widecore::storage
