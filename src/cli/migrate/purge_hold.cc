#include "cli/migrate/purge_hold.h"

namespace widecore::migrate {
namespace {

// A hold lasts at least a day. Its renewal needs all replicas, so a failed one is tolerated until
// the hold is kMaxHoldAge old.
constexpr Duration kHoldRenewalInterval = 10min;
constexpr Duration kMaxHoldAge = 23h;
constexpr int64_t kMaxClockSkewSeconds = 1;

// The admin API returns no error codes.
Error explain_failure(const Error& error) {
  if (error.message.contains("may have purged deletions")) {
    return make_error(ErrorCode::conflict,
                      "target: hold-purging failed: {}; these snapshots would return deleted data, "
                      "so run `widecore admin hold-purging`, and then take new ones",
                      error.message)
        .error();
  }
  return make_error(error.code,
                    "target: hold-purging failed: {}; it needs widecore 0.4.0, all replicas up, a "
                    "superuser, --target-http-port and, with TLS, --target-admin-tls-ca-file",
                    error.message)
      .error();
}

}  // namespace

Task<Result<>> PurgeHold::renew_if_due() {
  const Semaphore::Permit permit = co_await mutex_.acquire();
  // Unlike the monotonic clock, this one advances while the machine is suspended.
  const WallTime now = get_wall_time();
  const bool is_held = std::chrono::abs(now - hold_time_) < kMaxHoldAge;
  if (is_held && std::chrono::abs(now - attempt_time_) < kHoldRenewalInterval) co_return {};
  Result<> result = co_await request_hold();
  if (!result && (!is_held || result.error().code == ErrorCode::conflict ||
                  result.error().code == ErrorCode::invalid_configuration)) {
    co_return result;
  }
  attempt_time_ = now;
  if (result) hold_time_ = now;
  co_return {};
}

Task<Result<server::Json>> PurgeHold::call_any_node() {
  const EndpointOptions& target = migration_.options.target;
  const std::string& admin_ca_file = migration_.options.target_admin_tls_ca_file;
  // Without TLS, the CQL session has sent the password in the same way.
  const server::AdminClientOptions options{
      .username = target.session.username,
      .password_file = target.password_file,
      .tls_ca_file = admin_ca_file.empty() ? target.session.tls_ca_file : admin_ca_file,
      .allows_plaintext_password = true};
  server::AdminArguments arguments = {{"table", target.table}};
  if (snapshot_seconds_) arguments["since"] = std::to_string(*snapshot_seconds_);
  const std::vector<SocketAddress> addresses = migration_.target_session.get_topology().addresses;
  Result<server::Json> result;
  for (const SocketAddress& address : addresses) {
    result = co_await server::call_admin_command({address.ip, migration_.options.target_http_port},
                                                 "hold-purging", arguments, options);
    if (result || result.error().code != ErrorCode::connection_failed) break;
  }
  co_return result;
}

Task<Result<>> PurgeHold::request_hold() {
  const int64_t start_seconds = get_wall_seconds();
  const Result<server::Json> result = co_await call_any_node();
  if (!result) co_return std::unexpected(explain_failure(result.error()));
  // Release 0.4.0 reports no limits.
  limits_ = {result->value("max_write_bytes", limits_.max_write_bytes),
             result->value("max_mutation_bytes", limits_.max_mutation_bytes),
             result->value("timestamp_floor", limits_.timestamp_floor)};
  // The local clock converts expiry times to TTLs, and the target's converts them back.
  const int64_t target_seconds = result->value("time", int64_t{0});
  if (snapshot_seconds_ && (target_seconds < start_seconds - kMaxClockSkewSeconds ||
                            target_seconds > get_wall_seconds() + kMaxClockSkewSeconds)) {
    co_return make_error(ErrorCode::invalid_configuration,
                         "the clocks of this machine and the target differ by {} s, which would "
                         "shift all expiry times; synchronize them",
                         std::abs(target_seconds - start_seconds));
  }
  co_return {};
}

}  // namespace widecore::migrate
