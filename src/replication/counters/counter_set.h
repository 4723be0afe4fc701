#pragma once

#include <absl/container/inlined_vector.h>

#include <deque>
#include <map>
#include <optional>

#include "model/partition_format.h"
#include "model/schema.h"
#include "runtime/task.h"

namespace widecore::replication {

// Identifies the shards that one core writes to one table.
struct CounterWriter {
  uint64_t owner_id = 0;  // Equal for all processes of the node.
  // Never 0. It ends with the process, and whenever the core's store may have lost a shard.
  uint64_t incarnation = 0;

  bool operator==(const CounterWriter&) const = default;
};

// Some counters of one partition, with their stored cells and the deltas to add. It computes the
// mutations of an increment and of a fold, without I/O. All tasks only yield.
class CounterSet {
 public:
  // `partition` has deltas, and possibly deletions. It must outlive this object.
  Task<> add_deltas(Bytes partition);
  // Adds the other counters of the rows that have deltas. A total includes earlier increments, and
  // must not bring a replica one statement's increment of a row without its others.
  Task<> add_sibling_counters(const TableSchema& table);
  // Returns a set of the counters that have deltas, without cells or deltas.
  Task<CounterSet> copy_keys() const;

  bool is_empty() const { return counters_.empty(); }
  // Returns the Slice::ranges of the counters' rows.
  Task<ByteBuffer> encode_ranges() const;
  // Adds the cells and tombstones that a read has returned, in any order and with any duplicates.
  Task<> add_stored_data(ByteBuffer partition);

  struct TimestampBounds {
    Timestamp min_new_group = kMissingTimestamp;
    Timestamp min_continued_group = kMissingTimestamp;
  };
  // Returns a partition with the deletions, and with the new totals of the shards of `writer`. The
  // stored data must include the last version of each of those that any replica can have.
  Task<ByteBuffer> encode_totals(CounterWriter writer, TimestampBounds bounds);
  // Whether encode_totals() has met shards that encode_fold() would replace.
  bool needs_fold() const { return needs_fold_; }

  // Returns a partition that moves the totals of the earlier incarnations of `writer` into its
  // bases. All replicas must have the stored data, and it must include all that any had.
  Task<ByteBuffer> encode_fold(CounterWriter writer);

 private:
  // The position is empty for a static column.
  using Key = std::pair<std::string, ColumnId>;
  struct State {
    bool is_sibling = false;  // It has no delta.
    uint64_t delta = 0;
    // The earliest of the deltas' timestamps.
    Timestamp timestamp = std::numeric_limits<Timestamp>::max();
    Tombstone tombstone;  // Of the partition, a range or the row.
    absl::InlinedVector<Cell, 4> cells;
  };
  class RowEncoder;

  // Returns whether all of `cells` are deltas.
  bool add_row_deltas(Bytes position, CellCursor cells);
  Task<> add_version(Bytes partition);

  std::map<Key, State> counters_;
  std::deque<ByteBuffer> stored_partitions_;
  std::vector<ByteBuffer> other_changes_;  // The parts of the requests that are not deltas.
  bool needs_fold_ = false;
};

}  // namespace widecore::replication
