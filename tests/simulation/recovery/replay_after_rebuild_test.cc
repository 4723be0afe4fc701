#include "replication/catch_up/replay_receiver.h"
#include "simulation/fixtures/repair_fixture.h"

namespace widecore::replication {
namespace {

using server::CoreServices;

class ReplayAfterRebuildTest : public RepairFixture {
 protected:
  // The write names no peers, so only node 1 has it.
  Result<uint32_t> replay_to_second_node() {
    ByteBuffer writes;
    append_replicated_write(writes, {{{table_id_, compute_token("key"), "key"}, row_},
                                     {.stamp = {.is_replayed = true}},
                                     /*stream_id=*/101});
    ByteBuffer origin_ids;
    append_origin_id(origin_ids, {100, storage::LogSequence(1)});
    const rpc::Endpoint receiver =
        run_on_node(1, 0, [](CoreServices& node) { return node.rpc->get_local_endpoint(); });
    return run_on_node(0, 0, [&](CoreServices& node) {
      return node.rpc->call(receiver, ReplayRequest{.writes = writes, .origin_ids = origin_ids},
                            get_monotonic_time() + 1s);
    });
  }

  const std::string row_{
      storage::encode_changes(
          {{.position = storage::make_row_position(0, 0), .liveness = {1}, .value = "value"}})
          .view()};
};

TEST_F(ReplayAfterRebuildTest, WriteThatWasLostWithABlockIsNoDuplicate) {
  start_cluster({1, 1, 1});
  ASSERT_EQ(replay_to_second_node(), 0);
  ASSERT_OK(run_on_node(1, 0, [](CoreServices& node) { return node.store->compact_sstables(); }));
  SimulatedDisk& disk = machines_[1]->get_disk();
  for (const std::string& path : disk.list_files("/data/core0/sstables")) {
    if (path.ends_with(".sst")) disk.corrupt_byte(path, 10);
  }
  ASSERT_OK(run_on_node(1, 0, [](CoreServices& node) { return node.store->scrub_sstables(); }));
  simulation_.run_for(10s);
  ASSERT_GT(read_metric(1, "widecore_recovery_rebuilt_spans_total"), 0);
  ASSERT_NE(read_from_store(1, "key"), row_);

  ASSERT_EQ(replay_to_second_node(), 0);
  EXPECT_EQ(read_from_store(1, "key"), row_);
}

}  // namespace
}  // namespace widecore::replication
