#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <array>

#include "storage/memory/row_subset.h"

namespace widecore::storage {

// Measures the patterns of each table's reads, and derives the subsets of a partition that are
// worth caching. See journal/design/row-subsets.md. Ownership: one core.
class DemotionPlanner {
 public:
  struct Step {
    RowSubset subset;
    size_t size_bytes = 0;  // Of the encoded rows.
    // The reads per byte that the next step, or else the eviction, loses. It is relative to all
    // reads of the partition per byte of this step.
    float weight = 1;
  };
  // Starts with the current contents. Sizes descend, and the losses per byte ascend.
  using Plan = absl::InlinedVector<Step, 4>;

  // `entry_overhead_bytes` is what an eviction frees besides the rows.
  explicit DemotionPlanner(size_t entry_overhead_bytes)
      : entry_overhead_bytes_(entry_overhead_bytes) {}

  void record_read(const ReadCommand& command);
  // A write that removes a demoted entry costs as much as a read that no subset serves.
  void record_invalidation(TableId table_id);

  // Tells whether so few reads of the table suit a subset that every plan has only one step.
  bool needs_whole_partitions(TableId table_id) const;
  // `partition` has the rows of `current`, and nothing that its partition tombstone covers.
  Plan plan_demotions(TableId table_id, const RowSubset& current, Bytes partition) const;

 private:
  // The largest row limit of the recent reads of one pattern.
  struct RecentLimit {
    uint8_t get_limit() const { return std::max(current, previous); }

    uint8_t current = 0;
    uint8_t previous = 0;
  };
  struct TableReads {
    float get_share(ReadPattern pattern) const { return shares[std::to_underlying(pattern)]; }
    void add_sample(ReadPattern pattern);
    // Returns the subset of `current` that serves the most reads of all patterns but `other`.
    RowSubset get_largest_subset(const RowSubset& current) const;

    std::array<float, 4> shares{0, 0, 0, 1};  // By ReadPattern.
    RecentLimit leading_limit;
    RecentLimit group_limit;
    uint32_t sample_count = 0;
    WallSeconds now = 0;  // Of the last read.
    uint8_t group_component_count = 0;
  };

  const size_t entry_overhead_bytes_;
  absl::flat_hash_map<TableId, TableReads> tables_;  // It is never iterated.
};

}  // namespace widecore::storage
