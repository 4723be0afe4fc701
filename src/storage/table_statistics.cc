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
constexpr BlockIndex kSampledBlockCount = 64;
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

// A partition that is in n SSTables counts 1/n in each. Returns the mean of that over a sample of
// the tokens in `file`.
double estimate_partition_weight(const TableVersion& version, const RunFile& file) {
  const SSTableIndex& index = file.sstable->get_index();
  std::vector<Token> tokens;
  const BlockIndex step = (file.blocks.end - file.blocks.first) / kSampledBlockCount + 1;
  for (BlockIndex block = file.blocks.first; block < file.blocks.end; block += step) {
    tokens.push_back(index.first_tokens[block]);
  }
  tokens.push_back(index.last_token);
  tokens.erase(std::ranges::unique(tokens).begin(), tokens.end());
  std::erase_if(tokens, [&](Token token) { return !file.span.overlaps_span({token, token}); });
  double weight_sum = 0;
  for (const Token token : tokens) {
    weight_sum += 1 / std::max(1.0, static_cast<double>(version.find_sstables(token).size()));
  }
  return tokens.empty() ? 1 : weight_sum / static_cast<double>(tokens.size());
}

double count_tokens(TokenSpan span) {
  return static_cast<double>(static_cast<uint64_t>(span.last) - static_cast<uint64_t>(span.first)) +
         1;
}

// The first and the last block count in proportion to their tokens within `span`.
double estimate_bytes(const SSTableIndex& index, TokenSpan span) {
  const auto estimate_block_bytes = [&](BlockIndex block) {
    const TokenSpan block_span = index.get_token_span(block);
    if (!block_span.overlaps_span(span)) return 0.0;
    return static_cast<double>(index.get_size({block, block + 1})) *
           count_tokens(block_span.intersect_with(span)) / count_tokens(block_span);
  };
  const auto [first, end] = index.find_blocks(span);
  if (first >= end) return 0;
  if (first + 1 == end) return estimate_block_bytes(first);
  return estimate_block_bytes(first) + static_cast<double>(index.get_size({first + 1, end - 1})) +
         estimate_block_bytes(end - 1);
}

double estimate_run_bytes(const Run& run, TokenSpan span) {
  double bytes = 0;
  for (const RunFile& file : run.get_files_from(span.first)) {
    if (file.span.first > span.last) break;
    const TokenSpan part = file.span.intersect_with(span);
    bytes += part == file.span ? static_cast<double>(file.size_bytes)
                               : estimate_bytes(file.sstable->get_index(), part);
  }
  return bytes;
}

// Returns the longest prefix of `span` in which no run has much more than `stored_bytes`.
TokenSpan limit_run_bytes(const TableVersion& version, TokenSpan span, uint64_t stored_bytes) {
  for (const auto& run : version.runs) {
    uint64_t remaining_bytes = stored_bytes;
    for (const RunFile& file : run->get_files_from(span.first)) {
      if (file.span.first > span.last) break;
      const SSTableIndex& index = file.sstable->get_index();
      const TokenSpan part = file.span.intersect_with(span);
      const BlockSpan blocks = index.find_blocks(part);
      if (blocks.first >= blocks.end) continue;
      if (index.get_size(blocks) > remaining_bytes) {
        const BlockIndex last_block = index.limit_size(blocks, remaining_bytes).end - 1;
        span.last = std::clamp(index.get_token_span(last_block).last, part.first, part.last);
        break;
      }
      remaining_bytes -= index.get_size(blocks);
    }
  }
  return span;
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
      const double partitions_per_byte = estimate_token_count(sstable.filter) *
                                         estimate_partition_weight(*snapshot, file) /
                                         static_cast<double>(sstable.data_size);
      for (size_t index = 0; index < spans.size(); ++index) {
        if (!file.span.overlaps_span(spans[index])) continue;
        const double bytes = estimate_bytes(sstable, file.span.intersect_with(spans[index]));
        estimates[index].bytes += static_cast<uint64_t>(std::llround(bytes));
        estimates[index].partition_count += bytes * partitions_per_byte;
      }
      co_await yield_if_needed();
    }
  }
  co_return estimates;
}

// The first file of each run stands for the others.
StoredVolume estimate_volume(Store& store, TableId table_id, TokenSpan span) {
  const TableSnapshot snapshot = store.get_tree().get_snapshot(table_id);
  StoredVolume volume;
  for (const auto& run : snapshot->runs) {
    const double bytes = estimate_run_bytes(*run, span);
    if (bytes == 0) continue;
    const SSTableIndex& sample = run->get_files_from(span.first).front().sstable->get_index();
    const double scale = bytes / static_cast<double>(sample.data_size);
    volume.uncompressed_bytes += scale * static_cast<double>(sample.get_uncompressed_size());
    volume.partition_count += scale * estimate_token_count(sample.filter);
    volume.row_count += scale * static_cast<double>(sample.row_count);
  }
  return volume;
}

// The largest run of a first estimate stands for the others.
Token find_prefix_end(Store& store, TableId table_id, TokenSpan span, uint64_t uncompressed_bytes) {
  if (span.is_empty()) return span.last;
  const TableSnapshot snapshot = store.get_tree().get_snapshot(table_id);
  span = limit_run_bytes(*snapshot, span, uncompressed_bytes);
  const double ratio =
      estimate_volume(store, table_id, span).uncompressed_bytes / uncompressed_bytes;
  if (ratio <= 1) return span.last;
  double max_run_bytes = 0;
  for (const auto& run : snapshot->runs) {
    max_run_bytes = std::max(max_run_bytes, estimate_run_bytes(*run, span));
  }
  return limit_run_bytes(*snapshot, span, static_cast<uint64_t>(max_run_bytes / ratio)).last;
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
