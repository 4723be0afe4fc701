#pragma once

#include <array>

#include "simulation/framework/insert_workload.h"

namespace widecore::simulation {

class FaultInjector;

// Drops and creates tables, keyspaces and columns of InsertWorkload, truncates the tables, and sets
// and resets their default TTL. Most changes happen while some nodes cannot learn of them, and
// requests to those nodes follow at once.
class TableChanger {
 public:
  TableChanger(FaultInjector& faults, SimulatedCluster& cluster, InsertWorkload& inserts,
               const Settings& settings, ClientEventCounts& events)
      : faults_(faults),
        cluster_(cluster),
        inserts_(inserts),
        settings_(settings),
        events_(events) {}

  // Errors: those of FaultInjector::end_all_faults().
  Result<> inject_change();

 private:
  // A table that has one change at a time. It is replaced once its definition is unknown.
  struct Target {
    bool has_own_keyspace = false;
    std::optional<size_t> table = {};
    bool is_changing = false;
    // Set if the table has a default TTL, which its next change resets.
    std::optional<size_t> expiry = {};
  };
  // The first statement erases data if `is_erasure`. The others define the table again.
  struct Change {
    std::vector<std::string> statements;
    bool is_erasure = true;
    std::optional<int> erased_column = {};
    InsertTable result;
    std::optional<size_t> ended_expiry = {};
  };

  void start_on_target(Target& target, std::function<Task<>()> task);
  void wait_for_target(const Target& target, Duration timeout);
  Task<> create_table(Target& target);
  Task<> set_default_ttl(Target& target);
  Change draw_change(Target& target) const;
  // Repeats a statement that is refused while a replica lacks the preceding DROP.
  Task<DirectReply> execute_creation(size_t node, std::string text);
  std::string format_keyspace_creation(const InsertTable& table) const;
  Task<> run_change(size_t table, Change change, size_t node, std::vector<size_t> stale_nodes);
  void keep_nodes_stale(const std::vector<size_t>& nodes);
  void start_requests(size_t table, const std::vector<size_t>& nodes);

  FaultInjector& faults_;
  SimulatedCluster& cluster_;
  InsertWorkload& inserts_;
  const Settings& settings_;
  ClientEventCounts& events_;
  Simulation& simulation_ = cluster_.get_simulation();
  Random& random_ = simulation_.get_random();
  std::array<Target, 2> targets_ = {{{false}, {true}}};
  int created_table_count_ = 0;
};

}  // namespace widecore::simulation
