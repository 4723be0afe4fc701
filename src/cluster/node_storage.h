#pragma once

#include <optional>
#include <string>

#include "cluster/metadata_state.h"
#include "runtime/task.h"

namespace widecore::cluster {

struct NodeIdentity {
  uint64_t incarnation = 0;  // See NodeInfo.
  // Recorded before the node founds or asks to join that cluster, and never changed.
  std::optional<Uuid> cluster_id;
  bool is_founder = false;
  WIDECORE_FIELDS(incarnation, cluster_id, is_founder)
};

struct StoredNodeState {
  NodeIdentity identity;
  raft::PersistentState raft_state;
  std::optional<MetadataState> metadata;  // Absent until the node is a member.
};

// The files of the cluster module, specified in docs/cluster.md. Each save replaces one file
// atomically and durably; saves of one file must not overlap.
class NodeStorage {
 public:
  explicit NodeStorage(std::string directory) : directory_(std::move(directory)) {}

  // Creates a new identity if the directory is empty.
  // Errors: corruption: a file is damaged or missing. unsupported_version: it has a newer format.
  Task<Result<StoredNodeState>> load_state();

  Task<Result<>> save_identity(const NodeIdentity& identity);
  Task<Result<>> save_raft_state(const raft::PersistentState& state);
  Task<Result<>> save_metadata(const MetadataState& state);

 private:
  std::string get_path(std::string_view file_name) const;

  std::string directory_;
};

}  // namespace widecore::cluster
