#pragma once

#include <span>

#include "backup/cluster/backup_catalog.h"

namespace widecore::backup {

// Returns the name of the latest complete one of `backups`, a result of list_backups(). No correct
// clock has dated a backup after `max_time`.
// Errors: conflict: another backup may be later, or has some of `restored_tables` that the
//         selection of the latest one omits.
Result<std::optional<std::string>> choose_latest_backup(
    std::span<const BackupDescription> backups,
    const std::optional<TableSelection>& restored_tables, WallSeconds max_time);

}  // namespace widecore::backup
