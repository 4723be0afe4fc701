#include "storage/sstable/cached_file.h"

#include "runtime/salvaging_read.h"

namespace widecore::storage {

CachedFile::CachedFile(DescriptorCache& cache, File file)
    : cache_(cache), path_(file.get_path()), size_(file.get_size()) {
  store_file(std::move(file));
}

Task<Result<AlignedBuffer>> CachedFile::read_at(uint64_t offset, size_t size) {
  std::shared_ptr<const File> file = file_;
  if (file) [[likely]] {
    unlink();
    cache_.open_files_.push_back(*this);
  } else {
    CO_ASSIGN_OR_RETURN(file, co_await reopen_file());
  }
  Result<AlignedBuffer> data = co_await file->read_at(offset, size);
  if (data || data.error().code != ErrorCode::io_error) [[likely]]
    co_return data;
  co_return co_await salvage_range(*file, offset, size);
}

Task<Result<std::shared_ptr<const File>>> CachedFile::reopen_file() {
  const Semaphore::Permit permit = co_await cache_.open_mutex_.acquire();
  if (file_) co_return file_;
  Result<File> file = co_await open_file(path_, OpenMode::read_only);
  if (!file) {
    if (file.error().code == ErrorCode::not_found) file.error().code = ErrorCode::corruption;
    co_return std::unexpected(std::move(file.error()));
  }
  cache_.reopen_count_.increment();
  store_file(std::move(*file));
  co_return file_;
}

void CachedFile::store_file(File file) {
  while (cache_.open_count_ >= cache_.max_open_count_ && !cache_.open_files_.empty()) {
    cache_.open_files_.front().close_file();
  }
  file_ = std::make_shared<const File>(std::move(file));
  cache_.open_files_.push_back(*this);
  ++cache_.open_count_;
}

void CachedFile::close_file() {
  if (!file_) return;
  file_.reset();
  unlink();
  --cache_.open_count_;
}

}  // namespace widecore::storage
