#pragma once

#include "server/admin/admin_command.h"

// The command line offers these as `widecore backup COMMAND`, without the prefix.
namespace widecore::server {

inline constexpr std::string_view kBackupCommandPrefix = "backup-";

AdminCommand make_backup_create_command();
AdminCommand make_backup_list_command();
AdminCommand make_backup_verify_command();
AdminCommand make_backup_restore_command();

}  // namespace widecore::server
