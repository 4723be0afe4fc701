#pragma once

#include "base/bytes.h"
#include "runtime/core/input_budget.h"
#include "runtime/socket.h"
#include "runtime/synchronization.h"

namespace widecore {

class Core;

// The buffers and state of one connection. A backend derives from it and supplies the transport.
// It is linked into its core's flush list while it has output to send.
class SocketStream : public ListNode {
 public:
  SocketStream(const SocketAddress& local_address, const SocketAddress& remote_address);

  // Starts one send of all buffered output, unless a send is in progress.
  void flush_output();
  // Ends a pending receive without loss of input. The next one obeys the current limits.
  virtual void cancel_receive() {}

 protected:
  virtual ~SocketStream() = default;

  // Sends a prefix of `bytes`, and later calls complete_send() or handle_failure().
  virtual void start_send(Bytes bytes) = 0;
  // Called when is_input_full() or is_receiving_deferred() may have become false.
  virtual void resume_receiving() = 0;
  // Called once. Later deliveries and completions are ignored.
  virtual void close_transport() = 0;
  // Called after close_transport(); deletes the stream once no operation refers to it.
  virtual void release_stream() = 0;

  virtual void set_batching_intervals(BatchingIntervals intervals) { intervals_ = intervals; }
  virtual void set_read_ahead_switch(const bool& is_disabled) {
    is_read_ahead_disabled_ = &is_disabled;
  }
  virtual void enable_input_budget();
  bool is_read_ahead_disabled() const {
    return (is_read_ahead_disabled_ != nullptr && *is_read_ahead_disabled_) || is_over_budget();
  }
  // A transport calls it before each receive, unless is_input_full(). Returns the most bytes that
  // the receive may deliver, or SIZE_MAX.
  size_t prepare_receive();

  // See Socket. `input_offset` counts delivered bytes, and is at least get_consumed_offset().
  virtual ArrivedInput get_arrived_input() const = 0;
  virtual uint64_t get_transport_offset(uint64_t input_offset) const { return input_offset; }
  virtual Duration get_transmission_idle_time() const { return Duration::max(); }
  virtual uint64_t get_sent_offset() const { return sent_offset_; }
  virtual OutputDelivery get_output_delivery() const = 0;
  uint64_t get_delivered_offset() const { return delivered_offset_; }
  uint64_t get_consumed_offset() const {
    return delivered_offset_ - get_input_size() - staged_input_.size();
  }

  // While batches_receives(), a transport calls defer_receiving() after each receive that emptied
  // the kernel's buffer, and starts none while is_receiving_deferred(). It is false while input is
  // too sparse for two messages to share a receive.
  bool batches_receives() const { return is_input_dense_; }
  void defer_receiving();
  bool is_receiving_deferred() const { return receive_timer_.is_armed(); }

  void deliver_input(Bytes bytes);
  void handle_end_of_input();
  void handle_failure(int error_number);
  void complete_send(size_t sent_bytes);
  bool is_input_full() const {
    if (is_read_ahead_disabled()) [[unlikely]]
      return get_input_size() >= awaited_bytes_;
    return staged_input_.size() >=
           (batches_receives() ? kMaxBatchedStagedInputBytes : kMaxStagedInputBytes);
  }
  bool can_receive() const { return state_ == State::open; }
  size_t get_unsent_bytes() const { return output_.size() + sending_.size() - sent_bytes_; }

 private:
  friend class Socket;
  enum class State : uint8_t { open, input_ended, failed };
  static constexpr size_t kMaxStagedInputBytes = 256_KiB;
  // For the sockets of clients, which may be thousands.
  static constexpr size_t kMaxBatchedStagedInputBytes = 16_KiB;
  // A larger batch saves nothing more, so it is sent before the end of the interval.
  static constexpr size_t kMaxBatchBytes = 64_KiB;

  size_t get_input_size() const { return input_.size() - consumed_bytes_; }
  bool is_over_budget() const { return budget_ != nullptr && budget_->is_exhausted(); }
  // Consumed input counts until prepare_input() discards it.
  void account_input() {
    if (budget_ != nullptr) budget_->set_bytes(account_, input_.size() + staged_input_.size());
  }
  // Invalidates the reader's view and moves the staged input behind it.
  void prepare_input();
  void measure_input_density();
  void request_flush();
  void wake_reader();
  void close();

  Core& core_;
  const SocketAddress local_address_;
  const SocketAddress remote_address_;
  State state_ = State::open;
  bool is_closed_ = false;
  int error_number_ = 0;

  // The reader's view must not move, so input goes to `staged_input_` unless the reader waits.
  ByteBuffer input_;
  ByteBuffer staged_input_;
  uint64_t delivered_offset_ = 0;
  size_t consumed_bytes_ = 0;
  size_t awaited_bytes_ = 0;  // Not 0 from the reader's suspension to its resumption.
  const bool* is_read_ahead_disabled_ = nullptr;
  InputBudget* budget_ = nullptr;
  InputBudget::Account account_{*this};
  Waiter reader_;
  Timer read_timer_;

  ByteBuffer output_;
  ByteBuffer sending_;
  size_t sent_bytes_ = 0;
  uint64_t sent_offset_ = 0;
  ConditionVariable output_drained_;

  BatchingIntervals intervals_;
  std::function<Duration(ByteBuffer&)> send_hook_;
  MonotonicTime last_send_time_;
  MonotonicTime next_send_time_;
  MonotonicTime last_receive_time_;
  Duration mean_receive_gap_{};
  bool is_input_dense_ = false;
  Timer send_timer_;
  Timer receive_timer_;
};

}  // namespace widecore
