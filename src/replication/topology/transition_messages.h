#pragma once

#include "cluster/cluster_metadata.h"
#include "rpc/verb.h"

namespace widecore::replication {

// Each stage of a transition has two steps, and a step starts when all nodes have ended the last.
enum class StageStep : uint8_t {
  barrier,  // All cores use the stage's placement, and have synced the writes that they accepted.
  work,
};

// From the metadata leader to core 0 of every participant. It starts the step if necessary, and
// succeeds once the step is complete. Errors: not_ready: it is not complete yet.
struct StageRequest {
  static constexpr rpc::Verb kVerb{115, rpc::Lane::control, SchedulingClass::system};
  using Response = std::monostate;

  Uuid cluster_id;
  cluster::Epoch stage_epoch = 0;
  StageStep step = StageStep::barrier;
  WIDECORE_FIELDS(cluster_id, stage_epoch, step)
};

}  // namespace widecore::replication
