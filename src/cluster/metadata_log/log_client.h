#pragma once

#include <map>
#include <optional>
#include <vector>

#include "cluster/cluster_options.h"
#include "cluster/membership/failure_detector.h"
#include "cluster/metadata_log/raft_driver.h"
#include "cluster/schema/schema_barrier.h"

namespace widecore::cluster {

std::unexpected<Error> make_unknown_outcome_error(std::string_view reason);

// Reads and appends to the metadata log through its leader, from core 0 of any member.
class LogClient {
 public:
  LogClient(const ClusterOptions& options, Transport& transport, RaftDriver& raft,
            MetadataReplica& replica, FailureDetector& failure_detector, CorePublisher& publisher)
      : options_(options),
        transport_(transport),
        raft_(raft),
        replica_(replica),
        failure_detector_(failure_detector),
        publisher_(publisher) {}

  void start();

  // See ClusterService.
  Task<Result<>> change_schema(const SchemaChange& change, const SchemaPrecondition& precondition,
                               StatementOrigin origin);
  Task<Result<>> change_topology(const TopologyChange& change);
  Task<Result<>> catch_up_with_log();
  Task<Result<>> catch_up_with_voters();
  Task<Result<>> catch_up_with_any_node(std::vector<NodeId> nodes);

  // The voters, with the probable leader first and those that are down last.
  std::vector<rpc::Endpoint> list_voters() const;

 private:
  // Runs just before a change is evaluated and proposed. Its error ends the attempt.
  using ProposalCheck = std::function<Task<Result<>>()>;

  struct Route {
    rpc::Endpoint voter;
    std::optional<rpc::Endpoint> relay{};  // Unset for a direct call.
  };

  // Tries the voters in turn until one, the leader, answers `request`, and applies its answer.
  template <typename Request>
  Task<Result<>> call_leader(Request request, MonotonicTime deadline);
  // Returns the first answer of a voter. Those that are up but unreachable are tried again through
  // one that has refused.
  template <typename Request>
  Task<std::optional<LogUpdate>> call_voters(Request request, MonotonicTime deadline);
  // Sets `leader_route_` to `route` if the call succeeds, and resets it otherwise.
  template <typename Request>
  Task<Result<LogUpdate>> call_route(Route route, Request request, MonotonicTime deadline);
  // Probes all `voters` through all `relays` concurrently, and returns a route to the leader.
  Task<std::optional<Route>> find_relayed_route(std::vector<rpc::Endpoint> voters,
                                                std::vector<rpc::Endpoint> relays,
                                                MonotonicTime deadline);
  bool is_member_up(const rpc::Endpoint& endpoint) const;
  template <typename Request>
  void register_relay_handler();
  Task<> run_registration_loop();
  // Starts the type history on all nodes, if the stored schema is from 0.1.0 and has none.
  Task<Result<>> start_type_history();
  Task<> run_feature_level_loop();
  Task<> run_discard_timeline_loop();
  // Raises Schema::feature_level to that of this version, if all nodes support it.
  Task<> try_raise_feature_level();
  Task<Result<>> apply_committed_entries(MonotonicTime deadline);
  // Returns null if the local node should call the leader itself, as a voter and a relay do.
  const NodeInfo* find_barrier_relay() const;
  // Like apply_committed_entries(), through the relay. Returns false if that fails or is absent.
  Task<bool> try_relayed_barrier();
  // Whether a barrier has shown that the entry `epoch` was not committed yet at `time`.
  bool is_committed_after(MetadataEpoch epoch, MonotonicTime time) const;
  Task<Result<ChangeOutcome>> decide_schema_change(const SchemaChange& change,
                                                   const SchemaPrecondition& precondition,
                                                   StatementOrigin origin, MonotonicTime deadline);
  template <typename Change>
  Task<Result<ChangeOutcome>> decide_change(const Change& change, MonotonicTime deadline,
                                            ProposalCheck check = {}, StatementOrigin origin = {});
  // Like decide_change(), but an `Operation` extends a running transition, or waits for its
  // cleanup.
  template <typename Operation, typename Change>
  Task<Result<ChangeOutcome>> decide_or_extend(const Change& change, MonotonicTime deadline,
                                               ProposalCheck check = {},
                                               StatementOrigin origin = {});

  const ClusterOptions& options_;
  Transport& transport_;
  RaftDriver& raft_;
  MetadataReplica& replica_;
  FailureDetector& failure_detector_;
  CorePublisher& publisher_;
  SchemaBarrier schema_barrier_{transport_, replica_, failure_detector_};
  std::optional<Route> leader_route_;  // Of the last call, if that succeeded.
  // By the local epoch at its end, the start of the latest barrier.
  std::map<MetadataEpoch, MonotonicTime> barrier_start_times_;
  DiscardTimeline discard_timeline_;
  // The target of this node's last ALTER TABLE, and the earliest time of its next one.
  QualifiedName last_altered_table_;
  MonotonicTime next_alteration_time_;
  // With one change at a time from each node, an outcome is rarely evicted before it is read.
  Semaphore change_mutex_{1};
};

}  // namespace widecore::cluster
