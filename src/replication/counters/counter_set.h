#pragma once

#include <absl/container/inlined_vector.h>

#include <deque>
#include <map>
#include <optional>

#include "model/counter_cells.h"
#include "model/partition_format.h"
#include "model/schema.h"
#include "replication/counters/shared_row_sets.h"
#include "runtime/task.h"

namespace widecore::replication {

// Identifies the shards that one core writes to one table.
struct CounterWriter {
  uint64_t owner_id = 0;  // Equal for all processes of one StoreLineage.
  // Never 0. It ends with the process, and whenever the core's store may have lost a shard.
  uint64_t incarnation = 0;
  // The start of the lineage. It follows every deletion that a rollback of the disks has lost.
  Timestamp min_timestamp = kMissingTimestamp;

  bool operator==(const CounterWriter&) const = default;
};

// Some counters of one partition, with their stored cells and the deltas to add. It computes the
// mutations of an increment and of a fold, without I/O. All tasks only yield.
//
// A total includes earlier statements, which a replica may have missed. So a shard counts only the
// statements of one row set, and a mutation that changes it has all shards of that row set.
//
// No deletion may fall between the timestamps of one statement's shards. So they are all settled,
// or all equal. See docs/internals/counters.md.
class CounterSet {
 public:
  // `shared_row_set` is from take_shared_row_set() of the partition's previous round.
  explicit CounterSet(std::optional<SharedRowSet> shared_row_set = std::nullopt)
      : shared_row_set_(std::move(shared_row_set)) {}

  // The estimated memory of each counter that has a delta or stored cells.
  static constexpr size_t kCounterBytes = 512;

  // `partition` is one statement or batch. It has deltas, and possibly deletions.
  Task<> add_deltas(Bytes partition);
  // Adds all counters of the rows to the row sets. Call it after add_deltas().
  Task<> complete_row_sets(const TableSchema& table);

  bool is_empty() const { return counters_.empty(); }
  // Of those with a delta or stored cells. The others take no memory.
  size_t get_counter_count() const { return counters_.size(); }
  // Returns the most that the set needs after add_stored_data() with `partition_bytes`.
  size_t estimate_memory(size_t partition_bytes) const;
  // Returns the Slice::ranges of the counters' rows.
  Task<ByteBuffer> encode_ranges() const;
  // Adds the cells and tombstones that a read has returned, in any order and with any duplicates.
  Task<> add_stored_data(ByteBuffer partition);

  struct TimestampBounds {
    // Every deletion that the stored data may lack has at least this timestamp.
    Timestamp max_settled = kMissingTimestamp;
    Timestamp min_new_group = kMissingTimestamp;  // At least `max_settled`.
    Timestamp min_continued_group = kMissingTimestamp;
    // The present. A later group would pass its timestamp on to other counters, whose deletions
    // would then have no effect.
    Timestamp max_continued_group = std::numeric_limits<Timestamp>::max();
  };
  // Returns a partition with the deletions, and with the new totals of the shards of `writer`. The
  // stored data must include the last version of each of those that any replica can have.
  Task<ByteBuffer> encode_totals(CounterWriter writer, TimestampBounds bounds);
  // The most unsettled raised shards of a counter to which encode_totals() has added one.
  size_t get_max_raised_shard_count() const { return max_raised_shard_count_; }
  // Returns the row set for the next round. Call it only after the write has succeeded.
  std::optional<SharedRowSet> take_shared_row_set() { return std::move(shared_row_set_); }
  // Whether encode_totals() has met shards that encode_fold() would replace.
  bool needs_fold() const { return needs_fold_; }
  // Returns a set of the counters that have such shards, without cells or deltas.
  Task<CounterSet> copy_foldable_counters() const;

  // For a result of copy_foldable_counters(). Returns a partition that moves the totals of earlier
  // generations into the bases of `writer`. All replicas must have the stored data, and it must
  // include all that any had.
  Task<ByteBuffer> encode_fold(CounterWriter writer);

 private:
  // The position is empty for a static column.
  using Key = std::pair<std::string, ColumnId>;
  // The sum that some statements on equal rows add to one counter.
  struct Delta {
    uint64_t row_set_id = 0;
    uint64_t statement_id = 0;  // The id of their row set if it were not shared.
    uint64_t amount = 0;
  };
  // The shards of these groups get no further increment below these generations. 0 folds nothing.
  struct FoldLimit {
    uint64_t generation = 0;
    uint64_t raised_generation = 0;
  };
  struct State {
    absl::InlinedVector<uint64_t, 2> row_set_ids;
    absl::InlinedVector<Delta, 1> deltas;
    Timestamp group_timestamp = kMissingTimestamp;  // Set only if there are deltas.
    Tombstone tombstone;  // Of the partition, a range or the row. Later also that of the column.
    absl::InlinedVector<Cell, 4> cells;
    FoldLimit fold_limit;

    bool needs_fold() const {
      return fold_limit.generation != 0 || fold_limit.raised_generation != 0;
    }
  };
  // What all counters of a row have in common.
  struct RowState {
    absl::InlinedVector<uint64_t, 2> row_set_ids;
    Tombstone tombstone;  // Of the partition, a range or the row.
  };
  using Shards = absl::InlinedVector<std::pair<CounterShard, Timestamp>, 2>;
  class RowEncoder;

  std::span<const ColumnId> get_column_ids(Bytes position) const {
    return position.empty() ? static_ids_ : regular_ids_;
  }
  Task<> add_version(Bytes partition);
  // Reconciles the cells, and replaces each row set id by the one that its shards have.
  Task<> resolve_row_set_ids(Timestamp min_continued_group);
  // Chooses the group of each counter that has deltas, and fills `statement_timestamps_`.
  Task<> select_timestamps(CounterWriter writer, TimestampBounds bounds);
  // Adds the deltas of `state` to `shards`, which are sorted and remain so.
  void update_shards(State& state, const CounterWriter& writer, Timestamp max_settled,
                     Shards& shards);
  void update_shared_row_set(size_t write_size);

  std::map<std::string, RowState> rows_;  // By position. It has the row of each of `counters_`.
  std::map<Key, State> counters_;
  // The counters of the table, sorted. Empty in a result of copy_foldable_counters().
  std::vector<ColumnId> static_ids_;
  std::vector<ColumnId> regular_ids_;
  // By Delta::statement_id: the timestamp of all shards of a statement that is not settled.
  std::map<uint64_t, Timestamp> statement_timestamps_;
  std::deque<ByteBuffer> stored_partitions_;
  std::vector<ByteBuffer> other_changes_;  // The parts of the requests that are not deltas.
  Timestamp partition_deletion_timestamp_ = kMissingTimestamp;
  Timestamp min_delta_timestamp_ = std::numeric_limits<Timestamp>::max();
  size_t max_raised_shard_count_ = 0;
  bool needs_fold_ = false;

  std::optional<SharedRowSet> shared_row_set_;
  // Of the statements that have joined `shared_row_set_`, or would have joined one.
  size_t shareable_bytes_ = 0;
  size_t stored_cell_count_ = 0;
  size_t written_cell_count_ = 0;
  size_t max_shard_count_ = 0;        // The most that the incarnation has in one counter.
  size_t max_grown_shard_count_ = 0;  // The same for the counters that get a new shard.
};

}  // namespace widecore::replication
