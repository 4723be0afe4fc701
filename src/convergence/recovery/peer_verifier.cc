#include "convergence/recovery/peer_verifier.h"

#include "base/logging.h"

namespace widecore::convergence {
namespace {

constexpr Duration kMinRetryDelay = 5ms;
constexpr Duration kMaxRetryDelay = 200ms;

replication::PeerVerification& get_verification(const RecoveryCore& core) {
  return core.coordinator->get_catch_up().get_peer_verification();
}

}  // namespace

Task<> PeerVerifier::enable_verification() {
  const std::map<NodeId, DiskPosition> positions = context_.state.witnessed_positions;
  co_await context_.run_on_cores([&](const RecoveryCore& core) {
    replication::PeerVerification& verification = get_verification(core);
    for (const auto& [peer, position] : positions) verification.set_boot_id(peer, position.boot_id);
    verification.enable_verification([this](NodeId peer) {
      spawn(SchedulingClass::system, run_on_core(0, [this, peer] { request_verification(peer); }));
    });
    core.rpc->set_connection_listener(
        std::bind_front(&replication::PeerVerification::record_connection, &verification));
    // Until a connection shows it, nothing else tells that a peer may have restarted.
    core.cluster->add_liveness_listener(
        [&verification, cluster = core.cluster](NodeId peer, cluster::Liveness /*old_liveness*/,
                                                cluster::Liveness liveness) {
          if (liveness == cluster::Liveness::down &&
              peer != cluster->get_metadata()->get_local_node_id()) {
            verification.revoke_verification(peer);
          }
        });
  });
}

Task<> PeerVerifier::start() {
  const auto metadata = context_.get_metadata();
  const NodeId local_node = metadata->get_local_node_id();
  const uint64_t boot_id = context_.state.boots.back().boot_id;
  co_await context_.run_on_cores([&](const RecoveryCore& core) {
    get_verification(core).set_boot_id(local_node, boot_id);
    get_verification(core).skip_verification(local_node);
  });
  context_.get_cluster().add_liveness_listener(
      [this](NodeId peer, cluster::Liveness /*old_liveness*/, cluster::Liveness /*liveness*/) {
        if (peers_.contains(peer)) peers_[peer].state_changed.set();
      });
  has_started_.set();
  for (const NodeId peer : list_replica_neighbors(*metadata)) {
    request_verification(peer);
    if (context_.get_cluster().is_node_up(peer)) first_peers_.push_back(peer);
  }
}

Task<> PeerVerifier::wait_for_first_attempts(MonotonicTime deadline) {
  for (const NodeId peer : first_peers_) co_await peers_[peer].has_attempted.wait_until(deadline);
}

void PeerVerifier::request_verification(NodeId peer) {
  PeerState& state = peers_[peer];
  state.is_requested = true;
  state.state_changed.set();
  if (!std::exchange(state.is_running, true)) {
    spawn(SchedulingClass::system, run_verification(peer));
  }
}

Task<> PeerVerifier::run_verification(NodeId peer) {
  PeerState& state = peers_[peer];
  co_await has_started_.wait();
  if (peer == context_.get_metadata()->get_local_node_id()) co_return;
  for (Duration delay = kMinRetryDelay; state.is_requested;) {
    state.state_changed.reset();
    if (!context_.get_cluster().is_node_up(peer)) {
      state.has_attempted.set();
      co_await state.state_changed.wait();
      delay = kMinRetryDelay;
      continue;
    }
    state.is_requested = false;
    const Result<> verified = co_await verify_peer(peer);
    state.has_attempted.set();
    if (verified) continue;
    log_debug("cannot verify node {} yet: {}", peer, verified.error().message);
    state.is_requested = true;
    co_await state.state_changed.wait_for(delay);
    delay = std::min(2 * delay, kMaxRetryDelay);
  }
  state.is_running = false;
}

Task<Result<>> PeerVerifier::verify_peer(NodeId peer) {
  const Uuid host_id = context_.get_metadata()->get_node(peer).host_id;
  co_await context_.run_on_cores(
      [&](const RecoveryCore& core) { get_verification(core).begin_verification(peer, host_id); });
  CO_RETURN_IF_ERROR(co_await witness_.observe_and_replay(peer));
  co_await context_.run_on_cores(
      [&](const RecoveryCore& core) { get_verification(core).complete_verification(peer); });
  co_return Result<>();
}

}  // namespace widecore::convergence
