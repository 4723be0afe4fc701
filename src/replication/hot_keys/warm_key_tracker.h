#pragma once

#include <algorithm>
#include <vector>

#include "model/token.h"

namespace widecore::replication {

// Finds the *warm* keys of a core: those whose reads take a noticeable share of its time. Under
// skewed traffic they decide which core of a cluster saturates first, long before any key is hot.
// Keys of different tables that have the same token count as one. One instance per core.
class WarmKeyTracker {
 public:
  static constexpr size_t kWindowSampleCount = 512;

  // Adds a uniform sample of the core's reads. `core_load` is between 0 and 1.
  void record_sample(Token token, double core_load);
  // Describes the last complete window.
  bool is_warm(Token token) const {
    return std::ranges::find(warm_tokens_, token) != warm_tokens_.end();
  }
  size_t get_warm_key_count() const { return warm_tokens_.size(); }

 private:
  void close_window();

  std::vector<Token> samples_;
  double load_sum_ = 0;
  std::vector<Token> warm_tokens_;
};

}  // namespace widecore::replication
