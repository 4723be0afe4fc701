#pragma once

#include "cluster/cluster_service.h"

// Creates the objects of a backup's schema that the cluster lacks. It changes no existing one.
namespace widecore::backup {

struct SchemaCreation {
  std::vector<SchemaChange> changes;        // Keyspaces, types and tables.
  std::vector<SchemaChange> alias_changes;  // They follow the data.
  Schema result;                            // The cluster's schema after `changes`.
  // RestoreClaim::writing_alias, by the id of the saved table.
  std::map<TableId, std::string> writing_aliases;
};

// Unless `are_targets_unused`, each alias gets only its read table.
// Errors: invalid_argument, invalid_configuration: an object cannot be created.
Result<SchemaCreation> plan_schema_creation(const Schema& saved_schema,
                                            const cluster::ClusterMetadata& metadata,
                                            bool are_targets_unused);

// Returns the changes that create the service levels and roles of `saved_schema` that `schema`
// lacks, with the roles' grants on the objects of `schema`. A role that has the saved password hash
// gets its grants too, and its service level if it has none, so that a restore can be repeated.
std::vector<SchemaChange> plan_role_creation(const Schema& saved_schema, const Schema& schema);

// Errors: those of ClusterService::change_schema().
Task<Result<>> apply_schema_changes(cluster::ClusterService& cluster,
                                    std::vector<SchemaChange> changes);

}  // namespace widecore::backup
