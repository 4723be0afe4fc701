#pragma once

#include <functional>
#include <map>
#include <nlohmann/json.hpp>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "runtime/socket_address.h"
#include "runtime/task.h"

// The commands of the admin API. To add one, write a function that returns its AdminCommand and
// list it in get_admin_commands(). The HTTP route and the `widecore admin` subcommand follow.
namespace widecore::server {

class Node;

using Json = nlohmann::ordered_json;
using AdminArguments = std::map<std::string, std::string>;

struct AdminParameter {
  enum class Kind : uint8_t { optional, required, flag };

  std::string name;  // In snake_case; the command line uses dashes.
  std::string description;
  Kind kind = Kind::optional;
};

// One invocation of a command.
struct AdminCall {
  Node& node;
  // Has only declared parameters, and all required ones. A flag is "true" or absent.
  AdminArguments arguments;
  // Shows one line to the operator. Core 0 only.
  std::function<void(std::string_view)> report_progress;
  IpAddress local_address;  // Of the operator's connection.
};

struct AdminCommand {
  std::string name;
  std::string description;
  std::vector<AdminParameter> parameters;
  // Runs on core 0 in a background class, to completion even if the operator disconnects.
  Task<Result<Json>> (*execute)(AdminCall& call) = nullptr;
  // Renders a result for a terminal. It runs in the CLI, and may throw Json::exception.
  std::string (*format_result)(const Json& result) = nullptr;
  // Otherwise the command is refused until the node has started all of its services.
  bool is_available_while_starting = false;
};

std::span<const AdminCommand> get_admin_commands();

// Returns one line. Invalid UTF-8 in a string is replaced.
inline std::string format_json(const Json& value) {
  return value.dump(-1, ' ', false, Json::error_handler_t::replace);
}

// Returns text such as "1.5 GiB".
std::string format_byte_count(uint64_t byte_count);
// Aligns the columns of `rows`, and replaces the control characters in their cells.
std::string format_table(const std::vector<std::vector<std::string>>& rows);

AdminCommand make_status_command();
AdminCommand make_check_ready_command();
AdminCommand make_check_safe_to_stop_command();
AdminCommand make_drain_command();
AdminCommand make_accept_data_loss_command();
AdminCommand make_reload_certificates_command();
AdminCommand make_snapshot_command();
AdminCommand make_restore_command();
AdminCommand make_check_restore_command();
AdminCommand make_hold_purging_command();
AdminCommand make_list_snapshots_command();
AdminCommand make_delete_snapshot_command();
AdminCommand make_decommission_command();
AdminCommand make_remove_node_command();
AdminCommand make_cancel_topology_change_command();
AdminCommand make_recover_metadata_quorum_command();
AdminCommand make_flush_command();
AdminCommand make_compact_command();
AdminCommand make_repair_command();
AdminCommand make_compare_replicas_command();
AdminCommand make_reset_purge_fence_command();
AdminCommand make_confirm_clock_command();
AdminCommand make_erase_command();
AdminCommand make_scrub_command();
AdminCommand make_table_stats_command();
AdminCommand make_top_partitions_command();

// Lets other nodes run top-partitions over this one. Core 0 only.
void register_top_partitions_handler(Node& node);

}  // namespace widecore::server
