#pragma once

#include "storage/lsm/lsm_tree.h"

namespace widecore::storage {

// Rewrites all SSTables of `tree` into new files, and removes the old ones and the free ones. No
// file then holds what was deleted or overwritten by the flushed writes, not even in an unused
// part. Errors: those of LsmTree::compact_all(). timeout: a stream or a snapshot still uses an old
// file.
Task<Result<>> erase_old_sstables(LsmTree& tree);

}  // namespace widecore::storage
