#pragma once

#include <netinet/in.h>

#include <cerrno>
#include <cstring>

#include "runtime/core/backend.h"
#include "runtime/uring/file_descriptor.h"

// The socket calls that TCP and UDP share.
namespace widecore {

struct NativeAddress {
  NativeAddress() = default;
  explicit NativeAddress(const SocketAddress& address) {
    if (address.ip.is_ipv6) {
      ipv6 = {.sin6_family = AF_INET6, .sin6_port = htons(address.port)};
      std::memcpy(&ipv6.sin6_addr, address.ip.bytes.data(), sizeof(ipv6.sin6_addr));
    } else {
      ipv4 = {.sin_family = AF_INET, .sin_port = htons(address.port)};
      std::memcpy(&ipv4.sin_addr, address.ip.bytes.data(), sizeof(ipv4.sin_addr));
      size = sizeof(ipv4);
    }
  }

  SocketAddress decode_address() const {
    const Bytes ip = generic.sa_family == AF_INET6
                         ? Bytes(reinterpret_cast<const char*>(&ipv6.sin6_addr), 16)
                         : Bytes(reinterpret_cast<const char*>(&ipv4.sin_addr), 4);
    return {*decode_ip_address(ip), ntohs(ipv4.sin_port)};
  }

  union {
    sockaddr_in6 ipv6{};
    sockaddr_in ipv4;
    sockaddr generic;
  };
  socklen_t size = sizeof(sockaddr_in6);
};

// Returns false if the kernel refuses it.
inline bool set_option(const FileDescriptor& socket, int level, int option, int value = 1) {
  return setsockopt(socket.get(), level, option, &value, sizeof(value)) == 0;
}

inline SystemResult<> bind_socket(const FileDescriptor& socket, const SocketAddress& address) {
  const NativeAddress native(address);
  if (bind(socket.get(), &native.generic, native.size) < 0) return std::unexpected(errno);
  return {};
}

inline SocketAddress get_bound_address(const FileDescriptor& socket) {
  NativeAddress native;
  getsockname(socket.get(), &native.generic, &native.size);
  return native.decode_address();
}

}  // namespace widecore
