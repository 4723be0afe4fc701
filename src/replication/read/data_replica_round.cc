#include "replication/read/data_replica_round.h"

namespace widecore::replication {

ReplicaPlan make_single_replica_plan(const ReplicaPlan& plan, const PlannedReplica& target) {
  ReplicaPlan single{.replicas = {target}, .versions = plan.versions};
  single.quorum.add_group(1);
  single.quorum.add_member(0, /*is_live=*/true);
  return single;
}

DataReplicaRound::DataReplicaRound(ReadRoundFactory& rounds, const ReplicaPlan& plan, size_t index,
                                   const ReadCommand& command, const RequestOptions& options)
    : selector_(rounds.get_selector()),
      command_(command),
      coordinator_(plan.replicas[0].node),
      plan_(make_single_replica_plan(plan, plan.replicas[index])),
      round_(
          rounds.create_round(plan_,
                              {.verb = kReadVerb,
                               .deadline = options.deadline,
                               .data_replica_timeout = ReplicaSelector::get_data_replica_timeout(),
                               .trace = options.trace},
                              *this)) {}

void DataReplicaRound::append_request(ByteBuffer& output, const PlannedReplica& /*receiver*/) {
  append_read_request(output, {.command = command_,
                               .mode = ReadMode::tracked_data,
                               .coordinator = coordinator_,
                               .versions = plan_.versions});
}

Result<std::optional<ReadResult>> DataReplicaRound::decode_result() const {
  if (round_.is_data_replica_overloaded()) [[unlikely]]
    return round_.report_failure();
  if (!round_.is_complete() || round_.has_unverified_answer() || round_.get_first_answer().empty())
      [[unlikely]]
    return std::nullopt;
  Result<ReadResult> result = deserialize<ReadResult>(round_.get_first_answer());
  if (!result) [[unlikely]]
    return std::nullopt;
  selector_.record_remote_result(command_.key.table_id, result->partition.size());
  return std::move(*result);
}

}  // namespace widecore::replication
