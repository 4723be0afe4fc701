#pragma once

#include <optional>
#include <vector>

#include "rpc/context.h"
#include "rpc/send_queue_share.h"
#include "rpc/wire_format.h"
#include "runtime/socket.h"
#include "runtime/timer.h"

namespace widecore::rpc {

class Connection;
class Peer;

// The caller's side of one call, embedded in the caller's state. After Peer::start_call() succeeds,
// exactly one of the two callbacks runs, never inline, unless the call is cancelled first. The
// caller enforces its own deadline by cancelling. A callback may destroy or restart the object.
class Call {
 public:
  Call() = default;
  Call(const Call&) = delete;
  Call& operator=(const Call&) = delete;

  bool is_pending() const { return connection_ != nullptr; }
  // Discards the response. The peer may still execute the call.
  void cancel_call();

 protected:
  ~Call() { cancel_call(); }

 private:
  friend class Connection;
  // `payload` is valid during the call.
  virtual void handle_response(Bytes payload) = 0;
  // `error` is the handler's, or else the reason why the connection ended.
  virtual void handle_failure(const Error& error) = 0;

  Connection* connection_ = nullptr;
  uint32_t slot_index_ = 0;
};

// One TCP connection between two cores. Both sides send calls on it, whichever of them connected.
// Ownership: the task that awaits run_outbound() or run_inbound().
class Connection {
 public:
  Connection(Context& context, Peer& peer);
  ~Connection();

  // Both return when the connection has ended and all its calls have failed.
  Task<> run_outbound();
  Task<> run_inbound(Socket socket, Preamble preamble);
  // Detaches from the peer at once; pending calls fail later with `reason`.
  void close_connection(Error reason);

  uint64_t get_id() const { return id_; }
  // True once the other side has identified itself.
  bool is_established() const { return remote_instance_id_.has_value(); }
  std::optional<uint64_t> get_remote_instance_id() const { return remote_instance_id_; }
  // The time since the last traffic, rounded down.
  Duration get_idle_time() const;
  size_t get_unsent_bytes() const {
    return held_output_.size() + (is_connected_ ? socket_.get_unsent_bytes() : 0);
  }
  // See SendQueueShare::is_full().
  bool is_send_queue_full(size_t factor = 1) {
    queue_share_.record_size(get_unsent_bytes());
    return queue_share_.is_full(factor);
  }

  // Returns false if the payload is too large.
  template <typename Serializer>
  bool send_frame(const Frame& header, Serializer&& append_payload) {
    context_.sent_frames.increment();
    is_reply_due_ |= header.kind != FrameKind::pong;
    if (!deferred_output_.empty()) release_deferred_frames();
    return append_frame(get_output(), header, append_payload);
  }
  // Like send_frame(), but the frame leaves ahead of the next other one, or after `max_delay`.
  template <typename Serializer>
  bool defer_frame(const Frame& header, Duration max_delay, Serializer&& append_payload) {
    context_.sent_frames.increment();
    if (!deferral_timer_.is_armed()) deferral_timer_.arm_after(max_delay);
    return append_frame(deferred_output_, header, append_payload);
  }

  // Must precede each request.
  void send_history_if_changed() {
    if (sent_history_epoch_ != context_.history.epoch) [[unlikely]]
      send_history();
  }

  // Both end the send interval at `deadline`, unless the network is congested.
  void expedite_calls(MonotonicTime deadline = {}) {
    if (!is_output_held_) socket_.expedite_output(std::max(deadline, min_call_send_time_));
  }
  void expedite_responses(MonotonicTime deadline = {}) {
    if (!is_output_held_) socket_.expedite_output(std::max(deadline, min_response_send_time_));
  }
  // When a frame for which a read waits is sent. Writes wait longer, so that they can share the
  // send of such a frame.
  MonotonicTime get_read_send_time() const {
    if (is_output_held_) return {};
    return socket_.get_last_send_time() + scale_batching_interval(context_.read_send_interval);
  }

  // Sends a ping, unless one is unanswered. Any input answers it.
  void send_ping();
  // It excludes the time for which a congested network may make both sides hold their frames.
  Duration get_unanswered_ping_time() const {
    if (!ping_time_) return {};
    return std::max(get_cached_time() - *ping_time_ - 2 * congestion_interval_, Duration::zero());
  }

  // Makes `call` pending and returns its id.
  uint64_t register_call(Call& call) {
    if (free_slot_indexes_.empty()) [[unlikely]] {
      free_slot_indexes_.push_back(slots_.size());
      slots_.emplace_back();
    }
    call.connection_ = this;
    call.slot_index_ = free_slot_indexes_.back();
    free_slot_indexes_.pop_back();
    CallSlot& slot = slots_[call.slot_index_];
    slot.call = &call;
    return uint64_t{++slot.generation} << 32 | call.slot_index_;
  }
  void unregister_call(Call& call) {
    slots_[call.slot_index_].call = nullptr;
    free_slot_indexes_.push_back(call.slot_index_);
    call.connection_ = nullptr;
  }

 private:
  static constexpr uint32_t kNoTimestamp = 0;

  struct CallSlot {
    Call* call = nullptr;
    uint32_t generation = 0;  // Distinguishes a late response from one to the slot's next call.
  };

  ByteBuffer& get_output() { return is_output_held_ ? held_output_ : socket_.get_output(); }
  void release_held_output();
  void release_deferred_frames();
  void adopt_socket(Socket socket);
  Task<> receive_frames();
  void dispatch_frame(const Frame& frame);
  void dispatch_request(const Frame& frame);
  void complete_call(const Frame& frame);
  void handle_acceptance(Bytes payload);
  void start_link_timing();
  Duration prepare_socket_send(ByteBuffer& output);
  void append_timing(ByteBuffer& output);
  void handle_timing(const Frame& frame);
  void send_address_versions();
  void send_history();
  void handle_history(Bytes payload);
  void compare_histories();
  void fail_handshake(Error reason);
  void close_for_protocol_error(std::string_view description);
  Task<> fail_pending_calls();
  void send_empty_frame(FrameKind kind);
  void schedule_liveness_check();
  void check_liveness();

  Context& context_;
  Peer& peer_;
  const uint64_t id_;
  Socket socket_;
  bool is_connected_ = false;
  // Frames are held until the socket connects, and while the peer is silent. A thread's sockets
  // share kernel pages of 32 KiB, so each small frame that stays in a socket's queue would pin one.
  bool is_output_held_ = true;
  ByteBuffer held_output_;
  SendQueueShare queue_share_{context_};
  ByteBuffer deferred_output_;
  Timer deferral_timer_{[this] { release_deferred_frames(); }};
  std::optional<uint64_t> remote_instance_id_;
  std::optional<Error> close_reason_;
  std::vector<CallSlot> slots_;
  std::vector<uint32_t> free_slot_indexes_;

  // A `timing` frame joins a send that leaves anyway. It has a timestamp, and echoes the peer's
  // latest one once, plus the time for which that was held here.
  MonotonicTime next_timing_time_;
  uint32_t remote_timestamp_ = kNoTimestamp;
  MonotonicTime remote_timestamp_arrival_time_;
  MonotonicTime input_time_;  // Before the handlers of that input ran.
  // As of the last send. See LinkDelay.
  Duration congestion_interval_{};
  MonotonicTime min_call_send_time_;
  MonotonicTime min_response_send_time_;

  uint64_t sent_address_revision_ = 0;
  LogHistory remote_history_;
  MetadataEpoch sent_history_epoch_;
  MetadataEpoch compared_history_epoch_;  // The local one at the last comparison.
  bool has_history_conflict_ = false;

  // Liveness counts timer ticks and not time, so that a pause of this process expires nothing.
  Timer liveness_timer_;
  std::optional<MonotonicTime> ping_time_;
  bool is_reply_due_ = false;
  bool has_received_input_ = false;
  bool has_partial_frame_ = false;
  uint32_t silent_tick_count_ = 0;
  uint32_t idle_tick_count_ = 0;
};

inline void Call::cancel_call() {
  if (connection_ != nullptr) connection_->unregister_call(*this);
}

}  // namespace widecore::rpc
