#include "server/connection/handshake.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "cluster/cluster_service.h"
#include "cluster/membership/reachability.h"
#include "cql/statement_id.h"
#include "runtime/unix_time.h"
#include "security/secrets.h"

namespace widecore::server {

using protocol::Opcode;

namespace {

// A coroutine, so that nothing is sent for a login that is already cancelled.
Task<Result<>> fetch_current_roles(cluster::ClusterService& cluster) {
  co_return co_await cluster.catch_up_with_voters();
}

}  // namespace

Result<> Handshake::handle_message(const protocol::FrameHeader& header, Bytes message) {
  const bool needs_startup = phase_ == Phase::awaiting_startup;
  if (header.opcode != (needs_startup ? Opcode::startup : Opcode::auth_response)) {
    return make_error(ErrorCode::protocol_error, "expected {} or OPTIONS, got opcode {:#04x}",
                      needs_startup ? "STARTUP" : "AUTH_RESPONSE",
                      std::to_underlying(header.opcode));
  }
  if (!needs_startup) {
    ASSIGN_OR_RETURN(const protocol::Credentials credentials,
                     protocol::decode_auth_response(message));
    // A pending login retains these. They match no role at this size either.
    constexpr size_t kMaxSize = security::kMaxPasswordSize + 1;
    credentials_ = {credentials.username.substr(0, kMaxSize),
                    credentials.password.substr(0, kMaxSize)};
    return {};
  }
  ASSIGN_OR_RETURN(startup_options_, protocol::decode_startup(message));
  session_.connect_time = get_monotonic_time();
  session_.client_clock.connect_time = get_wall_microseconds();
  session_.statement_id_kind = cql::select_statement_id_kind(startup_options_.driver_name);
  session_.marker_refresh = cql::MarkerRefresh(startup_options_.driver_name,
                                               cluster_.get_metadata()->get_schema().change_count);
  if (authenticator_ != nullptr) {
    phase_ = Phase::awaiting_credentials;
    protocol::append_authenticate_frame(socket_.get_output(), header.stream);
  } else {
    phase_ = Phase::complete;
    protocol::begin_response_frame(socket_.get_output(), header.stream, Opcode::ready);
  }
  return {};
}

Task<Result<>> Handshake::complete_login(int16_t stream, Authenticator::Attempt& attempt) {
  const protocol::Credentials credentials = *std::exchange(credentials_, std::nullopt);
  const std::string& name = credentials.username;
  const std::shared_ptr<const Schema> schema = cluster_.get_metadata()->share_schema();
  Result<Role> login =
      co_await authenticator_->authenticate_role(schema, name, credentials.password, attempt);
  // Clients try no other node after BadCredentials, so that answer needs the current roles.
  if (!login && login.error().code == ErrorCode::unauthorized && name != kBuiltInRoleName) {
    const Result<> status =
        cluster::is_in_majority(cluster_)
            ? co_await attempt.run_unless_cancelled(fetch_current_roles(cluster_))
            : make_error(ErrorCode::unavailable, "this node reaches no majority of the cluster");
    if (!status) {
      co_return make_error(ErrorCode::not_ready, "{} (the roles may be outdated: {})",
                           login.error().message, status.error().message);
    }
    if (const auto new_schema = cluster_.get_metadata()->share_schema(); new_schema != schema) {
      login = co_await authenticator_->authenticate_role(new_schema, name, credentials.password,
                                                         attempt);
    }
  }
  CO_ASSIGN_OR_RETURN(const Role role, login);
  password_hash_ = role.password_hash;
  if (name != kBuiltInRoleName) session_.login = cql::RoleLogin{name, role.id, role.password_hash};
  phase_ = Phase::complete;
  protocol::append_auth_success_frame(socket_.get_output(), stream);
  co_return Result<>();
}

Result<> Handshake::check_password() const {
  if (password_hash_.empty()) return {};
  if (session_.login) {
    // The statements of a dropped role are refused by their authorization.
    const Role* role = cluster_.get_metadata()->get_schema().find_role(session_.login->name);
    if (role == nullptr ||
        (role->id == session_.login->role_id && role->password_hash == password_hash_)) {
      return {};
    }
  } else if (authenticator_->get_built_in_role_hash() == password_hash_) {
    return {};
  }
  return make_error(ErrorCode::unauthorized,
                    "the password of this connection's role has changed, or the role was created "
                    "again; log in again");
}

cql::ClientInfo Handshake::describe_client() const {
  const bool has_logged_in = is_complete() && authenticator_ != nullptr;
  // The name is the client's own bytes, which need not be valid text.
  std::string driver_name = startup_options_.driver_name;
  std::ranges::replace_if(driver_name, std::not_fn(absl::ascii_isprint), '?');
  return {.address = socket_.get_remote_address(),
          .core = get_core_id(),
          .username = session_.login ? session_.login->name
                                     : std::string(has_logged_in ? kBuiltInRoleName : ""),
          .driver_name = std::move(driver_name),
          .keyspace = session_.keyspace,
          .is_ready = is_complete()};
}

}  // namespace widecore::server
