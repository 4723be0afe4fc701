#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>

#include "client/session.h"
#include "simulation/framework/statements.h"

namespace widecore::simulation {

struct WorkloadStatistics {
  uint64_t acknowledged_write_count = 0;
  uint64_t checked_read_count = 0;
  uint64_t failed_request_count = 0;
};

// Concurrent requests, mostly of one partition.
struct Burst {
  Duration window{};  // Within which they start.
  double write_fraction = 0.55;
  std::optional<int> partition = {};  // If set, no request is for another one.
  // Most reads are the same statement, so that they can be coalesced.
  bool is_read_repeated = false;
  std::optional<int> request_count = {};  // The default is random.
  bool has_wide_batches = false;          // All writes come from draw_wide_batch().
};

// Sends random statements through the client library and checks the replies against the history.
// Ownership: core 0 of the client machine.
class Workload {
 public:
  Workload(const Settings& settings, History& history) : settings_(settings), history_(history) {}

  // Connects the sessions and creates the table.
  Task<Result<>> set_up(std::vector<std::string> hosts);
  void start_burst(const Burst& burst);
  // Creates another table, or drops one of those. Returns whether that was acknowledged.
  Task<bool> change_schema();
  // Succeeds if every session completes a write and a read of every partition at `consistency`.
  Task<bool> access_all_partitions(ConsistencyLevel consistency);

  size_t get_pending_count() const { return pending_.get_pending_count(); }
  // The first violated promise.
  const Result<>& get_verdict() const { return verdict_; }
  const WorkloadStatistics& get_statistics() const { return statistics_; }
  // The tables of change_schema() that must or must not exist.
  const std::map<std::string, bool>& get_expected_tables() const { return expected_tables_; }

  std::function<void(MonotonicTime start_time)> on_write_acknowledged;

  // Checks that the store of `node` has each write to `partition` as a whole or not at all.
  void check_replica(size_t node, int partition, MonotonicTime start_time,
                     std::vector<Observation> cells);
  History& get_history() { return history_; }

 private:
  struct Client {
    std::unique_ptr<client::Session> session;
    std::map<std::string, client::PreparedStatement> statements;  // By text.
  };
  using RowsByPartition = std::vector<std::pair<int, std::vector<ResultRow>>>;

  Task<> run_operation(Burst burst, int partition);
  Task<bool> run_write(Client& client, int partition, ConsistencyLevel consistency,
                       int64_t max_lag_us, bool is_wide_batch = false);
  Task<bool> run_read(Client& client, ReadStatement read, ConsistencyLevel consistency);
  Task<Result<client::ResultSet>> execute_statement(Client& client, const Statement& statement,
                                                    const client::RequestOptions& options);
  Result<> append_page(const client::ResultSet& page, RowsByPartition& partitions) const;
  Result<> check_rows(const ReadStatement& statement, Read read, const RowsByPartition& partitions);
  bool is_timestamp_refusal_allowed(const Error& error, MonotonicTime start_time) const;
  void record_failure(const Statement& statement, const Error& error);
  void record_verdict(const Statement& statement, const Result<>& verdict);
  client::RequestOptions make_request_options(ConsistencyLevel consistency) const;
  ConsistencyLevel draw_consistency() const;
  int count_replicas(ConsistencyLevel consistency) const;
  int64_t draw_timestamp(int64_t max_lag_us);

  const Settings& settings_;
  History& history_;
  std::vector<Client> clients_;
  std::set<int64_t> used_timestamps_;
  std::map<std::string, bool> expected_tables_;
  int created_table_count_ = 0;
  WaitGroup pending_;
  Result<> verdict_;
  WorkloadStatistics statistics_;
};

}  // namespace widecore::simulation
