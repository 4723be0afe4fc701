#include "storage/read_path.h"

#include "base/assert.h"
#include "storage/retained_blocks.h"

namespace widecore::storage {
namespace {

// Counts toward a scan's byte limit, so that a page of empty results is bounded too.
constexpr size_t kScannedPartitionOverhead = 16;
// Of a smaller partition, a grouped read caches the blocks, which also serve other reads.
constexpr size_t kMinHeadsOnlySize = 64_KiB;
// A result with more bytes for each live row is probably mostly dead.
constexpr size_t kMinSparseBytesPerLiveRow = 1_KiB;
// A repeated read yields once for this many blocks of deleted rows from disk.
constexpr size_t kDeletedBlocksPerYield = 64;
// After this many, a read fails if writes wait for the memtables that it pins.
constexpr size_t kMaxBlockingDeletedBlockCount = 1024;

bool has_live_static_cell(Bytes partition, WallSeconds now) {
  return CellCursor(parse_partition(partition).header.static_cells).has_live_cell(now);
}

// Advances `builder` over the leading part of `dead_range` in which no memtable has an entry.
bool try_skip_range(PositionRange dead_range, const PartitionVersions& versions, ReadPoint point,
                    ResultBuilder& builder) {
  if (dead_range.is_empty()) return false;
  ByteBuffer buffer;
  const BlockView unflushed = versions.merge_blocks({.range = dead_range}, point, {}, buffer);
  const OwnedRange gap = find_leading_gap(unflushed.entries, unflushed.range, point.is_reversed);
  if (gap.get_view().is_empty()) return false;
  builder.consume_block({}, gap.get_view());
  return true;
}

bool starts_with_marker(Bytes entries) {
  const EntryCursor entry(entries);
  return entry.is_valid() && !entry.is_row();
}

DeletedRange find_unflushed_deletion(const PartitionVersions& versions, PositionRange needed,
                                     ReadPoint point) {
  DeletedRange deletion;
  for (const PackedPartition* version : versions.get_versions()) {
    const BlockView block = version->get_block(point);
    find_newer_deletion(block.entries, intersect_range(needed, block.range), point.is_reversed,
                        deletion);
  }
  return deletion;
}

}  // namespace

class ReadPath::Snapshot final : public PartitionSnapshot {
 public:
  Snapshot(ReadPath& path, const PartitionKey& key, LostSpanPolicy policy)
      : path_(path),
        key_bytes_(key.bytes),
        key_(path.cache_.hash_key({key.table_id, key.token, key_bytes_})),
        policy_(policy),
        sstables_(path.tree_.get_snapshot(key.table_id)),
        frozen_versions_(path.memtables_.freeze_versions(key)),
        write_count_(path.get_write_count(key_.hash)),
        removal_count_(path.removal_count_) {
    for (const auto& version : frozen_versions_) versions_.add_version(version->get_partition());
  }

  PartitionKey get_key() const override { return key_.key; }

  Task<Result<>> read_slice(const ReadCommand& command, ReadResult& result) const override {
    WIDECORE_ASSERT(command.key == key_.key, "token={} is not that of the snapshot's partition",
                    command.key.token);
    // An ordinary read uses and fills the row cache, but would wait at the gate behind new reads.
    if (!command.bypass_cache && is_current() && path_.heap_gate_.is_closed()) {
      if (path_.try_read_cached(command, result)) co_return {};
    } else if (!command.bypass_cache && is_current()) {
      CO_RETURN_IF_ERROR(co_await path_.read_partition(command, result, policy_));
      if (is_current()) co_return {};
    }
    if (path_.heap_gate_.is_closed()) co_await path_.heap_gate_.wait_as_continuation();
    const HeapGate::Operation operation(path_.heap_gate_);
    PartitionReader reader;
    if (!command.bypass_cache) reader.enable_dead_ranges();
    CO_RETURN_IF_ERROR(co_await reader.open_partition(sstables_, key_.key, command.slice, policy_));
    co_return co_await path_.merge_partition(
        command, &versions_, reader.has_partition() ? &reader : nullptr, removal_count_, result);
  }

 private:
  bool is_current() const {
    return path_.get_write_count(key_.hash) == write_count_ &&
           path_.removal_count_ == removal_count_ &&
           path_.tree_.get_snapshot(key_.key.table_id) == sstables_;
  }

  ReadPath& path_;
  const std::string key_bytes_;
  const HashedKey key_;
  const LostSpanPolicy policy_;
  const TableSnapshot sstables_;
  const FrozenVersions frozen_versions_;
  PartitionVersions versions_;
  const uint32_t write_count_;
  const uint64_t removal_count_;
};

ReadPath::ReadPath(RowCache& cache, MemtableSet& memtables, const LsmTree& tree)
    : cache_(cache),
      memtables_(memtables),
      tree_(tree),
      heap_gate_(tree.get_context().unfinished_foreground_read_bytes),
      hit_count_(register_counter("widecore_cache_hits_total", "Reads served by the row cache.")),
      miss_count_(register_counter("widecore_cache_misses_total",
                                   "Reads that loaded from memtables and SSTables.")),
      shared_miss_count_(register_counter("widecore_cache_shared_misses_total",
                                          "Reads served by the load of another read.")) {}

bool ReadPath::try_read_cached(const ReadCommand& command, ReadResult& result) {
  if (command.bypass_cache ||
      !cache_.read_partition(cache_.hash_key(command.key), command, result)) {
    return false;
  }
  record_hit(command.key.table_id);
  if (result.has_more) evict_dead_rows(command, result);
  return true;
}

// Rows that were cached before they became dead would keep every read from skipping them.
void ReadPath::evict_dead_rows(const ReadCommand& command, const ReadResult& result) {
  const PartitionKey& key = command.key;
  if (result.live_row_count < command.slice.row_limit &&
      result.live_row_count < result.partition.size() / kMinSparseBytesPerLiveRow &&
      has_dead_block_at(*tree_.get_snapshot(key.table_id), key, result.resume_position)) {
    cache_.remove_partition(cache_.hash_key(key));
  }
}

bool ReadPath::try_read_absent(const ReadCommand& command, ReadResult& result) {
  const PartitionKey& key = command.key;
  memtables_.prefetch_unflushed(key);
  const TableVersion& version = *tree_.get_snapshot(key.table_id);
  if (!version.lost_spans.empty() || !version.find_sstables(key.token).empty() ||
      !MemtableSet::Pin(memtables_).collect_versions(key).is_empty()) {
    return false;
  }
  record_miss(command.key.table_id);
  select_from_partition(command, {}, result);
  return true;
}

Task<Result<>> ReadPath::read_partition(const ReadCommand& command, ReadResult& result,
                                        LostSpanPolicy policy) {
  if (command.bypass_cache) {
    co_return co_await load_partition(command, command.slice, policy, result);
  }
  WIDECORE_ASSERT(policy == LostSpanPolicy::fail, "incomplete data must not be cached");
  const HashedKey key = cache_.hash_key(command.key);
  ByteBuffer uncached_ranges;
  if (cache_.read_partition(key, command, result, &uncached_ranges)) {
    record_hit(command.key.table_id);
    if (result.has_more) evict_dead_rows(command, result);
    co_return {};
  }
  // The other load may be for another slice, so a read waits only once.
  if (const auto load = loads_.find(key.hash); load != loads_.end()) {
    co_await load->second->wait();
    uncached_ranges.clear();
    if (cache_.read_partition(key, command, result, &uncached_ranges)) {
      shared_miss_count_.increment();
      co_return {};
    }
  }

  record_miss(command.key.table_id);
  cache_.prepare_insertion(key.hash);
  Slice prefetch_slice = command.slice;
  if (!uncached_ranges.empty() && !cache_.should_load_heads(key, command))
    prefetch_slice.ranges = uncached_ranges;
  Event is_loaded;
  const bool is_registered = loads_.emplace(key.hash, &is_loaded).second;
  Result<> loaded = co_await load_partition(command, prefetch_slice, policy, result);
  if (is_registered) loads_.erase(key.hash);
  if (loaded && result.has_more) evict_dead_rows(command, result);
  is_loaded.set();
  co_return loaded;
}

Task<Result<>> ReadPath::load_partition(const ReadCommand& command, Slice prefetch_slice,
                                        LostSpanPolicy policy, ReadResult& result) {
  if (heap_gate_.is_closed()) [[unlikely]]
    co_await heap_gate_.wait_until_open();
  const HeapGate::Operation operation(heap_gate_);
  const MemtableSet::Pin pin(memtables_);
  const uint64_t removal_count = removal_count_;
  PartitionReader reader;
  // Repair and streaming, which must copy all tombstones, bypass the cache.
  if (!command.bypass_cache) reader.enable_dead_ranges();
  memtables_.prefetch_unflushed(command.key);
  tree_.record_lookup(command.key);
  CO_RETURN_IF_ERROR(co_await reader.open_partition(tree_.get_snapshot(command.key.table_id),
                                                    command.key, prefetch_slice, policy));
  const bool uses_cache = !command.bypass_cache && removal_count == removal_count_;
  if (try_merge_whole_partition(command, pin, reader, uses_cache, result)) co_return {};
  if (uses_cache && reader.get_stored_size() >= kMinHeadsOnlySize &&
      cache_.should_load_heads(cache_.hash_key(command.key), command)) {
    CO_ASSIGN_OR_RETURN(const bool is_served, co_await read_from_group_heads(
                                                  command, pin, reader, removal_count, result));
    if (is_served) co_return {};
  }
  co_return co_await merge_partition(command, &pin, reader.has_partition() ? &reader : nullptr,
                                     removal_count, result);
}

bool ReadPath::try_merge_whole_partition(const ReadCommand& command, const MemtableSet::Pin& pin,
                                         PartitionReader& reader, bool uses_cache,
                                         ReadResult& result) {
  const HashedKey key = cache_.hash_key(command.key);
  const auto stored = reader.get_whole_versions();
  if (!stored || (uses_cache && cache_.find_partition(key) != nullptr)) return false;
  const std::optional<Bytes> partition =
      pin.collect_versions(command.key).merge_small_versions(merged_partition_, *stored);
  if (!partition) return false;
  select_from_partition(command, *partition, result);
  if (uses_cache) cache_.insert_partition(key, *partition);
  return true;
}

Task<Result<bool>> ReadPath::read_from_group_heads(const ReadCommand& command,
                                                   const MemtableSet::Pin& pin,
                                                   PartitionReader& reader, uint64_t removal_count,
                                                   ReadResult& result) {
  GroupHeads heads;
  ReadCommand heads_command = heads.start_build(command);
  heads_command.key = command.key;
  heads_command.bypass_cache = true;
  ReadResult contents;
  CO_RETURN_IF_ERROR(
      co_await merge_partition(heads_command, &pin, &reader, removal_count, contents));
  const bool is_valid = heads.accept_heads(contents);
  if (removal_count == removal_count_) {
    cache_.insert_heads(cache_.hash_key(command.key), heads, contents.partition);
  }
  if (is_valid) heads.read_heads(command, contents.partition, result);
  co_return is_valid;
}

Task<Result<>> ReadPath::merge_partition(const ReadCommand& command, UnflushedSource unflushed,
                                         PartitionReader* reader, uint64_t removal_count,
                                         ReadResult& result) {
  const HashedKey key = cache_.hash_key(command.key);
  const bool is_reversed = command.slice.is_reversed;
  const bool is_current = std::holds_alternative<const MemtableSet::Pin*>(unflushed);
  const auto collect_versions = [&] {
    return is_current ? std::get<const MemtableSet::Pin*>(unflushed)->collect_versions(command.key)
                      : *std::get<const PartitionVersions*>(unflushed);
  };
  const auto uses_cache = [&] {
    return is_current && !command.bypass_cache && removal_count == removal_count_;
  };
  // After the first repetition, blocks from disk are retained and the task suspends only to get
  // another one, so that constant writes cannot starve the read. They are retained after their
  // merge with the memtables, which removes deleted rows. A pass that meets a write then continues
  // to its end, only to collect the blocks for the next one.
  std::unique_ptr<RetainedBlocks> retained_blocks;
  const LogSequence flushed_sequence = memtables_.get_flushed_sequence();
  size_t deleted_block_count = 0;
  ByteBuffer encoded_header;
  ByteBuffer merged_entries;
  while (true) {
    uint32_t write_count = get_write_count(key.hash);
    bool is_collecting = false;
    const auto is_outdated = [&] { return is_current && get_write_count(key.hash) != write_count; };
    PartitionVersions versions = collect_versions();
    versions.merge_headers(reader ? reader->get_header() : PartitionHeader(), encoded_header);
    const PartitionHeader header = parse_partition(encoded_header).header;
    if (reader != nullptr && header.tombstone) reader->omit_covered_versions(header.tombstone);
    ResultBuilder builder(command, header, result);
    if (uses_cache() && builder.is_finished()) {
      cache_.insert_block(key, encoded_header, {.range = {kMinPosition, kMinPosition}}, {});
    }
    bool follows_deletion = false;
    for (bool is_first_block = true;; is_first_block = false) {
      const PackedPartition* cached =
          uses_cache() && !is_collecting ? cache_.find_partition(key) : nullptr;
      if (cached && cached->get_header().tombstone != header.tombstone) [[unlikely]] {
        // The tombstone was just purged, but cached blocks may hold what it covered.
        cache_.remove_partition(key);
        cached = nullptr;
      }
      if (builder.is_finished() || (cached && cached->feed_builder(builder, command.slice))) {
        if (is_collecting) break;
        co_return {};
      }
      if (!is_first_block && (!retained_blocks || is_collecting)) co_await yield_if_needed();
      const ReadPoint point = get_read_point(builder, is_reversed);
      if (reader != nullptr && reader->may_have_dead_range() && !command.bypass_cache &&
          !retained_blocks) [[unlikely]] {
        CO_ASSIGN_OR_RETURN(const OwnedRange dead_range,
                            co_await reader->find_dead_range(builder.get_needed_range()));
        if (get_write_count(key.hash) != write_count) break;
        if (try_skip_range(dead_range.get_view(), versions, point, builder)) continue;
      }
      std::optional<BlockView> stored;
      if (retained_blocks) stored = retained_blocks->find_block(point);
      const bool reads_sstables = !stored && reader != nullptr;
      if (reads_sstables && follows_deletion && !is_outdated()) [[unlikely]] {
        const PositionRange needed = builder.get_needed_range();
        CO_RETURN_IF_ERROR(
            reader->omit_deleted_blocks(needed, find_unflushed_deletion(versions, needed, point)));
        if (++deleted_block_count > kMaxBlockingDeletedBlockCount && is_current &&
            memtables_.is_full() && memtables_.get_flushed_sequence() != flushed_sequence) {
          co_return make_error(ErrorCode::overloaded,
                               "writes wait for a read that has passed {} blocks of deleted rows; "
                               "compaction removes them",
                               deleted_block_count);
        }
        if (deleted_block_count % kDeletedBlocksPerYield == 0) co_await yield_if_needed();
      }
      if (reads_sstables) {
        CO_ASSIGN_OR_RETURN(const MergedBlock block,
                            co_await reader->read_block(builder.get_needed_range()));
        stored = {block.entries, block.range};
      }
      if (get_write_count(key.hash) != write_count) {
        if (!retained_blocks) break;
        is_collecting = true;
        write_count = get_write_count(key.hash);
        versions = collect_versions();
      }

      const BlockView block = versions.merge_blocks(stored.value_or(BlockView()), point,
                                                    header.tombstone, merged_entries);
      if (retained_blocks && reads_sstables) retained_blocks->add_block(block, point);
      if (uses_cache() && !is_collecting) cache_.insert_block(key, encoded_header, block, point);
      builder.consume_block(block.entries, block.range);
      follows_deletion =
          starts_with_marker(block.entries) || (header.tombstone && block.entries.empty());
    }
    if (retained_blocks) {
      retained_blocks->increase_spare_row_count();
    } else {
      retained_blocks = std::make_unique<RetainedBlocks>(command);
    }
  }
}

// The versions that snapshots still share with memtables may add up to the memtables' capacity.
Result<std::unique_ptr<PartitionSnapshot>> ReadPath::open_snapshot(const PartitionKey& key,
                                                                   LostSpanPolicy policy) {
  const size_t budget_bytes = memtables_.get_capacity_bytes();
  if (memtables_.get_frozen_bytes() >= budget_bytes) {
    return make_error(ErrorCode::overloaded,
                      "partition snapshots retain {} bytes, and their budget is {} bytes",
                      memtables_.get_frozen_bytes(), budget_bytes);
  }
  return std::make_unique<Snapshot>(*this, key, policy);
}

Task<Result<ScanResult>> ReadPath::scan_partitions(const ScanCommand& command,
                                                   LostSpanPolicy policy) {
  if (heap_gate_.is_closed()) [[unlikely]]
    co_await heap_gate_.wait_until_open();
  const HeapGate::Operation operation(heap_gate_);
  const MemtableSet::Pin pin(memtables_);
  TableScanner scanner(tree_.get_snapshot(command.table_id),
                       {command.first_token, command.last_token}, command.slice, policy,
                       command.row_limit == kNoRowLimit ? command.byte_limit : 0);
  CO_ASSIGN_OR_RETURN(bool has_stored_key, co_await scanner.advance_partition());
  PartitionKey previous_key{command.table_id, command.first_token, command.after_key};
  ScanResult page;
  size_t row_count = 0;
  size_t byte_count = 0;
  while (true) {
    while (has_stored_key && scanner.get_key() <= previous_key) {
      CO_ASSIGN_OR_RETURN(has_stored_key, co_await scanner.advance_partition());
    }
    std::optional<PartitionKey> key = pin.find_next_key(previous_key);
    const bool is_stored = has_stored_key && (!key || scanner.get_key() <= *key);
    if (is_stored) key = scanner.get_key();
    if (!key || key->table_id != command.table_id || key->token > command.last_token) {
      co_return page;
    }

    ScannedPartition& partition =
        page.partitions.emplace_back(ScannedPartition{key->token, std::string(key->bytes)});
    previous_key = {command.table_id, partition.token, partition.key};
    ReadCommand read{.key = previous_key,
                     .slice = command.slice,
                     .byte_limit = static_cast<uint32_t>(command.byte_limit - byte_count),
                     .now = command.now,
                     .bypass_cache = true};
    read.slice.row_limit = std::min<size_t>(read.slice.row_limit, command.row_limit - row_count);
    ReadResult& result = partition.result;
    CO_RETURN_IF_ERROR(co_await merge_partition(
        read, &pin, is_stored ? &scanner.get_reader() : nullptr, removal_count_, result));

    row_count += std::max<size_t>(result.live_row_count,
                                  has_live_static_cell(result.partition, command.now));
    byte_count += kScannedPartitionOverhead + partition.key.size() + result.partition.size();
    const bool is_cut_short = result.has_more && result.live_row_count < command.slice.row_limit;
    if (is_cut_short || row_count >= command.row_limit || byte_count >= command.byte_limit) {
      page.has_more = true;
      co_return page;
    }
    co_await yield_if_needed();
  }
}

}  // namespace widecore::storage
