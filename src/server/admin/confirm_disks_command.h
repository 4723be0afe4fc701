#pragma once

#include "server/admin/admin_command.h"

namespace widecore::server {

AdminCommand make_confirm_disks_command();
// Lets other nodes pass the command on to this one. Call it on core 0, once the recovery service
// exists, and before the cluster service starts.
void register_disk_confirmation_handler(Node& node);

}  // namespace widecore::server
