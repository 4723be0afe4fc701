#pragma once
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>
#include <cstdint>
#include <cstdlib>
namespace widecore {
inline const volatile int64_t* map_switch_file() {
  static constexpr int64_t kDefaults[64] = {};
  const char* const path = getenv("WIDECORE_SWITCH_FILE");
  const int descriptor = path == nullptr ? -1 : open(path, O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) return kDefaults;
  void* const mapping = mmap(nullptr, sizeof(kDefaults), PROT_READ, MAP_SHARED, descriptor, 0);
  close(descriptor);
  return mapping == MAP_FAILED ? kDefaults : static_cast<const int64_t*>(mapping);
}
inline const volatile int64_t* const switch_values = map_switch_file();
enum Switch { kMiss, kHold, kInterval, kCopies, kWait, kChecks, kSweep };
}
