#pragma once

#include <gmock/gmock.h>

#include "model/consistency_level.h"
#include "server/admin/admin_command.h"
#include "simulation/framework/simulated_cluster.h"
#include "support/coroutine_test.h"

namespace widecore::server {

// Whole nodes with the keyspace `ks`, used through CQL and the admin API. Purge rounds run every
// second.
class BackupFixture : public testing::Test {
 protected:
  explicit BackupFixture(size_t node_count = 3, int replication_factor = 3,
                         uint32_t storage_memory_percent = 50, uint32_t core_count = 1);
  void SetUp() override;

  Result<ByteBuffer> send_query(std::string_view text,
                                ConsistencyLevel consistency = ConsistencyLevel::all);
  void execute_queries(std::initializer_list<std::string_view> texts);
  // Returns the first column of each row, which should be that of a SELECT JSON.
  std::vector<std::string> select_rows(std::string_view text);
  // Creates ks.t (k, v) with the keys from 0 to `row_count` - 1, whose values start with "value".
  void create_table(int row_count, size_t value_size = 10);

  Task<Result<Json>> call_command(size_t index, std::string name, AdminArguments arguments);
  Result<Json> run_command(size_t index, std::string name, AdminArguments arguments = {});
  // Returns an empty string if the command succeeds.
  std::string get_command_error(size_t index, std::string name, AdminArguments arguments = {});
  void run_on_all_nodes(std::string name, AdminArguments arguments = {});

  void start_node(size_t index);
  const cluster::ClusterMetadata& get_metadata(size_t index = 0) const;

  Simulation simulation_{1};
  simulation::Settings settings_;
  simulation::SimulatedCluster cluster_{simulation_, settings_};
};

}  // namespace widecore::server
