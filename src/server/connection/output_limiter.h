#pragma once

#include "runtime/socket.h"
#include "server/admission/admission_queue.h"
#include "server/admission/frame_receiver.h"

namespace widecore::server {

// Bounds the handshake, and the wait for the remainder of a frame or for a client to read.
inline constexpr Duration kClientTimeout = 60s;

inline MonotonicTime get_client_deadline() { return get_cached_time() + kClientTimeout; }

// The unsent output of those connections of one core that are far behind in sending.
struct OutputMemory {
  bool is_full() const { return unsent_bytes > max_unsent_bytes; }

  const size_t max_unsent_bytes;
  // A client that stalls also holds the memory of its queued large frames.
  const FrameReceiver& frame_receiver;
  size_t unsent_bytes = 0;
  ConditionVariable became_available;
};

// The back-pressure of one connection's output: it suspends the requests of a client that is behind
// in reading, and closes the connection of one that has stalled.
class OutputLimiter {
 public:
  // From this size on, the unsent output of a connection counts against the server's limit.
  static constexpr size_t kMinAccountedOutputBytes = 128_KiB;

  // `pending_tasks` counts the tasks that this object starts, and it must outlive them.
  OutputLimiter(Socket& socket, OutputMemory& memory, AdmissionQueue& admission,
                AdmissionQueue::Client& client, WaitGroup& pending_tasks)
      : socket_(socket),
        memory_(memory),
        admission_(admission),
        client_(client),
        pending_tasks_(pending_tasks) {}

  // The client has stalled, and its queued requests are dropped.
  bool is_client_disconnected() const { return is_client_disconnected_; }
  bool is_backlogged() const {
    return socket_.get_unsent_bytes() > kMaxUnsentBytes && !is_client_disconnected_;
  }
  // Completes when at most `max_unsent_bytes` are unsent, or is_client_disconnected().
  Task<> wait_for_backlog(size_t max_unsent_bytes = kMaxUnsentBytes / 2);

  // Suspends the client, or only its requests of `request_class`, unless a response of
  // `response_size` bytes may be produced now.
  void suspend_client_if_needed(RequestClass request_class, size_t response_size);
  // Whether a response of this size would add to unsent output that exceeds its limit already.
  bool would_exceed_limit(size_t response_size) const {
    return memory_.is_full() && (response_size >= kMinAccountedOutputBytes ||
                                 (response_size >= kMinDiscardedBytes && is_backlogged()));
  }
  // Call after a response was appended.
  void account_unsent_output();

 private:
  // Above this, a connection's requests wait until the client has consumed its responses.
  static constexpr size_t kMaxUnsentBytes = 512_KiB;
  // The smallest permit of a request covers about this much.
  static constexpr size_t kMinDiscardedBytes = 16_KiB;

  // Accounts for the unsent output until the client has read most of it, or stalls. Both then end
  // the suspension of its requests.
  Task<> wait_for_output();
  Task<> wait_for_output_memory();
  void disconnect_client();

  Socket& socket_;
  OutputMemory& memory_;
  AdmissionQueue& admission_;
  AdmissionQueue::Client& client_;
  WaitGroup& pending_tasks_;
  size_t accounted_bytes_ = 0;  // This connection's part of OutputMemory::unsent_bytes.
  bool is_waiting_for_output_ = false;
  bool is_client_disconnected_ = false;
};

}  // namespace widecore::server
