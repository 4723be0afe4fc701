#include "replication/request/blocked_requests.h"

namespace widecore::replication {
namespace {

// From the first request that waits for a hold.
constexpr Duration kMaxSharedWait = 750ms;

}  // namespace

Task<bool> BlockedRequests::wait_for_release(TableId table_id, MonotonicTime deadline) {
  const auto [entry, is_new] =
      shared_deadlines_.try_emplace(table_id, get_monotonic_time() + kMaxSharedWait);
  const MonotonicTime shared_deadline = std::min(entry->second, deadline);
  if (is_new) spawn(erase_after_release(table_id));
  if (co_await cluster_.wait_for_table_release(table_id, shared_deadline)) co_return true;
  if (std::exchange(has_long_waiter_, true)) co_return false;
  const bool is_released = co_await cluster_.wait_for_table_release(table_id, deadline);
  has_long_waiter_ = false;
  co_return is_released;
}

Task<> BlockedRequests::erase_after_release(TableId table_id) {
  co_await cluster_.wait_for_table_release(table_id, kNoDeadline);
  shared_deadlines_.erase(table_id);
}

}  // namespace widecore::replication
