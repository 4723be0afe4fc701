#pragma once

#include <memory>

#include "runtime/socket.h"
#include "server/admission/admission_queue.h"
#include "server/connection/congestion_monitor.h"

namespace widecore::server {

// Keeps the backlog of a congested connection out of the network, where it could not be shed. While
// the client's TCP acknowledges responses late, only a window of lookups may be executing or
// unacknowledged. The others wait here, under the rule of the CongestionMonitor. A client that
// reads slowly is left to the OutputLimiter. See docs/internals/overload.md.
// Ownership: the core of the socket, which must outlive it. It must outlive the requests.
class LookupThrottle final : private CongestionMonitor::Connection {
 public:
  using Request = AdmissionQueue::Request;

  class Owner {
   public:
    virtual void release_lookup(std::unique_ptr<Request> request) = 0;
    virtual void reject_lookup(const Request& request) = 0;
    // The connection's requests that have no response yet.
    virtual size_t count_unanswered_requests() const = 0;

   protected:
    ~Owner() = default;
  };

  LookupThrottle(Socket& socket, CongestionMonitor& monitor, Owner& owner);
  ~LookupThrottle();

  // Call for each request that arrives. If it returns true, lookups go to add_lookup().
  bool detect_congestion() {
    if (get_cached_time() >= next_probe_time_) [[unlikely]]
      probe_delivery();
    return congestion_ != nullptr;
  }
  // Passes `request` to the owner, now or later.
  void add_lookup(std::unique_ptr<Request> request);
  // Call after the response to a read was appended.
  void record_response(const Request& request, size_t size);

 private:
  struct Congestion;

  Sample take_sample() override;
  void probe_delivery();
  // Whether the delay of the output says nothing about the lookups' use of the network.
  bool is_delay_unrelated(const OutputDelivery& delivery) const;
  void start_congestion();
  void end_congestion();
  void poll_socket();
  void update_base_delay(Duration delay, bool is_late);
  void update_window(const OutputDelivery& delivery);
  // Whether the waiting lookups are near a timeout, or fill their memory.
  bool is_ordered_queue_late() const;
  // Rejects the overdue lookups if the rule says so, and releases those that fit the window.
  void serve_queue();
  std::unique_ptr<Request> take_lookup(bool is_newest);
  void release_lookup(std::unique_ptr<Request> request);
  // The requests that the client sees as in flight.
  size_t compute_backlog() const;
  uint64_t get_output_end_offset() const;

  Socket& socket_;
  CongestionMonitor& monitor_;
  Owner& owner_;
  MonotonicTime next_probe_time_;
  // The kernel had the output up to this offset at this time.
  uint64_t probe_offset_ = 0;
  MonotonicTime probe_time_;
  // The responses since that probe, and between it and the previous one.
  size_t response_count_ = 0;
  size_t previous_response_count_ = 0;
  // A delay that remained with a window of one lookup, so the path or other traffic causes it.
  Duration base_delay_{};
  uint64_t page_end_offset_ = 0;            // Of the last large response to another kind of read.
  size_t executing_count_ = 0;              // Of the released lookups.
  std::unique_ptr<Congestion> congestion_;  // Null while the connection is not congested.
};

}  // namespace widecore::server
