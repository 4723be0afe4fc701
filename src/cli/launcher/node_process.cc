#include "cli/launcher/node_process.h"

#include <fcntl.h>
#include <spawn.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstring>
#include <deque>
#include <fstream>

#include "runtime/uring/file_descriptor.h"

namespace widecore::cli {
namespace {

constexpr size_t kLogTailLineCount = 8;

bool sync_path(const std::filesystem::path& path) {
  const FileDescriptor descriptor(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  return descriptor.get() >= 0 && fsync(descriptor.get()) == 0;
}

}  // namespace

NodeProcess::NodeProcess(const std::filesystem::path& cluster_directory, uint32_t number)
    : number_(number), directory_(cluster_directory / fmt::format("node{}", number)) {}

bool NodeProcess::has_configuration() const {
  return access(get_configuration_path().c_str(), F_OK) == 0;
}

std::optional<pid_t> NodeProcess::find_pid() const {
  pid_t pid = 0;
  if (!(std::ifstream(get_pid_path()) >> pid) || pid <= 0) return std::nullopt;
  // The command line of a process that has exited is empty, also before it is reaped.
  std::ifstream command_line(fmt::format("/proc/{}/cmdline", pid));
  for (std::string argument; std::getline(command_line, argument, '\0');) {
    if (argument == get_configuration_path()) return pid;
  }
  return std::nullopt;
}

Result<pid_t> NodeProcess::start_process() const {
  std::error_code error;
  const std::string executable = std::filesystem::read_symlink("/proc/self/exe", error);
  const std::string configuration_path = get_configuration_path();
  const std::array<const char*, 5> arguments = {executable.c_str(), "server", "--config",
                                                configuration_path.c_str(), nullptr};

  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, get_log_path().c_str(),
                                   O_WRONLY | O_CREAT | O_APPEND, 0644);
  posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t empty_mask;
  sigemptyset(&empty_mask);
  posix_spawnattr_setsigmask(&attributes, &empty_mask);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID | POSIX_SPAWN_SETSIGMASK);

  pid_t pid = 0;
  const int spawn_error = posix_spawn(&pid, executable.c_str(), &actions, &attributes,
                                      const_cast<char* const*>(arguments.data()), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (spawn_error != 0) {
    return make_error(ErrorCode::io_error, "cannot start {} for node {}: {}", executable, number_,
                      std::strerror(spawn_error));
  }
  if (const Result<> result = write_text_file(get_pid_path(), fmt::format("{}\n", pid)); !result) {
    kill(pid, SIGKILL);
    return std::unexpected(result.error());
  }
  return pid;
}

void NodeProcess::send_signal(int signal_number) const {
  if (const std::optional<pid_t> pid = find_pid()) kill(*pid, signal_number);
}

void NodeProcess::remove_pid_file() const {
  std::error_code ignored_error;
  std::filesystem::remove(get_pid_path(), ignored_error);
}

std::string NodeProcess::read_log_tail() const {
  std::ifstream log(get_log_path());
  std::deque<std::string> lines;
  for (std::string line; std::getline(log, line);) {
    lines.push_back(std::move(line));
    if (lines.size() > kLogTailLineCount) lines.pop_front();
  }
  std::string tail;
  for (const std::string& line : lines) tail += "\n  " + line;
  return tail;
}

Result<> write_text_file(const std::filesystem::path& path, std::string_view text) {
  // An unchanged file needs no space on a full disk.
  if (std::ifstream file(path); std::string(std::istreambuf_iterator<char>(file), {}) == text)
    return {};
  const std::filesystem::path temporary_path = path.string() + ".tmp";
  if (std::ofstream file(temporary_path); file << text << std::flush && sync_path(temporary_path) &&
                                          rename(temporary_path.c_str(), path.c_str()) == 0 &&
                                          sync_path(path.parent_path())) {
    return {};
  }
  return make_error(ErrorCode::io_error, "cannot write {}: {}", path.string(),
                    std::strerror(errno));
}

}  // namespace widecore::cli
