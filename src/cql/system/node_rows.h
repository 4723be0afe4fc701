#pragma once

#include <span>

#include "cluster/cluster_metadata.h"
#include "cql/system/node_inspector.h"
#include "cql/system/system_row.h"

// The system tables that describe the connections and the stored data of this node.
namespace widecore::cql {

Task<> write_client_rows(SystemRowWriter& writer, NodeInspector& inspector);
// `key_prefix` is empty, or has a keyspace name and possibly a table name.
Task<> write_size_estimate_rows(SystemRowWriter& writer, NodeInspector& inspector,
                                const cluster::ClusterMetadata& metadata,
                                std::span<const Bytes> key_prefix);
Task<> write_large_partition_rows(SystemRowWriter& writer, NodeInspector& inspector,
                                  const Schema& schema, std::span<const Bytes> key_prefix);

}  // namespace widecore::cql
