#pragma once

#include "runtime/clock.h"

// get_wall_time() as the integers that cells, messages and files store.
namespace widecore {

inline int64_t get_wall_microseconds() { return get_wall_time().time_since_epoch().count(); }
inline uint32_t get_wall_seconds() { return get_wall_microseconds() / 1'000'000; }

}  // namespace widecore
