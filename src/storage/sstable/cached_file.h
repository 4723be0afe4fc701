#pragma once

#include <memory>
#include <string>

#include "runtime/file.h"
#include "runtime/metrics.h"
#include "runtime/synchronization.h"

namespace widecore::storage {

class CachedFile;

// Bounds the descriptors of one core's immutable files by closing the least recently used.
// It must outlive them.
class DescriptorCache {
 public:
  void set_capacity(size_t max_open_count) { max_open_count_ = max_open_count; }

 private:
  friend class CachedFile;

  size_t max_open_count_ = SIZE_MAX;
  size_t open_count_ = 0;
  IntrusiveList<CachedFile> open_files_;
  Semaphore open_mutex_{1};
  Counter& reopen_count_ =
      register_counter("widecore_sstable_reopens_total",
                       "SSTables that were opened again because descriptors are scarce");
};

// An immutable file whose descriptor may be closed between reads.
class CachedFile : public ListNode {
 public:
  CachedFile(DescriptorCache& cache, File file);
  ~CachedFile() { close_file(); }

  const std::string& get_path() const { return path_; }
  uint64_t get_size() const { return size_; }
  // As read_or_salvage_range(). Errors: also corruption: the file was removed.
  Task<Result<AlignedBuffer>> read_at(uint64_t offset, size_t size);

 private:
  Task<Result<std::shared_ptr<const File>>> reopen_file();
  void store_file(File file);
  void close_file();

  DescriptorCache& cache_;
  const std::string path_;
  const uint64_t size_;
  std::shared_ptr<const File> file_;  // Each read in flight shares it.
};

}  // namespace widecore::storage
