#pragma once

#include <filesystem>

#include "simulation/backup/backup_fixture.h"

namespace widecore::server {

// The location is a real directory, which the simulated transfer threads use.
class ClusterBackupTest : public BackupFixture {
 protected:
  explicit ClusterBackupTest(size_t node_count = 3, int replication_factor = 3,
                             uint32_t core_count = 1)
      : BackupFixture(node_count, replication_factor, /*storage_memory_percent=*/50, core_count) {
    std::string path = std::filesystem::temp_directory_path() / "widecore-backup-XXXXXX";
    directory_ = mkdtemp(path.data());
  }
  ~ClusterBackupTest() override { std::filesystem::remove_all(directory_); }

  AdminArguments add_location(AdminArguments arguments = {}) const {
    arguments.emplace("location", "file://" + directory_.string());
    arguments.emplace("name", "monday");
    return arguments;
  }
  AdminArguments get_create_arguments() const { return add_location({{"segment_bytes", "4096"}}); }

  // Creates ks.t with about 100 segments.
  void create_segmented_table() {
    create_table(400, 1000);
    run_on_all_nodes("flush");
  }

  void start_command(size_t node, std::string name, AdminArguments arguments) {
    result_.reset();
    cluster_.get_client_machine().spawn_task(
        [=, this]() -> Task<> { result_ = co_await call_command(node, name, arguments); });
  }
  Result<Json> wait_for_result() {
    EXPECT_TRUE(simulation_.run_until([this] { return result_.has_value(); }, 10min));
    return result_.value_or(make_error(ErrorCode::timeout, "the command still runs"));
  }
  std::string wait_for_error() {
    const Result<Json> result = wait_for_result();
    return result ? "" : result.error().message;
  }

  std::vector<std::filesystem::path> list_objects(std::string_view suffix) const {
    std::vector<std::filesystem::path> paths;
    for (const std::filesystem::path& path :
         std::filesystem::recursive_directory_iterator(directory_)) {
      if (path.native().ends_with(suffix)) paths.push_back(path);
    }
    std::ranges::sort(paths);
    return paths;
  }
  void wait_for_saved_segments(size_t count) {
    while (list_objects("/index").size() < count && !result_) simulation_.run_for(20ms);
  }

  std::filesystem::path directory_;
  std::optional<Result<Json>> result_;
};

}  // namespace widecore::server
