#pragma once

#include <span>
#include <vector>

#include "runtime/task.h"
#include "storage/sstable/token_span.h"

// Estimates from the indexes of one core's SSTables. They need no disk read, and omit memtables.
namespace widecore::storage {

class Store;

struct SizeEstimate {
  uint64_t bytes = 0;
  double partition_count = 0;
};

// The contents of SSTables. A row or partition counts once for each run that has it.
struct StoredVolume {
  double uncompressed_bytes = 0;
  double partition_count = 0;
  double row_count = 0;  // Omits the files before format version 4.
};

struct PartitionSize {
  uint64_t bytes = 0;
  Token token = 0;

  auto operator<=>(const PartitionSize&) const = default;
};

// Returns an estimate for each of `spans`.
Task<std::vector<SizeEstimate>> estimate_sizes(Store& store, TableId table_id,
                                               std::span<const TokenSpan> spans);

// Rougher than estimate_sizes(), and fast enough for each page of a scan.
StoredVolume estimate_volume(Store& store, TableId table_id, TokenSpan span);

// Returns the last token of the prefix of `span` that has about `uncompressed_bytes`, or
// `span.last` if it has less. It follows the blocks, because a core's tokens are not spread evenly.
Token find_prefix_end(Store& store, TableId table_id, TokenSpan span, uint64_t uncompressed_bytes);

// Returns the partitions of about 1 MiB and more, after keep_largest_partitions().
Task<std::vector<PartitionSize>> list_largest_partitions(Store& store, TableId table_id);
// Sorts `partitions` by descending size, and keeps 100 distinct ones.
void keep_largest_partitions(std::vector<PartitionSize>& partitions);

}  // namespace widecore::storage
