#pragma once

#include <array>
#include <deque>
#include <map>
#include <span>
#include <vector>

#include "model/consistency_level.h"
#include "simulation/framework/direct_request.h"
#include "simulation/framework/simulated_cluster.h"

namespace widecore::simulation {

// Increments, deletes and reads counters through single nodes. Each increment of a counter adds
// another power of 4, so each digit of its value in base 4 tells how often one increment has
// counted. A read at any level must show a batch on one partition as a whole or not at all.
// Snapshots of the table, and of another that has only deletions, are restored into it meanwhile.
// Ownership: core 0 of the client machine, except for the start_ and get_ functions.
class CounterWorkload {
 public:
  CounterWorkload(SimulatedCluster& cluster, const Settings& settings)
      : cluster_(cluster), settings_(settings) {}

  Task<bool> create_table();
  // From now on, requests also go to each node that has just started to serve or has changed its
  // topology, and at a low rate to random nodes.
  void start_monitoring();
  void stop_monitoring() { is_monitoring_ = false; }
  // Requests to random nodes, which start within `window`.
  void start_requests(Duration window);
  // Increments through every node, and reads all counters at ALL. Returns whether all succeeded.
  Task<bool> access_all_counters();

  // The first violated promise.
  const Result<>& get_verdict() const { return verdict_; }

 private:
  static constexpr int kPartitionCount = 3;

  struct Request {
    ConsistencyLevel consistency = ConsistencyLevel::quorum;
    Duration start_time{};
    Duration acknowledgement_time = Duration::max();
    bool is_rejected = false;
    bool is_visible = false;  // A read has returned one of its increments.
    Duration clock_lag{};     // Of its client.
    // By partition and row: the end of the first quorum read that has returned its increment.
    std::map<std::pair<int, int>, Duration> first_read_times;

    bool is_at_quorum() const {
      return consistency != ConsistencyLevel::one && consistency != ConsistencyLevel::local_one;
    }
    // A deletion reaches a quorum at every level.
    bool precedes(Duration time) const { return acknowledgement_time < time; }
  };
  struct Deletion {
    int first_row = 0;
    int last_row = 0;
    const Request* request = nullptr;

    bool may_affect_row(int row) const {
      return first_row <= row && row <= last_row && !request->is_rejected;
    }
  };
  struct Partition {
    // By row and by the index of the digit.
    std::vector<std::vector<Request*>> increments;
    std::vector<Deletion> deletions;
  };

  size_t draw_node() const;
  Request& add_request();
  std::string add_increment(Request& request, int partition);
  std::string add_deletion(const Request& request, int partition);
  Task<> monitor_nodes();
  // Adds 0 to all counters of `partition`, which lets `node` fold also those that have no digit
  // left.
  Task<> request_folds(size_t node, int partition);
  // Takes a snapshot on `node`, and restores it while other requests run. Each step may fail.
  Task<> restore_snapshot(size_t node);
  Task<> run_request(size_t node, Duration delay);
  Task<DirectReply> send_query(size_t node, std::string text, ConsistencyLevel consistency,
                               Duration clock_lag = {});
  Task<bool> run_write(size_t node, Request& request, std::string text);
  Task<bool> run_read(size_t node, int partition, ConsistencyLevel consistency);
  Result<> check_counter(int partition, int row, uint64_t value, const Request& read);
  // `values` are those of all rows of `partition`, from one read.
  Result<> check_atomicity(int partition, std::span<const uint64_t> values,
                           const Request& read) const;
  // Whether `read` must include `increment` unless it was deleted.
  bool must_include(const Request& read, const Request& increment, int partition, int row) const;
  // Whether the timestamps of the two are known to be in this order.
  bool is_covered_by(const Request& increment, const Request& deletion) const;
  void record_verdict(const Result<>& verdict);

  SimulatedCluster& cluster_;
  const Settings& settings_;
  std::deque<Request> requests_;
  std::array<Partition, kPartitionCount> partitions_;
  bool is_monitoring_ = true;
  int snapshot_count_ = 0;
  Result<> verdict_;
};

}  // namespace widecore::simulation
