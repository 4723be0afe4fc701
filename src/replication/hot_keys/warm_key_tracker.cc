#include "replication/hot_keys/warm_key_tracker.h"

#include <functional>
#include <utility>

namespace widecore::replication {
namespace {

// The share of a core's time from which a key is warm, if all reads cost the same.
constexpr double kMinWarmTimeShare = 0.02;
// Spreading divides a key's reads between its replicas, and it must then stay warm.
constexpr double kWarmShareHysteresis = 0.25;
// Each response of a read searches the warm keys.
constexpr size_t kMaxWarmKeyCount = 8;

}  // namespace

void WarmKeyTracker::record_sample(Token token, double core_load) {
  samples_.push_back(token);
  load_sum_ += core_load;
  if (samples_.size() == kWindowSampleCount) close_window();
}

void WarmKeyTracker::close_window() {
  const double mean_load = std::exchange(load_sum_, 0) / kWindowSampleCount;
  std::ranges::sort(samples_);
  std::vector<std::pair<double, Token>> time_shares;
  for (auto first = samples_.begin(); first != samples_.end();) {
    const Token token = *first;
    const auto end =
        std::find_if(first, samples_.end(), [&](Token other) { return other != token; });
    const double time_share = mean_load * static_cast<double>(end - first) / kWindowSampleCount;
    if (time_share >= kMinWarmTimeShare * (is_warm(token) ? kWarmShareHysteresis : 1)) {
      time_shares.emplace_back(time_share, token);
    }
    first = end;
  }
  samples_.clear();
  std::ranges::sort(time_shares, std::greater());
  time_shares.resize(std::min(time_shares.size(), kMaxWarmKeyCount));
  warm_tokens_.clear();
  for (const auto& [time_share, token] : time_shares) warm_tokens_.push_back(token);
}

}  // namespace widecore::replication
