#pragma once

#include <map>
#include <vector>

#include "convergence/purge/purge_state.h"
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
  explicit FirstWriteTracker(std::vector<storage::Store*> stores) : stores_(std::move(stores)) {}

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
  // Of the existing tables that were created during this run of the process.
  std::map<TableId, WallSeconds> creation_times_;
};

}  // namespace widecore::convergence
