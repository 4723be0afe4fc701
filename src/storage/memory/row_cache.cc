#include "storage/memory/row_cache.h"

#include "runtime/scheduler.h"

namespace widecore::storage {
namespace {

constexpr size_t kCapacityPerBucket = 512;
constexpr size_t kCapacityPerGhost = 1_KiB;
constexpr size_t kSmallQueueDivisor = 10;
// These two bound the time of one eviction. After kMaxEvictionSteps reinsertions, the next
// partition is evicted whatever its frequency.
constexpr size_t kMaxEvictionSteps = 64;
constexpr size_t kMaxBlockCount = 2048;
// The entry, the key and the start of the contents.
constexpr size_t kEntryPrefetchSize = 256;

void limit_block_count(const PackedPartition& partition) {
  while (partition.get_block_count() > kMaxBlockCount) {
    partition.get_blocks()->remove_unused_blocks();
  }
}

}  // namespace

RowCache::RowCache(size_t max_capacity_bytes, uint64_t hash_seed)
    : hash_seed_(hash_seed),
      buckets_(max_capacity_bytes / kCapacityPerBucket + 1),
      ghosts_(max_capacity_bytes / kCapacityPerGhost + 1),
      table_bytes_(buckets_.size() * sizeof(void*) + ghosts_.size() * sizeof(Ghost)),
      capacity_bytes_(max_capacity_bytes) {}

RowCache::~RowCache() {
  for (Queue* queue : {&small_, &main_}) {
    while (!queue->entries.empty()) PackedPartition::destroy(&queue->entries.front());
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

void RowCache::prefetch_insertion(uint64_t hash) const {
  __builtin_prefetch(&ghosts_[get_ghost_index(hash)]);
  if (small_.entries.empty()) return;
  const uint64_t victim_hash = small_.entries.front().hash;
  prefetch_bucket(victim_hash);
  __builtin_prefetch(&ghosts_[get_ghost_index(victim_hash)]);
}

bool RowCache::read_partition(const HashedKey& key, const ReadCommand& command, ReadResult& result,
                              ByteBuffer* uncached_ranges) {
  Entry*& entry = find_link(key);
  if (entry == nullptr) return false;
  if (entry->frequency < kMaxFrequency) ++entry->frequency;
  const bool is_large = entry->get_blocks() != nullptr;
  const bool suits_heads = is_large && GroupHeads::can_serve_slice(command.slice);
  if (suits_heads && entry->heads.should_build(command)) {
    get_queue(*entry).bytes -= entry->get_memory_bytes();
    store_heads(entry, entry->heads.build_heads(*entry, command, heads_));
    get_queue(*entry).bytes += entry->get_memory_bytes();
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

void RowCache::replace_entry(Entry*& entry, Entry* replacement) {
  if (replacement == nullptr) return;
  replacement->next_in_bucket = entry->next_in_bucket;
  replacement->hash = entry->hash;
  replacement->heads = entry->heads;
  replacement->frequency = entry->frequency;
  replacement->is_in_main_queue = entry->is_in_main_queue;
  replacement->link_before(*entry);
  PackedPartition::destroy(std::exchange(entry, replacement));
}

void RowCache::store_heads(Entry*& entry, bool are_valid) {
  if (!are_valid) {
    heads_.partition.clear();
    append_header(heads_.partition, entry->get_header());
  }
  replace_entry(entry, PackedPartition::replace_contents(*entry, heads_.partition));
}

bool RowCache::admit_absent_partition(uint64_t hash) {
  uint32_t& suffix = absent_hash_suffixes_[scale_hash(hash, absent_hash_suffixes_.size())];
  return std::exchange(suffix, static_cast<uint32_t>(hash)) == static_cast<uint32_t>(hash);
}

RowCache::Entry* RowCache::create_entry(const PartitionKey& key, Bytes header, BlockView block) {
  if (block.range == PositionRange()) {
    scratch_.assign(header);
    scratch_.append(block.entries);
    return PackedPartition::create<Entry>(key, scratch_);
  }
  BlockList blocks;
  if (!block.range.is_empty()) blocks.fill_gap(block, {block.range.start});
  return PackedPartition::create<Entry>(key, header, &blocks);
}

void RowCache::insert_block(const HashedKey& key, Bytes header, BlockView block, ReadPoint point) {
  Entry*& entry = find_link(key);
  if (entry == nullptr) {
    const bool is_absent = block.entries.empty() && block.range == PositionRange() &&
                           parse_partition(header).is_empty();
    if (is_absent && !admit_absent_partition(key.hash)) return;
    entry = create_entry(key.key, header, block);
    entry->hash = key.hash;
    const Ghost& ghost = ghosts_[get_ghost_index(key.hash)];
    entry->is_in_main_queue = ghost.hash_suffix == static_cast<uint32_t>(key.hash) &&
                              ghost_count_ - ghost.eviction_number < entry_count_;
    get_queue(*entry).entries.push_back(*entry);
    ++entry_count_;
  } else {
    if (block.range.is_empty() || entry->get_blocks() == nullptr) return;
    get_queue(*entry).bytes -= entry->get_memory_bytes();
    entry->get_blocks()->fill_gap(block, point);
    entry->heads.handle_gap_filled();
  }
  limit_block_count(*entry);
  get_queue(*entry).bytes += entry->get_memory_bytes();
  enforce_capacity();
  // While there is free capacity, the overflow of the small queue fills the main queue.
  while (small_.bytes > capacity_bytes_ / kSmallQueueDivisor &&
         main_.bytes + table_bytes_ <
             capacity_bytes_ - 2 * (capacity_bytes_ / kSmallQueueDivisor)) {
    move_to_main_queue(small_.entries.front());
  }
}

void RowCache::apply_change(const HashedKey& key, Bytes change) {
  Entry*& entry = find_link(key);
  if (entry == nullptr) return;
  Queue& queue = get_queue(*entry);
  queue.bytes -= entry->get_memory_bytes();
  if (entry->heads.is_valid()) {
    store_heads(entry, entry->heads.merge_change(entry->get_contents(), change, scratch_, heads_));
  }
  replace_entry(entry, PackedPartition::merge_change(*entry, change, scratch_));
  limit_block_count(*entry);
  queue.bytes += entry->get_memory_bytes();
  enforce_capacity();
}

Task<> RowCache::visit_partitions(
    absl::FunctionRef<void(const PartitionUse&)> visit_partition) const {
  constexpr size_t kBucketsPerStep = 128;
  for (size_t first = 0; first < buckets_.size(); first += kBucketsPerStep) {
    const auto step =
        std::span(buckets_).subspan(first, std::min(kBucketsPerStep, buckets_.size() - first));
    for (const Entry* entry : step) {
      if (entry != nullptr) prefetch_bytes(entry, sizeof(Entry));
    }
    for (const Entry* entry : step) {
      for (; entry != nullptr; entry = entry->next_in_bucket) {
        visit_partition(
            {entry->get_key(), entry->frequency, entry->heads.get_group_component_count()});
      }
    }
    co_await yield_if_needed();
  }
}

void RowCache::remove_partition(const HashedKey& key) {
  if (Entry* entry = find_link(key)) remove_entry(*entry);
}

Task<> RowCache::remove_span(TokenSpan span) {
  for (Entry* const& first_entry : buckets_) {
    for (Entry* entry = first_entry; entry != nullptr;) {
      Entry& current = *std::exchange(entry, entry->next_in_bucket);
      if (span.contains_token(current.get_key().token)) remove_entry(current);
    }
    co_await yield_if_needed();
  }
}

void RowCache::enforce_capacity() {
  for (size_t step = 0; step < kMaxEvictionSteps && is_over_capacity(); ++step) evict_partition();
}

void RowCache::move_to_main_queue(Entry& entry) {
  get_queue(entry).bytes -= entry.get_memory_bytes();
  if (entry.is_in_main_queue && entry.get_blocks()) entry.get_blocks()->remove_unused_blocks();
  entry.unlink();
  entry.is_in_main_queue = true;
  main_.entries.push_back(entry);
  main_.bytes += entry.get_memory_bytes();
}

void RowCache::evict_partition() {
  for (size_t step = 0;; ++step) {
    const bool uses_small_queue =
        small_.bytes > capacity_bytes_ / kSmallQueueDivisor || main_.entries.empty();
    Entry& entry = (uses_small_queue ? small_ : main_).entries.front();
    if (entry.frequency == 0 || step == kMaxEvictionSteps) return remove_entry(entry);
    entry.frequency = uses_small_queue ? 0 : entry.frequency - 1;
    move_to_main_queue(entry);
  }
}

void RowCache::remove_entry(Entry& entry) {
  if (!entry.is_in_main_queue) {
    ghosts_[get_ghost_index(entry.hash)] = {static_cast<uint32_t>(entry.hash), ++ghost_count_};
  }
  Entry** link = &buckets_[get_bucket(entry.hash)];
  while (*link != &entry) link = &(*link)->next_in_bucket;
  *link = entry.next_in_bucket;
  get_queue(entry).bytes -= entry.get_memory_bytes();
  --entry_count_;
  PackedPartition::destroy(&entry);
}

}  // namespace widecore::storage
