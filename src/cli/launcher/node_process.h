#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>

#include "base/result.h"

namespace widecore::cli {

constexpr uint32_t kMaxNodeNumber = 254;

// The directory of one node of a local cluster, and the detached process that runs in it. All
// functions block.
class NodeProcess {
 public:
  // `cluster_directory` must be canonical. `number` counts from 1.
  NodeProcess(const std::filesystem::path& cluster_directory, uint32_t number);

  uint32_t get_number() const { return number_; }
  const std::filesystem::path& get_directory() const { return directory_; }
  std::filesystem::path get_configuration_path() const { return directory_ / "widecore.yaml"; }
  std::filesystem::path get_log_path() const { return directory_ / "widecore.log"; }
  bool has_configuration() const;

  // Returns the id in the pid file if that process is running, and is this node: ids are reused.
  std::optional<pid_t> find_pid() const;
  // Starts `widecore server` in a new session, appending to the log, and writes the pid file.
  Result<pid_t> start_process() const;
  // Does nothing if the node is not running.
  void send_signal(int signal_number) const;
  void remove_pid_file() const;
  // Returns the last lines of the log.
  std::string read_log_tail() const;

 private:
  std::filesystem::path get_pid_path() const { return directory_ / "pid"; }

  uint32_t number_;
  std::filesystem::path directory_;
};

// Replaces the content of `path`. Errors: io_error.
Result<> write_text_file(const std::filesystem::path& path, std::string_view text);

}  // namespace widecore::cli
