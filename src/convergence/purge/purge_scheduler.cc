#include "convergence/purge/purge_scheduler.h"

#include "base/logging.h"
#include "convergence/recovery/recovery_messages.h"
#include "convergence/repair/repair_scheduler.h"
#include "runtime/timer.h"

namespace widecore::convergence {
namespace {

// Cutoffs and horizons are in whole seconds.
constexpr Duration kMinInterval = 1s;
// Longer than the holder waits for its cursors.
constexpr Duration kDeliveryTimeout = 15s;

// Returns the ordered pairs of nodes that replicate `token` in the same keyspace.
std::set<std::pair<NodeId, NodeId>> list_replica_pairs(const cluster::ClusterMetadata& metadata,
                                                       Token token) {
  std::set<std::pair<NodeId, NodeId>> pairs;
  for (const auto& [name, keyspace] : metadata.get_schema().keyspaces) {
    if (keyspace->tables.empty()) continue;
    const std::span<const NodeId> replicas = metadata.find_replica_map(name)->get_replicas(token);
    for (const NodeId holder : replicas) {
      for (const NodeId peer : replicas) {
        if (holder != peer) pairs.emplace(holder, peer);
      }
    }
  }
  return pairs;
}

}  // namespace

PurgeScheduler::PurgeScheduler(RecoveryContext& context, Duration margin)
    : context_(context), interval_(std::max(kMinInterval, margin / 2)) {
  spawn(SchedulingClass::system, run_schedule());
}

Task<> PurgeScheduler::run_schedule() {
  while (true) {
    co_await sleep_for(interval_);
    co_await run_rounds();
  }
}

// The rounds of all ranges run together, so that they share confirmations and saves of the state.
Task<> PurgeScheduler::run_rounds() {
  const std::shared_ptr<const cluster::ClusterMetadata> metadata = context_.get_metadata();
  const cluster::Topology& topology = metadata->get_topology();
  const auto has_outdated_placement = [&](const auto& entry) {
    return entry.second.epoch <= topology.placement_epoch;
  };
  if (topology.transition || std::ranges::any_of(topology.suspensions, has_outdated_placement)) {
    co_return;
  }
  const auto is_holder_up = [&](ReplicaPair pair) {
    return context_.get_cluster().is_node_up(pair.first);
  };
  std::vector<Task<Result<PurgeRound>>> starts;
  for (const TokenSpan span : list_owned_spans(*metadata)) {
    if (std::ranges::all_of(list_replica_pairs(*metadata, span.last), is_holder_up)) {
      starts.push_back(context_.purge.begin_round(span.first, span.last));
    }
  }
  std::vector<PurgeRound> rounds;
  std::set<ReplicaPair> pairs;
  for (Result<PurgeRound>& round : co_await when_all(std::move(starts))) {
    if (!round) {
      log_debug("a purge round did not begin: {}", round.error().message);
      continue;
    }
    pairs.merge(list_replica_pairs(*round->metadata, round->last_token));
    rounds.push_back(std::move(*round));
  }

  std::vector<Task<Result<>>> confirmations;
  confirmations.reserve(pairs.size());
  for (const ReplicaPair& pair : pairs) confirmations.push_back(confirm_delivery(pair));
  std::set<ReplicaPair> confirmed_pairs;
  auto pair = pairs.begin();
  for (const Result<>& confirmation : co_await when_all(std::move(confirmations))) {
    if (confirmation) {
      confirmed_pairs.insert(*pair);
    } else {
      log_debug("purging waits, because node {} may lack data of node {}: {}", pair->second,
                pair->first, confirmation.error().message);
    }
    ++pair;
  }

  std::vector<Task<Result<>>> completions;
  for (PurgeRound& round : rounds) {
    if (std::ranges::includes(confirmed_pairs,
                              list_replica_pairs(*round.metadata, round.last_token))) {
      completions.push_back(context_.purge.complete_round(std::move(round)));
    }
  }
  for (const Result<>& completion : co_await when_all(std::move(completions))) {
    if (completion) {
      round_count_.increment();
    } else {
      log_debug("a purge round did not complete: {}", completion.error().message);
    }
  }
}

// The holder refuses while it awaits a repair with the peer, which it does after a dropped or
// damaged backlog, a refused replay, and each copy of a range.
Task<Result<>> PurgeScheduler::confirm_delivery(ReplicaPair pair) {
  const auto [holder, peer] = pair;
  CO_ASSIGN_OR_RETURN(
      const std::vector<Loss> losses,
      co_await context_.call_node(holder, DeliveryWaitRequest{.peer = peer}, kDeliveryTimeout));
  if (losses.empty()) co_return {};
  co_return make_error(ErrorCode::not_ready, "the holder is recovering {} spans", losses.size());
}

}  // namespace widecore::convergence
