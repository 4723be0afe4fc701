#include "runtime/socket.h"

#include <cerrno>
#include <system_error>

#include "runtime/core/core.h"

namespace widecore {
namespace {

// These bound the capacity of the input buffer of a socket that has a budget, or does not read
// ahead.
constexpr size_t kMaxCapacityRatio = 4;
constexpr size_t kMaxSlackBytes = 1_KiB;

std::unexpected<Error> make_socket_error(std::string_view operation, const SocketAddress& address,
                                         int error_number) {
  ErrorCode code = ErrorCode::connection_failed;
  if (error_number == ETIMEDOUT) code = ErrorCode::timeout;
  if (error_number == EADDRINUSE) code = ErrorCode::already_exists;
  return make_error(code, "{} {}: {}", operation, format_socket_address(address),
                    std::generic_category().message(error_number));
}

NetworkDriver& get_network_driver() {
  return get_current_core().get_backend().get_network_driver();
}

}  // namespace

Duration scale_batching_interval(Duration interval) {
  return get_current_core().scale_batching_interval(interval);
}

AcceptedConnection::AcceptedConnection() = default;
AcceptedConnection::AcceptedConnection(std::unique_ptr<UnattachedSocket> socket)
    : socket_(std::move(socket)) {}
AcceptedConnection::AcceptedConnection(AcceptedConnection&& other) noexcept = default;
AcceptedConnection& AcceptedConnection::operator=(AcceptedConnection&& other) noexcept = default;
AcceptedConnection::~AcceptedConnection() = default;

const SocketAddress& AcceptedConnection::get_local_address() const {
  return socket_->local_address;
}
const SocketAddress& AcceptedConnection::get_remote_address() const {
  return socket_->remote_address;
}

Task<Result<ByteBuffer>> AcceptedConnection::read_preamble(size_t size, Duration timeout) {
  ByteBuffer preamble;
  const SystemResult<> result =
      co_await socket_->read_exactly({preamble.extend(size), size}, get_monotonic_time() + timeout);
  if (!result) co_return make_socket_error("read from", get_remote_address(), result.error());
  co_return preamble;
}

std::function<void()> AcceptedConnection::make_abort_function() const {
  return socket_->make_abort_function();
}

bool Socket::InputAwaiter::await_ready() {
  // Moving the staged input resumes receiving, so it waits until the reader needs it.
  const bool needs_input = stream.get_input_size() < min_bytes;
  if (needs_input) stream.prepare_input();
  // The input budget counts sizes, so a few unconsumed bytes must not retain a large capacity.
  // A reader that is about to suspend elsewhere requests this with min_bytes = 0.
  if ((needs_input || min_bytes == 0) &&
      (stream.budget_ != nullptr || stream.is_read_ahead_disabled()) &&
      stream.input_.capacity() > kMaxCapacityRatio * stream.get_input_size() + kMaxSlackBytes) {
    stream.input_ = ByteBuffer(stream.input_.view().substr(stream.consumed_bytes_));
    stream.consumed_bytes_ = 0;
    stream.account_input();
  }
  return stream.get_input_size() >= min_bytes || !stream.can_receive();
}

void Socket::InputAwaiter::await_suspend(std::coroutine_handle<> handle) {
  WIDECORE_ASSERT(stream.awaited_bytes_ == 0, "two tasks wait for the input of one socket");
  stream.awaited_bytes_ = min_bytes;
  stream.reader_ = Waiter(handle);
  if (deadline != kNoDeadline) stream.read_timer_.arm_at(deadline);
  if (stream.is_read_ahead_disabled_ != nullptr || stream.budget_ != nullptr)
    stream.resume_receiving();
}

bool Socket::InputAwaiter::await_resume() {
  stream.awaited_bytes_ = 0;
  return stream.get_input_size() >= min_bytes && !stream.is_closed_;
}

Socket::Socket(AcceptedConnection connection) : stream_(connection.socket_->attach_to_core()) {}

Socket& Socket::operator=(Socket&& other) noexcept {
  Socket previous(std::move(other));
  std::swap(stream_, previous.stream_);
  return *this;
}

Socket::~Socket() {
  if (stream_ == nullptr) return;
  stream_->close();
  stream_->release_stream();
}

const SocketAddress& Socket::get_local_address() const { return stream_->local_address_; }
const SocketAddress& Socket::get_remote_address() const { return stream_->remote_address_; }

Bytes Socket::get_input() const {
  return {stream_->input_.data() + stream_->consumed_bytes_, stream_->get_input_size()};
}

void Socket::consume_input(size_t size) {
  WIDECORE_ASSERT(size <= stream_->get_input_size(), "size={} input_size={}", size,
                  stream_->get_input_size());
  stream_->consumed_bytes_ += size;
}

size_t Socket::get_unconsumed_bytes() const {
  return stream_->get_input_size() + stream_->staged_input_.size();
}

ArrivedInput Socket::get_arrived_input() const { return stream_->get_arrived_input(); }

uint64_t Socket::get_transport_offset(size_t size) const {
  return stream_->get_transport_offset(stream_->get_consumed_offset() + size);
}

void Socket::set_batching_intervals(BatchingIntervals intervals) {
  stream_->set_batching_intervals(intervals);
}

void Socket::set_send_hook(std::function<Duration(ByteBuffer& output)> hook) {
  stream_->send_hook_ = std::move(hook);
}

void Socket::set_read_ahead_switch(const bool& is_disabled) {
  stream_->set_read_ahead_switch(is_disabled);
}

void Socket::enable_input_budget() { stream_->enable_input_budget(); }

ByteBuffer& Socket::get_output() {
  stream_->request_flush();
  return stream_->output_;
}

void Socket::expedite_output(MonotonicTime deadline) {
  if (deadline >= stream_->next_send_time_) return;
  stream_->next_send_time_ = deadline;
  stream_->send_timer_.cancel();
  stream_->request_flush();
}

MonotonicTime Socket::get_last_send_time() const { return stream_->last_send_time_; }

size_t Socket::get_unsent_bytes() const { return stream_->get_unsent_bytes(); }

Duration Socket::get_transmission_idle_time() const {
  return stream_->get_transmission_idle_time();
}

uint64_t Socket::get_sent_offset() const { return stream_->get_sent_offset(); }

OutputDelivery Socket::get_output_delivery() const { return stream_->get_output_delivery(); }

Task<bool> Socket::drain_output(size_t max_unsent_bytes, MonotonicTime deadline) {
  SocketStream& stream = *stream_;
  while (stream.state_ != SocketStream::State::failed) {
    if (stream.get_unsent_bytes() <= max_unsent_bytes) co_return true;
    if (!co_await stream.output_drained_.wait_until(deadline)) break;
  }
  co_return false;
}

bool Socket::is_open() const { return stream_ != nullptr && stream_->can_receive(); }

Error Socket::get_error() const {
  std::string reason = std::generic_category().message(stream_->error_number_);
  if (stream_->error_number_ == 0) reason = is_open() ? "timed out" : "closed by the peer";
  if (stream_->error_number_ == ECONNABORTED) reason = "closed locally";
  return {
      ErrorCode::connection_failed,
      fmt::format("connection with {}: {}", format_socket_address(get_remote_address()), reason)};
}

void Socket::close() {
  if (stream_ != nullptr) stream_->close();
}

Listener::Listener() = default;
Listener::Listener(std::unique_ptr<ListenerHandle> handle) : handle_(std::move(handle)) {}
Listener::Listener(Listener&& other) noexcept = default;
Listener& Listener::operator=(Listener&& other) noexcept = default;
Listener::~Listener() = default;

const SocketAddress& Listener::get_address() const { return handle_->address; }

Task<Result<AcceptedConnection>> Listener::accept_connection() {
  std::unique_ptr<UnattachedSocket> socket = co_await handle_->accept_connection();
  if (socket) co_return AcceptedConnection(std::move(socket));
  co_return make_error(ErrorCode::connection_failed, "the listener on {} is closed",
                       format_socket_address(get_address()));
}

void Listener::close() {
  if (handle_) handle_->close();
}

Result<Listener> listen_on(const SocketAddress& address) {
  auto handle = get_network_driver().listen_on(address);
  if (!handle) return make_socket_error("listen on", address, handle.error());
  return Listener(std::move(*handle));
}

Task<Result<Socket>> connect_to(SocketAddress destination, ConnectOptions options) {
  auto socket = co_await get_network_driver().connect_to(destination, options);
  if (!socket) co_return make_socket_error("connect to", destination, socket.error());
  co_return Socket(AcceptedConnection(std::move(*socket)));
}

Task<Result<SocketAddress>> resolve_address(std::string text, uint16_t default_port) {
  CO_ASSIGN_OR_RETURN(const HostAndPort parts, split_host_and_port(text, default_port));
  if (const Result<IpAddress> ip = parse_ip_address(parts.host)) {
    co_return SocketAddress{*ip, parts.port};
  }
  const std::optional<IpAddress> ip = co_await get_network_driver().resolve_name(parts.host);
  if (!ip) co_return make_error(ErrorCode::not_found, "cannot resolve host name '{}'", parts.host);
  co_return SocketAddress{*ip, parts.port};
}

}  // namespace widecore
