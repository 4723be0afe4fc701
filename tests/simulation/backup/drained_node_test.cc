#include "simulation/backup/backup_fixture.h"

namespace widecore::server {
namespace {

class DrainedNodeTest : public BackupFixture {
 protected:
  DrainedNodeTest() : BackupFixture(4) {}
};

TEST_F(DrainedNodeTest, StartsNoDecommissionThatWouldBlockSnapshots) {
  create_table(1);
  ASSERT_OK(run_command(3, "drain"));
  simulation_.run_for(5s);
  EXPECT_THAT(get_command_error(3, "decommission"), testing::HasSubstr("restart it first"));
  EXPECT_OK(run_command(0, "snapshot"));
}

}  // namespace
}  // namespace widecore::server
