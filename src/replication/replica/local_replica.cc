#include "replication/replica/local_replica.h"

#include "model/partition_format.h"
#include "replication/messages/owned_bytes.h"
#include "replication/replica/node_scan.h"

namespace widecore::replication {
namespace {

template <typename T>
Task<Result<T>> refuse_request() {
  co_return make_error(ErrorCode::overloaded, "too many reads are waiting for the replica's disk");
}

std::unexpected<Error> describe_expired_scan() {
  return make_error(ErrorCode::timeout, "the scan has expired in the replica's queue");
}

storage::WriteKind select_write_kind(const ReplicatedWrite& write, const RecoveryHooks& recovery) {
  if (const MutationStamp& stamp = write.metadata.stamp; !stamp.is_replayed) [[likely]] {
    return stamp.is_essential ? storage::WriteKind::essential : storage::WriteKind::ordinary;
  }
  // The verification of a disk ends only when it has stored the replays of its witnesses.
  const PartitionKey& key = write.mutation.key;
  return recovery.should_retain_backlog() &&
                 !recovery.can_serve_reads(key.table_id, key.token, key.token)
             ? storage::WriteKind::awaited_replay
             : storage::WriteKind::ordinary;
}

}  // namespace

LocalReplica::LocalReplica(rpc::RpcService& rpc, storage::Store& store, ReplicaDirectory& directory,
                           RequestGate& gate, DeliveryTracker& deliveries, MissQueue& miss_queue,
                           LocalScore& score, ReplicationMetrics& metrics)
    : store_(store),
      directory_(directory),
      gate_(gate),
      deliveries_(deliveries),
      miss_queue_(miss_queue),
      score_(score),
      metrics_(metrics) {
  rpc.register_raw_handler(kWriteVerb, std::bind_front(&LocalReplica::handle_write, this));
  rpc.register_message_handler<CloseSnapshot>(
      [this](const rpc::Endpoint& /*source*/, CloseSnapshot message) {
        close_snapshot(message.id);
      });
}

Result<LogSequence> LocalReplica::submit_write(const ReplicatedWrite& write,
                                               storage::WriteListener* listener) {
  RETURN_IF_ERROR(purge_hooks_->admit_mutation(write.mutation.key, write.metadata.stamp));
  if (purge_hooks_->may_lack_floors() && recovery_hooks_->should_retain_backlog()) [[unlikely]] {
    RETURN_IF_ERROR(purge_hooks_->check_write_age(write.mutation.key, write.mutation.partition,
                                                  write.metadata.stamp));
  }
  encoded_metadata_.clear();
  if (const WallSeconds max_time = purge_hooks_->get_max_creation_time();
      write.metadata.stamp.creation_time <= max_time) [[likely]] {
    append_write_metadata(encoded_metadata_, write.metadata);
  } else {
    WriteMetadata metadata = write.metadata;
    metadata.stamp.creation_time = max_time;
    append_write_metadata(encoded_metadata_, metadata);
  }
  const OriginId origin_id =
      write.metadata.is_own ? deliveries_.get_next_origin_id() : write.origin_id;
  append_origin_id(encoded_metadata_, origin_id);
  const storage::WriteKind kind = select_write_kind(write, *recovery_hooks_);
  ASSIGN_OR_RETURN(
      const LogSequence sequence,
      store_.submit_write(write.mutation, encoded_metadata_, listener, /*tag=*/0, kind));
  if (write.metadata.stamp.source == MutationSource::read_repair) store_.expedite_sync();
  deliveries_.record_write(write.mutation.key, sequence);
  deliveries_.get_stored_writes().add_write(write, origin_id);
  if (!write.metadata.is_own) deliveries_.get_pending_writes().add_received_write(write, sequence);
  score_.check_disk();
  return sequence;
}

Task<Result<>> LocalReplica::submit_background_write(const ReplicatedWrite& write) {
  co_await store_.wait_for_queue_space();
  CO_RETURN_IF_ERROR(submit_write(write, nullptr));
  co_return {};
}

void LocalReplica::handle_write(const rpc::Responder& responder, Bytes payload) {
  metrics_.replica_writes.increment();
  ByteReader reader(payload);
  const Result<ReplicatedWrite> write = parse_write(reader);
  if (!write) return responder.send_error(write.error());
  // Repair copies stored rows, which are valid under any later metadata.
  if (write->metadata.stamp.source != MutationSource::repair) [[likely]] {
    const SenderVersions versions = read_sender_versions(reader);
    gate_.follow_sender(responder.get_source(), versions);
    const Result<> admission = gate_.check_write(write->mutation.key.table_id, versions);
    if (!admission) return responder.send_error(admission.error());
    if (const PartitionKey& key = write->mutation.key;
        !recovery_hooks_->can_join_write_quorums(key.table_id, key.token)) [[unlikely]] {
      return responder.send_error({ErrorCode::not_ready, "the replica's disk may be an old copy"});
    }
  }
  const Result<LogSequence> sequence = submit_write(*write, this);
  if (!sequence) return responder.send_error(sequence.error());
  write_responders_.push_back(responder);
}

void LocalReplica::on_write_durable(uint64_t /*tag*/, const storage::LogRecord& /*record*/) {
  write_responders_.front().send_response(
      [load = lookup_load_.get_local_load()](ByteBuffer& output) {
        if (load != LookupLoad::none) serialize_into(output, load);
      });
  write_responders_.pop_front();
}

Task<Result<ReadResult>> LocalReplica::read_partition(const ReadRequest& request,
                                                      MissQueue::Origin origin) {
  score_.check_disk();
  Semaphore::Permit permit =
      (request.mode == ReadMode::after_sync ? after_sync_read_slots_ : uncached_request_slots_)
          .try_acquire();
  if (!permit) return refuse_request<ReadResult>();
  ReadRequest copy = request;
  ByteBuffer bytes =
      move_to_buffer(std::array{&copy.command.key.bytes, &copy.command.slice.ranges});
  return execute_read(copy, origin, std::move(bytes), std::move(permit));
}

Task<Result<ScanResult>> LocalReplica::scan_partitions(const ScanRequest& request) {
  Semaphore::Permit permit = unfinished_scan_slots_.try_acquire();
  if (!permit) return refuse_request<ScanResult>();
  ScanRequest copy = request;
  ByteBuffer bytes = move_to_buffer(std::array{&copy.after_key, &copy.slice.ranges});
  return execute_scan(copy, get_monotonic_time() + request.timeout_ms * 1ms, std::move(bytes),
                      std::move(permit));
}

Task<Result<ReadResult>> LocalReplica::execute_read(ReadRequest request, MissQueue::Origin origin,
                                                    ByteBuffer /*request_bytes*/,
                                                    Semaphore::Permit /*permit*/) {
  ReadResult result;
  const PartitionKey& key = request.command.key;
  if (request.mode == ReadMode::after_sync) [[unlikely]] {
    const LogSequence sequence = deliveries_.get_last_write(key);
    co_await store_.wait_until_durable(sequence,
                                       get_monotonic_time() + request.sync_timeout_ms * 1ms);
    if (!is_synced(sequence)) {
      co_return make_error(ErrorCode::timeout,
                           "the replica has not synced the partition's writes within {} ms",
                           request.sync_timeout_ms);
    }
  }
  const auto check_key = [&] {
    return check_readable(key.table_id, key.token, key.token, request.versions);
  };
  if (gate_.is_behind(request.versions) && !check_key()) [[unlikely]]
    co_await gate_.wait_for_sender(request.versions);
  MissQueue::Slot slot;
  // The other reads continue one that has begun, or have a disk budget of their own.
  if (request.mode != ReadMode::after_sync && request.snapshot.id == 0 &&
      !is_background(get_scheduling_class())) [[likely]] {
    slot = miss_queue_.try_acquire_slot();
    if (!slot) [[unlikely]] {
      slot = co_await miss_queue_.wait_for_slot(origin);
      if (!slot) co_return co_await refuse_request<ReadResult>();
    }
  }
  CO_RETURN_IF_ERROR(check_key());
  if (request.snapshot.id == 0) [[likely]] {
    CO_RETURN_IF_ERROR(co_await store_.read_partition(request.command, result));
  } else {
    CO_ASSIGN_OR_RETURN(const auto snapshot,
                        co_await snapshots_.acquire_snapshot(key, request.snapshot));
    CO_RETURN_IF_ERROR(co_await snapshot->read_slice(request.command, result));
  }
  CO_RETURN_IF_ERROR(check_key());
  limit_result_size(result, request.command.now);
  co_return result;
}

Task<Result<ScanResult>> LocalReplica::execute_scan(ScanRequest request, MonotonicTime deadline,
                                                    ByteBuffer /*request_bytes*/,
                                                    Semaphore::Permit /*permit*/) {
  if (request.row_limit == 0 || request.slice.row_limit == 0) {
    co_return make_error(ErrorCode::protocol_error, "a scan request has row_limit=0");
  }
  if (replicas_by_core_.empty()) co_return make_error(ErrorCode::not_ready, "the node is starting");
  if (gate_.is_behind(request.versions)) co_await gate_.wait_for_sender(request.versions);
  const Semaphore::Permit scan_slot = co_await scan_slots_.acquire(1, deadline);
  if (!scan_slot) co_return describe_expired_scan();

  co_return co_await scan_node(store_, request, [&](const ScanCommand& step) {
    return replicas_by_core_[get_core_id()]->scan_store({step, request.versions}, deadline);
  });
}

Task<Result<ScanResult>> LocalReplica::scan_store(ScanRequest request, MonotonicTime deadline) {
  if (get_monotonic_time() >= deadline) co_return describe_expired_scan();
  const auto check_range = [&] {
    return check_readable(request.table_id, request.first_token, request.last_token,
                          request.versions);
  };
  CO_RETURN_IF_ERROR(check_range());
  Result<ScanResult> result = co_await store_.scan_partitions(request);
  CO_RETURN_IF_ERROR(check_range());
  // A page ends with the partition that exceeds its byte limit.
  if (result && !result->partitions.empty()) {
    limit_result_size(result->partitions.back().result, request.now);
  }
  co_return result;
}

Result<> LocalReplica::check_readable(TableId table_id, Token first, Token last,
                                      const SenderVersions& versions) const {
  RETURN_IF_ERROR(gate_.check_read(table_id, first, last, versions));
  if (recovery_hooks_->can_serve_reads(table_id, first, last)) return {};
  return make_error(ErrorCode::not_ready, "the replica is recovering tokens {} to {}", first, last);
}

Result<ReplicatedWrite> LocalReplica::parse_write(ByteReader& reader) const {
  ReplicatedWrite write = read_replicated_write(reader);
  write.metadata.is_own = false;
  RETURN_IF_ERROR(validate_mutation(reader, write.mutation));
  // A gaining replica may have copied the range before a write of the old placement arrives. The
  // sender's watermarks say nothing about that replica, so this core delivers the write itself.
  for (const NodeId node : directory_.list_gaining_replicas(write.mutation.key)) {
    if (std::ranges::count(write.metadata.peers, node) != 0) continue;
    write.metadata.peers.push_back(node);
    ++write.added_peer_count;
  }
  return write;
}

Result<> LocalReplica::validate_command(const ByteReader& reader,
                                        const ReadCommand& command) const {
  if (reader.has_failed() || command.slice.row_limit == 0) {
    return make_error(ErrorCode::protocol_error, "malformed read request");
  }
  return validate_ownership(command.key.token);
}

Result<> LocalReplica::validate_mutation(const ByteReader& reader, const Mutation& mutation) const {
  if (reader.has_failed()) return make_error(ErrorCode::protocol_error, "malformed write request");
  RETURN_IF_ERROR(validate_ownership(mutation.key.token));
  return validate_partition(mutation.partition);
}

Result<> LocalReplica::validate_ownership(Token token) const {
  if (store_.owns_token(token)) return {};
  return make_error(ErrorCode::not_ready, "core {} of {} does not own token {}", get_core_id(),
                    get_core_count(), token);
}

}  // namespace widecore::replication
