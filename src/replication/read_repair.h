#pragma once

#include <optional>
#include <vector>

#include "replication/read_round.h"

namespace widecore::replication {

// What a read must know from before its first round in order to repair.
struct ReadStart {
  ReadStart(const CoordinatorContext& context, const PartitionKey& key)
      : purge_epoch(context.get_purge_epoch(key)), fence_count(context.fence_count) {}

  uint64_t purge_epoch;
  uint64_t fence_count;
};

// Produces the result of a read whose replicas answered differently, and repairs them. The
// constructor's arguments must outlive it.
class MismatchResolver {
 public:
  MismatchResolver(CoordinatorContext& context, const ReplicaPlan& plan, const ReadCommand& command,
                   RequestOptions options, ReadStart start)
      : context_(context), plan_(plan), command_(command), options_(options), start_(start) {}

  // An empty answer of `first_round` stands for `local_result`.
  Task<Result<ReadResult>> resolve_answers(const ReadRound& first_round,
                                           const ReadResult& local_result);

 private:
  // By index in the plan. Replicas that were not read have none.
  using ReplicaResults = std::vector<std::optional<ReadResult>>;

  Result<ReplicaResults> decode_answers(const ReadRound& round,
                                        const ReadResult& local_result) const;
  Task<Result<>> repair_replicas(const ReadResult& reconciled, const ReplicaResults& results);
  // Fails with `timeout` at `wake_time`, while the writes continue.
  Task<Result<>> write_repair(const ReplicaPlan& plan, Bytes partition, MonotonicTime wake_time);

  CoordinatorContext& context_;
  const ReplicaPlan& plan_;
  const ReadCommand& command_;
  const RequestOptions options_;
  ReadStart start_;
};

}  // namespace widecore::replication
