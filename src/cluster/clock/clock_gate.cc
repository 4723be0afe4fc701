#include "cluster/clock/clock_gate.h"

#include "runtime/unix_time.h"

namespace widecore::cluster {

Duration ClockGate::get_clock_correction() const {
  if (!estimate_.majority) return {};
  return estimate_.majority->max_offset - measure_wall_offset();
}

bool ClockGate::needs_peer_clock() const {
  return estimate_.status == ClockStatus::unverified &&
         estimate_.is_current_offset(measure_wall_offset());
}

Result<> ClockGate::check_local_clock() const {
  // The clock may have stepped since the estimate, so `verified` and `skewed` are decided again.
  // The second reading rules out a pause of the process during the first.
  if (estimate_.status != ClockStatus::unverified && estimate_.status != ClockStatus::comparing &&
      (estimate_.is_current_offset(measure_wall_offset()) ||
       estimate_.is_current_offset(measure_wall_offset()))) [[likely]]
    return {};
  if (needs_peer_clock()) {
    return make_error(ErrorCode::not_ready,
                      "this node coordinates no write until it has compared its clock with a "
                      "peer's that is verified, or with those of most nodes; see the admin command "
                      "confirm-clock");
  }
  return make_error(ErrorCode::not_ready,
                    "the purge fence refuses writes that this node coordinates: its clock, at Unix "
                    "time {}, is not within purge_margin_s={} of a majority of the nodes",
                    get_wall_seconds(), estimate_.margin / 1s);
}

Task<bool> ClockGate::verify_wall_offset(Duration wall_offset) const {
  if (wait_for_comparison_ && !co_await wait_for_comparison_()) co_return false;
  co_return estimate_.status !=
          ClockStatus::unverified&& estimate_.is_current_offset(wall_offset) &&
      estimate_.is_current_offset(measure_wall_offset());
}

Result<VerifiedTime> ClockGate::get_verified_time() const {
  // The clock may step on either side of the reading.
  RETURN_IF_ERROR(check_local_clock());
  const VerifiedTime time(get_wall_microseconds(), estimate_.margin);
  RETURN_IF_ERROR(check_local_clock());
  return time;
}

Task<Result<VerifiedTime>> ClockGate::wait_for_verified_time() const {
  if (!check_local_clock() && wait_for_comparison_) std::ignore = co_await wait_for_comparison_();
  co_return get_verified_time();
}

}  // namespace widecore::cluster
