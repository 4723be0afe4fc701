#pragma once

#include "model/consistency_level.h"
#include "unit/repair/repair_fixture.h"

namespace widecore::replication {

// Writes and reads numbered keys through coordinators, and runs an operator's commands.
class TopologyFixture : public RepairFixture {
 protected:
  static constexpr int kKeyCount = 600;

  // Starts a node, and returns its index.
  size_t add_node(uint32_t core_count = 1, std::optional<size_t> replaced_node = {});
  bool is_serving(size_t index) const;
  // Serving, and without a range to copy.
  bool has_recovered(size_t index);
  // Both wait until the node is marked down. The first cuts its power. The second kills only its
  // process, so that its position file remains.
  void stop_node(size_t index);
  void kill_node(size_t index);
  // That of node 0. It does not advance the simulation.
  const cluster::Topology& get_topology();

  // Runs the command to its end.
  Result<> execute_change(size_t index, cluster::TopologyChange change);
  // These return when the change has started.
  Result<> start_change(size_t index, cluster::TopologyChange change);
  Result<> alter_replication(ReplicationSettings settings);
  Result<> change_schema(const SchemaChange& change);
  void change_replication_factor(uint32_t replication_factor);
  std::string describe_transition();

  // The partition of a key has a value of 2 KiB, which depends on `version`.
  static std::string make_partition(int key, int version);
  Result<> write_partition(size_t index, int key, Bytes partition,
                           ConsistencyLevel consistency = ConsistencyLevel::quorum);
  Result<std::string> read_partition(size_t index, int key, ConsistencyLevel consistency,
                                     bool bypasses_cache = false);
  void write_all_keys(int version, size_t index = 0);
  // Flushes, and merges each core's files into its base run.
  void compact_node(size_t index);
  // Expects that the node stores the keys of which it is a replica, and no others.
  void expect_stored_keys(size_t index, int version);

 private:
  void wait_until_down(NodeId id);
};

}  // namespace widecore::replication
