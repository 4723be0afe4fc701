#include "server/http/http_server.h"

#include <absl/strings/escaping.h>

#include <algorithm>

#include "base/assert.h"
#include "base/logging.h"
#include "cluster/cluster_service.h"
#include "runtime/cross_core.h"
#include "runtime/metrics.h"
#include "runtime/metrics_export.h"
#include "security/connection_limiter.h"
#include "server/admin/admin_command.h"
#include "server/admin/health.h"
#include "server/http/http_message.h"
#include "server/node.h"
#include "server/node_security.h"

namespace widecore::server {
namespace {

// The first byte of a TLS connection. No HTTP request starts with it.
constexpr char kTlsHandshakeRecordType = 0x16;
constexpr Duration kTransferTimeout = 10s;
constexpr Duration kHeartbeatInterval = 1s;
constexpr size_t kMaxConnectionCount = 256;
constexpr size_t kMaxUnsentProgressBytes = 64_KiB;

using ConnectionSlot = security::ConnectionLimiter::Slot;

// A browser adds Origin to every POST, also after DNS rebinding, and a page cannot remove it.
// Independently, a cross-origin page cannot send this content type without a CORS preflight, which
// this server never grants.
bool may_come_from_browser(const HttpMessage& request) {
  const std::string_view content_type = request.get_header("content-type");
  return request.headers.contains("origin") || request.headers.contains("sec-fetch-site") ||
         content_type.substr(0, content_type.find(';')) != "application/json";
}

// Succeeds if the node needs no login, or `request` has the Basic credentials of a superuser.
Task<Result<>> authenticate_operator(Node& node, const HttpMessage& request,
                                     Authenticator::Attempt& attempt) {
  constexpr std::string_view kScheme = "Basic ";
  const CoreServices& services = node.get_services();
  if (services.security->authenticator == nullptr) co_return Result<>();
  const std::string header(request.get_header("authorization"));
  std::string credentials;
  if (!header.starts_with(kScheme) ||
      !absl::Base64Unescape(header.substr(kScheme.size()), &credentials) ||
      !credentials.contains(':')) {
    co_return make_error(ErrorCode::unauthorized, "{}", kCredentialsRequiredText);
  }
  const size_t separator = credentials.find(':');
  const bool has_metadata = services.cluster && services.cluster->get_metadata();
  const Result<Role> role = co_await services.security->authenticator->authenticate_role(
      has_metadata ? services.cluster->get_metadata()->share_schema() : nullptr,
      credentials.substr(0, separator), credentials.substr(separator + 1), attempt);
  if (!role) co_return std::unexpected(role.error());
  if (role->is_superuser) co_return Result<>();
  co_return make_error(ErrorCode::unauthorized, "admin commands need a superuser");
}

Result<AdminArguments> parse_arguments(const AdminCommand& command, const std::string& body) {
  const Json object =
      body.empty() ? Json::object() : Json::parse(body, nullptr, /*allow_exceptions=*/false);
  if (!object.is_object()) {
    return make_error(ErrorCode::invalid_argument, "the request body must be a JSON object");
  }
  AdminArguments arguments;
  for (const auto& [name, value] : object.items()) {
    const auto parameter = std::ranges::find(command.parameters, name, &AdminParameter::name);
    if (parameter == command.parameters.end()) {
      return make_error(ErrorCode::invalid_argument, "command '{}' has no parameter '{}'",
                        command.name, name);
    }
    if (value.is_structured() || value.is_null()) {
      return make_error(ErrorCode::invalid_argument, "parameter '{}' must be a scalar", name);
    }
    const std::string text = value.is_string() ? value.get<std::string>() : format_json(value);
    if (parameter->kind == AdminParameter::Kind::flag && text != "true") {
      if (text == "false") continue;
      return make_error(ErrorCode::invalid_argument, "parameter '{}' must be true or false", name);
    }
    arguments[name] = text;
  }
  for (const AdminParameter& parameter : command.parameters) {
    if (parameter.kind == AdminParameter::Kind::required && !arguments.contains(parameter.name)) {
      return make_error(ErrorCode::invalid_argument, "command '{}' needs parameter '{}'",
                        command.name, parameter.name);
    }
  }
  return arguments;
}

void send_line(Socket& socket, const Json& object) {
  socket.get_output().append(format_json(object) + '\n');
}

// Streams one JSON object per line: heartbeats and progress, and last the result or the error.
Task<> run_admin_command(Node& node, Socket& socket, const AdminCommand& command,
                         AdminArguments arguments) {
  append_streamed_response_head(socket.get_output(), "application/x-ndjson");
  Timer heartbeat_timer;
  heartbeat_timer.set_callback([&] {
    if (socket.get_unsent_bytes() == 0) send_line(socket, Json::object());
    heartbeat_timer.arm_after(kHeartbeatInterval);
  });
  heartbeat_timer.arm_after(kHeartbeatInterval);

  AdminCall call{node, std::move(arguments),
                 [&](std::string_view text) {
                   if (socket.get_unsent_bytes() > kMaxUnsentProgressBytes) return;
                   send_line(socket, {{"progress", text}});
                 },
                 socket.get_local_address().ip};
  Result<Json> result = co_await command.execute(call);
  if (result) {
    send_line(socket, {{"result", std::move(*result)}});
  } else {
    log_info("admin command '{}' failed: {}", command.name, result.error().message);
    send_line(socket, {{"error", result.error().message}});
  }
}

Task<> serve_admin_request(Node& node, Socket& socket, const HttpMessage& request,
                           ConnectionSlot& slot, Authenticator::Attempt& attempt) {
  const auto refuse = [&](int status, std::string_view reason) {
    append_http_response(socket.get_output(), request, make_text_response(status, reason));
  };
  if (request.method != "POST") co_return refuse(405, "admin commands need the method POST");
  if (may_come_from_browser(request)) {
    co_return refuse(403, "admin commands need Content-Type: application/json and no Origin");
  }
  if (const Result<> login = co_await authenticate_operator(node, request, attempt); !login) {
    co_return refuse(login.error().code == ErrorCode::unauthorized ? 401 : 503,
                     login.error().message);
  }
  slot.protect_until(kNoDeadline);
  const std::string name = request.path.substr(kAdminPathPrefix.size());
  const auto command = std::ranges::find(get_admin_commands(), name, &AdminCommand::name);
  if (command == get_admin_commands().end()) co_return refuse(404, "unknown admin command");
  Result<AdminArguments> arguments = parse_arguments(*command, request.body);
  if (!arguments) co_return refuse(400, arguments.error().message);
  if (node.get_state() == NodeState::starting && !command->is_available_while_starting) {
    co_return refuse(503, "the node is still starting");
  }
  co_await run_admin_command(node, socket, *command, std::move(*arguments));
}

Task<HttpResponse> answer_monitoring_request(Node& node, const HttpMessage& request) {
  if (request.path != "/metrics" && request.path != "/health" && request.path != "/ready") {
    co_return make_text_response(
        404, "expected GET /metrics, /health or /ready, or POST /admin/COMMAND");
  }
  if (request.method != "GET" && request.method != "HEAD") {
    co_return make_text_response(405, request.path + " needs the method GET or HEAD");
  }
  if (request.path == "/metrics") {
    MetricDetail detail = MetricDetail::node;
    for (const auto part : std::views::split(request.query, '&')) {
      const std::string_view parameter(part.begin(), part.end());
      if (!parameter.starts_with("detail=")) continue;
      if (parameter != "detail=cores") co_return make_text_response(400, "expected detail=cores");
      detail = MetricDetail::cores;
    }
    const bool is_ready = !co_await find_unreadiness_reason(node, Readiness::serves_clients);
    register_gauge("widecore_ready", "1 if GET /ready succeeds, and otherwise 0.")
        .set_value(is_ready ? 1 : 0);
    co_return HttpResponse{200, co_await collect_metrics(detail),
                           "text/plain; version=0.0.4; charset=utf-8"};
  }
  if (request.path == "/health") {
    co_await run_on_all_cores([] {});
    co_return make_text_response(200, "every core responds");
  }
  const std::optional<std::string> reason =
      co_await find_unreadiness_reason(node, Readiness::serves_clients);
  co_return make_text_response(reason ? 503 : 200, "the node " + reason.value_or("is ready"));
}

bool requires_tls(const Configuration& configuration, const HttpMessage& request) {
  return request.path.starts_with(kAdminPathPrefix) ? configuration.requires_tls_for_admin_api()
                                                    : configuration.http_tls;
}

Task<> serve_connection(Node& node, AcceptedConnection connection,
                        std::unique_ptr<ConnectionSlot> slot) {
  const auto attempt = std::make_shared<Authenticator::Attempt>(connection.get_remote_address().ip);
  slot->set_eviction_handler([attempt] { attempt->cancel_login(); });
  Socket socket(std::move(connection));
  const MonotonicTime deadline = get_monotonic_time() + kTransferTimeout;
  if (!co_await socket.wait_for_input(1, deadline)) co_return;
  security::TlsContext* tls = node.get_services().security->tls.get();
  const bool is_encrypted = tls != nullptr && socket.get_input()[0] == kTlsHandshakeRecordType;
  if (is_encrypted) {
    Result<Socket> secured = co_await tls->perform_handshake(
        std::move(socket), security::TlsRole::http_server, deadline);
    if (!secured) co_return;
    socket = std::move(*secured);
  }
  const Result<HttpMessage> request = co_await read_http_request(socket, deadline);
  if (!request) {
    append_http_response(socket.get_output(), {}, make_text_response(400, request.error().message));
  } else if (!is_encrypted && requires_tls(node.get_configuration(), *request)) {
    append_http_response(
        socket.get_output(), *request,
        make_text_response(426, "this request needs TLS; use --tls-ca-file, or an https URL"));
  } else if (request->path.starts_with(kAdminPathPrefix)) {
    co_await serve_admin_request(node, socket, *request, *slot, *attempt);
  } else {
    const HttpResponse response = co_await answer_monitoring_request(node, *request);
    append_http_response(socket.get_output(), *request, response);
  }
  co_await socket.drain_output(0, get_monotonic_time() + kTransferTimeout);
}

}  // namespace

Task<> serve_http(Node& node, Listener listener) {
  security::ConnectionLimiter limiter(kMaxConnectionCount);
  while (true) {
    Result<AcceptedConnection> connection = co_await listener.accept_connection();
    WIDECORE_ASSERT(connection, "{}", connection.error().message);
    auto slot = co_await limiter.admit_connection(*connection);
    spawn(SchedulingClass::scan, serve_connection(node, std::move(*connection), std::move(slot)));
  }
}

}  // namespace widecore::server
