#pragma once

#include <map>
#include <optional>
#include <string>

#include "base/bytes.h"
#include "model/ids.h"

namespace widecore::replication {

// A row set that the statements on several rows of one partition join, instead of each having its
// own. See docs/internals/counters.md.
struct SharedRowSet {
  uint64_t id = 0;       // Random, so a discarded set is never continued.
  ByteBuffer positions;  // Of the rows, each with its size.
  ByteBuffer deletions;  // A partition with those of its statements.
};

// A cache of bounded size. Discarding an entry is always safe. One instance per core.
class SharedRowSetCache {
 public:
  using PartitionId = std::pair<TableId, std::string>;
  static constexpr size_t kCapacityBytes = 2_MiB;

  // Removes the entry from the cache.
  std::optional<SharedRowSet> take_row_set(const PartitionId& partition);
  // Requires that `partition` has no entry. It may evict others.
  void store_row_set(PartitionId partition, SharedRowSet row_set);

 private:
  using Entries = std::map<PartitionId, SharedRowSet>;

  static size_t get_entry_size(const Entries::value_type& entry);

  Entries entries_;
  size_t size_bytes_ = 0;
};

}  // namespace widecore::replication
