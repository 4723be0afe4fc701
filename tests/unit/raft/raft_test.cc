#include <gtest/gtest.h>

#include "raft_group.h"

namespace widecore::raft {
namespace {

class RaftTest : public testing::Test {
 protected:
  RaftTest() { group.add_voters(3); }
  void TearDown() override { EXPECT_EQ(group.violation, ""); }

  RaftGroup group{1, 4};
};

TEST_F(RaftTest, CommitsWithAMajorityOnly) {
  group.isolate_server(3);
  const LogIndex first_index = *group.get_server(1).propose_command("first");
  group.settle_messages();
  EXPECT_EQ(group.members[2].applied_index, first_index);
  group.isolate_server(2);
  ASSERT_TRUE(group.get_server(1).propose_command("second"));
  group.run_ticks(20);
  EXPECT_EQ(group.get_committed_index(), first_index);
}

TEST_F(RaftTest, IsolatedLeaderStepsDownAndConfirmsNoRead) {
  group.isolate_server(1);
  group.request_read(1);
  group.run_ticks(20);
  EXPECT_FALSE(group.get_server(1).is_leader());
  EXPECT_EQ(group.confirmed_read_count, 0);
  group.request_read(group.find_leader());
  group.settle_messages();
  EXPECT_EQ(group.confirmed_read_count, 1);
}

TEST_F(RaftTest, ServerThatCannotHearTheLeaderDoesNotDisruptIt) {
  const Term term = group.get_server(1).get_term();
  group.blocked_links = {{1, 3}};
  group.run_ticks(100);
  group.blocked_links.clear();
  group.run_ticks(10);
  EXPECT_EQ(group.find_leader(), 1);
  EXPECT_EQ(group.get_server(3).get_term(), term);
}

TEST_F(RaftTest, LearnerCatchesUpFromASnapshotAndIsNotCounted) {
  group.compact_log(1);
  ASSERT_TRUE(group.get_server(1).propose_configuration({{1, 2, 3}, {4}}));
  group.run_ticks(3);
  EXPECT_TRUE(group.get_server(1).is_caught_up(4));
  const LogIndex committed_index = group.get_committed_index();
  group.isolate_server(2);
  group.isolate_server(3);
  ASSERT_TRUE(group.get_server(1).propose_command("uncommitted"));
  group.run_ticks(30);
  EXPECT_EQ(group.members[4].applied_index, committed_index);
  EXPECT_EQ(group.find_leader(), kNoServer);
}

TEST_F(RaftTest, RemovedLeaderHandsOver) {
  ASSERT_TRUE(group.get_server(1).propose_configuration({.voters = {2, 3}}));
  group.run_ticks(30);
  EXPECT_GT(group.find_leader(), 1);
}

TEST_F(RaftTest, RefusesUnsafeConfigurationChanges) {
  RaftServer& leader = group.get_server(1);
  EXPECT_EQ(leader.propose_configuration({.voters = {1, 2, 4}}).error().code,
            ErrorCode::invalid_argument);
  EXPECT_EQ(group.get_server(2).propose_configuration({.voters = {1, 2}}).error().code,
            ErrorCode::not_ready);
  ASSERT_TRUE(leader.propose_configuration({.voters = {1, 2, 3, 4}}));
  EXPECT_EQ(leader.propose_configuration({.voters = {1, 2, 4}}).error().code, ErrorCode::not_ready);
}

// Server 3 loses its disk but keeps its id, which breaks Raft's assumptions.
TEST(RaftCheckerTest, DetectsALostCommittedEntry) {
  RaftGroup group(1, 3);
  group.add_voters(3);
  const PersistentState old_disk = group.members[3].disk;
  group.isolate_server(2);
  ASSERT_TRUE(group.get_server(1).propose_command("lost"));
  group.settle_messages();
  group.members[3].disk = old_disk;
  group.restart_server(3);
  group.blocked_links.clear();
  group.isolate_server(1);
  group.run_ticks(30);
  EXPECT_EQ(group.violation, "different entries committed at one index");
}

void propose_random_configuration(RaftGroup& group, ServerId proposer) {
  RaftServer& server = group.get_server(proposer);
  Configuration configuration = server.get_log().get_configuration();
  const ServerId id = 1 + group.random.draw_below(group.members.size());
  if (std::erase(configuration.learners, id) != 0 || group.random.draw_bool(0.3)) {
    if (!configuration.has_voter(id)) configuration.voters.push_back(id);
  } else if (std::erase(configuration.voters, id) == 0) {
    configuration.learners.push_back(id);
  }
  std::ignore = server.propose_configuration(configuration);
}

void deliver_random_message(RaftGroup& group) {
  if (group.in_flight.empty()) return;
  Random& random = group.random;
  const auto position = group.in_flight.begin() + random.draw_below(group.in_flight.size());
  const bool is_duplicated = random.draw_bool(0.05);
  const bool is_lost = random.draw_bool(0.05);
  const Message message = is_duplicated ? *position : std::move(*position);
  if (!is_duplicated) group.in_flight.erase(position);
  if (!is_lost) group.deliver_message(message);
  if (random.draw_bool(0.9)) group.process_output(message.destination);
}

void inject_random_event(RaftGroup& group) {
  Random& random = group.random;
  const ServerId id = 1 + random.draw_below(group.members.size());
  const uint64_t choice = random.draw_below(1000);
  if (choice < 650) return deliver_random_message(group);
  if (choice < 850) {
    group.get_server(id).advance_tick();
  } else if (choice < 900) {
    std::ignore = group.get_server(id).propose_command(std::to_string(random()));
  } else if (choice < 940) {
    group.request_read(id);
  } else if (choice < 970) {
    propose_random_configuration(group, id);
  } else if (choice < 980) {
    group.compact_log(id);
  } else if (choice < 987) {
    group.restart_server(id);
  } else if (choice < 991) {
    group.blocked_links.insert({id, 1 + random.draw_below(group.members.size())});
  } else if (choice < 995) {
    if (group.find_leader() != kNoServer) group.isolate_server(group.find_leader());
  } else {
    group.blocked_links.clear();
  }
  if (random.draw_bool(0.9)) group.process_output(id);
}

// The leader of term 3 was elected by a voter whose disk had been rolled back.
TEST(RaftForkTest, FollowerReplacesACommittedEntryThatItsLeaderLacks) {
  for (const bool has_heartbeat : {true, false}) {
    RaftServer server(1, {}, RaftOptions(), 1);
    const auto send_request = [&](Term term, AppendRequest request) {
      server.receive_message({term, 1, term, std::move(request)});
      return std::get<AppendResponse>(server.take_output().messages.at(0).body);
    };
    ASSERT_TRUE(send_request(2, {0, 0, {{1, 2, "lost"}}, 1}).is_accepted);
    if (has_heartbeat) ASSERT_EQ(send_request(3, {1, 3, {}, 1}).index, 0);
    EXPECT_TRUE(send_request(3, {0, 0, {{1, 3}}, 1}).is_accepted);
    EXPECT_EQ(server.get_log().get_last_term(), 3);
  }
}

TEST(RaftRandomizedTest, IsSafeUnderFaultsAndLiveAfterThem) {
  size_t term_count = 0;
  size_t read_count = 0;
  size_t snapshot_count = 0;
  constexpr size_t kSeedCount = 1500;
  for (uint64_t seed = 0; seed < kSeedCount; ++seed) {
    SCOPED_TRACE(seed);
    RaftGroup group(seed, 3 + seed % 3);
    group.add_voters(3);
    for (int step = 0; step < 5000; ++step) inject_random_event(group);
    group.blocked_links.clear();
    group.run_ticks(100);
    ASSERT_EQ(group.violation, "");
    ASSERT_NE(group.find_leader(), kNoServer);
    RaftServer& leader = group.get_server(group.find_leader());
    const LogIndex index = *leader.propose_command("final");
    group.run_ticks(2);
    for (const ServerId voter : leader.get_log().get_configuration().voters) {
      ASSERT_EQ(group.members[voter].applied_index, index);
    }
    term_count += leader.get_term();
    read_count += group.confirmed_read_count;
    snapshot_count += group.snapshot_count;
  }
  // The faults must exercise elections, reads and snapshots.
  EXPECT_GT(term_count, 5 * kSeedCount);
  EXPECT_GT(read_count, 5 * kSeedCount);
  EXPECT_GT(snapshot_count, kSeedCount);
}

}  // namespace
}  // namespace widecore::raft
