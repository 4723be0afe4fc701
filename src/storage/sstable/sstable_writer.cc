#include "storage/sstable/sstable_writer.h"

#include "base/assert.h"
#include "base/checksum.h"
#include "model/merge.h"
#include "runtime/synchronization.h"
#include "runtime/unix_time.h"

namespace widecore::storage {
namespace {

// Records share a block up to these sizes. A resident block is copied and searched at each lookup,
// but would compress badly at the smaller size.
constexpr size_t kRecordBlockSize = 4_KiB;
constexpr size_t kResidentRecordBlockSize = 1_KiB;

// Row blocks grow with their boundaries, so that the index stays near 1% of the data.
constexpr size_t kMinRowBlockSize = 4_KiB;
constexpr size_t kMaxRowBlockSize = 64_KiB;
constexpr size_t kRowBlockBytesPerBoundaryByte = 128;
// For clustering keys of many KiB, this overrides the maximum. The index would else hold every key.
constexpr size_t kMinRowBlockBytesPerBoundaryByte = 16;

constexpr size_t kMaxFilterBitsPerToken = 12;
constexpr size_t kDataBytesPerFilterBit = 12;  // The filter is at most 1.04% of the data.
constexpr size_t kMaxTokenCount = 512 * 1024;  // Bounds the memory of SSTableWriter::tokens_.

constexpr size_t kChunksPerWriteRound = 4;

// The index arrays of a large partition have megabytes, which one time slice cannot copy.
constexpr size_t kCopyStepBytes = 64_KiB;

template <typename T>
Task<> set_capacity(std::vector<T>& array, size_t capacity) {
  std::vector<T> copy;
  copy.reserve(capacity);
  while (copy.size() < array.size()) {
    const size_t count = std::min(kCopyStepBytes / sizeof(T), array.size() - copy.size());
    const auto step = std::span(array).subspan(copy.size(), count);
    copy.insert(copy.end(), step.begin(), step.end());
    co_await yield_if_needed();
  }
  array = std::move(copy);
}

// Grows a large array before an append would do so without yielding.
template <typename T>
Task<> grow_if_nearly_full(std::vector<T>& array) {
  if (array.size() * sizeof(T) > kCopyStepBytes && array.size() > array.capacity() / 8 * 7) {
    co_await set_capacity(array, 2 * array.size());
  }
}

uint64_t count_rows(Bytes entries) {
  uint64_t row_count = 0;
  for (EntryCursor entry(entries); entry.is_valid(); entry.advance()) row_count += entry.is_row();
  return row_count;
}

}  // namespace

struct SSTableWriter::Output {
  explicit Output(FilePool& file_pool) : pool(file_pool) {}
  ~Output() {
    if (pooled.file.is_open()) pool.release_file(std::move(pooled));
  }

  static DetachedTask write_chunk(std::shared_ptr<Output> output, uint64_t offset, Bytes chunk) {
    output->writes.add_pending();
    if (Result<> written = co_await output->pooled.file.write_at(offset, chunk); !written) {
      output->result = std::move(written);
    }
    output->writes.mark_done();
  }

  FilePool& pool;
  PooledFile pooled;
  std::vector<AlignedBuffer> chunks;
  WaitGroup writes;
  Result<> result;
};

SSTableWriter::SSTableWriter(SSTableContext& context, SSTableWriterOptions options)
    : context_(context),
      options_(options),
      salt_(get_random()()),
      output_(std::make_shared<Output>(context.file_pool)),
      resident_copy_(context.resident_budget),
      purge_statistics_(get_wall_seconds()),
      row_block_size_(kMinRowBlockSize) {}

void SSTableWriter::add_partition(const PartitionKey& key, Bytes partition) {
  if (partition.size() <= kMaxRecordPartitionSize) return add_record(key, partition, {}, false);
  const PartitionView view = parse_partition(partition);
  begin_partition(key, view.header);
  add_block(view.entries, {});
  end_partition();
}

void SSTableWriter::begin_partition(const PartitionKey& key, const PartitionHeader& header) {
  partition_.key_bytes.assign(key.bytes);
  partition_.key = {key.table_id, key.token, partition_.key_bytes};
  partition_.header.clear();
  append_header(partition_.header, header);
  partition_.has_header = !header.is_empty();
  partition_.is_large = false;
  partition_.pending.clear();
  partition_.pending_start.clear();
  partition_.pending_writer.emplace(partition_.pending);
}

void SSTableWriter::add_block(Bytes entries, PositionRange range) {
  if (entries.empty()) return;
  // The ends of `range` may be the keys of deleted rows, so an erasure cuts only between entries.
  const bool may_use_range = !context_.file_pool.is_recycling_suspended();
  // A block of a suitable size is copied as it is, unless that would leave a tiny block before it.
  const size_t pending_size = partition_.pending.size();
  const bool has_suitable_size = partition_.is_large && entries.size() >= row_block_size_ / 2 &&
                                 entries.size() <= row_block_size_ * 3 / 2 &&
                                 (pending_size == 0 || pending_size >= row_block_size_ / 4);
  // Splitting would only copy it twice.
  const bool is_one_large_row = entries.size() > kMaxCompressedPayloadSize &&
                                EntryCursor(entries).get_bytes().size() == entries.size();
  if (may_use_range && (has_suitable_size || is_one_large_row)) {
    split_pending(range.start, 0);
    add_row_block(entries, range.start);
    partition_.pending_start = range.end;
    return;
  }
  merge_entries({&entries, 1}, {.range = range}, *partition_.pending_writer);
  if (partition_.pending.size() > std::max(kMaxRecordPartitionSize, 2 * row_block_size_)) {
    split_pending(range.end, may_use_range ? row_block_size_ : SIZE_MAX);
  }
}

void SSTableWriter::end_partition() {
  if (partition_.is_large) return split_pending(kMaxPosition, 0);
  partition_.pending_writer->finish();
  if (partition_.pending.size() > kMaxRecordPartitionSize) {
    split_pending(kMaxPosition, 0);
  } else if (partition_.has_header || !partition_.pending.empty()) {
    add_record(partition_.key, partition_.header, partition_.pending, false);
  }
}

// Turns the pending entries, whose range ends at `end`, into row blocks. The last one stays pending
// if it has at most `max_kept_size` bytes, so that later entries can fill it.
void SSTableWriter::split_pending(Bytes end, size_t max_kept_size) {
  partition_.pending_writer->finish();
  if (partition_.pending.empty()) return;
  ByteBuffer last_block;
  const std::string start = std::exchange(partition_.pending_start, std::string(end));
  split_block(partition_.pending, {start, end}, row_block_size_,
              [&](PositionRange range, Bytes block) {
                if (max_kept_size == 0 || range.end != end || block.size() > max_kept_size) {
                  return add_row_block(block, range.start);
                }
                last_block.assign(block);
                partition_.pending_start = range.start;
              });
  partition_.pending.clear();
  if (const Bytes entries = last_block; !entries.empty()) {
    merge_entries({&entries, 1}, {.range = {partition_.pending_start, end}},
                  *partition_.pending_writer);
  }
}

ItemBounds SSTableWriter::record_statistics(const PartitionView& data) {
  if (index_.format_version >= 4) index_.row_count += count_rows(data.entries);
  return purge_statistics_.add_data(data);
}

void SSTableWriter::add_row_block(Bytes entries, Bytes start) {
  if (partition_.is_large) {
    index_.append_string(start);
    row_block_size_ = std::clamp(start.size() * kRowBlockBytesPerBoundaryByte, kMinRowBlockSize,
                                 kMaxRowBlockSize);
    row_block_size_ = std::max(row_block_size_, start.size() * kMinRowBlockBytesPerBoundaryByte);
  } else {
    partition_.is_large = true;
    add_record(partition_.key, partition_.header, {}, true);
    index_.large_partitions.push_back({.token = partition_.key.token,
                                       .row_blocks = {.first = index_.get_block_count()},
                                       .key_string = index_.append_string(partition_.key.bytes),
                                       .has_header = partition_.has_header});
    index_.max_timestamps.push_back(kMissingTimestamp);
  }
  const ItemBounds bounds = record_statistics({.entries = entries});
  index_.max_timestamps.back() = std::max(index_.max_timestamps.back(), bounds.max_timestamp);
  index_.max_purge_times.push_back(bounds.max_purge_time);
  if (index_.format_version >= 4) index_.block_max_timestamps.push_back(bounds.max_timestamp);
  open_block(partition_.key.token, kIsRowBlock, entries.size());
  append_payload(entries);
  close_block();
  index_.large_partitions.back().row_blocks.end = index_.get_block_count();
}

// The stored partition is `header` followed by `entries`.
void SSTableWriter::add_record(const PartitionKey& key, Bytes header, Bytes entries,
                               bool is_large) {
  WIDECORE_ASSERT(is_empty() || (key.table_id == index_.table_id && key.token >= index_.last_token),
                  "table_id={} token={} follows table_id={} token={}", key.table_id, key.token,
                  index_.table_id, index_.last_token);
  if (is_empty()) select_format(key.table_id);
  const size_t partition_size = header.size() + entries.size();
  record_prefix_.clear();
  append_little_endian(record_prefix_, key.token);
  append_sized_bytes(record_prefix_, key.bytes);
  append_varint(record_prefix_, partition_size << 1 | (is_large ? 1 : 0));

  const size_t record_size = record_prefix_.size() + partition_size;
  const size_t block_size =
      options_.is_resident && !is_block_buffered_ ? kResidentRecordBlockSize : kRecordBlockSize;
  if (!open_block_offset_ || is_large ||
      get_size() - *open_block_offset_ + record_size > block_size) {
    open_block(key.token, 0, record_size);
  } else if (key.token != index_.last_token) {
    index_.offsets_and_flags.back() |= kHasSeveralTokens;
  }
  record_statistics(parse_partition(header));
  if (!entries.empty()) record_statistics({.entries = entries});
  append_payload(record_prefix_);
  append_payload(header);
  append_payload(entries);
  index_.table_id = key.table_id;
  index_.last_token = key.token;
  tokens_.push_back(key.token);
}

void SSTableWriter::select_format(TableId table_id) {
  const SSTableFormat format = context_.get_format(table_id);
  index_.format_version = format.version;
  index_.compression = format.compression;
  sampler_ = CompressionSampler(format.compression, options_.is_rarely_read);
}

void SSTableWriter::open_block(Token token, uint8_t flags, size_t first_size) {
  close_block();
  is_block_buffered_ = sampler_.should_try_block() && first_size <= kMaxCompressedPayloadSize;
  if (!is_empty() && token == index_.last_token) flags |= kContinuesLastToken;
  index_.first_tokens.push_back(token);
  index_.offsets_and_flags.push_back(size_ << SSTableIndex::kFlagBits | flags);
  start_checksum();
}

void SSTableWriter::start_checksum() {
  open_block_offset_ = checksum_offset_ = size_;
  checksum_ = get_checksum_seed(salt_, size_);
}

// One call for a whole block is several times faster than one for each of its parts.
void SSTableWriter::update_checksum() {
  if (!open_block_offset_ || checksum_offset_ == size_) return;
  checksum_ = compute_crc32c(
      current_chunk_.view().substr(checksum_offset_ % kChunkSize, size_ - checksum_offset_),
      checksum_);
  checksum_offset_ = size_;
}

void SSTableWriter::append_payload(Bytes bytes) {
  if (is_block_buffered_) return block_payload_.append(bytes);
  append_bytes(bytes);
}

void SSTableWriter::close_block() {
  if (!open_block_offset_) return;
  if (is_block_buffered_) {
    append_compressed_block();
  } else {
    sampler_.record_skipped_block(size_ - *open_block_offset_);
  }
  append_checksum();
}

// Appends the payload as it is if compression saves too little.
void SSTableWriter::append_compressed_block() {
  const Bytes payload = block_payload_;
  const Bytes compressed = context_.codec.compress_payload(
      index_.compression, payload, CompressionSampler::get_max_useful_size(payload.size()));
  if (!compressed.empty()) index_.offsets_and_flags.back() |= kIsCompressed;
  const Bytes stored = compressed.empty() ? payload : compressed;
  append_bytes(stored);
  sampler_.record_tried_block(payload.size(), stored.size());
  index_.saved_size += payload.size() - stored.size();
  context_.compression_input_bytes.increment(payload.size());
  context_.compression_saved_bytes.increment(payload.size() - stored.size());
  block_payload_.clear();
}

void SSTableWriter::append_checksum() {
  update_checksum();
  open_block_offset_.reset();
  char checksum[kChecksumSize];
  store_little_endian(checksum, checksum_);
  append_bytes({checksum, kChecksumSize});
}

void SSTableWriter::append_bytes(Bytes bytes) {
  while (!bytes.empty()) {
    const size_t used = size_ % kChunkSize;
    if (used == 0) current_chunk_ = AlignedBuffer(kChunkSize);
    const size_t count = std::min(bytes.size(), kChunkSize - used);
    std::memcpy(current_chunk_.data() + used, bytes.data(), count);
    bytes.remove_prefix(count);
    size_ += count;
    if (used + count != kChunkSize) return;
    update_checksum();
    full_chunks_.push_back(std::move(current_chunk_));
  }
}

bool SSTableWriter::is_full_before(const PartitionKey& key, uint64_t target_size) const {
  if (is_empty()) return false;
  if (key.table_id != index_.table_id) return true;
  // The margin is for the index and the last partition, so that a recycled file need not grow.
  return key.token != index_.last_token &&
         (get_size() >= target_size - target_size / 32 || tokens_.size() >= kMaxTokenCount);
}

bool SSTableWriter::is_buffer_full() const { return full_chunks_.size() >= kChunksPerWriteRound; }

Task<Result<>> SSTableWriter::wait_for_writes() {
  co_await output_->writes.wait();
  for (AlignedBuffer& chunk : output_->chunks) {
    if (options_.is_resident) resident_copy_.offer_chunk(written_chunk_count_, std::move(chunk));
    ++written_chunk_count_;
  }
  output_->chunks.clear();
  co_return output_->result;
}

Task<Result<>> SSTableWriter::write_buffered() {
  // Once data_size is set, append_index() has views of the arrays.
  if (index_.data_size == 0) {
    co_await grow_if_nearly_full(index_.first_tokens);
    co_await grow_if_nearly_full(index_.offsets_and_flags);
    co_await grow_if_nearly_full(index_.string_ends);
    co_await grow_if_nearly_full(index_.string_bytes);
    co_await grow_if_nearly_full(index_.max_purge_times);
    co_await grow_if_nearly_full(index_.block_max_timestamps);
  }
  if (!output_->pooled.file.is_open()) {
    CO_ASSIGN_OR_RETURN(output_->pooled,
                        co_await context_.file_pool.acquire_file(options_.expected_size));
  }
  CO_RETURN_IF_ERROR(co_await wait_for_writes());
  CO_RETURN_IF_ERROR(
      co_await context_.file_pool.extend_file(output_->pooled.file, options_.expected_size));
  output_->chunks.swap(full_chunks_);
  uint64_t offset = written_chunk_count_ * kChunkSize;
  for (const AlignedBuffer& chunk : output_->chunks) {
    Output::write_chunk(output_, offset, chunk.view());
    offset += chunk.size();
    context_.written_bytes.increment(chunk.size());
  }
  co_return {};
}

Task<> SSTableWriter::build_filter() {
  index_.filter = BloomFilter::create_empty(
      tokens_.size(), std::min(tokens_.size() * kMaxFilterBitsPerToken,
                               index_.get_uncompressed_size() / kDataBytesPerFilterBit));
  for (; !tokens_.empty(); tokens_.pop_front()) {
    index_.filter.add_token(tokens_.front());
    if (tokens_.size() % 256 == 0) co_await yield_if_needed();
  }
}

Task<Result<>> SSTableWriter::append_index() {
  index_.first_token = index_.first_tokens.front();
  index_.data_size = size_;
  index_.purge_statistics =
      purge_statistics_.build_statistics(/*has_tombstone_buckets=*/index_.format_version >= 5);
  co_await build_filter();
  while (index_.extend_slots()) co_await yield_if_needed();
  co_await set_capacity(index_.first_tokens, index_.first_tokens.size());
  co_await set_capacity(index_.offsets_and_flags, index_.offsets_and_flags.size());
  index_.large_partitions.shrink_to_fit();
  co_await set_capacity(index_.string_ends, index_.string_ends.size());
  co_await set_capacity(index_.string_bytes, index_.string_bytes.size());
  index_.max_timestamps.shrink_to_fit();
  co_await set_capacity(index_.max_purge_times, index_.max_purge_times.size());
  co_await set_capacity(index_.block_max_timestamps, index_.block_max_timestamps.size());

  start_checksum();
  ByteBuffer header;
  for (const Bytes part : index_.encode_parts(header)) {
    for (size_t offset = 0; offset < part.size(); offset += kChunkSize) {
      co_await yield_if_needed();
      append_bytes(part.substr(offset, kChunkSize));
      if (is_buffer_full()) CO_RETURN_IF_ERROR(co_await write_buffered());
    }
  }
  append_checksum();
  co_return {};
}

// Pads the partial chunk with zeros, in a buffer of just that size since it may stay resident.
void SSTableWriter::seal_last_chunk() {
  const size_t used = size_ % kChunkSize;
  if (used == 0) return;
  AlignedBuffer& chunk = full_chunks_.emplace_back(align_up(used, kDiskAlignment));
  std::memcpy(chunk.data(), current_chunk_.data(), used);
  std::memset(chunk.data() + used, 0, chunk.size() - used);
}

Task<Result<std::shared_ptr<SSTable>>> SSTableWriter::finish_sstable() {
  close_block();
  CO_RETURN_IF_ERROR(co_await append_index());
  seal_last_chunk();
  options_.expected_size = size_;
  CO_RETURN_IF_ERROR(co_await write_buffered());
  CO_RETURN_IF_ERROR(co_await wait_for_writes());
  File& file = output_->pooled.file;
  if (const uint64_t padded_size = align_up(size_, kDiskAlignment);
      file.get_size() > (1 + options_.max_slack_fraction) * padded_size) {
    CO_RETURN_IF_ERROR(co_await FilePool::shrink_file(file, padded_size));
  }
  CO_RETURN_IF_ERROR(co_await file.sync_data());
  const SSTableDescriptor descriptor{output_->pooled.number, salt_, index_.data_size,
                                     size_ - index_.data_size};
  co_return std::make_shared<SSTable>(context_, descriptor, std::exchange(file, File()),
                                      std::move(index_), std::move(resident_copy_));
}

}  // namespace widecore::storage
