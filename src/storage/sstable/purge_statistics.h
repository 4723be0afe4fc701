#pragma once

#include <array>
#include <vector>

#include "model/partition_cleanup.h"
#include "storage/data_item.h"

namespace widecore::storage {

// Items of about `size` bytes whose purge times are at most `max_time`.
struct PurgeBucket {
  uint64_t max_time = 0;
  uint64_t size = 0;
};

// Like PurgeBucket, for tombstones and for expiring items without their values. A bucket of size 0
// never expires, and records the latest timestamp of any item in seconds or in milliseconds.
struct TombstoneBucket {
  uint64_t max_time = 0;
  uint64_t size = 0;
  Timestamp max_timestamp = kMissingTimestamp;
};

// Timestamps may be Unix times in seconds, milliseconds or microseconds, with the indexes 0 to 2.
// The boundaries are the year 5138 in the coarser unit, and 1973 in the finer one.
inline constexpr size_t kTimeUnitCount = 3;
inline constexpr std::array<int64_t, kTimeUnitCount> kTicksPerSecond = {1, 1'000, 1'000'000};
inline size_t get_time_unit_index(Timestamp timestamp) {
  if (timestamp < 100'000'000'000) return 0;
  return timestamp < 100'000'000'000'000 ? 1 : 2;
}

struct ColumnSize {
  uint64_t column_id = 0;
  uint64_t size = 0;
};

// What purging needs to know about an SSTable without reading it.
struct PurgeStatistics {
  static constexpr WallSeconds kNever = std::numeric_limits<WallSeconds>::max();

  Timestamp min_timestamp = kMaxTimestamp;
  // The greatest DataItem::get_client_timestamp(). It is not stored before format version 5.
  Timestamp max_timestamp = kMissingTimestamp;
  WallSeconds min_purge_time = kNever;
  std::vector<PurgeBucket> buckets;
  // These are empty in format version 1.
  std::vector<PurgeBucket> value_buckets;  // The values of the expiring cells.
  std::vector<ColumnSize> column_sizes;    // Ascending by id.
  // Before format version 5 this is empty, and `buckets` has these items. It also has the expiring
  // ones in the files of release 0.4.0. The compaction that they cause moves them here.
  std::vector<TombstoneBucket> tombstone_buckets;

  // Estimates the bytes that purging below `horizon` frees. It is 0 only if there are none.
  uint64_t estimate_garbage(WallSeconds horizon, Timestamp timestamp_floor) const;
  // Estimates the further bytes of expired values, and of the columns that `rule` drops.
  uint64_t estimate_cleanup(WallSeconds horizon, const CleanupRule& rule) const;
};

// Upper bounds over the items of some data.
struct ItemBounds {
  Timestamp max_timestamp = kMissingTimestamp;
  WallSeconds max_purge_time = 0;  // PurgeStatistics::kNever if an item is live for ever.
};

// Collects PurgeStatistics. A bucket covers an eighth of its distance from `now`.
class PurgeStatisticsBuilder {
 public:
  explicit PurgeStatisticsBuilder(WallSeconds now) : now_(now) {}

  ItemBounds add_data(const PartitionView& data);
  PurgeStatistics build_statistics(bool has_tombstone_buckets) const;

 private:
  static constexpr int kMantissaBits = 3;
  static constexpr size_t kBucketsPerDirection = 32 << kMantissaBits;

  size_t get_bucket_index(WallSeconds time) const;
  void add_to_buckets(const DataItem& item);
  void record_coarse_timestamp(Timestamp timestamp);
  void add_to_column(ColumnId column_id, uint64_t size);

  const WallSeconds now_;
  PurgeStatistics statistics_;
  std::array<PurgeBucket, 2 * kBucketsPerDirection> buckets_{};
  std::array<PurgeBucket, 2 * kBucketsPerDirection> value_buckets_{};
  std::array<PurgeBucket, 2 * kBucketsPerDirection> versioned_buckets_{};
  // A bucket has one unit, or a stray timestamp would make all its bytes count for a finer one.
  std::array<std::array<TombstoneBucket, kTimeUnitCount>, 2 * kBucketsPerDirection>
      tombstone_buckets_{};
  // In seconds and in milliseconds, or 0.
  std::array<Timestamp, kTimeUnitCount - 1> latest_coarse_timestamps_{};
};

}  // namespace widecore::storage
