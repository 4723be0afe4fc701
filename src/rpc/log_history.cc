#include "rpc/log_history.h"

#include <algorithm>

#include "base/checksum.h"

namespace widecore::rpc {
namespace {

std::optional<uint64_t> find_hash(const LogHistory& history, MetadataEpoch epoch) {
  const auto next =
      std::ranges::upper_bound(history.segments, epoch, {}, &LogHistory::Segment::first_epoch);
  if (next == history.segments.begin()) return std::nullopt;
  return std::prev(next)->hash;
}

bool is_recovered_prefix(const LogHistory& prefix, const LogHistory& history) {
  return std::ranges::any_of(history.recoveries, [&](const LogHistory::Recovery& recovery) {
    return prefix.epoch < recovery.epoch &&
           std::ranges::count(recovery.prefix_hashes, prefix.segments.back().hash) != 0;
  });
}

}  // namespace

void LogHistory::start_segment(MetadataEpoch first_epoch, uint64_t leader_nonce) {
  const uint64_t previous_hash = segments.empty() ? 0 : segments.back().hash;
  if (segments.size() == kMaxSegmentCount) segments.erase(segments.begin());
  segments.push_back(
      {first_epoch, compute_hash(serialize(std::tuple(previous_hash, first_epoch, leader_nonce)))});
  epoch = first_epoch;
}

bool LogHistory::conflicts_with(const LogHistory& other) const {
  const MetadataEpoch common_epoch = std::min(epoch, other.epoch);
  const std::optional<uint64_t> hash = find_hash(*this, common_epoch);
  const std::optional<uint64_t> other_hash = find_hash(other, common_epoch);
  return hash && other_hash && hash != other_hash && !is_recovered_prefix(*this, other) &&
         !is_recovered_prefix(other, *this);
}

}  // namespace widecore::rpc
