#include "convergence/recovery/layout_change.h"

#include <algorithm>

#include "base/logging.h"
#include "runtime/clock.h"
#include "runtime/record_file.h"

namespace widecore::convergence {
namespace {

constexpr RecordFormat kChangeFormat{"WCCORECHANGE", 1};
constexpr Loss kTotalLoss{.is_damaged = true};

template <typename State>
bool is_state_lost(const Result<State>& state) {
  return !state && (state.error().code == ErrorCode::not_found ||
                    state.error().code == ErrorCode::corruption);
}

// A disk with data but without a usable file counts as damaged.
Task<Result<RecoveryState>> load_state_or_total_loss(std::string path) {
  Result<RecoveryState> state = co_await load_recovery_state(std::move(path));
  if (!is_state_lost(state)) co_return state;
  log_warning("this node has lost data: {}", state.error().message);
  RecoveryState replacement{.losses = {kTotalLoss}, .reobserved_peers = std::set<NodeId>()};
  replacement.start_boot(get_random()(), {});
  co_return replacement;
}

}  // namespace

Task<Result<LayoutChange>> load_layout_change(std::string state_path, std::string change_path) {
  const Result<RecoveryState> state = co_await load_recovery_state(state_path);
  // Recovery treats a lost state as a total loss.
  if (!is_state_lost(state)) CO_RETURN_IF_ERROR(state);
  if (!state || !state->is_layout_changing()) co_return LayoutChange{get_random()()};
  // A killed process may have left the replacement of either file unsynced.
  CO_RETURN_IF_ERROR(co_await sync_directory(get_parent_directory(change_path)));
  Result<LayoutChange> change = co_await load_record_file<LayoutChange>(kChangeFormat, change_path);
  const LayoutChange empty_change{state->boots.back().boot_id};
  if (change ? change->boot_id == empty_change.boot_id : !is_state_lost(change)) co_return change;
  log_error("this node may have lost data: a change of cores is unfinished, and {}",
            change ? change_path + " describes another one" : change.error().message);
  CO_RETURN_IF_ERROR(co_await record_retired_losses(state_path, {kTotalLoss}));
  CO_RETURN_IF_ERROR(co_await save_layout_change(change_path, empty_change));
  co_return empty_change;
}

Task<Result<>> save_layout_change(std::string change_path, const LayoutChange& change) {
  return save_record_file(kChangeFormat, std::move(change_path), change);
}

Task<Result<>> record_layout_change(std::string state_path, LayoutChange change) {
  CO_ASSIGN_OR_RETURN(const bool has_file, co_await check_path_exists(state_path));
  if (!has_file && std::ranges::max(change.log_positions) == storage::LogSequence()) co_return {};
  CO_ASSIGN_OR_RETURN(RecoveryState state, co_await load_state_or_total_loss(state_path));
  if (!state.is_layout_changing()) {
    if (!has_reached_positions(change.log_positions, state.boots.back().log_positions)) {
      state.losses.push_back(kTotalLoss);
      state.forget_observations();
    }
    state.start_boot(change.boot_id, change.log_positions);
    state.boots.back().log_positions.clear();
  }
  co_return co_await replace_file(state_path, seal_recovery_state(state));
}

Task<Result<>> record_retired_losses(std::string state_path, std::vector<Loss> losses) {
  if (losses.empty()) co_return {};
  CO_ASSIGN_OR_RETURN(RecoveryState state, co_await load_state_or_total_loss(state_path));
  state.losses.insert(state.losses.end(), losses.begin(), losses.end());
  if (std::ranges::count(losses, Loss::kAllTables, &Loss::table_id) != 0)
    state.forget_observations();
  co_return co_await replace_file(state_path, seal_recovery_state(state));
}

}  // namespace widecore::convergence
