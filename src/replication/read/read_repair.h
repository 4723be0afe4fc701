#pragma once

#include <optional>
#include <vector>

#include "replication/read/read_round.h"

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
  // What each of those results lacks, as an encoded partition, or no bytes.
  using Differences = std::vector<ByteBuffer>;
  // The results of one round, which read `slice`, and their merge under the command's own limits.
  struct Attempt {
    Slice slice;
    ReplicaResults results;
    ReadResult reconciled;
  };

  // Reconciles `results`, and reads again with wider limits until the result reaches a limit of the
  // command, or a replica's result reaches the byte limit.
  Task<Result<Attempt>> complete_short_read(ReplicaResults results);
  Result<ReplicaResults> decode_answers(const ReadRound& round,
                                        const ReadResult& local_result) const;
  Task<Result<ReplicaResults>> read_replicas(ReadRequest request, RoundSettings settings);
  // It owns its arguments, because it outlives the read.
  static Task<> repair_in_background(CoordinatorContext& context, ReplicaPlan plan,
                                     ByteBuffer encoded_command, RequestOptions options,
                                     ReadStart start, Attempt attempt, Semaphore::Permit permit);
  // `results` answer `slice`. It may replace `reconciled` with a newer result.
  Task<Result<>> repair_result(ReadResult& reconciled, const ReplicaResults& results, Slice slice);
  // Reads `slice` again, after a sync. Returns whether the level's number of replicas have
  // `required`.
  Task<Result<bool>> check_result_is_stored(Slice slice, Bytes required,
                                            const ReplicaResults& results,
                                            const Differences& differences);
  // The same without the replica that lacks the most. Returns false if too few others answer.
  Task<bool> check_other_replicas(Slice slice, Bytes required, const ReplicaResults& results,
                                  const Differences& differences);
  // Returns false if the partition is too large.
  Task<Result<bool>> repair_whole_partition(ReadResult& reconciled);
  // Without what may be purged.
  ByteBuffer get_required_data(Bytes partition) const;
  static Task<Differences> compute_differences(Bytes required, const ReplicaResults& results);
  Task<Result<>> repair_replicas(Bytes required, const ReplicaResults& results,
                                 const Differences& differences);
  Task<Result<>> write_repair_in_parts(const ReplicaPlan& plan, Bytes partition);
  Task<Result<>> write_repair(const ReplicaPlan& plan, std::span<const Bytes> parts);

  CoordinatorContext& context_;
  const ReplicaPlan& plan_;
  const ReadCommand& command_;
  const RequestOptions options_;
  ReadStart start_;
};

}  // namespace widecore::replication
