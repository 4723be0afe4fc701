#include "storage/sstable/purge_statistics.h"

#include <algorithm>
#include <bit>

#include "model/merge.h"

namespace widecore::storage {
namespace {

// Unix times in any unit exceed this. A lower timestamp is a version number, which does not grow
// with time across keys. Its expiry raises no floor, because that would refuse the first version of
// every new key.
constexpr Timestamp kMinClockTimestamp = 1'000'000'000;
// A timestamp that is further ahead does not show when its unit was last used.
constexpr int64_t kMaxClockLeadSeconds = 3600;

}  // namespace

uint64_t PurgeStatistics::estimate_garbage(WallSeconds horizon, Timestamp timestamp_floor) const {
  if (min_purge_time >= horizon) return 0;
  // The oldest bucket may be purgeable in part.
  uint64_t size = tombstone_buckets.empty();
  for (const TombstoneBucket& bucket : tombstone_buckets) {
    if (bucket.max_time < horizon && bucket.max_timestamp <= timestamp_floor) size += bucket.size;
  }
  for (const PurgeBucket& bucket : buckets) size += bucket.max_time < horizon ? bucket.size : 0;
  return size;
}

uint64_t PurgeStatistics::estimate_cleanup(WallSeconds horizon, const CleanupRule& rule) const {
  uint64_t size = 0;
  for (const PurgeBucket& bucket : value_buckets) {
    if (bucket.max_time < std::max(horizon, rule.get_value_horizon())) size += bucket.size;
  }
  for (const ColumnSize& column : column_sizes) {
    if (rule.is_dropped_column(column.column_id)) size += column.size;
  }
  return size;
}

size_t PurgeStatisticsBuilder::get_bucket_index(WallSeconds time) const {
  const uint32_t distance = time > now_ ? time - now_ : now_ - time;
  const int shift = std::max(0, static_cast<int>(std::bit_width(distance)) - kMantissaBits - 1);
  return (time > now_ ? kBucketsPerDirection : 0) + (shift << kMantissaBits) + (distance >> shift);
}

ItemBounds PurgeStatisticsBuilder::add_data(const PartitionView& data) {
  Timestamp min_timestamp = statistics_.min_timestamp;
  Timestamp max_timestamp = statistics_.max_timestamp;
  ItemBounds bounds;
  visit_items(data, [&](DataItem item) {
    min_timestamp = std::min(min_timestamp, item.timestamp);
    max_timestamp = std::max(max_timestamp, item.get_client_timestamp());
    bounds.max_timestamp = std::max(bounds.max_timestamp, item.timestamp);
    bounds.max_purge_time = std::max(
        bounds.max_purge_time, item.purge_time == 0 ? PurgeStatistics::kNever : item.purge_time);
    if (item.column_id) add_to_column(*item.column_id, item.size);
    if (item.purge_time != 0) add_to_buckets(item);
    if (get_time_unit_index(item.timestamp) < latest_coarse_timestamps_.size()) [[unlikely]] {
      record_coarse_timestamp(item.timestamp);
    }
  });
  statistics_.min_timestamp = min_timestamp;
  statistics_.max_timestamp = max_timestamp;
  return bounds;
}

void PurgeStatisticsBuilder::add_to_buckets(const DataItem& item) {
  statistics_.min_purge_time = std::min(statistics_.min_purge_time, item.purge_time);
  const auto add_to_bucket = [&](auto& bucket, uint64_t size) {
    bucket.max_time = std::max<uint64_t>(bucket.max_time, item.purge_time);
    bucket.size += size;
  };
  const size_t index = get_bucket_index(item.purge_time);
  if (item.timestamp == kRetiredKeyTimestamp) return add_to_bucket(buckets_[index], item.size);
  if (item.value_size != 0) add_to_bucket(value_buckets_[index], item.value_size);
  if (!item.is_tombstone && item.timestamp < kMinClockTimestamp) {
    return add_to_bucket(versioned_buckets_[index], item.size - item.value_size);
  }
  TombstoneBucket& bucket = tombstone_buckets_[index][get_time_unit_index(item.timestamp)];
  add_to_bucket(bucket, item.size - item.value_size);
  bucket.max_timestamp = std::max(bucket.max_timestamp, item.timestamp);
}

void PurgeStatisticsBuilder::record_coarse_timestamp(Timestamp timestamp) {
  const size_t unit_index = get_time_unit_index(timestamp);
  const Timestamp max_timestamp = (now_ + kMaxClockLeadSeconds) * kTicksPerSecond[unit_index];
  if (timestamp < kMinClockTimestamp || timestamp > max_timestamp) return;
  Timestamp& latest_timestamp = latest_coarse_timestamps_[unit_index];
  latest_timestamp = std::max(latest_timestamp, timestamp);
}

void PurgeStatisticsBuilder::add_to_column(ColumnId column_id, uint64_t size) {
  std::vector<ColumnSize>& columns = statistics_.column_sizes;
  auto column = std::ranges::lower_bound(columns, column_id, {}, &ColumnSize::column_id);
  if (column == columns.end() || column->column_id != column_id) [[unlikely]] {
    column = columns.insert(column, {column_id});
  }
  column->size += size;
}

PurgeStatistics PurgeStatisticsBuilder::build_statistics(bool has_tombstone_buckets) const {
  PurgeStatistics statistics = statistics_;
  for (size_t index = 0; index < buckets_.size(); ++index) {
    PurgeBucket bucket = buckets_[index];
    // No floor rises to kMaxTimestamp.
    const TombstoneBucket versioned{versioned_buckets_[index].max_time,
                                    versioned_buckets_[index].size, kMaxTimestamp};
    const auto& [seconds, milliseconds, microseconds] = tombstone_buckets_[index];
    for (const TombstoneBucket& tombstones : {seconds, milliseconds, microseconds, versioned}) {
      if (!has_tombstone_buckets) {
        bucket = {std::max(bucket.max_time, tombstones.max_time), bucket.size + tombstones.size};
      } else if (tombstones.size != 0) {
        statistics.tombstone_buckets.push_back(tombstones);
      }
    }
    if (bucket.size != 0) statistics.buckets.push_back(bucket);
    if (value_buckets_[index].size != 0) statistics.value_buckets.push_back(value_buckets_[index]);
  }
  for (const Timestamp timestamp : latest_coarse_timestamps_) {
    if (!has_tombstone_buckets || timestamp == 0) continue;
    statistics.tombstone_buckets.push_back({PurgeStatistics::kNever, 0, timestamp});
  }
  statistics.buckets.shrink_to_fit();
  statistics.value_buckets.shrink_to_fit();
  statistics.tombstone_buckets.shrink_to_fit();
  return statistics;
}

}  // namespace widecore::storage
