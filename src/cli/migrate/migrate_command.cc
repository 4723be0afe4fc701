#include <algorithm>

#include "cli/commands.h"
#include "cli/migrate/migration.h"
#include "security/secrets.h"

namespace widecore::cli {
namespace {

using client::Session;
using migrate::EndpointOptions;
using migrate::MigrationOptions;
using migrate::TableLayout;
using Operation = Task<Result<>> (*)(migrate::Migration);

template <typename T>
Result<T> add_context(std::string_view side, Result<T> result) {
  if (!result) result.error().message = fmt::format("{}: {}", side, result.error().message);
  return result;
}

Task<Result<>> run_with_sessions(std::string_view name, Operation operation,
                                 const MigrationOptions& options, Session& source_session,
                                 Session& target_session) {
  CO_ASSIGN_OR_RETURN(const TableLayout source_layout,
                      add_context("source", co_await migrate::fetch_table_layout(
                                                source_session, options.source.table)));
  CO_RETURN_IF_ERROR(add_context(
      "source", co_await migrate::check_column_agreement(options.source.session,
                                                         source_session.get_topology().addresses,
                                                         options.source.table, source_layout)));
  CO_ASSIGN_OR_RETURN(TableLayout target_layout,
                      add_context("target", co_await migrate::fetch_table_layout(
                                                target_session, options.target.table)));
  if (source_layout.id == target_layout.id &&
      std::ranges::count(source_session.get_topology().addresses,
                         target_session.get_topology().addresses[0]) != 0) {
    co_return make_error(ErrorCode::invalid_argument,
                         "the source and the target are the same table; check --target-hosts and "
                         "--target-table");
  }
  CO_RETURN_IF_ERROR(migrate::check_compatibility(source_layout, target_layout));
  target_layout.data_columns = source_layout.data_columns;
  migrate::TableReader source(source_session, source_layout, options.source.consistency, options);
  migrate::TableReader target(target_session, target_layout, options.target.consistency, options);
  CO_RETURN_IF_ERROR(add_context("source", co_await source.prepare_statements()));
  CO_RETURN_IF_ERROR(add_context("target", co_await target.prepare_statements()));
  // These flags omit data, so a run without them must not count the ranges of one with them.
  std::string identity = std::string(name) + source_layout.id + target_layout.id;
  if (options.ignores_timestamps) identity += "--ignore-timestamps";
  if (options.collection_timestamp) identity += std::to_string(*options.collection_timestamp);
  migrate::RingTraversal traversal(options, std::move(identity), source, target);
  co_return co_await operation({options, source, target, target_session, target_layout, traversal});
}

Task<Result<>> run_migration(std::string name, Operation operation, MigrationOptions options) {
  if (options.target.table.empty()) options.target.table = options.source.table;
  if (options.checkpoint_path.empty()) {
    options.checkpoint_path = fmt::format("{}.{}.checkpoint", options.target.table, name);
  }
  CO_ASSIGN_OR_RETURN(const auto source,
                      add_context("source", co_await Session::connect(options.source.session)));
  const auto target = add_context("target", co_await Session::connect(options.target.session));
  Result<> result;
  if (target) {
    result = co_await run_with_sessions(name, operation, options, *source, **target);
    co_await (*target)->close();
  } else {
    result = std::unexpected(target.error());
  }
  co_await source->close();
  co_return result;
}

void add_endpoint_options(CLI::App& command, const std::string& prefix, EndpointOptions& options) {
  client::SessionOptions& session = options.session;
  command.add_option(prefix + "hosts", session.hosts, "Contact points, separated by commas")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->required();
  command.add_option(prefix + "port", session.port, "CQL port")->capture_default_str();
  command.add_option(prefix + "datacenter", session.local_datacenter,
                     "Default: that of the first contact point");
  command.add_option(prefix + "username", session.username, "The role to log in as");
  command.add_option_function<std::string>(
      prefix + "password-file",
      [&session, prefix](const std::string& path) {
        Result<std::string> password = security::read_secret_file(path);
        if (!password)
          throw CLI::ValidationError(prefix + "password-file", password.error().message);
        session.password = std::move(*password);
      },
      "Holds the role's password");
  command.add_option(prefix + "tls-ca-file", session.tls_ca_file,
                     "Use TLS, and trust these authorities");
  command
      .add_option_function<std::string>(
          prefix + "consistency",
          [&options](const std::string& name) {
            options.consistency = static_cast<ConsistencyLevel>(
                std::ranges::find(kConsistencyLevelNames, name) - kConsistencyLevelNames.begin());
          },
          "Default: LOCAL_QUORUM")
      ->check(CLI::IsMember({"LOCAL_ONE", "LOCAL_QUORUM", "QUORUM", "ALL"}));
}

CLI::App& add_operation(CLI::App& parent, const std::string& name, const std::string& description,
                        Operation operation, const std::shared_ptr<MigrationOptions>& options,
                        int& exit_code) {
  CLI::App& command = *parent.add_subcommand(name, description);
  command.add_option("--table", options->source.table, "KEYSPACE.TABLE")->required();
  command.add_option("--target-table", options->target.table, "Default: the same name");
  add_endpoint_options(command, "--source-", options->source);
  add_endpoint_options(command, "--target-", options->target);
  command.add_option("--checkpoint", options->checkpoint_path,
                     "Holds the progress; default: KEYSPACE.TABLE." + name + ".checkpoint");
  command.option_defaults()->always_capture_default();
  command.add_option("--scans", options->scan_count, "Token ranges that are read concurrently")
      ->check(CLI::Range(1, 256));
  command.add_option("--page-size", options->page_size, "Rows of one read")
      ->check(CLI::Range(1, 100'000));
  command.add_option("--max-rows-per-second", options->max_rows_per_second, "0: unlimited");
  command.add_option("--collection-timestamp", options->collection_timestamp,
                     "For a source older than Cassandra 5: a time in microseconds before the first "
                     "dual write. Non-frozen collections and user types get it, and no TTL");
  command.callback([name, operation, options, &exit_code] {
    exit_code = run_command([&] { return run_migration(name, operation, *options); });
  });
  return command;
}

}  // namespace

void add_migrate_command(CLI::App& app, int& exit_code) {
  const auto options = std::make_shared<MigrationOptions>();
  CLI::App& parent = *app.add_subcommand("migrate", "Move a table between two CQL clusters");
  parent.require_subcommand(0, 1);

  CLI::App& copy = add_operation(parent, "copy", "Copy all rows with their timestamps and TTLs",
                                 migrate::copy_table, options, exit_code);
  copy.add_option("--writes", options->max_concurrent_writes, "Batches in flight")
      ->check(CLI::Range(1, 10'000));
  copy.add_option("--key-only-ttl", options->key_only_ttl,
                  "The TTL of rows that have only a primary key; 0: none")
      ->check(CLI::NonNegativeNumber);
  copy.add_flag("--allow-lists", options->allows_lists,
                "The application only assigns or deletes whole lists during the migration");
  copy.add_flag("--no-row-markers", options->omits_row_markers,
                "The application creates rows with UPDATE, so a row ends with its last value");

  CLI::App& compare = add_operation(parent, "compare", "List the rows that differ",
                                    migrate::compare_tables, options, exit_code);
  compare.add_option("--max-differences", options->max_difference_count, "Stop after this many");
  compare
      .add_option("--ttl-tolerance", options->ttl_tolerance_seconds,
                  "Seconds by which two expiry times may differ")
      ->check(CLI::Range(1, 3600));
  compare.add_flag("--ignore-timestamps", options->ignores_timestamps,
                   "The dual writes do not share their timestamps");
}

}  // namespace widecore::cli
