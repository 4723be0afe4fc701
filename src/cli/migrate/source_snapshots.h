#pragma once

#include "cli/migrate/migration.h"

namespace widecore::migrate {

// What `nodetool snapshot` wrote for one table on one node.
struct NodeSnapshot {
  std::string address;
  std::string host_id;
  std::vector<std::string> data_paths;  // The Data.db file of each SSTable.
  // By range of the ring. A node keeps outdated rows of the others until `nodetool cleanup`.
  std::vector<bool> is_range_replicated;
};

struct SourceSnapshots {
  std::vector<Token> ring_tokens;  // As in TokenRing.
  std::vector<NodeSnapshot> nodes;
  int64_t min_creation_seconds = 0;  // A Unix time, or 0 if a manifest has none.
  uint64_t fingerprint = 0;          // Identifies the snapshots and the ring.
};

// The bytes of the host id of each node, by its IP address.
using HostIds = std::map<std::string, std::string>;

// Errors: those of the source's session.
Task<Result<HostIds>> fetch_host_ids(const Migration& migration);

// Reads the manifests of the --snapshot arguments. It blocks.
// Errors: invalid_argument: a replica of the source has no snapshot, or one is of another table or
//         is given twice. corruption, not_found: a file is damaged or missing.
Result<SourceSnapshots> load_source_snapshots(const Migration& migration, const HostIds& host_ids);

}  // namespace widecore::migrate
