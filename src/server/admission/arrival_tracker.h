#pragma once

#include <vector>

#include "cql/session.h"
#include "runtime/socket.h"

namespace widecore::server {

// Tells when the input of one socket reached the host. Input normally arrives as it is read. While
// the reader lags, and after a pause, this samples how many bytes the kernel has received.
// Ownership: the core of the socket, which must outlive it.
class ArrivalTracker {
 public:
  // Exists while the reader may wait for something other than input.
  class ReaderWait {
   public:
    explicit ReaderWait(ArrivalTracker& tracker) : tracker_(tracker) {
      tracker_.is_reader_waiting_ = true;
      tracker_.start_sampling();
    }
    ReaderWait(const ReaderWait&) = delete;
    ReaderWait& operator=(const ReaderWait&) = delete;
    ~ReaderWait() { tracker_.is_reader_waiting_ = false; }

   private:
    ArrivalTracker& tracker_;
  };

  explicit ArrivalTracker(Socket& socket) : socket_(socket) {}

  // Of the first `size` bytes of the socket's input.
  cql::ArrivalInterval get_arrival(size_t size) {
    const MonotonicTime now = get_cached_time();
    if (!timer_.is_armed() && now > stall_expiry_time_ &&
        socket_.get_unconsumed_bytes() < kMinBacklogBytes) [[likely]] {
      return {now, now};
    }
    return find_arrival(size);
  }
  // The core has not run from `start_time` until now.
  void record_pause(MonotonicTime start_time);

 private:
  // With this much input in the process, more may be waiting in the kernel.
  static constexpr size_t kMinBacklogBytes = 8_KiB;
  // Less input fills no receive window.
  static constexpr size_t kMinWindowBytes = 32_KiB;

  // The bytes that arrived between two samples.
  struct Segment {
    uint64_t end_offset = 0;
    cql::ArrivalInterval arrival;
  };

  // Input that may have filled the receive window while it waited.
  struct Backlog {
    uint64_t end_offset = 0;
    Duration delay{};
    MonotonicTime expiry_time = MonotonicTime::min();  // It has delayed no later arrival.
  };

  cql::ArrivalInterval find_arrival(size_t size);
  void start_sampling();
  // Arms `timer_`, unless the reader has caught up.
  void take_sample();

  Socket& socket_;
  std::vector<Segment> segments_;  // In ascending order.
  MonotonicTime sample_time_;
  // The reader left input unread from the first time on, which affects arrivals up to the second.
  MonotonicTime stall_start_time_;
  MonotonicTime stall_expiry_time_ = MonotonicTime::min();
  Backlog backlog_;  // The one with the longest delay, until it expires.
  bool is_reader_waiting_ = false;
  Timer timer_{[this] { take_sample(); }};
};

}  // namespace widecore::server
