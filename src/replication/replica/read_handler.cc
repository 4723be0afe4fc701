#include "replication/replica/read_handler.h"

#include <absl/strings/escaping.h>

namespace widecore::replication {
namespace {

// For a cluster that cannot use placeholders yet. A page ends with the partition that exceeds its
// byte limit.
Error describe_oversized_scan(const ScanResult& page) {
  const ScannedPartition& partition = page.partitions.back();
  return make_error(ErrorCode::invalid_argument,
                    "the partition with token {} and key 0x{} has a row above the limit of {} "
                    "bytes; delete from that row, or exclude the token from the scan",
                    partition.token, absl::BytesToHexString(partition.key.substr(0, 64)),
                    rpc::kMaxPayloadSize)
      .error();
}

Task<> respond_to_scan(rpc::Responder responder, Task<Result<ScanResult>> scan) {
  const Result<ScanResult> page = co_await scan;
  if (!page) co_return responder.send_error(page.error());
  const ByteBuffer response = serialize(*page);
  if (response.size() > rpc::kMaxPayloadSize) [[unlikely]] {
    co_return responder.send_error(describe_oversized_scan(*page));
  }
  if (responder.refuse_if_congested(response.size())) co_return;
  responder.send_response([&](ByteBuffer& output) { output.append(response); });
}

}  // namespace

ReadHandler::ReadHandler(rpc::RpcService& rpc, LocalReplica& local_replica, RequestGate& gate,
                         const TrackedReadRule& rule, ReplicationMetrics& metrics)
    : local_replica_(local_replica), gate_(gate), rule_(rule), metrics_(metrics) {
  rpc.register_raw_handler(kReadVerb, std::bind_front(&ReadHandler::handle_read, this));
  rpc.register_raw_handler(kCheckVerb, std::bind_front(&ReadHandler::handle_checks, this));
  rpc.register_raw_handler(kScanVerb, std::bind_front(&ReadHandler::handle_scan, this));
}

void ReadHandler::handle_read(const rpc::Responder& responder, Bytes payload) {
  ByteReader reader(payload);
  const ReadRequest request = read_read_request(reader);
  if (const Result<> validity = local_replica_.validate_command(reader, request.command);
      !validity) {
    return responder.send_error(validity.error());
  }
  const PartitionKey& key = request.command.key;
  // The answer needs the view, whose load then overlaps with those of the cache.
  rule_.prefetch_view(key);
  gate_.follow_sender(responder.get_source(), request.versions);
  // LocalReplica::read_partition() fetches newer metadata before it refuses.
  if (gate_.check_read(key.table_id, key.token, key.token, request.versions)) [[likely]] {
    if (request.mode == ReadMode::check && rule_.is_nothing_pending(key, request.coordinator)) {
      metrics_.replica_checks.increment();
      return responder.send_response(
          [](ByteBuffer& output) { output.append(kNothingPendingResponse); });
    }
    // The coordinator then reads its own storage, and avoids this replica.
    if (request.mode == ReadMode::tracked_data && local_replica_.is_behind()) {
      return responder.send_error({ErrorCode::not_ready, "the replica is catching up"});
    }
    // After an answer without data, it reads its own storage only for this key.
    if (request.mode == ReadMode::tracked_data &&
        local_replica_.get_score().should_hand_over_read(key.token)) {
      return responder.send_response([](ByteBuffer&) {});
    }
    metrics_.replica_reads.increment();
    if (request.mode != ReadMode::after_sync && request.snapshot.id == 0 &&
        local_replica_.try_read_cached(request.command, cached_result_)) {
      return send_result(responder, request, cached_result_);
    }
    if (request.mode == ReadMode::tracked_data &&
        local_replica_.get_score().get_miss_ramp().excludes_key(key.token, get_cached_time())) {
      return responder.send_error({ErrorCode::not_ready, "the replica's disk is slow"});
    }
  }
  spawn(kReadVerb.scheduling_class,
        respond_to_read(responder, request,
                        local_replica_.read_partition(request, MissQueue::Origin::remote)));
}

Task<> ReadHandler::respond_to_read(rpc::Responder responder, ReadRequest request,
                                    Task<Result<ReadResult>> read) {
  request.command.key.bytes = request.command.slice.ranges = {};
  const Result<ReadResult> result = co_await read;
  if (!result) co_return responder.send_error(result.error());
  send_result(responder, request, *result);
  // Its read has already waited for an earlier round and for the log.
  if (request.mode == ReadMode::after_sync) responder.expedite_output();
}

// Runs in the same task slice as the end of the read, so `result` is the partition's current state.
void ReadHandler::send_result(const rpc::Responder& responder, const ReadRequest& request,
                              const ReadResult& result) const {
  const bool has_data =
      request.mode == ReadMode::tracked_data
          ? rule_.is_nothing_pending(request.command.key, request.coordinator)
          : !request.expected_digest || *request.expected_digest != compute_digest(result);
  if (has_data && responder.refuse_if_congested(result.partition.size())) [[unlikely]]
    return;
  responder.send_response([&](ByteBuffer& output) {
    if (has_data) serialize_into(output, result);
  });
}

void ReadHandler::handle_checks(const rpc::Responder& responder, Bytes payload) {
  const Result<CheckMask> mask = check_keys(responder.get_source(), payload);
  if (!mask) return responder.send_error(mask.error());
  responder.send_response([&](ByteBuffer& output) { serialize_into(output, *mask); });
}

Result<CheckMask> ReadHandler::check_keys(const rpc::Endpoint& sender, Bytes payload) {
  ByteReader reader(payload);
  const auto [coordinator, versions] = read_check_header(reader);
  absl::InlinedVector<PartitionKey, kMaxCheckCount> keys;
  while (!reader.is_at_end() && keys.size() < kMaxCheckCount) {
    keys.push_back(read_checked_key(reader));
    rule_.prefetch_view(keys.back());
  }
  if (reader.has_failed() || !reader.is_at_end()) {
    return make_error(ErrorCode::protocol_error, "malformed check request");
  }
  gate_.follow_sender(sender, versions);
  CheckMask mask = 0;
  for (size_t index = 0; index < keys.size(); ++index) {
    const PartitionKey& key = keys[index];
    RETURN_IF_ERROR(local_replica_.validate_ownership(key.token));
    // An error makes the coordinator ask another replica.
    RETURN_IF_ERROR(local_replica_.check_readable(key.table_id, key.token, key.token, versions));
    mask |= CheckMask{rule_.is_nothing_pending(key, coordinator)} << index;
  }
  metrics_.replica_checks.increment(std::popcount(mask));
  return mask;
}

void ReadHandler::handle_scan(const rpc::Responder& responder, Bytes payload) {
  metrics_.replica_scans.increment();
  const Result<ScanRequest> request = deserialize<ScanRequest>(payload);
  if (!request) return responder.send_error(request.error());
  gate_.follow_sender(responder.get_source(), request->versions);
  spawn(kScanVerb.scheduling_class,
        respond_to_scan(responder, local_replica_.scan_partitions(*request)));
}

}  // namespace widecore::replication
