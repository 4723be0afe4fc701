#include "runtime/uring/uring_file_driver.h"

#include <dirent.h>
#include <fcntl.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/sysmacros.h>
#include <sys/uio.h>
#include <sys/utsname.h>
#include <sys/vfs.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <filesystem>
#include <fstream>

#include "base/logging.h"
#include "runtime/core/core.h"

namespace widecore {
namespace {

SystemResult<> check_call(int result) {
  if (result < 0) return std::unexpected(errno);
  return {};
}

SystemResult<FileDescriptor> open_directory(const std::string& path) {
  FileDescriptor descriptor(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  RETURN_IF_ERROR(check_call(descriptor.get()));
  return descriptor;
}

// On ext4 with a journal, a write updates the file's timestamps in a transaction, and waits for a
// running commit to do so, although io_uring asks it not to block. See
// journal/design/disk-scheduler.md.
bool has_ext4_journal(dev_t device) {
  std::error_code error;
  const std::filesystem::path device_path = std::filesystem::read_symlink(
      fmt::format("/sys/dev/block/{}:{}", major(device), minor(device)), error);
  if (error) return false;
  std::ifstream file("/sys/fs/ext4" / device_path.filename() / "journal_task");
  std::string task_id;
  return file >> task_id && task_id != "<none>";
}

Task<SystemResult<size_t>> execute_in_ring(DiskBatcher& batcher, int descriptor,
                                           DiskRequest request, bool can_write_block) {
  while (true) {
    const int result = co_await DiskBatcher::Request(batcher, descriptor, request, can_write_block);
    if (result >= 0) co_return result;
    if (result != -EINTR && result != -EAGAIN) co_return std::unexpected(-result);
  }
}

ssize_t make_system_call(int descriptor, const DiskRequest& request) {
  const iovec buffer{request.data, request.size};
  const auto offset = static_cast<off_t>(request.offset);
  switch (request.operation) {
    case DiskOperation::read:
      return preadv(descriptor, &buffer, 1, offset);
    case DiskOperation::write:
      return pwritev(descriptor, &buffer, 1, offset);
    case DiskOperation::synced_write:
      return pwritev2(descriptor, &buffer, 1, offset, RWF_DSYNC);
    case DiskOperation::sync:
      return fdatasync(descriptor);
    case DiskOperation::allocate:
      return fallocate(descriptor, 0, 0, static_cast<off_t>(request.size));
  }
  std::unreachable();
}

SystemResult<size_t> execute_blocking(int descriptor, const DiskRequest& request) {
  while (true) {
    const ssize_t result = make_system_call(descriptor, request);
    if (result >= 0) return result;
    if (errno != EINTR) return std::unexpected(errno);
  }
}

class UringFile final : public FileHandle {
 public:
  UringFile(DiskBatcher& batcher, WorkerClient& worker, FileDescriptor descriptor,
            bool can_write_block)
      : batcher_(batcher),
        worker_(worker),
        descriptor_(std::move(descriptor)),
        can_write_block_(can_write_block) {}

  ~UringFile() override {
    if (current_core == nullptr) return;
    // Closing the last reference to a removed file frees its extents, which takes milliseconds.
    const auto close_descriptor = [](void* descriptor, SchedulingClass) {
      close(static_cast<int>(reinterpret_cast<intptr_t>(descriptor)));
    };
    worker_.send_message(
        {close_descriptor, reinterpret_cast<void*>(intptr_t{descriptor_.release()})});
  }

  Task<SystemResult<size_t>> execute_request(DiskRequest request) override {
    return execute_in_ring(batcher_, descriptor_.get(), request, can_write_block_);
  }

  SystemResult<> truncate_to(uint64_t size) override {
    return check_call(ftruncate(descriptor_.get(), size));
  }

 private:
  DiskBatcher& batcher_;
  WorkerClient& worker_;
  FileDescriptor descriptor_;
  const bool can_write_block_;
};

// A file in RuntimeOptions::isolated_directory. Another device is not accessed through the ring,
// because FUSE executes a direct write in the submitting thread, and because stalled requests would
// occupy the kernel's I/O workers, which the commit log needs.
class IsolatedFile final : public FileHandle {
 public:
  IsolatedFile(DiskBatcher& batcher, IsolatedFileThread& thread, FileDescriptor descriptor,
               bool can_write_block)
      : batcher_(batcher),
        thread_(thread),
        descriptor_(std::move(descriptor)),
        can_write_block_(can_write_block) {}

  ~IsolatedFile() override {
    if (current_core != nullptr) thread_.close_descriptor(std::move(descriptor_));
  }

  Task<SystemResult<size_t>> execute_request(DiskRequest request) override {
    if (!is_on_other_device) {
      co_return co_await execute_in_ring(batcher_, descriptor_.get(), request, can_write_block_);
    }
    SystemResult<size_t> result;
    co_await thread_.run_job([&] { result = execute_blocking(descriptor_.get(), request); });
    co_return result;
  }

  SystemResult<> truncate_to(uint64_t size) override {
    return check_call(ftruncate(descriptor_.get(), size));
  }

 private:
  DiskBatcher& batcher_;
  IsolatedFileThread& thread_;
  FileDescriptor descriptor_;
  const bool can_write_block_;
};

}  // namespace

bool UringFileDriver::is_isolated(std::string_view path) const {
  const size_t size = isolated_directory_.size();
  return size != 0 && path.starts_with(isolated_directory_) &&
         (path.size() == size || path[size] == '/');
}

Task<> UringFileDriver::run_blocking_job(std::string_view path, absl::FunctionRef<void()> job) {
  return is_isolated(path) ? isolated_thread_.run_job(job) : worker_.run_job(job);
}

SystemResult<std::unique_ptr<FileHandle>> UringFileDriver::open_file(const std::string& path,
                                                                     OpenMode mode) {
  int flags = O_CLOEXEC | (mode == OpenMode::read_only ? O_RDONLY : O_RDWR);
  if (mode == OpenMode::create) flags |= O_CREAT | O_TRUNC;
  FileDescriptor descriptor(open(path.c_str(), flags, 0644));
  RETURN_IF_ERROR(check_call(descriptor.get()));
  // A filesystem without direct I/O, such as tmpfs before Linux 6.6, uses the page cache. Only the
  // owner of a file may set O_NOATIME.
  if (fcntl(descriptor.get(), F_SETFL, O_DIRECT | O_NOATIME) < 0 &&
      fcntl(descriptor.get(), F_SETFL, O_DIRECT) < 0) {
    static std::atomic_flag has_warned;
    if (!has_warned.test_and_set()) {
      log_warning(
          "the filesystem of {} does not support O_DIRECT, so data is cached twice and latency is "
          "higher; put data_directory on ext4 or XFS",
          path);
    }
  }
  struct stat status{};
  RETURN_IF_ERROR(check_call(fstat(descriptor.get(), &status)));
  if (S_ISDIR(status.st_mode)) return std::unexpected(EISDIR);
  const bool can_write_block = mode != OpenMode::read_only && has_ext4_journal(status.st_dev);
  std::unique_ptr<FileHandle> file;
  if (is_isolated(path)) {
    struct stat parent{};
    RETURN_IF_ERROR(check_call(stat(get_parent_directory(isolated_directory_).c_str(), &parent)));
    file = std::make_unique<IsolatedFile>(batcher_, isolated_thread_, std::move(descriptor),
                                          can_write_block);
    file->is_on_other_device = status.st_dev != parent.st_dev;
  } else {
    file = std::make_unique<UringFile>(batcher_, worker_, std::move(descriptor), can_write_block);
  }
  file->size_bytes = status.st_size;
  file->has_other_links = status.st_nlink > 1;
  // A device that accepts 512-byte sectors usually emulates them, and reads whole pages faster.
  file->alignment = kDiskAlignment;
  return file;
}

SystemResult<> UringFileDriver::remove_file(const std::string& path) {
  return check_call(unlink(path.c_str()));
}

SystemResult<> UringFileDriver::rename_file(const std::string& old_path,
                                            const std::string& new_path) {
  return check_call(rename(old_path.c_str(), new_path.c_str()));
}

SystemResult<> UringFileDriver::link_file(const std::string& old_path,
                                          const std::string& new_path) {
  return check_call(link(old_path.c_str(), new_path.c_str()));
}

SystemResult<bool> UringFileDriver::check_is_directory(const std::string& path) {
  struct stat status{};
  RETURN_IF_ERROR(check_call(stat(path.c_str(), &status)));
  return S_ISDIR(status.st_mode);
}

SystemResult<> UringFileDriver::create_directory(const std::string& path) {
  return check_call(mkdir(path.c_str(), 0755));
}

SystemResult<> UringFileDriver::remove_directory(const std::string& path) {
  return check_call(rmdir(path.c_str()));
}

SystemResult<std::vector<DirectoryEntry>> UringFileDriver::list_directory(const std::string& path) {
  const std::unique_ptr<DIR, int (*)(DIR*)> directory(opendir(path.c_str()), closedir);
  if (!directory) return std::unexpected(errno);
  std::vector<DirectoryEntry> entries;
  while (true) {
    errno = 0;
    const dirent* const entry = readdir(directory.get());
    if (entry == nullptr && errno != 0) return std::unexpected(errno);
    if (entry == nullptr) return entries;
    const std::string_view name = entry->d_name;
    if (name == "." || name == "..") continue;
    if (fmt::format("{}/{}", path, name) == isolated_directory_) {
      // If it is a mount point, fstatat() would wait for its filesystem.
      entries.push_back({std::string(name), entry->d_type == DT_DIR});
      continue;
    }
    struct stat status{};
    if (fstatat(dirfd(directory.get()), entry->d_name, &status, AT_SYMLINK_NOFOLLOW) == 0) {
      entries.push_back(
          {std::string(name), S_ISDIR(status.st_mode), static_cast<uint64_t>(status.st_size)});
    } else if (errno != ENOENT) {
      return std::unexpected(errno);
    }
  }
}

SystemResult<> UringFileDriver::sync_directory(const std::string& path) {
  ASSIGN_OR_RETURN(const FileDescriptor descriptor, open_directory(path));
  return check_call(fsync(descriptor.get()));
}

SystemResult<> UringFileDriver::lock_directory(const std::string& path) {
  ASSIGN_OR_RETURN(FileDescriptor descriptor, open_directory(path));
  RETURN_IF_ERROR(check_call(flock(descriptor.get(), LOCK_EX | LOCK_NB)));
  locked_directories_.push_back(std::move(descriptor));
  return {};
}

SystemResult<DiskSpace> UringFileDriver::get_disk_space(const std::string& path) {
  struct statvfs status{};
  RETURN_IF_ERROR(check_call(statvfs(path.c_str(), &status)));
  return DiskSpace{status.f_blocks * status.f_frsize, status.f_bavail * status.f_frsize};
}

SystemResult<void*> UringFileDriver::map_shared_memory(const std::string& path, size_t size_bytes) {
  struct statfs filesystem{};
  RETURN_IF_ERROR(check_call(statfs(get_parent_directory(path).c_str(), &filesystem)));
  if (filesystem.f_type != TMPFS_MAGIC) return std::unexpected(EMEDIUMTYPE);
  const FileDescriptor descriptor(
      open(path.c_str(), O_RDWR | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0600));
  RETURN_IF_ERROR(check_call(descriptor.get()));
  struct stat status{};
  RETURN_IF_ERROR(check_call(fstat(descriptor.get(), &status)));
  // Other users may create files in a directory such as /dev/shm.
  if (status.st_uid != geteuid() || status.st_nlink != 1) return std::unexpected(EACCES);
  // The mapping keeps the lock after the descriptor is closed.
  RETURN_IF_ERROR(check_call(flock(descriptor.get(), LOCK_EX | LOCK_NB)));
  // A store to an unallocated page would raise SIGBUS if the filesystem were full.
  if (fallocate(descriptor.get(), 0, 0, static_cast<off_t>(size_bytes)) == 0) {
    void* const memory = mmap(nullptr, size_bytes, PROT_READ | PROT_WRITE,
                              MAP_SHARED | MAP_POPULATE, descriptor.get(), 0);
    if (memory != MAP_FAILED) return memory;
  }
  const int error_number = errno;
  unlink(path.c_str());  // The next process must not take the contents for this one's.
  return std::unexpected(error_number);
}

DirectoryIdentity UringFileDriver::identify_directory(const std::string& path) {
  DirectoryIdentity identity;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> identity.kernel_boot_id;
  if (struct stat status{}; stat(path.c_str(), &status) == 0) {
    identity.device = status.st_dev;
    identity.inode = status.st_ino;
  }
  return identity;
}

std::string UringFileDriver::describe_location(const std::string& path) {
  std::string machine_id;  // Most containers have none.
  std::ifstream("/etc/machine-id") >> machine_id;
  utsname system{};
  uname(&system);
  std::error_code ignored_error;
  const std::filesystem::path absolute_path = std::filesystem::absolute(path, ignored_error) / "";
  return fmt::format("{} {} {}", machine_id, system.nodename,
                     absolute_path.lexically_normal().string());
}

}  // namespace widecore
