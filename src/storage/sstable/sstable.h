#pragma once

#include <array>
#include <functional>
#include <map>
#include <memory>
#include <span>

#include "runtime/clock.h"
#include "runtime/synchronization.h"
#include "storage/sstable/block_codec.h"
#include "storage/sstable/cached_file.h"
#include "storage/sstable/file_pool.h"
#include "storage/sstable/resident_copy.h"
#include "storage/sstable/sstable_index.h"

namespace widecore::storage {

class SSTable;

struct SSTableFormat {
  uint32_t version = 4;  // The latest that every peer can read.
  Compression compression = Compression::none;

  auto operator<=>(const SSTableFormat&) const = default;
};

// What the SSTables of one core share. It must outlive them.
struct SSTableContext {
  SSTableContext(std::string directory, size_t resident_budget_bytes);

  SSTableFormat get_format(TableId table_id) const;
  void record_stored_format(TableId table_id, SSTableFormat format);

  FilePool file_pool;
  DescriptorCache descriptors;
  ResidentBudget resident_budget;
  // Called for each read that finds `span` of `sstable` corrupt.
  std::function<void(const SSTable& sstable, TokenSpan span)> report_corruption;
  // What compaction may remove from a partition, and reads may skip.
  std::function<CleanupRule(TableId, Token)> get_cleanup_rule = [](TableId, Token) {
    return CleanupRule();
  };
  // For new SSTables. It returns nothing while the node has no metadata.
  std::function<std::optional<SSTableFormat>(TableId)> select_format = [](TableId) {
    return std::nullopt;
  };
  // The newest format of each table's existing files, which applies until then.
  std::map<TableId, SSTableFormat> stored_formats;
  BlockCodec codec;
  // One reader at a time holds a very large row. Background work has its own slot, so that it does
  // not wait behind clients.
  Semaphore foreground_large_read_slot{1};
  Semaphore background_large_read_slot{1};
  MonotonicTime last_foreground_read_time = MonotonicTime::min();
  uint64_t unfinished_foreground_read_bytes = 0;
  Gauge& index_bytes;
  Counter& resident_read_count;
  Counter& foreground_read_count;
  Counter& foreground_read_bytes;
  Counter& background_read_bytes;
  Counter& written_bytes;
  Counter& compression_input_bytes;
  Counter& compression_saved_bytes;
};

// What the manifest stores to find and verify an SSTable.
struct SSTableDescriptor {
  uint64_t file_number = 0;
  // A random value that seeds every checksum, so that old contents of a recycled file are invalid.
  uint64_t salt = 0;
  uint64_t index_offset = 0;
  uint64_t index_size = 0;
  WIDECORE_FIELDS(file_number, salt, index_offset, index_size)
};

inline constexpr size_t kChecksumSize = sizeof(uint32_t);

// Returns the initial CRC of the block or index at `offset`.
inline uint32_t get_checksum_seed(uint64_t salt, uint64_t offset) {
  return static_cast<uint32_t>(mix_bits(salt + offset));
}

// A partition in a record block.
struct Record {
  Token token = 0;
  Bytes key;
  Bytes partition;  // Only the header, if `is_large`.
  bool is_large = false;
};

// Decodes and removes the first record of `records`, which must have passed their checksum.
inline Record consume_record(Bytes& records) {
  const char* source = records.data() + sizeof(Token);
  const size_t key_size = consume_varint(source);
  const Bytes key(source, key_size);
  source += key_size;
  const uint64_t size_and_flag = consume_varint(source);
  const Record record{load_little_endian<Token>(records.data()), key,
                      Bytes(source, size_and_flag >> 1), (size_and_flag & 1) != 0};
  records.remove_prefix(source + record.partition.size() - records.data());
  return record;
}

// Compaction's estimate of an SSTable's purgeable bytes. The manifest stores `deleted_bytes`.
struct GarbageEstimate {
  uint64_t bytes = 0;
  // What the step that wrote the SSTable could not purge. It does not count until `retry_time`.
  uint64_t residual_bytes = 0;
  MonotonicTime retry_time;
  bool must_be_rewritten = false;  // By the next requested compaction, even without garbage.
  uint64_t deleted_bytes = 0;      // Of the rows that tombstones of later flushes cover.
};

// An immutable file of the partitions of one table, in (token, key) order.
// Ownership: one core. Destruction frees the file for reuse.
class SSTable {
 public:
  SSTable(SSTableContext& context, SSTableDescriptor descriptor, File file, SSTableIndex index,
          ResidentCopy resident_copy);
  SSTable(const SSTable&) = delete;
  ~SSTable();

  // Errors: not_found; corruption: the index is truncated or fails its checksum;
  // unsupported_version; io_error.
  static Task<Result<std::shared_ptr<SSTable>>> open_existing(SSTableContext& context,
                                                              SSTableDescriptor descriptor);
  // The same for a file outside of the pool. `context` must then not write or remove files.
  static Task<Result<std::shared_ptr<SSTable>>> open_at_path(SSTableContext& context,
                                                             SSTableDescriptor descriptor,
                                                             std::string path);

  const SSTableDescriptor& get_descriptor() const { return descriptor_; }
  const std::string& get_path() const { return file_.get_path(); }
  SSTableContext& get_context() const { return context_; }
  const SSTableIndex& get_index() const { return index_; }
  CleanupRule get_cleanup_rule(Token token) const {
    return context_.get_cleanup_rule(index_.table_id, token);
  }
  GarbageEstimate& get_garbage() { return garbage_; }
  const GarbageEstimate& get_garbage() const { return garbage_; }
  ResidentCopy& get_resident_copy() { return resident_copy_; }
  // Reads a selected chunk into the resident copy.
  Task<Result<>> load_chunk(size_t chunk_index);
  // Reads `blocks` and the index from disk, and reports each corrupt part to the context.
  // Errors: io_error.
  Task<Result<>> verify_stored_data(BlockSpan blocks) const;
  // Returns PurgeStatistics::max_timestamp. The first call reads all blocks of a file whose format
  // does not store it. Errors: corruption, io_error.
  Task<Result<Timestamp>> find_max_timestamp();
  // Returns a part of the file, after verifying the blocks that it overlaps.
  // Errors: corruption, io_error. invalid_argument: the part ends after the index.
  Task<Result<ByteBuffer>> read_verified_bytes(uint64_t offset, size_t size) const;

 private:
  friend class Extent;

  SSTableContext& context_;
  const SSTableDescriptor descriptor_;
  mutable CachedFile file_;
  const SSTableIndex index_;
  ResidentCopy resident_copy_;
  GarbageEstimate garbage_;
  std::optional<Timestamp> scanned_max_timestamp_;
};

// Consecutive blocks of an SSTable, which must outlive it, that are read with one request.
class Extent {
 public:
  Extent() = default;
  Extent(const SSTable& sstable, BlockSpan blocks) : sstable_(&sstable), blocks_(blocks) {}

  const SSTable* get_sstable() const { return sstable_; }
  BlockSpan get_blocks() const { return blocks_; }
  uint64_t get_size() const { return sstable_->get_index().get_size(blocks_); }
  bool contains_block(const SSTable& sstable, BlockIndex block) const {
    return sstable_ == &sstable && blocks_.contains_block(block);
  }

  // Returns true if the extent is now loaded, and false if that needs the disk.
  bool try_load_from_memory();
  // Errors: corruption: the file is truncated; io_error.
  Task<Result<>> load_from_disk();
  // Verifies a block of a loaded extent and returns it as stored. Errors: corruption.
  Result<Bytes> verify_block(BlockIndex block) const;
  // Also decompresses it. The payload survives a move of the extent, but not a call for another
  // block of the same kind: row block or record block.
  Result<Bytes> get_payload(BlockIndex block) const;
  // The blocks of a loaded extent with their checksums, unverified.
  Bytes get_stored_bytes() const { return data_.view(); }

 private:
  struct DecompressedBlock {
    std::optional<BlockIndex> block;
    ByteBuffer payload;
  };

  Result<Bytes> decompress_block(BlockIndex block) const;
  std::unexpected<Error> report_corruption(BlockSpan blocks, std::string_view reason) const;

  const SSTable* sstable_ = nullptr;
  BlockSpan blocks_;
  AlignedBuffer data_;
  // The last record block and the last row block. Null until a block is compressed.
  mutable std::unique_ptr<std::array<DecompressedBlock, 2>> decompressed_;
};

// Loads those of `extents` that are not loaded yet, in one parallel round.
Task<Result<>> load_extents(std::span<Extent> extents);

}  // namespace widecore::storage
