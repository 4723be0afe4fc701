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
constexpr int kMaxControlFileCount = 64;

// A sector whose successful read shows that the disk works.
struct ControlSector {
  File file;
  uint64_t offset = 0;
};

// Opens a random file of `directory`, or also of one below it if it has no other than `file`.
Task<Result<File>> open_control_file(const File& file, std::string directory) {
  CO_ASSIGN_OR_RETURN(auto entries, co_await list_directory(directory));
  std::erase_if(entries, [](const DirectoryEntry& entry) {
    return !entry.is_directory && (entry.size_bytes == 0 || entry.name.ends_with(kReserveSuffix));
  });
  // A directory may be on another disk.
  if (std::ranges::any_of(entries, [&](const DirectoryEntry& entry) {
        return !entry.is_directory && directory + "/" + entry.name != file.get_path();
      })) {
    std::erase_if(entries, [](const DirectoryEntry& entry) { return entry.is_directory; });
  }
  if (entries.empty()) {
    co_return make_error(ErrorCode::not_found, "{} has no control file", directory);
  }
  const DirectoryEntry& entry = entries[get_random().draw_below(entries.size())];
  std::string path = directory + "/" + entry.name;
  if (entry.is_directory) co_return co_await open_control_file(file, std::move(path));
  co_return co_await open_file(std::move(path), OpenMode::read_only);
}

// Zeros prove nothing, because an unwritten block is read without the disk.
Task<bool> is_sector_readable(const ControlSector& sector) {
  const Result<AlignedBuffer> data = co_await sector.file.read_at(
      sector.offset,
      std::min<uint64_t>(sector.file.get_alignment(), sector.file.get_size() - sector.offset));
  co_return data && data->view().find_first_not_of('\0') != Bytes::npos;
}

// The first sector of a file is the likeliest to be written, but all of those may be damaged.
Task<Result<ControlSector>> select_control_sector(const File& file, bool is_first_sector) {
  ControlSector sector;
  CO_ASSIGN_OR_RETURN(sector.file,
                      co_await open_control_file(file, get_parent_directory(file.get_path())));
  if (!is_first_sector && sector.file.get_size() != 0) {
    sector.offset =
        align_down(get_random().draw_below(sector.file.get_size()), sector.file.get_alignment());
  }
  co_return sector;
}

// `destination` lies within one sector.
Task<Result<>> salvage_sector(const File& file, uint64_t offset, std::span<char> destination) {
  Result<ControlSector> control_sector;
  for (int attempt_count = 0, control_file_count = 0; attempt_count < kAttemptCount;) {
    const Result<AlignedBuffer> data = co_await file.read_at(offset, destination.size());
    if (data) {
      std::ranges::copy(data->view(), destination.begin());
      co_return {};
    }
    if (data.error().code != ErrorCode::io_error) co_return std::unexpected(data.error());
    if (attempt_count == 0) {
      if (++control_file_count > kMaxControlFileCount) co_return std::unexpected(data.error());
      control_sector = co_await select_control_sector(file, control_file_count % 2 == 1);
    }
    const bool is_disk_readable = control_sector && co_await is_sector_readable(*control_sector);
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
