#include "runtime/clock.h"

#include "runtime/core/core.h"

namespace widecore {

MonotonicTime get_monotonic_time() { return get_current_core().get_backend().read_clock(); }
MonotonicTime get_cached_time() { return get_current_core().get_cached_time(); }
WallTime get_wall_time() { return get_current_core().get_backend().read_wall_clock(); }
Duration get_clock_slew() { return get_current_core().get_backend().read_clock_slew(); }
Random& get_random() { return get_current_core().random; }

}  // namespace widecore
