#include "server/admin/admin_client.h"

#include <absl/strings/escaping.h>

#include "runtime/cross_core.h"
#include "security/secrets.h"
#include "security/tls.h"
#include "server/http/http_message.h"

namespace widecore::server {
namespace {

Task<Result<std::string>> read_line(Socket& socket, Duration idle_timeout) {
  for (size_t searched_size = 0;;) {
    const Bytes input = socket.get_input();
    if (const size_t end = input.find('\n', searched_size); end != input.npos) {
      socket.consume_input(end + 1);
      co_return std::string(input.substr(0, end));
    }
    searched_size = input.size();
    if (!co_await socket.wait_for_input(searched_size + 1, get_monotonic_time() + idle_timeout)) {
      co_return make_error(ErrorCode::connection_failed,
                           "{} stopped responding before the command completed",
                           format_socket_address(socket.get_remote_address()));
    }
  }
}

Task<Result<Socket>> open_socket(SocketAddress address, const AdminClientOptions& options) {
  CO_ASSIGN_OR_RETURN(Socket socket, co_await connect_to(address));
  if (options.tls_ca_file.empty()) co_return socket;
  CO_ASSIGN_OR_RETURN(const security::TlsCredentials credentials,
                      co_await security::load_tls_credentials({.ca_file = options.tls_ca_file}));
  co_return co_await security::TlsContext(credentials)
      .perform_handshake(std::move(socket), security::TlsRole::client,
                         get_monotonic_time() + options.idle_timeout);
}

// Returns a header line, or an empty string.
Result<std::string> format_authorization(const AdminClientOptions& options) {
  if (options.password_file.empty()) return "";
  ASSIGN_OR_RETURN(const std::string password, security::read_secret_file(options.password_file));
  return fmt::format("Authorization: Basic {}\r\n",
                     absl::Base64Escape(options.username + ':' + password));
}

}  // namespace

Task<Result<Json>> call_admin_command(SocketAddress address, std::string name,
                                      AdminArguments arguments, AdminClientOptions options) {
  CO_ASSIGN_OR_RETURN(const std::string authorization, co_await run_on_auxiliary_thread([&] {
                        return format_authorization(options);
                      }));
  CO_ASSIGN_OR_RETURN(Socket socket, co_await open_socket(address, options));
  const std::string host = format_socket_address(address);
  const std::string body = format_json(arguments);
  socket.get_output().append(
      fmt::format("POST /admin/{} HTTP/1.1\r\nHost: {}\r\nContent-Type: application/json\r\n"
                  "{}Content-Length: {}\r\n\r\n{}",
                  name, host, authorization, body.size(), body));
  CO_ASSIGN_OR_RETURN(
      const HttpMessage head,
      co_await read_http_response_head(socket, get_monotonic_time() + options.idle_timeout));
  while (true) {
    CO_ASSIGN_OR_RETURN(const std::string line, co_await read_line(socket, options.idle_timeout));
    if (head.status != 200) {
      co_return make_error(ErrorCode::invalid_argument, "{} answered with HTTP status {}: {}", host,
                           head.status, line);
    }
    Json message = Json::parse(line, nullptr, /*allow_exceptions=*/false);
    if (!message.is_object()) {
      co_return make_error(ErrorCode::protocol_error, "{} is not a widecore admin API", host);
    }
    if (message.contains("result")) co_return std::move(message["result"]);
    if (message["error"].is_string()) {
      co_return make_error(ErrorCode::internal, "{}", message["error"].get<std::string>());
    }
    if (message["progress"].is_string()) {
      options.report_progress(message["progress"].get<std::string>());
    }
  }
}

}  // namespace widecore::server
