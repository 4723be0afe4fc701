#include "runtime/uring/standard_error.h"

#include <fmt/core.h>
#include <poll.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <climits>
#include <cstdint>

namespace widecore {
namespace {

constexpr int kWriteTimeoutMilliseconds = 100;

constinit std::atomic<uint64_t> dropped_message_count = 0;

// The descriptor shares its flags with other processes, so it cannot be made non-blocking. A pipe
// that polls as writable accepts PIPE_BUF bytes.
bool try_write(std::string_view text, int timeout_milliseconds) {
  while (!text.empty()) {
    pollfd request{.fd = STDERR_FILENO, .events = POLLOUT};
    const int ready_count = poll(&request, 1, timeout_milliseconds);
    if (ready_count == 0) return false;
    const ssize_t size = ready_count < 0 ? -1
                                         : write(STDERR_FILENO, text.data(),
                                                 std::min<size_t>(text.size(), PIPE_BUF));
    if (size < 0 && errno != EINTR) return false;
    text.remove_prefix(std::max<ssize_t>(size, 0));
  }
  return true;
}

}  // namespace

void write_standard_error(std::string_view text) {
  const uint64_t dropped_count = dropped_message_count.exchange(0);
  if (dropped_count != 0 &&
      !try_write(fmt::format("\nWARNING {} log messages were dropped: standard error was full\n",
                             dropped_count),
                 0)) {
    dropped_message_count += dropped_count + 1;
  } else if (!try_write(text, kWriteTimeoutMilliseconds)) {
    ++dropped_message_count;
  }
}

}  // namespace widecore
