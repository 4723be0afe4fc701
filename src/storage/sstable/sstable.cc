#include "storage/sstable/sstable.h"

#include <ranges>

#include "base/checksum.h"
#include "runtime/salvaging_read.h"
#include "runtime/synchronization.h"

namespace widecore::storage {
namespace {

// Returns `stored` without its trailing checksum, or nothing if the checksum does not match.
std::optional<Bytes> verify_checksum(Bytes stored, uint64_t salt, uint64_t offset) {
  if (stored.size() < kChecksumSize) return std::nullopt;
  const Bytes payload = stored.substr(0, stored.size() - kChecksumSize);
  if (compute_crc32c(payload, get_checksum_seed(salt, offset)) !=
      load_little_endian<uint32_t>(stored.data() + payload.size())) {
    return std::nullopt;
  }
  return payload;
}

}  // namespace

SSTableContext::SSTableContext(std::string directory, size_t resident_budget_bytes)
    : file_pool(std::move(directory)),
      resident_budget{.max_bytes = resident_budget_bytes},
      index_bytes(register_gauge("widecore_sstable_index_bytes",
                                 "Memory of SSTable indexes and Bloom filters")),
      resident_read_count(register_counter("widecore_sstable_resident_reads_total",
                                           "SSTable reads that were served from memory")),
      foreground_read_count(register_counter("widecore_sstable_disk_reads_total",
                                             "SSTable disk reads of foreground requests")),
      foreground_read_bytes(register_counter("widecore_sstable_disk_read_bytes_total",
                                             "SSTable bytes read by foreground requests")),
      background_read_bytes(register_counter("widecore_sstable_background_read_bytes_total",
                                             "SSTable bytes read by compaction and scans")),
      written_bytes(register_counter("widecore_sstable_written_bytes_total",
                                     "SSTable bytes written by flush and compaction")),
      compression_input_bytes(
          register_counter("widecore_sstable_compression_input_bytes_total",
                           "SSTable bytes that flush and compaction tried to compress")),
      compression_saved_bytes(
          register_counter("widecore_sstable_compression_saved_bytes_total",
                           "SSTable bytes that compression saved in flush and compaction")) {}

SSTableFormat SSTableContext::get_format(TableId table_id) const {
  const auto stored = stored_formats.find(table_id);
  return select_format(table_id).value_or(stored == stored_formats.end() ? SSTableFormat()
                                                                         : stored->second);
}

void SSTableContext::record_stored_format(TableId table_id, SSTableFormat format) {
  stored_formats[table_id] = std::max(stored_formats[table_id], format);
}

SSTable::SSTable(SSTableContext& context, SSTableDescriptor descriptor, File file,
                 SSTableIndex index, ResidentCopy resident_copy)
    : context_(context),
      descriptor_(descriptor),
      file_(context.descriptors, std::move(file)),
      index_(std::move(index)),
      resident_copy_(std::move(resident_copy)) {
  context_.index_bytes.add_value(index_.get_memory_size());
}

SSTable::~SSTable() {
  context_.index_bytes.add_value(-static_cast<int64_t>(index_.get_memory_size()));
  context_.file_pool.release_file(descriptor_.file_number, file_.get_size());
}

Task<Result<std::shared_ptr<SSTable>>> SSTable::open_existing(SSTableContext& context,
                                                              SSTableDescriptor descriptor) {
  return open_at_path(context, descriptor, context.file_pool.get_path(descriptor.file_number));
}

Task<Result<std::shared_ptr<SSTable>>> SSTable::open_at_path(SSTableContext& context,
                                                             SSTableDescriptor descriptor,
                                                             std::string path) {
  CO_ASSIGN_OR_RETURN(File file, co_await open_file(path, OpenMode::read_only));
  CO_ASSIGN_OR_RETURN(
      const AlignedBuffer stored,
      co_await read_or_salvage_range(file, descriptor.index_offset, descriptor.index_size));
  const auto encoded = verify_checksum(stored.view(), descriptor.salt, descriptor.index_offset);
  if (!encoded) {
    co_return make_error(ErrorCode::corruption, "{}: checksum mismatch in the index at offset {}",
                         path, descriptor.index_offset);
  }
  Result<SSTableIndex> index = SSTableIndex::decode_from(*encoded);
  if (!index) co_return make_error(index.error().code, "{}: {}", path, index.error().message);
  context.record_stored_format(index->table_id, {.compression = index->compression});
  co_return std::make_shared<SSTable>(context, descriptor, std::move(file), std::move(*index),
                                      ResidentCopy(context.resident_budget));
}

Task<Result<>> SSTable::load_chunk(size_t chunk_index) {
  const uint64_t offset = chunk_index * kChunkSize;
  const size_t size = std::min(kChunkSize, index_.data_size - offset);
  CO_ASSIGN_OR_RETURN(AlignedBuffer data, co_await file_.read_at(offset, size));
  context_.background_read_bytes.increment(size);
  if (resident_copy_.is_selected(chunk_index)) {
    resident_copy_.offer_chunk(chunk_index, std::move(data));
  }
  co_return {};
}

Task<Result<>> SSTable::verify_stored_data(BlockSpan blocks) const {
  while (blocks.first < blocks.end) {
    Extent extent(*this, index_.limit_size(blocks, kChunkSize));
    const Result<> loaded = co_await extent.load_from_disk();
    if (!loaded && loaded.error().code != ErrorCode::corruption) co_return loaded;
    for (; blocks.first < extent.get_blocks().end; ++blocks.first) {
      if (loaded) std::ignore = extent.verify_block(blocks.first);
    }
  }
  const auto stored = co_await file_.read_at(descriptor_.index_offset, descriptor_.index_size);
  if (!stored && stored.error().code != ErrorCode::corruption)
    co_return std::unexpected(stored.error());
  if (!stored || !verify_checksum(stored->view(), descriptor_.salt, descriptor_.index_offset)) {
    context_.report_corruption(*this, index_.get_token_span());
  }
  co_return {};
}

Task<Result<Timestamp>> SSTable::find_max_timestamp() {
  if (index_.format_version >= 5) co_return index_.purge_statistics.max_timestamp;
  if (scanned_max_timestamp_) co_return *scanned_max_timestamp_;
  Timestamp timestamp = kMissingTimestamp;
  const auto add_item = [&](const DataItem& item) {
    timestamp = std::max(timestamp, item.get_client_timestamp());
  };
  for (BlockSpan blocks{0, index_.get_block_count()}; blocks.first < blocks.end;) {
    Extent extent(*this, index_.limit_size(blocks, kChunkSize));
    CO_RETURN_IF_ERROR(co_await extent.load_from_disk());
    for (; blocks.first < extent.get_blocks().end; ++blocks.first) {
      CO_ASSIGN_OR_RETURN(Bytes payload, extent.get_payload(blocks.first));
      if (index_.has_flag(blocks.first, kIsRowBlock)) {
        visit_items({.entries = payload}, add_item);
      } else {
        while (!payload.empty()) {
          visit_items(parse_partition(consume_record(payload).partition), add_item);
        }
      }
      co_await yield_if_needed();
    }
  }
  scanned_max_timestamp_ = timestamp;
  co_return timestamp;
}

Task<Result<ByteBuffer>> SSTable::read_verified_bytes(uint64_t offset, size_t size) const {
  const uint64_t file_size = descriptor_.index_offset + descriptor_.index_size;
  if (size == 0 || offset > file_size || size > file_size - offset) {
    co_return make_error(ErrorCode::invalid_argument, "{} has no {} bytes at offset {}",
                         file_.get_path(), size, offset);
  }
  ByteBuffer bytes;
  bytes.reserve(size);
  if (offset < index_.data_size) {
    const auto count_blocks_before = [&](uint64_t end_offset) -> BlockIndex {
      const auto blocks = std::views::iota(BlockIndex{0}, index_.get_block_count());
      const auto is_before = [&](BlockIndex block) {
        return index_.get_offset(block) < end_offset;
      };
      return std::ranges::partition_point(blocks, is_before) - blocks.begin();
    };
    Extent extent(*this, {count_blocks_before(offset + 1) - 1, count_blocks_before(offset + size)});
    const BlockSpan blocks = extent.get_blocks();
    CO_RETURN_IF_ERROR(co_await extent.load_from_disk());
    for (BlockIndex block = blocks.first; block < blocks.end; ++block) {
      CO_RETURN_IF_ERROR(extent.verify_block(block));
    }
    bytes.append(extent.get_stored_bytes().substr(offset - index_.get_offset(blocks.first), size));
  }
  if (bytes.size() < size) {
    // Whoever opens the copy verifies the index.
    CO_ASSIGN_OR_RETURN(const AlignedBuffer rest,
                        co_await file_.read_at(offset + bytes.size(), size - bytes.size()));
    bytes.append(rest.view());
  }
  co_return bytes;
}

bool Extent::try_load_from_memory() {
  if (data_.size() != 0) return true;
  const SSTableIndex& index = sstable_->index_;
  auto copy =
      sstable_->resident_copy_.copy_range(index.get_offset(blocks_.first), index.get_size(blocks_));
  if (!copy) return false;
  sstable_->context_.resident_read_count.increment();
  data_ = std::move(*copy);
  return true;
}

Task<Result<>> Extent::load_from_disk() {
  SSTableContext& context = sstable_->context_;
  const uint64_t size = sstable_->index_.get_size(blocks_);
  const uint64_t foreground_bytes = is_background(get_scheduling_class()) ? 0 : size;
  if (foreground_bytes == 0) {
    context.background_read_bytes.increment(size);
  } else {
    context.foreground_read_count.increment();
    context.foreground_read_bytes.increment(size);
    context.last_foreground_read_time = get_cached_time();
  }
  const uint64_t offset = sstable_->index_.get_offset(blocks_.first);
  context.unfinished_foreground_read_bytes += foreground_bytes;
  Result<AlignedBuffer> data = co_await sstable_->file_.read_at(offset, size);
  context.unfinished_foreground_read_bytes -= foreground_bytes;
  if (!data) [[unlikely]] {
    if (data.error().code != ErrorCode::corruption) co_return std::unexpected(data.error());
    co_return report_corruption(blocks_, "the file ends or is missing");
  }
  data_ = std::move(*data);
  co_return {};
}

Result<Bytes> Extent::get_payload(BlockIndex block) const {
  return sstable_->index_.has_flag(block, kIsCompressed) ? decompress_block(block)
                                                         : verify_block(block);
}

Result<Bytes> Extent::decompress_block(BlockIndex block) const {
  const SSTableIndex& index = sstable_->index_;
  if (!decompressed_) decompressed_ = std::make_unique<std::array<DecompressedBlock, 2>>();
  DecompressedBlock& last = (*decompressed_)[index.has_flag(block, kIsRowBlock) ? 1 : 0];
  if (last.block != block) {
    last.block.reset();
    ASSIGN_OR_RETURN(const Bytes compressed, verify_block(block));
    if (!sstable_->context_.codec.decompress_payload(index.compression, compressed, last.payload)) {
      return report_corruption({block, block + 1}, "malformed compressed data");
    }
    last.block = block;
  }
  return last.payload.view();
}

Result<Bytes> Extent::verify_block(BlockIndex block) const {
  const SSTableIndex& index = sstable_->index_;
  const Bytes stored = data_.view().substr(index.get_size({blocks_.first, block}),
                                           index.get_size({block, block + 1}));
  const auto payload = verify_checksum(stored, sstable_->descriptor_.salt, index.get_offset(block));
  if (!payload) [[unlikely]]
    return report_corruption({block, block + 1}, "checksum mismatch");
  return *payload;
}

std::unexpected<Error> Extent::report_corruption(BlockSpan blocks, std::string_view reason) const {
  const SSTableIndex& index = sstable_->index_;
  const TokenSpan span{index.first_tokens[blocks.first], index.get_token_span(blocks.end - 1).last};
  sstable_->context_.report_corruption(*sstable_, span);
  return make_error(ErrorCode::corruption,
                    "{}: {} in the {} bytes at offset {}, which hold tokens {} to {} of table {}",
                    sstable_->file_.get_path(), reason, index.get_size(blocks),
                    index.get_offset(blocks.first), span.first, span.last, index.table_id);
}

Task<Result<>> load_extents(std::span<Extent> extents) {
  absl::InlinedVector<Extent*, 4> on_disk;
  for (Extent& extent : extents) {
    if (!extent.try_load_from_memory()) on_disk.push_back(&extent);
  }
  if (on_disk.empty()) co_return {};
  if (on_disk.size() == 1) co_return co_await on_disk.front()->load_from_disk();
  std::vector<Task<Result<>>> reads;
  reads.reserve(on_disk.size());
  for (Extent* extent : on_disk) reads.push_back(extent->load_from_disk());
  co_return co_await when_all_succeed(std::move(reads));
}

}  // namespace widecore::storage
