#pragma once

#include <algorithm>
#include <cstddef>
#include <utility>

#include "base/bytes.h"
#include "runtime/intrusive_list.h"

namespace widecore {

class SocketStream;

// Bounds the buffered input of one core's client sockets, whose number is unknown. From reaching
// its capacity until half of that is free, it is exhausted: no socket reads ahead, and the kernel
// buffers the rest. See journal/design/memory-limit.md.
// Ownership: one core. It must outlive its accounts.
class InputBudget {
 public:
  // The part of one socket. It is linked while that may have a pending receive of unlimited size.
  struct Account : ListNode {
    explicit Account(SocketStream& owner) : stream(owner) {}

    SocketStream& stream;
    size_t bytes = 0;
  };

  explicit InputBudget(size_t core_memory_bytes)
      : capacity_bytes_(std::max(core_memory_bytes / kMemoryDivisor, kMinCapacityBytes)) {}

  bool is_exhausted() const { return is_exhausted_; }
  // What a socket may receive at once while is_exhausted(), unless its reader waits for more.
  size_t compute_receive_limit() const {
    return std::max(capacity_bytes_ / 2 / account_count_, kMinReceiveBytes);
  }

  void open_account() { ++account_count_; }
  void close_account(Account& account) {
    set_bytes(account, 0);
    account.unlink();
    --account_count_;
  }
  // If this exhausts the budget, it cancels the pending receives of unlimited size.
  void set_bytes(Account& account, size_t bytes) {
    used_bytes_ += bytes - std::exchange(account.bytes, bytes);
    if (is_exhausted_ || used_bytes_ >= capacity_bytes_) [[unlikely]]
      update_exhaustion();
  }
  void record_unlimited_receive(Account& account) {
    if (!account.is_linked()) unlimited_receivers_.push_back(account);
  }

 private:
  static constexpr size_t kMemoryDivisor = 64;
  static constexpr size_t kMinCapacityBytes = 2_MiB;
  static constexpr size_t kMinReceiveBytes = 1_KiB;

  void update_exhaustion();

  const size_t capacity_bytes_;
  size_t used_bytes_ = 0;
  size_t account_count_ = 0;
  bool is_exhausted_ = false;
  IntrusiveList<Account> unlimited_receivers_;
};

}  // namespace widecore
