#pragma once

#include <map>
#include <string>
#include <vector>

#include "convergence/purge/purge_state.h"
#include "runtime/synchronization.h"
#include "runtime/task.h"

namespace widecore {
struct Schema;
}
namespace widecore::storage {
class Store;
}

namespace widecore::convergence {

// From this Schema::feature_level on, all nodes track first writes.
inline constexpr uint16_t kFirstWriteFeatureLevel = 4;

// Finds PurgeState::find_first_write_time() for the tables that this node stores. A purged
// tombstone leaves no trace in the store, so a restore needs that record. It runs on core 0.
class FirstWriteTracker {
 public:
  // `stores` is by core id.
  FirstWriteTracker(std::vector<storage::Store*> stores, std::string creation_times_path)
      : stores_(std::move(stores)), creation_times_path_(std::move(creation_times_path)) {}

  // Before the first purge round, only its creation dates the writes of a table. A failure of
  // these two only makes the dates earlier.
  Task<> load_creation_times();
  Task<> save_creation_times();

  // The tables that `schema` adds have no write from before `time`.
  void record_new_tables(const Schema& old_schema, const Schema& schema, WallSeconds time);

  // Adds the times that `state` lacks to `addition`. Call it before each raise of min_write_time or
  // of a horizon: a table without a time was then empty at the last raise. `state` is the node's
  // current state, which may change during the call.
  Task<> collect_first_write_times(const PurgeState& state, const Schema& schema,
                                   PurgeState& addition);

  // For the data of an earlier release, which tracked no writes: the stored ones may have any age.
  Task<> add_untracked_tables(PurgeState& state);

 private:
  const std::vector<storage::Store*> stores_;
  const std::string creation_times_path_;
  Semaphore save_mutex_{1};
  // Of the existing tables that were created during this run of the process, or were loaded.
  std::map<TableId, WallSeconds> creation_times_;
};

}  // namespace widecore::convergence
