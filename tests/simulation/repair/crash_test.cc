#include <gmock/gmock.h>

#include "convergence/purge/purge_messages.h"
#include "convergence/repair/repair_messages.h"
#include "model/merge.h"
#include "rpc/rpc_service.h"
#include "simulation/fixtures/repair_fixture.h"

namespace widecore::replication {
namespace {

using server::CoreServices;

constexpr Bytes kKey = "key";

struct CrashPoint {
  size_t victim = 0;
  // From the arrival of a request. The longer one ends while its handler waits for the disk.
  Duration delay{};
};

// A stage is one request of the repair of kKey's range, which node 0 leads: a probe or a raise of
// the purge state, a comparison, a fetch or a push.
class RepairCrashTest : public RepairFixture, public testing::WithParamInterface<CrashPoint> {
 protected:
  void SetUp() override {
    start_cluster({1, 1, 1});
    for (size_t index = 0; index < nodes_.size(); ++index) record_stages(index);
  }

  template <typename Request>
  void record_requests(CoreServices& node, bool (*is_relevant)(const Request&, Token)) {
    rpc::RawHandler handler = node.rpc->replace_raw_handler(Request::kVerb, {});
    node.rpc->register_raw_handler(
        Request::kVerb, [=, this](const rpc::Responder& responder, Bytes payload) {
          if (is_relevant(deserialize<Request>(payload).value(), compute_token(kKey))) {
            stage_verbs_.push_back(Request::kVerb.id);
          }
          handler(responder, payload);
        });
  }
  void record_stages(size_t index) {
    const auto has_token = [](const auto& request, Token token) {
      return request.first_token <= token && token <= request.last_token;
    };
    const auto selects_token = [](const auto& request, Token token) {
      const convergence::ChunkBounds& bounds = request.selection.bounds;
      return bounds.start.token <= token && token <= bounds.last_token;
    };
    run_on_node(index, 0, [&](CoreServices& node) {
      record_requests<convergence::PurgeProbeRequest>(node, has_token);
      record_requests<convergence::PurgeRaiseRequest>(node, has_token);
      record_requests<convergence::CompareRequest>(node, selects_token);
      record_requests<convergence::FetchRequest>(node, selects_token);
      record_requests<convergence::PushRequest>(node, [](const convergence::PushRequest& request,
                                                         Token token) {
        return std::ranges::count(request.data, token, &convergence::ChunkPartition::token) != 0;
      });
    });
  }

  // Each replica gets a row that the others lack, in an SSTable of its own.
  void write_divergent_rows() {
    for (size_t index = 0; index < nodes_.size(); ++index) {
      const ByteBuffer row =
          storage::encode_changes({{.position = storage::make_row_position(0, ++row_count_),
                                    .liveness = {1},
                                    .value = "v"}});
      write_to_store(index, kKey, row);
      ASSERT_OK(
          run_on_node(index, 0, [](CoreServices& node) { return node.store->flush_memtables(); }));
      const ByteBuffer previous = std::exchange(expected_, {});
      merge_partitions(std::array<Bytes, 2>{previous, row}, expected_);
    }
  }
  // The repeated write gives each compaction something to merge.
  Task<> compact_repeatedly(size_t index) {
    storage::Store& store = *nodes_[index]->get_services().store;
    const ByteBuffer row = storage::encode_changes({{.liveness = {1}, .value = "static"}});
    while (is_compacting_) {
      EXPECT_OK(co_await store.apply_mutation({{table_id_, compute_token("other"), "other"}, row}));
      EXPECT_OK(co_await store.compact_sstables());
    }
  }
  void expect_identical_replicas() {
    for (size_t index = 0; index < nodes_.size(); ++index) {
      EXPECT_TRUE(read_from_store(index, kKey) == expected_.view()) << "node " << index;
    }
  }

  std::vector<uint8_t> stage_verbs_;
  std::optional<Result<convergence::RepairSummary>> outcome_;
  bool is_compacting_ = false;
  ByteBuffer expected_;
  uint16_t row_count_ = 0;
};

TEST_P(RepairCrashTest, NextRepairConvergesAfterACrashAtEachStage) {
  const auto [victim, delay] = GetParam();
  std::set<uint8_t> interrupted_verbs;
  for (size_t stage = 0;; ++stage) {
    SCOPED_TRACE(stage);
    write_divergent_rows();
    stage_verbs_.clear();
    outcome_.reset();
    is_compacting_ = true;
    for (size_t index = 0; index < nodes_.size(); ++index) {
      machines_[index]->spawn_task([this, index] { return compact_repeatedly(index); });
    }
    machines_[0]->spawn_task([&]() -> Task<> {
      outcome_ = co_await nodes_[0]->get_repair_scheduler().synchronize_ring({});
    });
    const auto has_reached_stage = [&] { return stage_verbs_.size() > stage; };
    ASSERT_TRUE(simulation_.run_until([&] { return has_reached_stage() || outcome_; }, 1min));
    if (!has_reached_stage()) break;
    interrupted_verbs.insert(stage_verbs_[stage]);
    simulation_.run_for(delay);
    is_compacting_ = false;
    restart_node(victim);
    record_stages(victim);
    ASSERT_TRUE(victim == 0 || simulation_.run_until([&] { return outcome_.has_value(); }, 1h));
    if (outcome_ && *outcome_) expect_identical_replicas();
    ASSERT_OK(synchronize_ring(0));
    expect_identical_replicas();
  }
  EXPECT_THAT(interrupted_verbs,
              testing::UnorderedElementsAre(
                  convergence::PurgeProbeRequest::kVerb.id,
                  convergence::PurgeRaiseRequest::kVerb.id, convergence::CompareRequest::kVerb.id,
                  convergence::FetchRequest::kVerb.id, convergence::PushRequest::kVerb.id));
}

INSTANTIATE_TEST_SUITE_P(Participants, RepairCrashTest,
                         testing::Values(CrashPoint{0}, CrashPoint{1}, CrashPoint{2},
                                         CrashPoint{0, 150us}, CrashPoint{1, 150us},
                                         CrashPoint{2, 150us}));

}  // namespace
}  // namespace widecore::replication
