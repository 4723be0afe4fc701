#pragma once

#include <memory>

#include "convergence/repair/repair_types.h"
#include "runtime/clock.h"
#include "runtime/task.h"

namespace widecore::cluster {
class ClusterService;
}
namespace widecore::rpc {
class RpcService;
}
namespace widecore::storage {
class Store;
}
namespace widecore::replication {
class Coordinator;
struct OwnedPartitionKey;
}  // namespace widecore::replication

namespace widecore::convergence {

class PartitionCopier;
class PartitionReceiver;
struct RepairContext;
struct UploadPartRequest;

// Synchronizes this core's replica with the cores that own the same tokens on other nodes, and
// serves their requests. docs/internals/repair.md describes the protocol. One instance per core,
// which lives as long as the process. Each function covers this core's tokens only, and runs in the
// catch_up class.
//
// Success means that each destination has synced everything that any source had synced at the call,
// or newer data that supersedes it. After an error any part may be done; a repetition transfers
// only what still differs. A replica that has lost data may hold rows whose tombstones the others
// have purged, so it takes part only in a pull, and as its source only if can_serve_pulls() holds.
// Errors: not_ready, timeout, connection_failed, overloaded, conflict, and those of storage.
class RepairService {
 public:
  // Needs no cluster metadata to serve other nodes.
  RepairService(rpc::RpcService& rpc, cluster::ClusterService& cluster, storage::Store& store,
                replication::Coordinator& coordinator, RepairOptions options = {});
  ~RepairService();

  // Repairs or compares the parts of `scope` of which this node is a replica, with all their other
  // replicas. Errors also: unavailable: one of them is down.
  Task<Result<RepairSummary>> synchronize_replicas(RepairMode mode, RepairScope scope);
  // Copies what `peer` has and this core lacks, in the parts of `scope` that both nodes replicate.
  // Where this core has little or nothing, that is plain streaming.
  Task<Result<RepairSummary>> pull_from_peer(NodeId peer, RepairScope scope = {});
  // Errors also: not_ready, corruption: `peer` may have lost data of `scope`.
  Task<Result<RepairSummary>> pull_from_complete_peer(NodeId peer, RepairScope scope);
  // Like pull_from_peer(), in both directions. Catch-up calls it after it dropped writes.
  Task<Result<RepairSummary>> repair_with_peer(NodeId peer, RepairScope scope = {});
  // The result has differences if this core holds data that `peer` neither has nor supersedes. Both
  // may be recovering, as in a pull.
  Task<Result<RepairSummary>> check_inclusion_in_peer(NodeId peer, RepairScope scope);
  // Returns true if `scope` has little data, and an operation of `mode` with `peer` would change
  // nothing. It transfers only hashes, so many calls may run at once. Release 0.4.0 answers with
  // data instead.
  Task<Result<bool>> probe_equality(RepairMode mode, NodeId peer, RepairScope scope);

  // Call these two on the core that owns the key.
  // Stages one part of a partition on the current replica `node`, which installs all parts
  // atomically with the last. An error discards the earlier parts, as does an idle timeout.
  Task<Result<>> upload_part(NodeId node, UploadPartRequest request, MonotonicTime deadline);
  // See RepairHooks::synchronize_partition().
  Task<Result<>> synchronize_partition(const replication::OwnedPartitionKey& key,
                                       std::vector<NodeId> nodes);

 private:
  Task<Result<RepairSummary>> synchronize_scope(RepairMode mode, RepairScope scope,
                                                std::optional<NodeId> only_peer,
                                                bool is_probe = false);

  cluster::ClusterService& cluster_;
  const std::unique_ptr<RepairContext> context_;
  const std::unique_ptr<PartitionCopier> copier_;
  const std::unique_ptr<PartitionReceiver> receiver_;
};

}  // namespace widecore::convergence
