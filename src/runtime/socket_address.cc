#include "runtime/socket_address.h"

#include <arpa/inet.h>

#include <algorithm>
#include <charconv>

namespace widecore {

std::optional<IpAddress> decode_ip_address(Bytes bytes) {
  if (bytes.size() != 4 && bytes.size() != 16) return std::nullopt;
  IpAddress address{.is_ipv6 = bytes.size() == 16};
  std::ranges::copy(bytes, address.bytes.begin());
  return address;
}

Result<IpAddress> parse_ip_address(std::string_view text) {
  IpAddress address{.is_ipv6 = text.contains(':')};
  if (text.contains('\0') || inet_pton(address.is_ipv6 ? AF_INET6 : AF_INET,
                                       std::string(text).c_str(), address.bytes.data()) != 1) {
    return make_error(ErrorCode::invalid_argument, "'{}' is not an IP address", text);
  }
  return address;
}

Result<HostAndPort> split_host_and_port(std::string_view text, uint16_t default_port) {
  std::string_view host = text;
  std::string_view suffix;
  if (const size_t bracket = text.find(']'); text.starts_with('[') && bracket != text.npos) {
    host = text.substr(1, bracket - 1);
    suffix = text.substr(bracket + 1);
  } else if (std::ranges::count(text, ':') == 1) {
    host = text.substr(0, text.find(':'));
    suffix = text.substr(host.size());
  }
  uint16_t port = default_port;
  bool is_valid = !host.empty();
  if (!suffix.empty()) {
    const auto [end, error] =
        std::from_chars(suffix.data() + 1, suffix.data() + suffix.size(), port);
    is_valid &=
        suffix.front() == ':' && error == std::errc() && end == suffix.data() + suffix.size();
  }
  if (!is_valid) {
    return make_error(ErrorCode::invalid_argument,
                      "'{}' is not HOST or HOST:PORT with a port from 0 to 65535", text);
  }
  return HostAndPort{std::string(host), port};
}

Result<SocketAddress> parse_socket_address(std::string_view text, uint16_t default_port) {
  ASSIGN_OR_RETURN(const HostAndPort parts, split_host_and_port(text, default_port));
  ASSIGN_OR_RETURN(const IpAddress ip, parse_ip_address(parts.host));
  return SocketAddress{ip, parts.port};
}

std::string format_ip_address(const IpAddress& address) {
  std::array<char, INET6_ADDRSTRLEN> text{};
  inet_ntop(address.is_ipv6 ? AF_INET6 : AF_INET, address.bytes.data(), text.data(), text.size());
  return text.data();
}

std::string format_socket_address(const SocketAddress& address) {
  const std::string ip = format_ip_address(address.ip);
  return fmt::format("{}:{}", address.ip.is_ipv6 ? "[" + ip + "]" : ip, address.port);
}

}  // namespace widecore
