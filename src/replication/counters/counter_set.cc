#include "replication/counters/counter_set.h"

#include <algorithm>
#include <array>
#include <bit>
#include <tuple>

#include "base/assert.h"
#include "base/checksum.h"
#include "model/cell_merge.h"
#include "model/merge.h"
#include "model/partition_transform.h"
#include "model/read_command.h"
#include "runtime/clock.h"
#include "runtime/scheduler.h"

namespace widecore::replication {
namespace {

// A generation with more shards of one writer is ended, so that a fold can replace them.
constexpr size_t kMaxShardsPerGeneration = 8;
// A counter with more shards of one incarnation is not being folded, so its statements share a row
// set.
constexpr size_t kMaxShardsWithoutSharing = 16;
// A larger statement never joins a shared row set, which every later write would repeat.
constexpr size_t kMaxSharedStatementBytes = 32_KiB;
// A shared row set is replaced after a write that exceeds both this size, and this multiple of the
// size of the round's statements.
constexpr size_t kMaxSharedWriteBytes = 64_KiB;
constexpr size_t kMaxSharedWriteFactor = 8;

// The cells of one counter with one group id.
struct Group {
  CounterBase base;
  absl::InlinedVector<CounterShard, 2> shards;  // Sorted, so their generations ascend.
};

uint64_t add_to_hash(uint64_t hash, uint64_t value) {
  std::array<char, sizeof(value)> bytes{};
  store_big_endian(bytes.data(), value);
  return compute_hash({bytes.data(), bytes.size()}, hash);
}

// A restore can move the cells of a dropped column to its successor, whose leader must not continue
// their groups. So each column has its own owner.
CounterWriter make_column_writer(CounterWriter writer, ColumnId column_id) {
  writer.owner_id = add_to_hash(writer.owner_id, column_id);
  return writer;
}

uint64_t compute_group_id(const CounterWriter& writer, Timestamp timestamp) {
  return add_to_hash(writer.owner_id, timestamp);
}

// The raised group has the shards whose statements need a later timestamp than the group of
// `timestamp` has. Each has its own timestamp as its generation, and the base has `timestamp`.
uint64_t compute_raised_group_id(const CounterWriter& writer, Timestamp timestamp) {
  return add_to_hash(compute_group_id(writer, timestamp), 1);
}

// `cells` are reconciled.
Group collect_group(std::span<const Cell> cells, uint64_t group_id) {
  Group group{{group_id}};
  for (const Cell& cell : cells) {
    if (is_counter_base(cell) && decode_counter_base(cell).group_id == group.base.group_id) {
      group.base = decode_counter_base(cell);
    }
    if (!is_counter_shard(cell)) continue;
    const CounterShard shard = decode_counter_shard(cell);
    if (shard.group_id == group.base.group_id) group.shards.push_back(shard);
  }
  return group;
}

size_t count_own_shards(const Group& group, const CounterWriter& writer, uint64_t generation) {
  return std::ranges::count_if(group.shards, [&](const CounterShard& shard) {
    return shard.generation == generation && shard.incarnation == writer.incarnation;
  });
}

// Returns the timestamp of the latest group of `writer` that `bounds` allow it to continue.
std::optional<Timestamp> find_own_timestamp(std::span<const Cell> cells,
                                            const CounterWriter& writer,
                                            const CounterSet::TimestampBounds& bounds) {
  std::optional<Timestamp> latest;
  for (const Cell& cell : cells) {
    const Timestamp timestamp = cell.liveness.timestamp;
    if (is_counter_shard(cell) && timestamp >= bounds.min_continued_group &&
        timestamp <= bounds.max_continued_group && latest < timestamp &&
        decode_counter_shard(cell).group_id == compute_group_id(writer, timestamp)) {
      latest = timestamp;
    }
  }
  return latest;
}

// Returns the generation of the shards that get deltas. It is the highest, so `writer` never
// returns to a shard that a fold may be replacing.
uint64_t select_generation(const Group& group, const CounterWriter& writer) {
  if (group.shards.empty()) return group.base.min_generation + 1;
  const uint64_t highest = group.shards.back().generation;
  const size_t own_count = count_own_shards(group, writer, highest);
  // While an earlier generation awaits its fold, a new one would only add shards.
  const bool is_full =
      own_count > kMaxShardsPerGeneration && group.shards.front().generation == highest;
  return own_count == 0 || is_full ? highest + 1 : highest;
}

bool has_equal_path(const CounterShard& left, const CounterShard& right) {
  return std::tie(left.group_id, left.generation, left.incarnation, left.row_set_id) ==
         std::tie(right.group_id, right.generation, right.incarnation, right.row_set_id);
}

void sort_unique_ids(auto& ids) {
  std::ranges::sort(ids);
  ids.erase(std::ranges::unique(ids).begin(), ids.end());
}

// Returns the base that replaces the shards of `group` below `generation`, if there are any.
std::optional<CounterBase> fold_group(const Group& group, uint64_t generation) {
  if (group.shards.empty() || group.shards.front().generation >= generation) return std::nullopt;
  CounterBase base{group.base.group_id, generation, group.base.total};
  for (const CounterShard& shard : group.shards) {
    if (shard.generation < generation) base.total += shard.total;
  }
  return base;
}

using Deltas = absl::InlinedVector<std::pair<Bytes, Cell>, 4>;  // With their positions.

// Returns whether all of `cells` are deltas.
bool collect_deltas(Bytes position, CellCursor cells, Deltas& deltas) {
  bool has_only_deltas = true;
  for (Cell cell; cells.read_next(cell);) {
    if (is_counter_delta(cell)) {
      deltas.emplace_back(position, cell);
    } else {
      has_only_deltas = false;
    }
  }
  return has_only_deltas;
}

ByteBuffer merge_two_partitions(Bytes left, Bytes right) {
  ByteBuffer merged;
  merge_partitions(std::array{left, right}, merged);
  return merged;
}

}  // namespace

// Encodes a partition from cells that arrive in the order of their positions.
class CounterSet::RowEncoder {
 public:
  // `part` is a CounterBase or a CounterShard.
  void add_cell(const Key& key, Timestamp timestamp, const auto& part) {
    if (key.first != position_) finish_row();
    position_ = key.first;
    ByteBuffer& bytes = cell_bytes_.emplace_back();
    append_counter_cell(bytes, part);
    const size_t path_size = bytes.size() - kCounterValueSize;
    cells_.push_back({.column_id = key.second,
                      .liveness = {timestamp},
                      .path = bytes.view().substr(0, path_size),
                      .value = bytes.view().substr(path_size)});
  }
  ByteBuffer finish_partition() {
    finish_row();
    writer_.finish();
    return std::move(output_);
  }

 private:
  void finish_row() {
    if (position_.empty()) {
      append_header(output_, {}, cells_);
    } else {
      writer_.append_row(position_, {}, cells_);
    }
    cells_.clear();
    cell_bytes_.clear();
  }

  ByteBuffer output_;
  EntryWriter writer_{output_};
  Bytes position_;
  std::vector<Cell> cells_;
  std::deque<ByteBuffer> cell_bytes_;
};

Task<> CounterSet::add_deltas(Bytes partition) {
  const PartitionView view = parse_partition(partition);
  Deltas deltas;
  bool has_only_deltas =
      collect_deltas({}, CellCursor(view.header.static_cells), deltas) && !view.header.tombstone;
  uint64_t row_set_id = deltas.empty() ? 0 : 1;
  for (EntryCursor entry(view.entries); entry.is_valid(); entry.advance()) {
    const size_t delta_count = deltas.size();
    has_only_deltas &= entry.is_row() &&
                       collect_deltas(entry.get_position(), entry.get_row().get_cells(), deltas) &&
                       !entry.get_row().tombstone;
    if (deltas.size() > delta_count) row_set_id = compute_hash(entry.get_position(), row_set_id);
    co_await yield_if_needed();
  }
  Bytes deletions;
  if (!has_only_deltas) {
    deletions = other_changes_.emplace_back(transform_partition(
        view,
        {[](Cell& cell) { return !is_counter_delta(cell); },
         [](Tombstone tombstone) { return tombstone; }, [](Liveness) { return Liveness(); }}));
    row_set_id = compute_hash(deletions, row_set_id);
  }
  if (deltas.empty()) co_return;
  const uint64_t statement_id = row_set_id;
  if ((!has_only_deltas || deltas.front().first != deltas.back().first) &&
      partition.size() <= kMaxSharedStatementBytes) {
    shareable_bytes_ += partition.size();
    if (shared_row_set_) {
      row_set_id = shared_row_set_->id;
      ByteBuffer& shared_deletions = shared_row_set_->deletions;
      if (!has_only_deltas) shared_deletions = merge_two_partitions(shared_deletions, deletions);
    }
  }
  for (const auto& [position, cell] : deltas) {
    State& state = counters_[{std::string(position), cell.column_id}];
    if (state.deltas.empty() || state.deltas.back().row_set_id != row_set_id ||
        state.deltas.back().statement_id != statement_id) {
      state.deltas.push_back({row_set_id, statement_id});
    }
    min_delta_timestamp_ = std::min(min_delta_timestamp_, cell.liveness.timestamp);
    state.deltas.back().amount += load_big_endian<uint64_t>(cell.value.data());
    co_await yield_if_needed();
  }
}

Task<> CounterSet::complete_row_sets(const TableSchema& table) {
  // `table` may be gone after a yield.
  for (const ColumnSchema& column : table.columns) {
    if (column.is_primary_key()) continue;
    (column.kind == ColumnKind::regular ? regular_ids_ : static_ids_).push_back(column.id);
  }
  std::ranges::sort(static_ids_);
  std::ranges::sort(regular_ids_);
  const bool uses_shared_row_set = shared_row_set_ && shareable_bytes_ > 0;
  if (uses_shared_row_set) {
    for (ByteReader reader(shared_row_set_->positions); !reader.is_at_end();) {
      const Bytes position = reader.read_sized_bytes();
      if (get_column_ids(position).empty()) continue;
      rows_[std::string(position)].row_set_ids.push_back(shared_row_set_->id);
      co_await yield_if_needed();
    }
    shared_row_set_->positions.clear();
    if (!shared_row_set_->deletions.empty()) {
      other_changes_.emplace_back(shared_row_set_->deletions.view());
    }
  }
  for (const auto& [key, state] : counters_) {
    RowState& row = rows_[key.first];
    for (const Delta& delta : state.deltas) row.row_set_ids.push_back(delta.row_set_id);
    sort_unique_ids(row.row_set_ids);
    co_await yield_if_needed();
  }
  for (auto& [key, state] : counters_) {
    if (std::ranges::binary_search(get_column_ids(key.first), key.second)) {
      state.row_set_ids = rows_[key.first].row_set_ids;
    }
    co_await yield_if_needed();
  }
  if (!uses_shared_row_set) co_return;
  for (const auto& [position, row] : rows_) {
    if (std::ranges::binary_search(row.row_set_ids, shared_row_set_->id)) {
      append_sized_bytes(shared_row_set_->positions, position);
    }
    co_await yield_if_needed();
  }
}

Task<CounterSet> CounterSet::copy_foldable_counters() const {
  CounterSet copy;
  for (const auto& [key, state] : counters_) {
    if (!state.needs_fold()) continue;
    copy.rows_.try_emplace(key.first);
    copy.counters_.emplace_hint(
        copy.counters_.end(), key,
        State{.group_timestamp = state.group_timestamp, .fold_limit = state.fold_limit});
    co_await yield_if_needed();
  }
  co_return copy;
}

Task<ByteBuffer> CounterSet::encode_ranges() const {
  ByteBuffer ranges;
  for (const auto& [position, row] : rows_) {
    if (position.empty()) continue;
    const Bytes prefix = get_row_prefix(position);
    append_range(ranges, {prefix, std::string(prefix) + kAfterSuffix});
    co_await yield_if_needed();
  }
  if (ranges.empty()) append_range(ranges, {kMinPosition, kMinPosition});
  co_return ranges;
}

size_t CounterSet::estimate_memory(size_t partition_bytes) const {
  constexpr size_t kShardBytes = 50;
  const size_t max_count = static_ids_.size() + rows_.size() * regular_ids_.size();
  size_t stored_bytes = partition_bytes;
  for (const ByteBuffer& partition : stored_partitions_) stored_bytes += partition.size();
  return std::min(counters_.size() + partition_bytes / kShardBytes, max_count) * kCounterBytes +
         stored_bytes / kShardBytes * (kShardBytes + sizeof(Cell));
}

Task<> CounterSet::add_stored_data(ByteBuffer partition) {
  return add_version(stored_partitions_.emplace_back(std::move(partition)));
}

Task<> CounterSet::add_version(Bytes partition) {
  const PartitionView view = parse_partition(partition);
  partition_deletion_timestamp_ =
      std::max(partition_deletion_timestamp_, view.header.tombstone.timestamp);
  EntryCursor entry(view.entries);
  for (auto& [position, row_state] : rows_) {
    Row row{.cells = position.empty() ? view.header.static_cells : Bytes()};
    Tombstone range_tombstone;
    if (!position.empty()) {
      entry.advance_past(get_row_prefix(position));
      if (entry.is_valid()) range_tombstone = entry.get_range_tombstone();
      if (entry.is_valid() && entry.get_position() == position) row = entry.get_row();
    }
    row_state.tombstone =
        std::max({row_state.tombstone, view.header.tombstone, range_tombstone, row.tombstone});
    CellCursor cursor = row.get_cells();
    for (Cell cell; cursor.read_next(cell);) {
      Key key{position, cell.column_id};
      auto counter = counters_.find(key);
      if (counter == counters_.end()) {
        if (!std::ranges::binary_search(get_column_ids(position), cell.column_id)) continue;
        counter = counters_.emplace(std::move(key), State{row_state.row_set_ids}).first;
      }
      counter->second.cells.push_back(cell);
    }
    for (auto counter = counters_.lower_bound({position, 0});
         counter != counters_.end() && counter->first.first == position; ++counter) {
      counter->second.tombstone = row_state.tombstone;
    }
    co_await yield_if_needed();
  }
}

// A shard cannot be sent again once it is deleted, or below `min_continued_group`. Either event
// changes the id of its row set, so the other shards of that set are not continued without it.
Task<> CounterSet::resolve_row_set_ids(Timestamp min_continued_group) {
  struct Exclusions {
    uint64_t tombstone_hash = 0;
    Timestamp max_ended_group = kMissingTimestamp;
  };
  std::map<uint64_t, Exclusions> exclusions_by_row_set;
  for (auto& [key, state] : counters_) {
    state.cells.resize(reconcile_cells(state.cells, state.tombstone).size());
    Exclusions counter;
    for (const Cell& cell : state.cells) {
      const Timestamp timestamp = cell.liveness.timestamp;
      if (cell.path.empty()) {
        state.tombstone.timestamp = timestamp;
      } else if (timestamp < min_continued_group) {
        counter.max_ended_group = std::max(counter.max_ended_group, timestamp);
      }
    }
    if (state.tombstone.timestamp > partition_deletion_timestamp_) {
      counter.tombstone_hash =
          add_to_hash(compute_hash(key.first, key.second), state.tombstone.timestamp);
    }
    for (const uint64_t id : state.row_set_ids) {
      Exclusions& row_set = exclusions_by_row_set[id];
      row_set.tombstone_hash += counter.tombstone_hash;
      row_set.max_ended_group = std::max(row_set.max_ended_group, counter.max_ended_group);
    }
    co_await yield_if_needed();
  }
  // The ids must not depend on which counters have a state.
  for (const auto& [position, row] : rows_) {
    if (row.tombstone.timestamp <= partition_deletion_timestamp_) continue;
    uint64_t tombstone_hash = 0;
    for (const ColumnId id : get_column_ids(position)) {
      if (counters_.contains({position, id})) continue;
      tombstone_hash += add_to_hash(compute_hash(position, id), row.tombstone.timestamp);
    }
    for (const uint64_t id : row.row_set_ids) {
      exclusions_by_row_set[id].tombstone_hash += tombstone_hash;
    }
    co_await yield_if_needed();
  }
  const auto resolve_id = [&](uint64_t& id) {
    const Exclusions& row_set = exclusions_by_row_set[id];
    id = add_to_hash(id, partition_deletion_timestamp_);
    id = add_to_hash(id, row_set.tombstone_hash);
    id = add_to_hash(id, row_set.max_ended_group);
  };
  for (auto& [key, state] : counters_) {
    for (uint64_t& id : state.row_set_ids) resolve_id(id);
    for (Delta& delta : state.deltas) resolve_id(delta.row_set_id);
    sort_unique_ids(state.row_set_ids);
    co_await yield_if_needed();
  }
}

// Raised shards do not count here, so a recent timestamp does not spread through a static counter.
Task<> CounterSet::select_timestamps(CounterWriter writer, TimestampBounds bounds) {
  // A client whose clock is before the start of the lineage must be able to delete its increments.
  // The lag is rounded up, because each distinct timestamp can cost a raised shard.
  Timestamp start = writer.min_timestamp;
  if (min_delta_timestamp_ < start) {
    start -= static_cast<Timestamp>(std::bit_ceil<uint64_t>(start - min_delta_timestamp_));
  }
  for (auto& [key, state] : counters_) {
    if (state.deltas.empty()) continue;
    state.group_timestamp =
        find_own_timestamp(state.cells, make_column_writer(writer, key.second), bounds)
            .value_or(std::max({state.tombstone.timestamp + 1, bounds.min_new_group, start}));
    if (state.group_timestamp > bounds.max_settled) {
      for (const Delta& delta : state.deltas) {
        Timestamp& timestamp =
            statement_timestamps_.try_emplace(delta.statement_id, kMissingTimestamp).first->second;
        timestamp = std::max(timestamp, state.group_timestamp);
      }
    }
    co_await yield_if_needed();
  }
}

void CounterSet::update_shards(State& state, const CounterWriter& writer, Timestamp max_settled,
                               Shards& shards) {
  const Group group = collect_group(state.cells, compute_group_id(writer, state.group_timestamp));
  const Group raised_group =
      collect_group(state.cells, compute_raised_group_id(writer, state.group_timestamp));
  const uint64_t generation = select_generation(group, writer);
  size_t unsettled_count = 0;
  for (const CounterShard& shard : raised_group.shards) {
    if (std::cmp_greater(shard.generation, max_settled)) {
      ++unsettled_count;
    } else {
      state.fold_limit.raised_generation = shard.generation + 1;
    }
  }
  for (const Delta& delta : state.deltas) {
    const auto unsettled = statement_timestamps_.find(delta.statement_id);
    const Timestamp timestamp =
        unsettled == statement_timestamps_.end() ? state.group_timestamp : unsettled->second;
    WIDECORE_ASSERT(timestamp > state.tombstone.timestamp && timestamp >= state.group_timestamp &&
                    (timestamp <= max_settled) == (unsettled == statement_timestamps_.end()));
    CounterShard shard{group.base.group_id, generation, writer.incarnation, delta.row_set_id};
    if (timestamp != state.group_timestamp) {
      // A raised group is folded only beside its ordinary one. Its base is ahead of the statement
      // only after reset-purge-fence.
      if (!group.shards.empty() &&
          std::cmp_greater_equal(timestamp, raised_group.base.min_generation)) {
        shard.group_id = raised_group.base.group_id;
        shard.generation = timestamp;
      } else {
        shard.group_id = compute_group_id(writer, timestamp);
        shard.generation = select_generation(collect_group(state.cells, shard.group_id), writer);
      }
    }
    auto* entry = std::ranges::lower_bound(shards, shard, {}, &Shards::value_type::first);
    if (entry == shards.end() || !has_equal_path(entry->first, shard)) {
      entry = shards.emplace(entry, shard, timestamp);
      if (shard.group_id == raised_group.base.group_id) {
        max_raised_shard_count_ = std::max(max_raised_shard_count_, ++unsettled_count);
      }
    }
    ++entry->first.version;
    entry->first.total += delta.amount;
  }
  if (!group.shards.empty() && group.shards.front().generation < generation) {
    state.fold_limit.generation = generation;
  }
  needs_fold_ |= state.needs_fold();
}

// A round reads all shards of its counters anyway, so a shared row set may grow until the write has
// half as many cells. A counter then grows with the square root of the statement count at most.
void CounterSet::update_shared_row_set(size_t write_size) {
  if (shareable_bytes_ == 0) return;
  if ((shared_row_set_ ? max_shard_count_ : max_grown_shard_count_) <= kMaxShardsWithoutSharing) {
    shared_row_set_.reset();
  } else if (!shared_row_set_ || 2 * written_cell_count_ > stored_cell_count_ ||
             write_size >
                 std::max(kMaxSharedWriteBytes, kMaxSharedWriteFactor * shareable_bytes_)) {
    shared_row_set_ = SharedRowSet{.id = get_random()()};
  }
}

Task<ByteBuffer> CounterSet::encode_totals(CounterWriter writer, TimestampBounds bounds) {
  std::vector<Bytes> parts(other_changes_.begin(), other_changes_.end());
  ByteBuffer other_changes;
  if (!parts.empty()) {
    merge_partitions(parts, other_changes);
    co_await add_version(other_changes);
  }
  co_await resolve_row_set_ids(bounds.min_continued_group);
  co_await select_timestamps(writer, bounds);
  RowEncoder encoder;
  for (auto& [key, state] : counters_) {
    Shards shards;
    size_t shard_count = 0;
    for (const Cell& cell : state.cells) {
      if (!is_counter_shard(cell)) continue;
      const CounterShard shard = decode_counter_shard(cell);
      if (shard.incarnation != writer.incarnation) continue;
      ++shard_count;
      if (std::ranges::binary_search(state.row_set_ids, shard.row_set_id)) {
        shards.emplace_back(shard, cell.liveness.timestamp);
      }
    }
    const size_t continued_count = shards.size();
    if (!state.deltas.empty()) {
      update_shards(state, make_column_writer(writer, key.second), bounds.max_settled, shards);
    }
    if (shards.size() > continued_count) {
      shard_count += shards.size() - continued_count;
      max_grown_shard_count_ = std::max(max_grown_shard_count_, shard_count);
    }
    max_shard_count_ = std::max(max_shard_count_, shard_count);
    for (const auto& [shard, timestamp] : shards) encoder.add_cell(key, timestamp, shard);
    stored_cell_count_ += state.cells.size();
    written_cell_count_ += shards.size();
    co_await yield_if_needed();
  }
  ByteBuffer partition = encoder.finish_partition();
  if (!parts.empty()) partition = merge_two_partitions(other_changes, partition);
  update_shared_row_set(partition.size());
  co_return partition;
}

// All replicas have a shard of `writer` at the limit, so every later incarnation gets a higher
// generation. The shards below it therefore acknowledge no further increment. Nor do settled raised
// shards, and any further deletion covers those together with their base.
Task<ByteBuffer> CounterSet::encode_fold(CounterWriter writer) {
  RowEncoder encoder;
  for (auto& [key, state] : counters_) {
    const std::span<const Cell> cells = reconcile_cells(state.cells, state.tombstone);
    const Timestamp timestamp = state.group_timestamp;
    const CounterWriter column_writer = make_column_writer(writer, key.second);
    const Group group = collect_group(cells, compute_group_id(column_writer, timestamp));
    const Group raised_group =
        collect_group(cells, compute_raised_group_id(column_writer, timestamp));
    std::array bases{fold_group(group, state.fold_limit.generation),
                     fold_group(raised_group, state.fold_limit.raised_generation)};
    if (count_own_shards(group, writer, state.fold_limit.generation) == 0) bases[0].reset();
    // A deletion has removed the group, and would remove the base of raised shards that outlive it.
    if (group.shards.empty()) bases[1].reset();
    if (raised_group.base.group_id < group.base.group_id) std::swap(bases[0], bases[1]);
    for (const std::optional<CounterBase>& base : bases) {
      if (base) encoder.add_cell(key, timestamp, *base);
    }
    co_await yield_if_needed();
  }
  co_return encoder.finish_partition();
}

}  // namespace widecore::replication
