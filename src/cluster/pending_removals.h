#pragma once

#include <vector>

#include "cluster/metadata_state.h"

namespace widecore::cluster {

// A schema change that dropped or truncated a table, or dropped one of its columns.
struct Removal {
  uint64_t change_count = 0;  // Of a schema that includes the change.
  // The placements to which a coordinator without the change may send requests for the table.
  std::vector<ReplicationSettings> placements;
  WIDECORE_FIELDS(change_count, placements)

  bool operator==(const Removal&) const = default;
};

// Adds the placements in which requests for `keyspace` count replicas.
void add_keyspace_placements(Removal& removal, const Topology& topology,
                             const KeyspaceSchema& keyspace);

// The removals that some node may not have applied. Each node derives them from the states that it
// passes through, so they are no part of the replicated state.
struct PendingRemovals {
  NameMap<NameMap<Removal>> by_keyspace;  // Then by table.
  // This node has not seen every schema up to this count, so any table may have had a removal.
  uint64_t unexamined_change_count = 0;
  WIDECORE_FIELDS(by_keyspace, unexamined_change_count)

  // Adds the removals that lie between two consecutive local states.
  void record_removals(const MetadataVersion& old_version, const Schema& new_schema);
  // Call once every node has a schema with `change_count`.
  void erase_confirmed(uint64_t change_count);
  // Returns the removals of the table or the keyspace that `change` names, whose outcome reveals
  // them to the client. `version` is from after `change`.
  std::vector<Removal> list_removals(const SchemaChange& change,
                                     const MetadataVersion& version) const;

  bool operator==(const PendingRemovals&) const = default;
};

}  // namespace widecore::cluster
