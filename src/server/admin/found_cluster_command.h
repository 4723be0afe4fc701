#pragma once

#include "server/admin/admin_command.h"

namespace widecore::server {

AdminCommand make_found_cluster_command();

}  // namespace widecore::server
