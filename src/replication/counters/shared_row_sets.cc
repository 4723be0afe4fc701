#include "replication/counters/shared_row_sets.h"

#include "base/assert.h"

namespace widecore::replication {

size_t SharedRowSetCache::get_entry_size(const Entries::value_type& entry) {
  constexpr size_t kOverheadBytes = 256;
  return kOverheadBytes + entry.first.second.size() + entry.second.positions.size() +
         entry.second.deletions.size();
}

std::optional<SharedRowSet> SharedRowSetCache::take_row_set(const PartitionId& partition) {
  const auto entry = entries_.find(partition);
  if (entry == entries_.end()) return std::nullopt;
  size_bytes_ -= get_entry_size(*entry);
  return std::move(entries_.extract(entry).mapped());
}

void SharedRowSetCache::store_row_set(PartitionId partition, SharedRowSet row_set) {
  auto [entry, is_inserted] = entries_.emplace(std::move(partition), std::move(row_set));
  WIDECORE_ASSERT(is_inserted);
  size_bytes_ += get_entry_size(*entry);
  // The entries that follow the new one are evicted first.
  for (++entry; size_bytes_ > kCapacityBytes; entry = entries_.erase(entry)) {
    if (entry == entries_.end()) entry = entries_.begin();
    size_bytes_ -= get_entry_size(*entry);
  }
}

}  // namespace widecore::replication
