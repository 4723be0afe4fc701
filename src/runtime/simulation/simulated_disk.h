#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "runtime/clock.h"

namespace widecore {

class SimulatedFilesystem;

// Serves the requests of all cores and disks that share it in FIFO order. Each takes
// 1 / operations_per_second + bytes / bytes_per_second; freed bytes count as transferred.
struct SimulatedDevice {
  double operations_per_second = 0;
  double bytes_per_second = 0;
  MonotonicTime busy_until{};
};

struct DiskOptions {
  // Writes beyond it fail with disk_full.
  uint64_t capacity_bytes = 1024_GiB;
  // 512 or 4096; 0 lets the seed choose.
  size_t sector_bytes = 0;
  // Without a device, any number of requests run in parallel.
  std::shared_ptr<SimulatedDevice> device{};
  // A random latency, which follows the time in the device.
  Duration min_latency = 20us;
  Duration max_latency = 400us;
  // The probability that one operation fails with io_error. A failed write may be partly applied,
  // and a failed sync never makes the preceding writes durable.
  double read_error_probability = 0;
  double write_error_probability = 0;
  double sync_error_probability = 0;
  // An overwrite needs as much free space as a new write.
  bool is_copy_on_write = false;
};

// A machine's disk as a test sees it. Paths are those that the process uses; a relative path
// starts at the root.
class SimulatedDisk {
 public:
  using Snapshot = std::shared_ptr<const SimulatedFilesystem>;

  SimulatedDisk(const DiskOptions& options, uint64_t seed);

  // Changes apply to later operations, except for `sector_bytes`, which must not change.
  DiskOptions& get_options() { return options_; }
  uint64_t get_used_bytes() const;
  // Includes the files of processes that have ended.
  size_t get_open_file_count() const { return open_file_count_; }

  // The paths of all files below `directory`, sorted, each starting with `directory`.
  std::vector<std::string> list_files(std::string_view directory = "/") const;
  // Returns nothing if the file does not exist.
  std::optional<std::string> read_file(std::string_view path) const;
  // The following changes are durable at once. write_file() creates missing directories, and the
  // others abort if the file or the byte does not exist.
  void write_file(std::string_view path, Bytes contents);
  void remove_file(std::string_view path);
  void corrupt_byte(std::string_view path, uint64_t offset);
  // Reads of the sector at `offset` fail with io_error until it is written again.
  void make_sector_unreadable(std::string_view path, uint64_t offset);

  // The contents as after a power loss at this moment.
  Snapshot take_snapshot();
  // The process must not be running.
  void restore_snapshot(const Snapshot& snapshot);
  void wipe_contents();
  // Drops, reorders and tears what was not synced.
  void apply_power_loss();

 private:
  friend class SimulatedFileDriver;

  DiskOptions options_;
  Random random_;
  size_t open_file_count_ = 0;
  std::shared_ptr<SimulatedFilesystem> filesystem_;
};

}  // namespace widecore
