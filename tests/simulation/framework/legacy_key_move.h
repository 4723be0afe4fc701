#pragma once

#include <set>

#include "model/consistency_level.h"
#include "model/legacy_keys.h"
#include "simulation/framework/history.h"
#include "simulation/framework/simulated_cluster.h"

namespace widecore::simulation {

class FaultInjector;

// Gives a table of its own the partition keys with an omitted field that releases before 0.3.0
// stored, and lets the nodes move them. Meanwhile clients bind those keys, and nodes fail.
class LegacyKeyMove {
 public:
  LegacyKeyMove(FaultInjector& faults, SimulatedCluster& cluster, const Settings& settings);

  // Does nothing more if a request of the preparation fails. The move may outlast the call.
  // Errors: internal: a read was wrong.
  Result<> run_move();
  // Call after all faults have ended. Reads each partition by both forms of its key.
  // Errors: internal: the move has not ended, or a read failed or was wrong.
  Result<> check_moved_rows();
  // The first wrong read.
  const Result<>& get_verdict() const { return verdict_; }

 private:
  bool prepare_table();
  // Runs on `node`. It copies the rows from a scratch partition.
  Task<bool> store_legacy_partition(size_t node, int partition);
  void start_movers();
  // The earliest stage that a serving node has, or nothing if one lacks the table.
  std::optional<LegacyKeyStage> find_earliest_stage() const;
  void start_request(size_t node);
  Task<> send_write(size_t node, int partition);
  Task<bool> send_read(size_t node, int partition, std::string key);
  Task<Result<ByteBuffer>> send_query(size_t node, std::string text,
                                      std::vector<std::string> values, ConsistencyLevel consistency,
                                      std::optional<int64_t> timestamp = {}) const;
  int64_t draw_timestamp();

  FaultInjector& faults_;
  SimulatedCluster& cluster_;
  const Settings& settings_;
  Simulation& simulation_;
  Random& random_;
  History history_;
  std::set<int64_t> used_timestamps_;
  bool has_started_ = false;
  bool has_restarted_movers_ = false;
  Result<> verdict_;
};

}  // namespace widecore::simulation
