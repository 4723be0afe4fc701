#include "runtime/reserved_file.h"

#include <algorithm>

#include "runtime/file.h"

namespace widecore {
namespace {

constexpr uint64_t kMinReserveBytes = 32_KiB;

std::string get_reserve_path(const std::string& path) { return path + std::string(kReserveSuffix); }
std::string get_old_path(const std::string& path) { return path + ".old"; }

// After a crash at the end of an exchange, the old file still holds the space of the reserve.
Task<Result<>> finish_exchange(const std::string& path) {
  CO_ASSIGN_OR_RETURN(const File old_file,
                      co_await open_file(get_old_path(path), OpenMode::read_only));
  if (old_file.has_other_links()) co_return {};  // It is the current file.
  // A killed process may have left the replacement unsynced.
  CO_RETURN_IF_ERROR(co_await sync_directory(get_parent_directory(path)));
  co_return co_await rename_file(get_old_path(path), get_reserve_path(path));
}

Task<Result<File>> open_reserve(const std::string& path) {
  Result<File> reserve = co_await open_file(get_reserve_path(path), OpenMode::read_write);
  if ((reserve && reserve->get_size() != 0) || !co_await finish_exchange(path)) co_return reserve;
  co_return co_await open_file(get_reserve_path(path), OpenMode::read_write);
}

// The reserve has twice `file_size`, so that the file can grow while the disk is full.
Task<> allocate_reserve(std::string path, uint64_t file_size) {
  Result<File> reserve = co_await open_reserve(path);
  if (!reserve) reserve = co_await open_file(get_reserve_path(path), OpenMode::create);
  if (!reserve) co_return;
  uint64_t size = align_up(std::max(2 * file_size, kMinReserveBytes), kDiskAlignment);
  // A reserve that has this size may still be sparse, if it was copied.
  while (!co_await reserve->allocate_space(size)) {
    size = align_down(size - size / 8 - 1, kDiskAlignment);
  }
}

// The old file becomes the next reserve. If its blocks were freed, another writer could take them.
Task<Result<>> exchange_with_reserve(File reserve, std::string path, Bytes contents) {
  const std::string old_path = get_old_path(path);
  static_cast<void>(co_await remove_file(old_path));
  const Result<> linked = co_await link_file(path, old_path);
  Result<> replaced = co_await replace_file_through(std::move(reserve), path, contents);
  // Unless the replacement is durable, the old file may still be needed, and must not be
  // overwritten.
  if (linked) {
    static_cast<void>(co_await (replaced ? rename_file(old_path, get_reserve_path(path))
                                         : remove_file(old_path)));
  }
  co_return replaced;
}

}  // namespace

Task<Result<>> replace_reserved_file(std::string path, Bytes contents) {
  Result<> replaced = co_await replace_file(path, contents);
  if (!replaced && replaced.error().code == ErrorCode::disk_full) {
    if (Result<File> reserve = co_await open_reserve(path)) {
      replaced = co_await exchange_with_reserve(std::move(*reserve), path, contents);
    }
  }
  co_await allocate_reserve(path, contents.size());
  co_return replaced;
}

Task<> allocate_file_reserve(std::string path) {
  const Result<File> file = co_await open_file(path, OpenMode::read_only);
  co_await allocate_reserve(path, file ? file->get_size() : 0);
}

}  // namespace widecore
