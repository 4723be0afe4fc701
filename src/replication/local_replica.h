#pragma once

#include <deque>
#include <vector>

#include "replication/messages.h"
#include "replication/replication_metrics.h"
#include "rpc/rpc_service.h"
#include "storage/store.h"

namespace widecore::replication {

// This core's replica: it serves the requests of remote coordinators and of this core's own.
class LocalReplica final : private storage::WriteListener {
 public:
  // Registers the handlers of the verbs in messages.h.
  LocalReplica(rpc::RpcService& rpc, storage::Store& store, ReplicationMetrics& metrics);

  // A scan reads from the instances of all cores.
  void connect_cores(std::vector<LocalReplica*> replicas_by_core) {
    replicas_by_core_ = std::move(replicas_by_core);
  }

  // See the functions of storage::Store.
  bool try_read_cached(const ReadCommand& command, ReadResult& result) {
    return store_.try_read_cached(command, result);
  }
  Result<storage::LogSequence> submit_write(const Mutation& mutation,
                                            storage::WriteListener& listener, uint64_t tag) {
    return store_.submit_write(mutation, {}, &listener, tag);
  }

  // Executes the payload of a read or scan request, and returns that of the response.
  Task<Result<ByteBuffer>> execute_request(rpc::Verb verb, ByteBuffer request);

 private:
  static constexpr size_t kMaxUncachedRequestCount = 4096;
  static constexpr size_t kMaxConcurrentScanCount = 4;

  void handle_write(const rpc::Responder& responder, Bytes payload);
  void on_write_durable(uint64_t tag, const storage::LogRecord& record) override;
  void handle_read(const rpc::Responder& responder, Bytes payload);
  Task<> serve_request(rpc::Responder responder, rpc::Verb verb, ByteBuffer request);
  Task<Result<ByteBuffer>> execute_read(ByteBuffer payload, Semaphore::Permit permit);
  Task<Result<ByteBuffer>> execute_scan(ByteBuffer payload, Semaphore::Permit permit);
  Result<ReadRequest> parse_read_request(Bytes payload) const;
  Result<Mutation> parse_write_request(Bytes payload) const;
  Result<> validate_ownership(Token token) const;

  storage::Store& store_;
  ReplicationMetrics& metrics_;
  std::vector<LocalReplica*> replicas_by_core_;
  // The callers of the writes that await their sync, in log order. The store's queue bounds it.
  std::deque<rpc::Responder> write_responders_;
  ReadResult cached_result_;  // Reused, so that a cache hit allocates nothing.
  Semaphore uncached_request_slots_{kMaxUncachedRequestCount};
  Semaphore scan_slots_{kMaxConcurrentScanCount};
};

}  // namespace widecore::replication
