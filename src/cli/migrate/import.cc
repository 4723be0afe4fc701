#include "cli/migrate/key_normalization.h"
#include "cli/migrate/sstable_reader.h"
#include "cli/migrate/table_writer.h"
#include "runtime/unix_time.h"
#include "server/admin/admin_client.h"

namespace widecore::migrate {
namespace {

// A hold lasts at least a day. Its renewal needs all replicas, so a failed one is tolerated until
// the hold is kMaxHoldAge old.
constexpr Duration kHoldRenewalInterval = 10min;
constexpr Duration kMaxHoldAge = 23h;
constexpr int64_t kMaxClockSkewSeconds = 1;

// Keeps the target from purging a deletion that followed the snapshots, before the import has
// written the data that it covers.
class PurgeHold {
 public:
  PurgeHold(Migration migration, int64_t snapshot_seconds)
      : migration_(migration), snapshot_seconds_(snapshot_seconds) {}

  // After a success, the hold lasts for at least another hour.
  Task<Result<>> renew_if_due() {
    const Semaphore::Permit permit = co_await mutex_.acquire();
    // Unlike the monotonic clock, this one advances while the machine is suspended.
    const WallTime now = get_wall_time();
    const bool is_held = std::chrono::abs(now - hold_time_) < kMaxHoldAge;
    if (is_held && std::chrono::abs(now - attempt_time_) < kHoldRenewalInterval) co_return {};
    Result<> result = co_await request_hold();
    if (!result && (!is_held || !is_transient(result.error().code))) co_return result;
    attempt_time_ = now;
    if (result) hold_time_ = now;
    co_return {};
  }

 private:
  Task<Result<server::Json>> call_any_node() {
    const EndpointOptions& target = migration_.options.target;
    // The CQL session has sent the password in the same way.
    const server::AdminClientOptions options{.username = target.session.username,
                                             .password_file = target.password_file,
                                             .tls_ca_file = target.session.tls_ca_file,
                                             .allows_plaintext_password = true};
    const server::AdminArguments arguments = {{"table", target.table},
                                              {"since", std::to_string(snapshot_seconds_)}};
    const std::vector<SocketAddress> addresses = migration_.target_session.get_topology().addresses;
    Result<server::Json> result;
    for (const SocketAddress& address : addresses) {
      result = co_await server::call_admin_command(
          {address.ip, migration_.options.target_http_port}, "hold-purging", arguments, options);
      if (result || result.error().code != ErrorCode::connection_failed) break;
    }
    co_return result;
  }

  Task<Result<>> request_hold() {
    const int64_t start_seconds = get_wall_seconds();
    const Result<server::Json> result = co_await call_any_node();
    if (!result) {
      co_return make_error(
          result.error().code, "target: hold-purging failed: {}; {}", result.error().message,
          result.error().code == ErrorCode::conflict
              ? "these snapshots would return deleted data, so run `widecore admin hold-purging`, "
                "and then take new ones"
              : "it needs widecore 0.4.0, all replicas up, a superuser and --target-http-port");
    }
    // The local clock converts expiry times to TTLs, and the target's converts them back.
    const int64_t target_seconds = result->value("time", int64_t{0});
    if (target_seconds < start_seconds - kMaxClockSkewSeconds ||
        target_seconds > get_wall_seconds() + kMaxClockSkewSeconds) {
      co_return make_error(ErrorCode::invalid_configuration,
                           "the clocks of this machine and the target differ by {} s, which would "
                           "shift all expiry times; synchronize them",
                           std::abs(target_seconds - start_seconds));
    }
    co_return {};
  }

  const Migration migration_;
  const int64_t snapshot_seconds_;
  Semaphore mutex_{1};
  WallTime hold_time_;
  WallTime attempt_time_;
};

}  // namespace

Task<Result<>> import_table(Migration migration) {
  const DataColumn* list_column = migration.source_layout.find_list_column();
  if (list_column != nullptr && !migration.options.is_source_read_only) {
    co_return make_error(
        ErrorCode::invalid_argument,
        "column {} is a non-frozen list, whose elements get different positions in the two "
        "clusters, so those of a dual write would be duplicated; stop the writes, take the "
        "snapshots, and import into an empty table with --source-is-read-only",
        list_column->name);
  }
  CO_ASSIGN_OR_RETURN(const SourceSnapshots snapshots, load_source_snapshots(migration));
  migration.traversal.extend_identity(std::to_string(snapshots.fingerprint));
  SstableReader reader(migration);
  CO_RETURN_IF_ERROR(co_await reader.open_snapshots(snapshots));
  PurgeHold hold(migration, snapshots.min_creation_seconds);
  CO_RETURN_IF_ERROR(co_await hold.renew_if_due());
  const auto read_page = [&](ScanCursor& cursor) -> Task<Result<std::vector<Row>>> {
    CO_RETURN_IF_ERROR(co_await hold.renew_if_due());
    co_return co_await reader.read_page(cursor);
  };
  const auto check_source = [&]() -> Task<Result<>> {
    for (bool is_complete = false; !is_complete;) {
      CO_ASSIGN_OR_RETURN(is_complete, co_await reader.verify_files());
      CO_RETURN_IF_ERROR(co_await hold.renew_if_due());
    }
    co_return co_await check_key_collisions(migration, read_page);
  };
  CO_RETURN_IF_ERROR(co_await write_table(migration, read_page, check_source));
  fmt::print("Imported {} rows and deletions to {}.\n", migration.traversal.get_row_count(),
             migration.target_layout.name);
  co_return {};
}

}  // namespace widecore::migrate
