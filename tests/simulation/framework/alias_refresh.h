#pragma once

#include <deque>

#include "simulation/framework/simulated_cluster.h"

namespace widecore::simulation {

class FaultInjector;

// Refreshes an alias as the manual describes it, while clients insert, delete and read rows through
// it. Each table is loaded from a QUORUM read of the previous one, and has a row with its version.
// Late writes are dated before the last acknowledged write of their row, so they must have no
// effect. Writes have any consistency level, and some append to a list or have a TTL. Most steps
// run while some nodes are stale, and have requests in flight.
class AliasRefresh {
 public:
  AliasRefresh(FaultInjector& faults, SimulatedCluster& cluster, const Settings& settings);

  // Attempts the next few steps. One that fails is repeated by the next call.
  // Errors: internal: a read was wrong. Those of FaultInjector::end_all_faults().
  Result<> run_steps();
  // Finishes the refresh. Call after all faults have ended.
  // Errors: internal: a step or a read failed, or a read was wrong.
  Result<> check_all_rows();
  // The first wrong read.
  const Result<>& get_verdict() const { return verdict_; }

 private:
  struct Step {
    std::string statement;  // Empty for the load of `version`.
    int version = 0;
    bool selects_version = false;  // The alias reads `version` afterwards.
    bool adds_table = false;
  };
  // A row is inserted once, and may be deleted after its insertion was acknowledged.
  enum class RowState : uint8_t { inserting, present, deleting, deleted };
  struct Row {
    int partition = 0;
    int64_t timestamp = 0;
    int64_t deletion_timestamp = 0;
    RowState state = RowState::inserting;
    // The insertion was acknowledged before this version and the later ones were added. Only in
    // earlier ones may both the load and the insertion have stored the element of the row's list.
    int first_loaded_version = INT32_MAX;
  };

  void plan_refresh();
  void make_nodes_stale(const std::vector<size_t>& nodes);
  bool attempt_step(const Step& step, size_t node);
  Task<bool> load_table(int version, size_t node);
  void start_requests(size_t node);
  std::string start_insertion(int partition);
  Task<> send_insertions(size_t node);
  Task<> send_deletion(size_t node);
  Task<> send_late_write(size_t node);
  // Prefers the rows that were inserted last.
  size_t draw_item();
  // Reads all partitions if `partition` is nothing.
  Task<bool> send_read(size_t node, std::optional<int> partition);
  Task<Result<ByteBuffer>> send_prepared_read(size_t node, int partition);
  Task<Result<ByteBuffer>> send_write(size_t node, std::string text) const;
  Task<Result<ByteBuffer>> send_query(size_t node, std::string text,
                                      std::optional<int64_t> timestamp = {}) const;
  Task<Result<ByteBuffer>> send_frame(size_t node, ByteBuffer frame) const;
  void report_violation(size_t node, std::string_view description);

  FaultInjector& faults_;
  SimulatedCluster& cluster_;
  const Settings& settings_;
  Simulation& simulation_;
  Random& random_;
  std::deque<Step> steps_;
  int planned_version_count_ = 0;
  int max_added_version_ = 0;  // Of the started steps.
  // The versions that started steps select, of which the first `confirmed_switch_count_` succeeded.
  std::vector<int> selected_versions_;
  size_t confirmed_switch_count_ = 0;
  bool is_step_started_ = false;
  int64_t load_timestamp_ = 0;
  int64_t max_timestamp_ = 0;  // Of all insertions and deletions.
  std::vector<Row> rows_;      // By the clustering key.
  std::string read_statement_id_;
  Result<> verdict_;
};

}  // namespace widecore::simulation
