#include "backup/snapshot_horizons.h"
#include "cluster/cluster_service.h"
#include "convergence/purge/purge_service.h"
#include "cql/query_options.h"
#include "model/table_options.h"
#include "model/timestamp_floors.h"
#include "runtime/unix_time.h"
#include "server/admin/backup_arguments.h"
#include "server/node.h"
#include "storage/store.h"

namespace widecore::server {
namespace {

// The former horizon of a table bounds what it purged before its last hold.
Task<Result<>> check_former_horizons(Node& node, const backup::TableList& tables,
                                     int64_t since_seconds) {
  CO_ASSIGN_OR_RETURN(const convergence::PurgeState state,
                      co_await backup::fetch_purge_state(node.get_backup_context(), tables));
  // The coordinator of a deletion may have had a clock that was slow by the margin.
  const int64_t min_deletion_time = since_seconds - node.get_configuration().purge_margin_s.count();
  for (const auto& table : tables) {
    const TableId id = table->table_id;
    const WallSeconds horizon = state.get_former_horizon(id);
    const std::optional<WallSeconds> first_write_time = state.find_first_write_time(id);
    // No first write is tracked from the first hold on.
    const bool may_have_had_data =
        first_write_time || (state.has_hold_time(id) && horizon > state.get_hold_time(id));
    // A hold records the horizon 1 if nothing was purgeable.
    if (!may_have_had_data ||
        horizon <= std::max<int64_t>({1, first_write_time.value_or(0), min_deletion_time})) {
      continue;
    }
    co_return make_error(ErrorCode::conflict,
                         "table {} may have purged deletions up to the Unix time {}, which is "
                         "after since={} less purge_margin_s (gc_grace_seconds={})",
                         backup::format_table_name(*table), horizon, since_seconds,
                         table->options.gc_grace_seconds);
  }
  co_return {};
}

Task<Result<Json>> execute_hold_purging(AdminCall& call) {
  std::optional<WallSeconds> since_seconds;
  if (const auto text = find_argument(call, "since")) {
    since_seconds = parse_option_number<WallSeconds>(*text);
    if (!since_seconds) {
      co_return make_error(ErrorCode::invalid_argument,
                           "'since' must be a Unix time in seconds, got '{}'", *text);
    }
  }
  CoreServices& services = call.node.get_services();
  // A TRUNCATE that this node has missed has given the table another id.
  CO_RETURN_IF_ERROR(co_await services.cluster->catch_up_with_log());
  CO_ASSIGN_OR_RETURN(const Schema schema,
                      backup::select_tables(services.cluster->get_metadata()->get_schema(),
                                            get_table_selection(call), "the cluster"));
  const backup::TableList tables = backup::list_tables(schema);
  if (tables.empty()) co_return make_error(ErrorCode::invalid_argument, "'table' names no table");
  std::vector<TableId> table_ids;
  Json names = Json::array();
  for (const auto& table : tables) {
    table_ids.push_back(table->table_id);
    names.push_back(backup::format_table_name(*table));
  }
  // The new hold replaces the time of the previous one, and records the horizons up to now.
  if (since_seconds) {
    CO_RETURN_IF_ERROR(co_await check_former_horizons(call.node, tables, *since_seconds));
  }
  CO_RETURN_IF_ERROR(co_await services.purge->suspend_purging(std::move(table_ids)));
  if (since_seconds) {
    CO_RETURN_IF_ERROR(co_await check_former_horizons(call.node, tables, *since_seconds));
  }
  // With these limits, `migrate` finds the rows that it cannot write.
  const size_t max_mutation_bytes =
      std::min(cql::QueryOptions().max_write_bytes, services.store->get_max_record_size());
  const size_t max_write_bytes =
      std::min(call.node.get_configuration().max_frame_size.bytes, max_mutation_bytes);
  const auto metadata = services.cluster->get_metadata();
  Timestamp timestamp_floor = kMissingTimestamp;
  for (const auto& table : tables) {
    timestamp_floor =
        std::max(timestamp_floor, metadata->get_schema().timestamp_floors->get_write_floor(*table));
  }
  co_return Json{{"tables", std::move(names)},
                 {"time", get_wall_seconds()},
                 {"max_write_bytes", max_write_bytes},
                 {"max_mutation_bytes", max_mutation_bytes},
                 {"timestamp_floor", timestamp_floor}};
}

std::string format_hold_purging(const Json& result) {
  std::string text;
  for (const Json& name : result.at("tables")) {
    text += fmt::format("{} purges nothing for one day, or for gc_grace_seconds if longer.\n",
                        name.get<std::string>());
  }
  return text;
}

}  // namespace

AdminCommand make_hold_purging_command() {
  return {.name = "hold-purging",
          .description = "Keep all tombstones of the tables for at least one day, on all nodes",
          .parameters = {{"table", "KEYSPACE.TABLE[,...]", AdminParameter::Kind::required},
                         {"since", "Fail if a deletion after this Unix time may have been purged"}},
          .execute = execute_hold_purging,
          .format_result = format_hold_purging};
}

}  // namespace widecore::server
