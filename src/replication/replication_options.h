#pragma once

#include "base/bytes.h"
#include "model/cell.h"
#include "model/consistency_level.h"
#include "model/ids.h"
#include "runtime/clock.h"

namespace widecore::replication {

// The settings of one core.
struct ReplicationOptions {
  // If set, a quorum read needs the storage of only one replica unless a write of its partition is
  // pending. Otherwise it compares the results of all the replicas that it counts.
  bool uses_tracked_reads = true;
  // The requests per second from which a partition's reads are coalesced, and it may be
  // rate-limited.
  uint32_t hot_key_rate = 4000;
  // StoreOptions::memory_bytes, of which LocalCopyPolicy uses a small part.
  size_t storage_memory_bytes = 256_MiB;
  // A read that is incomplete after this long, or after twice the tail latency of recent answers if
  // that is more, is also sent to a spare replica.
  Duration min_hedge_delay = 400us;
  // The long-term limit of hedges per read. Hedges around a silent replica are exempt.
  double max_hedge_ratio = 0.1;
  // Further writes wait while this many bytes of mutations await their replicas.
  size_t max_unfinished_write_bytes = 16_MiB;
  // The commit log that is retained for a replica that missed writes. Beyond it, or beyond this
  // core's share of the free disk space, the backlog is dropped and the replica is repaired.
  uint64_t max_backlog_bytes = 16_GiB;
  // The rate at which this core accepts replayed writes while it serves reads. 0 is unlimited.
  uint64_t max_replay_bytes_per_second = 0;
};

struct ReadView;
struct RequestTrace;

struct RequestOptions {
  // ANY is executed as ONE.
  ConsistencyLevel consistency = ConsistencyLevel::quorum;
  MonotonicTime deadline = kNoDeadline;
  // If set, a read completes only when the required number of replicas have synced its result,
  // which makes quorum reads monotonic. Otherwise it repairs replicas in the background.
  bool has_blocking_read_repair = true;
  // For a write: the time from which its deletion and expiry times were computed.
  WallSeconds creation_time = 0;
  // If not null, it receives the long waits. Work that outlives the request must not use it.
  RequestTrace* trace = nullptr;
  // The epoch of the metadata from which the request took its table definition. With 0, a dropped
  // column does not refuse the request.
  MetadataEpoch schema_epoch;
  // Set for a write that completes a logged batch. See MutationStamp::is_replayed.
  bool is_replay = false;
  // Set for a write to a counter table whose cells are deltas: see model/counter_cells.h. It is
  // applied at most once, so the caller must not repeat it while Error::may_be_applied().
  bool is_increment = false;
  // For a write that a replica coordinates: it is sent to no other replica unless the local log has
  // accepted it, and succeeds only when that log has synced it.
  bool requires_local_replica = false;
  // If not 0, the request needs exactly the replicas whose indexes in ReplicaMap::get_replicas()
  // are set. `consistency` applies instead during a topology change, and on a coordinator of an
  // earlier release, so it must be at least as strict.
  uint64_t required_replica_mask = 0;
  // For a read of one partition: if not null, the result is from this view.
  ReadView* view = nullptr;
};

}  // namespace widecore::replication
