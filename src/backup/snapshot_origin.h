#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "cluster/cluster_metadata.h"
#include "model/cell.h"
#include "storage/sstable/token_span.h"

namespace widecore::backup {

struct ReplicatedRange {
  storage::TokenSpan span;
  std::vector<NodeId> replicas;
  // The following are set from manifest version 5 on, in snapshots by command.
  // Whether the snapshot has every write that any replica had at its start. In a keyspace with
  // counters, all replicas also had its own writes, if release 0.5.0 or later has taken it.
  bool is_caught_up = false;
  // The snapshot includes the effect of every deletion that is dated before this time.
  std::optional<WallSeconds> delivered_time;
  // It may lack the tombstones from over gc_grace_seconds before this time.
  WallSeconds final_horizon = 0;
  WIDECORE_FIELDS(span, replicas, is_caught_up, delivered_time, final_horizon)
};

struct KeyspacePlacement {
  std::vector<ReplicatedRange> ranges;  // Those that the snapshot's node had, ascending.
  std::vector<NodeId> replica_nodes;    // The replicas of any range of the ring.
  WIDECORE_FIELDS(ranges, replica_nodes)
};

// Returns null unless the node had `token`.
const ReplicatedRange* find_range(const KeyspacePlacement& placement, Token token);

// Which part of which cluster's data a snapshot holds.
struct SnapshotOrigin {
  std::string name;  // At its creation; the directory may have been renamed.
  Uuid cluster_id;
  NodeId node_id = 0;
  // The snapshot has the writes that were durable on the node at this time.
  int64_t start_microseconds = 0;
  // False if it may lack some of them, because the node had lost data or its ranges were moving.
  bool is_intact = true;
  std::map<NodeId, IpAddress> node_addresses;
  NameMap<KeyspacePlacement> placements;  // By keyspace.
  // Where the node had lost data of a dropped table, which recovery neither copies nor discards.
  std::vector<storage::TokenSpan> lost_spans;
  std::map<TableId, WallSeconds> gc_grace_seconds;  // Set with ReplicatedRange::final_horizon.
  // Set while the other replicas have not checked the node's disk for a rollback, so that
  // `lost_spans` and `is_intact` are not final. From manifest version 6 on.
  bool is_pending = false;
  // From version 7 on: the BackupHold::change_count of its oldest hold, from which on it has the
  // retained batches, or 0 if its release has no holds.
  static constexpr uint64_t kMissingHold = UINT64_MAX;
  uint64_t hold_change_count = 0;
  std::set<std::string> batch_keyspaces{};  // Those that have had a logged batch.
  // That of its newest hold, from which on the batches that it may lack are retained.
  uint64_t newest_hold_change_count = 0;
  // From version 8 on: the spans outside its own ranges from which the batch file has partitions,
  // and their tables. A quorum has only the deletions that precede ReplicatedRange::delivered_time.
  std::vector<ReplicatedRange> batch_ranges{};
  std::set<TableId> batch_table_ids{};
  // From version 8 on: a time before all deletions of its ranges, for the tables that have one.
  std::map<TableId, WallSeconds> first_write_times{};
  WIDECORE_FIELDS(name, cluster_id, node_id, start_microseconds, is_intact, node_addresses,
                  placements, lost_spans, gc_grace_seconds, is_pending, hold_change_count,
                  batch_keyspaces, newest_hold_change_count, batch_ranges, batch_table_ids,
                  first_write_times)

  uint64_t compute_snapshot_id() const;
  // Whether the node's rows of `token` belong in no backup: it was no replica, so it did not get
  // their deletions. A node that is not intact may hold the last copy of a range that has left it.
  bool is_foreign_token(std::string_view keyspace, Token token) const;
  // Whether the node may have lost, or never got, a deletion of `token` that other replicas have
  // purged. `replication_factor` is the total that the keyspace had in the snapshot.
  bool is_damaged_token(std::string_view keyspace, Token token, uint32_t replication_factor) const;
  bool is_caught_up_token(std::string_view keyspace, Token token) const;
  bool has_replicated_token(std::string_view keyspace, Token token) const;
  // Returns the ranges from which the snapshot may have rows of a table. It needs a placement.
  std::vector<const ReplicatedRange*> list_saved_ranges(std::string_view keyspace,
                                                        TableId table_id) const;
  // Whether a DROP or TRUNCATE made the snapshot, which dates it to the end of a second.
  bool is_automatic() const { return (start_microseconds + 1) % 1'000'000 == 0; }
};

// The nodes that share a range with the snapshot's node.
std::set<NodeId> list_other_replicas(const SnapshotOrigin& origin);

// Describes the local node's part of the keyspaces of `schema`, which need not exist any more.
Task<SnapshotOrigin> describe_origin(const cluster::ClusterMetadata& metadata, const Schema& schema,
                                     std::string name, int64_t start_microseconds);

}  // namespace widecore::backup
