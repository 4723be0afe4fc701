#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "model/mutation.h"
#include "model/placement.h"
#include "model/read_command.h"
#include "replication/batched_read.h"
#include "replication/hot_keys/hot_key_monitor.h"
#include "replication/messages/replica_hooks.h"
#include "replication/replication_options.h"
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

class CatchUpService;
class LookupLoadMonitor;
struct MultiRead;

// Executes reads and writes at a consistency level, and serves this core's replica to the
// coordinators of other nodes. One instance per core; any core accepts any key, and passes the
// request to the core that owns its token, on a replica. The store must be opened with
// StoreOptions::retains_log_at_open, and the cluster service must have started.
//
// All arguments, and the bytes that they point to, must stay valid and unchanged until the task
// ends. `replica_map` is the keyspace's. Every function has these errors:
//   unavailable       Too few replicas are alive, or the table stayed blocked (see ClusterService).
//   timeout           Too few replicas answered.
//   replica_failure   Replicas reported errors.
//   overloaded        A queue stayed full until the deadline.
//   rate_limited      The partition overloads its core.
//   invalid_argument  The consistency level does not apply, or the mutation is too large.
//   stale_metadata    The table was dropped or changed since RequestOptions::schema_epoch.
// The first three carry Error::replicas. With any of them, Error::outcome tells whether a write may
// be applied.
class Coordinator {
 public:
  Coordinator(rpc::RpcService& rpc, cluster::ClusterService& cluster, storage::Store& store,
              ReplicationOptions options = {});
  ~Coordinator();

  // Call once on each core, before the first request, with the node's instances by core id.
  void connect_cores(std::vector<Coordinator*> coordinators_by_core);

  // Errors: invalid_argument, if write() would refuse `mutation` for its size.
  Task<Result<>> validate_write(const ReplicaMap& replica_map, Mutation mutation,
                                MonotonicTime deadline);

  // Sends `mutation` to all replicas, and completes when the required number have synced it.
  Task<Result<>> write(const ReplicaMap& replica_map, Mutation mutation, RequestOptions options);

  // Succeeds if, at some time during the call, no change of the table of `key` that is later than
  // RequestOptions::schema_epoch had been acknowledged. It needs a majority of the key's replicas
  // at every consistency level, but no message while the table has a lease.
  Task<Result<>> confirm_definition(PartitionKey key, RequestOptions options);

  // Waits as a request for the table would while that is blocked.
  Task<Result<>> wait_for_table_release(TableId table_id, MonotonicTime deadline);

  // Returns the reconciled result. With has_more it may hold fewer live rows than the row limit,
  // even none: everything before resume_position is then final, and the caller continues from there
  // with get_unread_range(). A grouped read never resumes within a group that has returned a row.
  Task<Result<ReadResult>> read(const ReplicaMap& replica_map, const ReadCommand& command,
                                RequestOptions options);

  // The same for a caller in a foreground class. Returns the read as a task, or else nothing, and
  // then ends it later through the functions of `read`.
  std::optional<Task<Result<ReadResult>>> start_read(BatchedRead& read);

  // Sets the result of each key of `read` to one that read() could return, with few messages. The
  // caller must be in a foreground class.
  Task<> read_partitions(MultiRead& read);

  // Whether all nodes understand RequestOptions::view.
  bool supports_read_views() const;
  // Releases the snapshots of `view`, which has read the partition with `token`, without waiting.
  void close_view(Token token, ReadView& view);

  // Scans across ring ranges and cores. With has_more the result may be short of its limits. Any
  // partition's result may have has_more because of the slice's row limit; only the last one's can
  // have it for another reason, and the caller then continues that partition with read().
  Task<Result<ScanResult>> scan(const ReplicaMap& replica_map, const ScanCommand& command,
                                RequestOptions options);

  // The partitions that this core has recently received most often, in descending order.
  std::vector<PartitionRate> list_top_partitions() const;
  bool is_hot_key(const PartitionKey& key) const;
  // Whether this core is catching up, so that other replicas serve its reads better.
  bool is_behind() const;
  HotKeyMonitor& get_hot_key_monitor();
  LookupLoadMonitor& get_lookup_load_monitor();

  // The hooks must live as long as the core. Requests of other nodes are served from construction
  // on, so set them without suspending in between.
  void set_recovery_hooks(const RecoveryHooks& hooks);
  void set_purge_hooks(const PurgeHooks& hooks);
  const RecoveryHooks& get_recovery_hooks() const;
  const PurgeHooks& get_purge_hooks() const;
  // See LocalScore::hand_over_reads(). A core that serves few reads returns at once.
  Task<> hand_over_reads(Duration duration);
  // Refuses all further forwarded requests, and waits for the increments among the earlier ones.
  Task<> drain_forwarded_requests(MonotonicTime deadline);
  // `function` returns how many cache misses may wait for the disk before the core sheds them.
  void set_miss_limit_function(std::function<size_t()> function);
  // The cache misses of this node's requests that wait for room at this core's disk.
  size_t get_waiting_miss_count() const;

  // Stores rows from repair or streaming in this core's replica, after the admission check. It
  // waits for room in the commit log's queue, and completes when they are synced. A replica that
  // serves reads also sends them to the other replicas; one that is recovering or joining requests
  // a repair with them instead. Errors: those of PurgeHooks::admit_mutation() and
  // Store::submit_write().
  Task<Result<>> store_repaired_mutation(Mutation mutation, MutationStamp stamp);

  // Completes when every mutation that this core admitted before the call is synced and visible.
  Task<> wait_for_accepted_writes();

  // Call on every core of all other replicas after `node` lost data and before it copies any; on
  // `node` too, if it was running. From then on, no request that started here before the call
  // counts an acknowledgement of `node`, even one already received. Completes when all writes that
  // this core had accepted are synced. Only replicas coordinate writes, so other nodes need no
  // fence, and a fence need not survive a restart.
  Task<> fence_acknowledgements(NodeId node);

  // Catch-up calls `repair_with_peer` after it dropped writes that `peer` may lack, and again, also
  // after a restart, until a call succeeds. Success means that `peer` has synced all that this core
  // blocked for it when the call started.
  using RepairFunction = std::function<Task<Result<>>(NodeId peer)>;
  void set_repair_function(RepairFunction repair_with_peer);
  // Call if this core or `peer` may hold data that the other lacks and that no commit log tracks:
  // after a change of replicas, or accepted data loss. Reads of the pair compare data until the
  // repair succeeds. The request is durable after the next checkpoint, within about 2 s.
  void request_repair(NodeId peer);

  CatchUpService& get_catch_up();

 private:
  struct Components;
  std::unique_ptr<Components> components_;
};

}  // namespace widecore::replication
