#include "replication/local_replica.h"

#include "model/partition_format.h"
#include "replication/scan_merge.h"

namespace widecore::replication {
namespace {

void append_read_response(ByteBuffer& output, const ReadRequest& request,
                          const ReadResult& result) {
  if (!request.expected_digest || *request.expected_digest != compute_digest(result)) {
    serialize_into(output, result);
  }
}

// Tokens are spread evenly over cores, so each reads its share of `limit` and a margin. A core that
// stops early only shortens the page.
uint32_t get_core_limit(uint32_t limit, uint32_t min_limit) {
  const uint64_t share = uint64_t{limit} * 5 / 4 / get_core_count() + min_limit;
  return static_cast<uint32_t>(std::min<uint64_t>(limit, share));
}

Task<Result<ByteBuffer>> refuse_request() {
  co_return make_error(ErrorCode::overloaded, "too many reads are waiting for the replica's disk");
}

}  // namespace

LocalReplica::LocalReplica(rpc::RpcService& rpc, storage::Store& store, ReplicationMetrics& metrics)
    : store_(store), metrics_(metrics) {
  rpc.register_raw_handler(kWriteVerb, std::bind_front(&LocalReplica::handle_write, this));
  rpc.register_raw_handler(kReadVerb, std::bind_front(&LocalReplica::handle_read, this));
  rpc.register_raw_handler(kScanVerb, [this](const rpc::Responder& responder, Bytes payload) {
    metrics_.replica_scans.increment();
    spawn(kScanVerb.scheduling_class, serve_request(responder, kScanVerb, ByteBuffer(payload)));
  });
}

void LocalReplica::handle_write(const rpc::Responder& responder, Bytes payload) {
  metrics_.replica_writes.increment();
  const Result<Mutation> mutation = parse_write_request(payload);
  if (!mutation) return responder.send_error(mutation.error());
  const Result<storage::LogSequence> sequence = submit_write(*mutation, *this, 0);
  if (!sequence) return responder.send_error(sequence.error());
  write_responders_.push_back(responder);
}

void LocalReplica::on_write_durable(uint64_t /*tag*/, const storage::LogRecord& /*record*/) {
  write_responders_.front().send_response([](ByteBuffer&) {});
  write_responders_.pop_front();
}

void LocalReplica::handle_read(const rpc::Responder& responder, Bytes payload) {
  metrics_.replica_reads.increment();
  const Result<ReadRequest> request = parse_read_request(payload);
  if (!request) return responder.send_error(request.error());
  if (try_read_cached(request->command, cached_result_)) {
    responder.send_response(
        [&](ByteBuffer& output) { append_read_response(output, *request, cached_result_); });
  } else {
    spawn(kReadVerb.scheduling_class, serve_request(responder, kReadVerb, ByteBuffer(payload)));
  }
}

Task<> LocalReplica::serve_request(rpc::Responder responder, rpc::Verb verb, ByteBuffer request) {
  const Result<ByteBuffer> response = co_await execute_request(verb, std::move(request));
  if (!response) co_return responder.send_error(response.error());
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
  CO_RETURN_IF_ERROR(co_await store_.read_partition(request.command, result));
  ByteBuffer response;
  response.reserve(result.partition.size() + result.resume_position.size() + 32);
  append_read_response(response, request, result);
  co_return response;
}

Task<Result<ByteBuffer>> LocalReplica::execute_scan(ByteBuffer payload,
                                                    Semaphore::Permit /*permit*/) {
  CO_ASSIGN_OR_RETURN(const ScanCommand command, deserialize<ScanCommand>(payload));
  if (command.row_limit == 0 || command.slice.row_limit == 0) {
    co_return make_error(ErrorCode::protocol_error, "a scan request has row_limit=0");
  }
  if (replicas_by_core_.empty()) co_return make_error(ErrorCode::not_ready, "the node is starting");
  const Semaphore::Permit scan_slot = co_await scan_slots_.acquire();

  ScanCommand core_command = command;
  core_command.row_limit = get_core_limit(command.row_limit, 16);
  core_command.byte_limit = get_core_limit(command.byte_limit, 16_KiB);
  std::vector<Result<ScanResult>> outcomes = co_await run_on_all_cores(
      [&] { return replicas_by_core_[get_core_id()]->store_.scan_partitions(core_command); });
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

Result<ReadRequest> LocalReplica::parse_read_request(Bytes payload) const {
  ByteReader reader(payload);
  ReadRequest request = read_read_request(reader);
  if (reader.has_failed() || request.command.slice.row_limit == 0) {
    return make_error(ErrorCode::protocol_error, "malformed read request");
  }
  RETURN_IF_ERROR(validate_ownership(request.command.key.token));
  return request;
}

Result<Mutation> LocalReplica::parse_write_request(Bytes payload) const {
  ByteReader reader(payload);
  const Mutation mutation = read_mutation(reader);
  if (reader.has_failed()) return make_error(ErrorCode::protocol_error, "malformed write request");
  RETURN_IF_ERROR(validate_ownership(mutation.key.token));
  RETURN_IF_ERROR(validate_partition(mutation.partition));
  return mutation;
}

Result<> LocalReplica::validate_ownership(Token token) const {
  if (store_.owns_token(token)) return {};
  return make_error(ErrorCode::not_ready, "core {} of {} does not own token {}", get_core_id(),
                    get_core_count(), token);
}

}  // namespace widecore::replication
