#include <gtest/gtest.h>

#include "replication/messages/messages.h"
#include "replication/messages/replicated_write.h"
#include "unit/replication/replica_cluster.h"

namespace widecore::replication {
namespace {

const std::string kKey = "key";
const std::string kRow = make_row_write(1, 1, 10, "value");
const QualifiedName kTable{"test", "rows"};

// Node 2 plans its requests with the metadata from before a schema change.
class RequestGateTest : public testing::Test {
 protected:
  RequestGateTest() {
    change_schema(AlterTable{kTable, {{"score", CqlType{TypeKind::bigint}}}});
    EXPECT_TRUE(cluster.write_partition(0, kKey, kRow, ConsistencyLevel::all));
    cluster.simulation.run_for(1s);
    planned_epoch = get_epoch(2);
  }

  MetadataEpoch get_epoch(size_t node_index) {
    return cluster.get_node(node_index).cluster_services[0]->get_metadata()->get_epoch();
  }
  void change_schema(const SchemaChange& change) {
    EXPECT_TRUE(cluster.simulation.run_task(cluster.get_machine(0), [&] {
      return cluster.get_node(0).cluster_services[0]->change_schema(change);
    }));
  }
  void change_schema_during_pause(const SchemaChange& change) {
    cluster.get_machine(2).pause_process();
    cluster.simulation.run_for(10s);
    change_schema(change);
    cluster.get_machine(2).resume_process();
    EXPECT_EQ(get_epoch(2), planned_epoch);
  }
  // Returns the errors of a cached read, a write and a scan that node 2 starts at once.
  std::vector<std::optional<ErrorCode>> run_requests() {
    Coordinator& coordinator = *cluster.get_node(2).coordinators[0];
    const ReplicaMap& map = cluster.get_replica_map();
    const ReadCommand read{.key = make_partition_key(kKey), .now = kNow};
    const ScanCommand scan{.table_id = kTableId, .now = kNow};
    const auto find_error = [](auto request) -> Task<std::optional<ErrorCode>> {
      const auto result = co_await request;
      co_return result ? std::nullopt : std::optional(result.error().code);
    };
    return cluster.simulation.run_task(cluster.get_machine(2), [&] {
      RequestOptions options = ReplicaCluster::make_options(ConsistencyLevel::quorum);
      options.schema_epoch = planned_epoch;
      std::vector<Task<std::optional<ErrorCode>>> requests;
      requests.push_back(find_error(coordinator.read(map, read, options)));
      requests.push_back(
          find_error(coordinator.write(map, {make_partition_key("other"), kRow}, options)));
      requests.push_back(find_error(coordinator.scan(map, scan, options)));
      return when_all(std::move(requests));
    });
  }
  Result<ByteBuffer> call_replica(rpc::Verb verb, ByteBuffer request) {
    return cluster.simulation.run_task(cluster.get_machine(2), [&] {
      return cluster.get_node(2).rpc_services[0]->call_raw(
          cluster.get_node(1).rpc_services[0]->get_local_endpoint(), verb, std::move(request),
          get_monotonic_time() + 1s);
    });
  }
  ErrorCode check_key() {
    ByteBuffer request;
    append_check_header(request, {cluster.get_node_id(2),
                                  {cluster.get_replica_map().get_version(), planned_epoch}});
    append_checked_key(request, make_partition_key(kKey));
    const Result<ByteBuffer> response = call_replica(kCheckVerb, std::move(request));
    return response ? ErrorCode::internal : response.error().code;
  }

  ReplicaCluster cluster{{{1}, {1}, {1}}};
  MetadataEpoch planned_epoch;
  const std::vector<std::optional<ErrorCode>> all_stale{3, ErrorCode::stale_metadata};
};

TEST_F(RequestGateTest, RefusesRequestsForATruncatedTable) {
  // The node is not marked down yet, so the truncation is committed, and then times out.
  cluster.get_machine(2).pause_process();
  const Result<> truncation = cluster.simulation.run_task(cluster.get_machine(0), [&] {
    return cluster.get_node(0).cluster_services[0]->change_schema(TruncateTable{kTable});
  });
  EXPECT_EQ(truncation.error().code, ErrorCode::timeout);
  cluster.get_machine(2).resume_process();
  EXPECT_EQ(get_epoch(2), planned_epoch);
  EXPECT_EQ(run_requests(), all_stale);
  EXPECT_EQ(get_epoch(2), get_epoch(0));
}

TEST_F(RequestGateTest, RefusesRequestsThatPrecedeADroppedColumn) {
  change_schema_during_pause(AlterTable{.target = kTable, .dropped_columns = {"score"}});
  EXPECT_EQ(run_requests(), all_stale);
  EXPECT_EQ(check_key(), ErrorCode::stale_metadata);
  planned_epoch = get_epoch(2);
  EXPECT_EQ(run_requests(), std::vector<std::optional<ErrorCode>>(3));
}

TEST_F(RequestGateTest, RestartedReplicaStillRefuses) {
  change_schema(AlterTable{.target = kTable, .dropped_columns = {"score"}});
  cluster.get_machine(1).kill_process();
  cluster.start_node(1);
  cluster.wait_until_ready();
  EXPECT_EQ(check_key(), ErrorCode::stale_metadata);
}

TEST_F(RequestGateTest, RefusesRequestsThatPrecedeAnAddedColumn) {
  change_schema_during_pause(AlterTable{kTable, {{"note", CqlType{TypeKind::blob}}}});
  EXPECT_EQ(run_requests(), all_stale);
}

TEST_F(RequestGateTest, RefusesRequestsThatPrecedeAChangeOfReadRepair) {
  change_schema_during_pause(AlterTable{.target = kTable, .options = {{"read_repair", "NONE"}}});
  EXPECT_EQ(run_requests(), all_stale);
  EXPECT_TRUE(cluster.read_from_store(2, "other").empty());
}

TEST_F(RequestGateTest, CompatibleChangeRefusesNothing) {
  change_schema_during_pause(
      AlterTable{.target = kTable, .options = {{"comment", "text"}, {"gc_grace_seconds", "5"}}});
  EXPECT_EQ(run_requests(), std::vector<std::optional<ErrorCode>>(3));
  for (size_t index = 0; index < 3; ++index) {
    EXPECT_EQ(cluster.read_metric(index, "widecore_replica_stale_requests_total"), 0);
  }
}

TEST_F(RequestGateTest, RefusesADroppedTable) {
  change_schema(DropTable{kTable});
  EXPECT_EQ(check_key(), ErrorCode::stale_metadata);
  ByteBuffer write;
  append_replicated_write(write, {{make_partition_key(kKey), kRow}});
  EXPECT_EQ(call_replica(kWriteVerb, std::move(write)).error().code, ErrorCode::stale_metadata);
}

}  // namespace
}  // namespace widecore::replication
