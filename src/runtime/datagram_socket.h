#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"
#include "runtime/socket_address.h"
#include "runtime/synchronization.h"

// UDP. A datagram may be lost, duplicated or reordered, and no error is reported for it.
namespace widecore {

class DatagramTransport;

// It fits the smallest MTU of IPv6, so no path fragments it.
constexpr size_t kMaxDatagramSize = 1232;
// The datagrams that one append_output() may produce. They fit one receive buffer together.
constexpr size_t kMaxDatagramRunLength = 12;

struct Datagram {
  SocketAddress source;
  Bytes payload;
};

// Consecutive bytes of output, which leave as datagrams of kMaxDatagramSize and a shorter last one.
struct DatagramRun {
  SocketAddress destination;
  size_t size = 0;
};

// A buffered, unconnected socket with one reading task and any number of writers.
// Ownership: the core that opened it. The reading task must have ended before its destruction.
class DatagramSocket final : public ListNode {
 public:
  // Port 0 selects a free port.
  // Errors: already_exists: the address is in use. connection_failed: any other cause.
  static Result<std::unique_ptr<DatagramSocket>> open(const SocketAddress& address);
  ~DatagramSocket();

  // Both require is_open().
  const SocketAddress& get_address() const;
  // The kernel memory for unread datagrams, of which each takes up to 4 KiB. The excess is lost.
  size_t get_receive_buffer_bytes() const;

  // Ends when take_datagram() has another datagram, or the socket is closed.
  [[nodiscard]] ConditionVariable::Awaiter wait_for_input() { return has_input_.wait(); }
  // The payload is valid until the next call.
  std::optional<Datagram> take_datagram();

  // Returns `size` bytes for the caller to fill before any other call. They are sent as one
  // DatagramRun, at the latest at the end of this loop iteration.
  std::span<char> append_output(const SocketAddress& destination, size_t size);

  bool is_open() const { return transport_ != nullptr; }
  // Discards unsent output, and wakes the reader.
  void close();

  // For the backend.
  void deliver_datagram(const Datagram& datagram);
  void flush_output();

 private:
  DatagramSocket();

  std::unique_ptr<DatagramTransport> transport_;
  // Sequences of InputHeader and payload. The reader's view must not move, so the backend appends
  // to `staged_input_`.
  ByteBuffer input_;
  ByteBuffer staged_input_;
  size_t consumed_bytes_ = 0;
  Event has_input_;
  ByteBuffer output_;
  std::vector<DatagramRun> output_runs_;
};

// A number that no other process can predict. In a simulation it follows from the seed.
uint64_t generate_secret_token();

}  // namespace widecore
