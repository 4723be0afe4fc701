#include "storage/memory/demotion_planner.h"

#include "storage/memory/group_heads.h"

namespace widecore::storage {
namespace {

// In a large cache an entry is read only a few times an hour.
constexpr WallSeconds kValiditySeconds = 6 * 3600;
constexpr float kSampleWeight = 1.0F / 512;
// A row limit is forgotten after one or two such periods.
constexpr uint32_t kLimitPeriodSampleCount = 4096;
// A pattern with a smaller share of the reads does not decide what is kept.
constexpr float kNegligibleShare = 0.002;
constexpr float kMaxOtherShare = 0.9;
// Keeps denormal numbers out of the shares, and gives every row some worth.
constexpr float kMinShare = 1e-6;
// A demotion frees at least this fraction of the entry.
constexpr size_t kMinSavingDivisor = 8;

uint8_t count_components(Bytes position) {
  uint8_t count = 0;
  for (; count < UINT8_MAX && get_component_size(position) != 0; ++count)
    position.remove_prefix(get_component_size(position));
  return count;
}

}  // namespace

void DemotionPlanner::TableReads::add_sample(ReadPattern pattern) {
  for (size_t index = 0; index < shares.size(); ++index) {
    const float sample = index == std::to_underlying(pattern) ? 1 : kMinShare;
    shares[index] += (sample - shares[index]) * kSampleWeight;
  }
  if (++sample_count % kLimitPeriodSampleCount != 0) return;
  for (RecentLimit* limit : {&leading_limit, &group_limit})
    limit->previous = std::exchange(limit->current, 0);
}

RowSubset DemotionPlanner::TableReads::get_largest_subset(const RowSubset& current) const {
  RowSubset subset{.valid_until = now + std::min(kValiditySeconds, UINT32_MAX - now),
                   .group_component_count = group_component_count,
                   .group_depth = std::max<uint8_t>(group_limit.get_limit(), 1),
                   .leading_row_count = leading_limit.get_limit()};
  if (current.is_whole_partition()) return subset;
  return {current.valid_until, current.group_component_count,
          std::min(current.group_depth, subset.group_depth),
          std::min(current.leading_row_count, subset.leading_row_count)};
}

void DemotionPlanner::record_read(const ReadCommand& command) {
  TableReads& reads = tables_[command.key.table_id];
  const Slice& slice = command.slice;
  const ReadPattern pattern = RowSubset::classify_read(slice, reads.group_component_count);
  reads.add_sample(pattern);
  reads.now = command.now;
  if (pattern == ReadPattern::leading_rows || pattern == ReadPattern::group_rows) {
    RecentLimit& limit =
        pattern == ReadPattern::leading_rows ? reads.leading_limit : reads.group_limit;
    limit.current = std::max<uint8_t>(limit.current, slice.row_limit);
  } else if (GroupHeads::can_serve_slice(slice)) {
    reads.group_component_count = slice.group_component_count;
  } else if (!slice.ranges.empty() && reads.get_share(ReadPattern::grouped) < kNegligibleShare) {
    ByteReader reader(slice.ranges);
    reads.group_component_count = count_components(read_range(reader).start);
  }
}

void DemotionPlanner::record_invalidation(TableId table_id) {
  tables_[table_id].add_sample(ReadPattern::other);
}

bool DemotionPlanner::needs_whole_partitions(TableId table_id) const {
  const auto table = tables_.find(table_id);
  return table == tables_.end() || table->second.get_share(ReadPattern::other) > kMaxOtherShare;
}

DemotionPlanner::Plan DemotionPlanner::plan_demotions(TableId table_id, const RowSubset& current,
                                                      Bytes partition) const {
  Plan plan{{.subset = current, .size_bytes = partition.size()}};
  if (needs_whole_partitions(table_id)) return plan;
  const TableReads& reads = tables_.at(table_id);
  const RowSubset largest = reads.get_largest_subset(current);
  const RowSubset::Sizes sizes = largest.measure_sizes(partition);

  // The leading rows serve the reads of the groups among them. Their share of the groups is about
  // their share of the bytes: the other heads are what `heads_and_leading_bytes` adds.
  const float leading_group_share =
      1 - static_cast<float>(sizes.heads_and_leading_bytes - sizes.leading_bytes) /
              static_cast<float>(std::max<size_t>(sizes.heads_bytes, 1));
  const auto compute_read_share = [&](const RowSubset& subset) {
    if (subset.is_whole_partition()) return 1.0F;
    float share = 0;
    if (subset.group_component_count == reads.group_component_count) {
      share += reads.get_share(ReadPattern::grouped) +
               reads.get_share(ReadPattern::group_rows) *
                   (subset.group_depth >= reads.group_limit.get_limit() ? 1
                    : subset.leading_row_count != 0                     ? leading_group_share
                                                                        : 0);
    }
    if (subset.leading_row_count >= reads.leading_limit.get_limit())
      share += reads.get_share(ReadPattern::leading_rows);
    return share;
  };
  std::array<Step, 3> candidates{{{largest, sizes.subset_bytes},
                                  {largest, sizes.heads_and_leading_bytes},
                                  {largest, sizes.heads_bytes}}};
  candidates[1].subset.group_depth = candidates[2].subset.group_depth = 1;
  candidates[2].subset.leading_row_count = 0;

  // Each step is followed by the candidate, if any, that loses fewer reads per byte than the others
  // and the eviction.
  while (true) {
    Step& step = plan.back();
    const size_t entry_bytes = entry_overhead_bytes_ + step.size_bytes;
    const float read_share = compute_read_share(step.subset);
    step.weight = read_share;
    const Step* next_step = nullptr;
    for (const Step& candidate : candidates) {
      if (candidate.size_bytes + entry_bytes / kMinSavingDivisor >= step.size_bytes) continue;
      const float weight = std::max(read_share - compute_read_share(candidate.subset), kMinShare) *
                           entry_bytes / (step.size_bytes - candidate.size_bytes);
      if (weight >= step.weight) continue;
      step.weight = weight;
      next_step = &candidate;
    }
    if (next_step == nullptr) return plan;
    plan.push_back(*next_step);
  }
}

}  // namespace widecore::storage
