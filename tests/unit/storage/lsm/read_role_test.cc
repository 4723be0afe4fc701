#include "unit/storage/lsm/lsm_test_support.h"

// Compaction by read role, in a steady state: flushes overwrite rows, so the data keeps its size.
namespace widecore::storage {
namespace {

constexpr int kRowsPerUser = 40;
constexpr uint64_t kRowSize = 100;
constexpr const char* kWrittenBytes = "widecore_compaction_written_bytes_total";
constexpr const char* kFlushedBytes = "widecore_lsm_flushed_bytes_total";
constexpr const char* kDataBytes = "widecore_lsm_data_bytes";
constexpr const char* kStandbyBytes = "widecore_lsm_standby_bytes";
constexpr const char* kDiskReads = "widecore_sstable_disk_reads_total";

// Sixths of a range: bit `i` selects the tokens of the `i`th.
using SixthMask = uint32_t;
constexpr SixthMask kPreferred = 0b001100;
constexpr SixthMask kOfFailedPeer = 0b000010;
constexpr SixthMask kAllTokens = 0b111111;

class ReadRoleTest : public LsmTest {
 protected:
  struct Cost {
    double write_amplification = 0;
    double reads_per_lookup = 0;
    double max_space_ratio = 0;  // Of the used disk space to the SSTable bytes in use.
  };

  void load_table(uint64_t data_bytes, uint64_t resident_bytes, int range_count) {
    options_.resident_budget_bytes = resident_bytes;
    options_.min_file_size = 256_KiB;
    range_count_ = range_count;
    user_count_ = data_bytes / (kRowsPerUser * kRowSize);
    ASSERT_OK(restart_tree());
    PartitionMap batch = make_user_batch(user_count_, kRowsPerUser);
    for (auto& [key, partition] : batch) randomize_values(partition);
    ASSERT_OK(flush(batch));
  }

  // Overwrites the first random_value_size_ bytes of each row's value.
  void randomize_values(std::string& partition) {
    for (EntryCursor row(parse_partition(partition).entries); row.is_valid(); row.advance()) {
      Cell cell;
      ASSERT_TRUE(row.get_row().get_cells().read_next(cell));
      std::generate_n(partition.begin() + (cell.value.data() - partition.data()),
                      random_value_size_, std::ref(value_random_));
    }
  }

  OwnedKey draw_key(SixthMask mask) {
    while (true) {
      OwnedKey key = make_user_key(random_.draw_below(user_count_));
      const uint64_t range_offset = static_cast<uint64_t>(key.token) * range_count_;
      if ((mask >> get_core_at_offset(range_offset, 6) & 1) != 0) return key;
    }
  }

  // Returns the disk reads per lookup.
  double look_up_keys(SixthMask mask, int count) {
    const double read_count = get_metric(kDiskReads);
    run_task([&]() -> Task<> {
      for (int index = 0; index < count; ++index) {
        const OwnedKey key = draw_key(mask);
        CO_ASSERT_OK_AND_ASSIGN(const std::string stored,
                                co_await read_whole_partition(*tree_, key));
        EXPECT_TRUE(stored == model_.at(key)) << "key " << key.bytes;
      }
    });
    return (get_metric(kDiskReads) - read_count) / count;
  }

  // Makes about 200 lookups a second.
  void look_up_keys_for(SixthMask mask, Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 1s) {
      look_up_keys(mask, 200);
      simulation_.run_for(1s);
    }
  }

  // Flushes `data_fraction` of the data, a tenth of the resident budget at a time, as a store does.
  // Each flush is followed by lookups of `mask`, and a twentieth as many of all tokens.
  Cost run_traffic(SixthMask mask, double data_fraction) {
    const int row_count = options_.resident_budget_bytes / 10 / kRowSize;
    const int flush_count = data_fraction * user_count_ * kRowsPerUser / row_count;
    const double written_bytes = get_metric(kWrittenBytes);
    const double flushed_bytes = get_metric(kFlushedBytes);
    Cost cost;
    for (int index = 0; index < flush_count; ++index) {
      EXPECT_OK(flush(draw_overwrites(row_count)));
      wait_until_idle();
      simulation_.run_for(1s);
      if (mask != 0) {
        cost.reads_per_lookup += look_up_keys(mask, row_count / 8) / flush_count;
        look_up_keys(kAllTokens, row_count / 160);
      }
      cost.max_space_ratio =
          std::max(cost.max_space_ratio, disk_.get_used_bytes() / get_metric(kDataBytes));
    }
    cost.write_amplification = 1 + (get_metric(kWrittenBytes) - written_bytes) /
                                       (get_metric(kFlushedBytes) - flushed_bytes);
    return cost;
  }

  PartitionMap draw_overwrites(int row_count) {
    PartitionMap batch;
    ++timestamp_;
    for (int row = 0; row < row_count; ++row) {
      const OwnedKey key = draw_key(kAllTokens);
      std::string partition = make_row(random_.draw_below(kRowsPerUser), 0, timestamp_);
      randomize_values(partition);
      merge_into(batch, key, partition);
    }
    return batch;
  }

  double get_read_fraction() { return 1 - get_metric(kStandbyBytes) / get_metric(kDataBytes); }

  Random random_{1};
  Random value_random_{2};
  size_t random_value_size_ = 0;
  uint64_t user_count_ = 0;
  int range_count_ = 1;
  Timestamp timestamp_ = 1;
};

TEST_F(ReadRoleTest, ReadSpansKeepOneReadAndTheOthersAreRewrittenLess) {
  load_table(48_MiB, 2_MiB, 3);
  run_traffic(kPreferred, 0.2);
  const Cost cost = run_traffic(kPreferred, 0.25);
  EXPECT_NEAR(get_read_fraction(), 1.0 / 3, 0.04);
  EXPECT_LT(cost.reads_per_lookup, 1.05);
  EXPECT_LT(cost.write_amplification, 10);
  EXPECT_LT(cost.max_space_ratio, 1.2);
  EXPECT_LT(look_up_keys(kOfFailedPeer, 200), 3);
  ASSERT_OK(restart_tree());
  EXPECT_OK(check_model());
}

TEST_F(ReadRoleTest, CompressionOfStandbySpansFreesResidentMemoryWithoutMoreWrites) {
  struct Outcome {
    double written_bytes = 0;
    double spare_resident_bytes = 0;
    double reads_per_lookup = 0;
  };
  // LZ4 saves about a quarter, which is too little for the files that lookups read.
  random_value_size_ = 56;
  Compression compression = Compression::none;
  select_format_ = [&](TableId) { return SSTableFormat{3, compression}; };
  load_table(48_MiB, 2_MiB, 3);
  const auto measure_steady_state = [&] {
    constexpr int kRoundCount = 80;
    run_traffic(kPreferred, 0.6);
    Outcome outcome{.written_bytes = -get_metric(kWrittenBytes) - get_metric(kFlushedBytes)};
    for (int round = 0; round < kRoundCount; ++round) {
      outcome.reads_per_lookup += run_traffic(kPreferred, 0.02).reads_per_lookup / kRoundCount;
      outcome.spare_resident_bytes += 1.0 * tree_->get_spare_resident_bytes() / kRoundCount;
    }
    outcome.written_bytes += get_metric(kWrittenBytes) + get_metric(kFlushedBytes);
    return outcome;
  };
  const Outcome uncompressed = measure_steady_state();
  compression = Compression::automatic;
  const Outcome compressed = measure_steady_state();
  EXPECT_LT(compressed.written_bytes, uncompressed.written_bytes);
  EXPECT_GT(compressed.spare_resident_bytes, uncompressed.spare_resident_bytes + 0.2 * 2_MiB);
  EXPECT_LT(compressed.reads_per_lookup, 1.05);
  EXPECT_OK(check_model());
}

TEST_F(ReadRoleTest, SpansOfAFailedPeerGainTheReadRoleAndLoseItAgain) {
  load_table(16_MiB, 1_MiB, 2);
  run_traffic(kPreferred, 0.2);
  EXPECT_GT(look_up_keys(kOfFailedPeer, 200), 1.5);
  EXPECT_NEAR(get_read_fraction(), 1.0 / 3, 0.07) << "a short outage must cause no merge";

  look_up_keys_for(kPreferred | kOfFailedPeer, 2min);
  wait_until_idle();
  EXPECT_NEAR(get_read_fraction(), 1.0 / 2, 0.07);
  EXPECT_LT(look_up_keys(kOfFailedPeer, 200), 1.1);

  look_up_keys(kPreferred, 30'000);
  EXPECT_NEAR(get_read_fraction(), 1.0 / 3, 0.07);
  run_traffic(0, 0.1);
  EXPECT_OK(check_model());
}

TEST_F(ReadRoleTest, SurgeOfAFailedPeersLookupsCausesFewMergesAndDisplacesNoRun) {
  load_table(48_MiB, 4_MiB, 2);
  run_traffic(kPreferred, 0.2);
  const double written_bytes = get_metric(kWrittenBytes);
  const Duration start_time = simulation_.get_elapsed_time();
  double max_reads_per_lookup = 0;
  for (int round = 0; round < 60; ++round) {
    look_up_keys(kOfFailedPeer, 200);
    max_reads_per_lookup = std::max(max_reads_per_lookup, look_up_keys(kPreferred, 200));
  }
  ASSERT_LT(simulation_.get_elapsed_time() - start_time, 20s);
  EXPECT_LT(get_read_fraction(), 0.4);
  EXPECT_LT(get_metric(kWrittenBytes) - written_bytes, 4_MiB);
  EXPECT_LT(max_reads_per_lookup, 1.01);
}

TEST_F(ReadRoleTest, ExpectedSpansAreMergedBeforeTheFirstLookupAndYieldToObservedOnes) {
  load_table(16_MiB, 1_MiB, 1);
  constexpr Token kSixth = kMaxToken / 3;
  run_task([&] {
    tree_->set_expected_reads([](TableId) { return SpanList{{2 * kSixth, kMaxToken}}; });
  });
  run_traffic(0, 0.2);
  EXPECT_LT(look_up_keys(0b000100, 200), 1.05);
  EXPECT_GT(look_up_keys(0b100000, 200), 1.5);

  const double standby_bytes = get_metric(kStandbyBytes);
  look_up_keys(0b000100, 4000);
  EXPECT_EQ(get_metric(kStandbyBytes), standby_bytes) << "observation must not move the ends";

  look_up_keys_for(0b100000, 2min);
  wait_until_idle();
  EXPECT_LT(look_up_keys(0b100000, 200), 1.1);
  EXPECT_NEAR(get_read_fraction(), 1.0 / 6, 0.05);
}

TEST_F(ReadRoleTest, FirstLookupsOfATableThatGrewWithoutAnyCauseNoMerge) {
  load_table(1_MiB, 2_MiB, 8);
  user_count_ = 48_MiB / (kRowsPerUser * kRowSize);
  run_task([&] {
    tree_->set_expected_reads([](TableId) {
      constexpr Token kRangeWidth = Token{1} << 61;
      SpanList spans;
      for (Token range = -4; range < 4; ++range) {
        const Token first = range * kRangeWidth + kRangeWidth / 3;
        spans.push_back({first, first + kRangeWidth / 3});
      }
      return spans;
    });
  });
  ASSERT_OK(flush(make_user_batch(user_count_, kRowsPerUser)));
  ASSERT_OK(flush(draw_overwrites(40'000)));
  simulation_.run_for(5s);
  wait_until_idle();

  const double written_bytes = get_metric(kWrittenBytes);
  for (int round = 0; round < 20; ++round) {
    look_up_keys(kPreferred, 1000);
    ASSERT_NEAR(get_read_fraction(), 1.0 / 3, 0.02) << "round " << round;
  }
  EXPECT_EQ(get_metric(kWrittenBytes), written_bytes);
}

TEST_F(ReadRoleTest, WriteBudgetLimitsTheReadSpans) {
  load_table(48_MiB, 512_KiB, 1);
  look_up_keys(kAllTokens, 10'000);
  EXPECT_NEAR(get_read_fraction(), 0.5, 0.05);
}

// Roles change while steps run, and steps cut files of all kinds of partitions.
TEST_F(ReadRoleTest, ChangingRolesAndCrashesKeepAllData) {
  options_.resident_budget_bytes = 300_KiB;
  options_.min_file_size = 32_KiB;
  options_.max_run_count = 12;
  ASSERT_OK(restart_tree());
  for (int round = 1; round <= 150; ++round) {
    std::set<Token> boundaries;
    for (size_t count = 2 * random_.draw_below(8); boundaries.size() < count;) {
      boundaries.insert(make_user_key(random_.draw_below(60)).token + random_.draw_between(-1, 1));
    }
    SpanList spans;
    for (auto boundary = boundaries.begin(); boundary != boundaries.end();) {
      spans.push_back({*boundary++, *boundary++});
    }
    if (random_.draw_bool(0.3)) {
      run_task([&] { tree_->set_expected_reads([spans](TableId) { return spans; }); });
    }
    ASSERT_OK(flush(draw_batch(random_)));
    simulation_.run_for(Duration(random_.draw_below(5'000'000)));
    if (random_.draw_bool(0.05)) ASSERT_OK(restart_tree());
    if (round % 30 == 0) ASSERT_OK(check_model()) << "round " << round;
  }
  wait_until_idle();
  ASSERT_OK(run_task([&] { return tree_->compact_all(); }));
  EXPECT_EQ(tree_->get_snapshot(kTable)->runs.size(), 1);
  EXPECT_OK(check_model());
}

}  // namespace
}  // namespace widecore::storage
