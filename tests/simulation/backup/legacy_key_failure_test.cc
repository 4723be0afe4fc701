#include <gmock/gmock.h>

#include "client/result_set.h"
#include "cluster/cluster_service.h"
#include "model/legacy_keys.h"
#include "protocol/request.h"
#include "replication/coordinator.h"
#include "runtime/unix_time.h"
#include "simulation/backup/backup_fixture.h"
#include "simulation/framework/direct_request.h"

namespace widecore::server {
namespace {

// Each key has one replica. The move has copied a row to its normalized key, which is on node 2,
// unlike its legacy key.
class LegacyKeyFailureTest : public BackupFixture {
 protected:
  static constexpr size_t kNormalizedNode = 2;

  LegacyKeyFailureTest() : BackupFixture(/*node_count=*/3, /*replication_factor=*/1) {}

  void SetUp() override {
    BackupFixture::SetUp();
    execute_queries({"CREATE TABLE ks.t (k tuple<int, int> PRIMARY KEY, v int)"});
    for (int32_t field = 0; legacy_key_.empty() || !is_on_normalized_node(normalized_key_) ||
                            is_on_normalized_node(legacy_key_);
         ++field) {
      legacy_key_ = encode_key(-2, field);
      normalized_key_ = encode_key(-1, field);
    }
    ASSERT_OK(send_with_key("INSERT INTO ks.t (k, v) VALUES (?, 7)"));
    set_stage(LegacyKeyStage::stored);
    ASSERT_OK(simulation_.run_task(cluster_.get_machine(0), [this] { return store_legacy_row(); }));
    set_stage(LegacyKeyStage::copying);
  }

  void set_stage(LegacyKeyStage stage) {
    const SetLegacyKeyStage change{
        {"ks", "t"}, get_table().table_id, get_table().legacy_key_stage, stage};
    ASSERT_OK(simulation_.run_task(cluster_.get_machine(0), [&] {
      return cluster_.get_first_core(0).cluster->change_schema(change);
    }));
  }
  Result<ByteBuffer> send_with_key(std::string_view text) {
    ByteBuffer frame;
    protocol::append_request_frame(
        frame, 0,
        protocol::QueryRequest{
            text,
            {.consistency = ConsistencyLevel::quorum, .values = {protocol::Value(legacy_key_)}}});
    const auto send_frame = [&] {
      return simulation::send_direct_request(cluster_.get_machine(0).get_address(),
                                             std::move(frame), 30s);
    };
    return simulation_.run_task(cluster_.get_client_machine(), send_frame).message;
  }
  size_t count_rows() {
    ByteBuffer rows = send_with_key("SELECT v FROM ks.t WHERE k = ?").value();
    return client::ResultSet::decode(std::move(rows)).value().get_row_count();
  }

 private:
  // The first field has only the size `null_size`.
  static std::string encode_key(int32_t null_size, int32_t second_field) {
    ByteBuffer key;
    for (const int32_t word : {null_size, int32_t{sizeof(second_field)}, second_field}) {
      append_big_endian(key, word);
    }
    return std::string(key.view());
  }
  const TableSchema& get_table() const {
    return *get_metadata().get_schema().find_table("ks", "t");
  }
  PartitionKey make_key(Bytes key) const { return {get_table().table_id, compute_token(key), key}; }
  bool is_on_normalized_node(Bytes key) const {
    return get_metadata().find_replica_map("ks")->get_replicas(compute_token(key)).front() ==
           get_metadata(kNormalizedNode).get_local_node_id();
  }
  Task<Result<>> store_legacy_row() {
    replication::Coordinator& coordinator = *cluster_.get_first_core(0).coordinator;
    const auto replica_map = get_metadata().find_replica_map("ks");
    const replication::RequestOptions options{.deadline = get_monotonic_time() + 1s,
                                              .creation_time = get_wall_seconds()};
    const ReadCommand command{.key = make_key(normalized_key_)};
    CO_ASSIGN_OR_RETURN(const ReadResult result,
                        co_await coordinator.read(*replica_map, command, options));
    co_return co_await coordinator.write(*replica_map, {make_key(legacy_key_), result.partition},
                                         options);
  }

  std::string legacy_key_;
  std::string normalized_key_;
};

TEST_F(LegacyKeyFailureTest, EndOfTheMoveUndoesNoFailedDeletion) {
  cluster_.get_machine(kNormalizedNode).kill_process();
  simulation_.run_for(10s);
  for (const std::string_view deletion :
       {"DELETE FROM ks.t WHERE k = ?", "BEGIN BATCH DELETE FROM ks.t WHERE k = ?; APPLY BATCH"}) {
    EXPECT_FALSE(send_with_key(deletion));
  }
  start_node(kNormalizedNode);
  simulation_.run_for(10s);
  const size_t row_count = count_rows();
  set_stage(LegacyKeyStage::copied);
  EXPECT_EQ(count_rows(), row_count);
}

}  // namespace
}  // namespace widecore::server
