#pragma once

#include "runtime/clock.h"
#include "runtime/synchronization.h"
#include "storage/memory/row_cache.h"

namespace widecore::storage {

class Store;

// Reloads the row cache after a restart, from a periodically saved list of its most used keys. The
// file holds no data, so an old or damaged one costs only cache hits.
// Ownership: one core, until the process ends.
class CacheWarmer {
 public:
  CacheWarmer(Store& store, const RowCache& cache, std::string path, size_t max_file_bytes)
      : store_(store), cache_(cache), path_(std::move(path)), max_file_bytes_(max_file_bytes) {}

  // Loads the saved keys, and then saves them every `save_interval`. Never returns.
  Task<> run_loop(Duration save_interval);
  Task<> save_keys();

 private:
  Task<> load_saved_keys();
  Task<> load_partitions(ByteReader& keys);

  Store& store_;
  const RowCache& cache_;
  const std::string path_;
  const size_t max_file_bytes_;
  Semaphore save_mutex_{1};
};

}  // namespace widecore::storage
