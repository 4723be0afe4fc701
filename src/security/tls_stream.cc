#include "security/tls_stream.h"

#include <openssl/err.h>

#include <algorithm>
#include <array>
#include <vector>

#include "base/assert.h"
#include "runtime/core/core.h"

namespace widecore::security {
namespace {

// The most bytes that are encrypted or decrypted without yielding: about 30 us.
constexpr size_t kMaxStepBytes = 64_KiB;
// How long a closed connection waits for the kernel to accept its last alert.
constexpr Duration kAlertTimeout = 1s;

// A stream whose transport is another socket, so that plain sockets pay nothing for TLS.
class TlsStream final : public SocketStream {
 public:
  TlsStream(Socket transport, TlsEngine engine)
      : SocketStream(transport.get_local_address(), transport.get_remote_address()),
        transport_(std::move(transport)),
        engine_(std::move(engine)) {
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
  ArrivedInput get_arrived_input() const override { return transport_.get_arrived_input(); }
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
    if (SSL_write(engine_.get(), plaintext.data(), plaintext.size()) <= 0)
      co_return fail_protocol();
    engine_.export_ciphertext(transport_);
    // The bytes count as sent only once the kernel has them, or close() would discard them.
    if (!co_await transport_.drain_output()) co_return handle_failure(ECONNRESET);
    complete_send(plaintext.size());
  }

  // OpenSSL has already produced the alert of a protocol error.
  Task<> send_last_alert() {
    if (!has_protocol_failed_) {
      SSL_shutdown(engine_.get());
      ERR_clear_error();
      engine_.export_ciphertext(transport_);
    }
    co_await transport_.drain_output(0, get_cached_time() + kAlertTimeout);
    transport_.close();
  }

  Task<> receive_records() {
    while (can_receive() && decrypt_input()) {
      while (can_receive() && is_input_full()) co_await input_capacity_.wait();
      co_await yield_if_needed();
      // A peer that requests key updates and never reads must not grow the output.
      if (transport_.get_unsent_bytes() > 2 * kMaxStepBytes) {
        co_await transport_.drain_output(2 * kMaxStepBytes);
      }
      if (!can_receive() || !co_await transport_.wait_for_input()) break;
      transport_.consume_input(engine_.import_ciphertext(transport_.get_input()));
    }
    handle_end_of_input();
  }

  // Returns false at the end of the stream.
  bool decrypt_input() {
    std::array<char, SSL3_RT_MAX_PLAIN_LENGTH> plaintext;
    record_ends_.erase(record_ends_.begin(), find_record(get_consumed_offset()));
    const uint64_t imported_offset = transport_.get_transport_offset(0);
    int size = 0;
    while ((size = SSL_read(engine_.get(), plaintext.data(), plaintext.size())) > 0) {
      deliver_input({plaintext.data(), static_cast<size_t>(size)});
      record_ends_.emplace_back(get_delivered_offset(),
                                imported_offset - BIO_ctrl_pending(SSL_get_rbio(engine_.get())));
    }
    const int status = SSL_get_error(engine_.get(), size);
    engine_.export_ciphertext(transport_);
    if (status != SSL_ERROR_WANT_READ && status != SSL_ERROR_ZERO_RETURN) fail_protocol();
    return status == SSL_ERROR_WANT_READ;
  }

  void fail_protocol() {
    // An entry left in the thread's error queue would fail the next call for another connection.
    ERR_clear_error();
    has_protocol_failed_ = true;
    handle_failure(EPROTO);
  }

  Socket transport_;
  TlsEngine engine_;
  std::vector<RecordEnd> record_ends_;  // From the last consumed byte on.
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

TlsEngine::TlsEngine(SSL_CTX* context) : connection_(SSL_new(context), SSL_free) {
  WIDECORE_ASSERT(connection_ != nullptr);
  SSL_set_bio(get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
}

size_t TlsEngine::import_ciphertext(Bytes input) {
  const auto size = static_cast<int>(std::min(input.size(), kMaxStepBytes));
  WIDECORE_ASSERT(size == 0 || BIO_write(SSL_get_rbio(get()), input.data(), size) == size);
  return size;
}

void TlsEngine::export_ciphertext(Socket& transport) {
  BIO* output = SSL_get_wbio(get());
  if (const size_t size = BIO_ctrl_pending(output); size > 0) {
    BIO_read(output, transport.get_output().extend(size), size);
  }
}

Socket make_tls_socket(Socket transport, TlsEngine engine) {
  return Socket(AcceptedConnection(
      std::make_unique<AttachedSocket>(new TlsStream(std::move(transport), std::move(engine)))));
}

}  // namespace widecore::security
