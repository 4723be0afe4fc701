#include "cluster/request_refusal.h"

#include <bit>

#include "base/logging.h"
#include "runtime/cross_core.h"

namespace widecore::cluster {
namespace {

constexpr Duration kFirstCoreTimeout = 1s;

std::string_view describe_reason(RefusalReason reason) {
  switch (reason) {
    case RefusalReason::frozen_first_core:
      return "core 0 of this node does not respond, and its peers refuse its outdated metadata";
    case RefusalReason::inactive_node:
      return "the node is suspended or being removed";
    case RefusalReason::planned_stop:
      return "the node is draining";
  }
  std::unreachable();
}

}  // namespace

std::unexpected<Error> RequestRefusal::describe_refusal() const {
  return make_error(ErrorCode::not_ready, "{}; send requests to another node",
                    describe_reason(static_cast<RefusalReason>(std::countr_zero(reason_mask_))));
}

// A refusal alone is no reason: the peer may lag, or core 0 may be about to fetch the change.
void RequestRefusal::handle_peer_refusal() {
  if (get_core_id() == 0 || std::exchange(is_probing_first_core_, true)) return;
  spawn(SchedulingClass::system, refuse_while_first_core_is_frozen());
}

Task<> RequestRefusal::refuse_while_first_core_is_frozen() {
  WaitGroup probe;
  probe.spawn(run_on_core(0, [] {}));
  if (!co_await probe.wait_until(get_monotonic_time() + kFirstCoreTimeout)) {
    log_warning("core {} refuses all requests: {}", get_core_id(),
                describe_reason(RefusalReason::frozen_first_core));
    set_reason(RefusalReason::frozen_first_core, true);
    co_await probe.wait();
    set_reason(RefusalReason::frozen_first_core, false);
  }
  is_probing_first_core_ = false;
}

}  // namespace widecore::cluster
