#include "replication/replica/local_replica.h"

#include <absl/strings/escaping.h>

#include "model/partition_format.h"
#include "replication/replica/scan_merge.h"

namespace widecore::replication {
namespace {

// Tokens are spread evenly over cores, so each reads its share of `limit` and a margin. A core that
// stops early only shortens the page.
uint32_t get_core_limit(uint32_t limit, uint32_t min_limit) {
  const uint64_t share = uint64_t{limit} * 5 / 4 / get_core_count() + min_limit;
  return static_cast<uint32_t>(std::min<uint64_t>(limit, share));
}

Task<Result<ByteBuffer>> refuse_request() {
  co_return make_error(ErrorCode::overloaded, "too many reads are waiting for the replica's disk");
}

// A page ends with the partition that exceeds its byte limit.
Error describe_oversized_scan(Bytes response) {
  const Result<ScanResult> page = deserialize<ScanResult>(response);
  if (!page) return page.error();
  const ScannedPartition& partition = page->partitions.back();
  return make_error(ErrorCode::invalid_argument,
                    "the partition with token {} and key 0x{} has a row above the limit of {} "
                    "bytes; delete from that row, or exclude the token from the scan",
                    partition.token, absl::BytesToHexString(partition.key.substr(0, 64)),
                    rpc::kMaxPayloadSize)
      .error();
}

}  // namespace

LocalReplica::LocalReplica(rpc::RpcService& rpc, storage::Store& store, ReplicaDirectory& directory,
                           RequestGate& gate, DeliveryTracker& deliveries,
                           ReplicationMetrics& metrics)
    : store_(store),
      directory_(directory),
      gate_(gate),
      deliveries_(deliveries),
      metrics_(metrics) {
  rpc.register_raw_handler(kWriteVerb, std::bind_front(&LocalReplica::handle_write, this));
  rpc.register_raw_handler(kReadVerb, std::bind_front(&LocalReplica::handle_read, this));
  rpc.register_raw_handler(kCheckVerb, std::bind_front(&LocalReplica::handle_checks, this));
  rpc.register_raw_handler(kScanVerb, [this](const rpc::Responder& responder, Bytes payload) {
    metrics_.replica_scans.increment();
    if (const auto request = deserialize<ScanRequest>(payload)) {
      gate_.follow_sender(responder.get_source(), request->versions);
    }
    spawn(kScanVerb.scheduling_class, serve_request(responder, kScanVerb, ByteBuffer(payload)));
  });
}

Result<LogSequence> LocalReplica::submit_write(const ReplicatedWrite& write,
                                               storage::WriteListener* listener) {
  RETURN_IF_ERROR(purge_hooks_->admit_mutation(write.mutation.key, write.metadata.stamp));
  encoded_metadata_.clear();
  append_write_metadata(encoded_metadata_, write.metadata);
  ASSIGN_OR_RETURN(const LogSequence sequence,
                   store_.submit_write(write.mutation, encoded_metadata_, listener));
  if (write.metadata.stamp.source == MutationSource::read_repair) store_.expedite_sync();
  deliveries_.record_write(write.mutation.key, sequence);
  if (!write.metadata.is_own) deliveries_.get_pending_writes().add_received_write(write, sequence);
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
  }
  const Result<LogSequence> sequence = submit_write(*write, this);
  if (!sequence) return responder.send_error(sequence.error());
  write_responders_.push_back(responder);
}

void LocalReplica::on_write_durable(uint64_t /*tag*/, const storage::LogRecord& /*record*/) {
  write_responders_.front().send_response([](ByteBuffer&) {});
  write_responders_.pop_front();
}

void LocalReplica::handle_read(const rpc::Responder& responder, Bytes payload) {
  const Result<ReadRequest> request = parse_read_request(payload);
  if (!request) return responder.send_error(request.error());
  const PartitionKey& key = request->command.key;
  gate_.follow_sender(responder.get_source(), request->versions);
  // execute_read() fetches newer metadata before it refuses.
  if (!gate_.check_read(key.table_id, key.token, key.token, request->versions)) [[unlikely]] {
    return spawn(kReadVerb.scheduling_class,
                 serve_request(responder, kReadVerb, ByteBuffer(payload)));
  }
  if (request->mode == ReadMode::check &&
      is_nothing_pending(request->command.key, request->coordinator)) {
    metrics_.replica_checks.increment();
    return responder.send_response(
        [](ByteBuffer& output) { output.append(kNothingPendingResponse); });
  }
  // The coordinator then reads its own storage, and avoids this replica.
  if (request->mode == ReadMode::tracked_data && is_behind()) {
    return responder.send_error({ErrorCode::not_ready, "the replica is catching up"});
  }
  metrics_.replica_reads.increment();
  if (request->mode != ReadMode::after_sync && try_read_cached(request->command, cached_result_)) {
    responder.send_response(
        [&](ByteBuffer& output) { append_read_response(output, *request, cached_result_); });
  } else {
    spawn(kReadVerb.scheduling_class, serve_request(responder, kReadVerb, ByteBuffer(payload)));
  }
}

void LocalReplica::handle_checks(const rpc::Responder& responder, Bytes payload) {
  const Result<CheckMask> mask = check_keys(responder.get_source(), payload);
  if (!mask) return responder.send_error(mask.error());
  responder.send_response([&](ByteBuffer& output) { serialize_into(output, *mask); });
}

Result<CheckMask> LocalReplica::check_keys(const rpc::Endpoint& sender, Bytes payload) {
  ByteReader reader(payload);
  const auto [coordinator, versions] = read_check_header(reader);
  absl::InlinedVector<PartitionKey, kMaxCheckCount> keys;
  while (!reader.is_at_end() && keys.size() < kMaxCheckCount) {
    keys.push_back(read_checked_key(reader));
    deliveries_.prefetch_last_write(keys.back());
  }
  if (reader.has_failed() || !reader.is_at_end()) {
    return make_error(ErrorCode::protocol_error, "malformed check request");
  }
  gate_.follow_sender(sender, versions);
  CheckMask mask = 0;
  for (size_t index = 0; index < keys.size(); ++index) {
    const PartitionKey& key = keys[index];
    RETURN_IF_ERROR(validate_ownership(key.token));
    // An error makes the coordinator ask another replica.
    RETURN_IF_ERROR(check_readable(key.table_id, key.token, key.token, versions));
    mask |= CheckMask{deliveries_.is_delivered(coordinator, deliveries_.get_last_write(key))}
            << index;
  }
  metrics_.replica_checks.increment(std::popcount(mask));
  return mask;
}

// Runs in the same task slice as the end of the read, so `result` is the partition's current state.
void LocalReplica::append_read_response(ByteBuffer& output, const ReadRequest& request,
                                        const ReadResult& result) {
  const bool has_data =
      request.mode == ReadMode::tracked_data
          ? is_nothing_pending(request.command.key, request.coordinator)
          : !request.expected_digest || *request.expected_digest != compute_digest(result);
  if (has_data) serialize_into(output, result);
}

Task<> LocalReplica::serve_request(rpc::Responder responder, rpc::Verb verb, ByteBuffer request) {
  const Result<ByteBuffer> response = co_await execute_request(verb, std::move(request));
  if (!response) co_return responder.send_error(response.error());
  if (verb.id == kScanVerb.id && response->size() > rpc::kMaxPayloadSize) [[unlikely]] {
    co_return responder.send_error(describe_oversized_scan(*response));
  }
  responder.send_response([&](ByteBuffer& output) { output.append(*response); });
}

Task<Result<ByteBuffer>> LocalReplica::execute_request(rpc::Verb verb, ByteBuffer request) {
  Semaphore::Permit permit = uncached_request_slots_.try_acquire();
  if (!permit) return refuse_request();
  return verb.id == kReadVerb.id ? execute_read(std::move(request), std::move(permit))
                                 : execute_scan(std::move(request), std::move(permit));
}

Task<Result<ByteBuffer>> LocalReplica::execute_read(ByteBuffer payload,
                                                    Semaphore::Permit /*permit*/) {
  CO_ASSIGN_OR_RETURN(const ReadRequest request, parse_read_request(payload));
  ReadResult result;
  const PartitionKey& key = request.command.key;
  if (request.mode == ReadMode::after_sync)
    co_await store_.wait_until_durable(deliveries_.get_last_write(key));
  const auto check_key = [&] {
    return check_readable(key.table_id, key.token, key.token, request.versions);
  };
  if (gate_.is_behind(request.versions) && !check_key()) [[unlikely]]
    co_await gate_.wait_for_sender(request.versions);
  CO_RETURN_IF_ERROR(check_key());
  CO_RETURN_IF_ERROR(co_await store_.read_partition(request.command, result));
  CO_RETURN_IF_ERROR(check_key());
  ByteBuffer response;
  response.reserve(result.partition.size() + result.resume_position.size() + 32);
  append_read_response(response, request, result);
  co_return response;
}

Task<Result<ByteBuffer>> LocalReplica::execute_scan(ByteBuffer payload,
                                                    Semaphore::Permit /*permit*/) {
  CO_ASSIGN_OR_RETURN(const ScanRequest command, deserialize<ScanRequest>(payload));
  if (command.row_limit == 0 || command.slice.row_limit == 0) {
    co_return make_error(ErrorCode::protocol_error, "a scan request has row_limit=0");
  }
  if (replicas_by_core_.empty()) co_return make_error(ErrorCode::not_ready, "the node is starting");
  if (gate_.is_behind(command.versions)) co_await gate_.wait_for_sender(command.versions);
  const Semaphore::Permit scan_slot = co_await scan_slots_.acquire();

  ScanRequest core_command = command;
  core_command.row_limit = get_core_limit(command.row_limit, 16);
  core_command.byte_limit = get_core_limit(command.byte_limit, 16_KiB);
  std::vector<Result<ScanResult>> outcomes = co_await run_on_all_cores(
      [&] { return replicas_by_core_[get_core_id()]->scan_store(core_command); });
  std::vector<ScanResult> core_results;
  for (Result<ScanResult>& outcome : outcomes) {
    CO_ASSIGN_OR_RETURN(core_results.emplace_back(), std::move(outcome));
  }

  ScanPage page(command);
  ScanMerger merger(std::move(core_results));
  for (ScanMerger::Versions versions; !page.is_full() && merger.read_next(versions);) {
    page.append_partition(std::move(*versions.front()));
    co_await yield_if_needed();
  }
  co_return serialize(page.finish(merger.has_more()));
}

Task<Result<ScanResult>> LocalReplica::scan_store(const ScanRequest& request) {
  const auto check_range = [&] {
    return check_readable(request.table_id, request.first_token, request.last_token,
                          request.versions);
  };
  CO_RETURN_IF_ERROR(check_range());
  Result<ScanResult> result = co_await store_.scan_partitions(request);
  CO_RETURN_IF_ERROR(check_range());
  co_return result;
}

Result<> LocalReplica::check_readable(TableId table_id, Token first, Token last,
                                      const SenderVersions& versions) const {
  RETURN_IF_ERROR(gate_.check_read(table_id, first, last, versions));
  if (recovery_hooks_->can_serve_reads(table_id, first, last)) return {};
  return make_error(ErrorCode::not_ready, "the replica is recovering tokens {} to {}", first, last);
}

Result<ReadRequest> LocalReplica::parse_read_request(Bytes payload) const {
  ByteReader reader(payload);
  ReadRequest request = read_read_request(reader);
  RETURN_IF_ERROR(validate_command(reader, request.command));
  return request;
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
