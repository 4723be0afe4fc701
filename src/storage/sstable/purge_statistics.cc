#include "storage/sstable/purge_statistics.h"

#include <algorithm>
#include <bit>

namespace widecore::storage {

uint64_t PurgeStatistics::estimate_garbage(WallSeconds horizon) const {
  if (min_purge_time >= horizon) return 0;
  uint64_t size = 1;
  for (const PurgeBucket& bucket : buckets) size += bucket.max_time < horizon ? bucket.size : 0;
  return size;
}

size_t PurgeStatisticsBuilder::get_bucket_index(WallSeconds time) const {
  const uint32_t distance = time > now_ ? time - now_ : now_ - time;
  const int shift = std::max(0, static_cast<int>(std::bit_width(distance)) - kMantissaBits - 1);
  return (time > now_ ? kBucketsPerDirection : 0) + (shift << kMantissaBits) + (distance >> shift);
}

void PurgeStatisticsBuilder::add_data(const PartitionView& data) {
  // Consecutive items mostly have the same purge time, and are added together.
  Timestamp min_timestamp = statistics_.min_timestamp;
  WallSeconds purge_time = 0;
  uint64_t size = 0;
  visit_items(data, [&](DataItem item) {
    min_timestamp = std::min(min_timestamp, item.timestamp);
    if (item.purge_time != purge_time) {
      add_to_bucket(std::exchange(purge_time, item.purge_time), std::exchange(size, 0));
    }
    size += item.size;
  });
  add_to_bucket(purge_time, size);
  statistics_.min_timestamp = min_timestamp;
}

void PurgeStatisticsBuilder::add_to_bucket(WallSeconds purge_time, uint64_t size) {
  if (purge_time == 0) return;
  statistics_.min_purge_time = std::min(statistics_.min_purge_time, purge_time);
  PurgeBucket& bucket = buckets_[get_bucket_index(purge_time)];
  bucket.max_time = std::max<uint64_t>(bucket.max_time, purge_time);
  bucket.size += size;
}

PurgeStatistics PurgeStatisticsBuilder::build_statistics() const {
  PurgeStatistics statistics = statistics_;
  std::ranges::copy_if(buckets_, std::back_inserter(statistics.buckets),
                       [](const PurgeBucket& bucket) { return bucket.size != 0; });
  statistics.buckets.shrink_to_fit();
  return statistics;
}

}  // namespace widecore::storage
