#pragma once

#include "runtime/intrusive_list.h"
#include "runtime/timer.h"
#include "server/admission/shedding_rule.h"

namespace widecore::server {

// Applies one SheddingRule to the congested connections of a core. Each of them alone may have too
// few requests to tell an open loop from a closed one.
// Ownership: the constructing core.
class CongestionMonitor {
 public:
  class Connection : public ListNode {
   public:
    struct Sample {
      size_t backlog = 0;  // The requests that the client sees as in flight.
      // Since the last sample.
      int64_t backlog_change = 0;
      size_t acknowledged_count = 0;
    };
    virtual Sample take_sample() = 0;

   protected:
    ~Connection() = default;
  };

  explicit CongestionMonitor(size_t max_waiting_bytes) : max_waiting_bytes_(max_waiting_bytes) {}

  void add_connection(Connection& connection);
  void remove_connection(Connection& connection);
  size_t get_connection_count() const { return connection_count_; }

  void add_waiting_lookup(size_t bytes);
  void remove_waiting_lookup(size_t bytes);
  bool is_memory_full() const { return waiting_bytes_ > max_waiting_bytes_; }
  // Starts shedding if more lookups wait than a client with bounded concurrency has in flight.
  void check_waiting_count();

  SheddingRule& get_rule() { return rule_; }

  // Call when a connection has had several lookups in its window.
  void record_shared_window() { shared_window_time_ = get_cached_time(); }
  Duration get_time_since_shared_window() const { return get_cached_time() - shared_window_time_; }

 private:
  void check_connections();

  const size_t max_waiting_bytes_;
  size_t waiting_bytes_ = 0;
  size_t waiting_count_ = 0;
  IntrusiveList<Connection> connections_;
  size_t connection_count_ = 0;
  SheddingRule rule_;
  // The backlog minus its highest value since the last shedding.
  int64_t backlog_above_peak_ = 0;
  Timer check_timer_{[this] { check_connections(); }};
  MonotonicTime shared_window_time_;
};

}  // namespace widecore::server
