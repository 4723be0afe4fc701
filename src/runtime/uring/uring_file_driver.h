#pragma once

#include <vector>

#include "runtime/core/backend.h"
#include "runtime/uring/disk_batcher.h"
#include "runtime/uring/worker_thread.h"

namespace widecore {

// Reads, writes and syncs through the core's io_uring. Everything that touches filesystem metadata,
// closing included, runs on the core's own worker thread.
class UringFileDriver final : public FileDriver {
 public:
  UringFileDriver(IoRing& ring, WorkerClient& worker, Duration batching_interval)
      : batcher_(ring, batching_interval), worker_(worker) {}

  Task<> run_blocking_job(absl::FunctionRef<void()> job) override { return worker_.run_job(job); }
  SystemResult<std::unique_ptr<FileHandle>> open_file(const std::string& path,
                                                      OpenMode mode) override;
  SystemResult<> remove_file(const std::string& path) override;
  SystemResult<> rename_file(const std::string& old_path, const std::string& new_path) override;
  SystemResult<> link_file(const std::string& old_path, const std::string& new_path) override;
  SystemResult<bool> check_is_directory(const std::string& path) override;
  SystemResult<> create_directory(const std::string& path) override;
  SystemResult<> remove_directory(const std::string& path) override;
  SystemResult<std::vector<DirectoryEntry>> list_directory(const std::string& path) override;
  SystemResult<> sync_directory(const std::string& path) override;
  SystemResult<> lock_directory(const std::string& path) override;
  SystemResult<DiskSpace> get_disk_space(const std::string& path) override;
  SystemResult<void*> map_shared_memory(const std::string& path, size_t size_bytes) override;
  std::string describe_location(const std::string& path) override;

 private:
  DiskBatcher batcher_;
  WorkerClient& worker_;
  std::vector<FileDescriptor> locked_directories_;  // Used by the worker thread.
};

}  // namespace widecore
