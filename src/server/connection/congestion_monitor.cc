#include "server/connection/congestion_monitor.h"

#include <algorithm>

#include "server/admission/admission_queue.h"

namespace widecore::server {
namespace {

constexpr Duration kCheckInterval = 250ms;
// Growth by less than this part of the responses is noise.
constexpr size_t kGrowthDivisor = 8;

}  // namespace

void CongestionMonitor::add_connection(Connection& connection) {
  connections_.push_back(connection);
  if (connection_count_++ == 0) check_timer_.arm_after(kCheckInterval);
}

void CongestionMonitor::remove_connection(Connection& connection) {
  connection.unlink();
  if (--connection_count_ != 0) return;
  check_timer_.cancel();
  rule_ = {};
  backlog_above_peak_ = 0;
}

void CongestionMonitor::add_waiting_lookup(size_t bytes) {
  ++waiting_count_;
  waiting_bytes_ += bytes;
}

void CongestionMonitor::remove_waiting_lookup(size_t bytes) {
  --waiting_count_;
  waiting_bytes_ -= bytes;
}

void CongestionMonitor::check_waiting_count() {
  if (waiting_count_ >= AdmissionQueue::kMinOverloadedLength &&
      rule_.get_state() != SheddingRule::State::shedding) {
    rule_.check_queue(waiting_count_, /*is_overloaded=*/true);
  }
}

void CongestionMonitor::check_connections() {
  check_timer_.arm_after(kCheckInterval);
  size_t backlog = 0;
  size_t acknowledged_count = 0;
  IntrusiveList<Connection> unchecked_connections;
  unchecked_connections.splice_back(connections_);
  while (!unchecked_connections.empty()) {
    Connection& connection = unchecked_connections.pop_front();
    connections_.push_back(connection);
    const Connection::Sample sample = connection.take_sample();
    backlog += sample.backlog;
    backlog_above_peak_ += sample.backlog_change;
    acknowledged_count += sample.acknowledged_count;
  }
  const bool is_shedding = rule_.get_state() == SheddingRule::State::shedding;
  const bool has_grown =
      !is_shedding && std::cmp_greater(backlog_above_peak_, acknowledged_count / kGrowthDivisor);
  if (has_grown || is_shedding) backlog_above_peak_ = 0;
  if (has_grown && !rule_.is_active()) rule_.start_verification();
  // Growth is no reason to reject: the requests of a closed loop drift to its slowest core.
  rule_.check_queue(backlog, /*is_overloaded=*/false);
}

}  // namespace widecore::server
