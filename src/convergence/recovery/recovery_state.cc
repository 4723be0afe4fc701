#include "convergence/recovery/recovery_state.h"

#include <algorithm>
#include <set>
#include <utility>

#include "runtime/file.h"
#include "runtime/record_file.h"

namespace widecore::convergence {
namespace {

constexpr RecordFormat kStateFormat{"WCRS", 6};

}  // namespace

Task<Result<RecoveryState>> load_recovery_state(std::string path) {
  return load_record_file<RecoveryState>(kStateFormat, std::move(path));
}

ByteBuffer seal_recovery_state(const RecoveryState& state) {
  return seal_record(kStateFormat, state);
}

bool has_reached_positions(const LogPositions& positions, const LogPositions& required) {
  return std::ranges::equal(positions, required, std::greater_equal());
}

void RecoveryState::start_boot(uint64_t boot_id, const LogPositions& log_positions) {
  if (!boots.empty()) boots.back().log_positions = log_positions;
  const uint64_t boot_number = boots.empty() ? 1 : boots.back().boot_number + 1;
  if (!std::exchange(is_last_boot_witnessed, true) && !boots.empty()) boots.pop_back();
  boots.push_back({boot_id, boot_number, log_positions});
  if (boots.size() > kMaxBootCount) {
    std::set<uint64_t> known_ids;
    for (const auto& [host_id, ids] : boots_by_witness) known_ids.insert({ids.first, ids.second});
    const auto is_unknown = [&](const DiskPosition& boot) {
      return !known_ids.contains(boot.boot_id);
    };
    const auto evicted =
        std::ranges::remove_if(boots.begin(), boots.end() - kMaxBootCount, is_unknown);
    boots.erase(evicted.begin(), evicted.end());
  }
}

bool RecoveryState::has_active_witness(NodeId peer, ObservationRun run) const {
  return active_witnesses && active_witnesses->contains(peer) && active_witnesses->at(peer) == run;
}

bool RecoveryState::includes_position(const DiskPosition& witnessed) const {
  if (witnessed.boot_id == boots.back().boot_id || witnessed.boot_number < total_loss_boot_number ||
      std::ranges::count(recovered_boot_ids, witnessed.boot_id) != 0) {
    return true;
  }
  const auto boot = std::ranges::find(boots, witnessed.boot_id, &DiskPosition::boot_id);
  return boot != boots.end() && boot->boot_number >= witnessed.boot_number &&
         gain_count >= witnessed.gain_count &&
         has_reached_positions(boot->log_positions, witnessed.log_positions);
}

void RecoveryState::cover_earlier_boots(const DiskPosition& witnessed) {
  DiskPosition& boot = boots.back();
  if (witnessed.boot_id == boot.boot_id) return;
  boot.boot_number = std::max(boot.boot_number, witnessed.boot_number + 1);
  total_loss_boot_number = boot.boot_number;
}

void RecoveryState::record_missing_position(const DiskPosition& witnessed) {
  forget_observations();
  ++boots.back().boot_number;
  recovered_boot_ids.push_back(witnessed.boot_id);
  if (recovered_boot_ids.size() > kMaxBootCount) recovered_boot_ids.pop_front();
}

}  // namespace widecore::convergence
