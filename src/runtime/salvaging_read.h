#pragma once

#include "runtime/file.h"

// Reads of checksummed files that turn an unreadable sector into zeros, so that the caller's
// checksums report exactly the data that it held as damaged.
namespace widecore {

// Call it after File::read_at() has failed with io_error. A sector is unreadable only if it fails
// repeatedly while another sector in or below its directory can be read: a disk that fails as a
// whole, or for a moment, loses nothing. Errors: those of File::read_at().
Task<Result<AlignedBuffer>> salvage_range(const File& file, uint64_t offset, size_t size);

// File::read_at(), and salvage_range() if that is needed.
Task<Result<AlignedBuffer>> read_or_salvage_range(const File& file, uint64_t offset, size_t size);

}  // namespace widecore
