#pragma once

#include <functional>
#include <list>
#include <map>
#include <memory>

#include "runtime/socket.h"

namespace widecore::security {

// Bounds the connections of a port that anyone can reach. A new connection replaces the oldest
// evictable one of the address that has the most, so idle connections cannot keep others out.
// Ownership: the accepting core. It must outlive its slots.
class ConnectionLimiter {
 public:
  // Counts one connection, which may move to another core, until it is destroyed.
  class Slot {
   public:
    Slot(ConnectionLimiter& limiter, const AcceptedConnection& connection,
         Semaphore::Permit permit);
    Slot(const Slot&) = delete;
    Slot& operator=(const Slot&) = delete;
    ~Slot();

    // The number of slots with the same remote IP address, including this one.
    size_t get_address_slot_count() const { return address_count_->second; }
    // The connection is not evicted before `time`.
    void protect_until(MonotonicTime time) { protection_end_time_ = time; }
    // `handler` ends those waits of the connection's task that are not for its socket.
    void set_eviction_handler(std::function<void()> handler) {
      eviction_handler_ = std::move(handler);
    }

   private:
    friend class ConnectionLimiter;
    ConnectionLimiter& limiter_;
    const std::function<void()> abort_connection_;
    const Semaphore::Permit permit_;
    const std::list<Slot*>::iterator position_;
    const std::map<IpAddress, size_t>::iterator address_count_;
    MonotonicTime protection_end_time_ = MonotonicTime::min();
    std::function<void()> eviction_handler_;
  };

  explicit ConnectionLimiter(size_t max_connection_count) : permits_(max_connection_count) {}

  // Waits for a free slot. One task at a time.
  Task<std::unique_ptr<Slot>> admit_connection(const AcceptedConnection& connection);
  // Returns false if it has found no evictable connection.
  bool evict_connection();

 private:
  Semaphore permits_;
  std::list<Slot*> slots_;  // Oldest first.
  std::map<IpAddress, size_t> counts_by_address_;
};

}  // namespace widecore::security
