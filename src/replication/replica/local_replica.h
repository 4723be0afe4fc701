#pragma once

#include <deque>
#include <vector>

#include "model/omitted_cells.h"
#include "replication/delivery/delivery_tracker.h"
#include "replication/messages/messages.h"
#include "replication/replica/request_gate.h"
#include "replication/replica/snapshot_registry.h"
#include "replication/replication_metrics.h"
#include "replication/routing/local_score.h"
#include "replication/routing/lookup_load.h"
#include "rpc/rpc_service.h"
#include "storage/store.h"

namespace widecore::replication {

// This core's replica. Its own coordinator calls it directly, and other nodes read it through a
// ReadHandler.
class LocalReplica final : private storage::WriteListener {
 public:
  // Registers the handlers of replica writes and of CloseSnapshot.
  LocalReplica(rpc::RpcService& rpc, storage::Store& store, ReplicaDirectory& directory,
               RequestGate& gate, DeliveryTracker& deliveries, MissQueue& miss_queue,
               LocalScore& score, ReplicationMetrics& metrics);

  // A scan reads from the instances of all cores.
  void connect_cores(std::vector<LocalReplica*> replicas_by_core) {
    replicas_by_core_ = std::move(replicas_by_core);
  }

  void set_recovery_hooks(const RecoveryHooks& hooks) { recovery_hooks_ = &hooks; }
  void set_purge_hooks(const PurgeHooks& hooks) { purge_hooks_ = &hooks; }
  const RecoveryHooks& get_recovery_hooks() const { return *recovery_hooks_; }
  const PurgeHooks& get_purge_hooks() const { return *purge_hooks_; }

  PurgeEpoch get_purge_epoch(const PartitionKey& key) const {
    return purge_hooks_->get_purge_epoch(key.table_id, key.token);
  }

  bool can_serve_reads(const PartitionKey& key) const {
    return recovery_hooks_->can_serve_reads(key.table_id, key.token, key.token);
  }
  void prefetch_read(const ReadCommand& command, storage::PrefetchStage stage) const {
    store_.prefetch_read(command, stage);
  }
  bool is_cache_hit_expected(const ReadCommand& command) const {
    return store_.is_cache_hit_expected(command);
  }
  bool try_read_cached(const ReadCommand& command, ReadResult& result) {
    if (!can_serve_reads(command.key) || !store_.try_read_cached(command, result)) return false;
    limit_result_size(result, command.now);
    return true;
  }
  // Errors: those of RequestGate::check_read(). not_ready: the replica is recovering these tokens.
  Result<> check_readable(TableId table_id, Token first, Token last,
                          const SenderVersions& versions) const;
  // These copy the bytes that `request` points to, so the task may outlive them.
  // Errors: those of check_readable() and of the store. overloaded: too many are in progress.
  //         timeout: that of `request` has expired.
  Task<Result<ReadResult>> read_partition(const ReadRequest& request,
                                          MissQueue::Origin origin = MissQueue::Origin::local);
  Task<Result<ScanResult>> scan_partitions(const ScanRequest& request);
  void close_snapshot(SnapshotId id) { snapshots_.close_snapshot(id); }

  // The only way into the commit log. Unless the write is this core's own, it becomes pending for
  // its peers. Errors: those of PurgeHooks::admit_mutation() and Store::submit_write().
  Result<LogSequence> submit_write(const ReplicatedWrite& write, storage::WriteListener* listener);
  // Waits for room in the commit log's queue, but not for the sync.
  Task<Result<>> submit_background_write(const ReplicatedWrite& write);
  bool is_synced(LogSequence sequence) const { return sequence <= store_.get_durable_sequence(); }
  // Completes when all writes that were submitted before the call are synced.
  Task<> wait_until_synced() {
    return store_.wait_until_durable(deliveries_.get_last_submitted_sequence());
  }

  // These check input from another node. `reader` is the one that decoded it.
  // Errors: protocol_error, corruption, not_ready (another core owns the token).
  Result<ReplicatedWrite> parse_write(ByteReader& reader) const;
  Result<> validate_mutation(const ByteReader& reader, const Mutation& mutation) const;
  Result<> validate_command(const ByteReader& reader, const ReadCommand& command) const;
  Result<> validate_ownership(Token token) const;

  LookupLoadMonitor& get_lookup_load_monitor() { return lookup_load_; }
  LocalScore& get_score() const { return score_; }
  // While this core lacks many writes, has not compacted them, or syncs them slowly, other replicas
  // serve its reads.
  bool is_behind() const { return score_.get_read_ramp().excludes_all_keys(get_cached_time()); }
  void mark_behind() { score_.record_lag(); }
  // From the loss of all peers until their first replayed writes have had time to arrive.
  bool is_rejoining() const { return get_cached_time() < rejoining_until_; }
  void mark_isolated() { rejoining_until_ = get_cached_time() + 2s; }
  // If false, this core coordinates all its reads.
  bool may_be_stale() const {
    return score_.get_read_ramp().excludes_any_key(get_cached_time()) || is_rejoining() ||
           score_.is_handing_over();
  }

 private:
  // Of each kind, so that the requests of one cannot take the slots of another.
  static constexpr size_t kMaxUncachedRequestCount = 4096;
  static constexpr size_t kMaxConcurrentScanCount = 4;

  void limit_result_size(ReadResult& result, WallSeconds now) const {
    if (result.partition.size() > kMaxResultBytes) [[unlikely]] {
      result.partition = omit_largest_columns(result.partition, kMaxResultBytes, now);
    }
  }
  void handle_write(const rpc::Responder& responder, Bytes payload);
  void on_write_durable(uint64_t tag, const storage::LogRecord& record) override;
  // `request` points into `request_bytes`.
  Task<Result<ReadResult>> execute_read(ReadRequest request, MissQueue::Origin origin,
                                        ByteBuffer request_bytes, Semaphore::Permit permit);
  Task<Result<ScanResult>> execute_scan(ScanRequest request, MonotonicTime deadline,
                                        ByteBuffer request_bytes, Semaphore::Permit permit);
  Task<Result<ScanResult>> scan_store(ScanRequest request, MonotonicTime deadline);

  storage::Store& store_;
  ReplicaDirectory& directory_;
  RequestGate& gate_;
  DeliveryTracker& deliveries_;
  MissQueue& miss_queue_;
  LocalScore& score_;
  ReplicationMetrics& metrics_;
  const RecoveryHooks default_recovery_hooks_;
  const PurgeHooks default_purge_hooks_;
  const RecoveryHooks* recovery_hooks_ = &default_recovery_hooks_;
  const PurgeHooks* purge_hooks_ = &default_purge_hooks_;

  ByteBuffer encoded_metadata_;  // Reused for each write.
  std::vector<LocalReplica*> replicas_by_core_;
  // The callers of the writes that await their sync, in log order. The store's queue bounds it.
  std::deque<rpc::Responder> write_responders_;
  MonotonicTime rejoining_until_;
  LookupLoadMonitor lookup_load_{metrics_};
  SnapshotRegistry snapshots_{store_};
  Semaphore uncached_request_slots_{kMaxUncachedRequestCount};
  Semaphore after_sync_read_slots_{kMaxUncachedRequestCount};
  Semaphore unfinished_scan_slots_{kMaxUncachedRequestCount};
  Semaphore scan_slots_{kMaxConcurrentScanCount};
};

}  // namespace widecore::replication
