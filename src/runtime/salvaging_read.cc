#include "runtime/salvaging_read.h"

#include <algorithm>

#include "base/logging.h"
#include "runtime/clock.h"
#include "runtime/reserved_file.h"

namespace widecore {
namespace {

// Even if half of all reads fail at random, a sound sector is given up with a probability of 2^-23.
constexpr int kAttemptCount = 12;
// A control file may be truncated or deleted at any time, or have a bad sector of its own.
constexpr int kMaxControlFileCount = 4;

// Opens a random file other than `file`, of `directory` or else of a directory below it.
Task<Result<File>> open_control_file(const File& file, std::string directory) {
  CO_ASSIGN_OR_RETURN(const auto entries, co_await list_directory(directory));
  std::vector<std::string> paths;
  for (const DirectoryEntry& entry : entries) {
    std::string path = directory + "/" + entry.name;
    // The unwritten blocks of a reserve are read without the disk.
    if (!entry.is_directory && entry.size_bytes != 0 && path != file.get_path() &&
        !path.ends_with(kReserveSuffix)) {
      paths.push_back(std::move(path));
    }
  }
  if (!paths.empty()) {
    co_return co_await open_file(paths[get_random().draw_below(paths.size())], OpenMode::read_only);
  }
  for (const DirectoryEntry& entry : entries) {
    if (!entry.is_directory) continue;
    Result<File> control_file = co_await open_control_file(file, directory + "/" + entry.name);
    if (control_file) co_return control_file;
  }
  co_return make_error(ErrorCode::not_found, "{} has no control file", directory);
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
      control_file = co_await open_control_file(file, get_parent_directory(file.get_path()));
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

}  // namespace widecore
