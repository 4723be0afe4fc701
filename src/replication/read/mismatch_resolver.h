#pragma once

#include <optional>
#include <vector>

#include "model/features.h"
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
  // The results of one round, and their merge under the command's own limits.
  struct Attempt {
    ReplicaResults results;
    ReadResult reconciled;
    bool is_whole_partition = false;  // `reconciled` can be written as it is.
    Semaphore::Permit memory;  // Held if `results` have a greater byte limit than the command.
  };
  // What the consistency level's number of replicas must store before a result is returned.
  struct Requirement {
    ByteBuffer partition;
    const ReplicaResults& results;
    Differences differences;

    bool is_met() const { return std::ranges::all_of(differences, &ByteBuffer::empty); }
  };
  using RepairPointer = std::shared_ptr<ReadRepairQueue::Repair>;

  bool is_enabled(Feature feature) const;
  // Reconciles `results`, and reads again with wider limits until the result reaches a limit of the
  // command, or a replica's result reaches the byte limit. Without views, that limit widens too.
  Task<Result<Attempt>> complete_short_read(ReplicaResults results);
  ReplicaResults copy_results(const PartitionRound& round) const;
  // Reads the read's view if it has one, and otherwise the current state.
  Task<Result<ReplicaResults>> repeat_read(const ReadCommand& command);
  // Reads the current state. `plan` has the replicas of `plan_`.
  Task<Result<ReplicaResults>> read_replicas(const ReplicaPlan& plan, ReadRequest request,
                                             RequestKind kind);
  // Returns a result that the level's number of replicas store or supersede. It tries up to
  // `remaining_read_count` sets of replicas, which omit some of those from `first_index` on.
  Task<std::optional<ReadResult>> read_agreeing_replicas(const ReplicaPlan& whole_plan,
                                                         size_t first_index,
                                                         int& remaining_read_count);
  // Returns whether a quorum of `whole_plan` meets `requirement` without the replicas that lack it.
  Task<bool> check_result_is_superseded(const ReplicaPlan& whole_plan,
                                        const Requirement& requirement);
  // Replaces the result of `attempt`, or returns `refusal`, or conflict if the read must be
  // repeated with an essential repair.
  Task<Result<>> handle_refused_repair(Attempt& attempt, Error refusal);

  // Omits what may be purged.
  Task<Requirement> make_requirement(Bytes partition, const ReplicaResults& results) const;
  // Reads the required rows again, after a sync. Returns whether a quorum of `plan` has them.
  Task<Result<bool>> check_result_is_stored(const ReplicaPlan& plan,
                                            const Requirement& requirement);
  // The same without the replica that lacks the most. Returns false if too few others answer.
  Task<bool> check_other_replicas(const Requirement& requirement);

  // It owns its arguments, because it outlives the read.
  static Task<> repair_in_background(ReadRepairer& repairer, ReplicaPlan plan,
                                     ByteBuffer encoded_command, RequestOptions options,
                                     ReadStart start, Attempt attempt, Semaphore::Permit permit);
  // Completes when a quorum stores the result. Without a view, it may substitute a newer result.
  // Errors: those of a read. conflict: a replica of `attempt` has left, so the read must be
  // repeated.
  Task<Result<>> repair_result(Attempt& attempt);
  // Requires that no repair of the partition exists. Returns null if it has repaired the result,
  // and otherwise the copy that it has started.
  Task<Result<RepairPointer>> start_repair(Attempt& attempt, const Requirement& requirement);
  // Returns true as soon as a quorum meets `requirement`, and false when `repair` has ended.
  Task<Result<bool>> wait_for_repair(ReadRepairQueue::Repair& repair,
                                     const Requirement& requirement);
  // Returns false if the partition is too large.
  Task<Result<bool>> repair_whole_partition(ReadResult& reconciled);
  // Gives the replicas the merge of those `results` that are whole partitions, and returns it.
  Task<Result<ByteBuffer>> repair_complete_versions(const ReplicaResults& results);
  Task<Result<>> repair_replicas(const Requirement& requirement);
  Task<Result<>> write_repair(const ReplicaPlan& plan, Bytes partition);

  ReadRepairer& repairer_;
  const ReplicaPlan& plan_;
  const ReadCommand& command_;
  const RequestOptions options_;
  ReadStart start_;
  // Set once replicas have refused a repair, and no others could replace them.
  bool is_repair_essential_ = false;
};

}  // namespace widecore::replication
