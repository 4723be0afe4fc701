#pragma once

#include <cstdint>
#include <utility>

#include "base/result.h"
#include "runtime/task.h"

namespace widecore::cluster {

// Why a core cannot finish requests. Several reasons may hold at once.
enum class RefusalReason : uint8_t {
  // Peers refuse this core's metadata, and core 0, which would update it, does not respond.
  frozen_first_core,
  // The node is suspended or being removed, so its peers exchange no data with it.
  inactive_node,
  // The process is about to exit, which would lose the responses.
  planned_stop,
};

// While a reason holds, a core refuses the requests of its clients, and those that other nodes
// forward, before any effect. The senders then use another node. One instance per core.
class RequestRefusal {
 public:
  void set_reason(RefusalReason reason, bool holds) {
    const uint32_t bit = 1U << std::to_underlying(reason);
    reason_mask_ = holds ? reason_mask_ | bit : reason_mask_ & ~bit;
  }
  bool has_reason(RefusalReason reason) const {
    return (reason_mask_ >> std::to_underlying(reason) & 1) != 0;
  }
  bool is_active() const { return reason_mask_ != 0; }
  // Requires is_active(). The error is not_ready, which CQL reports as IsBootstrapping.
  std::unexpected<Error> describe_refusal() const;

  // Call when a peer has refused a request because this node is suspended or removed, or because
  // its metadata is outdated.
  void handle_peer_refusal();

 private:
  Task<> refuse_while_first_core_is_frozen();

  uint32_t reason_mask_ = 0;
  bool is_probing_first_core_ = false;
};

}  // namespace widecore::cluster
