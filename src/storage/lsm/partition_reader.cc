#include "storage/lsm/partition_reader.h"

#include <algorithm>

#include "model/merge.h"

namespace widecore::storage {
namespace {

// The input size of one merge, which cannot yield.
constexpr size_t kMaxMergeSize = 48_KiB;
// Reading this many unneeded bytes costs less than another request.
constexpr uint64_t kMaxCoalescedGap = 16_KiB;
// The bytes prefetched from each run: an estimate from the row limit, doubled in each later round.
constexpr uint64_t kEstimatedRowSize = 160;
constexpr uint64_t kMaxPrefetchSize = 256_KiB;
// A larger block is one large row, and is read only once it is needed.
constexpr uint64_t kMaxPrefetchedBlockSize = 1_MiB;
// Readers of more than this take turns, so that their memory does not add up.
constexpr uint64_t kMaxConcurrentReadSize = 32_MiB;
constexpr Duration kLargeReadTimeout = 5s;
// Bounds the index entries that one grouped prefetch examines.
constexpr size_t kMaxPrefetchBlockCount = 128;
// Bounds the index entries that one find_consecutive_blocks() examines.
constexpr BlockIndex kMaxDeadBlockCount = 8192;

// Returns the first block after `block` that may hold the start of a group.
BlockIndex find_next_group_block(const SSTableIndex& index, const LargePartition& partition,
                                 BlockIndex block, size_t group_component_count) {
  const Bytes end = index.get_position_range(partition, block).end;
  const Bytes group = get_prefix(end, group_component_count);
  if (group.size() == end.size() || get_prefix(end, group_component_count - 1) == group) {
    return block + 1;
  }
  return index.find_row_block(partition, std::string(group) + kAfterSuffix, false);
}

bool has_entries_in(Bytes block, PositionRange range) {
  EntryCursor entry(block);
  entry.advance_past(range.start);
  return entry.is_valid() &&
         (compare_positions(entry.get_position(), range.end) < 0 || entry.get_range_tombstone());
}

}  // namespace

OwnedRange find_leading_gap(Bytes block, PositionRange range, bool is_reversed) {
  OwnedRange gap{std::string(range.start), std::string(range.end)};
  EntryCursor entry(block);
  if (is_reversed) {
    std::optional<EntryCursor> previous;
    for (; entry.is_valid() && entry.get_position() < range.end; entry.advance()) previous = entry;
    if (entry.is_valid() && entry.get_range_tombstone()) return {};
    if (!previous) return gap;
    const Bytes position = previous->get_position();
    gap.start = std::max(gap.start, previous->is_row()
                                        ? std::string(get_row_prefix(position)) + kAfterSuffix
                                        : std::string(position));
    return gap;
  }
  entry.advance_past(range.start);
  if (!entry.is_valid()) return gap;
  if (entry.get_range_tombstone()) return {};
  const Bytes position = entry.get_position();
  gap.end = std::min(range.end, entry.is_row() ? get_row_prefix(position) : position);
  return gap;
}

void find_newer_deletion(Bytes block, PositionRange range, bool is_reversed, DeletedRange& newest) {
  // Only a marker starts or ends a range tombstone, and it has the one that ends at it.
  Bytes start = range.start;
  for (EntryCursor entry(block); entry.is_valid(); entry.advance()) {
    const Bytes position = entry.get_position();
    if (entry.is_row() || position <= range.start) continue;
    if (is_reversed && position < range.end) {
      start = position;
      continue;
    }
    const Tombstone tombstone = entry.get_range_tombstone();
    if (tombstone && !newest.tombstone.covers(tombstone.timestamp)) {
      newest = {{std::string(start), std::string(std::min(position, range.end))}, tombstone};
    }
    return;
  }
}

bool has_dead_block_at(const TableVersion& version, const PartitionKey& key, Bytes boundary) {
  return std::ranges::any_of(version.find_sstables(key.token), [&](const SSTable* sstable) {
    const SSTableIndex& index = sstable->get_index();
    const LargePartition* large = index.find_large_partition(key.token, key.bytes);
    return large && index.is_dead_before(*large, index.find_row_block(*large, boundary, false),
                                         sstable->get_cleanup_rule(key.token).replicated_horizon);
  });
}

Task<Result<>> PartitionReader::open_partition(TableSnapshot snapshot, PartitionKey key,
                                               Slice slice, LostSpanPolicy policy) {
  reset_partition(slice);
  snapshot_ = std::move(snapshot);
  if (policy == LostSpanPolicy::fail) {
    CO_RETURN_IF_ERROR(snapshot_->check_span_is_intact({key.token, key.token}));
  }
  for (const SSTable* sstable : snapshot_->find_sstables(key.token)) plan_lookup(*sstable, key);
  if (extents_.empty() && sources_.empty()) co_return {};
  CO_RETURN_IF_ERROR(co_await load_planned_extents());
  CO_RETURN_IF_ERROR(add_loaded_records(key));
  merge_source_headers();
  co_return {};
}

void PartitionReader::reset_partition(const Slice& slice) {
  slice_ = slice;
  // Unlike clear(), resize() keeps the allocation.
  sources_.resize(0);
  extents_.resize(0);
  large_read_permit_.release();
  stored_size_ = 0;
  header_ = {};
  has_limited_range_ = false;
  dead_horizon_ = 0;
  partition_tombstone_ = {};
  deletion_.reset();
  const uint64_t row_size = slice.group_component_count == 0 ? kEstimatedRowSize : 8_KiB;
  prefetch_size_ = std::min(slice.row_limit * row_size, kMaxPrefetchSize);
}

Task<Result<>> PartitionReader::load_planned_extents() {
  uint64_t size = 0;
  for (const Extent& extent : extents_) size += extent.get_size();
  if (size <= kMaxConcurrentReadSize) [[likely]] {
    large_read_permit_.release();
  } else if (!large_read_permit_) {
    return load_large_extents();
  }
  return load_extents({extents_.data(), extents_.size()});
}

Task<Result<>> PartitionReader::load_large_extents() {
  SSTableContext& context = extents_.front().get_sstable()->get_context();
  if (is_background(get_scheduling_class())) {
    large_read_permit_ = co_await context.background_large_read_slot.acquire();
  } else {
    large_read_permit_ = co_await context.foreground_large_read_slot.acquire(
        1, get_monotonic_time() + kLargeReadTimeout);
  }
  if (!large_read_permit_) {
    co_return make_error(ErrorCode::overloaded, "too many reads of rows above {} bytes are waiting",
                         kMaxConcurrentReadSize);
  }
  co_return co_await load_extents({extents_.data(), extents_.size()});
}

void PartitionReader::add_source(const Source& source) {
  sources_.push_back(source);
  stored_size_ += source.record_partition.size();
  if (source.large) {
    stored_size_ +=
        source.sstable->get_index().estimate_uncompressed_size(source.large->row_blocks);
  }
}

uint64_t PartitionReader::get_row_block_bytes() const {
  uint64_t size = 0;
  for (const Source& source : sources_) {
    if (source.large) size += source.sstable->get_index().get_size(source.large->row_blocks);
  }
  return size;
}

uint64_t PartitionReader::get_passed_row_block_bytes() const {
  uint64_t size = 0;
  for (const Source& source : sources_) {
    if (!source.large || source.current_block <= source.large->row_blocks.first) continue;
    size += source.sstable->get_index().get_size(
        {source.large->row_blocks.first, source.current_block});
  }
  return size;
}

void PartitionReader::plan_lookup(const SSTable& sstable, const PartitionKey& key) {
  const SSTableIndex& index = sstable.get_index();
  // There are several blocks only if the partition is large, or if keys have equal tokens.
  const BlockSpan blocks = index.find_blocks({key.token, key.token});
  if (const LargePartition* large = blocks.end - blocks.first > 1
                                        ? index.find_large_partition(key.token, key.bytes)
                                        : nullptr) {
    add_source({.sstable = &sstable, .large = large});
    if (finds_dead_ranges_) {
      const WallSeconds horizon = sstable.get_cleanup_rule(key.token).replicated_horizon;
      if (index.purge_statistics.min_purge_time < horizon) dead_horizon_ = horizon;
    }
    const BlockIndex first_row_block = large->row_blocks.first;
    if (large->has_header) {
      extents_.emplace_back(sstable, BlockSpan{first_row_block - 1, first_row_block});
    }
    return plan_row_reads(sources_.back(), {}, /*omits_dead_blocks=*/true);
  }
  for (BlockIndex block = blocks.first; block < blocks.end; ++block) {
    if (!index.has_flag(block, kIsRowBlock)) {
      extents_.emplace_back(sstable, BlockSpan{block, block + 1});
    }
  }
}

Result<> PartitionReader::add_loaded_records(const PartitionKey& key) {
  for (const Extent& extent : extents_) {
    const SSTable* sstable = extent.get_sstable();
    const BlockIndex block = extent.get_blocks().first;
    if (sstable->get_index().has_flag(block, kIsRowBlock)) continue;
    ASSIGN_OR_RETURN(Bytes records, extent.get_payload(block));
    while (!records.empty()) {
      const Record record = consume_record(records);
      if (record.token > key.token) break;
      if (record.token != key.token || record.key != key.bytes) continue;
      if (record.is_large) {
        std::ranges::find(sources_, sstable, &Source::sstable)->record_partition = record.partition;
      } else {
        add_source({.sstable = sstable, .record_partition = record.partition});
      }
    }
  }
  return {};
}

void PartitionReader::merge_source_headers() {
  absl::InlinedVector<PartitionHeader, 4> headers;
  for (const Source& source : sources_) {
    const PartitionHeader header = parse_partition(source.record_partition).header;
    if (!header.is_empty()) headers.push_back(header);
  }
  if (headers.size() == 1) header_ = headers.front();
  if (headers.size() > 1) {
    merged_header_.clear();
    merge_headers(headers, merged_header_);
    header_ = parse_partition(merged_header_).header;
  }
  if (header_.tombstone) omit_covered_versions(header_.tombstone);
}

void PartitionReader::omit_covered_versions(Tombstone tombstone) {
  if (!partition_tombstone_.covers(tombstone.timestamp)) partition_tombstone_ = tombstone;
  for (Source& source : sources_) {
    // What remains is the record, which has only the header.
    if (source.large && source.sstable->get_index().is_covered(*source.large, tombstone)) {
      stored_size_ -=
          source.sstable->get_index().estimate_uncompressed_size(source.large->row_blocks);
      source.large = nullptr;
    }
  }
}

Result<> PartitionReader::omit_deleted_blocks(PositionRange needed, DeletedRange unflushed) {
  if (std::ranges::none_of(sources_, [](const Source& source) { return source.large != nullptr; }))
    return {};
  deletion_ = std::make_unique<DeletedRange>(std::move(unflushed));
  for (Source& source : sources_) {
    Bytes block = parse_partition(source.record_partition).entries;
    PositionRange range = needed;
    if (source.large) {
      const SSTableIndex& index = source.sstable->get_index();
      source.current_block = index.find_row_block(
          *source.large, slice_.is_reversed ? needed.end : needed.start, slice_.is_reversed);
      const Extent* extent = find_extent(source);
      if (extent == nullptr) continue;
      ASSIGN_OR_RETURN(block, extent->get_payload(source.current_block));
      range = intersect_range(range, index.get_position_range(*source.large, source.current_block));
    }
    find_newer_deletion(block, range, slice_.is_reversed, *deletion_);
  }
  return {};
}

// Data with the timestamp of the tombstone may be what holds it.
Tombstone PartitionReader::get_earlier_tombstone() const {
  Tombstone tombstone = deletion_->tombstone;
  if (tombstone) --tombstone.timestamp;
  return tombstone;
}

bool PartitionReader::is_under_partition_tombstone(const Source& source, BlockIndex block) const {
  return partition_tombstone_ && source.large &&
         source.sstable->get_index().is_block_covered(*source.large, block, partition_tombstone_);
}

bool PartitionReader::is_deleted_at_boundary(const Source& source) const {
  if (is_under_partition_tombstone(source, source.current_block)) return true;
  return deletion_ && source.large &&
         deletion_->range.includes_boundary(boundary_, slice_.is_reversed) &&
         source.sstable->get_index().is_block_covered(*source.large, source.current_block,
                                                      get_earlier_tombstone());
}

// Returns the deleted positions of the consecutive covered blocks from the current block on.
PositionRange PartitionReader::find_deleted_blocks(const Source& source) const {
  if (is_under_partition_tombstone(source, source.current_block)) {
    return find_consecutive_blocks(
        source, [&](BlockIndex block) { return is_under_partition_tombstone(source, block); });
  }
  const SSTableIndex& index = source.sstable->get_index();
  const Tombstone tombstone = get_earlier_tombstone();
  const PositionRange range = deletion_->range.get_view();
  if (index.is_covered(*source.large, tombstone)) return range;
  return intersect_range(range, find_consecutive_blocks(source, [&](BlockIndex block) {
                           return index.is_block_covered(*source.large, block, tombstone);
                         }));
}

bool PartitionReader::is_block_dead(const Source& source, BlockIndex block) const {
  return source.large &&
         source.sstable->get_index().is_dead_before(*source.large, block, dead_horizon_);
}

PositionRange PartitionReader::find_dead_blocks(const Source& source) const {
  return find_consecutive_blocks(source,
                                 [&](BlockIndex block) { return is_block_dead(source, block); });
}

// Returns the positions of the current block of `source`, and of the included blocks that follow.
PositionRange PartitionReader::find_consecutive_blocks(
    const Source& source, absl::FunctionRef<bool(BlockIndex)> is_included) const {
  const SSTableIndex& index = source.sstable->get_index();
  BlockIndex last = source.current_block;
  for (BlockIndex count = 1; count < kMaxDeadBlockCount; ++count) {
    const BlockIndex next = slice_.is_reversed ? last - 1 : last + 1;
    if (!source.large->row_blocks.contains_block(next) || !is_included(next)) break;
    last = next;
  }
  const auto [low, high] = std::minmax(source.current_block, last);
  return {index.get_position_range(*source.large, low).start,
          index.get_position_range(*source.large, high).end};
}

Task<Result<OwnedRange>> PartitionReader::find_dead_range(PositionRange needed) {
  boundary_ = slice_.is_reversed ? needed.end : needed.start;
  bool has_dead_block = false;
  for (Source& source : sources_) {
    if (!source.large) continue;
    const SSTableIndex& index = source.sstable->get_index();
    source.current_block = index.find_row_block(*source.large, boundary_, slice_.is_reversed);
    const bool is_dead = is_block_dead(source, source.current_block);
    has_dead_block |= is_dead;
    needed = intersect_range(
        needed, is_dead ? find_dead_blocks(source)
                        : index.get_position_range(*source.large, source.current_block));
  }
  if (!has_dead_block) co_return OwnedRange();
  OwnedRange range{std::string(needed.start), std::string(needed.end)};
  CO_RETURN_IF_ERROR(co_await load_current_blocks(/*omits_dead_blocks=*/true));
  for (const Source& source : sources_) {
    if (is_block_dead(source, source.current_block)) continue;
    Bytes block = parse_partition(source.record_partition).entries;
    if (source.large) {
      CO_ASSIGN_OR_RETURN(block, find_extent(source)->get_payload(source.current_block));
    }
    range = find_leading_gap(block, range.get_view(), slice_.is_reversed);
    if (range.get_view().is_empty()) break;
  }
  co_return range;
}

std::optional<std::span<const Bytes>> PartitionReader::get_whole_versions() {
  if (stored_size_ > kMaxMergeSize && sources_.size() > 1) return std::nullopt;
  versions_.resize(0);
  for (const Source& source : sources_) {
    if (source.large) return std::nullopt;
    versions_.push_back(source.record_partition);
  }
  return versions_;
}

// Appends extents for the blocks of `source` that the slice probably needs next within `unread`.
void PartitionReader::plan_row_reads(const Source& source, PositionRange unread,
                                     bool omits_dead_blocks) {
  absl::InlinedVector<PositionRange, 2> ranges;
  if (slice_.ranges.empty()) ranges.push_back(unread);
  for (ByteReader reader(slice_.ranges); !reader.is_at_end();) {
    const PositionRange range = intersect_range(read_range(reader), unread);
    if (!range.is_empty()) ranges.push_back(range);
  }
  if (slice_.is_reversed) std::ranges::reverse(ranges);

  const SSTableIndex& index = source.sstable->get_index();
  absl::InlinedVector<BlockIndex, 16> blocks;
  // The first block of a range does not count, because the range may start at its very end.
  uint64_t planned_size = 0;
  const auto has_capacity = [&] {
    return planned_size < prefetch_size_ && blocks.size() < kMaxPrefetchBlockCount;
  };
  for (const PositionRange range : ranges) {
    if (!has_capacity()) break;
    BlockIndex first = index.find_row_block(*source.large, range.start, false);
    BlockIndex last = index.find_row_block(*source.large, range.end, true);
    blocks.push_back(slice_.is_reversed ? last : first);
    while (first < last && has_capacity()) {
      if (slice_.is_reversed) {
        --last;
      } else if (slice_.group_component_count == 0) {
        ++first;
      } else {
        first = find_next_group_block(index, *source.large, first, slice_.group_component_count);
        if (first > last) break;
      }
      const BlockIndex block = slice_.is_reversed ? last : first;
      const uint64_t block_size = index.get_size({block, block + 1});
      planned_size += block_size;
      if (block_size <= kMaxPrefetchedBlockSize) blocks.push_back(block);
    }
  }

  if (dead_horizon_ != 0 && omits_dead_blocks) {
    const auto removed = std::ranges::remove_if(
        blocks, [&](BlockIndex block) { return is_block_dead(source, block); });
    blocks.erase(removed.begin(), removed.end());
  }
  std::ranges::sort(blocks);
  for (size_t position = 0; position < blocks.size();) {
    BlockSpan span{blocks[position], blocks[position] + 1};
    for (++position; position < blocks.size(); ++position) {
      const BlockIndex block = blocks[position];
      if (block > span.end && index.get_size({span.end, block}) > kMaxCoalescedGap) break;
      span.end = block + 1;
    }
    extents_.emplace_back(*source.sstable, span);
  }
}

const Extent* PartitionReader::find_extent(const Source& source) const {
  const auto has_block = [&](const Extent& extent) {
    return extent.contains_block(*source.sstable, source.current_block);
  };
  if (source.scanned_extent && has_block(*source.scanned_extent)) return source.scanned_extent;
  const auto extent = std::ranges::find_if(extents_, has_block);
  return extent == extents_.end() ? nullptr : &*extent;
}

// Replaces the row extents of each source that lacks its current block.
Task<Result<>> PartitionReader::load_current_blocks(bool omits_dead_blocks) {
  const auto remove_row_extents = [&](const Source& source) {
    const auto removed = std::ranges::remove_if(extents_, [&](const Extent& extent) {
      return extent.get_sstable() == source.sstable &&
             source.large->row_blocks.contains_block(extent.get_blocks().first);
    });
    extents_.erase(removed.begin(), removed.end());
  };
  prefetch_size_ = std::min(prefetch_size_ * 2, kMaxPrefetchSize);
  for (const Source& source : sources_) {
    if (!source.large || find_extent(source)) continue;
    if (omits_dead_blocks ? is_block_dead(source, source.current_block)
                          : is_deleted_at_boundary(source)) {
      continue;
    }
    remove_row_extents(source);
    plan_row_reads(
        source,
        slice_.is_reversed ? PositionRange{.end = boundary_} : PositionRange{.start = boundary_},
        omits_dead_blocks || !is_block_dead(source, source.current_block));
    if (!find_extent(source)) {
      extents_.emplace_back(*source.sstable,
                            BlockSpan{source.current_block, source.current_block + 1});
    }
  }
  Result<> result = co_await load_planned_extents();
  if (!result) {
    for (const Source& source : sources_) {
      if (source.large) remove_row_extents(source);
    }
  }
  co_return result;
}

Task<Result<BlockVersions>> PartitionReader::read_block_versions(PositionRange needed) {
  boundary_ = slice_.is_reversed ? needed.end : needed.start;
  PositionRange range;
  bool is_loaded = true;
  for (Source& source : sources_) {
    if (!source.large) continue;
    const SSTableIndex& index = source.sstable->get_index();
    source.current_block = index.find_row_block(*source.large, boundary_, slice_.is_reversed);
    if (is_deleted_at_boundary(source)) [[unlikely]] {
      range = intersect_range(range, find_deleted_blocks(source));
      continue;
    }
    range = intersect_range(range, index.get_position_range(*source.large, source.current_block));
    is_loaded = is_loaded && find_extent(source) != nullptr;
  }
  if (!is_loaded) CO_RETURN_IF_ERROR(co_await load_current_blocks());
  if (has_limited_range_) range.start = boundary_;

  versions_.resize(0);
  size_t input_size = 0;
  PositionRange stored_range;
  for (const Source& source : sources_) {
    if (is_deleted_at_boundary(source)) continue;
    Bytes block = parse_partition(source.record_partition).entries;
    if (source.large) {
      CO_ASSIGN_OR_RETURN(block, find_extent(source)->get_payload(source.current_block));
    }
    if (!has_entries_in(block, range)) continue;
    versions_.push_back(block);
    input_size += block.size();
    stored_range = source.large ? source.sstable->get_index().get_position_range(
                                      *source.large, source.current_block)
                                : PositionRange();
  }
  is_version_exact_ = versions_.size() == 1 && stored_range == range;
  if (versions_.size() > 1 && input_size > kMaxMergeSize && !slice_.is_reversed) {
    limit_merge_size(range);
  }
  co_return BlockVersions{range, versions_};
}

// Narrows `range` so that the versions have about kMaxMergeSize bytes in it.
void PartitionReader::limit_merge_size(PositionRange& range) {
  has_limited_range_ = true;
  range.start = boundary_;
  const size_t quota = kMaxMergeSize / versions_.size();
  for (const Bytes block : versions_) {
    EntryCursor entry(block);
    entry.advance_past(range.start);
    for (size_t size = 0; entry.is_valid() && size <= quota; entry.advance()) {
      size += entry.get_bytes().size();
    }
    if (!entry.is_valid()) continue;
    const Bytes position = entry.get_position();
    range.end = std::min(range.end, entry.is_row() ? get_row_prefix(position) : position);
  }
}

Task<Result<MergedBlock>> PartitionReader::read_block(PositionRange needed) {
  CO_ASSIGN_OR_RETURN(const BlockVersions versions, co_await read_block_versions(needed));
  if (is_version_exact_ && !header_.tombstone) {
    co_return MergedBlock{versions.range, versions.blocks.front()};
  }
  merged_entries_.clear();
  merge_entries(versions.blocks, {header_.tombstone, versions.range}, merged_entries_);
  co_return MergedBlock{versions.range, merged_entries_};
}

}  // namespace widecore::storage
