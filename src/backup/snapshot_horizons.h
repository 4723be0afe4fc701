#pragma once

#include "backup/snapshot_origin.h"
#include "backup/table_selection.h"
#include "convergence/purge/purge_state.h"
#include "runtime/task.h"

// One replica may purge a deletion that another replica's snapshot lacks. These functions record
// what reveals that at a restore. They run on core 0.
namespace widecore::backup {

struct BackupContext;

// Sets is_caught_up and delivered_time of each range. Call it before any data is read. It waits a
// few seconds at most for the other replicas to deliver their writes.
Task<> record_delivered_times(BackupContext& context, SnapshotOrigin& origin,
                              bool is_start_verified);

// Sets final_horizon of each range, and gc_grace_seconds of the tables of `schema`. Call it once
// all cores have frozen their horizons for the snapshot.
void record_final_horizons(BackupContext& context, const Schema& schema, SnapshotOrigin& origin);

// For an automatic snapshot, or one of an earlier release, sets what record_final_horizons() would
// have set at its start, at most.
void estimate_final_horizons(BackupContext& context, const Schema& schema, SnapshotOrigin& origin);

// Lowers gc_grace_seconds of `origin` so that it covers what its tables purged with a lower value.
void record_former_horizons(BackupContext& context, const Schema& schema, SnapshotOrigin& origin);

// Merges the purge states of the replicas of `tables`. Errors: those of a call.
Task<Result<convergence::PurgeState>> fetch_purge_state(BackupContext& context,
                                                        const TableList& tables);

// Whether, by `state`, `target` may have purged a deletion of rows that the snapshot has of
// `source`. It is false for another table that has never had data.
bool may_have_purged_deletions(BackupContext& context, const convergence::PurgeState& state,
                               const SnapshotOrigin& origin, const TableSchema& source,
                               const TableSchema& target);

// Call it once the data is read. It clears ReplicatedRange::is_caught_up in the keyspaces with
// counters, unless the other replicas have all that the snapshot has.
Task<> confirm_counter_deliveries(BackupContext& context, const Schema& schema,
                                  SnapshotOrigin& origin);

// Divides the whole ring into ascending ranges, each with a delivered_time before which all of its
// replicas have every deletion. A node has a horizon only for its own ranges, so this asks the
// others.
Task<std::vector<ReplicatedRange>> fetch_ring_horizons(BackupContext& context,
                                                       const SnapshotOrigin& origin);

// Sets first_write_times, if all other replicas answer. Call it after record_final_horizons().
Task<> record_first_write_times(BackupContext& context, const Schema& schema,
                                SnapshotOrigin& origin);

}  // namespace widecore::backup
