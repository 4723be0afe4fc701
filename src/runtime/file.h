#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"
#include "runtime/aligned_buffer.h"
#include "runtime/clock.h"
#include "runtime/task.h"

// Files and directories. No function blocks the core. Errors, unless stated otherwise: not_found,
// already_exists, disk_full, io_error; each message names the path.
//
// Power loss may drop, reorder or tear (by sector) whatever was not synced. The creation, renaming
// and removal of a directory entry is durable only after sync_directory() of its directory.
namespace widecore {

class FileHandle;

enum class OpenMode : uint8_t {
  read_only,
  read_write,  // The file must exist.
  create,      // Creates the file, or truncates an existing one; readable and writable.
};

// A file opened with O_DIRECT. Operations may run concurrently, and are scheduled by the caller's
// class: foreground I/O is submitted at once, background I/O in bounded units.
// Ownership: the opening core. Destruction closes it in the background; no operation may be
// pending, and it must not be moved while one is.
class File {
 public:
  File();
  File(std::string path, std::unique_ptr<FileHandle> handle);
  File(File&& other) noexcept;
  File& operator=(File&& other) noexcept;
  ~File();

  bool is_open() const { return handle_ != nullptr; }
  // The path at the time of opening.
  const std::string& get_path() const { return path_; }
  // The size at opening, updated by the completed operations of this object.
  uint64_t get_size() const;
  // The device's sector size, 512 or 4096: the least valid alignment for this file.
  size_t get_alignment() const;
  // Whether the file had more than one name at opening.
  bool has_other_links() const;

  // Reads exactly `size` bytes at any `offset`; only the sectors that hold them are transferred.
  // Errors: corruption: the file ends before `offset + size`.
  Task<Result<AlignedBuffer>> read_at(uint64_t offset, size_t size) const;

  // Writes all of `data`, extending the file if needed. `offset` and the address and size of `data`
  // must be aligned. After an error the range holds any mix of old and new sectors.
  Task<Result<>> write_at(uint64_t offset, Bytes data);
  // As write_at(), and on success `data` survives power loss (RWF_DSYNC). Other writes may not.
  // It is fastest over a range that was written and synced before.
  Task<Result<>> write_synced_at(uint64_t offset, Bytes data);
  // Makes the completed writes and the size durable. After an error they may be lost, even if a
  // later call succeeds.
  Task<Result<>> sync_data();
  // Reserves space and extends the file with zeros to at least `size` bytes.
  Task<Result<>> allocate_space(uint64_t size);
  // Sets the size, which need not be aligned.
  Task<Result<>> truncate_to(uint64_t size);

 private:
  Task<Result<>> write_range(uint64_t offset, Bytes data, bool is_synced);

  std::string path_;
  std::unique_ptr<FileHandle> handle_;
};

struct DirectoryEntry {
  std::string name;
  bool is_directory = false;
  uint64_t size_bytes = 0;
};

struct DiskSpace {
  uint64_t total_bytes = 0;
  uint64_t available_bytes = 0;
};

Task<Result<File>> open_file(std::string path, OpenMode mode);
// An open file stays readable after its removal.
Task<Result<>> remove_file(std::string path);
// Atomically replaces `new_path` if it exists.
Task<Result<>> rename_file(std::string old_path, std::string new_path);
// Creates `new_path` as a hard link to the file `existing_path`.
Task<Result<>> link_file(std::string existing_path, std::string new_path);
// Returns whether `path` names a file or a directory.
Task<Result<bool>> check_path_exists(std::string path);

// Creates `path` and its missing parents, durably. An existing directory is not an error.
Task<Result<>> create_directories(std::string path);
// Removes `path` and everything below it, not durably. A missing directory is not an error.
Task<Result<>> remove_directory_tree(std::string path);
// Returns the entries sorted by name, without "." and "..".
Task<Result<std::vector<DirectoryEntry>>> list_directory(std::string path);
Task<Result<>> sync_directory(std::string path);
// Locks the directory `path` exclusively until the process ends.
// Errors: conflict: the directory is already locked.
Task<Result<>> lock_directory(std::string path);
// Describes the filesystem that holds `path`.
Task<Result<DiskSpace>> get_disk_space(std::string path);
// How long the oldest running operation of any core in RuntimeOptions::isolated_directory has
// blocked its thread, or 0.
Duration get_isolated_directory_wait();

Task<Result<ByteBuffer>> read_whole_file(std::string path);
// Durably replaces the contents of `path`, through `path` + ".tmp". After a crash the file holds
// either the old or the new contents. Calls for one path must not overlap.
Task<Result<>> replace_file(std::string path, Bytes contents);
// The same, but it overwrites and renames `temporary_file`, whose allocated space it reuses.
Task<Result<>> replace_file_through(File temporary_file, std::string path, Bytes contents);

// Returns `path` without its last component.
std::string get_parent_directory(std::string_view path);

}  // namespace widecore
