#include "storage/memory/memtable.h"

#include <ranges>

#include "model/merge.h"

namespace widecore::storage {
namespace {

constexpr size_t kMaxBlocksPerVersion = 1024;
// A write is merged with the key's earlier versions if it would exceed either limit.
constexpr size_t kMaxVersionCount = 6;
constexpr size_t kMaxUnmergedSize = 4_KiB;
// A smaller version is copied within a time slice. Freezing it would fragment a busy partition.
constexpr size_t kMinSharedVersionSize = 256_KiB;
// How many slots ahead an iteration loads partitions, and how much of each.
constexpr size_t kPrefetchDistance = 16;
constexpr size_t kPrefetchSize = 256;
// Includes the unused capacity of the directory's vectors.
constexpr size_t kDirectoryBytesPerLeaf = 48;

uint16_t get_tag(Token token) { return static_cast<uint16_t>(token); }

PackedPartition* copy_version(const PackedPartition& version) {
  const bool has_blocks = version.get_blocks() != nullptr;
  BlockList blocks = has_blocks ? version.get_blocks()->copy_blocks() : BlockList();
  return PackedPartition::create<PackedPartition>(version.get_key(), version.get_contents(),
                                                  has_blocks ? &blocks : nullptr, {});
}

}  // namespace

size_t Memtable::Leaf::count_tags(Token token) const {
  uint16_t count = 0;
  for (size_t index = 0; index < size; ++index) count += data->tags[index] == get_tag(token);
  return count;
}

void Memtable::Leaf::append_slot(Slot slot) {
  data->tags[size] = get_tag(slot.token);
  data->slots[size++] = slot;
  is_sorted = false;
}

void Memtable::Leaf::sort_slots() const {
  if (std::exchange(is_sorted, true)) return;
  prefetch_bytes(data.get(), sizeof(LeafData));
  std::ranges::sort(get_slots(), {}, &Slot::token);
  for (size_t index = 0; index < size; ++index)
    data->tags[index] = get_tag(data->slots[index].token);
}

// Without branches, so that the searches for a batch of keys overlap their cache misses.
size_t Memtable::Table::find_last_leaf(Token token) const {
  uint32_t& hint = leaf_hints[get_tag(token) % leaf_hints.size()];
  if (hint + 1 < first_tokens.size() && first_tokens[hint] <= token &&
      token < first_tokens[hint + 1]) {
    return hint;
  }
  uint32_t index = 0;
  for (size_t count = first_tokens.size(); count > 1; count -= count / 2) {
    index += first_tokens[index + count / 2] <= token ? count / 2 : 0;
  }
  return hint = index;
}

size_t Memtable::Table::find_first_leaf(Token token) const {
  size_t index = find_last_leaf(token);
  while (index != 0 && first_tokens[index] == token) --index;
  return index;
}

Memtable::~Memtable() {
  while (free_some_memory()) continue;
}

void Memtable::prefetch_leaf(const PartitionKey& key) const {
  const auto table = tables_.find(key.table_id);
  if (table == tables_.end()) return;
  const Leaf& leaf = table->second.leaves[table->second.find_last_leaf(key.token)];
  prefetch_bytes(leaf.data.get(), sizeof(LeafData::tags));
  __builtin_prefetch(leaf.data->slots.data() + leaf.size);
}

Memtable::Leaf& Memtable::insert_leaf(Table& table, size_t index, Token first_token) {
  memory_bytes_ += get_allocation_size(sizeof(LeafData)) + kDirectoryBytesPerLeaf;
  table.first_tokens.insert(table.first_tokens.begin() + index, first_token);
  return *table.leaves.emplace(table.leaves.begin() + index);
}

Memtable::Leaf& Memtable::split_leaf(Table& table, size_t index, Token token) {
  Leaf& lower = table.leaves[index];
  prefetch_bytes(lower.data.get(), sizeof(LeafData));
  const std::span<Slot> slots = lower.get_slots();
  std::ranges::nth_element(slots, slots.begin() + kLeafCapacity / 2, {}, &Slot::token);
  const std::span<const Slot> moved = slots.subspan(kLeafCapacity / 2);
  lower.size = 0;
  for (const Slot& slot : slots.first(kLeafCapacity / 2)) lower.append_slot(slot);
  Leaf& upper = insert_leaf(table, index + 1, moved.front().token);
  for (const Slot& slot : moved) upper.append_slot(slot);
  return token >= moved.front().token ? upper : table.leaves[index];
}

void Memtable::apply_mutation(const Mutation& mutation) {
  const Token token = mutation.key.token;
  Table& table = tables_[mutation.key.table_id];
  visit_items(parse_partition(mutation.partition), [&](DataItem item) {
    min_timestamp_ = std::min(min_timestamp_, item.timestamp);
    table.max_timestamp = std::max(table.max_timestamp, item.get_client_timestamp());
  });
  if (table.leaves.empty()) insert_leaf(table, 0, kMinToken);
  const size_t index = table.find_last_leaf(token);
  Leaf* leaf = &table.leaves[index];
  const size_t version_limit = mutation.partition.size() > kMaxUnmergedSize ? 1 : kMaxVersionCount;
  const size_t version_count = leaf->count_tags(token);
  if (version_count >= version_limit && try_consolidate(*leaf, mutation, version_limit)) return;
  if (leaf->size == kLeafCapacity) leaf = &split_leaf(table, index, token);
  // Merging cannot free a version in the arena, so a busy key puts only its first one there.
  leaf->append_slot(create_version(mutation.key, mutation.partition, version_count == 0));
}

Memtable::Slot Memtable::create_version(const PartitionKey& key, Bytes partition,
                                        bool may_use_arena) {
  PackedPartition* version =
      may_use_arena ? PackedPartition::create_in_arena(key, partition, arena_) : nullptr;
  if (version != nullptr) return {key.token, reinterpret_cast<uintptr_t>(version), true};
  version = PackedPartition::create<PackedPartition>(key, partition);
  memory_bytes_ += version->get_memory_bytes();
  return {key.token, reinterpret_cast<uintptr_t>(version), false};
}

void Memtable::destroy_version(Slot slot) {
  if (slot.is_in_arena) return;
  memory_bytes_ -= slot.get_partition().get_memory_bytes();
  if (const auto frozen = find_frozen_version(slot.get_partition())) [[unlikely]] {
    return frozen->take_ownership();
  }
  PackedPartition::destroy(&slot.get_partition());
}

std::shared_ptr<FrozenVersion> Memtable::find_frozen_version(const PackedPartition& version) const {
  const auto entry = frozen_versions_.find(&version);
  return entry == frozen_versions_.end() ? nullptr : entry->second.lock();
}

void Memtable::freeze_versions(const PartitionKey& key, size_t& owned_bytes,
                               FrozenVersions& frozen) {
  std::erase_if(frozen_versions_, [](const auto& entry) { return entry.second.expired(); });
  PartitionVersions versions;
  collect_versions(key, versions);
  for (const PackedPartition* version : versions.get_versions()) {
    std::shared_ptr<FrozenVersion> frozen_version = find_frozen_version(*version);
    if (version->get_memory_bytes() < kMinSharedVersionSize) {
      frozen_version = std::make_shared<FrozenVersion>(*copy_version(*version), owned_bytes);
      frozen_version->take_ownership();
    } else if (frozen_version == nullptr) {
      frozen_version =
          std::make_shared<FrozenVersion>(*const_cast<PackedPartition*>(version), owned_bytes);
      frozen_versions_[version] = frozen_version;
    }
    frozen.push_back(std::move(frozen_version));
  }
}

bool Memtable::try_consolidate(Leaf& leaf, const Mutation& mutation, size_t version_limit) {
  prefetch_bytes(leaf.data->slots.data(), leaf.size * sizeof(Slot));
  absl::InlinedVector<Slot*, kMaxVersionCount> versions;
  for (Slot& slot : leaf.get_slots()) {
    if (slot.token != mutation.key.token) continue;
    prefetch_bytes(&slot.get_partition(), kPrefetchSize);
    versions.push_back(&slot);
  }
  const auto excluded = std::ranges::remove_if(versions, [&](const Slot* slot) {
    return slot->get_partition().get_key().bytes != mutation.key.bytes ||
           slot->get_partition().get_block_count() >= kMaxBlocksPerVersion ||
           slot->get_partition().is_merge_expensive(mutation.partition) ||
           find_frozen_version(slot->get_partition()) != nullptr;
  });
  versions.erase(excluded.begin(), excluded.end());
  if (versions.size() < version_limit) return false;
  Slot* target = std::ranges::max(
      versions, {}, [](const Slot* slot) { return slot->get_partition().get_memory_bytes(); });
  target->get_partition().prefetch_contents();
  const auto is_absorbed = [&](const Slot* slot) {
    return slot != target && slot->get_partition().get_blocks() == nullptr;
  };
  absl::InlinedVector<Bytes, kMaxVersionCount + 1> changes{mutation.partition};
  for (const Slot* slot : versions) {
    if (is_absorbed(slot)) changes.push_back(slot->get_partition().get_contents());
  }
  merged_changes_.clear();
  merge_partitions(changes, merged_changes_);

  if (target->is_in_arena) {
    *target = create_version(mutation.key, target->get_partition().get_contents(), false);
  }
  PackedPartition* partition = &target->get_partition();
  memory_bytes_ -= partition->get_memory_bytes();
  if (auto* replacement = PackedPartition::merge_change(*partition, merged_changes_, scratch_)) {
    PackedPartition::destroy(std::exchange(partition, replacement));
    target->address = reinterpret_cast<uintptr_t>(partition);
  }
  memory_bytes_ += partition->get_memory_bytes();
  // From the back, so that the slot that fills a hole was already examined.
  for (Slot* slot : std::views::reverse(versions)) {
    if (!is_absorbed(slot)) continue;
    destroy_version(*slot);
    *slot = leaf.data->slots[--leaf.size];
    leaf.data->tags[slot - leaf.data->slots.data()] = get_tag(slot->token);
    leaf.is_sorted = false;
  }
  return true;
}

void Memtable::collect_versions(const PartitionKey& key, PartitionVersions& versions) const {
  const auto found = tables_.find(key.table_id);
  if (found == tables_.end()) return;
  const Table& table = found->second;
  for (size_t index = table.find_first_leaf(key.token);
       index < table.leaves.size() && table.first_tokens[index] <= key.token; ++index) {
    const Leaf& leaf = table.leaves[index];
    for (size_t slot = 0, count = leaf.count_tags(key.token); count != 0; ++slot) {
      if (leaf.data->tags[slot] != get_tag(key.token)) continue;
      --count;
      const PackedPartition& partition = leaf.data->slots[slot].get_partition();
      if (partition.get_key() == key) versions.add_version(partition);
    }
  }
}

Timestamp Memtable::find_min_timestamp(const PartitionKey& key) const {
  PartitionVersions versions;
  collect_versions(key, versions);
  return versions.is_empty() ? kMaxTimestamp : min_timestamp_;
}

Timestamp Memtable::find_max_timestamp(TableId table_id) const {
  const auto table = tables_.find(table_id);
  return table == tables_.end() ? kMissingTimestamp : table->second.max_timestamp;
}

std::optional<PartitionKey> Memtable::find_next_key(const PartitionKey& key) const {
  std::optional<PartitionKey> least_key;
  for (auto found = tables_.lower_bound(key.table_id); found != tables_.end() && !least_key;
       ++found) {
    const Table& table = found->second;
    const Token min_token = found->first == key.table_id ? key.token : kMinToken;
    for (const Leaf& leaf : std::span(table.leaves).subspan(table.find_first_leaf(min_token))) {
      leaf.sort_slots();
      const std::span<const Slot> slots = leaf.get_slots();
      for (auto slot = std::ranges::lower_bound(slots, min_token, {}, &Slot::token);
           slot != slots.end(); ++slot) {
        if (least_key && slot->token > least_key->token) return least_key;
        if (slots.end() - slot > ptrdiff_t{kPrefetchDistance}) {
          prefetch_bytes(&slot[kPrefetchDistance].get_partition(), kPrefetchSize);
        }
        const PartitionKey candidate = slot->get_partition().get_key();
        if (candidate > key && (!least_key || candidate < *least_key)) least_key = candidate;
      }
    }
  }
  return least_key;
}

bool Memtable::free_some_memory() {
  if (tables_.empty()) return arena_.free_chunk();
  Table& table = tables_.begin()->second;
  Leaf& leaf = table.leaves.back();
  while (leaf.size != 0) {
    const Slot slot = leaf.data->slots[--leaf.size];
    destroy_version(slot);
    if (!slot.is_in_arena) return true;
  }
  memory_bytes_ -= get_allocation_size(sizeof(LeafData)) + kDirectoryBytesPerLeaf;
  table.leaves.pop_back();
  table.first_tokens.pop_back();
  if (table.leaves.empty()) tables_.erase(tables_.begin());
  return true;
}

void Memtable::Cursor::enter_next_leaf() {
  while (table_ != tables_end_ && next_leaf_index_ == table_->second.leaves.size()) {
    ++table_;
    next_leaf_index_ = 0;
  }
  if (table_ == tables_end_) return;
  const std::vector<Leaf>& leaves = table_->second.leaves;
  const Leaf& leaf = leaves[next_leaf_index_++];
  if (next_leaf_index_ < leaves.size()) {
    prefetch_bytes(leaves[next_leaf_index_].data.get(), sizeof(LeafData));
  }
  leaf.sort_slots();
  unread_slots_ = leaf.get_slots();
  for (const Slot& slot : unread_slots_ | std::views::take(kPrefetchDistance)) {
    prefetch_bytes(&slot.get_partition(), kPrefetchSize);
  }
}

// The versions of a token may be in several leaves, and belong to several keys.
void Memtable::Cursor::collect_next_token() {
  const auto table = table_;
  const Token token = unread_slots_.front().token;
  do {
    token_versions_.push_back(&unread_slots_.front().get_partition());
    if (unread_slots_.size() > kPrefetchDistance) {
      prefetch_bytes(&unread_slots_[kPrefetchDistance].get_partition(), kPrefetchSize);
    }
    unread_slots_ = unread_slots_.subspan(1);
    if (unread_slots_.empty()) enter_next_leaf();
  } while (table_ == table && unread_slots_.front().token == token);
  std::ranges::sort(token_versions_, std::greater(),
                    [](const PackedPartition* version) { return version->get_key().bytes; });
}

bool Memtable::Cursor::read_next(PartitionKey& key, PartitionVersions& versions) {
  if (token_versions_.empty()) {
    if (unread_slots_.empty()) return false;
    collect_next_token();
  }
  key = token_versions_.back()->get_key();
  versions = {};
  do {
    versions.add_version(*token_versions_.back());
    token_versions_.pop_back();
  } while (!token_versions_.empty() && token_versions_.back()->get_key().bytes == key.bytes);
  return true;
}

}  // namespace widecore::storage
