#include "security/tls_stream.h"

#include <algorithm>
#include <vector>

#include "runtime/core/core.h"

namespace widecore::security {
namespace {

// The most bytes that are encrypted without yielding: about 30 us.
constexpr size_t kMaxStepBytes = 64_KiB;
// How long a closed connection waits for the kernel to accept its last alert.
constexpr Duration kAlertTimeout = 1s;
// The input ends if the peer stalls inside a record. The reader of the plaintext cannot see that.
constexpr Duration kRecordTimeout = 60s;

// All connections share these, so they stay in the CPU cache.
thread_local ByteBuffer plaintext_buffer;
thread_local ByteBuffer reply_buffer;

// A stream whose transport is another socket, so that plain sockets pay nothing for TLS.
class TlsStream final : public SocketStream {
 public:
  TlsStream(Socket transport, std::unique_ptr<RecordLayer> records)
      : SocketStream(transport.get_local_address(), transport.get_remote_address()),
        transport_(std::move(transport)),
        records_(std::move(records)) {
    tasks_.spawn(receive_records());
  }

 private:
  // The end of a decrypted record, in the plaintext and in the ciphertext.
  struct RecordEnd {
    uint64_t input_offset = 0;
    uint64_t transport_offset = 0;
  };

  void start_send(Bytes bytes) override {
    tasks_.spawn(send_records(bytes.substr(0, kMaxStepBytes)));
  }
  void resume_receiving() override { input_capacity_.notify_all(); }
  // Sends are batched before encryption, into one record.
  void set_batching_intervals(BatchingIntervals intervals) override {
    SocketStream::set_batching_intervals({.send = intervals.send});
    transport_.set_batching_intervals({.receive = intervals.receive});
  }
  void set_read_ahead_switch(const bool& is_disabled) override {
    SocketStream::set_read_ahead_switch(is_disabled);
    transport_.set_read_ahead_switch(is_disabled);
  }
  void enable_input_budget() override {
    SocketStream::enable_input_budget();
    transport_.enable_input_budget();
  }
  ArrivedInput get_arrived_input() const override { return transport_.get_arrived_input(); }
  Duration get_transmission_idle_time() const override {
    return transport_.get_transmission_idle_time();
  }
  // The plaintext of a step counts as unsent until its end, so its ciphertext must not count too.
  uint64_t get_sent_offset() const override {
    return step_start_offset_.value_or(transport_.get_sent_offset());
  }
  OutputDelivery get_output_delivery() const override { return transport_.get_output_delivery(); }
  uint64_t get_transport_offset(uint64_t input_offset) const override {
    const auto record = find_record(input_offset);
    return record == record_ends_.end() ? 0 : record->transport_offset;
  }
  void close_transport() override {
    input_capacity_.notify_all();
    // close_notify would tell the peer that a truncated stream is complete.
    if (get_unsent_bytes() > 0 || (has_protocol_failed_ && transport_.get_unsent_bytes() == 0)) {
      return transport_.close();
    }
    tasks_.spawn(send_last_alert());
  }
  void release_stream() override {
    [](TlsStream* stream) -> DetachedTask {
      co_await stream->tasks_.wait();
      delete stream;
    }(this);
  }

  std::vector<RecordEnd>::const_iterator find_record(uint64_t input_offset) const {
    return std::ranges::lower_bound(record_ends_, input_offset, {}, &RecordEnd::input_offset);
  }

  Task<> send_records(Bytes plaintext) {
    step_start_offset_ = transport_.get_sent_offset();
    if (records_->encrypt_bytes(plaintext, transport_.get_output()) ==
        RecordLayer::Status::failed) {
      co_return fail_protocol();
    }
    // The bytes count as sent only once the kernel has them, or close() would discard them.
    if (!co_await transport_.drain_output()) co_return handle_failure(ECONNRESET);
    step_start_offset_.reset();
    complete_send(plaintext.size());
  }

  // A protocol error has already produced its alert.
  Task<> send_last_alert() {
    if (!has_protocol_failed_) records_->append_close_notify(transport_.get_output());
    co_await transport_.drain_output(0, get_cached_time() + kAlertTimeout);
    transport_.close();
  }

  Task<> receive_records() {
    while (can_receive() && co_await transport_.wait_for_input()) {
      const MonotonicTime deadline = get_cached_time() + kRecordTimeout;
      if (!co_await transport_.wait_for_input(kRecordHeaderSize, deadline)) break;
      const size_t size = get_record_size(transport_.get_input());
      if (!co_await transport_.wait_for_input(size, deadline) || !can_receive()) break;
      decrypt_record(size);
      // This frees the ciphertext of a connection whose plaintext is not being read.
      if (is_input_full()) std::ignore = co_await transport_.wait_for_input(0);
      while (can_receive() && is_input_full()) co_await input_capacity_.wait();
      if (!transport_.get_input().empty()) co_await yield_if_needed();
      // A peer that requests key updates and never reads must not grow the output.
      if (transport_.get_unsent_bytes() > 2 * kMaxStepBytes) {
        co_await transport_.drain_output(2 * kMaxStepBytes);
      }
    }
    handle_end_of_input();
  }

  void decrypt_record(size_t size) {
    reply_buffer.clear();
    const RecordLayer::Status status = records_->decrypt_record(
        transport_.get_input().substr(0, size), plaintext_buffer, reply_buffer);
    transport_.consume_input(size);
    if (!reply_buffer.empty()) transport_.get_output().append(reply_buffer);
    if (status == RecordLayer::Status::failed) return fail_protocol();
    if (status == RecordLayer::Status::closed) return handle_end_of_input();
    if (plaintext_buffer.empty()) return;
    record_ends_.erase(record_ends_.begin(), find_record(get_consumed_offset()));
    deliver_input(plaintext_buffer);
    record_ends_.emplace_back(get_delivered_offset(), transport_.get_transport_offset(0));
  }

  void fail_protocol() {
    has_protocol_failed_ = true;
    handle_failure(EPROTO);
  }

  Socket transport_;
  const std::unique_ptr<RecordLayer> records_;
  std::vector<RecordEnd> record_ends_;         // From the last consumed byte on.
  std::optional<uint64_t> step_start_offset_;  // While send_records() runs.
  bool has_protocol_failed_ = false;
  ConditionVariable input_capacity_;
  WaitGroup tasks_;
};

// Hands an existing stream of the current core to a Socket.
class AttachedSocket final : public UnattachedSocket {
 public:
  explicit AttachedSocket(SocketStream* stream) : stream_(stream) {}

  Task<SystemResult<>> read_exactly(std::span<char>, MonotonicTime) override {
    co_return std::unexpected(EOPNOTSUPP);
  }
  SocketStream* attach_to_core() override { return stream_; }
  // A Socket adopts this object at once.
  std::function<void()> make_abort_function() const override { return nullptr; }

 private:
  SocketStream* stream_;
};

}  // namespace

Socket make_tls_socket(Socket transport, std::unique_ptr<RecordLayer> records) {
  return Socket(AcceptedConnection(
      std::make_unique<AttachedSocket>(new TlsStream(std::move(transport), std::move(records)))));
}

}  // namespace widecore::security
