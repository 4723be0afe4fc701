#pragma once

#include <functional>
#include <map>
#include <vector>

#include "model/placement.h"
#include "rpc/endpoint.h"
#include "runtime/clock.h"

namespace widecore::replication {

// A cursor describes the process of the peer that acknowledged the records. A later process may
// have started from an old disk while this node was unreachable. This class tells whether a peer is
// *verified*: its present process has compared its disk with what this node has witnessed, and has
// been sent the writes that it may have lost. One instance per core; PeerVerifier does the I/O.
class PeerVerification {
 public:
  using PeerCallback = std::function<void(NodeId)>;

  // `on_change` is called when a peer becomes verified or unverified.
  explicit PeerVerification(PeerCallback on_change) : on_change_(std::move(on_change)) {}

  // Until this call every peer counts as verified. `request_verification` must lead to
  // begin_verification() and, once the peer answers, to complete_verification().
  void enable_verification(PeerCallback request_verification) {
    request_verification_ = std::move(request_verification);
  }

  // True if `peer` has been verified without interruption from before `time` until now.
  bool is_verified_since(NodeId peer, MonotonicTime time) const {
    return peer < peers_.size() ? peers_[peer].verification_time < time || !request_verification_
                                : !request_verification_;
  }
  // Returns whether `peer` is verified, and requests that if it is not.
  bool require_verification(NodeId peer);

  // Call before the request that verifies the peer is sent. A revocation between the two calls
  // voids the second.
  void begin_verification(NodeId peer, const Uuid& host_id);
  void complete_verification(NodeId peer);
  void revoke_verification(NodeId peer);
  // Counts the local node, or one that has been removed, as verified.
  void skip_verification(NodeId peer);
  // Call for each established connection, before its first frame is handled.
  void record_connection(const rpc::Endpoint& endpoint, uint64_t instance_id);

  // The boot of `peer` that this node has observed last, or kUnknownBoot.
  uint64_t get_boot_id(NodeId peer) const {
    return peer < peers_.size() ? peers_[peer].boot_id : kUnknownBoot;
  }
  void set_boot_id(NodeId peer, uint64_t boot_id);

  static constexpr uint64_t kUnknownBoot = 0;

 private:
  enum class State : uint8_t { unverified, requested, begun, verified };

  struct Peer {
    State state = State::unverified;
    MonotonicTime verification_time = MonotonicTime::max();
    uint64_t boot_id = kUnknownBoot;
  };

  Peer& get_peer(NodeId id);

  const PeerCallback on_change_;
  PeerCallback request_verification_;
  std::vector<Peer> peers_;  // By node id.
  // The peers for which a verification has ever begun.
  std::map<Uuid, NodeId> peers_by_host_id_;
  // Each core draws its instance id when its process starts.
  std::map<rpc::Endpoint, uint64_t> instance_ids_;
};

}  // namespace widecore::replication
