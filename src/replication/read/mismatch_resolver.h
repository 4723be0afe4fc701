#pragma once

#include <optional>
#include <vector>

#include "replication/read/read_repair.h"

namespace widecore::replication {

// The work of a ReadRepairer for one read. The constructor's arguments must outlive it.
class MismatchResolver {
 public:
  using ReadStart = ReadRepairer::ReadStart;

  MismatchResolver(ReadRepairer& repairer, const ReplicaPlan& plan, const ReadCommand& command,
                   RequestOptions options, ReadStart start)
      : repairer_(repairer), plan_(plan), command_(command), options_(options), start_(start) {}

  Task<Result<ReadResult>> resolve_answers(const PartitionRound& first_round);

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
  ReplicaResults copy_results(const PartitionRound& round) const;
  Task<Result<ReplicaResults>> read_replicas(ReadRequest request, RequestKind kind);
  // It owns its arguments, because it outlives the read.
  static Task<> repair_in_background(ReadRepairer& repairer, ReplicaPlan plan,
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
  // Returns the plan in which one more replica does not count, if it is still available.
  std::optional<ReplicaPlan> exclude_replica(size_t excluded_index) const;
  // Returns a result on which the level's number of replicas agree. It tries up to
  // `remaining_read_count` sets of replicas, which omit some of those from `first_index` on.
  Task<std::optional<ReadResult>> read_agreeing_replicas(size_t first_index,
                                                         int& remaining_read_count);
  // Returns false if the partition is too large.
  Task<Result<bool>> repair_whole_partition(ReadResult& reconciled);
  // Replaces `results`, of which some have reached the byte limit of `command`, with complete
  // versions. Returns an empty permit if one exceeds kMaxAtomicVersionBytes, or their merge exceeds
  // that byte limit. The permit covers their memory.
  Task<Result<Semaphore::Permit>> read_large_versions(const ReadCommand& command,
                                                      ReplicaResults& results);
  // Gives the replicas the merge of those `results` that are whole partitions, and returns it.
  Task<Result<ByteBuffer>> repair_complete_versions(const ReplicaResults& results);
  // Without what may be purged.
  ByteBuffer get_required_data(Bytes partition) const;
  static Task<Differences> compute_differences(Bytes required, const ReplicaResults& results);
  Task<Result<>> repair_replicas(Bytes required, const ReplicaResults& results,
                                 const Differences& differences);
  Task<Result<>> write_repair_in_parts(const ReplicaPlan& plan, Bytes partition);
  Task<Result<>> write_repair(const ReplicaPlan& plan, std::span<const Bytes> parts);

  ReadRepairer& repairer_;
  const ReplicaPlan& plan_;
  const ReadCommand& command_;
  const RequestOptions options_;
  ReadStart start_;
};

}  // namespace widecore::replication
