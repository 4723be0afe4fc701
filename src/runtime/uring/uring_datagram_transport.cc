#include <netinet/udp.h>
#include <sys/random.h>

#include <algorithm>

#include "base/assert.h"
#include "runtime/uring/native_socket.h"
#include "runtime/uring/uring_network_driver.h"

namespace widecore {
namespace {

// The kernel limits it to net.core.rmem_max and net.core.wmem_max.
constexpr int kSocketBufferBytes = 4_MiB;
constexpr size_t kControlBytes = CMSG_SPACE(sizeof(int));
// Keeps the control message behind it aligned.
constexpr size_t kNameBytes = CMSG_ALIGN(sizeof(sockaddr_in6));
constexpr size_t kPayloadOffset = sizeof(io_uring_recvmsg_out) + kNameBytes + kControlBytes;
static_assert(kPayloadOffset + kMaxDatagramRunLength * kMaxDatagramSize <=
              IoRing::kReceiveBufferBytes);

// A multishot receive. It outlives its transport until the kernel has ended the request.
class DatagramReceiver final : public CompletionHandler {
 public:
  DatagramReceiver(UringNetworkDriver& driver, FileDescriptor descriptor, DatagramSocket& socket)
      : driver_(driver), descriptor_(std::move(descriptor)), socket_(&socket) {
    start_receiving();
  }

  int get_descriptor() const { return descriptor_.get(); }
  // Deletes this object later.
  void stop_receiving() {
    socket_ = nullptr;
    driver_.get_ring().cancel_request(*this);
  }

 private:
  void start_receiving() {
    driver_.get_ring().queue_request(this, [&](io_uring_sqe* entry) {
      io_uring_prep_recvmsg_multishot(entry, descriptor_.get(), &layout_, 0);
      entry->flags |= IOSQE_BUFFER_SELECT;
      entry->buf_group = IoRing::kReceiveBufferGroup;
    });
  }

  void handle_completion(int result, uint32_t flags) override {
    if ((flags & IORING_CQE_F_BUFFER) != 0) {
      const Bytes buffer = driver_.get_ring().take_receive_buffer(flags, std::max(result, 0));
      if (socket_ != nullptr && buffer.size() >= kPayloadOffset) deliver_datagrams(buffer);
    }
    if ((flags & IORING_CQE_F_MORE) != 0) return;
    if (socket_ != nullptr) return start_receiving();
    delete this;
  }

  // The kernel may have joined datagrams of one size. A control message then has that size.
  void deliver_datagrams(Bytes buffer) {
    const auto& header = *reinterpret_cast<const io_uring_recvmsg_out*>(buffer.data());
    NativeAddress source;
    std::memcpy(&source.ipv6, buffer.data() + sizeof(header), sizeof(source.ipv6));
    const auto* control =
        reinterpret_cast<const cmsghdr*>(buffer.data() + sizeof(header) + kNameBytes);
    size_t datagram_size = header.payloadlen;
    if (header.controllen >= CMSG_LEN(sizeof(int)) && control->cmsg_level == SOL_UDP &&
        control->cmsg_type == UDP_GRO) {
      datagram_size = load_little_endian<int>(reinterpret_cast<const char*>(CMSG_DATA(control)));
    }
    Bytes payload = buffer.substr(kPayloadOffset);
    ++driver_.get_statistics().receive_count;
    driver_.get_statistics().received_bytes += payload.size();
    if (datagram_size == 0 || datagram_size > kMaxDatagramSize) return;
    if (payload.size() < header.payloadlen) payload.remove_suffix(payload.size() % datagram_size);
    for (size_t offset = 0; offset < payload.size(); offset += datagram_size) {
      socket_->deliver_datagram({source.decode_address(), payload.substr(offset, datagram_size)});
    }
  }

  UringNetworkDriver& driver_;
  const FileDescriptor descriptor_;
  DatagramSocket* socket_;  // Null after stop_receiving().
  msghdr layout_{.msg_namelen = kNameBytes, .msg_controllen = kControlBytes};
};

class UringDatagramTransport final : public DatagramTransport {
 public:
  UringDatagramTransport(UringNetworkDriver& driver, FileDescriptor descriptor,
                         DatagramSocket& socket)
      : driver_(driver) {
    address = get_bound_address(descriptor);
    int buffer_bytes = 0;
    socklen_t size = sizeof(buffer_bytes);
    getsockopt(descriptor.get(), SOL_SOCKET, SO_RCVBUF, &buffer_bytes, &size);
    receive_buffer_bytes = buffer_bytes;
    receiver_ = new DatagramReceiver(driver, std::move(descriptor), socket);
  }
  ~UringDatagramTransport() override { receiver_->stop_receiving(); }

  // One sendmmsg() costs a tenth less than a send request for each run, and needs no buffer that
  // outlives it.
  void send_datagrams(std::span<const DatagramRun> runs, Bytes bytes) override {
    // Peers and the disk can work on the queued requests meanwhile.
    driver_.get_ring().submit_requests();
    driver_.get_statistics().send_count += runs.size();
    driver_.get_statistics().sent_bytes += bytes.size();
    parts_.resize(runs.size());
    messages_.resize(runs.size());
    for (size_t index = 0; index < runs.size(); ++index) {
      MessageParts& parts = parts_[index];
      parts = {NativeAddress(runs[index].destination),
               {const_cast<char*>(bytes.data()), runs[index].size}};
      messages_[index].msg_hdr = {.msg_name = &parts.destination.generic,
                                  .msg_namelen = parts.destination.size,
                                  .msg_iov = &parts.payload,
                                  .msg_iovlen = 1};
      bytes.remove_prefix(runs[index].size);
    }
    // A message that fails is lost.
    for (size_t index = 0; index < runs.size();) {
      index += std::max(1, sendmmsg(receiver_->get_descriptor(), &messages_[index],
                                    runs.size() - index, MSG_DONTWAIT));
    }
  }

 private:
  struct MessageParts {
    NativeAddress destination;
    iovec payload{};
  };

  UringNetworkDriver& driver_;
  DatagramReceiver* receiver_ = nullptr;
  std::vector<MessageParts> parts_;
  std::vector<mmsghdr> messages_;
};

}  // namespace

// Without SO_REUSEADDR, because another process could then bind the address and take its input.
SystemResult<std::unique_ptr<DatagramTransport>> UringNetworkDriver::open_datagram_transport(
    const SocketAddress& address, DatagramSocket& receiver) {
  FileDescriptor descriptor(
      socket(address.ip.is_ipv6 ? AF_INET6 : AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  // The kernel or the network card cuts a run into datagrams.
  if (!descriptor.is_valid() || !set_option(descriptor, SOL_UDP, UDP_SEGMENT, kMaxDatagramSize)) {
    return std::unexpected(errno);
  }
  set_option(descriptor, SOL_UDP, UDP_GRO);
  // A datagram that cannot be fragmented needs no IP id, which comes from a shared counter.
  set_option(descriptor, IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DO);
  set_option(descriptor, SOL_SOCKET, SO_RCVBUF, kSocketBufferBytes);
  set_option(descriptor, SOL_SOCKET, SO_SNDBUF, kSocketBufferBytes);
  RETURN_IF_ERROR(bind_socket(descriptor, address));
  return std::make_unique<UringDatagramTransport>(*this, std::move(descriptor), receiver);
}

uint64_t UringNetworkDriver::generate_secret_token() {
  uint64_t token = 0;
  WIDECORE_ASSERT(getrandom(&token, sizeof(token), 0) == sizeof(token), "getrandom: errno={}",
                  errno);
  return token;
}

}  // namespace widecore
