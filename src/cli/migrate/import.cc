#include "cli/migrate/key_normalization.h"
#include "cli/migrate/purge_hold.h"
#include "cli/migrate/sstable_reader.h"
#include "cli/migrate/table_writer.h"

namespace widecore::migrate {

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
  CO_ASSIGN_OR_RETURN(const HostIds host_ids, co_await fetch_host_ids(migration));
  CO_ASSIGN_OR_RETURN(const SourceSnapshots snapshots, load_source_snapshots(migration, host_ids));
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
    CO_RETURN_IF_ERROR(
        co_await check_rows(migration, hold.get_limits(), read_page, /*is_rate_limited=*/false));
    co_return co_await check_key_collisions(migration, read_page);
  };
  CO_RETURN_IF_ERROR(co_await write_table(migration, hold.get_limits(), read_page, check_source));
  fmt::print("Imported {} rows and deletions to {}.\n", migration.traversal.get_row_count(),
             migration.target_layout.name);
  co_return {};
}

}  // namespace widecore::migrate
