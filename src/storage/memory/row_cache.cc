#include "storage/memory/row_cache.h"

#include "runtime/scheduler.h"

namespace widecore::storage {
namespace {

constexpr size_t kCapacityPerBucket = 512;
constexpr size_t kCapacityPerGhost = 1_KiB;
constexpr size_t kSmallQueueDivisor = 10;
constexpr uint8_t kMaxFrequency = 3;
// These two bound the time of one eviction. After kMaxEvictionSteps reinsertions, the next
// partition is evicted whatever its frequency.
constexpr size_t kMaxEvictionSteps = 64;
constexpr size_t kMaxBlockCount = 2048;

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
  while (*link != nullptr && ((*link)->hash_suffix != static_cast<uint32_t>(key.hash) ||
                              (*link)->get_key() != key.key)) {
    link = &(*link)->next_in_bucket;
  }
  return *link;
}

const PackedPartition* RowCache::access_partition(const HashedKey& key) {
  Entry* entry = find_link(key);
  if (entry != nullptr && entry->frequency < kMaxFrequency) ++entry->frequency;
  return entry;
}

RowCache::Entry* RowCache::create_entry(const PartitionKey& key, Bytes header, BlockView block) {
  if (block.range == PositionRange()) {
    scratch_.assign(header);
    scratch_.append(block.entries);
    return PackedPartition::create<Entry>(key, scratch_);
  }
  auto blocks = std::make_unique<BlockList>();
  if (!block.range.is_empty()) blocks->fill_gap(block, {block.range.start});
  return PackedPartition::create<Entry>(key, header, std::move(blocks));
}

void RowCache::insert_block(const HashedKey& key, Bytes header, BlockView block, ReadPoint point) {
  Entry*& entry = find_link(key);
  if (entry == nullptr) {
    entry = create_entry(key.key, header, block);
    entry->hash_suffix = static_cast<uint32_t>(key.hash);
    const Ghost& ghost = get_ghost(key.hash);
    entry->is_in_main_queue = ghost.hash_suffix == entry->hash_suffix &&
                              ghost_count_ - ghost.eviction_number < entry_count_;
    get_queue(*entry).entries.push_back(*entry);
    ++entry_count_;
  } else {
    if (block.range.is_empty() || entry->get_blocks() == nullptr) return;
    get_queue(*entry).bytes -= entry->get_memory_bytes();
    entry->get_blocks()->fill_gap(block, point);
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
  if (Entry* replacement = PackedPartition::merge_change(*entry, change, scratch_)) {
    replacement->next_in_bucket = entry->next_in_bucket;
    replacement->hash_suffix = entry->hash_suffix;
    replacement->frequency = entry->frequency;
    replacement->is_in_main_queue = entry->is_in_main_queue;
    replacement->link_before(*entry);
    PackedPartition::destroy(std::exchange(entry, replacement));
  }
  limit_block_count(*entry);
  queue.bytes += entry->get_memory_bytes();
  enforce_capacity();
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
  const HashedKey key = hash_key(entry.get_key());
  if (!entry.is_in_main_queue) get_ghost(key.hash) = {entry.hash_suffix, ++ghost_count_};
  find_link(key) = entry.next_in_bucket;
  get_queue(entry).bytes -= entry.get_memory_bytes();
  --entry_count_;
  PackedPartition::destroy(&entry);
}

}  // namespace widecore::storage
