#include "replication/read/read_coordinator.h"

namespace widecore::replication {
namespace {

// Holds a typical result without growing.
constexpr size_t kInitialResultCapacity = 4_KiB;
// See read_during_handover(), which leaves most of a read's timeout to its second attempt.
constexpr int kStayingReadTimeoutDivisor = 8;

}  // namespace

Task<Result<ReadResult>> ReadCoordinator::execute_read(const ReplicaMap& replica_map,
                                                       const ReadCommand& command,
                                                       RequestOptions options) {
  if (is_being_handed_over(replica_map, command.key.token)) [[unlikely]] {
    return read_during_handover(replica_map, command, options);
  }
  return read_from_replicas(replica_map, command, options, Operation::read);
}

Task<Result<ReadResult>> ReadCoordinator::read_from_replicas(const ReplicaMap& replica_map,
                                                             const ReadCommand& command,
                                                             RequestOptions options,
                                                             Operation operation) {
  PartitionRead read{replica_map, command, options};
  CO_RETURN_IF_ERROR(planner_.plan_read(read, operation));
  read.local_result.partition.reserve(kInitialResultCapacity);
  auto outcome = ReadBatcher::Outcome::unconfirmed;
  if (batcher_.should_batch(read)) outcome = co_await ReadBatcher::Awaiter(batcher_, read);
  if (outcome == ReadBatcher::Outcome::confirmed) co_return std::move(read.local_result);
  co_return co_await single_reader_.execute_read(read, outcome != ReadBatcher::Outcome::uncached);
}

// A joint quorum reads the storage of three of four replicas, of which two have not cached the key.
// The two that stay need only a tracked read, but have no spare replica.
Task<Result<ReadResult>> ReadCoordinator::read_during_handover(const ReplicaMap& replica_map,
                                                               const ReadCommand& command,
                                                               RequestOptions options) {
  const Token token = command.key.token;
  if (planner_.do_staying_replicas_suffice(replica_map, token, options.consistency)) {
    RequestOptions attempt = options;
    attempt.deadline =
        get_cached_time() + (options.deadline - get_cached_time()) / kStayingReadTimeoutDivisor;
    const NodeId local_node = cluster_.get_metadata()->get_local_node_id();
    Result<ReadResult> result =
        co_await (is_in_both_placements(replica_map, token, local_node)
                      ? read_from_replicas(replica_map, command, attempt, Operation::staying_read)
                      : forwarder_.forward_read(replica_map, command, attempt));
    if (result || result.error().code == ErrorCode::rate_limited) co_return result;
  }
  co_return co_await read_from_replicas(replica_map, command, options, Operation::read);
}

}  // namespace widecore::replication
