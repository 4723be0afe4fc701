#include "backup/cluster/backup_choice.h"

#include <ranges>

namespace widecore::backup {
namespace {

template <typename... Args>
std::unexpected<Error> make_choice_error(fmt::format_string<Args...> format, Args&&... args) {
  return make_error(ErrorCode::conflict, "{}; choose a backup with --name",
                    fmt::format(format, std::forward<Args>(args)...));
}

// Format version 1 has neither the selection nor the datacenter.
bool has_recorded_selection(const BackupPlan& plan) { return !plan.datacenter.empty(); }

// Whether `backup` would have any table that `keyspace` had at its start.
bool covers_keyspace(const BackupDescription& backup, const std::string& keyspace) {
  const BackupPlan& plan = backup.manifest.plan;
  // A selection omits the batch logs.
  if (!has_recorded_selection(plan)) return backup.has_batch_log;
  return !plan.selection.tables && plan.selection.keyspace.value_or(keyspace) == keyspace;
}

Result<> check_selection_omits_no_table(const BackupDescription& latest,
                                        const BackupDescription& earlier,
                                        const TableSelection& restored_tables) {
  const BackupPlan& plan = latest.manifest.plan;
  // A restore fails without a table that it names. The tables of a selected alias may change.
  if (restored_tables.tables ||
      (plan.selection.is_explicit() && plan.selection == earlier.manifest.plan.selection)) {
    return {};
  }
  for (const auto& table : earlier.table_names) {
    const auto& [keyspace, name] = table;
    if (latest.table_names.contains(table) || covers_keyspace(latest, keyspace) ||
        restored_tables.keyspace.value_or(keyspace) != keyspace) {
      continue;
    }
    return make_choice_error(
        "the latest backup, {}, may have only selected tables: it lacks {}.{} of backup {}",
        latest.name, keyspace, name, earlier.name);
  }
  return {};
}

}  // namespace

Result<std::optional<std::string>> choose_latest_backup(
    std::span<const BackupDescription> backups,
    const std::optional<TableSelection>& restored_tables, WallSeconds max_time) {
  const BackupDescription* latest = nullptr;
  for (const BackupDescription& backup : backups) {
    if (backup.is_complete) latest = &backup;
    if (!backup.read_error) continue;
    return make_choice_error("backup {} may be the latest, but is damaged or unreadable: {}",
                             backup.name, backup.read_error->message);
  }
  if (latest == nullptr) return std::nullopt;
  const BackupPlan& plan = latest->manifest.plan;
  if (plan.start_microseconds / 1'000'000 > max_time) {
    return make_choice_error("backup {} is dated in the future, so it may not be the latest",
                             latest->name);
  }
  for (const BackupDescription& backup : backups | std::views::reverse) {
    if (!backup.is_complete) continue;
    const BackupPlan& other = backup.manifest.plan;
    if (other.cluster_id == plan.cluster_id &&
        other.schema.change_count > plan.schema.change_count) {
      return make_choice_error("backup {} has the latest date, but backup {} has a later schema",
                               latest->name, backup.name);
    }
    if (restored_tables) {
      RETURN_IF_ERROR(check_selection_omits_no_table(*latest, backup, *restored_tables));
    }
  }
  return latest->name;
}

}  // namespace widecore::backup
