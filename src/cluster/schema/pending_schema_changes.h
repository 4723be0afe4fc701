#pragma once

#include <set>
#include <vector>

#include "cluster/metadata_log/metadata_state.h"

namespace widecore::cluster {

// The schema changes that have ended a definition of a table: its DROP, or any change other than
// TableChange::none.
struct PendingSchemaChange {
  uint64_t change_count = 0;  // Of a schema that includes the changes.
  // The placements to which a coordinator without the changes may send requests for the table.
  // Empty if they are unknown, so that any node may be the only replica of a range.
  std::vector<ReplicationSettings> placements;
  // If not 0, the table is blocked: its requests wait until no quorum lacks the schema with this
  // count, which has a TableChange::redefinition. So two meanings of a statement never alternate.
  // A table that an alias has added is blocked in the same way.
  uint64_t blocking_change_count = 0;
  std::set<std::string> dropped_columns{};  // Also the old names of renamed columns and fields.
  WIDECORE_FIELDS(change_count, placements, blocking_change_count, dropped_columns)

  bool operator==(const PendingSchemaChange&) const = default;
};

// Adds the placements in which requests for `keyspace` count replicas.
void add_keyspace_placements(PendingSchemaChange& pending_change, const Topology& topology,
                             const KeyspaceSchema& keyspace);

// The pending changes that some node may not have applied. Each node derives them from the states
// that it passes through, so they are no part of the replicated state. The list_ functions return
// distinct pending changes that have only `change_count` and `placements`.
struct PendingSchemaChanges {
  NameMap<NameMap<PendingSchemaChange>> by_keyspace;  // Then by table or alias.
  // This node has not seen every schema up to this count, so any table may have had a pending
  // change.
  uint64_t unexamined_change_count = 0;
  WIDECORE_FIELDS(by_keyspace, unexamined_change_count)

  // For a node that has seen no state before `version`.
  static PendingSchemaChanges create_unexamined(const MetadataVersion& version);
  // Adds the pending changes that lie between two consecutive local states.
  void record_changes(const MetadataVersion& old_version, const Schema& new_schema);
  // Call once every node has a schema with `change_count`.
  void erase_confirmed(uint64_t change_count);
  // Takes the unexamined pending changes and the released tables from a node with
  // `peer_change_count`.
  void merge_peer_changes(const PendingSchemaChanges& peer, uint64_t peer_change_count);

  // Returns the pending changes of the tables that `change` names or affects, whose outcome reveals
  // them to the client. `schema` is from after `change`.
  std::vector<PendingSchemaChange> list_changes(const SchemaChange& change,
                                                const Schema& schema) const;
  // Returns those that may have dropped a name which `change` creates. It must be valid in
  // `schema`.
  std::vector<PendingSchemaChange> list_drops_of_created_names(const SchemaChange& change,
                                                               const Schema& schema) const;

  // Returns the pending changes for which tables are blocked.
  std::vector<PendingSchemaChange> list_redefinitions() const;
  // Call with one of these once no quorum lacks it.
  void release_tables(const PendingSchemaChange& redefinition);
  std::set<TableId> list_blocked_tables(const Schema& schema) const;

  bool operator==(const PendingSchemaChanges&) const = default;
};

}  // namespace widecore::cluster
