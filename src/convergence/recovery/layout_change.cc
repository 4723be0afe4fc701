#include "convergence/recovery/layout_change.h"

#include <algorithm>

#include "base/logging.h"
#include "runtime/clock.h"
#include "runtime/file.h"

namespace widecore::convergence {
namespace {

constexpr Loss kTotalLoss{.is_damaged = true};

bool is_state_lost(const Result<RecoveryState>& state) {
  return !state && (state.error().code == ErrorCode::not_found ||
                    state.error().code == ErrorCode::corruption);
}

// A disk with data but without a usable file counts as damaged.
Task<Result<RecoveryState>> load_state_or_total_loss(std::string path) {
  Result<RecoveryState> state = co_await load_recovery_state(std::move(path));
  if (!is_state_lost(state)) co_return state;
  log_warning("this node has lost data: {}", state.error().message);
  RecoveryState replacement{.losses = {kTotalLoss}};
  replacement.start_boot(get_random()(), {});
  co_return replacement;
}

}  // namespace

Task<Result<>> record_layout_change(std::string path, LogPositions log_positions) {
  CO_ASSIGN_OR_RETURN(const bool has_file, co_await check_path_exists(path));
  if (!has_file && std::ranges::max(log_positions) == 0) co_return {};
  CO_ASSIGN_OR_RETURN(RecoveryState state, co_await load_state_or_total_loss(path));
  if (!state.is_layout_changing()) {
    if (!has_reached_positions(log_positions, state.boots.back().log_positions)) {
      state.losses.push_back(kTotalLoss);
    }
    state.start_boot(get_random()(), log_positions);
    state.boots.back().log_positions.clear();
  }
  state.layout_change_positions = std::move(log_positions);
  co_return co_await replace_file(path, seal_recovery_state(state));
}

Task<Result<LogPositions>> load_layout_change_positions(std::string path) {
  const Result<RecoveryState> state = co_await load_recovery_state(std::move(path));
  if (is_state_lost(state)) co_return LogPositions();
  CO_RETURN_IF_ERROR(state);
  co_return state->layout_change_positions;
}

Task<Result<>> save_layout_change_positions(std::string path, LogPositions log_positions) {
  Result<RecoveryState> state = co_await load_recovery_state(path);
  if (is_state_lost(state)) co_return {};
  CO_RETURN_IF_ERROR(state);
  if (!state->is_layout_changing()) co_return {};
  state->layout_change_positions = std::move(log_positions);
  co_return co_await replace_file(path, seal_recovery_state(*state));
}

Task<Result<>> record_retired_losses(std::string path, std::vector<Loss> losses) {
  if (losses.empty()) co_return {};
  CO_ASSIGN_OR_RETURN(RecoveryState state, co_await load_state_or_total_loss(path));
  state.losses.insert(state.losses.end(), losses.begin(), losses.end());
  co_return co_await replace_file(path, seal_recovery_state(state));
}

}  // namespace widecore::convergence
