#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "base/result.h"
#include "base/serialization.h"

namespace widecore {

// An IPv4 or IPv6 address. The default is the IPv4 wildcard, 0.0.0.0.
struct IpAddress {
  bool is_ipv6 = false;
  std::array<uint8_t, 16> bytes{};  // Network order; IPv4 uses the first four.
  WIDECORE_FIELDS(is_ipv6, bytes)

  // Returns 4 or 16 bytes.
  Bytes view() const { return {reinterpret_cast<const char*>(bytes.data()), is_ipv6 ? 16U : 4U}; }
  bool is_wildcard() const { return bytes == decltype(bytes){}; }
  auto operator<=>(const IpAddress&) const = default;
};

struct SocketAddress {
  IpAddress ip;
  uint16_t port = 0;
  WIDECORE_FIELDS(ip, port)

  auto operator<=>(const SocketAddress&) const = default;
};

constexpr IpAddress make_ipv4_address(uint8_t first, uint8_t second, uint8_t third,
                                      uint8_t fourth) {
  return {false, {first, second, third, fourth}};
}
// Returns nothing unless `bytes` has 4 or 16 bytes.
std::optional<IpAddress> decode_ip_address(Bytes bytes);

// Errors: invalid_argument: `text` is not a numeric address.
Result<IpAddress> parse_ip_address(std::string_view text);
// Accepts "10.0.0.1", "10.0.0.1:9042", "::1" and "[::1]:9042". Errors: invalid_argument.
Result<SocketAddress> parse_socket_address(std::string_view text, uint16_t default_port);

struct HostAndPort {
  std::string host;
  uint16_t port = 0;
};
// Like parse_socket_address(), but the host may also be a name. Errors: invalid_argument.
Result<HostAndPort> split_host_and_port(std::string_view text, uint16_t default_port);

std::string format_ip_address(const IpAddress& address);
std::string format_socket_address(const SocketAddress& address);

}  // namespace widecore
