#pragma once

#include <cstdint>

#include "base/bytes.h"

namespace widecore {

// CRC32C of `bytes`. Passing an earlier result as `previous` continues that checksum.
uint32_t compute_crc32c(Bytes bytes, uint32_t previous = 0);

// XXH3, which is equal on every node and in every run.
uint64_t compute_hash(Bytes bytes, uint64_t seed = 0);

}  // namespace widecore
