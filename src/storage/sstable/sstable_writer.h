#pragma once

#include <deque>
#include <optional>

#include "model/partition_writer.h"
#include "storage/sstable/compression_sampler.h"
#include "storage/sstable/sstable.h"

namespace widecore::storage {

// A larger partition is stored in row blocks.
inline constexpr size_t kMaxRecordPartitionSize = 16_KiB;

struct SSTableWriterOptions {
  // Selects the file to recycle. It need not be exact.
  uint64_t expected_size = 4_MiB;
  // The SSTable is meant to stay in memory: it gets small blocks, and keeps its chunks while the
  // budget has capacity.
  bool is_resident = false;
  // Lookups do not usually read it, so compression pays even if it saves little.
  bool is_rarely_read = false;
  // A finished file is truncated if it exceeds its contents by more than this fraction.
  double max_slack_fraction = 1;
};

// Writes one SSTable. Partitions are added in ascending key order, all of one table. Adding only
// buffers; the caller bounds the buffer with write_buffered(). After an error, destroy the writer.
class SSTableWriter {
 public:
  SSTableWriter(SSTableContext& context, SSTableWriterOptions options);
  SSTableWriter(const SSTableWriter&) = delete;

  // Adds a whole encoded partition, without yielding.
  void add_partition(const PartitionKey& key, Bytes partition);

  // Announces about `size` further bytes, so that a large partition gets a file of its size.
  void reserve_space(uint64_t size) {
    options_.expected_size = std::max(options_.expected_size, size_ + size);
  }
  // Add a partition as blocks of ascending, disjoint ranges. The arguments are copied.
  void begin_partition(const PartitionKey& key, const PartitionHeader& header);
  void add_block(Bytes entries, PositionRange range);
  void end_partition();

  bool is_empty() const { return index_.first_tokens.empty(); }
  uint64_t get_size() const { return size_ + block_payload_.size(); }
  // Tells whether a partition with `key` belongs in another file of `target_size` bytes. All
  // partitions of one token are in one file.
  bool is_full_before(const PartitionKey& key, uint64_t target_size) const;

  bool is_buffer_full() const;
  // Waits for the writes of the previous call, and starts those of the full chunks.
  Task<Result<>> write_buffered();
  // Writes the rest and syncs it. Requires !is_empty().
  Task<Result<std::shared_ptr<SSTable>>> finish_sstable();

 private:
  // The file and the writes in flight, which may outlive the writer.
  struct Output;

  // The state between begin_partition() and end_partition().
  struct OpenPartition {
    PartitionKey key;
    ByteBuffer key_bytes;
    ByteBuffer header;
    bool has_header = false;
    bool is_large = false;
    // Entries that are not in a row block yet, and where their range starts.
    ByteBuffer pending;
    std::string pending_start;
    std::optional<EntryWriter> pending_writer;
  };

  void add_record(const PartitionKey& key, Bytes header, Bytes entries, bool is_large);
  ItemBounds record_statistics(const PartitionView& data);
  void add_row_block(Bytes entries, Bytes start);
  void split_pending(Bytes end, size_t max_kept_size);
  void select_format(TableId table_id);
  // `first_size` is that of the first record, or of all entries of a row block.
  void open_block(Token token, uint8_t flags, size_t first_size);
  void append_payload(Bytes bytes);
  void close_block();
  void append_compressed_block();
  void append_checksum();
  void start_checksum();
  void update_checksum();
  void append_bytes(Bytes bytes);
  Task<> build_filter();
  Task<Result<>> append_index();
  void seal_last_chunk();
  Task<Result<>> wait_for_writes();

  SSTableContext& context_;
  SSTableWriterOptions options_;
  const uint64_t salt_;
  const std::shared_ptr<Output> output_;
  SSTableIndex index_;
  ResidentCopy resident_copy_;
  std::deque<Token> tokens_;
  PurgeStatisticsBuilder purge_statistics_;
  OpenPartition partition_;
  size_t row_block_size_;
  ByteBuffer record_prefix_;

  uint64_t size_ = 0;
  CompressionSampler sampler_;
  // A block that is to be compressed collects in `block_payload_`, and any other in the chunks.
  bool is_block_buffered_ = false;
  ByteBuffer block_payload_;
  std::optional<uint64_t> open_block_offset_;
  uint32_t checksum_ = 0;  // Of the open block, up to checksum_offset_.
  uint64_t checksum_offset_ = 0;
  AlignedBuffer current_chunk_;
  std::vector<AlignedBuffer> full_chunks_;
  size_t written_chunk_count_ = 0;
};

}  // namespace widecore::storage
