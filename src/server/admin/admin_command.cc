#include "server/admin/admin_command.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "server/admin/cluster_backup_commands.h"
#include "server/admin/confirm_disks_command.h"
#include "server/admin/found_cluster_command.h"
#include "server/alias_switch.h"

namespace widecore::server {

std::span<const AdminCommand> get_admin_commands() {
  static const std::vector<AdminCommand> commands = {
      make_status_command(),
      make_check_ready_command(),
      make_check_safe_to_stop_command(),
      make_drain_command(),
      make_found_cluster_command(),
      make_confirm_disks_command(),
      make_accept_data_loss_command(),
      make_decommission_command(),
      make_remove_node_command(),
      make_cancel_topology_change_command(),
      make_recover_metadata_quorum_command(),
      make_flush_command(),
      make_compact_command(),
      make_prepare_switch_command(),
      make_repair_command(),
      make_compare_replicas_command(),
      make_reset_purge_fence_command(),
      make_confirm_clock_command(),
      make_erase_command(),
      make_scrub_command(),
      make_table_stats_command(),
      make_top_partitions_command(),
      make_snapshot_command(),
      make_restore_command(),
      make_check_restore_command(),
      make_hold_purging_command(),
      make_list_snapshots_command(),
      make_delete_snapshot_command(),
      make_backup_create_command(),
      make_backup_list_command(),
      make_backup_verify_command(),
      make_backup_restore_command(),
      make_reload_certificates_command(),
  };
  return commands;
}

std::string format_byte_count(uint64_t byte_count) {
  constexpr std::array kUnits = {"KiB", "MiB", "GiB", "TiB"};
  double amount = static_cast<double>(byte_count) / 1024;
  size_t unit_index = 0;
  for (; amount >= 1024 && unit_index + 1 < kUnits.size(); ++unit_index) amount /= 1024;
  return fmt::format("{:.1f} {}", amount, kUnits[unit_index]);
}

std::string format_table(const std::vector<std::vector<std::string>>& rows) {
  std::vector<size_t> widths;
  for (const auto& row : rows) {
    widths.resize(std::max(widths.size(), row.size()));
    for (size_t column = 0; column < row.size(); ++column) {
      widths[column] = std::max(widths[column], row[column].size());
    }
  }
  std::string text;
  for (const auto& row : rows) {
    std::string line;
    for (size_t column = 0; column < row.size(); ++column) {
      line += fmt::format("{:{}}  ", row[column], widths[column]);
    }
    std::ranges::replace_if(line, absl::ascii_iscntrl, '?');
    absl::StripTrailingAsciiWhitespace(&line);
    text += line + '\n';
  }
  return text;
}

}  // namespace widecore::server
