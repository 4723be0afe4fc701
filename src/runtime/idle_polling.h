#pragma once

#include "runtime/clock.h"

namespace widecore {
namespace idle_polling_detail {

inline constinit thread_local MonotonicTime extension_end{};

}  // namespace idle_polling_detail

// Until `end_time`, the current core polls ten times as long before it sleeps. This suits traffic
// that arrives in bursts: a halted virtual CPU may take milliseconds to resume.
inline void extend_idle_polling(MonotonicTime end_time) {
  idle_polling_detail::extension_end = end_time;
}

inline Duration scale_idle_poll_duration(Duration duration, MonotonicTime now) {
  return now < idle_polling_detail::extension_end ? 10 * duration : duration;
}

}  // namespace widecore
