#pragma once

#include "runtime/synchronization.h"
#include "runtime/task.h"

namespace widecore::security {

// Orders the steps of TLS handshakes that wait for the auxiliary thread, so that an overload wastes
// little computation on peers that time out. Later steps run first, in FIFO order, because they
// complete handshakes that are already paid for. First steps run in LIFO order, because the newest
// peer is the furthest from its timeout. See journal/bugs/security/tls-reconnection-storm.md.
// Ownership: one core.
class HandshakeQueue {
 public:
  enum class Step : uint8_t { first, later };

  // Returns false if `deadline` expired first. Otherwise release_slot() must follow.
  Task<bool> acquire_slot(Step step, MonotonicTime deadline);
  void release_slot();

 private:
  struct SlotRequest : ListNode {
    Event grant;
  };

  // With two, the auxiliary thread does not idle between steps, and its other work waits little.
  size_t free_slot_count_ = 2;
  IntrusiveList<SlotRequest> later_steps_;
  IntrusiveList<SlotRequest> first_steps_;  // Newest first.
};

}  // namespace widecore::security
