#include "security/connection_limiter.h"

#include <ranges>

namespace widecore::security {
namespace {

// No slot may be evictable yet, or the task of an evicted connection may wait for something else.
constexpr Duration kEvictionRetryInterval = 100ms;
// Bounds the time of one eviction.
constexpr size_t kMaxCandidateCount = 1024;

}  // namespace

ConnectionLimiter::Slot::Slot(ConnectionLimiter& limiter, const AcceptedConnection& connection,
                              Semaphore::Permit permit)
    : limiter_(limiter),
      abort_connection_(connection.make_abort_function()),
      permit_(std::move(permit)),
      position_(limiter.slots_.insert(limiter.slots_.end(), this)),
      address_count_(
          limiter.counts_by_address_.try_emplace(connection.get_remote_address().ip).first) {
  ++address_count_->second;
}

ConnectionLimiter::Slot::~Slot() {
  limiter_.slots_.erase(position_);
  if (--address_count_->second == 0) limiter_.counts_by_address_.erase(address_count_);
}

Task<std::unique_ptr<ConnectionLimiter::Slot>> ConnectionLimiter::admit_connection(
    const AcceptedConnection& connection) {
  Semaphore::Permit permit = permits_.try_acquire();
  while (!permit) {
    evict_connection();
    permit = co_await permits_.acquire(1, get_monotonic_time() + kEvictionRetryInterval);
  }
  co_return std::make_unique<Slot>(*this, connection, std::move(permit));
}

bool ConnectionLimiter::evict_connection() {
  Slot* victim = nullptr;
  for (Slot* slot : slots_ | std::views::take(kMaxCandidateCount)) {
    if (slot->protection_end_time_ <= get_cached_time() &&
        (victim == nullptr || slot->address_count_->second > victim->address_count_->second)) {
      victim = slot;
    }
  }
  if (victim == nullptr) return false;
  victim->protect_until(kNoDeadline);
  victim->abort_connection_();
  if (victim->eviction_handler_) victim->eviction_handler_();
  return true;
}

}  // namespace widecore::security
