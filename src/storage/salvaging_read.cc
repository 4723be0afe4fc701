#include "storage/salvaging_read.h"

#include <algorithm>

#include "base/logging.h"
#include "runtime/clock.h"

namespace widecore::storage {
namespace {

// Even if half of all reads fail at random, a sound sector is given up with a probability of 2^-23.
constexpr int kAttemptCount = 12;
// A control file may be truncated or deleted at any time, or have a bad sector of its own.
constexpr int kMaxControlFileCount = 4;

// Opens a random other file of the same directory.
Task<Result<File>> open_control_file(const File& file) {
  const std::string directory = get_parent_directory(file.get_path());
  CO_ASSIGN_OR_RETURN(std::vector<DirectoryEntry> entries, co_await list_directory(directory));
  std::erase_if(entries, [&](const DirectoryEntry& entry) {
    return entry.is_directory || entry.size_bytes == 0 ||
           directory + "/" + entry.name == file.get_path();
  });
  if (entries.empty()) co_return make_error(ErrorCode::not_found, "{} has one file", directory);
  co_return co_await open_file(
      directory + "/" + entries[get_random().draw_below(entries.size())].name, OpenMode::read_only);
}

// `destination` lies within one sector.
Task<Result<>> salvage_sector(const File& file, uint64_t offset, std::span<char> destination) {
  Result<File> control_file;
  for (int attempt_count = 0, control_file_count = 0; attempt_count < kAttemptCount;) {
    const Result<AlignedBuffer> data = co_await file.read_at(offset, destination.size());
    if (data) {
      std::ranges::copy(data->view(), destination.begin());
      co_return {};
    }
    if (data.error().code != ErrorCode::io_error) co_return std::unexpected(data.error());
    if (attempt_count == 0) {
      if (++control_file_count > kMaxControlFileCount) co_return std::unexpected(data.error());
      control_file = co_await open_control_file(file);
    }
    const bool is_disk_readable = control_file && co_await control_file->read_at(0, 1);
    attempt_count = is_disk_readable ? attempt_count + 1 : 0;
  }
  log_error("{}: the sector at offset {} is unreadable", file.get_path(), offset);
  std::ranges::fill(destination, 0);
  co_return {};
}

}  // namespace

Task<Result<AlignedBuffer>> salvage_range(const File& file, uint64_t offset, size_t size) {
  AlignedBuffer buffer(size);
  for (std::span<char> rest = buffer.span(); !rest.empty();) {
    const size_t part_size =
        std::min(rest.size(), align_up(offset + 1, file.get_alignment()) - offset);
    CO_RETURN_IF_ERROR(co_await salvage_sector(file, offset, rest.first(part_size)));
    rest = rest.subspan(part_size);
    offset += part_size;
  }
  co_return buffer;
}

Task<Result<AlignedBuffer>> read_or_salvage_range(const File& file, uint64_t offset, size_t size) {
  Result<AlignedBuffer> data = co_await file.read_at(offset, size);
  if (data || data.error().code != ErrorCode::io_error) co_return data;
  co_return co_await salvage_range(file, offset, size);
}

}  // namespace widecore::storage
