#pragma once

#include <functional>

#include "model/merge.h"
#include "storage/lsm/version_set.h"

namespace widecore::storage {

// What the owner of an LSM tree provides so that compaction may purge.
struct PurgeEnvironment {
  // Appends a copy of a whole partition, less what may be purged, to the buffer. Returns false if
  // the copy cannot be made equal to the stored partition that way.
  using CopyPurger = absl::FunctionRef<bool(Bytes, ByteBuffer&)>;

  // Returns the time before which tombstones and expired cells may be purged, or 0.
  std::function<WallSeconds(TableId, Token)> get_horizon;
  // Returns a lower bound of the timestamps in the key's unflushed data, or kMaxTimestamp.
  std::function<Timestamp(const PartitionKey&)> get_unflushed_min_timestamp;
  // Called when a version that lacks purged data is published, before any task can see it.
  std::function<void()> notify_purge;
  // Called afterwards for each partition from which something was purged. The owner purges or
  // discards its copy of it.
  std::function<void(const PartitionKey&, CopyPurger)> handle_purged_partition;
};

// The purge rule, for one compaction step: an item may be purged if it is older than the horizon,
// and if its timestamp is below all data of the key that is not an input of the step. That data is
// in memtables, which hold every log record that a restart would replay, and in other runs. A
// tombstone must also be at or below the table's timestamp floor.
class Purger {
 public:
  // `environment` is null if nothing may be purged. The arguments must outlive the purger.
  Purger(const PurgeEnvironment* environment, const VersionSet& versions, const RunList& inputs,
         TokenSpan span);

  // `key` must stay valid until the next call.
  void begin_partition(const PartitionKey& key);
  // Returns the bound for parts of the partition that are merged together. Its time is 0 if they
  // have nothing to purge.
  PurgeBound find_purge_bound(std::span<const PartitionView> parts);
  bool may_purge_partition() const { return horizon_ != 0; }
  const CleanupRule& get_cleanup_rule() const { return cleanup_rule_; }

  // Tells whether the step should end, to bound the memory of the purged keys.
  bool is_full() const { return purged_keys_.size() >= kMaxPurgedKeysSize; }
  // Call directly after the step's commit.
  Task<> report_purged_partitions() const;

 private:
  static constexpr size_t kMaxPurgedKeysSize = 1_MiB;

  Timestamp find_outside_min_timestamp(const PartitionKey& key) const;
  bool purge_copy(const PartitionKey& key, PurgeBound bound, Bytes copy, ByteBuffer& output) const;

  const PurgeEnvironment* environment_;
  const VersionSet& versions_;
  const RunList& inputs_;
  WallSeconds min_purge_time_ = PurgeStatistics::kNever;
  PartitionKey key_;
  WallSeconds horizon_ = 0;
  const SSTable* first_input_ = nullptr;
  CleanupRule cleanup_rule_;
  bool is_key_recorded_ = false;
  bool has_retained_item_ = false;  // Below the horizon, because of data outside the step.
  // For each partition: its token, its key, its PurgeBound and has_retained_item_.
  ByteBuffer purged_keys_;
};

// Estimates the bytes of `sstable` that are below the horizon, or that its CleanupRule removes.
uint64_t estimate_garbage(const SSTable& sstable, const PurgeEnvironment& environment);

}  // namespace widecore::storage
