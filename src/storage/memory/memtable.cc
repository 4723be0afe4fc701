#include "storage/memory/memtable.h"

namespace widecore::storage {
namespace {

constexpr size_t kMaxBlocksPerVersion = 1024;
// A slot's share of B-tree nodes that are about 70% full.
constexpr size_t kSlotMemoryBytes = 40;

}  // namespace

Memtable::~Memtable() {
  while (free_partition()) continue;
}

void Memtable::apply_mutation(const Mutation& mutation) {
  visit_items(parse_partition(mutation.partition),
              [this](DataItem item) { min_timestamp_ = std::min(min_timestamp_, item.timestamp); });
  const PartitionKey& key = mutation.key;
  const auto slot = slots_.lower_bound(key);
  if (!has_key(slot, key) || slot->partition->get_block_count() >= kMaxBlocksPerVersion) {
    auto* partition = PackedPartition::create<PackedPartition>(key, mutation.partition);
    memory_bytes_ += kSlotMemoryBytes + partition->get_memory_bytes();
    slots_.insert(slot, {key.table_id, key.token, partition});
    return;
  }
  PackedPartition*& partition = slot->partition;
  memory_bytes_ -= partition->get_memory_bytes();
  if (auto* replacement = PackedPartition::merge_change(*partition, mutation.partition, scratch_)) {
    PackedPartition::destroy(std::exchange(partition, replacement));
  }
  memory_bytes_ += partition->get_memory_bytes();
}

void Memtable::collect_versions(const PartitionKey& key, PartitionVersions& versions) const {
  for (auto slot = slots_.lower_bound(key); has_key(slot, key); ++slot) {
    versions.add_version(*slot->partition);
  }
}

std::optional<PartitionKey> Memtable::find_next_key(const PartitionKey& key) const {
  const auto slot = slots_.upper_bound(key);
  if (slot == slots_.end()) return std::nullopt;
  return slot->partition->get_key();
}

bool Memtable::free_partition() {
  if (slots_.empty()) return false;
  const auto slot = std::prev(slots_.end());
  PackedPartition* partition = slot->partition;
  slots_.erase(slot);
  memory_bytes_ -= kSlotMemoryBytes + partition->get_memory_bytes();
  PackedPartition::destroy(partition);
  return true;
}

bool Memtable::Cursor::read_next(PartitionKey& key, PartitionVersions& versions) {
  if (slot_ == memtable_.slots_.end()) return false;
  key = slot_->partition->get_key();
  versions = {};
  for (; memtable_.has_key(slot_, key); ++slot_) versions.add_version(*slot_->partition);
  if (slot_ != memtable_.slots_.end()) prefetch_bytes(slot_->partition, 256);
  return true;
}

}  // namespace widecore::storage
