#include "convergence/recovery/recovery_service.h"

#include "convergence/purge/purge_service.h"

namespace widecore::convergence {
namespace {

constexpr Duration kVerificationTimeout = 3s;

}  // namespace

Task<Result<>> RecoveryService::load_state(bool has_saved_metadata) {
  CO_RETURN_IF_ERROR(co_await context_.load_state(has_saved_metadata));
  co_await peer_verifier_.enable_verification();
  witness_.register_startup_handler();
  co_return Result<>();
}

Task<Result<>> RecoveryService::start_service() {
  RecoveryState& state = context_.state;
  const auto metadata = context_.get_metadata();
  if (std::exchange(state.is_new, false) &&
      (metadata->get_local_node().has_rejoined || state.reobserved_peers)) {
    context_.add_total_loss(false, "its disk is empty");
    state.is_rebuilding = true;
    state.forget_observations();
  }
  // A disk that has booted before may be an old copy of a rebuild, with rows that were purged
  // since.
  if (state.boots.back().boot_number > 1) state.is_rebuilding = false;
  CO_RETURN_IF_ERROR(co_await context_.commit_losses());
  register_metric_function("widecore_recovery_lost_spans",
                           "Spans of tokens that must be copied before they are served.",
                           [this] { return static_cast<double>(context_.state.losses.size()); });
  witness_.start();
  verifier_.start();
  rebuilder_.start();
  waiver_recorder_.start();
  co_await peer_verifier_.start();
  const MonotonicTime deadline = get_monotonic_time() + kVerificationTimeout;
  co_await verifier_.get_first_round_completion().wait_until(deadline);
  // A peer may serve without writes that only this node has, until it is told.
  co_await peer_verifier_.wait_for_first_attempts(deadline);
  co_return Result<>();
}

RecoveryStatus RecoveryService::get_status() const {
  const bool is_verified = context_.is_disk_verified();
  return {is_verified, context_.state.losses.size(),
          is_verified ? rebuilder_.get_wait_reason() : verifier_.get_wait_reason(),
          !is_verified && verifier_.awaits_only_down_replicas()};
}

Task<Result<size_t>> RecoveryService::accept_data_loss(bool includes_unverified_ranges) {
  size_t unverified_count = 0;
  if (includes_unverified_ranges) {
    CO_ASSIGN_OR_RETURN(unverified_count, co_await verifier_.accept_missing_witnesses());
    co_await context_.purge.get_clock().accept_missing_peers();
  }
  CO_ASSIGN_OR_RETURN(const size_t incomplete_count, co_await rebuilder_.accept_data_loss());
  co_return std::max(unverified_count, incomplete_count);
}

}  // namespace widecore::convergence
