#include "storage/log/log_segment.h"

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <charconv>
#include <set>

#include "base/checksum.h"
#include "runtime/clock.h"
#include "runtime/salvaging_read.h"
#include "runtime/scheduler.h"

namespace widecore::storage {
namespace {

constexpr uint32_t kFormatVersion = 2;
constexpr size_t kTransferSize = 128_KiB;
constexpr size_t kRepackedBatchSize = 32_KiB;
constexpr std::string_view kSegmentSuffix = ".log";
constexpr std::string_view kIncompleteSuffix = ".tmp";
constexpr std::string_view kMarkerSuffix = ".marker";

struct BatchHeader {
  uint32_t checksum;  // Of the rest of the header and the payload.
  uint32_t version;
  uint64_t segment_id;
  LogSequence first_sequence;
  uint32_t record_count;
  uint32_t payload_size;

  size_t get_sectors_size() const {
    return get_log_sectors_size(kLogBatchHeaderSize + payload_size);
  }
};
static_assert(sizeof(BatchHeader) == kLogBatchHeaderSize);

BatchHeader load_batch_header(const char* sector) {
  BatchHeader header;
  std::memcpy(&header, sector, sizeof(header));
  return header;
}

uint32_t compute_batch_checksum(const char* header, size_t payload_size) {
  return compute_crc32c({header + sizeof(uint32_t), header + kLogBatchHeaderSize + payload_size});
}

size_t get_sized_bytes_size(Bytes bytes) { return get_varint_size(bytes.size()) + bytes.size(); }

char* store_sized_bytes(char* destination, Bytes bytes) {
  return std::ranges::copy(bytes, store_varint(destination, bytes.size())).out;
}

std::optional<uint64_t> parse_segment_id(std::string_view name) {
  uint64_t id = 0;
  const char* end = name.data() + name.size();
  const auto parsed = std::from_chars(name.data(), end, id, 16);
  if (parsed.ec != std::errc() || std::string_view(parsed.ptr, end) != kSegmentSuffix) return {};
  return id;
}

std::string get_marker_path(std::string_view directory, const LogSegment& segment) {
  return fmt::format("{}/{:016x}-{}{}", directory, segment.id, segment.size_bytes, kMarkerSuffix);
}

Task<Result<>> remove_marker(const std::string& directory, const LogSegment& segment) {
  Result<> removed = co_await remove_file(get_marker_path(directory, segment));
  if (!removed && removed.error().code != ErrorCode::not_found) co_return removed;
  co_return co_await sync_directory(directory);
}

Task<Result<>> append_batch(LogSegment& segment, const LogBatch& batch) {
  if (batch.record_count == 0) co_return {};
  ByteBuffer contents;
  contents.resize(kLogBatchHeaderSize);
  contents.append(batch.payload);
  store_log_batch_header(contents.data(), segment.id, batch);
  const uint64_t offset = segment.file.get_size();
  AlignedBuffer sectors(align_up(get_log_sectors_size(contents.size()), kDiskAlignment));
  encode_log_sectors({segment.id, offset}, contents, sectors.span());
  segment.payload_bytes += batch.payload.size();
  co_return co_await segment.file.write_at(offset, sectors.view());
}

Task<Result<>> copy_records(const LogSegment& source, LogSequence end_sequence,
                            LogSegment& target) {
  LogSegmentReader reader(source);
  LogBatch combined;
  ByteBuffer payload;
  while (true) {
    CO_ASSIGN_OR_RETURN(const std::optional<LogBatch> batch, co_await reader.read_next_batch());
    if (!batch || batch->first_sequence >= end_sequence) break;
    if (batch->first_sequence != combined.get_end_sequence() ||
        payload.size() >= kRepackedBatchSize) {
      CO_RETURN_IF_ERROR(co_await append_batch(target, combined));
      combined = {.first_sequence = batch->first_sequence};
      payload.clear();
    }
    payload.append(batch->payload);
    combined.payload = payload;
    combined.record_count += batch->record_count;
    co_await yield_if_needed();
  }
  co_return co_await append_batch(target, combined);
}

// Makes the name of a renamed segment and its marker durable.
Task<Result<>> publish_segment(const std::string& directory, LogSegment& segment) {
  CO_RETURN_IF_ERROR(co_await sync_directory(directory));
  CO_ASSIGN_OR_RETURN(segment.file, co_await open_file(segment.path, OpenMode::read_write));
  CO_RETURN_IF_ERROR(co_await create_log_marker(directory, segment));
  co_return co_await sync_directory(directory);
}

// The segment gets its name only when `write_contents` has succeeded and the file is synced.
Task<Result<LogSegment>> create_segment_file(
    std::string directory, absl::FunctionRef<Task<Result<>>(LogSegment&)> write_contents) {
  LogSegment segment;
  std::string path;
  for (bool exists = true; exists;) {
    segment.id = get_random()() | 1;  // Never 0, which a zero-filled header would match.
    path = fmt::format("{}/{:016x}{}", directory, segment.id, kSegmentSuffix);
    CO_ASSIGN_OR_RETURN(exists, co_await check_path_exists(path));
  }
  const std::string incomplete_path = path + std::string(kIncompleteSuffix);
  CO_ASSIGN_OR_RETURN(segment.file, co_await open_file(incomplete_path, OpenMode::create));
  Result<> written = co_await write_contents(segment);
  if (written) written = co_await segment.file.sync_data();
  if (written) written = co_await rename_file(incomplete_path, path);
  if (!written) {
    // If the removal fails too, the next start removes the file.
    static_cast<void>(co_await remove_file(incomplete_path));
    co_return std::unexpected(written.error());
  }
  segment.path = std::move(path);
  segment.size_bytes = segment.file.get_size();
  if (const Result<> published = co_await publish_segment(directory, segment); !published) {
    // If the removal fails too, the next start uses the file.
    static_cast<void>(co_await remove_log_segment(directory, segment));
    co_return std::unexpected(published.error());
  }
  co_return segment;
}

}  // namespace

size_t get_log_record_size(const Mutation& mutation, Bytes origin) {
  return get_varint_size(mutation.key.table_id.get_value()) + sizeof(Token) +
         get_sized_bytes_size(mutation.key.bytes) + get_sized_bytes_size(mutation.partition) +
         get_sized_bytes_size(origin);
}

void store_log_record(char* destination, const Mutation& mutation, Bytes origin) {
  destination = store_varint(destination, mutation.key.table_id.get_value());
  store_little_endian(destination, mutation.key.token);
  destination = store_sized_bytes(destination + sizeof(Token), mutation.key.bytes);
  destination = store_sized_bytes(destination, mutation.partition);
  store_sized_bytes(destination, origin);
}

void store_log_batch_header(char* header, uint64_t segment_id, const LogBatch& batch) {
  const BatchHeader fields{.version = kFormatVersion,
                           .segment_id = segment_id,
                           .first_sequence = batch.first_sequence,
                           .record_count = batch.record_count,
                           .payload_size = static_cast<uint32_t>(batch.payload.size())};
  std::memcpy(header, &fields, sizeof(fields));
  store_little_endian(header, compute_batch_checksum(header, batch.payload.size()));
}

Task<Result<LogSegment>> create_log_segment(std::string directory, size_t size) {
  const auto write_contents = [&](LogSegment& segment) -> Task<Result<>> {
    CO_RETURN_IF_ERROR(co_await segment.file.allocate_space(size));
    co_return co_await erase_log_sectors(segment, 0, size);
  };
  co_return co_await create_segment_file(std::move(directory), write_contents);
}

Task<Result<LogSegment>> repack_log_segment(std::string directory, const LogSegment& source,
                                            LogSequence end_sequence) {
  co_return co_await create_segment_file(std::move(directory), [&](LogSegment& target) {
    target.first_sequence = source.first_sequence;
    return copy_records(source, end_sequence, target);
  });
}

Task<Result<std::vector<LogSegment>>> list_log_segments(std::string directory) {
  CO_ASSIGN_OR_RETURN(const auto entries, co_await list_directory(directory));
  std::vector<LogSegment> segments;
  for (const DirectoryEntry& entry : entries) {
    const std::optional<uint64_t> id = parse_segment_id(entry.name);
    if (!id) continue;
    LogSegment& segment =
        segments.emplace_back(LogSegment{.id = *id, .path = directory + "/" + entry.name});
    CO_ASSIGN_OR_RETURN(segment.file, co_await open_file(segment.path, OpenMode::read_only));
    segment.size_bytes = segment.file.get_size();
    LogSegmentReader reader(segment);
    CO_ASSIGN_OR_RETURN(const auto batch, co_await reader.read_next_batch());
    if (batch) segment.first_sequence = batch->first_sequence;
    segment.file = {};
  }
  std::ranges::sort(segments, {}, [](const LogSegment& segment) {
    return std::pair(segment.first_sequence, segment.id);
  });
  co_return segments;
}

Task<Result<>> remove_log_segment(std::string directory, const LogSegment& segment) {
  CO_RETURN_IF_ERROR(co_await remove_marker(directory, segment));
  co_return co_await remove_file(segment.path);
}

Task<Result<>> truncate_log_segment(std::string directory, LogSegment& segment,
                                    uint64_t size_bytes) {
  CO_RETURN_IF_ERROR(co_await remove_marker(directory, segment));
  CO_RETURN_IF_ERROR(co_await segment.file.truncate_to(size_bytes));
  segment.size_bytes = size_bytes;
  CO_RETURN_IF_ERROR(co_await segment.file.sync_data());
  CO_RETURN_IF_ERROR(co_await create_log_marker(directory, segment));
  co_return co_await sync_directory(directory);
}

Task<Result<>> remove_incomplete_log_segments(std::string directory) {
  CO_ASSIGN_OR_RETURN(const auto entries, co_await list_directory(directory));
  for (const DirectoryEntry& entry : entries) {
    if (!entry.name.ends_with(kIncompleteSuffix)) continue;
    CO_RETURN_IF_ERROR(co_await remove_file(directory + "/" + entry.name));
  }
  co_return {};
}

Task<Result<std::vector<std::string>>> list_unmatched_log_markers(
    std::string directory, std::span<const LogSegment> segments) {
  CO_ASSIGN_OR_RETURN(const auto entries, co_await list_directory(directory));
  std::set<std::string> paths;
  for (const DirectoryEntry& entry : entries) {
    if (entry.name.ends_with(kMarkerSuffix)) paths.insert(directory + "/" + entry.name);
  }
  for (const LogSegment& segment : segments) paths.erase(get_marker_path(directory, segment));
  co_return std::vector(paths.begin(), paths.end());
}

Task<Result<>> create_log_marker(std::string directory, const LogSegment& segment) {
  const std::string path = get_marker_path(directory, segment);
  CO_ASSIGN_OR_RETURN(const bool exists, co_await check_path_exists(path));
  if (!exists) CO_RETURN_IF_ERROR(co_await open_file(path, OpenMode::create));
  co_return {};
}

Task<Result<bool>> check_batch_damage(const LogSegment& segment, uint64_t offset,
                                      LogSequence min_sequence) {
  if (offset + kLogSectorSize > segment.file.get_size()) co_return false;
  CO_ASSIGN_OR_RETURN(AlignedBuffer sectors,
                      co_await read_or_salvage_range(segment.file, offset, kLogSectorSize));
  if (!are_log_sectors_intact({segment.id, offset}, sectors.view())) co_return true;
  const BatchHeader header = load_batch_header(sectors.data());
  if (header.segment_id != segment.id || header.first_sequence < min_sequence) co_return false;
  if (offset + header.get_sectors_size() > segment.file.get_size()) co_return true;
  CO_ASSIGN_OR_RETURN(
      sectors, co_await read_or_salvage_range(segment.file, offset, header.get_sectors_size()));
  co_return !are_log_sectors_intact({segment.id, offset}, sectors.view());
}

Task<Result<>> reformat_damaged_sectors(LogSegment& segment) {
  const uint64_t end = align_down(segment.size_bytes, segment.file.get_alignment());
  for (uint64_t offset = 0; offset < end; offset += kTransferSize) {
    const size_t size = std::min<uint64_t>(kTransferSize, end - offset);
    CO_ASSIGN_OR_RETURN(AlignedBuffer sectors,
                        co_await read_or_salvage_range(segment.file, offset, size));
    if (are_log_sectors_intact({segment.id, offset}, sectors.view())) continue;
    ByteBuffer contents;
    decode_log_sectors(sectors.view(), contents);
    encode_log_sectors({segment.id, offset}, contents, sectors.span());
    CO_RETURN_IF_ERROR(co_await segment.file.write_synced_at(offset, sectors.view()));
  }
  co_return {};
}

Task<Result<>> erase_log_sectors(LogSegment& segment, uint64_t offset, size_t size) {
  AlignedBuffer buffer(std::min(size, kTransferSize));
  for (const uint64_t end = offset + size; offset < end; offset += buffer.size()) {
    const std::span sectors = buffer.span().first(std::min(buffer.size(), end - offset));
    encode_log_sectors({segment.id, offset}, {}, sectors);
    CO_RETURN_IF_ERROR(co_await segment.file.write_at(offset, {sectors.data(), sectors.size()}));
  }
  co_return {};
}

Task<Result<std::optional<LogBatch>>> LogSegmentReader::read_next_batch(uint64_t end_offset) {
  end_offset = std::min(end_offset, segment_.file.get_size());
  for (; offset_ + kLogBatchHeaderSize <= end_offset; offset_ += kLogSectorSize) {
    if (!is_buffered(kLogBatchHeaderSize)) {
      CO_RETURN_IF_ERROR(co_await fill_buffer(kLogBatchHeaderSize, end_offset));
    }
    const BatchHeader header = load_batch_header(get_buffered_data());
    const size_t size = header.get_sectors_size();
    if (header.segment_id != segment_.id || header.first_sequence < min_sequence_ ||
        offset_ + size > end_offset) {
      continue;
    }
    if (!is_buffered(size)) {
      CO_RETURN_IF_ERROR(co_await fill_buffer(size, end_offset));
    }
    decode_log_sectors({get_buffered_data(), size}, batch_contents_);
    const char* data = batch_contents_.data();
    if (header.checksum != compute_batch_checksum(data, header.payload_size)) continue;
    if (header.version != kFormatVersion) {
      co_return make_error(ErrorCode::unsupported_version,
                           "{}: commit log version {} at offset {}, expected {}",
                           segment_.file.get_path(), header.version, offset_, kFormatVersion);
    }
    const LogBatch batch{header.first_sequence, header.record_count,
                         Bytes(data + kLogBatchHeaderSize, header.payload_size)};
    min_sequence_ = batch.get_end_sequence();
    batch_start_offset_ = offset_;
    batch_end_offset_ = offset_ += size;
    co_return batch;
  }
  co_return std::nullopt;
}

Task<Result<>> LogSegmentReader::fill_buffer(size_t min_size, uint64_t end_offset) {
  const size_t size = std::min<uint64_t>(std::max(min_size, kTransferSize), end_offset - offset_);
  CO_ASSIGN_OR_RETURN(buffer_, co_await read_or_salvage_range(segment_.file, offset_, size));
  buffer_offset_ = offset_;
  co_return {};
}

}  // namespace widecore::storage
