#include <algorithm>

#include "cli/commands.h"
#include "cli/migrate/migration.h"
#include "client/connector.h"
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

// Only widecore reports a cluster id in the handshake.
Task<Result<bool>> check_is_widecore(const client::SessionOptions& options, SocketAddress address) {
  CO_ASSIGN_OR_RETURN(const auto connector, co_await client::Connector::create(options));
  CO_ASSIGN_OR_RETURN(const auto connection, co_await connector->open_connection(address));
  connection->close();
  co_return connector->has_cluster_id();
}

// All of this can change the result, so a run must not count the ranges of one that differs in it.
std::string format_identity(std::string_view name, const MigrationOptions& options,
                            const TableLayout& source_layout, const TableLayout& target_layout) {
  std::string identity = fmt::format(
      "{} {} {} {} {} {} {} {} {}", name, source_layout.id, target_layout.id,
      options.is_source_read_only, options.has_row_markers, options.skips_unwritable_data,
      options.ignores_timestamps, options.ttl_tolerance_seconds,
      options.collection_timestamp ? std::to_string(*options.collection_timestamp) : "none");
  for (const EndpointOptions* endpoint : {&options.source, &options.target}) {
    identity += fmt::format(" {} {:?}", static_cast<int>(endpoint->consistency),
                            endpoint->session.local_datacenter);
  }
  for (const migrate::DataColumn& column : source_layout.data_columns) {
    identity += fmt::format(" {} {}", column.selector, column.type);
  }
  return identity;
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
  CO_ASSIGN_OR_RETURN(const bool is_target_widecore,
                      add_context("target", co_await check_is_widecore(
                                                options.target.session,
                                                target_session.get_topology().addresses[0])));
  migrate::RingTraversal traversal(
      options, format_identity(name, options, source_layout, target_layout), source, target);
  co_return co_await operation({options, source, target, source_session, target_session,
                                source_layout, target_layout, traversal, is_target_widecore});
}

Task<Result<>> run_migration(std::string name, Operation operation, MigrationOptions options) {
  if (options.target.table.empty()) options.target.table = options.source.table;
  // An import reads only keys through CQL, so it needs no writetime() of a collection.
  if (operation == migrate::import_table) options.collection_timestamp = 0;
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
      [&options, prefix](const std::string& path) {
        Result<std::string> password = security::read_secret_file(path);
        if (!password)
          throw CLI::ValidationError(prefix + "password-file", password.error().message);
        options.session.password = std::move(*password);
        options.password_file = path;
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

  CLI::App& import_command = add_operation(
      parent, "import", "Write Cassandra's snapshots to widecore, also under dual writes",
      migrate::import_table, options, exit_code);
  import_command
      .add_option("--snapshot", options->snapshots,
                  "IP_ADDRESS=DIRECTORY: a source node's snapshot of the table; give one for each")
      ->required();
  import_command.add_option("--reader-directory", options->reader_directory,
                            "The output of `scripts/cassandra.sh build-reader`");
  import_command.add_flag("--source-is-read-only", options->is_source_read_only,
                          "Asserts that there are no dual writes, which allows non-frozen lists");

  CLI::App& copy = add_operation(parent, "copy", "Copy the rows of an idle table through CQL",
                                 migrate::copy_table, options, exit_code);
  copy.add_flag("--source-is-read-only", options->is_source_read_only,
                "Asserts that neither table is written until the copy is complete, and that later "
                "writes have later timestamps. Otherwise use `migrate import`")
      ->disable_flag_override()
      ->required();
  copy.add_option_function<std::string>(
          "--row-markers",
          [options](const std::string& value) { options->has_row_markers = value == "all"; },
          "Asserts that the oldest value of each row is from its last INSERT (all), or that no row "
          "had an INSERT (none)")
      ->check(CLI::IsMember({"all", "none"}))
      ->required();
  for (CLI::App* command : {&import_command, &copy}) {
    command->add_option("--writes", options->max_concurrent_writes, "Batches in flight")
        ->check(CLI::Range(1, 10'000));
    command->add_option("--target-http-port", options->target_http_port, "For the purge hold");
    command->add_option("--target-admin-tls-ca-file", options->target_admin_tls_ca_file,
                        "Use TLS for the purge hold; default: --target-tls-ca-file");
    command->add_flag("--skip-unwritable", options->skips_unwritable_data,
                      "Omit what cannot be written exactly, and print the keys of its rows");
  }

  CLI::App& compare = add_operation(parent, "compare", "List the rows that differ",
                                    migrate::compare_tables, options, exit_code);
  compare.add_option("--max-differences", options->max_difference_count, "Stop after this many");
  compare
      .add_option("--ttl-tolerance", options->ttl_tolerance_seconds,
                  "Seconds by which two expiry times may differ")
      ->check(CLI::Range(1, 3600));
  compare.add_flag("--ignore-timestamps", options->ignores_timestamps,
                   "The dual writes do not share their timestamps");
  for (CLI::App* command : {&copy, &compare}) {
    command->add_option("--collection-timestamp", options->collection_timestamp,
                        "For a source older than Cassandra 5: a past time in microseconds. "
                        "Non-frozen collections and user types get it, and no TTL");
  }
}

}  // namespace widecore::cli
