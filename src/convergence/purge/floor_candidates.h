#pragma once

#include <array>

#include "storage/sstable/purge_statistics.h"

namespace widecore::convergence {

// Chooses the timestamp floor that lets a core purge a table's tombstones and expired cells,
// without refusing the table's present writes. Their timestamps may be Unix times in seconds,
// milliseconds or microseconds, or version numbers.
class FloorCandidates {
 public:
  // Only buckets before `horizon` raise the floor, and not past the Unix time `max_seconds`.
  FloorCandidates(WallSeconds horizon, int64_t max_seconds, Timestamp current_floor);

  // Records that the unit of `timestamp` was used at that time.
  void record_latest_timestamp(Timestamp timestamp);
  // Call it for all SSTables of the table, before find_floor().
  void record_units(const storage::PurgeStatistics& statistics);
  // Returns the floor that one SSTable needs, or kMissingTimestamp.
  Timestamp find_floor(const storage::PurgeStatistics& statistics) const;

 private:
  // 0 stands for version numbers.
  static constexpr std::array<int64_t, 4> kTicksPerSecond = {0, 1, 1'000, 1'000'000};

  static size_t get_unit_index(Timestamp timestamp);
  static int64_t convert_to_microseconds(Timestamp timestamp);
  // Whether a coarser unit, which the current floor still accepts, was used after `timestamp`.
  bool is_followed_by_coarser_unit(Timestamp timestamp) const;

  const WallSeconds horizon_;
  const int64_t max_seconds_;
  const Timestamp current_floor_;
  // For each unit, the latest time at which it is known to have been used, in microseconds.
  std::array<int64_t, kTicksPerSecond.size()> latest_times_{};
  // For each unit, the bytes of the buckets with such timestamps.
  std::array<uint64_t, kTicksPerSecond.size()> unit_sizes_{};
};

}  // namespace widecore::convergence
