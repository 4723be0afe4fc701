#include "storage/memory/row_cache.h"

#include "base/assert.h"
#include "model/merge.h"
#include "runtime/scheduler.h"
#include "storage/memory/compressed_partition.h"

namespace widecore::storage {
namespace {

using Codecs = CompressedPartition::Codecs;

constexpr size_t kCapacityPerBucket = 512;
// These three bound the time of one insertion or write.
constexpr size_t kMaxRelocatedBytes = 256_KiB;
constexpr size_t kMaxEvictionCount = 64;
constexpr size_t kMaxBlockCount = 2048;
// Blocks and group heads make hits faster, but take half as much memory again. Up to this size only
// a frequently read partition has them, and only while much of the cache is free.
constexpr size_t kMaxUnsplitSize = 32_KiB;
constexpr uint8_t kMinSplitReadCount = 15;
// A partition with a large row is evicted after this many small writes without a read.
constexpr uint8_t kMaxExpensiveMergeCount = 8;
constexpr size_t kMinCompressedSize = 384;
// The entry, the key and the start of the contents.
constexpr size_t kEntryPrefetchSize = 256;

// A subset of a smaller partition saves little beside the size of an entry.
constexpr size_t kMinDemotedSize = 1_KiB;
// A demotion with less than this DemotionPlanner::Step::weight does not wait for an eviction.
constexpr float kMaxUnreadRowWeight = 0.01;

void limit_block_count(const PackedPartition& partition) {
  while (partition.get_block_count() > kMaxBlockCount) {
    partition.get_blocks()->remove_unused_blocks();
  }
}

}  // namespace

RowCache::RowCache(size_t max_capacity_bytes, uint64_t hash_seed)
    : hash_seed_(hash_seed),
      allocator_(max_capacity_bytes),
      buckets_(max_capacity_bytes / kCapacityPerBucket + 1),
      policy_(max_capacity_bytes) {
  set_capacity(max_capacity_bytes);
}

RowCache::~RowCache() {
  for (Entry* const& first_entry : buckets_) {
    while (first_entry != nullptr) remove_entry(*first_entry);
  }
}

RowCache::Entry*& RowCache::find_link(const HashedKey& key) {
  Entry** link = &buckets_[get_bucket(key.hash)];
  for (; *link != nullptr; link = &(*link)->next_in_bucket) {
    prefetch_bytes(*link, kEntryPrefetchSize);
    if ((*link)->hash == key.hash && (*link)->get_key() == key.key) break;
  }
  return *link;
}

const RowCache::Entry* RowCache::find_entry_by_hash(uint64_t hash) const {
  const Entry* entry = buckets_[get_bucket(hash)];
  while (entry != nullptr && entry->hash != hash) entry = entry->next_in_bucket;
  return entry;
}

void RowCache::prefetch_entry(uint64_t hash) const {
  if (const Entry* entry = buckets_[get_bucket(hash)]) prefetch_bytes(entry, kEntryPrefetchSize);
}

void RowCache::prefetch_contents(uint64_t hash) const {
  const Entry* entry = find_entry_by_hash(hash);
  if (entry == nullptr) return;
  if (const BlockList* blocks = entry->get_blocks()) blocks->prefetch_index();
  entry->prefetch_contents();
}

void RowCache::prefetch_block(uint64_t hash, Bytes change) const {
  const Entry* entry = find_entry_by_hash(hash);
  if (entry == nullptr || entry->get_blocks() == nullptr) return;
  const EntryCursor first(parse_partition(change).entries);
  if (first.is_valid()) entry->get_blocks()->prefetch_block({first.get_position()});
}

void RowCache::prepare_insertion(uint64_t hash) {
  if (const auto* victim = policy_.prepare_insertion(hash, trim_entry)) {
    prefetch_bucket(victim->hash);
    prefetch_bytes(static_cast<const Entry*>(victim), sizeof(Entry));
  }
}

void RowCache::prefetch_read(const ReadCommand& command, PrefetchStage stage) const {
  const uint64_t hash = hash_key(command.key).hash;
  if (stage == PrefetchStage::bucket) return prefetch_bucket(hash);
  if (stage == PrefetchStage::entry) return prefetch_entry(hash);
  const Entry* entry = find_entry_by_hash(hash);
  if (entry == nullptr) return;
  const BlockList* blocks = entry->get_blocks();
  if (blocks == nullptr || GroupHeads::can_serve_slice(command.slice)) {
    if (stage == PrefetchStage::rows) entry->prefetch_contents();
  } else if (stage == PrefetchStage::index) {
    blocks->prefetch_index();
  } else {
    blocks->prefetch_slice(command.slice);
  }
}

bool RowCache::is_hit_expected(const ReadCommand& command) const {
  const Entry* entry = find_entry_by_hash(hash_key(command.key).hash);
  if (entry == nullptr) return false;
  if (entry->is_demoted()) return entry->subset.can_serve_read(command);
  return entry->get_blocks() == nullptr ||
         (GroupHeads::can_serve_slice(command.slice) && entry->heads.is_valid_for(command));
}

bool RowCache::read_partition(const HashedKey& key, const ReadCommand& command, ReadResult& result,
                              ByteBuffer* uncached_ranges) {
  Entry*& entry = find_link(key);
  if (entry == nullptr) return false;
  planner_.record_read(command);
  if (entry->is_demoted() && !entry->subset.can_serve_read(command)) {
    // A miss is counted by its insertion.
    if (!read_leading_rows(*entry, command, result)) return false;
    policy_.record_read(*entry);
    return true;
  }
  policy_.record_read(*entry);
  if (entry->is_compressed()) {
    entry->prefetch_contents();
    const CompressedPartition partition(entry->get_contents());
    if (partition.is_dense() ? partition.get_pending_changes().empty() : !policy_.is_hot(*entry)) {
      select_from_contents(command, *entry, result);
      return true;
    }
    // Later reads then decode only their rows.
    partition.decompress_partition(plain_contents_, scratch_);
    select_from_partition(command, plain_contents_, result);
    store_dense(entry, plain_contents_);
    return true;
  }
  if (entry->is_unsplit() && !entry->is_demoted() && should_split(*entry)) [[unlikely]] {
    replace_entry(entry, PackedPartition::create<Entry>(key.key, entry->get_contents(),
                                                        get_source(key.hash)));
    update_size(*entry);
  }
  const bool is_large = entry->get_blocks() != nullptr;
  if (is_large && entry->expensive_merge_count != 0) [[unlikely]]
    entry->expensive_merge_count = 0;
  const bool suits_heads = is_large && GroupHeads::can_serve_slice(command.slice);
  if (suits_heads && entry->heads.should_build(command)) {
    store_heads(entry, entry->heads.build_heads(*entry, command, heads_));
    update_size(*entry);
  }
  if (suits_heads && entry->heads.is_valid_for(command)) {
    entry->prefetch_contents();
    entry->heads.read_heads(command, entry->get_contents(), result);
    return true;
  }
  if (!is_large) entry->prefetch_contents();
  ResultBuilder builder(command, entry->get_header(), result);
  if (entry->feed_builder(builder, command.slice)) return true;
  if (uncached_ranges != nullptr) {
    const ReadPoint point = get_read_point(builder, command.slice.is_reversed);
    intersect_ranges(command.slice.ranges, get_unread_range(command.slice, point.boundary),
                     *uncached_ranges);
  }
  return false;
}

bool RowCache::read_leading_rows(const Entry& entry, const ReadCommand& command,
                                 ReadResult& result) {
  const auto leading_read = entry.subset.make_leading_read(command, second_scratch_);
  if (!leading_read) return false;
  entry.prefetch_contents();
  select_from_contents(*leading_read, entry, heads_);
  if (heads_.has_more) return false;
  select_from_partition(command, heads_.partition, result);
  return true;
}

void RowCache::select_from_contents(const ReadCommand& command, const Entry& entry,
                                    ReadResult& result) {
  if (!entry.is_compressed()) return select_from_partition(command, entry.get_contents(), result);
  CompressedPartition(entry.get_contents()).decompress_rows(command, plain_contents_, scratch_);
  select_from_partition(command, plain_contents_, result);
}

bool RowCache::should_split(const Entry& entry) const {
  return policy_.get_memory_bytes() < policy_.get_capacity_bytes() / 8 * 7 &&
         policy_.get_read_count(entry) >= kMinSplitReadCount;
}

void RowCache::replace_entry(Entry*& entry, Entry* replacement) {
  if (replacement == nullptr) return;
  replacement->next_in_bucket = entry->next_in_bucket;
  replacement->heads = entry->heads;
  replacement->subset = entry->subset;
  replacement->is_incompressible = entry->is_incompressible;
  replacement->lacks_dense_form = entry->lacks_dense_form;
  replacement->expensive_merge_count = entry->expensive_merge_count;
  CachePolicy::replace_node(*entry, *replacement);
  PackedPartition::destroy(std::exchange(entry, replacement));
}

void RowCache::store_heads(Entry*& entry, bool are_valid) {
  if (!are_valid) {
    heads_.partition.clear();
    append_header(heads_.partition, entry->get_header());
  }
  replace_entry(
      entry, PackedPartition::replace_contents(*entry, heads_.partition, get_source(entry->hash)));
}

// The rows that a partition tombstone covers would count as live.
bool RowCache::can_demote(Bytes partition) {
  return partition.size() >= kMinDemotedSize && !parse_partition(partition).header.tombstone;
}

Bytes RowCache::omit_unread_rows(Entry& entry, Bytes partition) {
  if (!can_demote(partition)) return partition;
  const DemotionPlanner::Plan plan =
      planner_.plan_demotions(entry.get_key().table_id, entry.subset, partition);
  const DemotionPlanner::Step* step = plan.data();
  while (step != &plan.back() && step->weight < kMaxUnreadRowWeight) ++step;
  entry.weight = step->weight;
  if (step == plan.data()) return partition;
  entry.subset = step->subset;
  entry.subset.select_rows(partition, subset_rows_);
  return subset_rows_;
}

bool RowCache::admit_absent_partition(uint64_t hash) {
  uint32_t& suffix = absent_hash_suffixes_[scale_hash(hash, absent_hash_suffixes_.size())];
  return std::exchange(suffix, static_cast<uint32_t>(hash)) == static_cast<uint32_t>(hash);
}

RowCache::Entry*& RowCache::find_insertion_link(const HashedKey& key, uint8_t* read_count) {
  Entry*& link = find_link(key);
  if (link == nullptr || !link->is_demoted()) return link;
  if (read_count != nullptr) *read_count = policy_.get_read_count(*link) + 1;
  remove_entry(*link);
  return find_link(key);
}

void RowCache::add_entry(Entry*& link, Entry* entry, uint64_t hash, uint8_t min_read_count) {
  link = entry;
  if (entry->get_blocks() == nullptr && can_demote(entry->get_contents())) {
    entry->weight =
        planner_.plan_demotions(entry->get_key().table_id, {}, entry->get_contents())[0].weight;
  }
  entry->hash = hash;
  limit_block_count(*entry);
  policy_.insert_node(*entry, entry->get_memory_bytes(), min_read_count);
  enforce_capacity();
}

void RowCache::insert_partition(const HashedKey& key, Bytes partition) {
  uint8_t read_count = 0;
  Entry*& link = find_insertion_link(key, &read_count);
  if (link != nullptr) return;
  if (parse_partition(partition).is_empty() && !admit_absent_partition(key.hash)) return;
  add_entry(link,
            partition.size() <= kMaxUnsplitSize
                ? PackedPartition::create<Entry>(key.key, partition, nullptr, get_source(key.hash))
                : PackedPartition::create<Entry>(key.key, partition, get_source(key.hash)),
            key.hash, read_count);
}

void RowCache::insert_block(const HashedKey& key, Bytes header, BlockView block, ReadPoint point) {
  Entry*& entry = find_insertion_link(key);
  if (entry == nullptr && block.range == PositionRange()) {
    scratch_.assign(header);
    scratch_.append(block.entries);
    insert_partition(key, scratch_);
  } else if (entry == nullptr) {
    BlockList blocks(get_source(key.hash));
    if (!block.range.is_empty()) blocks.fill_gap(block, {block.range.start});
    add_entry(entry, PackedPartition::create<Entry>(key.key, header, &blocks, get_source(key.hash)),
              key.hash);
  } else if (!block.range.is_empty() && entry->get_blocks() != nullptr) {
    entry->get_blocks()->fill_gap(block, point);
    entry->heads.handle_gap_filled();
    limit_block_count(*entry);
    update_size(*entry);
    enforce_capacity();
  }
}

bool RowCache::should_load_heads(const HashedKey& key, const ReadCommand& command) {
  const Entry* entry = find_link(key);
  return (entry != nullptr && !entry->is_demoted() ? entry->heads : GroupHeads())
      .should_load(command);
}

void RowCache::insert_heads(const HashedKey& key, const GroupHeads& heads, Bytes contents) {
  const PartitionView view = parse_partition(contents);
  if (!heads.is_valid()) contents.remove_suffix(view.entries.size());
  // After a purge of the tombstone, cached blocks may hold what it covered.
  if (const PackedPartition* cached = find_partition(key);
      cached && cached->get_header().tombstone != view.header.tombstone) {
    remove_partition(key);
  }
  Entry*& entry = find_insertion_link(key);
  if (entry == nullptr) {
    BlockList blocks(get_source(key.hash));
    auto* added = PackedPartition::create<Entry>(key.key, contents, &blocks, get_source(key.hash));
    added->heads = heads;
    add_entry(entry, added, key.hash);
  } else if (entry->get_blocks() != nullptr) {
    entry->heads = heads;
    replace_entry(entry, PackedPartition::replace_contents(*entry, contents, get_source(key.hash)));
    update_size(*entry);
    enforce_capacity();
  }
}

void RowCache::apply_change(const HashedKey& key, Bytes change) {
  Entry*& entry = find_link(key);
  if (entry == nullptr) return;
  if (entry->is_demoted()) return apply_change_to_demoted(entry, change);
  if (entry->is_merge_expensive(change) && ++entry->expensive_merge_count > kMaxExpensiveMergeCount)
      [[unlikely]] {
    return remove_entry(*entry);
  }
  policy_.record_write(change.size());
  if (entry->is_compressed() && try_add_pending_change(entry, change)) return enforce_capacity();
  decompress_entry(entry);
  if (entry->heads.is_valid() && !entry->heads.try_splice_row(*entry, change, scratch_)) {
    store_heads(entry, entry->heads.merge_change(entry->get_contents(), change, scratch_, heads_));
  }
  replace_entry(entry, PackedPartition::merge_change(*entry, change, scratch_, get_source(key.hash),
                                                     kMaxUnsplitSize));
  limit_block_count(*entry);
  update_size(*entry);
  enforce_capacity();
}

void RowCache::apply_change_to_demoted(Entry*& entry, Bytes change) {
  if (!entry->subset.can_merge_change(change)) {
    planner_.record_invalidation(entry->get_key().table_id);
    return remove_entry(*entry);
  }
  policy_.record_write(change.size());
  if (entry->is_compressed() && try_add_pending_change(entry, change)) return enforce_capacity();
  const Bytes versions[] = {get_plain_contents(*entry), change};
  scratch_.clear();
  merge_partitions(versions, scratch_);
  plain_contents_.swap(scratch_);
  store_dense(entry, plain_contents_);
  if (entry->get_contents().size() > kMaxUnsplitSize) return remove_entry(*entry);
  enforce_capacity();
}

Task<> RowCache::visit_links(absl::FunctionRef<bool(Entry*&)> visit_link) {
  constexpr size_t kPrefetchDistance = 64;
  for (size_t index = 0; index < buckets_.size(); ++index) {
    if (const Entry* entry = buckets_[std::min(index + kPrefetchDistance, buckets_.size() - 1)]) {
      prefetch_bytes(entry, sizeof(Entry));
    }
    bool may_yield = index % kPrefetchDistance == 0;
    for (Entry** link = &buckets_[index]; *link != nullptr; link = &(*link)->next_in_bucket) {
      may_yield |= visit_link(*link);
    }
    if (may_yield) co_await yield_if_needed();
  }
}

RowCache::PartitionUse RowCache::describe_use(const Entry& entry) const {
  return {entry.get_key(), policy_.get_read_count(entry), entry.heads.get_group_component_count(),
          entry.get_memory_bytes()};
}

Task<> RowCache::visit_partitions(absl::FunctionRef<void(const PartitionUse&)> visit_partition) {
  co_await visit_links([&](const Entry* entry) {
    visit_partition(describe_use(*entry));
    return false;
  });
}

bool RowCache::visit_buckets(size_t first_bucket, size_t bucket_count,
                             absl::FunctionRef<void(const PartitionUse&)> visit_partition) const {
  const size_t end_bucket = std::min(first_bucket + bucket_count, buckets_.size());
  for (size_t bucket = first_bucket; bucket < end_bucket; ++bucket) {
    for (const Entry* entry = buckets_[bucket]; entry != nullptr; entry = entry->next_in_bucket) {
      visit_partition(describe_use(*entry));
    }
  }
  return first_bucket < end_bucket;
}

void RowCache::raise_read_count(const HashedKey& key, uint8_t read_count) {
  Entry* const entry = find_link(key);
  if (entry == nullptr) return;
  policy_.set_read_count(*entry, std::max(read_count, policy_.get_read_count(*entry)));
}

Task<> RowCache::reset_read_counts(TableId table_id) {
  co_await visit_links([&](Entry* entry) {
    if (entry->get_key().table_id == table_id) policy_.set_read_count(*entry, 0);
    return false;
  });
}

Task<> RowCache::compress_partitions() {
  if (!std::exchange(has_evicted_, false)) co_return;
  co_await visit_links([&](Entry*& entry) {
    const bool is_eligible = !entry->is_compressed() && !entry->is_incompressible &&
                             (!entry->lacks_dense_form || policy_.is_cold(*entry)) &&
                             entry->get_blocks() == nullptr && !CachePolicy::is_in_window(*entry) &&
                             entry->get_contents().size() >= kMinCompressedSize;
    if (is_eligible) compress_entry(entry);
    return is_eligible;
  });
}

void RowCache::compress_entry(Entry*& entry) {
  entry->prefetch_contents();
  Bytes contents = entry->get_contents();
  if (!entry->is_demoted()) contents = omit_unread_rows(*entry, contents);
  const bool is_cold = policy_.is_cold(*entry);
  if (CompressedPartition::compress_partition(
          contents, is_cold ? Codecs::dense_or_lz4 : Codecs::dense, scratch_, second_scratch_)) {
    return store_compressed(entry, contents.size() - scratch_.size());
  }
  entry->is_incompressible = is_cold;
  entry->lacks_dense_form = true;
  if (contents.size() != entry->get_contents().size()) store_plain(entry, contents);
}

void RowCache::store_dense(Entry*& entry, Bytes partition) {
  partition = omit_unread_rows(*entry, partition);
  if (partition.size() <= kMaxUnsplitSize &&
      CompressedPartition::compress_partition(partition, Codecs::dense, scratch_,
                                              second_scratch_)) {
    return store_compressed(entry, partition.size() - scratch_.size());
  }
  store_plain(entry, partition);
}

void RowCache::store_plain(Entry*& entry, Bytes partition) {
  const PartitionKey key = entry->get_key();
  const AllocationSource source = get_source(entry->hash);
  replace_entry(entry, partition.size() <= kMaxUnsplitSize || entry->is_demoted()
                           ? PackedPartition::create<Entry>(key, partition, nullptr, source)
                           : PackedPartition::create<Entry>(key, partition, source));
  update_size(*entry);
}

void RowCache::store_compressed(Entry*& entry, uint32_t saved_bytes) {
  auto* compressed =
      PackedPartition::create<Entry>(entry->get_key(), scratch_, nullptr, get_source(entry->hash));
  compressed->saved_bytes = saved_bytes;
  replace_entry(entry, compressed);
  update_size(*entry);
}

bool RowCache::try_add_pending_change(Entry*& entry, Bytes change) {
  const CompressedPartition partition(entry->get_contents());
  const std::optional<Bytes> merged = partition.merge_pending_changes(change, second_scratch_);
  if (!merged) return false;
  const Splice splice{partition.get_pending_changes(), *merged};
  if (entry->try_splice_contents(splice)) return true;
  scratch_.assign({entry->get_contents().data(), splice.removed.data()});
  scratch_.append(splice.inserted);
  store_compressed(entry, entry->saved_bytes);
  return true;
}

Bytes RowCache::get_plain_contents(const Entry& entry) {
  entry.prefetch_contents();
  if (!entry.is_compressed()) return entry.get_contents();
  CompressedPartition(entry.get_contents()).decompress_partition(plain_contents_, scratch_);
  return plain_contents_;
}

void RowCache::decompress_entry(Entry*& entry) {
  if (!entry->is_compressed()) return;
  replace_entry(entry, PackedPartition::create<Entry>(entry->get_key(), get_plain_contents(*entry),
                                                      nullptr, get_source(entry->hash)));
  update_size(*entry);
}

const PackedPartition* RowCache::find_partition(const HashedKey& key) {
  Entry*& entry = find_link(key);
  if (entry == nullptr || entry->is_demoted()) return nullptr;
  decompress_entry(entry);
  return entry;
}

void RowCache::remove_partition(const HashedKey& key) {
  if (Entry* entry = find_link(key)) remove_entry(*entry);
}

void RowCache::rewrite_partition(const HashedKey& key,
                                 absl::FunctionRef<bool(Bytes, ByteBuffer&)> rewrite_contents) {
  Entry*& entry = find_link(key);
  if (entry == nullptr) return;
  ByteBuffer contents;
  if (entry->is_demoted() || entry->get_blocks() != nullptr ||
      !rewrite_contents(get_plain_contents(*entry), contents)) {
    return remove_entry(*entry);
  }
  if (entry->is_compressed()) return store_dense(entry, contents);
  replace_entry(entry, PackedPartition::replace_contents(*entry, contents, get_source(key.hash)));
  update_size(*entry);
}

Task<> RowCache::remove_span(TokenSpan span) {
  co_await remove_entries(
      [&](const Entry& entry) { return span.contains_token(entry.get_key().token); });
}

Task<> RowCache::remove_dead_partitions(WallSeconds now) {
  co_await remove_entries([&](const Entry& entry) {
    if (entry.get_blocks() != nullptr || entry.is_demoted()) return true;
    const PartitionView view = parse_partition(get_plain_contents(entry));
    for (EntryCursor cursor(view.entries); cursor.is_valid(); cursor.advance()) {
      if (cursor.is_row() && cursor.get_row().is_live(now)) return false;
    }
    return true;
  });
}

Task<> RowCache::remove_entries(absl::FunctionRef<bool(const Entry&)> should_remove) {
  // A rebuild calls this for each of its spans, with an empty cache. A yield check costs as much as
  // passing dozens of empty buckets.
  constexpr size_t kMaxBucketsPerCheck = 256;
  for (size_t index = 0; index < buckets_.size(); ++index) {
    if (buckets_[index] == nullptr && index % kMaxBucketsPerCheck != 0) continue;
    for (Entry* entry = buckets_[index]; entry != nullptr;) {
      Entry& current = *std::exchange(entry, entry->next_in_bucket);
      if (should_remove(current)) remove_entry(current);
    }
    co_await yield_if_needed();
  }
}

void RowCache::enforce_capacity() {
  for (size_t count = 0; count < kMaxEvictionCount && is_over_capacity(); ++count)
    evict_partition();
  if (needs_compaction()) [[unlikely]]
    compact_memory();
}

void RowCache::compact_memory() {
  for (size_t cost = 0; cost < kMaxRelocatedBytes && needs_compaction();) {
    Entry** link = &buckets_[allocator_.select_owner_to_relocate()];
    WIDECORE_ASSERT(*link != nullptr, "the bucket of an allocation has no entry");
    for (; *link != nullptr; link = &(*link)->next_in_bucket) cost += relocate_entry(*link);
  }
}

size_t RowCache::relocate_entry(Entry*& entry) {
  // What the cache misses of an entry, and the examination of a block, would suffice to copy.
  constexpr size_t kEntryCost = 2_KiB;
  constexpr size_t kBlockCost = 16;
  size_t cost = kEntryCost + kBlockCost * entry->get_block_count();
  if (BlockList* blocks = entry->get_blocks()) cost += blocks->relocate_blocks();
  if (allocator_.must_relocate(entry)) {
    cost += entry->get_contents().size();
    auto* copy = PackedPartition::create<Entry>(entry->get_key(), entry->get_contents(),
                                                entry->get_blocks(), get_source(entry->hash));
    copy->saved_bytes = entry->saved_bytes;
    replace_entry(entry, copy);
  }
  update_size(*entry);
  return cost;
}

size_t RowCache::trim_entry(CachePolicy::Node& node) {
  const Entry& entry = static_cast<Entry&>(node);
  if (BlockList* blocks = entry.get_blocks()) blocks->remove_unused_blocks();
  return entry.get_memory_bytes();
}

void RowCache::evict_partition() {
  has_evicted_ = true;
  Entry& victim = static_cast<Entry&>(policy_.evict_node(trim_entry));
  if (Entry* demoted = try_demote_entry(victim)) {
    policy_.readmit_node(victim, *demoted, demoted->get_memory_bytes());
    demoted->next_in_bucket = std::exchange(victim.next_in_bucket, demoted);
  }
  destroy_entry(victim);
}

RowCache::Entry* RowCache::try_demote_entry(const Entry& entry) {
  const PartitionKey key = entry.get_key();
  const RowSubset& current = entry.subset;
  if (entry.get_blocks() != nullptr || planner_.needs_whole_partitions(key.table_id) ||
      (current.group_depth == 1 && current.leading_row_count == 0)) {
    return nullptr;
  }
  const Bytes partition = get_plain_contents(entry);
  if (!can_demote(partition)) return nullptr;
  const DemotionPlanner::Plan plan = planner_.plan_demotions(key.table_id, current, partition);
  for (const DemotionPlanner::Step& step : std::span(plan).subspan(1)) {
    if (!policy_.should_readmit(entry, step.weight, sizeof(Entry) + step.size_bytes)) continue;
    step.subset.select_rows(partition, subset_rows_);
    auto* demoted =
        PackedPartition::create<Entry>(key, subset_rows_, nullptr, get_source(entry.hash));
    demoted->subset = step.subset;
    demoted->weight = step.weight;
    return demoted;
  }
  return nullptr;
}

void RowCache::remove_entry(Entry& entry) {
  policy_.remove_node(entry);
  destroy_entry(entry);
}

void RowCache::destroy_entry(Entry& entry) {
  Entry** link = &buckets_[get_bucket(entry.hash)];
  while (*link != &entry) link = &(*link)->next_in_bucket;
  *link = entry.next_in_bucket;
  PackedPartition::destroy(&entry);
}

}  // namespace widecore::storage
