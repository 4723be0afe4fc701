#pragma once

#include <vector>

#include "replication/batched_read.h"
#include "replication/read/single_reader.h"

namespace widecore::replication {

// Executes reads as arrays of records. Those of one loop iteration are planned and look into the
// cache together, so that their CPU cache misses overlap. The tracked reads with the same
// replicas then share one check, until a send to their checker is due. The hits are completed
// together after its answer, and each miss once its disk read has ended too. A miss of a key that
// another replica prefers needs only that replica's answer. Any other read is left to SingleReader.
// One instance per core. See journal/design/read-batching.md.
class ReadBatcher {
 public:
  ReadBatcher(LocalReplica& local_replica, const TrackedReadRule& rule, HotKeyMonitor& hot_keys,
              ReplicaSelector& selector, ReadRoundFactory& rounds, ReadPlanner& planner,
              SingleReader& single_reader, ReplicationMetrics& metrics)
      : local_replica_(local_replica),
        rule_(rule),
        hot_keys_(hot_keys),
        selector_(selector),
        rounds_(rounds),
        planner_(planner),
        single_reader_(single_reader),
        metrics_(metrics) {}

  // This core must own the key on a replica. `read` ends in the `read` scheduling class, and never
  // within this call.
  void add_read(BatchedRead& read, Operation operation);

 private:
  using CacheState = SingleReader::CacheState;
  struct NewRead {
    BatchedRead* read = nullptr;
    Operation operation = Operation::read;
  };
  struct PendingMiss;
  struct CheckedRead {
    BatchedRead* read = nullptr;
    TrackedReadRule::View view;
    bool has_early_result = false;
    PendingMiss* miss = nullptr;  // Set if the read is loading its partition meanwhile.
  };
  struct CheckBatch;

  static constexpr size_t kMaxCacheBatchSize = 64;
  using CacheBatch = absl::InlinedVector<NewRead, kMaxCacheBatchSize>;

  Task<> run_cache_batch(NewRead first_read);
  void start_read(BatchedRead& read, Operation operation);
  // Returns an open batch whose plan `read` can use, or null.
  CheckBatch* find_batch_with_plan(const BatchedRead& read);
  // `batch` is the open batch that owns `plan`, or null.
  void start_planned_read(BatchedRead& read, const ReadPlan& plan, CheckBatch* batch);
  bool should_check_in_batch(const ReplicaPlan& plan, TrackedReadRule::View view);
  // Returns false, and leaves `read` unfinished, after a cache miss.
  bool complete_from_cache(BatchedRead& read, Counter& protocol_count);
  void run_single_read(BatchedRead& read, const ReadPlan& plan, CacheState state);
  bool is_urgent(const BatchedRead& read) const;
  void add_check(CheckedRead checked, const ReadPlan& plan, CheckBatch* batch);
  Task<> run_check_batch(CheckedRead first_read, ReadPlan plan);
  // Continues a tracked read that has missed the cache.
  void start_miss(const CheckedRead& checked, const ReadPlan& plan, CheckBatch* batch);
  // Fetches the result from the replica at `index` of `plan`.
  DetachedTask run_remote_read(BatchedRead& read, ReadPlan plan, size_t index);
  // Whether this core should read the key from its disk.
  bool is_data_replica(const BatchedRead& read, const ReadPlan& plan);
  // Reads the disk while the check waits in a batch. `plan` and `batch` need not outlive the call.
  DetachedTask run_miss(CheckedRead checked, const ReadPlan& plan, CheckBatch* batch);
  void record_check(PendingMiss& miss, const NodeList& checkers, bool is_confirmed);
  void handle_slow_miss(PendingMiss& miss);
  // Plans `read` again, and leaves it to SingleReader.
  void restart_read(BatchedRead& read, bool may_be_tracked);
  void complete_read(const CheckedRead& checked, const ReadPlan& plan, bool is_confirmed);

  LocalReplica& local_replica_;
  const TrackedReadRule& rule_;
  HotKeyMonitor& hot_keys_;
  ReplicaSelector& selector_;
  ReadRoundFactory& rounds_;
  ReadPlanner& planner_;
  SingleReader& single_reader_;
  ReplicationMetrics& metrics_;
  CacheBatch* open_cache_batch_ = nullptr;
  std::vector<CheckBatch*> open_check_batches_;
  ReadResult cached_result_;  // All reads share it, so it stays in the CPU cache.
  // The recent share of checked reads that were not confirmed, and so took a second round trip.
  double failure_ratio_ = 0;
};

}  // namespace widecore::replication
