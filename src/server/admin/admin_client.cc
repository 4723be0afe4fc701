#include "server/admin/admin_client.h"

#include <absl/strings/escaping.h>

#include "security/blocking_connection.h"
#include "security/secrets.h"
#include "security/tls.h"
#include "server/http/http_message.h"

namespace widecore::server {
namespace {

constexpr int kStatusOk = 200;
constexpr int kStatusUnauthorized = 401;

// A transport has `Task<Result<>> send_request(Bytes)`, which opens a new connection, and
// `Task<Result<std::string>> receive_bytes()`, which returns at least one byte.
struct EventLoopTransport {
  SocketAddress address;
  security::TlsCredentials credentials;
  Duration idle_timeout;
  Socket socket;

  Task<Result<>> send_request(Bytes request) {
    CO_ASSIGN_OR_RETURN(socket, co_await connect_to(address));
    if (credentials != nullptr) {
      CO_ASSIGN_OR_RETURN(socket,
                          co_await security::TlsContext(credentials)
                              .perform_handshake(std::move(socket), security::TlsRole::client,
                                                 get_monotonic_time() + idle_timeout));
    }
    socket.get_output().append(request);
    co_return Result<>();
  }
  Task<Result<std::string>> receive_bytes() {
    if (!co_await socket.wait_for_input(1, get_monotonic_time() + idle_timeout)) {
      co_return make_error(ErrorCode::connection_failed, "{} stopped responding",
                           format_socket_address(address));
    }
    std::string input(socket.get_input());
    socket.consume_input(input.size());
    co_return input;
  }
};

// Its tasks never suspend.
struct BlockingTransport {
  HostAndPort destination;
  security::TlsCredentials credentials;
  Duration idle_timeout;
  security::BlockingConnection connection;

  Task<Result<>> send_request(Bytes request) {
    CO_ASSIGN_OR_RETURN(connection,
                        security::BlockingConnection::open(destination, credentials, idle_timeout));
    co_return connection.send_bytes(request);
  }
  Task<Result<std::string>> receive_bytes() { co_return connection.receive_bytes(); }
};

template <typename Transport>
class AdminClient {
 public:
  AdminClient(Transport transport, std::string host, AdminClientOptions options)
      : transport_(std::move(transport)), host_(std::move(host)), options_(std::move(options)) {}

  Task<Result<Json>> call_command(std::string name, AdminArguments arguments) {
    CO_ASSIGN_OR_RETURN(const std::string authorization, format_authorization());
    const bool uses_tls = !options_.tls_ca_file.empty();
    if (uses_tls) {
      CO_ASSIGN_OR_RETURN(transport_.credentials, security::load_tls_credentials_blocking(
                                                      {.ca_file = options_.tls_ca_file}));
    }
    CO_ASSIGN_OR_RETURN(int status,
                        co_await start_command(name, arguments, uses_tls ? authorization : ""));
    if (status == kStatusUnauthorized && !uses_tls && !authorization.empty()) {
      if (const Result<std::string> reason = co_await read_line();
          !reason || *reason != kCredentialsRequiredText) {
        co_return make_error(
            ErrorCode::unauthorized,
            "{} answered with an HTTP status 401 that is not from a widecore node, "
            "so the password was not sent; check --host and --tls-ca-file",
            host_);
      }
      if (!options_.allows_plaintext_password) {
        co_return make_error(
            ErrorCode::unauthorized,
            "{} asks for the password without TLS, so its identity is unverified and the password "
            "was not sent; use --tls-ca-file, or --allow-plaintext-password if the cluster has no "
            "TLS",
            host_);
      }
      CO_ASSIGN_OR_RETURN(status, co_await start_command(name, arguments, authorization));
    }
    if (status == kStatusOk) co_return co_await read_result();
    CO_ASSIGN_OR_RETURN(const std::string reason, co_await read_line());
    co_return make_error(ErrorCode::invalid_argument, "{} answered with HTTP status {}: {}", host_,
                         status, reason);
  }

 private:
  // Returns a header line, or an empty string.
  Result<std::string> format_authorization() const {
    if (options_.password_file.empty()) return "";
    ASSIGN_OR_RETURN(const std::string password,
                     security::read_secret_file(options_.password_file));
    return fmt::format("Authorization: Basic {}\r\n",
                       absl::Base64Escape(options_.username + ':' + password));
  }

  // Returns the HTTP status.
  Task<Result<int>> start_command(const std::string& name, const AdminArguments& arguments,
                                  std::string authorization) {
    const std::string body = format_json(arguments);
    CO_RETURN_IF_ERROR(co_await transport_.send_request(
        fmt::format("POST /admin/{} HTTP/1.1\r\nHost: {}\r\nContent-Type: application/json\r\n"
                    "{}Content-Length: {}\r\n\r\n{}",
                    name, host_, authorization, body.size(), body)));
    input_.clear();
    while (true) {
      CO_RETURN_IF_ERROR(co_await receive_input());
      const Result<std::optional<HttpResponseHead>> head = parse_http_response_head(input_);
      if (!head) co_return make_error(head.error().code, "{}: {}", host_, head.error().message);
      if (const std::optional<HttpResponseHead>& complete_head = *head) {
        input_.erase(0, complete_head->size_bytes);
        co_return complete_head->status;
      }
    }
  }

  Task<Result<>> receive_input() {
    const Result<std::string> bytes = co_await transport_.receive_bytes();
    if (!bytes) {
      co_return make_error(bytes.error().code, "{} before the command completed",
                           bytes.error().message);
    }
    input_ += *bytes;
    co_return Result<>();
  }

  Task<Result<std::string>> read_line() {
    for (size_t searched_size = 0;;) {
      if (const size_t end = input_.find('\n', searched_size); end != input_.npos) {
        std::string line = input_.substr(0, end);
        input_.erase(0, end + 1);
        co_return line;
      }
      searched_size = input_.size();
      CO_RETURN_IF_ERROR(co_await receive_input());
    }
  }

  Task<Result<Json>> read_result() {
    while (true) {
      CO_ASSIGN_OR_RETURN(const std::string line, co_await read_line());
      Json message = Json::parse(line, nullptr, /*allow_exceptions=*/false);
      if (!message.is_object()) {
        co_return make_error(ErrorCode::protocol_error, "{} is not a widecore admin API", host_);
      }
      if (message.contains("result")) co_return std::move(message["result"]);
      if (message["error"].is_string()) {
        co_return make_error(ErrorCode::internal, "{}", message["error"].get<std::string>());
      }
      if (message["progress"].is_string()) {
        options_.report_progress(message["progress"].get<std::string>());
      }
    }
  }

  Transport transport_;
  const std::string host_;
  const AdminClientOptions options_;
  std::string input_;
};

}  // namespace

Task<Result<Json>> call_admin_command(SocketAddress address, std::string name,
                                      AdminArguments arguments, AdminClientOptions options) {
  AdminClient client(EventLoopTransport{.address = address, .idle_timeout = options.idle_timeout},
                     format_socket_address(address), options);
  co_return co_await client.call_command(std::move(name), std::move(arguments));
}

Result<Json> call_admin_command_blocking(const HostAndPort& destination, std::string name,
                                         AdminArguments arguments, AdminClientOptions options) {
  const std::string host =
      destination.host.contains(':') ? fmt::format("[{}]", destination.host) : destination.host;
  AdminClient client(
      BlockingTransport{.destination = destination, .idle_timeout = options.idle_timeout},
      fmt::format("{}:{}", host, destination.port), options);
  Result<Json> result;
  [](Task<Result<Json>> call, Result<Json>& output) -> DetachedTask {
    output = co_await call;
  }(client.call_command(std::move(name), std::move(arguments)), result);
  return result;
}

}  // namespace widecore::server
