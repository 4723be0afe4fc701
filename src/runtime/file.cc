#include "runtime/file.h"

#include <algorithm>
#include <cerrno>
#include <cstring>
#include <system_error>

#include "runtime/core/core.h"
#include "runtime/position_file.h"
#include "runtime/salvaging_read.h"

namespace widecore {
namespace {

constexpr size_t kCopyChunkBytes = 128_KiB;

std::unexpected<Error> make_file_error(std::string_view operation, std::string_view path,
                                       int error_number) {
  ErrorCode code = ErrorCode::io_error;
  if (error_number == ENOENT) code = ErrorCode::not_found;
  if (error_number == EEXIST) code = ErrorCode::already_exists;
  if (error_number == ENOSPC || error_number == EDQUOT) code = ErrorCode::disk_full;
  return make_error(code, "{} {}: {}", operation, path,
                    std::generic_category().message(error_number));
}

// Runs `function(driver)` away from the core and converts its errno to an Error.
template <typename Function,
          typename T = typename std::invoke_result_t<Function, FileDriver&>::value_type>
Task<Result<T>> run_file_job(std::string_view operation, std::string_view path, Function function) {
  FileDriver& driver = get_current_core().get_backend().get_file_driver();
  std::optional<SystemResult<T>> result;
  co_await driver.run_blocking_job(path, [&] { result.emplace(function(driver)); });
  if (!*result) co_return make_file_error(operation, path, result->error());
  if constexpr (std::is_void_v<T>) {
    co_return {};
  } else {
    co_return std::move(**result);
  }
}

void check_alignment(const File& file, uint64_t offset, const char* data, size_t size) {
  WIDECORE_ASSERT((offset | reinterpret_cast<uintptr_t>(data) | size) % file.get_alignment() == 0,
                  "unaligned I/O on {}: offset={} size={} address={:#x} alignment={}",
                  file.get_path(), offset, size, reinterpret_cast<uintptr_t>(data),
                  file.get_alignment());
}

SystemResult<> create_directories_blocking(FileDriver& driver, const std::string& path) {
  const SystemResult<bool> is_directory = driver.check_is_directory(path);
  if (is_directory && !*is_directory) return std::unexpected(ENOTDIR);
  const std::string parent = get_parent_directory(path);
  if (!is_directory) {
    if (is_directory.error() != ENOENT || parent == path) {
      return std::unexpected(is_directory.error());
    }
    RETURN_IF_ERROR(create_directories_blocking(driver, parent));
    const SystemResult<> created = driver.create_directory(path);
    if (!created && created.error() != EEXIST) return created;
  }
  // An existing directory may have been created by a process that ended before this sync.
  const SystemResult<> synced = driver.sync_directory(parent);
  return !synced && synced.error() == EACCES && is_directory ? SystemResult<>() : synced;
}

SystemResult<> remove_tree_blocking(FileDriver& driver, const std::string& path) {
  const auto entries = driver.list_directory(path);
  if (!entries)
    return entries.error() == ENOENT ? SystemResult<>() : std::unexpected(entries.error());
  for (const DirectoryEntry& entry : *entries) {
    const std::string child = path + "/" + entry.name;
    RETURN_IF_ERROR(entry.is_directory ? remove_tree_blocking(driver, child)
                                       : driver.remove_file(child));
  }
  return driver.remove_directory(path);
}

}  // namespace

File::File() = default;
File::File(std::string path, std::unique_ptr<FileHandle> handle)
    : path_(std::move(path)), handle_(std::move(handle)) {}
File::File(File&& other) noexcept = default;
File& File::operator=(File&& other) noexcept = default;
File::~File() = default;

uint64_t File::get_size() const { return handle_->size_bytes; }
size_t File::get_alignment() const { return handle_->alignment; }
bool File::has_other_links() const { return handle_->has_other_links; }

Task<Result<AlignedBuffer>> File::read_at(uint64_t offset, size_t size) const {
  const size_t alignment = get_alignment();
  const uint64_t start = align_down(offset, alignment);
  AlignedBuffer buffer(align_up(offset + size, alignment) - start, alignment);
  const SystemResult<size_t> count = co_await get_current_core().disk_scheduler.transfer_data(
      *handle_, {DiskOperation::read, start, buffer.data(), buffer.size()});
  if (!count) co_return make_file_error("read", path_, count.error());
  if (start + *count < offset + size) {
    co_return make_error(ErrorCode::corruption, "read {}: the file ends before offset={} + size={}",
                         path_, offset, size);
  }
  buffer.trim(offset - start, size);
  co_return buffer;
}

Task<Result<>> File::write_range(uint64_t offset, Bytes data, bool is_synced) {
  check_alignment(*this, offset, data.data(), data.size());
  const SystemResult<size_t> count = co_await get_current_core().disk_scheduler.transfer_data(
      *handle_, {is_synced ? DiskOperation::synced_write : DiskOperation::write, offset,
                 const_cast<char*>(data.data()), data.size()});
  if (!count) co_return make_file_error("write", path_, count.error());
  if (!data.empty()) handle_->size_bytes = std::max(handle_->size_bytes, offset + data.size());
  co_return {};
}

Task<Result<>> File::write_at(uint64_t offset, Bytes data) {
  return write_range(offset, data, false);
}

Task<Result<>> File::write_synced_at(uint64_t offset, Bytes data) {
  return write_range(offset, data, true);
}

Task<Result<>> File::sync_data() {
  const SystemResult<size_t> result =
      co_await get_current_core().disk_scheduler.execute_command(*handle_, {DiskOperation::sync});
  if (!result) co_return make_file_error("sync", path_, result.error());
  co_return {};
}

Task<Result<>> File::allocate_space(uint64_t size) {
  if (size == 0) co_return {};
  const SystemResult<size_t> result = co_await get_current_core().disk_scheduler.execute_command(
      *handle_, {.operation = DiskOperation::allocate, .size = size});
  if (!result && result.error() == EOPNOTSUPP) {
    // The filesystem cannot reserve space, so a later write may find it full.
    if (size > get_size()) co_return co_await truncate_to(size);
    co_return {};
  }
  if (!result) co_return make_file_error("allocate", path_, result.error());
  handle_->size_bytes = std::max(handle_->size_bytes, size);
  co_return {};
}

Task<Result<>> File::truncate_to(uint64_t size) {
  CO_RETURN_IF_ERROR(co_await run_file_job(
      "truncate", path_, [&](FileDriver&) { return handle_->truncate_to(size); }));
  handle_->size_bytes = size;
  co_return {};
}

Task<Result<File>> open_file(std::string path, OpenMode mode) {
  CO_ASSIGN_OR_RETURN(auto handle, co_await run_file_job("open", path, [&](FileDriver& driver) {
                        return driver.open_file(path, mode);
                      }));
  co_return File(std::move(path), std::move(handle));
}

Task<Result<>> remove_file(std::string path) {
  co_return co_await run_file_job("remove", path,
                                  [&](FileDriver& driver) { return driver.remove_file(path); });
}

Task<Result<>> rename_file(std::string old_path, std::string new_path) {
  co_return co_await run_file_job("rename " + old_path + " to", new_path, [&](FileDriver& driver) {
    return driver.rename_file(old_path, new_path);
  });
}

Task<Result<>> link_file(std::string existing_path, std::string new_path) {
  co_return co_await run_file_job(
      "link " + existing_path + " to", new_path,
      [&](FileDriver& driver) { return driver.link_file(existing_path, new_path); });
}

Task<Result<bool>> check_path_exists(std::string path) {
  co_return co_await run_file_job("stat", path, [&](FileDriver& driver) -> SystemResult<bool> {
    const SystemResult<bool> is_directory = driver.check_is_directory(path);
    if (is_directory || is_directory.error() == ENOENT) return is_directory.has_value();
    return is_directory;
  });
}

Task<Result<>> create_directories(std::string path) {
  co_return co_await run_file_job("create directory", path, [&](FileDriver& driver) {
    return create_directories_blocking(driver, path);
  });
}

Task<Result<>> remove_directory_tree(std::string path) {
  co_return co_await run_file_job("remove directory", path, [&](FileDriver& driver) {
    return remove_tree_blocking(driver, path);
  });
}

Task<Result<std::vector<DirectoryEntry>>> list_directory(std::string path) {
  co_return co_await run_file_job("list directory", path, [&](FileDriver& driver) {
    auto entries = driver.list_directory(path);
    if (entries) std::ranges::sort(*entries, {}, &DirectoryEntry::name);
    return entries;
  });
}

Task<Result<>> sync_directory(std::string path) {
  co_return co_await run_file_job("sync directory", path,
                                  [&](FileDriver& driver) { return driver.sync_directory(path); });
}

Task<Result<>> lock_directory(std::string path) {
  bool is_locked = false;
  Result<> result = co_await run_file_job("lock directory", path, [&](FileDriver& driver) {
    const SystemResult<> locked = driver.lock_directory(path);
    is_locked = !locked && locked.error() == EWOULDBLOCK;
    return locked;
  });
  if (!is_locked) co_return result;
  co_return make_error(ErrorCode::conflict, "directory {} is in use by another process", path);
}

Task<Result<DiskSpace>> get_disk_space(std::string path) {
  co_return co_await run_file_job("query free space of", path,
                                  [&](FileDriver& driver) { return driver.get_disk_space(path); });
}

Duration get_isolated_directory_wait() {
  return get_current_core().get_backend().get_isolated_directory_wait();
}

// An unreadable sector yields zeros, which fail the checksum of the caller.
Task<Result<ByteBuffer>> read_whole_file(std::string path) {
  CO_ASSIGN_OR_RETURN(const File file, co_await open_file(std::move(path), OpenMode::read_only));
  ByteBuffer contents;
  contents.reserve(file.get_size());
  while (contents.size() < file.get_size()) {
    const size_t size = std::min(kCopyChunkBytes, file.get_size() - contents.size());
    CO_ASSIGN_OR_RETURN(const AlignedBuffer chunk,
                        co_await read_or_salvage_range(file, contents.size(), size));
    contents.append(chunk.view());
  }
  co_return contents;
}

Task<Result<>> replace_file(std::string path, Bytes contents) {
  CO_ASSIGN_OR_RETURN(File file, co_await open_file(path + ".tmp", OpenMode::create));
  co_return co_await replace_file_through(std::move(file), std::move(path), contents);
}

Task<Result<>> replace_file_through(File temporary_file, std::string path, Bytes contents) {
  for (size_t offset = 0; offset < contents.size(); offset += kCopyChunkBytes) {
    const Bytes part = contents.substr(offset, kCopyChunkBytes);
    AlignedBuffer chunk(align_up(part.size(), kDiskAlignment));
    std::memcpy(chunk.data(), part.data(), part.size());
    std::memset(chunk.data() + part.size(), 0, chunk.size() - part.size());
    CO_RETURN_IF_ERROR(co_await temporary_file.write_at(offset, chunk.view()));
  }
  CO_RETURN_IF_ERROR(co_await temporary_file.truncate_to(contents.size()));
  CO_RETURN_IF_ERROR(co_await temporary_file.sync_data());
  record_file_replacement(path, contents, ReplacementStep::written);
  CO_RETURN_IF_ERROR(co_await rename_file(temporary_file.get_path(), path));
  record_file_replacement(path, contents, ReplacementStep::renamed);
  CO_RETURN_IF_ERROR(co_await sync_directory(get_parent_directory(path)));
  record_file_replacement(path, contents, ReplacementStep::synced);
  co_return {};
}

std::string get_parent_directory(std::string_view path) {
  while (path.size() > 1 && path.ends_with('/')) path.remove_suffix(1);
  const size_t separator = path.rfind('/');
  if (separator == std::string_view::npos) return ".";
  return std::string(path.substr(0, std::max<size_t>(separator, 1)));
}

}  // namespace widecore
