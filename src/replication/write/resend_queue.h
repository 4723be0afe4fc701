#pragma once

#include <map>

#include "runtime/timer.h"

namespace widecore::replication {

// The writes that wait because the queue of one replica is full. They are sent again in the order
// of their deadlines. If each polled by itself, newer writes could take all space that becomes free
// until an older one timed out. Ownership: one core.
class ResendQueue {
 public:
  class Write;
  using WritesByDeadline = std::multimap<MonotonicTime, Write*>;

  class Write {
   public:
    // Call before the write is destroyed. Does nothing if it is in no queue.
    void leave_resend_queue();

   protected:
    ~Write() = default;

   private:
    friend class ResendQueue;
    // The write has left the queue. It may be added again, but must not remove another one.
    virtual void resend_write() = 0;

    ResendQueue* queue_ = nullptr;
    WritesByDeadline::iterator position_;
  };

  // Unless this is true, a new write must be added instead of being sent.
  bool is_empty() const { return writes_.empty(); }
  void add_write(Write& write, MonotonicTime deadline);
  // The replica has freed the space of one write.
  void record_acknowledgement();

 private:
  void resend_writes(size_t max_count);

  WritesByDeadline writes_;
  Duration poll_interval_{};
  Timer poll_timer_{[this] { resend_writes(SIZE_MAX); }};
  size_t acknowledgement_count_ = 0;  // Since `acknowledgement_timer_` was armed.
  Timer acknowledgement_timer_{[this] { resend_writes(acknowledgement_count_); }};
};

}  // namespace widecore::replication
