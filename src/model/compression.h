#pragma once

#include <cstdint>

namespace widecore {

// How a table's SSTable blocks are compressed where that pays. SSTables store the value.
enum class Compression : uint32_t {
  none,
  automatic,  // LZ4, but only for a saving that is worth its CPU time on any workload.
  lz4,
  zstd,
};

}  // namespace widecore
