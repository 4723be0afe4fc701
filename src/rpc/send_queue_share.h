#pragma once

#include <algorithm>
#include <utility>

#include "rpc/context.h"

namespace widecore::rpc {

// One connection's part of Context::max_total_unsent_bytes. A queue may grow until it is as
// large as the unused rest of that total. So stalled connections leave each healthy one as much as
// each of them has.
class SendQueueShare {
 public:
  // A connection always accepts this much, so that heartbeats and lookups pass.
  static constexpr size_t kMinLimit = 64_KiB;

  explicit SendQueueShare(Context& context) : context_(context) {}
  SendQueueShare(const SendQueueShare&) = delete;
  ~SendQueueShare() { record_size(0); }

  void record_size(size_t unsent_bytes) {
    context_.total_unsent_bytes += unsent_bytes - std::exchange(unsent_bytes_, unsent_bytes);
  }
  // Returns whether the recorded size has reached `factor` times the limit of the queue.
  bool is_full(size_t factor = 1) const {
    const size_t max_total = context_.max_total_unsent_bytes;
    const size_t free_bytes = max_total - std::min(max_total, context_.total_unsent_bytes);
    const size_t limit =
        std::min(std::max(free_bytes, kMinLimit), context_.options.max_unsent_bytes);
    return unsent_bytes_ >= factor * limit;
  }

 private:
  Context& context_;
  size_t unsent_bytes_ = 0;
};

}  // namespace widecore::rpc
