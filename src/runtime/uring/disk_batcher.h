#pragma once

#include "runtime/core/backend.h"
#include "runtime/uring/io_ring.h"

namespace widecore {

// Passes disk requests to the ring. Notifying the device, and the interrupt that follows, cost the
// core more than a request does, so a busy core holds requests until `interval` after its previous
// batch. The interval shrinks with the load. See journal/design/cache-miss.md.
class DiskBatcher {
 public:
  // Awaitable: executes the request and returns its result, or a negative errno.
  class [[nodiscard]] Request final : public CompletionHandler, public ListNode {
   public:
    // With `can_write_block`, a kernel worker submits a write instead of the core.
    Request(DiskBatcher& batcher, int descriptor, const DiskRequest& request, bool can_write_block)
        : batcher_(batcher),
          descriptor_(descriptor),
          can_write_block_(can_write_block),
          request_(request) {}

    bool await_ready() const noexcept { return false; }
    void await_suspend(std::coroutine_handle<> handle) {
      waiter_ = Waiter(handle);
      batcher_.add_request(*this);
    }
    int await_resume() const noexcept { return result_; }

   private:
    friend class DiskBatcher;

    void prepare_entry(io_uring_sqe* entry) const;
    void handle_completion(int result, uint32_t /*flags*/) override {
      result_ = result;
      waiter_.wake();
    }

    DiskBatcher& batcher_;
    const int descriptor_;
    const bool can_write_block_;
    const DiskRequest& request_;
    Waiter waiter_;
    int result_ = 0;
  };

  DiskBatcher(IoRing& ring, Duration interval) : ring_(ring), interval_(interval) {}

 private:
  void add_request(Request& request);
  void queue_held_requests();

  IoRing& ring_;
  const Duration interval_;
  IntrusiveList<Request> held_requests_;
  Timer timer_{[this] { queue_held_requests(); }};
  MonotonicTime next_batch_time_;
  // The ring's system call count when the last batch was queued. While it is equal, that is open.
  uint64_t batch_system_call_count_ = 0;
};

}  // namespace widecore
