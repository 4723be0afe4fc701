#include "server/admission/frame_receiver.h"

#include <algorithm>

namespace widecore::server {
namespace {

// The medium frames together get this fraction of max_frame_size, and each at most that of it.
constexpr size_t kMediumFrameDivisor = 4;
// Longer than a TCP retransmission takes.
constexpr Duration kStallTimeout = 500ms;
constexpr size_t kMinProgressBytes = 16_KiB;
// The STARTUP of a stock driver, and the longest credentials, need no permit.
constexpr size_t kMaxSmallHandshakeBodySize = 1280;
// A connection cannot be evicted while it waits for a permit.
constexpr Duration kMaxHandshakeWait = 2s;

}  // namespace

FrameReceiver::FrameReceiver(size_t max_frame_size)
    : max_frame_size_(max_frame_size),
      large_frame_memory_(max_frame_size),
      medium_frame_memory_(max_frame_size / kMediumFrameDivisor) {}

// Drivers close the connection after a protocol_error, but not after an invalid_argument.
Result<> FrameReceiver::check_body_size(size_t body_size) const {
  if (body_size <= max_frame_size_) return {};
  return make_error(
      body_size > kMaxProtocolBodySize ? ErrorCode::protocol_error : ErrorCode::invalid_argument,
      "request of {} bytes exceeds the limit of {} bytes, the lower of max_frame_size and 1/32 of "
      "memory_per_core",
      body_size, max_frame_size_);
}

Task<Result<Semaphore::Permit>> FrameReceiver::receive_body(Socket& socket, size_t body_size,
                                                            Duration timeout, ByteBuffer& body) {
  Semaphore& memory = body_size <= max_frame_size_ / kMediumFrameDivisor / kMediumFrameDivisor
                          ? medium_frame_memory_
                          : large_frame_memory_;
  Result<> outcome = check_body_size(body_size);
  Semaphore::Permit permit;
  // A client that sends only a header takes no memory.
  if (outcome && co_await socket.wait_for_input(std::min(body_size, kMinProgressBytes),
                                                get_cached_time() + timeout)) {
    permit = co_await memory.acquire(body_size);
    body.reserve(body_size);
  } else if (outcome) {
    co_return std::unexpected(socket.get_error());
  }
  const MonotonicTime deadline = get_cached_time() + timeout;
  for (size_t remaining = body_size; remaining > 0;) {
    if (co_await socket.wait_for_input(std::min(remaining, kMinProgressBytes),
                                       get_cached_time() + kStallTimeout)) {
      const Bytes part = socket.get_input().substr(0, remaining);
      if (permit) body.append(part);
      socket.consume_input(part.size());
      remaining -= part.size();
      co_await yield_if_needed();
    } else if (!socket.is_open() || get_cached_time() >= deadline) {
      co_return std::unexpected(socket.get_error());
    } else if (permit && memory.has_waiters()) {
      body = {};
      permit.release();
      outcome = make_error(ErrorCode::overloaded,
                           "the client stalled inside a request of {} bytes while other requests "
                           "waited for its memory",
                           body_size);
    }
  }
  CO_RETURN_IF_ERROR(outcome);
  co_return permit;
}

Task<Result<Semaphore::Permit>> FrameReceiver::wait_for_handshake_body(Socket& socket,
                                                                       size_t body_size,
                                                                       MonotonicTime deadline) {
  const auto make_overload_error = [&] {
    return make_error(
        ErrorCode::overloaded,
        "no memory for a handshake message of {} bytes; too many clients are sending such messages",
        body_size);
  };
  Semaphore::Permit permit;
  if (body_size > kMaxSmallHandshakeBodySize) {
    permit = co_await handshake_memory_.acquire(body_size, get_cached_time() + kMaxHandshakeWait);
    if (!permit) co_return make_overload_error();
  }
  while (!co_await socket.wait_for_input(body_size,
                                         permit ? get_cached_time() + kStallTimeout : deadline)) {
    if (!socket.is_open() || get_cached_time() >= deadline)
      co_return std::unexpected(socket.get_error());
    if (permit && handshake_memory_.has_waiters()) co_return make_overload_error();
  }
  co_return permit;
}

}  // namespace widecore::server
