#pragma once

#include <cstdint>

namespace widecore::storage {

struct CacheCounts {
  uint64_t hit_count = 0;
  uint64_t miss_count = 0;
};

}  // namespace widecore::storage
