#pragma once

#include <functional>
#include <optional>
#include <string>

#include "runtime/file.h"

namespace widecore::storage {

// The free bytes of a node's filesystem below which each kind of work stops, in descending order.
// Flushes, state files and the removal of expired values have no threshold.
struct DiskThresholds {
  // The arguments are those of one of `core_count` cores, which may all write at once.
  static DiskThresholds compute_thresholds(uint64_t memtable_bytes, uint64_t sstable_bytes,
                                           uint32_t core_count);

  uint64_t recycling_bytes = 0;
  uint64_t snapshot_bytes = 0;
  uint64_t write_bytes = 0;
  uint64_t merge_bytes = 0;
};

struct DiskSpaceMonitorOptions {
  std::string directory;
  uint64_t memtable_bytes = 0;
  // The log bytes that essential writes may add below DiskThresholds::merge_bytes, and awaited
  // replays above it.
  uint64_t max_essential_bytes = 0;
  std::function<uint64_t()> get_target_file_size;
  // Removes the core's files that are kept only for recycling.
  std::function<Task<>()> remove_free_files;
};

// Decides which work of one core may use the remaining disk space. Ownership: one core.
class DiskSpaceMonitor {
 public:
  explicit DiskSpaceMonitor(DiskSpaceMonitorOptions options) : options_(std::move(options)) {}

  // Measures the free space. Call it periodically, and when record_log_write() returns true.
  Task<> update_state();
  // Returns whether the writes since the last measurement may have approached the threshold.
  bool record_log_write(uint64_t size_bytes);
  // While it is false, nothing is refused.
  void set_enforced(bool is_enforced);

  // Is set while ordinary writes are refused.
  const std::optional<Error>& get_write_error() const { return write_error_; }
  bool may_accept_essential_write() const {
    return essential_bytes_ < options_.max_essential_bytes;
  }
  bool may_accept_awaited_replay() const;
  // Call before a merge writes `size_bytes`. Errors: disk_full.
  Task<Result<>> admit_merge(uint64_t size_bytes);
  // Call repeatedly while a snapshot is written to `directory`. Errors: disk_full, io_error.
  Task<Result<>> check_snapshot_space(std::string directory);

  const DiskSpace& get_space() const { return space_; }

 private:
  DiskThresholds get_thresholds() const;
  bool is_below(uint64_t threshold_bytes) const;
  bool record_allocation(uint64_t size_bytes);
  Task<> measure_space();
  Error describe_shortage(uint64_t threshold_bytes) const;

  const DiskSpaceMonitorOptions options_;
  DiskSpace space_;  // total_bytes is 0 while it is unknown. Some filesystems report no size.
  bool is_enforced_ = true;
  uint64_t unmeasured_bytes_ = 0;
  uint64_t essential_bytes_ = 0;
  uint64_t reserve_log_bytes_ = 0;  // Logged since `write_error_` was set.
  std::optional<Error> write_error_;
};

}  // namespace widecore::storage
