#pragma once

#include <absl/functional/function_ref.h>

#include <coroutine>
#include <expected>
#include <memory>
#include <string>
#include <vector>

#include "runtime/cross_core.h"
#include "runtime/datagram_socket.h"
#include "runtime/file.h"
#include "runtime/machine.h"
#include "runtime/socket.h"

// The seam between the portable runtime and its environment. It has two implementations: io_uring
// (uring/) and the simulator (simulation/).
namespace widecore {

// A value or an errno.
template <typename T = void>
using SystemResult = std::expected<T, int>;

struct ReadyTask {
  std::coroutine_handle<> handle;
  SchedulingClass scheduling_class;
};

enum class DiskOperation : uint8_t { read, write, synced_write, sync, allocate };

struct DiskRequest {
  DiskOperation operation;
  uint64_t offset = 0;
  char* data = nullptr;
  size_t size = 0;
};

class FileHandle {
 public:
  virtual ~FileHandle() = default;

  // Returns the number of bytes transferred, which may be short.
  virtual Task<SystemResult<size_t>> execute_request(DiskRequest request) = 0;
  // Blocks: call it through FileDriver::run_blocking_job().
  virtual SystemResult<> truncate_to(uint64_t size) = 0;

  size_t alignment = kDiskAlignment;
  uint64_t size_bytes = 0;
  bool has_other_links = false;
  // The file is in RuntimeOptions::isolated_directory, and not on the data device.
  bool is_on_other_device = false;
};

class FileDriver {
 public:
  virtual ~FileDriver() = default;

  // Runs `job` away from the core. All the other functions block, so only a job calls them.
  // `path`, which the job accesses, selects its thread and is needed only during this call.
  virtual Task<> run_blocking_job(std::string_view path, absl::FunctionRef<void()> job) = 0;

  virtual SystemResult<std::unique_ptr<FileHandle>> open_file(const std::string& path,
                                                              OpenMode mode) = 0;
  virtual SystemResult<> remove_file(const std::string& path) = 0;
  virtual SystemResult<> rename_file(const std::string& old_path, const std::string& new_path) = 0;
  virtual SystemResult<> link_file(const std::string& old_path, const std::string& new_path) = 0;
  virtual SystemResult<bool> check_is_directory(const std::string& path) = 0;
  virtual SystemResult<> create_directory(const std::string& path) = 0;
  virtual SystemResult<> remove_directory(const std::string& path) = 0;
  virtual SystemResult<std::vector<DirectoryEntry>> list_directory(const std::string& path) = 0;
  virtual SystemResult<> sync_directory(const std::string& path) = 0;
  virtual SystemResult<> lock_directory(const std::string& path) = 0;
  virtual SystemResult<DiskSpace> get_disk_space(const std::string& path) = 0;
  // The errno is EMEDIUMTYPE if `path` is not on tmpfs, and EWOULDBLOCK if it is locked.
  virtual SystemResult<void*> map_shared_memory(const std::string& path, size_t size_bytes) = 0;
  // Returns text that identifies the machine and `path` on it.
  virtual std::string describe_location(const std::string& path) = 0;
  virtual DirectoryIdentity identify_directory(const std::string& path) = 0;
};

// A connected socket that no core receives from yet. Destruction closes it unless it was attached.
class UnattachedSocket {
 public:
  virtual ~UnattachedSocket() = default;

  // Fills `destination`. The errno is ETIMEDOUT at `deadline`.
  virtual Task<SystemResult<>> read_exactly(std::span<char> destination,
                                            MonotonicTime deadline) = 0;
  // Transfers the connection to a new stream on the current core.
  virtual SocketStream* attach_to_core() = 0;
  // See AcceptedConnection.
  virtual std::function<void()> make_abort_function() const = 0;

  SocketAddress local_address;
  SocketAddress remote_address;
};

class ListenerHandle {
 public:
  virtual ~ListenerHandle() = default;

  // Returns null after close().
  virtual Task<std::unique_ptr<UnattachedSocket>> accept_connection() = 0;
  virtual void close() = 0;

  SocketAddress address;
};

// A bound UDP socket. Destruction closes it.
class DatagramTransport {
 public:
  virtual ~DatagramTransport() = default;

  // `bytes` holds the runs in order, and is needed only during the call.
  virtual void send_datagrams(std::span<const DatagramRun> runs, Bytes bytes) = 0;

  SocketAddress address;
  size_t receive_buffer_bytes = 0;
};

class NetworkDriver {
 public:
  virtual ~NetworkDriver() = default;

  virtual SystemResult<std::unique_ptr<ListenerHandle>> listen_on(const SocketAddress& address) = 0;
  virtual Task<SystemResult<std::unique_ptr<UnattachedSocket>>> connect_to(
      SocketAddress destination, ConnectOptions options) = 0;
  virtual Task<std::optional<IpAddress>> resolve_name(std::string host) = 0;
  // The transport passes its input to `receiver`.
  virtual SystemResult<std::unique_ptr<DatagramTransport>> open_datagram_transport(
      const SocketAddress& address, DatagramSocket& receiver) = 0;
  virtual uint64_t generate_secret_token() = 0;
};

// One core's environment. It drives the core's loop.
class Backend {
 public:
  virtual ~Backend() = default;

  virtual MonotonicTime read_clock() = 0;
  virtual WallTime read_wall_clock() = 0;
  virtual Duration read_clock_slew() = 0;
  // With `is_preemptible`, pending I/O completions end the slice before `deadline`.
  virtual bool is_slice_expired(MonotonicTime deadline, bool is_preemptible) = 0;
  // Called when code that does not run on this core has given it work.
  virtual void handle_external_wakeup() = 0;

  virtual void send_to_core(CoreId destination, ReadyTask task) = 0;
  virtual Task<> run_auxiliary_job(absl::FunctionRef<void()> job) = 0;
  virtual Task<> run_transfer_job(absl::FunctionRef<void()> job) = 0;
  // See get_isolated_directory_wait().
  virtual Duration get_isolated_directory_wait() = 0;
  virtual void exit_process(int exit_status) = 0;

  virtual FileDriver& get_file_driver() = 0;
  virtual NetworkDriver& get_network_driver() = 0;
};

}  // namespace widecore
