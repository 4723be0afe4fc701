#pragma once

#include "cluster/cluster_metadata.h"
#include "rpc/verb.h"

namespace widecore::convergence {

// Each stage of a transition has two steps, and a step starts when all nodes have ended the last.
enum class StageStep : uint8_t {
  barrier,  // All cores use the stage's placement, and have synced the writes that they accepted.
  work,
};

inline std::string_view describe_stage(cluster::TransitionStage stage) {
  constexpr std::string_view kDescriptions[] = {"copying ranges", "handing ranges over",
                                                "cleaning up"};
  return kDescriptions[std::to_underlying(stage)];
}

// From the metadata leader to core 0 of every active node. It starts the step if necessary, and
// succeeds once the step is complete. Errors: not_ready: it is not complete yet.
struct StageRequest {
  static constexpr rpc::Verb kVerb{115, rpc::Lane::control, SchedulingClass::system};
  using Response = std::monostate;

  Uuid cluster_id;
  MetadataEpoch stage_epoch;
  StageStep step = StageStep::barrier;
  WIDECORE_FIELDS(cluster_id, stage_epoch, step)
};

// From a leader that cannot reach `target`, to core 0 of a node that sends it the StageRequest.
struct RelayedStageRequest {
  static constexpr rpc::Verb kVerb{130, rpc::Lane::control, SchedulingClass::system};
  using Response = std::monostate;

  Uuid cluster_id;
  NodeId target = 0;
  StageRequest request;
  WIDECORE_FIELDS(cluster_id, target, request)
};

// To core 0 of the metadata leader. The response says what the present step is waiting for.
struct WaitReasonRequest {
  static constexpr rpc::Verb kVerb{116, rpc::Lane::control, SchedulingClass::system};
  using Response = std::string;

  Uuid cluster_id;
  WIDECORE_FIELDS(cluster_id)
};

}  // namespace widecore::convergence
