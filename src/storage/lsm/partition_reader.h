#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include "model/partition_format.h"
#include "model/read_command.h"
#include "storage/lsm/lsm_options.h"
#include "storage/lsm/table_version.h"

namespace widecore::storage {

struct MergedBlock {
  PositionRange range;
  // The self-contained block of `range`, without what the partition tombstone covers.
  Bytes entries;
};

struct BlockVersions {
  PositionRange range;
  // One for each run with entries in `range`. They may extend beyond it, and hold data that the
  // partition tombstone covers: pass them to merge_entries().
  std::span<const Bytes> blocks;
};

// A PositionRange that owns its boundaries.
struct OwnedRange {
  std::string start;
  std::string end;

  PositionRange get_view() const { return {start, end}; }
  // Whether it has the positions just after `boundary`, or just before it.
  bool includes_boundary(Bytes boundary, bool is_before) const {
    return is_before ? start < boundary && boundary <= end : start <= boundary && boundary < end;
  }
};

struct DeletedRange {
  OwnedRange range;
  Tombstone tombstone;
};

// Replaces `newest` with the range tombstone that `block` has at the start of `range` (its end, if
// `is_reversed`) and its extent within `range`, if that tombstone is newer.
void find_newer_deletion(Bytes block, PositionRange range, bool is_reversed, DeletedRange& newest);

// Returns the longest part of `range`, from its start (its end, if `is_reversed`), in which `block`
// has neither a row nor a deletion. It may be empty.
OwnedRange find_leading_gap(Bytes block, PositionRange range, bool is_reversed);

// Whether a run has a *dead block* of the partition just after `boundary`: a row block that has
// only tombstones and expired cells from before CleanupRule::replicated_horizon.
bool has_dead_block_at(const TableVersion& version, const PartitionKey& key, Bytes boundary);

// Reads one partition from all runs of a table, in bounded memory:
//
//   co_await reader.open_partition(tree.get_snapshot(table_id), command.key, command.slice);
//   ResultBuilder builder(command, reader.get_header(), result);
//   while (!builder.is_finished()) {
//     MergedBlock block = co_await reader.read_block(builder.get_needed_range());
//     builder.consume_block(block.entries, block.range);
//   }
//
// Errors of all functions: corruption, io_error, overloaded (very large rows only). Calls must not
// overlap. A reader may be reused.
class PartitionReader {
 public:
  // Reads, in one parallel round, the header and the blocks that `slice` probably needs. A
  // partition that is small in a run is read whole. `slice` only guides prefetching and gives the
  // direction; its ranges must stay valid while the reader is used.
  Task<Result<>> open_partition(TableSnapshot snapshot, PartitionKey key, Slice slice = {},
                                LostSpanPolicy policy = LostSpanPolicy::fail);

  // If false, the header is empty and read_block() returns one empty block.
  bool has_partition() const { return !sources_.empty(); }
  // Merged from all runs. Valid until the reader is closed or reopened.
  const PartitionHeader& get_header() const { return header_; }
  // The total size of the partition's versions, without compression. It may be an estimate.
  uint64_t get_stored_size() const { return stored_size_; }
  // The bytes of its row blocks on disk.
  uint64_t get_row_block_bytes() const;
  // The part of those that precedes the block of the last forward read.
  uint64_t get_passed_row_block_bytes() const;
  // If the partition is small enough to merge at once and already loaded, returns its encoded
  // versions, which merge_partitions() accepts. Valid until the next call of any other function.
  std::optional<std::span<const Bytes>> get_whole_versions();

  // Returns a block whose range includes the start of `needed` (its end, if the slice is reversed),
  // and may extend beyond `needed` on both sides. If `needed` starts where the previous block
  // ended, so does this block. The views are valid until the next call, which may be given them.
  Task<Result<MergedBlock>> read_block(PositionRange needed);
  // As read_block(), for a caller that merges further inputs.
  Task<Result<BlockVersions>> read_block_versions(PositionRange needed);

  // Stops reading the row blocks that the partition tombstone `tombstone` covers entirely.
  void omit_covered_versions(Tombstone tombstone);

  // Does the same within the newest range tombstone at the start of `needed` (its end, if the slice
  // is reversed). That is one of the loaded blocks, or `unflushed`, which the caller must merge
  // with the blocks that it reads.
  Result<> omit_deleted_blocks(PositionRange needed, DeletedRange unflushed);

  // Call before open_partition(), if the caller will use find_dead_range().
  void enable_dead_ranges() { finds_dead_ranges_ = true; }
  bool may_have_dead_range() const { return dead_horizon_ != 0; }
  // Returns the part of `needed`, from its start (its end, if the slice is reversed), in which all
  // entries of all runs are in dead blocks, which are not read. It may be empty. The dead entries
  // hide nothing in any run, and all replicas have them, so a query may omit them unless a memtable
  // has entries in the range. It must not cache that, because they would hide a later backfill.
  Task<Result<OwnedRange>> find_dead_range(PositionRange needed);

 private:
  friend class TableScanner;

  // The version of the partition in one run.
  struct Source {
    const SSTable* sstable = nullptr;
    Bytes record_partition;
    const LargePartition* large = nullptr;
    const Extent* scanned_extent = nullptr;  // It may hold some row blocks.
    BlockIndex current_block = 0;
  };

  void reset_partition(const Slice& slice);
  void add_source(const Source& source);
  void plan_lookup(const SSTable& sstable, const PartitionKey& key);
  Result<> add_loaded_records(const PartitionKey& key);
  void merge_source_headers();
  void plan_row_reads(const Source& source, PositionRange unread, bool omits_dead_blocks);
  const Extent* find_extent(const Source& source) const;
  Tombstone get_earlier_tombstone() const;
  bool is_under_partition_tombstone(const Source& source, BlockIndex block) const;
  bool is_deleted_at_boundary(const Source& source) const;
  PositionRange find_deleted_blocks(const Source& source) const;
  PositionRange find_consecutive_blocks(const Source& source,
                                        absl::FunctionRef<bool(BlockIndex)> is_included) const;
  bool is_block_dead(const Source& source, BlockIndex block) const;
  PositionRange find_dead_blocks(const Source& source) const;
  Task<Result<>> load_current_blocks(bool omits_dead_blocks = false);
  Task<Result<>> load_planned_extents();
  Task<Result<>> load_large_extents();
  void limit_merge_size(PositionRange& range);

  TableSnapshot snapshot_;
  Slice slice_;
  absl::InlinedVector<Source, 8> sources_;
  uint64_t stored_size_ = 0;
  PartitionHeader header_;
  ByteBuffer merged_header_;
  absl::InlinedVector<Extent, 8> extents_;
  Semaphore::Permit large_read_permit_;  // Held while `extents_` are very large.
  uint64_t prefetch_size_ = 0;
  bool finds_dead_ranges_ = false;
  WallSeconds dead_horizon_ = 0;
  Tombstone partition_tombstone_;  // The newest argument of omit_covered_versions().
  std::unique_ptr<DeletedRange> deletion_;

  std::string boundary_;  // The side of the needed range that the current block includes.
  absl::InlinedVector<Bytes, 8> versions_;
  bool has_limited_range_ = false;
  bool is_version_exact_ = false;  // versions_ is one block of just the returned range.
  ByteBuffer merged_entries_;
};

}  // namespace widecore::storage
