#include "storage/sstable/sstable_receiver.h"

#include <cstring>

namespace widecore::storage {

SSTableReceiver::~SSTableReceiver() {
  if (pooled_.file.is_open()) context_.file_pool.release_file(std::move(pooled_));
}

Task<Result<>> SSTableReceiver::open_file() {
  CO_ASSIGN_OR_RETURN(pooled_, co_await context_.file_pool.acquire_file(get_size()));
  descriptor_.file_number = pooled_.number;
  co_return {};
}

Task<Result<>> SSTableReceiver::write_part(uint64_t offset, Bytes bytes) {
  AlignedBuffer buffer(align_up(bytes.size(), kDiskAlignment));
  std::memcpy(buffer.data(), bytes.data(), bytes.size());
  std::memset(buffer.data() + bytes.size(), 0, buffer.size() - bytes.size());
  context_.written_bytes.increment(buffer.size());
  co_return co_await pooled_.file.write_at(offset, buffer.view());
}

Task<Result<std::shared_ptr<SSTable>>> SSTableReceiver::finish_sstable() {
  CO_RETURN_IF_ERROR(co_await pooled_.file.sync_data());
  CO_ASSIGN_OR_RETURN(auto sstable, co_await SSTable::open_existing(context_, descriptor_));
  pooled_.file = File();  // The SSTable returns the file to the pool.
  co_return sstable;
}

}  // namespace widecore::storage
