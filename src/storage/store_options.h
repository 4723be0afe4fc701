#pragma once

#include <chrono>
#include <string>

#include "storage/lsm/lsm_options.h"

namespace widecore::storage {

struct StoreOptions {
  // Private to this core. It is created if it is missing.
  std::string directory;
  // Shared by the log buffers, memtables, resident runs, indexes and the row cache. At least 1 MiB.
  size_t memory_bytes = 256_MiB;
  // The shares of `memory_bytes` for memtables and for the newest runs. The row cache gets what
  // these and the indexes leave.
  double memtable_fraction = 0.08;
  double resident_run_fraction = 0.28;
  // A multiple of `log_alignment`, and the limit of a mutation's size. 0 selects
  // memory_bytes / 64, within 64 KiB and 32 MiB.
  size_t log_segment_bytes = 0;
  // Log writes start at multiples of this power of two, which must be at least the disk's physical
  // sector size.
  size_t log_alignment = 4_KiB;
  // The time between log syncs while writes arrive steadily, and the most that it adds to a write's
  // latency: see SyncPacer. 0 syncs at once.
  std::chrono::microseconds min_sync_interval{6000};
  // Further SSTables are opened when they are read.
  size_t max_open_sstable_count = SIZE_MAX;
  // Keeps all log segments from opening until the first Store::set_log_retention().
  bool retains_log_at_open = false;
  CompactionStrategy compaction_strategy = CompactionStrategy::rolling;
  // The parameter of get_owning_core(), with which each key's token is checked.
  uint32_t ignore_msb = 20;
};

}  // namespace widecore::storage
