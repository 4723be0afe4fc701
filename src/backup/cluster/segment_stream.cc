#include "backup/cluster/segment_stream.h"

#include <lz4.h>

#include "model/key_codec.h"
#include "model/partition_format.h"
#include "model/token.h"

namespace widecore::backup {
namespace {

// Its compression takes less than a time slice.
constexpr size_t kBlockBytes = 32_KiB;
constexpr size_t kBlockHeaderBytes = 2 * sizeof(uint32_t);
constexpr uint8_t kFirstPartFlag = 1;
constexpr uint8_t kLastPartFlag = 2;

}  // namespace

SegmentWriter::SegmentWriter(BackupLocation& location, std::string directory, uint64_t backup_id,
                             SegmentId segment, size_t object_bytes)
    : location_(location),
      directory_(std::move(directory)),
      object_bytes_(object_bytes),
      index_{backup_id, segment, get_random()() | 1} {}

Task<Result<>> SegmentWriter::append_part(PartitionPart part) {
  ByteBuffer header;
  header.push_back(
      static_cast<char>((part.is_first ? kFirstPartFlag : 0) | (part.is_last ? kLastPartFlag : 0)));
  append_sized_bytes(header, part.key);
  append_varint(header, part.data.size());
  for (Bytes rest : {header.view(), part.data}) {
    while (!rest.empty()) {
      const Bytes piece = rest.substr(0, kBlockBytes - block_.size());
      block_.append(piece);
      rest.remove_prefix(piece.size());
      if (block_.size() < kBlockBytes) continue;
      compress_block();
      co_await yield_if_needed();
    }
  }
  if (part.is_last) ++index_.partition_count;
  if (uncompressed_size_ + block_.size() < object_bytes_) co_return Result<>();
  co_return co_await finish_object();
}

void SegmentWriter::compress_block() {
  // Growing a large buffer would copy it without yielding.
  if (uncompressed_size_ == kBlockBytes) object_.reserve(object_bytes_ + object_bytes_ / 8);
  const size_t offset = object_.size();
  const int size = static_cast<int>(block_.size());
  const int max_size = LZ4_compressBound(size);
  char* const header = object_.extend(kBlockHeaderBytes + max_size);
  const int compressed_size =
      LZ4_compress_default(block_.data(), header + kBlockHeaderBytes, size, max_size);
  store_little_endian<uint32_t>(header, size);
  store_little_endian<uint32_t>(header + sizeof(uint32_t), compressed_size);
  object_.resize(offset + kBlockHeaderBytes + compressed_size);
  object_checksum_ = compute_crc32c(object_.view().substr(offset), object_checksum_);
  uncompressed_size_ += block_.size();
  block_.clear();
}

Task<Result<>> SegmentWriter::finish_object() {
  if (!block_.empty()) compress_block();
  co_await transfer_.wait();
  if (!transfer_status_ || object_.empty()) co_return transfer_status_;
  std::string name = get_data_object_name(directory_, index_, index_.objects.size());
  index_.objects.push_back({object_.size(), std::exchange(object_checksum_, 0)});
  uncompressed_size_ = 0;
  transfer_.spawn(upload_object(std::move(name), std::exchange(object_, {})));
  co_return Result<>();
}

Task<> SegmentWriter::upload_object(std::string name, ByteBuffer content) {
  transfer_status_ = co_await location_.put_object(std::move(name), std::move(content));
}

Task<Result<SegmentIndex>> SegmentWriter::finish_segment() {
  CO_RETURN_IF_ERROR(co_await finish_object());
  co_await transfer_.wait();
  CO_RETURN_IF_ERROR(Result<>(transfer_status_));
  CO_RETURN_IF_ERROR(co_await location_.put_record(
      get_index_name(directory_, index_.segment, index_.attempt_id), index_));
  co_return index_;
}

Task<> SegmentWriter::wait_for_transfer() { co_await transfer_.wait(); }

Task<> SegmentReader::wait_for_transfer() { co_await transfer_.wait(); }

Task<> SegmentReader::download_object(size_t object_index) {
  downloaded_object_ = co_await location_.get_object(
      get_data_object_name(directory_, index_, object_index), index_.objects[object_index].size);
}

std::unexpected<Error> SegmentReader::make_damage_error(std::string_view description) const {
  const std::string name = loaded_object_count_ == 0
                               ? index_name_
                               : get_data_object_name(directory_, index_, loaded_object_count_ - 1);
  return make_error(ErrorCode::corruption, "{} {}", location_.format_url(name), description);
}

Task<Result<ByteBuffer>> SegmentReader::fetch_next_object() {
  if (loaded_object_count_ == 0) transfer_.spawn(download_object(0));
  co_await transfer_.wait();
  const DataObject expected = index_.objects[loaded_object_count_++];
  Result<ByteBuffer> download = std::exchange(downloaded_object_, {});
  if (!download && download.error().code == ErrorCode::io_error) co_return download;
  if (loaded_object_count_ < index_.objects.size()) {
    transfer_.spawn(download_object(loaded_object_count_));
  }
  if (!download && download.error().code == ErrorCode::not_found) {
    co_return make_damage_error("is missing");
  }
  CO_ASSIGN_OR_RETURN(ByteBuffer object, std::move(download));
  uint32_t checksum = 0;
  for (size_t offset = 0; offset < object.size(); offset += kBlockBytes) {
    checksum = compute_crc32c(object.view().substr(offset, kBlockBytes), checksum);
    co_await yield_if_needed();
  }
  if (object.size() != expected.size || checksum != expected.checksum) {
    co_return make_damage_error("is truncated, or its checksum differs");
  }
  co_return object;
}

Task<Result<std::vector<std::string>>> SegmentReader::list_further_damage() {
  std::vector<std::string> descriptions;
  while (loaded_object_count_ < index_.objects.size()) {
    const Result<ByteBuffer> object = co_await fetch_next_object();
    if (object) continue;
    if (object.error().code != ErrorCode::corruption) co_return std::unexpected(object.error());
    descriptions.push_back(object.error().message);
  }
  co_return descriptions;
}

Task<Result<>> SegmentReader::load_next_object() {
  CO_ASSIGN_OR_RETURN(const ByteBuffer object, co_await fetch_next_object());
  std::vector<std::pair<uint32_t, Bytes>> blocks;
  size_t total_size = 0;
  for (ByteReader reader(object); !reader.is_at_end();) {
    const auto size = reader.read_little_endian<uint32_t>();
    blocks.emplace_back(size, reader.read_bytes(reader.read_little_endian<uint32_t>()));
    if (reader.has_failed() || size > kBlockBytes)
      co_return make_damage_error("has an invalid block");
    total_size += size;
  }
  parts_.clear();
  parts_.reserve(total_size);
  for (const auto& [size, block] : blocks) {
    if (LZ4_decompress_safe(block.data(), parts_.extend(size), static_cast<int>(block.size()),
                            static_cast<int>(size)) != static_cast<int>(size)) {
      co_return make_damage_error("has an invalid block");
    }
    co_await yield_if_needed();
  }
  reader_ = ByteReader(parts_);
  co_return Result<>();
}

Task<Result<std::optional<PartitionPart>>> SegmentReader::read_next_part() {
  co_await yield_if_needed();
  while (reader_.is_at_end() && loaded_object_count_ < index_.objects.size()) {
    CO_RETURN_IF_ERROR(co_await load_next_object());
  }
  if (reader_.is_at_end()) {
    if (!unfinished_key_ && partition_count_ == index_.partition_count) co_return std::nullopt;
    co_return make_damage_error(fmt::format("ends its segment after {} of {} partitions",
                                            partition_count_, index_.partition_count));
  }
  const uint8_t flags = reader_.read_byte();
  const PartitionPart part{reader_.read_sized_bytes(), reader_.read_sized_bytes(),
                           (flags & kFirstPartFlag) != 0, (flags & kLastPartFlag) != 0};
  if (reader_.has_failed() || part.key.empty() || part.key.size() > kMaxKeySize ||
      (!part.is_first && unfinished_key_ != part.key) || !validate_partition(part.data)) {
    co_return make_damage_error("has an invalid partition");
  }
  unfinished_key_ = part.is_last ? std::nullopt : std::optional<std::string>(part.key);
  if (part.is_last) ++partition_count_;
  co_return part;
}

}  // namespace widecore::backup
