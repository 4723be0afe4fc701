#pragma once

#include <string>

#include "base/bytes.h"
#include "base/result.h"
#include "runtime/task.h"

// Small files that must stay replaceable on a full disk. Each has a preallocated reserve at its
// path + kReserveSuffix. Calls for one path must not overlap.
namespace widecore {

inline constexpr std::string_view kReserveSuffix = ".reserve";

// As replace_file(). If the disk is full, the file and its reserve exchange their roles. The space
// for growth beyond the present number of blocks is lost if another writer takes it meanwhile.
Task<Result<>> replace_reserved_file(std::string path, Bytes contents);

// Allocates the reserve of `path`, which need not exist, as far as there is space.
Task<> allocate_file_reserve(std::string path);

}  // namespace widecore
