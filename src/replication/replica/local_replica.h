#pragma once

#include <deque>
#include <vector>

#include "replication/delivery/delivery_tracker.h"
#include "replication/messages/messages.h"
#include "replication/replica/request_gate.h"
#include "replication/replication_metrics.h"
#include "rpc/rpc_service.h"
#include "storage/store.h"

namespace widecore::replication {

// This core's replica: it serves the requests of remote coordinators and of this core's own.
class LocalReplica final : private storage::WriteListener {
 public:
  // Registers the handlers of replica reads, writes and scans.
  LocalReplica(rpc::RpcService& rpc, storage::Store& store, ReplicaDirectory& directory,
               RequestGate& gate, DeliveryTracker& deliveries, ReplicationMetrics& metrics);

  // A scan reads from the instances of all cores.
  void connect_cores(std::vector<LocalReplica*> replicas_by_core) {
    replicas_by_core_ = std::move(replicas_by_core);
  }

  void set_recovery_hooks(const RecoveryHooks& hooks) { recovery_hooks_ = &hooks; }
  void set_purge_hooks(const PurgeHooks& hooks) { purge_hooks_ = &hooks; }
  const RecoveryHooks& get_recovery_hooks() const { return *recovery_hooks_; }
  const PurgeHooks& get_purge_hooks() const { return *purge_hooks_; }

  bool can_serve_reads(const PartitionKey& key) const {
    return recovery_hooks_->can_serve_reads(key.table_id, key.token, key.token);
  }
  bool try_read_cached(const ReadCommand& command, ReadResult& result) {
    return can_serve_reads(command.key) && store_.try_read_cached(command, result);
  }
  // True if this replica may answer for the partition, and `peer` has synced all that it has of it.
  bool is_nothing_pending(const PartitionKey& key, NodeId peer) {
    return can_serve_reads(key) && deliveries_.is_delivered(peer, deliveries_.get_last_write(key));
  }

  // The only way into the commit log. Unless the write is this core's own, it becomes pending for
  // its peers. Errors: those of PurgeHooks::admit_mutation() and Store::submit_write().
  Result<LogSequence> submit_write(const ReplicatedWrite& write, storage::WriteListener* listener);
  // Waits for room in the commit log's queue, but not for the sync.
  Task<Result<>> submit_background_write(const ReplicatedWrite& write);
  // Completes when all writes that were submitted before the call are synced.
  Task<> wait_until_synced() {
    return store_.wait_until_durable(deliveries_.get_last_submitted_sequence());
  }

  // These check input from another node. `reader` is the one that decoded it.
  // Errors: protocol_error, corruption, not_ready (another core owns the token).
  Result<ReplicatedWrite> parse_write(ByteReader& reader) const;
  Result<> validate_mutation(const ByteReader& reader, const Mutation& mutation) const;
  Result<> validate_command(const ByteReader& reader, const ReadCommand& command) const;

  // Executes the payload of a read or scan request, and returns that of the response.
  Task<Result<ByteBuffer>> execute_request(rpc::Verb verb, ByteBuffer request);

  // While this core lacks many writes, or has not compacted them, other replicas serve its reads.
  bool is_behind() const { return get_cached_time() < behind_until_; }
  void mark_behind() { behind_until_ = get_cached_time() + 2s; }

 private:
  static constexpr size_t kMaxUncachedRequestCount = 4096;
  static constexpr size_t kMaxConcurrentScanCount = 4;

  void handle_write(const rpc::Responder& responder, Bytes payload);
  void on_write_durable(uint64_t tag, const storage::LogRecord& record) override;
  void handle_read(const rpc::Responder& responder, Bytes payload);
  void handle_checks(const rpc::Responder& responder, Bytes payload);
  Result<CheckMask> check_keys(const rpc::Endpoint& sender, Bytes payload);
  Task<> serve_request(rpc::Responder responder, rpc::Verb verb, ByteBuffer request);
  Task<Result<ByteBuffer>> execute_read(ByteBuffer payload, Semaphore::Permit permit);
  Task<Result<ByteBuffer>> execute_scan(ByteBuffer payload, Semaphore::Permit permit);
  Result<ReadRequest> parse_read_request(Bytes payload) const;
  void append_read_response(ByteBuffer& output, const ReadRequest& request,
                            const ReadResult& result);
  Result<> check_readable(TableId table_id, Token first, Token last,
                          const SenderVersions& versions) const;
  Task<Result<ScanResult>> scan_store(const ScanRequest& request);
  Result<> validate_ownership(Token token) const;

  storage::Store& store_;
  ReplicaDirectory& directory_;
  RequestGate& gate_;
  DeliveryTracker& deliveries_;
  ReplicationMetrics& metrics_;
  const RecoveryHooks default_recovery_hooks_;
  const PurgeHooks default_purge_hooks_;
  const RecoveryHooks* recovery_hooks_ = &default_recovery_hooks_;
  const PurgeHooks* purge_hooks_ = &default_purge_hooks_;

  ByteBuffer encoded_metadata_;  // Reused for each write.
  std::vector<LocalReplica*> replicas_by_core_;
  // The callers of the writes that await their sync, in log order. The store's queue bounds it.
  std::deque<rpc::Responder> write_responders_;
  MonotonicTime behind_until_;
  ReadResult cached_result_;  // Reused, so that a cache hit allocates nothing.
  Semaphore uncached_request_slots_{kMaxUncachedRequestCount};
  Semaphore scan_slots_{kMaxConcurrentScanCount};
};

}  // namespace widecore::replication
