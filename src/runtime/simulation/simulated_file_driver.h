#pragma once

#include <set>

#include "runtime/core/backend.h"
#include "runtime/simulation.h"
#include "runtime/simulation/event_queue.h"
#include "runtime/simulation/simulated_disk.h"
#include "runtime/simulation/simulated_filesystem.h"

namespace widecore {

// One process's access to a SimulatedDisk: adds latency and injects the disk's faults.
class SimulatedFileDriver final : public FileDriver {
 public:
  SimulatedFileDriver(SimulatedMachine& machine, EventQueue& events)
      : machine_(machine), disk_(machine.get_disk()), events_(events) {}

  // For the end of the process: a write in progress may reach the disk, unsynced.
  void abandon_pending_writes();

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
  class Handle;
  struct PendingWrite : ListNode {
    SimulatedFileData* file = nullptr;
    DiskRequest request{};
  };

  Duration draw_latency();
  // Returns the time until the device has served a new request of `size_bytes`.
  Duration occupy_device(uint64_t size_bytes);
  bool draw_failure(double probability);
  bool has_space_for(const SimulatedFileData& file, uint64_t new_size) const;
  Task<SystemResult<size_t>> execute_request(SimulatedFileData& file, DiskRequest request);
  SystemResult<size_t> complete_write(SimulatedFileData& file, const DiskRequest& request);

  SimulatedMachine& machine_;
  SimulatedDisk& disk_;
  EventQueue& events_;
  IntrusiveList<PendingWrite> pending_writes_;
  std::set<const SimulatedInode*> locked_directories_;
  std::vector<std::shared_ptr<void>> mappings_;
};

}  // namespace widecore
