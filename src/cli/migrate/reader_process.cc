#include "cli/migrate/reader_process.h"

#include <spawn.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <array>
#include <csignal>
#include <cstring>
#include <span>

#include "base/encoding.h"
#include "runtime/cross_core.h"

namespace widecore::migrate {
namespace {

constexpr char kSuccessStatus = 0;
constexpr char kErrorStatus = 1;

// Repeats `transfer`, which is send() or recv(), for all of `data`. Returns false if it fails.
template <typename Byte, typename Function>
bool transfer_bytes(Function transfer, int socket, std::span<Byte> data) {
  while (!data.empty()) {
    const ssize_t size = transfer(socket, data.data(), data.size(), MSG_NOSIGNAL);
    if (size < 0 && errno == EINTR) continue;
    if (size <= 0) return false;
    data = data.subspan(size);
  }
  return true;
}

}  // namespace

ReaderProcess::~ReaderProcess() {
  if (pid_ == 0) return;
  kill(pid_, SIGKILL);
  waitpid(pid_, nullptr, 0);
}

Result<> ReaderProcess::start_process(const std::string& reader_directory) {
  const std::string jar_path = reader_directory + "/sstable-reader.jar";
  if (access(jar_path.c_str(), R_OK) != 0) {
    return make_error(ErrorCode::not_found,
                      "cannot read {}: {}; build it with `scripts/cassandra.sh build-reader "
                      "--directory DIRECTORY`, and pass that as --reader-directory",
                      jar_path, std::strerror(errno));
  }
  std::array<int, 2> sockets{};
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data()) != 0) {
    return make_error(ErrorCode::io_error, "socketpair: {}", std::strerror(errno));
  }
  socket_ = FileDescriptor(sockets[0]);
  const FileDescriptor child_socket(sockets[1]);
  // By default the JVM prints its own messages to the standard output, and a killed one leaves a
  // file of performance counters.
  const auto arguments = std::to_array<const char*>(
      {"java", "-XX:+DisplayVMOutputToStderr", "-Xlog:disable", "-XX:-UsePerfData",
       "-XX:+UseParallelGC", "-jar", jar_path.c_str(), nullptr});
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, child_socket.get(), STDIN_FILENO);
  posix_spawn_file_actions_adddup2(&actions, child_socket.get(), STDOUT_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  pid_t pid = 0;
  const int error = posix_spawnp(&pid, arguments[0], &actions, nullptr,
                                 const_cast<char* const*>(arguments.data()), environ);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) {
    return make_error(ErrorCode::not_found,
                      "cannot start `java`: {}; the SSTable reader needs Java 17 in PATH, such as "
                      "the Debian package openjdk-17-jre-headless",
                      std::strerror(error));
  }
  pid_ = pid;
  return {};
}

Result<ByteBuffer> ReaderProcess::exchange_messages(Bytes request) const {
  std::array<char, 1 + sizeof(uint32_t)> header{};
  ByteBuffer frame;
  append_big_endian<uint32_t>(frame, request.size());
  frame.append(request);
  if (transfer_bytes<const char>(send, socket_.get(), frame.view()) &&
      transfer_bytes<char>(recv, socket_.get(), header) &&
      (header[0] == kSuccessStatus || header[0] == kErrorStatus)) {
    ByteBuffer body;
    const size_t size = load_big_endian<uint32_t>(&header[1]);
    if (transfer_bytes<char>(recv, socket_.get(), {body.extend(size), size})) {
      if (header[0] == kSuccessStatus) return body;
      return make_error(ErrorCode::corruption, "{}", body.view());
    }
  }
  return make_error(ErrorCode::io_error,
                    "the SSTable reader has exited without a response; check its messages above, "
                    "and that `java -version` prints 17");
}

Task<Result<ByteBuffer>> ReaderProcess::send_request(ByteBuffer request) {
  const Semaphore::Permit permit = co_await request_mutex_.acquire();
  co_return co_await run_on_auxiliary_thread([&] { return exchange_messages(request); });
}

}  // namespace widecore::migrate
