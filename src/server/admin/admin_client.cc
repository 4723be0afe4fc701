#include "server/admin/admin_client.h"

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

}  // namespace

Task<Result<Json>> call_admin_command(SocketAddress address, std::string name,
                                      AdminArguments arguments, AdminClientOptions options) {
  CO_ASSIGN_OR_RETURN(Socket socket, co_await connect_to(address));
  const std::string host = format_socket_address(address);
  const std::string body = format_json(arguments);
  socket.get_output().append(
      fmt::format("POST /admin/{} HTTP/1.1\r\nHost: {}\r\nContent-Type: application/json\r\n"
                  "Content-Length: {}\r\n\r\n{}",
                  name, host, body.size(), body));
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
