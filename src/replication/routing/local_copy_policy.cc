#include "replication/routing/local_copy_policy.h"

#include <algorithm>
#include <bit>

namespace widecore::replication {
namespace {

// A table has one slot for this many times the size of a copy. With Zipf-distributed reads, its
// copies then take a few percent of the cache.
constexpr size_t kMemoryPerSlotInCopies = 16;
constexpr size_t kCacheEntryOverheadBytes = 128;
constexpr size_t kMinSlotCount = 64;
// A key with this lead wins with its next read.
constexpr uint16_t kMaxLead = 7;
constexpr uint32_t kMaxAveragedResultCount = 1024;
// A cache below this part of the memory evicts little, so any copy is worth using.
constexpr size_t kLargeCacheDivisor = 4;
constexpr uint32_t kCacheSampleReadCount = 1024;
// Bounds the states that dropped tables leave behind.
constexpr size_t kMaxTableCount = 4096;

// Neither the high nor the low bits of the tokens of one core are uniform in all placements.
uint64_t hash_key(const PartitionKey& key) {
  constexpr uint64_t kMultiplier = 0x9e3779b97f4a7c15;
  const uint64_t product =
      (static_cast<uint64_t>(key.token) + key.table_id.get_value()) * kMultiplier;
  return product ^ (product >> 32U);
}

}  // namespace

size_t LocalCopyPolicy::compute_slot_count(double mean_result_bytes) const {
  const size_t copy_bytes = static_cast<size_t>(mean_result_bytes) + kCacheEntryOverheadBytes;
  return std::bit_floor(
      std::max(memory_bytes_ / (kMemoryPerSlotInCopies * copy_bytes), kMinSlotCount));
}

bool LocalCopyPolicy::should_bypass_cache(const PartitionKey& key) {
  if (read_count_++ % kCacheSampleReadCount == 0) [[unlikely]] {
    is_cache_large_ = get_cache_bytes_() > memory_bytes_ / kLargeCacheDivisor;
  }
  return is_cache_large_ && !record_vote(key);
}

bool LocalCopyPolicy::record_vote(const PartitionKey& key) {
  const auto table = tables_.find(key.table_id.get_value());
  if (table == tables_.end()) return false;
  const size_t slot_count = compute_slot_count(table->second.mean_result_bytes);
  if (slots_.size() < slot_count) slots_.resize(slot_count);
  const uint64_t hash = hash_key(key);
  const auto fingerprint = static_cast<uint16_t>(hash >> 52U);
  Slot& slot = slots_[hash & (slot_count - 1)];
  if (slot.lead == 0) slot = {.fingerprint = fingerprint};
  if (slot.fingerprint != fingerprint) {
    --slot.lead;
    return false;
  }
  if (slot.lead == kMaxLead) {
    slot.has_won = 1;
  } else {
    ++slot.lead;
  }
  return slot.has_won != 0;
}

void LocalCopyPolicy::record_result_size(TableId table_id, size_t result_bytes) {
  if (tables_.size() > kMaxTableCount) [[unlikely]]
    tables_.clear();
  TableState& table = tables_[table_id.get_value()];
  table.result_count = std::min(table.result_count + 1, kMaxAveragedResultCount);
  table.mean_result_bytes +=
      (static_cast<double>(result_bytes) - table.mean_result_bytes) / table.result_count;
}

}  // namespace widecore::replication
