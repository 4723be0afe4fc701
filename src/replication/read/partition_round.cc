#include "replication/read/partition_round.h"

#include "replication/read/reconciliation.h"

namespace widecore::replication {

PartitionRound::PartitionRound(ReadRoundFactory& rounds, LocalReplica& local_replica,
                               const ReplicaPlan& plan, const RoundSettings& settings,
                               const ReadRequest& request, ReadResult& local_result)
    : local_replica_(local_replica),
      plan_(plan),
      request_(request),
      local_result_(local_result),
      round_(rounds.create_round(plan, settings, *this)) {
  request_.versions = plan.versions;
}

void PartitionRound::add_cached_answer() {
  round_.add_known_answer(0);
  if (!round_.is_complete()) set_expected_result(local_result_);
}

void PartitionRound::set_expected_result(ReadResult& result) {
  expected_result_ = &result;
  request_.expected_digest = compute_digest(result);
}

void PartitionRound::use_snapshots(SnapshotIds& ids, bool are_new, MonotonicTime deadline) {
  snapshot_ids_ = &ids;
  const Duration timeout =
      std::clamp(deadline - get_cached_time(), Duration::zero(), kMaxSnapshotTimeout);
  request_.snapshot = {.timeout_ms = static_cast<uint32_t>(timeout / 1ms + 1), .is_new = are_new};
}

// A repeated request gets another id, so that a late original cannot replace its snapshot.
SnapshotId PartitionRound::assign_snapshot_id(NodeId node) {
  SnapshotId& id = (*snapshot_ids_)[node];
  if (request_.snapshot.is_new) id = get_random()() | 1;
  return id;
}

void PartitionRound::append_request(ByteBuffer& output, const PlannedReplica& receiver) {
  ReadRequest request = request_;
  if (rule_ != nullptr && rule_->is_delivered(view_, receiver.node)) request.mode = ReadMode::check;
  if (snapshot_ids_ != nullptr) request.snapshot.id = assign_snapshot_id(receiver.node);
  append_read_request(output, request);
}

void PartitionRound::call_local_replica(ReadRound::LocalCall call) {
  if (snapshot_ids_ != nullptr) request_.snapshot.id = assign_snapshot_id(plan_.replicas[0].node);
  call.start_task(local_replica_.read_partition(request_), local_result_);
}

bool PartitionRound::try_retain_answer(size_t response_bytes) {
  retained_response_bytes_ += response_bytes;
  return reservation_ == nullptr ||
         reservation_->try_reserve(local_result_.partition.size() + retained_response_bytes_);
}

size_t PartitionRound::get_result_bytes() const {
  size_t bytes = local_result_.partition.size();
  for (const ReadResult& result : remote_results_) bytes += result.partition.size();
  return bytes;
}

Result<> PartitionRound::decode_answers() {
  results_.resize(plan_.replicas.size());
  for (size_t index = 0; index < results_.size(); ++index) {
    const ByteBuffer* answer = round_.find_answer(index);
    if (answer == nullptr) continue;
    const PlannedReplica& target = plan_.replicas[index];
    if (target.replica->is_local()) {
      results_[index] = &local_result_;
    } else if (answer->empty() && request_.expected_digest) {
      results_[index] = expected_result_;
    } else if (rule_ != nullptr && answer->view() == kNothingPendingResponse) {
      checkers_.push_back(target.node);
    } else if (!answer->empty() || request_.mode != ReadMode::tracked_data) {
      remote_results_.reserve(results_.size());
      results_[index] = &remote_results_.emplace_back();
      ASSIGN_OR_RETURN(*results_[index], deserialize<ReadResult>(*answer));
    }
  }
  return {};
}

ReadResult* PartitionRound::find_common_result() const {
  ReadResult* common = nullptr;
  for (ReadResult* result : results_) {
    if (result == nullptr || result == common) continue;
    if (common != nullptr && !are_results_equal(*common, *result)) return nullptr;
    if (common == nullptr) common = result;
  }
  return common;
}

}  // namespace widecore::replication
