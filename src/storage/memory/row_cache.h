#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <vector>

#include "base/checksum.h"
#include "model/mutation.h"
#include "runtime/task.h"
#include "storage/memory/cache_policy.h"
#include "storage/memory/demotion_planner.h"
#include "storage/memory/group_heads.h"
#include "storage/sstable/token_span.h"

namespace widecore::storage {

// A key with its hash, which is computed once for each request.
struct HashedKey {
  PartitionKey key;
  uint64_t hash = 0;
};

// Merged partitions, whole or in part, evicted by a CachePolicy. The caller inserts only current
// data and applies every write, so a cached header or block always equals the merge of all
// memtables and SSTables. An absent partition is cached, as an empty one, only if it is read
// repeatedly. A full cache may *demote* a partition to the RowSubset that most reads of its table
// need. Ownership: one core. A returned pointer is valid until the next call that adds or
// changes data, or until the caller suspends.
class RowCache {
 public:
  struct PartitionUse {
    PartitionKey key;
    uint8_t read_count = 0;             // At most CachePolicy::kMaxReadCount.
    uint8_t group_component_count = 0;  // Not 0 if it is large and has grouped reads.
    size_t memory_bytes = 0;
  };

  // The hash table is sized once, for `max_capacity_bytes`, which is also the first capacity.
  RowCache(size_t max_capacity_bytes, uint64_t hash_seed);
  RowCache(const RowCache&) = delete;
  RowCache& operator=(const RowCache&) = delete;
  ~RowCache();

  HashedKey hash_key(const PartitionKey& key) const {
    return {key, compute_hash(key.bytes, hash_seed_ + key.table_id.get_value())};
  }

  // The stages of loading what apply_change() touches into the CPU cache. Each needs the previous
  // one to have completed, so run a stage for several keys before the next.
  void prefetch_bucket(uint64_t hash) const {
    __builtin_prefetch(static_cast<const void*>(&buckets_[get_bucket(hash)]));
  }
  void prefetch_entry(uint64_t hash) const;
  void prefetch_contents(uint64_t hash) const;
  void prefetch_block(uint64_t hash, Bytes change) const;
  void prefetch_read(const ReadCommand& command, PrefetchStage stage) const;
  // Starts loading what insert_block() and the eviction that it causes touch.
  void prepare_insertion(uint64_t hash);

  // Serves `command`, or returns false. If it ends at a gap, `*uncached_ranges`, unless that is
  // null, gets the Slice::ranges that remain. It counts as a use of the partition.
  bool read_partition(const HashedKey& key, const ReadCommand& command, ReadResult& result,
                      ByteBuffer* uncached_ranges = nullptr);
  // True if an entry with the key's hash can serve `command` without blocks, which may have gaps.
  bool is_hit_expected(const ReadCommand& command) const;
  // Returns null if the partition is not cached.
  const PackedPartition* find_partition(const HashedKey& key);

  // Adds `block` of a partition with the encoded `header`, unless `point` is cached already. The
  // block's range includes `point`, or is empty to add only the header.
  void insert_block(const HashedKey& key, Bytes header, BlockView block, ReadPoint point);
  // Adds a whole encoded partition, unless any of it is cached already.
  void insert_partition(const HashedKey& key, Bytes partition);
  // Tells whether a miss of `command` should load the group heads, if the partition is large.
  bool should_load_heads(const HashedKey& key, const ReadCommand& command);
  // Adds `contents`, the current result of the read that `heads` has started and accepted.
  void insert_heads(const HashedKey& key, const GroupHeads& heads, Bytes contents);
  // Merges the encoded partition `change` into what is cached of the partition.
  void apply_change(const HashedKey& key, Bytes change);

  // Yields, and may omit the partitions that are added meanwhile.
  Task<> visit_partitions(absl::FunctionRef<void(const PartitionUse&)> visit_partition);
  // Visits the partitions of the hash buckets from `first_bucket` on, at most `bucket_count` of
  // them. Returns false if there is no such bucket.
  bool visit_buckets(size_t first_bucket, size_t bucket_count,
                     absl::FunctionRef<void(const PartitionUse&)> visit_partition) const;
  // Makes the partition, if it is cached, rank at least as if it had been read so often.
  void raise_read_count(const HashedKey& key, uint8_t read_count);
  // Makes the partitions of a table that is no longer read the first to be evicted. It yields.
  Task<> reset_read_counts(TableId table_id);

  // If anything was evicted since the previous call, compresses the small partitions of the main
  // queue. It yields.
  Task<> compress_partitions();

  void remove_partition(const HashedKey& key);
  // If the whole partition is cached without blocks, `rewrite_contents` appends its new contents,
  // which must be no larger, to the buffer. Otherwise, or if that returns false, it is removed.
  void rewrite_partition(const HashedKey& key,
                         absl::FunctionRef<bool(Bytes, ByteBuffer&)> rewrite_contents);
  // Removes the partitions of `span`, in all tables, that were cached at the call.
  Task<> remove_span(TokenSpan span);
  // Removes those that have no live row at `now`, and the large ones, for which that is unknown.
  Task<> remove_dead_partitions(WallSeconds now);

  // Lowering the capacity evicts nothing by itself.
  void set_capacity(size_t capacity_bytes) {
    policy_.set_capacity(capacity_bytes - std::min(capacity_bytes, get_table_bytes()));
  }
  size_t get_capacity_bytes() const { return policy_.get_capacity_bytes(); }
  bool is_over_capacity() const {
    return get_partition_count() != 0 && policy_.get_memory_bytes() > policy_.get_capacity_bytes();
  }
  // Evicts one partition, with a bounded amount of work. The cache must not be empty.
  void evict_partition();

  // Insertions and writes compact by themselves, so this is needed only after other removals.
  bool needs_compaction() const { return allocator_.needs_compaction(); }
  // Moves entries in order to return free memory to the heap, with a bounded amount of work.
  void compact_memory();
  // The memory that is held in addition to get_memory_bytes(). Compaction keeps it small.
  size_t get_unused_bytes() const { return allocator_.get_unused_bytes(); }

  size_t get_memory_bytes() const { return get_table_bytes() + policy_.get_memory_bytes(); }
  size_t get_partition_count() const { return policy_.get_node_count(); }

 private:
  struct Entry : PackedPartition, CachePolicy::Node {
    Entry* next_in_bucket = nullptr;
    // If valid, they are the contents of a large partition.
    GroupHeads heads;
    // If demoted, the contents have only these rows and later writes, and there are no blocks.
    // Other reads miss, and their insertion replaces the entry.
    [[no_unique_address]] RowSubset subset;
    bool is_incompressible : 1 = false;
    bool lacks_dense_form : 1 = false;      // LZ4 is tried once it is cold.
    uint8_t expensive_merge_count : 6 = 0;  // Since the last read.

    bool is_demoted() const { return !subset.is_whole_partition(); }
    bool is_compressed() const { return saved_bytes != 0; }
  };

  static size_t scale_hash(uint64_t hash, size_t bound) {
    return (static_cast<__uint128_t>(hash) * bound) >> 64;
  }
  size_t get_bucket(uint64_t hash) const { return scale_hash(hash, buckets_.size()); }
  AllocationSource get_source(uint64_t hash) {
    return {&allocator_, static_cast<uint32_t>(get_bucket(hash))};
  }
  size_t get_table_bytes() const { return buckets_.size() * sizeof(void*); }
  // Returns the pointer that refers to the entry, or the null that ends its bucket.
  Entry*& find_link(const HashedKey& key);
  const Entry* find_entry_by_hash(uint64_t hash) const;
  PartitionUse describe_use(const Entry& entry) const;
  bool should_split(const Entry& entry) const;
  // `replacement` may be null. The caller then calls update_size().
  static void replace_entry(Entry*& entry, Entry* replacement);
  // Passes the link of each entry to `visit_link`, which may replace the entry. It yields between
  // buckets, also after each one for which `visit_link` returns true.
  Task<> visit_links(absl::FunctionRef<bool(Entry*&)> visit_link);
  void compress_entry(Entry*& entry);
  // Makes scratch_, which has a CompressedPartition, the contents of `entry`.
  void store_compressed(Entry*& entry, uint32_t saved_bytes);
  // Makes `partition`, which is in neither scratch buffer, the contents of `entry`, in the dense
  // form if it has one.
  void store_dense(Entry*& entry, Bytes partition);
  void store_plain(Entry*& entry, Bytes partition);
  // Returns false, with nothing changed, if the compressed `entry` should be decompressed instead.
  bool try_add_pending_change(Entry*& entry, Bytes change);
  // The result is in plain_contents_ if `entry` is compressed.
  Bytes get_plain_contents(const Entry& entry);
  // `entry` must have no blocks.
  void select_from_contents(const ReadCommand& command, const Entry& entry, ReadResult& result);
  void decompress_entry(Entry*& entry);
  // Makes heads_ the contents of `entry` if `are_valid`, and otherwise just its header.
  void store_heads(Entry*& entry, bool are_valid);
  // Serves a read that ends within the leading rows of the demoted `entry`, or returns false.
  bool read_leading_rows(const Entry& entry, const ReadCommand& command, ReadResult& result);
  void apply_change_to_demoted(Entry*& entry, Bytes change);
  // Tells whether `partition`, the plain contents of an entry without blocks, may be demoted.
  static bool can_demote(Bytes partition);
  // Returns `partition`, the new plain contents of `entry`, without the rows that hardly any read
  // needs, and updates the subset and the weight. The result may be in subset_rows_.
  Bytes omit_unread_rows(Entry& entry, Bytes partition);
  // Returns an entry with a subset of the evicted `entry`, or null if none is worth keeping.
  Entry* try_demote_entry(const Entry& entry);
  // Like find_link(), after the removal of a demoted entry, whose count goes to `*read_count`.
  Entry*& find_insertion_link(const HashedKey& key, uint8_t* read_count = nullptr);
  bool admit_absent_partition(uint64_t hash);
  void add_entry(Entry*& link, Entry* entry, uint64_t hash, uint8_t min_read_count = 0);
  void update_size(Entry& entry) { policy_.resize_node(entry, entry.get_memory_bytes()); }
  static size_t trim_entry(CachePolicy::Node& node);
  // `entry` must not be known to the policy.
  void destroy_entry(Entry& entry);
  void remove_entry(Entry& entry);
  Task<> remove_entries(absl::FunctionRef<bool(const Entry&)> should_remove);
  // Moves what the allocator evacuates of `entry`. Returns the cost, as a number of copied bytes.
  size_t relocate_entry(Entry*& entry);
  void enforce_capacity();

  const uint64_t hash_seed_;
  SlabAllocator allocator_;
  std::vector<Entry*> buckets_;
  CachePolicy policy_;
  DemotionPlanner planner_{sizeof(Entry)};
  // The hashes of the absent partitions that were read last.
  std::array<uint32_t, 2048> absent_hash_suffixes_{};
  bool has_evicted_ = false;
  ByteBuffer scratch_;
  ByteBuffer second_scratch_;
  ByteBuffer plain_contents_;
  ByteBuffer subset_rows_;
  ReadResult heads_;
};

}  // namespace widecore::storage
