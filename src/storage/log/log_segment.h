#pragma once

#include <optional>
#include <string>
#include <vector>

#include "runtime/file.h"
#include "storage/log/log_sector.h"
#include "storage/log_record.h"

// The files of the commit log, which docs/internals/storage.md specifies.
namespace widecore::storage {

inline constexpr size_t kLogBatchHeaderSize = 32;

// The records of one log write.
struct LogBatch {
  LogSequence first_sequence;
  uint32_t record_count = 0;
  Bytes payload;

  LogSequence get_end_sequence() const { return first_sequence + record_count; }
};

size_t get_log_record_size(const Mutation& mutation, Bytes origin);
// Writes get_log_record_size() bytes.
void store_log_record(char* destination, const Mutation& mutation, Bytes origin);
// Fills the kLogBatchHeaderSize bytes at `header`, which directly precede `batch.payload`.
void store_log_batch_header(char* header, uint64_t segment_id, const LogBatch& batch);

// Iterates a batch: `for (LogRecord record; cursor.read_next(record);)`.
class LogRecordCursor {
 public:
  explicit LogRecordCursor(const LogBatch& batch)
      : reader_(batch.payload), next_sequence_(batch.first_sequence) {}

  bool read_next(LogRecord& record) {
    if (reader_.is_at_end()) return false;
    record = {next_sequence_++, read_mutation(reader_), reader_.read_sized_bytes()};
    return !reader_.has_failed();
  }

 private:
  ByteReader reader_;
  LogSequence next_sequence_;
};

struct LogSegment {
  // Random, so that a stored value cannot imitate a batch. It survives recycling.
  uint64_t id = 0;
  // Closed if the segment will take no further batch.
  File file;
  // Of the first valid batch, or 0 if there is none.
  LogSequence first_sequence;
  // The size of its records, as far as this process wrote them.
  uint64_t payload_bytes = 0;
  // It takes no further batch, and is deleted instead of recycled.
  bool is_marked_for_erasure = false;
  // Those of `file`, also while it is closed.
  std::string path;
  uint64_t size_bytes = 0;
};

// Creates an empty segment of `size` bytes, durably.
Task<Result<LogSegment>> create_log_segment(std::string directory, size_t size);
// Durably creates a segment with the intact records of `source` below `end_sequence`, in large
// batches and without free space. `source` must stay open.
Task<Result<LogSegment>> repack_log_segment(std::string directory, const LogSegment& source,
                                            LogSequence end_sequence);
// Returns the segments of `directory`, closed, in ascending order of first_sequence.
Task<Result<std::vector<LogSegment>>> list_log_segments(std::string directory);
Task<Result<>> remove_log_segment(std::string directory, const LogSegment& segment);
// Durably shortens the open `segment`, which must have no batch beyond `size_bytes`.
Task<Result<>> truncate_log_segment(std::string directory, LogSegment& segment,
                                    uint64_t size_bytes);
// Removes the files that a crash during create_log_segment() left.
Task<Result<>> remove_incomplete_log_segments(std::string directory);

// Each segment has a marker, an empty file whose name has the segment's id and size. Returns the
// paths of the markers that match none of `segments`: their segments were removed or truncated.
Task<Result<std::vector<std::string>>> list_unmatched_log_markers(
    std::string directory, std::span<const LogSegment> segments);
// Creates the marker of `segment` if it has none, not durably.
Task<Result<>> create_log_marker(std::string directory, const LogSegment& segment);

// Tells whether `offset`, at which no valid batch starts, may hold a damaged batch with records
// from `min_sequence` on. Otherwise such a batch was never written there, or was torn.
Task<Result<bool>> check_batch_damage(const LogSegment& segment, uint64_t offset,
                                      LogSequence min_sequence);
// Gives each damaged sector the checksum of its present contents, durably, so that no later
// recovery reports it again. Batches stay as valid or invalid as they are.
Task<Result<>> reformat_damaged_sectors(LogSegment& segment);
// Overwrites a range with empty sectors, not durably.
Task<Result<>> erase_log_sectors(LogSegment& segment, uint64_t offset, size_t size);

// Reads the valid batches of a segment in order. It skips damaged sectors, and the batches of the
// segment's earlier uses, which have lower sequences than those before them.
class LogSegmentReader {
 public:
  // A batch of the segment's present use must start at `offset`, unless that is 0.
  explicit LogSegmentReader(const LogSegment& segment, uint64_t offset = 0)
      : segment_(segment), offset_(offset) {}

  // Returns nothing at `end_offset` or the end of the file, and reads nothing beyond it. The
  // payload is valid until the next call.
  // Errors: io_error, unsupported_version.
  Task<Result<std::optional<LogBatch>>> read_next_batch(uint64_t end_offset = UINT64_MAX);
  // The sectors of the last returned batch.
  uint64_t get_batch_start_offset() const { return batch_start_offset_; }
  uint64_t get_batch_end_offset() const { return batch_end_offset_; }

 private:
  bool is_buffered(size_t size) const { return offset_ + size <= buffer_offset_ + buffer_.size(); }
  const char* get_buffered_data() const { return buffer_.data() + (offset_ - buffer_offset_); }
  Task<Result<>> fill_buffer(size_t min_size, uint64_t end_offset);

  const LogSegment& segment_;
  AlignedBuffer buffer_;
  uint64_t buffer_offset_ = 0;
  uint64_t offset_ = 0;
  ByteBuffer batch_contents_;
  uint64_t batch_start_offset_ = 0;
  uint64_t batch_end_offset_ = 0;
  LogSequence min_sequence_;
};

}  // namespace widecore::storage
