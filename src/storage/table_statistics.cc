#include "storage/table_statistics.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "runtime/scheduler.h"
#include "storage/lsm/lsm_tree.h"
#include "storage/store.h"

namespace widecore::storage {
namespace {

constexpr size_t kSampledFilterWordCount = 512;
constexpr uint64_t kMinListedBytes = 1_MiB;
constexpr size_t kMaxListedCount = 100;

// Inverts the expected share of set bits, 1 - exp(-probes * tokens / bits).
double estimate_token_count(const BloomFilter& filter) {
  const size_t word_count = std::min(filter.words.size(), kSampledFilterWordCount);
  double set_bit_count = 0;
  for (size_t index = 0; index < word_count; ++index) {
    set_bit_count += std::popcount(filter.words[index]);
  }
  const double set_share = set_bit_count / (64 * static_cast<double>(word_count) + 1);
  return -64 * static_cast<double>(filter.words.size()) * std::log1p(-set_share) /
         filter.probe_count;
}

uint64_t get_partition_bytes(const TableVersion& version, Token token, Bytes key) {
  uint64_t bytes = 0;
  for (const SSTable* sstable : version.find_sstables(token)) {
    const SSTableIndex& index = sstable->get_index();
    if (const LargePartition* partition = index.find_large_partition(token, key)) {
      bytes += index.estimate_uncompressed_size(partition->row_blocks);
    }
  }
  return bytes;
}

}  // namespace

Task<std::vector<SizeEstimate>> estimate_sizes(Store& store, TableId table_id,
                                               std::span<const TokenSpan> spans) {
  // NOLINTNEXTLINE(performance-unnecessary-copy-initialization): it is held across an await.
  const TableSnapshot snapshot = store.get_tree().get_snapshot(table_id);
  std::vector<SizeEstimate> estimates(spans.size());
  for (const auto& run : snapshot->runs) {
    for (const RunFile& file : run->files) {
      const SSTableIndex& sstable = file.sstable->get_index();
      const double partitions_per_byte =
          estimate_token_count(sstable.filter) / static_cast<double>(sstable.data_size);
      for (size_t index = 0; index < spans.size(); ++index) {
        if (!file.span.overlaps_span(spans[index])) continue;
        const uint64_t bytes =
            RunFile(file.sstable, file.span.intersect_with(spans[index])).size_bytes;
        estimates[index].bytes += bytes;
        estimates[index].partition_count += static_cast<double>(bytes) * partitions_per_byte;
      }
      co_await yield_if_needed();
    }
  }
  co_return estimates;
}

void keep_largest_partitions(std::vector<PartitionSize>& partitions) {
  std::ranges::sort(partitions, std::greater());
  partitions.erase(std::ranges::unique(partitions).begin(), partitions.end());
  partitions.resize(std::min(partitions.size(), kMaxListedCount));
}

Task<std::vector<PartitionSize>> list_largest_partitions(Store& store, TableId table_id) {
  // NOLINTNEXTLINE(performance-unnecessary-copy-initialization): it is held across an await.
  const TableSnapshot snapshot = store.get_tree().get_snapshot(table_id);
  std::vector<PartitionSize> partitions;
  for (const auto& run : snapshot->runs) {
    for (const RunFile& file : run->files) {
      const SSTableIndex& index = file.sstable->get_index();
      for (const LargePartition& part : index.large_partitions) {
        co_await yield_if_needed();
        // Some run has at least an equal share of each listed partition.
        if (index.estimate_uncompressed_size(part.row_blocks) * snapshot->runs.size() <
            kMinListedBytes)
          continue;
        const uint64_t bytes =
            get_partition_bytes(*snapshot, part.token, index.get_string(part.key_string));
        if (bytes >= kMinListedBytes) partitions.push_back({bytes, part.token});
        if (partitions.size() == 2 * kMaxListedCount) keep_largest_partitions(partitions);
      }
    }
  }
  keep_largest_partitions(partitions);
  co_return partitions;
}

}  // namespace widecore::storage
