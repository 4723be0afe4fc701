#include <fmt/chrono.h>
#include <fmt/format.h>

#include "backup/dropped_tables.h"
#include "backup/restore.h"
#include "backup/restore_coverage.h"
#include "cluster/cluster_service.h"
#include "model/alias.h"
#include "server/admin/backup_arguments.h"
#include "server/node.h"

namespace widecore::server {
namespace {

constexpr std::array kStateNames = {"unknown", "incomplete", "quorum", "complete"};
constexpr size_t kMaxPrintedRangeCount = 100;

Json describe_ranges(const std::vector<storage::TokenSpan>& ranges) {
  Json pairs = Json::array();
  for (const storage::TokenSpan span : ranges) pairs.push_back({span.first, span.last});
  return pairs;
}

bool is_read_by_alias(const Schema& schema, const TableSchema& table) {
  const KeyspaceSchema* keyspace = schema.find_keyspace(table.keyspace);
  const TableSchema* alias = keyspace ? find_alias_of_table(*keyspace, table.name) : nullptr;
  return alias != nullptr && alias->target_tables.front() == table.name;
}

// Describes those of `tables` into which a restore has begun on any node.
Task<Result<Json>> describe_coverage(Node& node, const backup::TableList& tables) {
  CO_ASSIGN_OR_RETURN(const backup::ClusterReceipts collected,
                      co_await node.get_restore_ledger().collect_receipts());
  Json entries = Json::array();
  bool is_complete = true;
  const auto metadata = node.get_services().cluster->get_metadata();
  for (const auto& table : tables) {
    for (backup::RestoreCoverage& coverage : co_await backup::compute_coverage(
             collected.receipts, *table, is_read_by_alias(metadata->get_schema(), *table))) {
      // Such a node may have restored an outdated snapshot.
      if (!collected.unanswered_nodes.empty()) {
        coverage.state = std::min(coverage.state, backup::RestoreCoverage::State::incomplete);
      }
      is_complete &= coverage.state == backup::RestoreCoverage::State::complete;
      entries.push_back({{"table", backup::format_table_name(*table)},
                         {"state", kStateNames.at(std::to_underlying(coverage.state))},
                         {"backup_name", coverage.backup_name},
                         {"backup_time", coverage.backup_microseconds / 1'000'000},
                         {"missing_ranges", describe_ranges(coverage.missing_ranges)},
                         {"partial_ranges", describe_ranges(coverage.partial_ranges)},
                         {"missing_nodes", coverage.missing_nodes},
                         {"damaged_nodes", coverage.damaged_nodes},
                         {"partial_columns", coverage.partial_columns},
                         {"outdated_snapshots", coverage.outdated_snapshots},
                         {"has_moved_keys", coverage.has_moved_keys},
                         {"has_partial_batches", coverage.has_partial_batches},
                         {"has_later_alias_switch", coverage.has_later_alias_switch},
                         {"has_earlier_alias_removal", coverage.has_earlier_alias_removal}});
    }
  }
  co_return Json{{"is_complete", is_complete},
                 {"tables", std::move(entries)},
                 {"unanswered_nodes", collected.unanswered_nodes}};
}

// Returns a line, or an empty string if there are no `names`.
std::string format_names(std::string_view label, const Json& names) {
  if (names.empty()) return "";
  return fmt::format("{}: {}\n", label, fmt::join(names.get<std::vector<std::string>>(), ", "));
}

std::string format_ranges(std::string_view label, const Json& ranges) {
  if (ranges.empty()) return "";
  double fraction = 0;
  std::string lines;
  for (size_t index = 0; index < ranges.size(); ++index) {
    const Token first = ranges[index].at(0);
    const Token last = ranges[index].at(1);
    fraction += (static_cast<double>(last) - static_cast<double>(first)) / 0x1p64;
    if (index < kMaxPrintedRangeCount) lines += fmt::format("    [{}, {}]\n", first, last);
  }
  if (ranges.size() > kMaxPrintedRangeCount) {
    lines += fmt::format("    and {} more, which restore --json lists\n",
                         ranges.size() - kMaxPrintedRangeCount);
  }
  return fmt::format("  {} ({:.1f}% of the ring):\n{}", label, 100 * fraction, lines);
}

std::string format_table_coverage(const Json& entry) {
  const std::string table = entry.at("table");
  const std::string state = entry.at("state");
  if (state == "unknown" && entry.at("backup_time") != 0) {
    return fmt::format(
               "{}: UNKNOWN; deleted data may have returned. Snapshots of release 0.2.0 do not "
               "record "
               "when they ended. The table has no such data if all ended within gc_grace_seconds "
               "of the "
               "first one's start.\n",
               table) +
           format_names("  Restore the snapshots of these nodes", entry.at("missing_nodes")) +
           format_names("  The snapshots of these nodes are damaged", entry.at("damaged_nodes"));
  }
  if (state == "unknown") {
    return fmt::format(
        "{}: UNKNOWN; any token range may be missing. Snapshots of format version 1 do not record "
        "their ranges, so restore the snapshot of every node.\n",
        table);
  }
  const std::string time =
      fmt::format("{:%F %T} UTC", fmt::gmtime(entry.at("backup_time").get<std::time_t>()));
  if (state == "complete") return fmt::format("{}: complete, as of {}\n", table, time);
  std::string text = fmt::format("{}: INCOMPLETE\n", table);
  if (state == "quorum") {
    text += fmt::format(
        "  It has every QUORUM write before {}, but may lack writes of lower "
        "consistency levels.\n",
        time);
  }
  if (entry.value("has_moved_keys", false)) {
    text +=
        "  An upgrade moved partition keys with omitted fields between these snapshots, so their "
        "rows may be missing. Restore another backup.\n";
  }
  if (entry.value("has_partial_batches", false)) {
    text +=
        "  These snapshots were not taken together, were taken without a quorum, or preceded the "
        "drop of a batch log, so they may have only parts of logged batches. Restore another "
        "backup if that matters.\n";
  }
  if (entry.value("has_later_alias_switch", false)) {
    text += fmt::format(
        "  Its alias switched to it between these snapshots, so it lacks rows unless its load had "
        "ended by {}. Otherwise drop the alias, and create it as in the schema.cql of the first "
        "snapshot.\n",
        time);
  }
  if (entry.value("has_earlier_alias_removal", false)) {
    text += fmt::format(
        "  Its alias stopped writing it between these snapshots, so it may lack its parts of "
        "logged "
        "batches. If the load of the alias's next table had ended by {}, drop the alias, and "
        "create "
        "it for that table. Otherwise restore another backup.\n",
        time);
  }
  if (const Json outdated = entry.value("outdated_snapshots", Json::array()); !outdated.empty()) {
    text += format_names("  These snapshots may lack deletions that others had purged", outdated) +
            "    Deleted rows, values or elements of overwritten collections may have returned. "
            "Unless the "
            "table had no deletions or overwrites, TRUNCATE it, and restore only the other "
            "snapshots, or another backup.\n";
  }
  return text + format_ranges("Missing token ranges", entry.at("missing_ranges")) +
         format_ranges("Token ranges from too few replicas, which may lack QUORUM writes",
                       entry.at("partial_ranges")) +
         format_names(fmt::format("  Restore the snapshot '{}' of these nodes",
                                  entry.at("backup_name").get<std::string>()),
                      entry.at("missing_nodes")) +
         format_names(
             "  The snapshots of these nodes are corrupt, or were taken during a recovery, a move "
             "of data or a lack of the metadata quorum",
             entry.at("damaged_nodes")) +
         format_names("  Restored in part, because they were dropped before some of the snapshots",
                      entry.value("partial_columns", Json::array()));
}

std::string format_coverage(const Json& result) {
  std::string text;
  for (const Json& entry : result.at("tables")) text += format_table_coverage(entry);
  return text +
         format_names(
             "No table is complete without the restores of these nodes, which did not answer",
             result.at("unanswered_nodes"));
}

Task<Result<Json>> execute_restore(AdminCall& call) {
  if (call.node.get_dropped_tables().is_snapshot_unverified(call.arguments.at("name"))) {
    co_return make_error(ErrorCode::not_ready,
                         "snapshot {} is pending; the admin command status names what it waits for",
                         call.arguments.at("name"));
  }
  backup::RestoreRequest request{call.arguments.at("name"),
                                 get_table_selection(call),
                                 find_argument(call, "into"),
                                 call.arguments.contains("skip_missing_columns"),
                                 make_progress_listener(call),
                                 call.arguments.contains("include_damaged_spans"),
                                 call.arguments.contains("allow_purged_deletions")};
  CO_ASSIGN_OR_RETURN(
      const backup::RestoreSummary summary,
      co_await backup::restore_snapshot(call.node.get_backup_context(),
                                        call.node.get_restore_ledger(), std::move(request)));
  CO_ASSIGN_OR_RETURN(Json result, co_await describe_coverage(call.node, summary.targets));
  if (!summary.skipped_tables.empty()) result["is_complete"] = false;
  result.update({{"directory", summary.directory},
                 {"byte_count", summary.byte_count},
                 {"skipped_tables", summary.skipped_tables},
                 {"skipped_columns", summary.skipped_columns},
                 {"has_skipped_damaged_spans", summary.has_skipped_damaged_spans}});
  co_return result;
}

std::string format_restore(const Json& result) {
  const std::string text = fmt::format("Read {} ({}).\n", result.at("directory").get<std::string>(),
                                       format_byte_count(result.at("byte_count")));
  if (!result.contains("tables")) {
    return text + "Any token range may be missing: this node's version does not track restores.\n";
  }
  return text + format_coverage(result) +
         format_names("NOT restored, because these tables were dropped",
                      result.at("skipped_tables")) +
         format_names("NOT restored, because these columns are missing",
                      result.at("skipped_columns")) +
         (result.value("has_skipped_damaged_spans", false)
              ? "NOT restored: the token spans in which the snapshot's node had lost data or was "
                "no replica, or all spans if it was copied while it was pending, because they may "
                "hold deleted rows. If the other replicas' snapshots are lost or damaged too, use "
                "--include-damaged-spans.\n"
              : "");
}

Task<Result<Json>> execute_check_restore(AdminCall& call) {
  const backup::TableSelection selection = get_table_selection(call);
  CO_ASSIGN_OR_RETURN(
      const Schema schema,
      backup::select_tables(call.node.get_services().cluster->get_metadata()->get_schema(),
                            selection, "the cluster"));
  const backup::TableList tables = backup::list_tables(schema);
  CO_ASSIGN_OR_RETURN(Json result, co_await describe_coverage(call.node, tables));
  const Json& entries = result.at("tables");
  std::string report = format_coverage(result);
  bool is_complete = result.at("is_complete") == true && !entries.empty();
  for (const auto& table : tables) {
    const std::string name = backup::format_table_name(*table);
    const auto is_its_entry = [&](const Json& entry) { return entry.at("table") == name; };
    if (std::any_of(entries.begin(), entries.end(), is_its_entry)) continue;
    report += fmt::format("{}: no restore since its creation or its last TRUNCATE\n", name);
    is_complete = false;
  }
  if (is_complete) co_return result;
  if (report.ends_with('\n')) report.pop_back();
  co_return make_error(ErrorCode::not_ready, "the restore is incomplete\n{}", report);
}

}  // namespace

AdminCommand make_restore_command() {
  return {
      .name = "restore",
      .description = "Write the rows of DATA_DIRECTORY/snapshots/NAME to this cluster",
      .parameters = {{"name", "The snapshot", AdminParameter::Kind::required},
                     get_keyspace_parameter(),
                     get_table_parameter(),
                     {"into", "Write the only selected table to this existing one: KEYSPACE.TABLE"},
                     {"skip_missing_columns", "Omit the columns that the target lacks",
                      AdminParameter::Kind::flag},
                     {"include_damaged_spans",
                      "Also write rows whose deletions the snapshot's node may have lost",
                      AdminParameter::Kind::flag},
                     {"allow_purged_deletions",
                      "Restore even if rows whose deletions have been purged may return",
                      AdminParameter::Kind::flag}},
      .execute = execute_restore,
      .format_result = format_restore};
}

AdminCommand make_check_restore_command() {
  return {.name = "check-restore",
          .description = "Fail unless every range of the tables is restored from all its replicas",
          .parameters = {get_keyspace_parameter(), get_table_parameter()},
          .execute = execute_check_restore,
          .format_result = format_coverage};
}

}  // namespace widecore::server
