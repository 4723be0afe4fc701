#pragma once

#include "cluster/cluster_service.h"
#include "cql/parser/parser.h"

namespace widecore {

inline bool is_field_rename(std::string_view text) {
  return text.starts_with("ALTER TYPE") && text.contains(" RENAME ");
}

// Proposes the statement `text` as a node of 0.3.0 does, also if a table uses the type.
inline Task<Result<>> propose_field_rename(cluster::ClusterService& cluster, std::string_view text,
                                           std::string keyspace) {
  AlterType change = std::get<AlterType>(
      std::get<cql::SchemaStatement>(cql::parse_statement(text).value().statement).change);
  change.target.keyspace = std::move(keyspace);
  return cluster.change_schema(std::move(change));
}

}  // namespace widecore
