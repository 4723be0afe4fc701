#pragma once

#include "convergence/recovery/recovery_context.h"
#include "replication/catch_up/catch_up_service.h"

// Lets a damaged span be discarded although this node may hold the last copy of an acknowledged
// write. `holder` is a replica that has lost nothing.
namespace widecore::convergence {

// Completes when `holder` has every record of the calling core's log, apart from dropped ones.
// Errors: not_ready: that takes over a second.
Task<Result<replication::DeliveryState>> wait_for_cursor(const RecoveryCore& core, NodeId holder);

// Completes when `holder` has synced all that the commit log of the core of `loss` held for it at
// the call. Errors: not_ready: that takes too long.
Task<Result<>> wait_for_delivery(RecoveryContext& context, const Loss& loss, NodeId holder);

// Completes when a copy from all `sources` includes every write that the commit log of the core of
// `loss` could still replay to them. Returns false if that core has dropped writes for each of
// them. Errors: not_ready: that takes over a second.
Task<Result<bool>> wait_for_delivery_to_sources(RecoveryContext& context, const Loss& loss,
                                                std::span<const NodeId> sources);

// Like wait_for_delivery_to_sources(), for a disk from before a purge round. It disregards the
// records before Loss::first_unrepaired_sequence, and those that a purge cutoff refuses.
Task<Result<bool>> wait_for_delivery_since_rollback(RecoveryContext& context, const Loss& loss,
                                                    std::span<const NodeId> sources);

// Tells whether `holder` has every write that remains of `loss` here, except those that the commit
// log still holds for it. What else remains are rows whose tombstones were lost.
// Errors: not_ready, and those of RepairService.
Task<Result<bool>> is_span_redundant(RecoveryContext& context, const Loss& loss, NodeId holder);

}  // namespace widecore::convergence
