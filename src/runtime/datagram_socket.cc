#include "runtime/datagram_socket.h"

#include <cerrno>
#include <system_error>

#include "runtime/core/core.h"

namespace widecore {
namespace {

// More than a backend delivers in one loop iteration.
constexpr size_t kMaxStagedInputBytes = 2_MiB;
// Bounds the duration of one send, and keeps the output in the CPU cache.
constexpr size_t kMaxOutputRunCount = 16;

struct InputHeader {
  SocketAddress source;
  uint32_t size = 0;
};

}  // namespace

DatagramSocket::DatagramSocket() = default;
DatagramSocket::~DatagramSocket() = default;

Result<std::unique_ptr<DatagramSocket>> DatagramSocket::open(const SocketAddress& address) {
  std::unique_ptr<DatagramSocket> socket(new DatagramSocket());
  auto transport = get_current_core().get_backend().get_network_driver().open_datagram_transport(
      address, *socket);
  if (!transport) {
    return make_error(
        transport.error() == EADDRINUSE ? ErrorCode::already_exists : ErrorCode::connection_failed,
        "bind UDP address {}: {}", format_socket_address(address),
        std::generic_category().message(transport.error()));
  }
  socket->transport_ = std::move(*transport);
  return socket;
}

const SocketAddress& DatagramSocket::get_address() const { return transport_->address; }

size_t DatagramSocket::get_receive_buffer_bytes() const { return transport_->receive_buffer_bytes; }

void DatagramSocket::deliver_datagram(const Datagram& datagram) {
  if (staged_input_.size() >= kMaxStagedInputBytes) return;
  const InputHeader header{datagram.source, static_cast<uint32_t>(datagram.payload.size())};
  std::memcpy(staged_input_.extend(sizeof(header)), &header, sizeof(header));
  staged_input_.append(datagram.payload);
  has_input_.set();
}

std::optional<Datagram> DatagramSocket::take_datagram() {
  if (!is_open()) return std::nullopt;
  if (consumed_bytes_ == input_.size()) {
    consumed_bytes_ = 0;
    input_.clear();
    if (staged_input_.empty()) {
      has_input_.reset();
      return std::nullopt;
    }
    input_.swap(staged_input_);
  }
  InputHeader header;
  std::memcpy(&header, input_.data() + consumed_bytes_, sizeof(header));
  const Bytes payload = input_.view().substr(consumed_bytes_ + sizeof(header), header.size);
  consumed_bytes_ += sizeof(header) + header.size;
  return Datagram{header.source, payload};
}

std::span<char> DatagramSocket::append_output(const SocketAddress& destination, size_t size) {
  WIDECORE_ASSERT(size > 0 && size <= kMaxDatagramRunLength * kMaxDatagramSize, "size={}", size);
  if (output_runs_.size() == kMaxOutputRunCount) flush_output();
  if (!is_linked()) get_current_core().schedule_flush(*this);
  output_runs_.push_back({destination, size});
  return {output_.extend(size), size};
}

void DatagramSocket::flush_output() {
  if (is_open()) transport_->send_datagrams(output_runs_, output_);
  output_runs_.clear();
  output_.clear();
}

void DatagramSocket::close() {
  transport_.reset();
  has_input_.set();
}

uint64_t generate_secret_token() {
  return get_current_core().get_backend().get_network_driver().generate_secret_token();
}

}  // namespace widecore
