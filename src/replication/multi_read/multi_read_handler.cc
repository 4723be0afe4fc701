#include "replication/multi_read/multi_read_handler.h"

#include <numeric>

namespace widecore::replication {

MultiReadHandler::MultiReadHandler(rpc::RpcService& rpc, ReplicaDirectory& directory,
                                   RequestGate& gate, const LocalReplica& local_replica,
                                   LocalMultiReader& local_reader)
    : rpc_(rpc),
      directory_(directory),
      gate_(gate),
      local_replica_(local_replica),
      local_reader_(local_reader) {
  rpc.register_raw_handler(kMultiReadVerb, [this](const rpc::Responder& responder, Bytes payload) {
    spawn(kMultiReadVerb.scheduling_class, serve_request(responder, ByteBuffer(payload)));
  });
}

// While two nodes differ in their placement, the sender reads its keys one by one.
Result<std::shared_ptr<const ReplicaMap>> MultiReadHandler::admit_request(
    const MultiReadRequest& request) {
  const TableId table_id = request.read.command.key.table_id;
  std::shared_ptr<const ReplicaMap> map = directory_.find_replica_map(table_id);
  if (map == nullptr || map->get_version() != request.versions.placement) {
    return make_error(ErrorCode::not_ready, "the node lacks placement version {} of table id {}",
                      request.versions.placement, table_id);
  }
  RETURN_IF_ERROR(gate_.check_table(table_id, request.versions));
  // Another replica reads such a key without a repair, which an empty node could not even send.
  for (const KeyRead& key_read : request.read.keys) {
    if (local_replica_.can_serve_reads({table_id, key_read.token})) continue;
    return make_error(ErrorCode::not_ready, "the replica is recovering token {}", key_read.token);
  }
  return map;
}

Task<> MultiReadHandler::serve_request(rpc::Responder responder, ByteBuffer payload) {
  Result<MultiReadRequest> request = parse_multi_read_request(payload, get_monotonic_time());
  if (!request) co_return responder.send_error(request.error());
  MultiRead& read = request->read;
  const Semaphore::Permit permit =
      rpc_.admit_call(responder, payload.size() + read.keys.size() * read.expected_result_bytes);
  if (!permit) co_return;
  gate_.follow_sender(responder.get_source(), request->versions);
  const Result<std::shared_ptr<const ReplicaMap>> map = admit_request(*request);
  if (!map) co_return responder.send_error(map.error());
  read.replica_map = map->get();

  KeyIndexes indexes(read.keys.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  co_await local_reader_.read_on_owning_cores(read, std::move(indexes));
  size_t result_bytes = 0;
  for (const KeyRead& key_read : read.keys) {
    if (key_read.result && *key_read.result) result_bytes += (*key_read.result)->partition.size();
  }
  if (responder.refuse_if_congested(result_bytes)) co_return;
  responder.send_response([&](ByteBuffer& output) {
    serialize_into(output, local_replica_.is_behind());
    for (const KeyRead& key_read : read.keys) append_key_outcome(output, key_read);
  });
  if (read.is_expedited) responder.expedite_output();
}

}  // namespace widecore::replication
