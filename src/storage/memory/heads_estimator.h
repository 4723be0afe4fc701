#pragma once

#include <absl/container/flat_hash_map.h>

#include "storage/memory/group_heads.h"

namespace widecore::storage {

// Estimates for each table what the group heads of its partitions are worth to the row cache: the
// share of the reads that they serve, and their share of the bytes. Ownership: one core.
class HeadsEstimator {
 public:
  struct Estimate {
    // Whether heads serve clearly more reads per byte than whole partitions.
    bool favors_heads() const { return read_share > size_share * kMinAdvantage; }
    // The reads per byte of the other rows, relative to those of the whole partition.
    float get_remainder_weight() const {
      return favors_heads() ? (1 - read_share) / (1 - size_share) : 1;
    }

    float read_share = 0;
    float size_share = 0;
    // Of the last read that heads could serve.
    WallSeconds now = 0;
    uint8_t group_component_count = 0;
  };

  // Call for the hits of whole partitions, which are a fair sample of the reads.
  void record_read(const ReadCommand& command) {
    Estimate& estimate = estimates_[command.key.table_id];
    const bool is_grouped = GroupHeads::can_serve_slice(command.slice);
    const bool is_served =
        is_grouped && command.slice.group_component_count == estimate.group_component_count;
    estimate.read_share += (static_cast<float>(is_served) - estimate.read_share) * kSampleWeight;
    if (!is_grouped) return;
    estimate.now = command.now;
    estimate.group_component_count = command.slice.group_component_count;
  }
  void record_sizes(TableId table_id, size_t heads_size, size_t partition_size) {
    float& share = estimates_[table_id].size_share;
    const float sample = static_cast<float>(heads_size) / static_cast<float>(partition_size);
    share += (sample - share) * (share == 0 ? 1 : kSampleWeight);
  }
  Estimate get_estimate(TableId table_id) const {
    const auto entry = estimates_.find(table_id);
    return entry == estimates_.end() ? Estimate() : entry->second;
  }

 private:
  static constexpr float kSampleWeight = 1.0F / 1024;
  static constexpr float kMinAdvantage = 1.25;

  absl::flat_hash_map<TableId, Estimate> estimates_;  // It is never iterated.
};

}  // namespace widecore::storage
