#pragma once

#include "model/mutation.h"
#include "replication/messages/replica_hooks.h"
#include "runtime/task.h"

namespace widecore::storage {
class Store;
}

namespace widecore::convergence {

// Repair compares no purgeable tombstones. One that covers a late write would therefore keep its
// replica different from those that have purged it.
// If purgeable tombstones or expired cells in `store` cover a part of `repaired`, this returns
// them, for all replicas to store. Otherwise, or if the read fails, it returns nothing.
Task<std::optional<ByteBuffer>> find_covering_tombstones(storage::Store& store,
                                                         const replication::PurgeHooks& purge_hooks,
                                                         Mutation repaired);

}  // namespace widecore::convergence
