#pragma once

#include <map>
#include <optional>
#include <string>

#include "cluster/schema/pending_schema_changes.h"
#include "runtime/clock.h"
#include "runtime/task.h"

namespace widecore::cluster {

struct NodeIdentity {
  // Recorded before the node founds or asks to join that cluster, and never changed.
  std::optional<Uuid> cluster_id;
  bool is_founding = false;  // The node chose cluster_id and is not a member yet.
  // An earlier process of the member, at another address, may still be able to complete quorums.
  bool has_unfenced_predecessor = false;
  bool has_predecessor_data = false;  // This is the data directory of that process, or a copy.
  // Of the process that saved the file; NodeStorage sets it. It is 0 in a file of an older version.
  uint64_t machine_fingerprint = 0;
  // That process has published every suspension up to this epoch.
  std::optional<MetadataEpoch> predecessor_epoch{};
  // Of the last AddressClaim that belongs to this data directory. A later one is another process's.
  std::optional<uint64_t> claim_version{};
  uint64_t attempted_claim_version = 0;  // Of the last claim that was begun. Peers may know it.
  WIDECORE_FIELDS(cluster_id, is_founding, has_unfenced_predecessor, has_predecessor_data,
                  machine_fingerprint, predecessor_epoch, claim_version, attempted_claim_version)

  bool operator==(const NodeIdentity&) const = default;
};

// The id is stored with the state that it names, so that they can only be lost together.
struct RaftRecord {
  raft::ServerId incarnation = raft::kNoServer;
  raft::PersistentState state;
  uint64_t version = 0;  // Counts the changes of `state`.
  // The greatest version in a message from each other server. It proves a rollback of that server.
  std::map<raft::ServerId, uint64_t> witnessed_versions;
  // The rolled-back server whose `witnessed_versions` this record continues.
  raft::ServerId predecessor = raft::kNoServer;
  WIDECORE_FIELDS(incarnation, state, version, witnessed_versions, predecessor)
};

// Returns the record of a new server with a random id.
RaftRecord generate_raft_record();

struct StoredNodeState {
  NodeIdentity identity;
  RaftRecord raft;
  bool is_incarnation_new = false;
  std::optional<MetadataState> metadata;  // Absent until the node is a member.
  // The metadata is a prefix of the Raft log, and may lack changes that the node has served.
  bool is_metadata_outdated = false;
  std::optional<PendingSchemaChanges> pending_changes;
  // It is saved with `metadata`, so that they can only be lost together. Older versions omit it.
  std::optional<NodeId> local_node_id{};
};

// The files of the cluster module, specified in docs/internals/cluster.md. Each save replaces one
// file atomically and durably; saves of one file must not overlap.
class NodeStorage {
 public:
  explicit NodeStorage(std::string directory) : directory_(std::move(directory)) {}

  // A damaged or missing file is rebuilt from the others where possible. Lost Raft state gives a
  // new incarnation. Errors: unsupported_version, and those of the filesystem.
  Task<Result<StoredNodeState>> load_state();
  // Reads the saved metadata, with its `file_owner`, and changes no file.
  Task<Result<MetadataState>> read_metadata() const;
  Task<Result<bool>> check_metadata_exists() const;
  // See read_machine_fingerprint(). load_state() reads it.
  uint64_t get_machine_fingerprint() const { return machine_fingerprint_; }
  std::vector<std::string> list_paths() const;

  Task<Result<>> save_identity(NodeIdentity identity);
  Task<Result<>> save_raft_record(const RaftRecord& record);
  void set_local_node_id(NodeId id) { local_node_id_ = id; }
  // Saves the local node id too.
  Task<Result<>> save_metadata(MetadataState state);
  Task<Result<>> save_pending_changes(const PendingSchemaChanges& pending_changes);
  // Whether the last save of the Raft record, the metadata or the pending changes has failed within
  // a few seconds, or has been running for that long.
  bool has_failing_save() const;

 private:
  struct SaveStatus {
    std::optional<MonotonicTime> start_time;    // Of the running save.
    std::optional<MonotonicTime> failure_time;  // Of the last finished one.
  };

  Task<Result<>> save_value(std::string_view file_name, ByteBuffer serialized_value);
  std::string get_path(std::string_view file_name) const;

  std::string directory_;
  uint64_t machine_fingerprint_ = 0;
  std::optional<NodeId> local_node_id_;
  std::map<std::string_view, SaveStatus> saves_by_file_name_;
};

}  // namespace widecore::cluster
