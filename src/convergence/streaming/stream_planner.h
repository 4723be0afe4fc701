#pragma once

#include <map>

#include "convergence/recovery/recovery_context.h"

namespace widecore::convergence {

// Copies the bulk of lost spans as files, each from one source, and tells which sources that makes
// unnecessary. It serves one round of the RangeRebuilder, after its fences, on core 0.
class StreamPlanner {
 public:
  explicit StreamPlanner(RecoveryContext& context) : context_(context) {}

  // Returns those of `sources` that may have data of `loss` which its core still lacks. They are
  // all, if the span is small, if the core has most of it, or if every stream fails.
  Task<std::vector<NodeId>> stream_span(const Loss& loss, const ReplicatedSpan& range,
                                        std::vector<NodeId> sources);

 private:
  // Whether `peer` has all that `holder` had of `loss` at the fence, which was complete.
  Task<bool> check_delivery(NodeId holder, NodeId peer, const Loss& loss);

  RecoveryContext& context_;
  Semaphore delivery_mutex_{1};
  // By holder and peer: the holder's losses, or nothing if it did not confirm the delivery.
  std::map<std::pair<NodeId, NodeId>, std::optional<TableSpans>> deliveries_;
};

}  // namespace widecore::convergence
