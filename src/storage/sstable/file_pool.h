#pragma once

#include <deque>
#include <map>
#include <set>
#include <string>

#include "runtime/file.h"
#include "runtime/metrics.h"

namespace widecore::storage {

struct PooledFile {
  uint64_t number = 0;
  File file;
};

// The SSTable files of one directory. A file that is no longer used is overwritten by a later
// SSTable, because creating, extending and removing files stalls other I/O on the filesystem.
// A file that has another hard link, as in a snapshot, is only unlinked. Ownership: one core.
class FilePool {
 public:
  explicit FilePool(std::string directory);

  std::string get_path(uint64_t number) const;
  // Returns the sizes of the SSTable files in the directory, by number.
  Task<Result<std::map<uint64_t, uint64_t>>> list_files() const;
  // Call once, before acquire_file(): all files but `used_numbers` become free.
  Task<Result<>> recover_free_files(const std::set<uint64_t>& used_numbers);

  // Returns a file of roughly `expected_size` bytes, with arbitrary contents.
  Task<Result<PooledFile>> acquire_file(uint64_t expected_size);
  // Allocates an acquired file up to `size`, unless it is larger.
  Task<Result<>> extend_file(File& file, uint64_t size);
  // Truncates an acquired file to `size`, in steps between which the disk serves other requests.
  static Task<Result<>> shrink_file(File& file, uint64_t size);
  // No manifest on disk may refer to `file`.
  void release_file(PooledFile file) { release_file(file.number, file.file.get_size()); }
  void release_file(uint64_t number, uint64_t size_bytes);
  // Makes the names of all acquired files durable. Calls must not overlap.
  Task<Result<>> sync_file_names();
  // Removes the oldest free files, until at most `max_free_bytes` remain. The rate is
  // limited unless that is 0, which is for a full disk.
  Task<> remove_surplus_files(uint64_t max_free_bytes);

  // Between these calls, which may nest, acquired files are new and empty.
  void suspend_recycling() { ++suspension_count_; }
  void resume_recycling() { --suspension_count_; }
  // True during an erasure.
  bool is_recycling_suspended() const { return suspension_count_ != 0; }
  // The number of the next new file. It exceeds those of all present files.
  uint64_t get_next_number() const { return next_number_; }
  const std::string& get_directory() const { return directory_; }
  uint64_t get_free_bytes() const { return free_bytes_; }

 private:
  struct FreeFile {
    uint64_t number = 0;
    uint64_t size_bytes = 0;
  };

  Task<> truncate_gradually(File& file);
  // The result is not open if its contents must not or cannot be changed.
  Task<PooledFile> take_free_file(std::deque<FreeFile>::iterator file);
  Task<> remove_free_file(uint64_t number);

  const std::string directory_;
  std::deque<FreeFile> free_files_;
  uint64_t free_bytes_ = 0;
  // Allocated during the current removal. As much is freed without pacing, so that it keeps up.
  uint64_t uncompensated_bytes_ = 0;
  uint64_t next_number_ = 1;
  uint32_t suspension_count_ = 0;
  // Initially true, since a killed process may have left names that are not durable.
  bool has_unsynced_names_ = true;
  Counter& created_count_;
  Counter& recycled_count_;
};

}  // namespace widecore::storage
