#include "runtime/reserved_file.h"

#include <algorithm>

#include "base/encoding.h"
#include "runtime/file.h"

namespace widecore {
namespace {

constexpr uint64_t kMinReserveBytes = 64_KiB;
// A padded file ends with the size of its contents and this string, which includes the version.
constexpr Bytes kPaddingMagic = "WIDECORE_PADDING_1";
constexpr size_t kTrailerBytes = sizeof(uint64_t) + kPaddingMagic.size();

std::string get_first_reserve_path(const std::string& path) {
  return path + std::string(kReserveSuffix);
}
// The first exchange leaves the unpadded file here, which is too small for a further one.
std::string get_second_reserve_path(const std::string& path) {
  return path + ".second" + std::string(kReserveSuffix);
}
std::string get_old_path(const std::string& path) { return path + ".old"; }

// A reserve has twice `file_size`, so that the file can grow while the disk is full.
uint64_t get_reserve_size(uint64_t file_size) {
  return align_up(std::max(2 * file_size, kMinReserveBytes), kDiskAlignment);
}

// After a crash at the end of an exchange, the old file still holds the space of the reserve.
Task<Result<>> finish_exchange(const std::string& path, const std::string& reserve_path) {
  CO_ASSIGN_OR_RETURN(const File old_file,
                      co_await open_file(get_old_path(path), OpenMode::read_only));
  if (old_file.has_other_links()) co_return {};  // It is the current file.
  // A killed process may have left the replacement unsynced.
  CO_RETURN_IF_ERROR(co_await sync_directory(get_parent_directory(path)));
  co_return co_await rename_file(get_old_path(path), reserve_path);
}

Task<Result<File>> open_reserve(const std::string& path, std::string reserve_path) {
  Result<File> reserve = co_await open_file(reserve_path, OpenMode::read_write);
  if ((reserve && reserve->get_size() != 0) || !co_await finish_exchange(path, reserve_path)) {
    co_return reserve;
  }
  co_return co_await open_file(reserve_path, OpenMode::read_write);
}

Task<Result<File>> open_larger_reserve(const std::string& path) {
  Result<File> first = co_await open_reserve(path, get_first_reserve_path(path));
  Result<File> second = co_await open_reserve(path, get_second_reserve_path(path));
  const bool is_second_larger = second && (!first || second->get_size() >= first->get_size());
  co_return std::move(is_second_larger ? second : first);
}

Task<> allocate_reserves(std::string path, uint64_t file_size) {
  for (const std::string& reserve_path :
       {get_first_reserve_path(path), get_second_reserve_path(path)}) {
    Result<File> reserve = co_await open_reserve(path, reserve_path);
    if (!reserve) reserve = co_await open_file(reserve_path, OpenMode::create);
    if (!reserve) co_return;
    // A reserve that has this size may still be sparse, if it was copied.
    for (uint64_t size = get_reserve_size(file_size); !co_await reserve->allocate_space(size);) {
      size = align_down(size - size / 8 - 1, kDiskAlignment);
    }
  }
}

// While the second reserve lacks its space, the current file has it, and must not be freed.
Task<bool> check_reserve_is_in_use(const std::string& path, uint64_t file_size) {
  Result<File> reserve = co_await open_file(get_second_reserve_path(path), OpenMode::read_write);
  if (!reserve || reserve->get_size() >= get_reserve_size(file_size)) co_return false;
  const Result<> allocated = co_await reserve->allocate_space(get_reserve_size(file_size));
  co_return !allocated && allocated.error().code == ErrorCode::disk_full;
}

ByteBuffer add_file_padding(Bytes contents, uint64_t min_size) {
  const uint64_t size =
      align_up(std::max(min_size, contents.size() + kTrailerBytes), kDiskAlignment);
  ByteBuffer padded(contents);
  padded.append(std::string(size - contents.size() - kTrailerBytes, '\0'));
  append_little_endian<uint64_t>(padded, contents.size());
  padded.append(kPaddingMagic);
  return padded;
}

// The old file takes the place of the reserve.
Task<Result<>> exchange_with_reserve(std::string path, Bytes contents) {
  CO_ASSIGN_OR_RETURN(File reserve, co_await open_larger_reserve(path));
  const std::string reserve_path = reserve.get_path();
  const ByteBuffer padded = add_file_padding(contents, reserve.get_size());
  const std::string old_path = get_old_path(path);
  static_cast<void>(co_await remove_file(old_path));
  const Result<> linked = co_await link_file(path, old_path);
  Result<> replaced = co_await replace_file_through(std::move(reserve), path, padded);
  // Unless the replacement is durable, the old file may still be needed, and must not be
  // overwritten.
  if (linked) {
    static_cast<void>(
        co_await (replaced ? rename_file(old_path, reserve_path) : remove_file(old_path)));
  }
  co_return replaced;
}

Task<Result<>> replace_or_exchange_file(std::string path, Bytes contents) {
  const bool is_reserve_in_use = co_await check_reserve_is_in_use(path, contents.size());
  if (is_reserve_in_use && co_await exchange_with_reserve(path, contents)) co_return {};
  Result<> replaced = co_await replace_file(path, contents);
  if (!replaced && replaced.error().code == ErrorCode::disk_full && !is_reserve_in_use &&
      co_await exchange_with_reserve(path, contents)) {
    co_return {};
  }
  co_return replaced;
}

}  // namespace

Task<Result<>> replace_reserved_file(std::string path, Bytes contents) {
  Result<> replaced = co_await replace_or_exchange_file(path, contents);
  co_await allocate_reserves(path, contents.size());
  co_return replaced;
}

Bytes remove_file_padding(Bytes stored_bytes) {
  if (stored_bytes.size() % kDiskAlignment != 0 || !stored_bytes.ends_with(kPaddingMagic)) {
    return stored_bytes;
  }
  const char* const trailer = stored_bytes.data() + stored_bytes.size() - kTrailerBytes;
  return stored_bytes.substr(0, load_little_endian<uint64_t>(trailer));
}

Task<> allocate_file_reserve(std::string path) {
  const Result<File> file = co_await open_file(path, OpenMode::read_only);
  uint64_t file_size = file ? file->get_size() : 0;
  // The size of a padded file would double the reserves at each start.
  if (file_size != 0 && file_size % kDiskAlignment == 0) {
    const Result<ByteBuffer> stored_bytes = co_await read_whole_file(path);
    if (stored_bytes) file_size = remove_file_padding(*stored_bytes).size();
  }
  co_await allocate_reserves(path, file_size);
}

}  // namespace widecore
