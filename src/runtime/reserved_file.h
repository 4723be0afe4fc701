#pragma once

#include <string>

#include "base/bytes.h"
#include "base/result.h"
#include "runtime/task.h"

// Small files that must stay replaceable on a full disk. Each has two preallocated reserves, whose
// paths start with its own and end with kReserveSuffix. Calls for one path must not overlap.
namespace widecore {

inline constexpr std::string_view kReserveSuffix = ".reserve";

// As replace_file(). If the disk is full, the file and a reserve exchange their roles. That frees
// no block, which another writer could take, so the file is padded to the size of the reserve.
Task<Result<>> replace_reserved_file(std::string path, Bytes contents);

// Returns the contents that were passed to replace_reserved_file(), given all bytes of the file.
Bytes remove_file_padding(Bytes stored_bytes);

// Allocates the reserves of `path`, which need not exist, as far as there is space.
Task<> allocate_file_reserve(std::string path);

}  // namespace widecore
