#pragma once

#include "runtime/task.h"

namespace widecore::server {

struct CoreServices;

// Logs the table and token of each partition that becomes hot on this core. It never ends.
Task<> log_hot_keys(const CoreServices& services);

}  // namespace widecore::server
