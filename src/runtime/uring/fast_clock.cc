#include "runtime/uring/fast_clock.h"

#include <fstream>
#include <string>

namespace widecore {

bool SystemTimeSource::has_reliable_ticks() {
  std::string source;
  std::ifstream("/sys/devices/system/clocksource/clocksource0/current_clocksource") >> source;
  return source == "tsc" && read_ticks() != 0;
}

}  // namespace widecore
