#pragma once

#include <vector>

#include "runtime/core/backend.h"
#include "runtime/runtime.h"
#include "runtime/uring/disk_batcher.h"
#include "runtime/uring/isolated_file_thread.h"
#include "runtime/uring/worker_thread.h"

namespace widecore {

// Reads, writes and syncs through the core's io_uring. Everything that touches filesystem metadata,
// closing included, runs on the core's own worker thread. RuntimeOptions::isolated_directory has a
// second thread, which also does the reads, writes and syncs if it is on another device.
class UringFileDriver final : public FileDriver {
 public:
  UringFileDriver(IoRing& ring, WorkerClient& worker, IsolatedFileThread& isolated_thread,
                  const RuntimeOptions& options)
      : batcher_(ring, options.disk_batching_interval),
        worker_(worker),
        isolated_thread_(isolated_thread),
        isolated_directory_(options.isolated_directory) {}

  Task<> run_blocking_job(std::string_view path, absl::FunctionRef<void()> job) override;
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
  DirectoryIdentity identify_directory(const std::string& path) override;

 private:
  bool is_isolated(std::string_view path) const;

  DiskBatcher batcher_;
  WorkerClient& worker_;
  IsolatedFileThread& isolated_thread_;
  const std::string isolated_directory_;
  std::vector<FileDescriptor> locked_directories_;  // Used by the worker thread.
};

}  // namespace widecore
