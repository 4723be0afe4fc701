#include "replication/delivery/peer_verification.h"

#include <utility>

namespace widecore::replication {

bool PeerVerification::require_verification(NodeId peer) {
  if (is_verified_since(peer, MonotonicTime::max())) return true;
  if (State& state = get_peer(peer).state; state == State::unverified) {
    state = State::requested;
    request_verification_(peer);
  }
  return false;
}

void PeerVerification::begin_verification(NodeId peer, const Uuid& host_id) {
  // A host id is used again only by a node with a greater id.
  NodeId& latest_peer = peers_by_host_id_.try_emplace(host_id, peer).first->second;
  latest_peer = std::max(latest_peer, peer);
  if (State& state = get_peer(peer).state; state != State::verified) state = State::begun;
}

void PeerVerification::complete_verification(NodeId id) {
  Peer& peer = get_peer(id);
  if (peer.state != State::begun) return;
  peer.state = State::verified;
  peer.verification_time = get_monotonic_time();
  on_change_(id);
}

void PeerVerification::revoke_verification(NodeId id) {
  if (id >= peers_.size() || peers_[id].state < State::begun) return;
  peers_[id].state = State::unverified;
  peers_[id].verification_time = MonotonicTime::max();
  require_verification(id);
  on_change_(id);
}

void PeerVerification::skip_verification(NodeId peer) {
  if (State& state = get_peer(peer).state; state != State::verified) state = State::begun;
  complete_verification(peer);
}

void PeerVerification::record_connection(const rpc::Endpoint& endpoint, uint64_t instance_id) {
  if (std::exchange(instance_ids_[endpoint], instance_id) == instance_id) return;
  if (const auto peer = peers_by_host_id_.find(endpoint.host_id); peer != peers_by_host_id_.end()) {
    revoke_verification(peer->second);
  }
}

void PeerVerification::set_boot_id(NodeId peer, uint64_t boot_id) {
  if (std::exchange(get_peer(peer).boot_id, boot_id) != boot_id) revoke_verification(peer);
}

PeerVerification::Peer& PeerVerification::get_peer(NodeId id) {
  if (id >= peers_.size()) peers_.resize(id + 1);
  return peers_[id];
}

}  // namespace widecore::replication
