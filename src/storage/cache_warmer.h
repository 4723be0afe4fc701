#pragma once

#include <functional>

#include "runtime/clock.h"
#include "runtime/scheduling/backlog.h"
#include "runtime/synchronization.h"
#include "storage/memory/row_cache.h"
#include "storage/read_path.h"

namespace widecore::storage {

// Reloads the row cache after a restart, from a periodically saved list of its most used keys and
// their read counts. The file holds no data, so an old or damaged one costs only cache hits.
// Ownership: one core, until the process ends.
class CacheWarmer {
 public:
  // Reads a partition into the cache, if this core owns it.
  using PartitionLoader = std::function<Task<>(const ReadCommand&)>;

  CacheWarmer(PartitionLoader load_partition, const ReadPath& read_path, RowCache& cache,
              std::string path, size_t memory_bytes)
      : load_partition_(std::move(load_partition)),
        read_path_(read_path),
        cache_(cache),
        path_(std::move(path)),
        memory_bytes_(memory_bytes) {}

  // Loads the saved keys, and then saves the most used ones every `save_interval`. Never returns.
  Task<> run_loop(Duration save_interval);
  // If `deadline` passes, the rest of the load is more urgent, because the next planned stop of a
  // peer waits for it.
  Task<> wait_until_loaded(MonotonicTime deadline);
  bool is_loaded() const { return is_loaded_.is_set(); }
  // Saves more keys than run_loop() does. It may stall the core for milliseconds.
  Task<> save_keys_before_exit();
  // Removes the keys of deleted partitions from the cache and from the file.
  // Errors: those of replace_file().
  Task<Result<>> erase_deleted_keys();
  // Loads the partitions of `table_id` whose keys are cached for `source_table_id`, with the same
  // read counts. It takes the most read keys, for at most half of the cache. Returns their number.
  Task<uint64_t> warm_table(TableId source_table_id, TableId table_id);

 private:
  struct TableWarmUp;

  Task<> run_warm_up(TableWarmUp& warm_up);
  size_t get_periodic_file_bytes() const;
  Task<Result<>> write_keys(size_t max_file_bytes);
  Task<> save_keys(size_t max_file_bytes);
  Task<> load_saved_keys();
  Task<> load_partitions(ByteReader& keys, uint8_t read_count);

  const PartitionLoader load_partition_;
  const ReadPath& read_path_;
  RowCache& cache_;
  const std::string path_;
  const size_t memory_bytes_;  // Of the store.
  Event is_loaded_;
  BacklogReporter load_backlog_{SchedulingClass::scan};
  Semaphore save_mutex_{1};
};

}  // namespace widecore::storage
