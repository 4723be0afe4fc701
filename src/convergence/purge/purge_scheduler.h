#pragma once

#include <map>
#include <set>

#include "convergence/purge/purge_service.h"
#include "convergence/recovery/recovery_context.h"

namespace widecore::convergence {

// Leads purge rounds in which the delivery cursors of catch-up replace the repair, for the ring
// ranges that end at this node's tokens; see docs/internals/purging.md. One instance per node,
// which is used on core 0 and lives as long as the process.
class PurgeScheduler {
 public:
  // Starts the rounds. The node must have cluster metadata. `margin` is PurgeOptions::margin.
  PurgeScheduler(RecoveryContext& context, Duration margin);

 private:
  // A holder, and the peer that must have all that the holder stores.
  using ReplicaPair = std::pair<NodeId, NodeId>;

  Task<> run_schedule();
  Task<> run_rounds();
  Task<Result<>> confirm_delivery(ReplicaPair pair);

  RecoveryContext& context_;
  const Duration interval_;
  Counter& round_count_ =
      register_counter("widecore_purge_delivery_rounds_total",
                       "Purge rounds that this node led to completion without a repair.");
};

}  // namespace widecore::convergence
