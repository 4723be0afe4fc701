#pragma once

#include <cstddef>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "base/bytes.h"
#include "base/result.h"
#include "runtime/clock.h"
#include "runtime/socket_address.h"
#include "runtime/synchronization.h"
#include "runtime/task.h"

// TCP, always with TCP_NODELAY.
namespace widecore {

class ListenerHandle;
class SocketStream;
class UnattachedSocket;

// A send or a receive costs the kernel more than several requests cost this process, so a busy core
// trades latency for larger batches. These are the least times between two of them on one socket
// when its core is fully loaded. They shrink with the load, to nothing on a lightly loaded core.
// See journal/design/socket-batching.md.
struct BatchingIntervals {
  Duration send{};
  Duration receive{};
};

// The TCP bytes of a connection that have reached this host, whether or not they were read.
struct ArrivedInput {
  uint64_t end_offset = 0;
  Duration min_age{};      // Of the last byte.
  bool has_ended = false;  // The peer's end of stream or reset has arrived too.
};

// What TCP knows about the output that the kernel has accepted.
struct OutputDelivery {
  uint64_t acknowledged_offset = 0;
  Duration min_round_trip{};
  bool is_receiver_full = false;  // The output waits for the peer to read, and not for the network.
};

// Returns `interval`, which is meant for a fully loaded core, reduced for the current load.
Duration scale_batching_interval(Duration interval);

// A connection that belongs to no core yet, so it may be moved to another core. Destruction closes
// it.
class AcceptedConnection {
 public:
  AcceptedConnection();
  explicit AcceptedConnection(std::unique_ptr<UnattachedSocket> socket);
  AcceptedConnection(AcceptedConnection&& other) noexcept;
  AcceptedConnection& operator=(AcceptedConnection&& other) noexcept;
  ~AcceptedConnection();

  const SocketAddress& get_local_address() const;
  const SocketAddress& get_remote_address() const;
  // Reads exactly `size` bytes and no more. Errors: timeout, connection_failed.
  Task<Result<ByteBuffer>> read_preamble(size_t size, Duration timeout);
  // The function ends the connection, if it still exists, whichever core has adopted it by then.
  std::function<void()> make_abort_function() const;

 private:
  friend class Socket;
  std::unique_ptr<UnattachedSocket> socket_;
};

// A buffered connection with one reading task and any number of writers.
// Ownership: the core that connected or adopted it. Destruction calls close(); tasks that wait on
// it must have ended by then.
class Socket {
 public:
  // `co_await` returns false if the connection ended or the deadline expired first.
  struct InputAwaiter {
    SocketStream& stream;
    size_t min_bytes;
    MonotonicTime deadline;

    bool await_ready();
    void await_suspend(std::coroutine_handle<> handle);
    bool await_resume();
  };

  // A default-constructed socket supports only is_open(), close() and assignment.
  Socket() = default;
  // Adopts `connection` on the current core.
  explicit Socket(AcceptedConnection connection);
  Socket(Socket&& other) noexcept : stream_(std::exchange(other.stream_, nullptr)) {}
  Socket& operator=(Socket&& other) noexcept;
  ~Socket();

  const SocketAddress& get_local_address() const;
  const SocketAddress& get_remote_address() const;

  // Waits until get_input() has at least `min_bytes`; to wait for more, pass its size plus one.
  // Receiving pauses while about 256 KiB have arrived that the reader has not waited for.
  [[nodiscard]] InputAwaiter wait_for_input(size_t min_bytes = 1,
                                            MonotonicTime deadline = kNoDeadline) {
    return {*stream_, min_bytes, deadline};
  }
  // The unconsumed input. Its bytes, consumed or not, stay valid until the next wait_for_input().
  Bytes get_input() const;
  void consume_input(size_t size);
  // The size of get_input(), and of what has been received behind it.
  size_t get_unconsumed_bytes() const;
  // This is a system call.
  ArrivedInput get_arrived_input() const;
  // The value of ArrivedInput::end_offset at which the first `size` bytes of get_input() were
  // complete. Both require that no preamble was read.
  uint64_t get_transport_offset(size_t size) const;

  // Call it before the first wait_for_input(). By default both intervals are zero.
  void set_batching_intervals(BatchingIntervals intervals);
  // `hook` runs before each send, and may append to its bytes. It returns a lower bound of the send
  // interval that starts then, which does not depend on the load.
  void set_send_hook(std::function<Duration(ByteBuffer& output)> hook);
  // While `is_disabled` is true, the socket receives only while its reader waits, and the kernel
  // buffers the rest. The flag must outlive the socket.
  void set_read_ahead_switch(const bool& is_disabled);
  // The sockets for which this was called stop reading ahead while their input together is too
  // large for the core's memory; see InputBudget. Call it at most once, before close().
  void enable_input_budget();

  // Bytes appended to the returned buffer are sent at the end of this loop iteration, or of the
  // send interval, in one send. It may already hold other messages. Call again after every
  // suspension. Once the connection has ended, output is discarded.
  ByteBuffer& get_output();
  // Ends the current send interval at `deadline`, unless it ends earlier.
  void expedite_output(MonotonicTime deadline = {});
  MonotonicTime get_last_send_time() const;
  // The bytes that the kernel has not accepted yet. Writers bound this themselves.
  size_t get_unsent_bytes() const;
  // The time since the kernel last passed output to the peer, or Duration::max() if only
  // get_unsent_bytes() tells that. Linux accepts more output only once a third of its buffer of up
  // to 4 MiB is free, so that size is constant for seconds while a slow peer reads. This is a
  // system call.
  Duration get_transmission_idle_time() const;
  // The TCP bytes that the kernel has accepted.
  uint64_t get_sent_offset() const;
  // This is a system call.
  OutputDelivery get_output_delivery() const;
  // Waits until get_unsent_bytes() is at most `max_unsent_bytes`. Returns false if the connection
  // ended or `deadline` expired first.
  Task<bool> drain_output(size_t max_unsent_bytes = 0, MonotonicTime deadline = kNoDeadline);

  // False after close(), an error or the peer's end of stream. Input that arrived before the last
  // two stays readable, and output is still sent after the peer's end of stream.
  bool is_open() const;
  // Why the connection ended; the code is connection_failed.
  Error get_error() const;
  // Discards unsent output (await drain_output() first to keep it) and wakes all waiters.
  void close();

 private:
  SocketStream* stream_ = nullptr;
};

// Ownership: the creating core. Destruction closes it; the accepting task must have ended by then.
class Listener {
 public:
  Listener();
  explicit Listener(std::unique_ptr<ListenerHandle> handle);
  Listener(Listener&& other) noexcept;
  Listener& operator=(Listener&& other) noexcept;
  ~Listener();

  // Has the assigned port if port 0 was requested.
  const SocketAddress& get_address() const;
  // One task at a time. Transient errors, such as the descriptor limit, are retried.
  // Errors: connection_failed: close() was called.
  Task<Result<AcceptedConnection>> accept_connection();
  void close();

 private:
  std::unique_ptr<ListenerHandle> handle_;
};

// Errors: already_exists: the address is in use. connection_failed: any other cause.
Result<Listener> listen_on(const SocketAddress& address);

struct ConnectOptions {
  // The local address to bind. The IP address may be the wildcard, and the port may be 0.
  std::optional<SocketAddress> source;
  Duration timeout = 2s;
};

// Errors: timeout. already_exists: the source port is in use. connection_failed: any other cause.
Task<Result<Socket>> connect_to(SocketAddress destination, ConnectOptions options = {});

// Resolves "host" or "host:port", numeric or by name. Errors: invalid_argument, not_found.
Task<Result<SocketAddress>> resolve_address(std::string text, uint16_t default_port);

}  // namespace widecore
