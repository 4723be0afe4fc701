#pragma once

#include "runtime/socket.h"

namespace widecore::server {

// Receives the frame bodies that are too large for a connection's own buffer, in bounded memory.
// Ownership: the constructing core.
class FrameReceiver {
 public:
  explicit FrameReceiver(size_t max_frame_size);

  // Consumes `body_size` bytes of `socket` into `body`, and returns the permit for their memory.
  // Errors: invalid_argument: check_body_size() failed.
  //         overloaded: the client stalled while other frames waited for its memory.
  //           After both, the bytes are consumed too.
  //         connection_failed: the connection ended, or `timeout` expired.
  Task<Result<Semaphore::Permit>> receive_body(Socket& socket, size_t body_size, Duration timeout,
                                               ByteBuffer& body);
  // Waits until `socket` has the `body_size` bytes of a frame that precedes the login, and returns
  // the permit for their memory. Such frames take none of the memory of other requests.
  // Errors: overloaded: other handshakes have the memory, or wait while the client stalls.
  //         connection_failed: the connection ended, or `deadline` expired.
  Task<Result<Semaphore::Permit>> wait_for_handshake_body(Socket& socket, size_t body_size,
                                                          MonotonicTime deadline);
  // Errors: invalid_argument. protocol_error: the size is evidence of a framing error.
  Result<> check_body_size(size_t body_size) const;

  bool has_waiters() const {
    return large_frame_memory_.has_waiters() || medium_frame_memory_.has_waiters();
  }

  // A larger body needs receive_body().
  static constexpr size_t kMaxSmallBodySize = 16_KiB;
  // The protocol's own limit.
  static constexpr size_t kMaxProtocolBodySize = 256_MiB;

 private:
  const size_t max_frame_size_;
  // Separate, so that the time to receive a very large frame does not delay smaller ones.
  Semaphore large_frame_memory_;
  Semaphore medium_frame_memory_;
  Semaphore handshake_memory_{1_MiB};
};

}  // namespace widecore::server
