#include "server/connection/output_limiter.h"

namespace widecore::server {
namespace {

// Replaces kClientTimeout for a client that reads nothing while others wait for memory.
constexpr Duration kOutputStallTimeout = 1s;

}  // namespace

Task<> OutputLimiter::wait_for_backlog(size_t max_unsent_bytes) {
  if (!co_await socket_.drain_output(max_unsent_bytes, get_client_deadline())) {
    disconnect_client();
  }
}

void OutputLimiter::suspend_client_if_needed(RequestClass request_class, size_t response_size) {
  const bool needs_memory =
      memory_.is_full() && (is_waiting_for_output_ || response_size >= kMinAccountedOutputBytes);
  if (is_client_disconnected_ || (!is_backlogged() && !needs_memory)) [[likely]]
    return;
  if (is_backlogged() || is_waiting_for_output_) {
    admission_.suspend_client(client_);
  } else {
    admission_.suspend_class(client_, request_class);
  }
  if (!is_waiting_for_output_) {
    pending_tasks_.spawn(is_backlogged() ? wait_for_output() : wait_for_output_memory());
  }
}

void OutputLimiter::account_unsent_output() {
  const size_t unsent_bytes = is_client_disconnected_ ? 0 : socket_.get_unsent_bytes();
  const size_t bytes = unsent_bytes < kMinAccountedOutputBytes ? 0 : unsent_bytes;
  if (bytes == accounted_bytes_) [[likely]]
    return;
  memory_.unsent_bytes += bytes - std::exchange(accounted_bytes_, bytes);
  if (!memory_.is_full()) memory_.became_available.notify_all();
  if (bytes != 0 && !is_waiting_for_output_) pending_tasks_.spawn(wait_for_output());
}

Task<> OutputLimiter::wait_for_output() {
  is_waiting_for_output_ = true;
  MonotonicTime deadline = get_client_deadline();
  Duration idle_time{};  // Since the client's last progress.
  while (!is_client_disconnected_ && socket_.get_unsent_bytes() >= kMinAccountedOutputBytes) {
    const MonotonicTime stall_deadline = get_cached_time() + kOutputStallTimeout - idle_time;
    const bool has_sent =
        co_await socket_.drain_output(socket_.get_unsent_bytes() - 1, stall_deadline);
    const bool has_failed = !has_sent && get_cached_time() < stall_deadline;
    idle_time = has_sent ? Duration::zero() : socket_.get_transmission_idle_time();
    if (idle_time < kOutputStallTimeout && !has_failed) {
      deadline = get_client_deadline();
    } else {
      idle_time = {};
      if (has_failed || get_cached_time() >= deadline || memory_.is_full() ||
          memory_.frame_receiver.has_waiters()) {
        disconnect_client();
      }
    }
    account_unsent_output();
    if (socket_.get_unsent_bytes() <= kMaxUnsentBytes / 2) admission_.resume_client(client_);
  }
  is_waiting_for_output_ = false;
  account_unsent_output();
  admission_.resume_client(client_);
}

Task<> OutputLimiter::wait_for_output_memory() {
  co_await memory_.became_available.wait();
  admission_.resume_client(client_);
}

void OutputLimiter::disconnect_client() {
  is_client_disconnected_ = true;
  socket_.close();
}

}  // namespace widecore::server
