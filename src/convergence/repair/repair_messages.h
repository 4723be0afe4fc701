#pragma once

#include <variant>

#include "convergence/repair/fragment_set.h"
#include "replication/messages/repair_hooks.h"
#include "replication/messages/replica_hooks.h"
#include "rpc/verb.h"

// The messages of repair. See docs/internals/repair.md.
namespace widecore::convergence {

constexpr rpc::Verb make_repair_verb(uint8_t id) {
  return {id, rpc::Lane::bulk, SchedulingClass::catch_up};
}

// What the peer reads and how it hashes.
struct ChunkSelection {
  ChunkBounds bounds;
  uint32_t byte_limit = 0;
  uint64_t seed = 0;
  // Otherwise only a replica that has all of its data may answer.
  bool accepts_incomplete_data = false;
  double backlog = kAwaitedWorkBacklog;  // See RepairScope.
  // If set, the peer reads this snapshot, within whose partition `bounds` must lie.
  std::optional<uint64_t> snapshot_id;
  WIDECORE_FIELDS(bounds, byte_limit, seed, accepts_incomplete_data, backlog, snapshot_id)
};

// If the sums are equal and nothing was cut, it has neither sums nor data.
struct CompareResponse {
  // The peer's sums, if its total differs.
  std::vector<uint64_t> bucket_sums;
  // All of the peer's data up to `cut`, instead of sums, if it is cut or was requested.
  std::optional<ChunkData> data;
  std::optional<DataBoundary> cut;
  PartitionSet large_partitions;  // With `data`. See DataChunk.
  // False from release 0.3.0, which also lists no large partitions.
  bool supports_partition_copies = false;
  WIDECORE_FIELDS(bucket_sums, data, cut, large_partitions, supports_partition_copies)
};

struct CompareRequest {
  static constexpr rpc::Verb kVerb = make_repair_verb(80);
  using Response = CompareResponse;

  ChunkSelection selection;
  // Of the initiator's fragments. If absent, the peer sends its data.
  std::optional<uint64_t> hash_sum;
  // If set, a peer whose chunk is cut returns only `cut`. Release 0.4.0 ignores it.
  bool omits_data = false;
  WIDECORE_FIELDS(selection, hash_sum, omits_data)
};

struct FetchResponse {
  // The peer's fragments that lie in buckets whose sums differ, and are not in `hashes`.
  ChunkData data;
  // Those of `hashes` that the peer does not have, in the same order.
  std::vector<FragmentHash> missing_hashes;
  PartitionSet large_partitions;  // See DataChunk.
  WIDECORE_FIELDS(data, missing_hashes, large_partitions)
};

// It repeats the initiator's sums, because a write since the comparison may have moved a fragment's
// successor into a bucket that was equal then.
struct FetchRequest {
  static constexpr rpc::Verb kVerb = make_repair_verb(81);
  using Response = FetchResponse;

  ChunkSelection selection;
  std::vector<uint64_t> bucket_sums;
  // The initiator's fragments in the buckets that differed, ascending.
  std::vector<FragmentHash> hashes;
  WIDECORE_FIELDS(selection, bucket_sums, hashes)
};

// Answered when the data is synced.
struct PushRequest {
  static constexpr rpc::Verb kVerb = make_repair_verb(82);
  using Response = std::monostate;

  TableId table_id;
  replication::MutationStamp stamp;
  ChunkData data;
  WIDECORE_FIELDS(table_id, stamp, data)
};

// Asks core 0 of a replica to run synchronize_replicas() on all of its cores.
struct DelegateRequest {
  static constexpr rpc::Verb kVerb = make_repair_verb(83);
  using Response = RepairSummary;

  RepairMode mode = RepairMode::repair;
  RepairScope scope;
  WIDECORE_FIELDS(mode, scope)
};

// Fixes the present state of a partition for the requests with ChunkSelection::snapshot_id.
struct OpenSnapshotRequest {
  static constexpr rpc::Verb kVerb = make_repair_verb(170);
  using Response = std::monostate;

  uint64_t snapshot_id = 0;
  replication::OwnedPartitionKey key;
  bool accepts_incomplete_data = false;  // See ChunkSelection.
  WIDECORE_FIELDS(snapshot_id, key, accepts_incomplete_data)
};

struct CloseSnapshotRequest {
  static constexpr rpc::Verb kVerb = make_repair_verb(171);
  using Response = std::monostate;

  uint64_t snapshot_id = 0;
  NodeId destination = 0;  // The sender.
  bool has_installed_data = false;
  WIDECORE_FIELDS(snapshot_id, destination, has_installed_data)
};

// Asks the core that owns `key` to copy it from `source`. The response is the size of the compared
// data. It is empty while the copy continues, and the sender then repeats the request.
struct PullPartitionRequest {
  static constexpr rpc::Verb kVerb = make_repair_verb(172);
  using Response = std::optional<uint64_t>;

  replication::OwnedPartitionKey key;
  NodeId source = 0;
  // It is not sent, because only a replica's own recovery may use a pull mode.
  RepairMode mode = RepairMode::repair;
  double backlog = kAwaitedWorkBacklog;  // See RepairScope.
  uint64_t pull_id = 0;                  // Equal in all repetitions.
  WIDECORE_FIELDS(key, source, backlog, pull_id)
};

// One part of a partition for the PartitionReceiver of the core that owns `key`.
struct UploadPartRequest {
  static constexpr rpc::Verb kVerb = make_repair_verb(180);
  using Response = std::monostate;

  uint64_t upload_id = 0;
  uint64_t part_index = 0;
  replication::OwnedPartitionKey key;
  // The arguments of StagedPartition::add_part().
  ByteBuffer part;
  std::string start;
  bool is_last = false;  // The response then follows the installation.
  WIDECORE_FIELDS(upload_id, part_index, key, part, start, is_last)
};

}  // namespace widecore::convergence
