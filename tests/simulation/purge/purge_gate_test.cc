#include "convergence/purge/purge_gate.h"

#include "base/sealed_record.h"
#include "model/schema_change.h"
#include "support/coroutine_test.h"

namespace widecore::replication {
namespace {

TEST(PurgeStateTest, MatchesModelInAnyMergeOrder) {
  const std::vector<Token> tokens = {kMinToken, -2, -1, 0, 1, 2, 3, kMaxToken - 1, kMaxToken};
  Random random(1);
  for (int iteration = 0; iteration < 500; ++iteration) {
    std::vector<convergence::RangePurgeState> expected(tokens.size());
    convergence::PurgeState state;
    convergence::PurgeState halves[2];
    for (int step = 0; step < 6; ++step) {
      const size_t first = random.draw_below(tokens.size());
      const size_t last = random.draw_between(first, tokens.size() - 1);
      const auto draw_value = [&] { return static_cast<uint32_t>(random.draw_below(3)); };
      const convergence::RangePurgeState raised{PurgeEpoch(draw_value()),
                                                PurgeEpoch(draw_value()),
                                                draw_value(),
                                                {draw_value(), TableId(1)}};
      state.raise_range_state(tokens[first], tokens[last], raised);
      halves[random.draw_below(2)].raise_range_state(tokens[first], tokens[last], raised);
      for (size_t index = first; index <= last; ++index) expected[index].raise_to(raised);
    }
    PurgeEpoch max_epoch;
    for (size_t index = 0; index < tokens.size(); ++index) {
      ASSERT_EQ(state.get_range_state(tokens[index]), expected[index]);
      max_epoch = std::max(max_epoch, expected[index].epoch);
      ASSERT_EQ(state.get_max_epoch(kMinToken, tokens[index]), max_epoch);
    }
    const auto is_behind = [](const convergence::RangePurgeState& local,
                              const convergence::RangePurgeState& remote) {
      return remote.min_copy_epoch > local.epoch;
    };
    const std::vector<storage::TokenSpan> spans =
        halves[0].list_matching_spans(halves[1], {}, is_behind);
    for (const Token token : tokens) {
      const auto contains_token = [&](storage::TokenSpan span) {
        return span.contains_token(token);
      };
      ASSERT_EQ(
          std::ranges::count_if(spans, contains_token),
          is_behind(halves[0].get_range_state(token), halves[1].get_range_state(token)) ? 1 : 0);
    }
    halves[1].merge_from(halves[0]);
    ASSERT_EQ(halves[1], state);
  }
}

TEST(PurgeStateTest, DetectsDamageToItsFile) {
  constexpr RecordFormat kFormat{"TEST", 2};
  convergence::PurgeState state;
  state.raise_min_write_time(7);
  state.raise_range_state(0, 9, {.epoch = PurgeEpoch(1)});
  const std::string contents(seal_record(kFormat, state).view());
  const auto unseal = [](RecordFormat format, Bytes bytes) {
    return unseal_record<convergence::PurgeState>(format, bytes, "file");
  };
  EXPECT_EQ(unseal(kFormat, contents).value(), state);
  EXPECT_EQ(get_error_code(unseal({"TEST", 1}, contents)), ErrorCode::unsupported_version);
  for (size_t offset = 0; offset < contents.size(); ++offset) {
    std::string damaged = contents;
    damaged[offset] ^= 1;
    EXPECT_EQ(get_error_code(unseal(kFormat, damaged)), ErrorCode::corruption);
    EXPECT_EQ(get_error_code(unseal(kFormat, contents.substr(0, offset))), ErrorCode::corruption);
  }
}

TEST(PurgeGateTest, AppliesEachFenceToItsKindOfMutation) {
  run_in_simulation([] {
    convergence::PurgeState state;
    state.raise_min_write_time(200);
    state.raise_range_state(0, 9,
                            {.epoch = PurgeEpoch(6),
                             .min_copy_epoch = PurgeEpoch(5),
                             .min_replay_time = 100,
                             .cutoff_table_id_limit = TableId(1)});
    convergence::PurgeGate gate;
    gate.install_state(state);
    const auto admits = [&](Token token, const MutationStamp& stamp) {
      return gate.admit_mutation({.token = token}, stamp).has_value();
    };
    EXPECT_TRUE(admits(9, {.creation_time = 200}));
    EXPECT_FALSE(admits(10, {.creation_time = 199}));
    EXPECT_TRUE(admits(9, {.is_replayed = true, .creation_time = 100}));
    EXPECT_FALSE(admits(9, {.is_replayed = true, .creation_time = 99}));
    EXPECT_TRUE(admits(10, {.is_replayed = true, .creation_time = 99}));
    for (const MutationSource source : {MutationSource::read_repair, MutationSource::repair}) {
      EXPECT_TRUE(admits(0, {.source = source, .purge_epoch = PurgeEpoch(5)}));
      EXPECT_FALSE(
          admits(0, {.source = source, .creation_time = 999, .purge_epoch = PurgeEpoch(4)}));
      EXPECT_TRUE(admits(-1, {.source = source}));
    }
    gate.install_state(std::nullopt);
    EXPECT_FALSE(admits(9, {.creation_time = 200}));
  });
}

TEST(PurgeGateTest, LimitsHorizonByGracePeriodAndTableAge) {
  run_in_simulation([] {
    Schema schema = apply_schema_change({}, CreateKeyspace{"ks"}).value();
    for (const char* grace_seconds : {"30", "5000", "0"}) {
      schema =
          apply_schema_change(schema, CreateTable{.target = {"ks", grace_seconds},
                                                  .columns = {{"k", {TypeKind::int32}}},
                                                  .partition_key = {"k"},
                                                  .options = {{"gc_grace_seconds", grace_seconds}}})
              .value();
    }
    convergence::PurgeState state;
    state.raise_range_state(0, 9, {.horizon = {.time = 1000, .table_id_limit = TableId(3)}});
    convergence::PurgeGate gate;
    gate.install_state(state);
    gate.install_schema(schema);
    EXPECT_EQ(gate.get_purge_horizon(TableId(1), 9), 970U);
    EXPECT_EQ(gate.get_purge_horizon(TableId(1), 10), 0U);
    EXPECT_EQ(gate.get_purge_horizon(TableId(2), 9), 0U);
    EXPECT_EQ(gate.get_purge_horizon(TableId(3), 9), 0U);
  });
}

}  // namespace
}  // namespace widecore::replication
