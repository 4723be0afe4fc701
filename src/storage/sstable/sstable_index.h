#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>
#include <vector>

#include "base/result.h"
#include "model/compression.h"
#include "model/position.h"
#include "storage/sstable/bloom_filter.h"
#include "storage/sstable/purge_statistics.h"
#include "storage/sstable/token_span.h"

// The metadata of an SSTable, which stays in memory. docs/internals/sstable-format.md specifies it.
namespace widecore::storage {

using BlockIndex = uint32_t;

// The blocks from `first` up to, but excluding, `end`.
struct BlockSpan {
  BlockIndex first = 0;
  BlockIndex end = 0;

  bool contains_block(BlockIndex block) const { return first <= block && block < end; }
};

enum BlockFlag : uint8_t {
  kIsRowBlock = 1,          // Entries of a large partition. Any other block holds records.
  kHasSeveralTokens = 2,    // The records have more than one token.
  kContinuesLastToken = 4,  // The previous block ends with this block's first token.
  kIsCompressed = 8,        // With the codec of SSTableIndex::compression.
};

// A partition that is stored as one record with its header, followed by row blocks.
struct LargePartition {
  Token token = 0;
  BlockSpan row_blocks;  // The header is in the block before them.
  // The index of the key in the string table. The start boundaries of all row blocks but the first
  // follow it.
  uint32_t key_string = 0;
  uint32_t has_header = 0;
};

struct SSTableIndex {
  static constexpr int kFlagBits = 8;
  static constexpr uint32_t kLatestFormatVersion = 5;

  uint32_t format_version = kLatestFormatVersion;
  TableId table_id;
  Token first_token = 0;  // Repeats first_tokens[0], which saves a lookup one cache miss.
  Token last_token = 0;
  uint64_t data_size = 0;
  // The table's setting when the file was written, even if no block was worth compressing.
  Compression compression = Compression::none;
  uint64_t saved_size = 0;  // How much larger `data_size` would be without compression.
  uint64_t row_count = 0;   // 0 before format version 4.
  BloomFilter filter;
  // Not stored. The token span is cut into equal slots, and this has, for each slot and for the
  // end, the first block that starts in or after it. A lookup thus searches about one cache line.
  std::vector<BlockIndex> slot_blocks;
  std::vector<Token> first_tokens;          // One for each block; never empty.
  std::vector<uint64_t> offsets_and_flags;  // One for each block.
  std::vector<LargePartition> large_partitions;
  std::vector<uint32_t> string_ends;
  std::vector<char> string_bytes;
  PurgeStatistics purge_statistics;
  // These are empty in format version 1. They have the ItemBounds of the row blocks.
  std::vector<Timestamp> max_timestamps;        // One for each large partition.
  std::vector<WallSeconds> max_purge_times;     // One for each string, and thus for each row block.
  std::vector<Timestamp> block_max_timestamps;  // The same, but empty before format version 4.

  BlockIndex get_block_count() const { return first_tokens.size(); }
  // `block` may equal get_block_count().
  uint64_t get_offset(BlockIndex block) const {
    return block == get_block_count() ? data_size : offsets_and_flags[block] >> kFlagBits;
  }
  uint64_t get_size(BlockSpan blocks) const {
    return get_offset(blocks.end) - get_offset(blocks.first);
  }
  uint64_t get_uncompressed_size() const { return data_size + saved_size; }
  // Assumes that all blocks compress equally.
  uint64_t estimate_uncompressed_size(BlockSpan blocks) const {
    return get_size(blocks) * (static_cast<double>(get_uncompressed_size()) / data_size);
  }
  bool has_flag(BlockIndex block, BlockFlag flag) const { return offsets_and_flags[block] & flag; }
  TokenSpan get_token_span() const { return {first_token, last_token}; }
  // Returns the tokens that `block` may hold.
  TokenSpan get_token_span(BlockIndex block) const;
  size_t get_memory_size() const;

  // Adds a bounded number of slot_blocks, once the blocks are complete. Returns false when done.
  bool extend_slots();

  // The two stages of loading the memory that a lookup of `token`, within get_token_span(), uses.
  void prefetch_filter_and_slot(Token token) const;
  void prefetch_blocks(Token token) const;
  // Returns the blocks that may hold tokens of `span`. The first of them holds records.
  BlockSpan find_blocks(TokenSpan span) const;
  // Returns a lower bound, not below `token`, of the next stored token.
  std::optional<Token> find_next_token(Token token) const;
  // Returns the longest prefix of `blocks` within `max_size` bytes, but at least one block.
  BlockSpan limit_size(BlockSpan blocks, uint64_t max_size) const;

  const LargePartition* find_large_partition(Token token, Bytes key) const;
  // Returns the row block that holds the positions just after `boundary`, or just before it.
  BlockIndex find_row_block(const LargePartition& partition, Bytes boundary, bool is_before) const;
  PositionRange get_position_range(const LargePartition& partition, BlockIndex block) const;
  // Whether `tombstone` is known to cover all row blocks of `partition`.
  bool is_covered(const LargePartition& partition, Tombstone tombstone) const {
    return !max_timestamps.empty() && tombstone &&
           tombstone.covers(max_timestamps[&partition - large_partitions.data()]);
  }
  // The same for one row block.
  bool is_block_covered(const LargePartition& partition, BlockIndex block,
                        Tombstone tombstone) const {
    if (block_max_timestamps.empty()) return is_covered(partition, tombstone);
    return tombstone &&
           tombstone.covers(
               block_max_timestamps[partition.key_string + (block - partition.row_blocks.first)]);
  }
  // Whether all of the row block is known to have expired, or been deleted, before `time`.
  bool is_dead_before(const LargePartition& partition, BlockIndex block, WallSeconds time) const {
    return !max_purge_times.empty() &&
           max_purge_times[partition.key_string + (block - partition.row_blocks.first)] < time;
  }
  // Returns the index of the new string.
  uint32_t append_string(Bytes bytes);
  Bytes get_string(uint32_t index) const;

  // Returns the consecutive parts of the encoding. They point into this object and into `header`.
  absl::InlinedVector<Bytes, 8> encode_parts(ByteBuffer& header) const;
  // `encoded` must have passed its checksum. Errors: corruption, unsupported_version.
  static Result<SSTableIndex> decode_from(Bytes encoded);
};

}  // namespace widecore::storage
