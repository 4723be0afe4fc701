#include "replication/counters/counter_set.h"

#include <algorithm>
#include <array>

#include "base/checksum.h"
#include "model/cell_merge.h"
#include "model/counter_cells.h"
#include "model/merge.h"
#include "model/partition_transform.h"
#include "model/read_command.h"
#include "runtime/scheduler.h"

namespace widecore::replication {
namespace {

// The cells of one counter that one node has written with one timestamp.
struct Group {
  CounterBase base;
  std::optional<CounterShard> current_shard;
  absl::InlinedVector<CounterShard, 2> retired_shards;  // Those of earlier incarnations.
};

uint64_t compute_group_id(const CounterWriter& writer, Timestamp timestamp) {
  std::array<char, sizeof(Timestamp)> bytes{};
  store_big_endian(bytes.data(), timestamp);
  return compute_hash({bytes.data(), bytes.size()}, writer.owner_id);
}

// `cells` are reconciled.
Group collect_group(std::span<const Cell> cells, const CounterWriter& writer, Timestamp timestamp) {
  Group group{{compute_group_id(writer, timestamp)}};
  for (const Cell& cell : cells) {
    if (is_counter_base(cell) && decode_counter_base(cell).group_id == group.base.group_id) {
      group.base = decode_counter_base(cell);
    }
    if (!is_counter_shard(cell)) continue;
    const CounterShard shard = decode_counter_shard(cell);
    if (shard.group_id != group.base.group_id) continue;
    if (shard.incarnation == writer.incarnation) {
      group.current_shard = shard;
    } else {
      group.retired_shards.push_back(shard);
    }
  }
  return group;
}

// Returns the timestamp of the group that `writer` continues or joins. A counter keeps one
// timestamp if possible, so that it needs one group for each node and a deletion removes all.
std::optional<Timestamp> select_timestamp(std::span<const Cell> cells, const CounterWriter& writer,
                                          Timestamp min_timestamp) {
  std::optional<std::pair<bool, Timestamp>> best;
  for (const Cell& cell : cells) {
    const Timestamp timestamp = cell.liveness.timestamp;
    if (!is_counter_shard(cell) || timestamp < min_timestamp) continue;
    const bool is_own = decode_counter_shard(cell).group_id == compute_group_id(writer, timestamp);
    best = std::max(best, std::optional(std::pair(is_own, timestamp)));
  }
  return best ? std::optional(best->second) : std::nullopt;
}

CounterShard create_shard(const Group& group, const CounterWriter& writer) {
  uint64_t generation = group.base.min_generation;
  for (const CounterShard& shard : group.retired_shards) {
    generation = std::max<uint64_t>(generation, shard.generation);
  }
  return {group.base.group_id, static_cast<uint32_t>(generation + 1), writer.incarnation};
}

// Returns the base that replaces the shards below the current one, if there are any.
std::optional<CounterBase> fold_group(const Group& group) {
  if (!group.current_shard) return std::nullopt;
  CounterBase base = group.base;
  for (const CounterShard& shard : group.retired_shards) {
    if (shard.generation >= group.current_shard->generation) continue;
    base.min_generation = group.current_shard->generation;
    base.total += shard.total;
  }
  return base.min_generation > group.base.min_generation ? std::optional(base) : std::nullopt;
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

bool CounterSet::add_row_deltas(Bytes position, CellCursor cells) {
  bool has_only_deltas = true;
  for (Cell cell; cells.read_next(cell);) {
    if (!is_counter_delta(cell)) {
      has_only_deltas = false;
      continue;
    }
    State& state = counters_[{std::string(position), cell.column_id}];
    state.delta += load_big_endian<uint64_t>(cell.value.data());
    state.timestamp = std::min(state.timestamp, cell.liveness.timestamp);
  }
  return has_only_deltas;
}

Task<> CounterSet::add_deltas(Bytes partition) {
  const PartitionView view = parse_partition(partition);
  bool has_only_deltas =
      add_row_deltas({}, CellCursor(view.header.static_cells)) && !view.header.tombstone;
  for (EntryCursor entry(view.entries); entry.is_valid(); entry.advance()) {
    has_only_deltas &= entry.is_row() &&
                       add_row_deltas(entry.get_position(), entry.get_row().get_cells()) &&
                       !entry.get_row().tombstone;
    co_await yield_if_needed();
  }
  if (has_only_deltas) co_return;
  other_changes_.push_back(transform_partition(
      view, {[](Cell& cell) { return !is_counter_delta(cell); },
             [](Tombstone tombstone) { return tombstone; }, [](Liveness) { return Liveness(); }}));
}

Task<> CounterSet::add_sibling_counters(const TableSchema& table) {
  constexpr ColumnId kMaxColumnId = std::numeric_limits<ColumnId>::max();
  // `table` may be gone after a yield.
  std::vector<ColumnId> static_ids;
  std::vector<ColumnId> regular_ids;
  for (const ColumnSchema& column : table.columns) {
    if (column.is_primary_key()) continue;
    (column.kind == ColumnKind::regular ? regular_ids : static_ids).push_back(column.id);
  }
  for (auto entry = counters_.begin(); entry != counters_.end();) {
    const std::string& position = entry->first.first;
    for (const ColumnId id : position.empty() ? static_ids : regular_ids) {
      counters_.try_emplace({position, id}, State{.is_sibling = true});
    }
    entry = counters_.upper_bound({position, kMaxColumnId});
    co_await yield_if_needed();
  }
}

Task<CounterSet> CounterSet::copy_keys() const {
  CounterSet copy;
  for (const auto& [key, state] : counters_) {
    if (state.is_sibling) continue;
    copy.counters_.emplace_hint(copy.counters_.end(), key, State());
    co_await yield_if_needed();
  }
  co_return copy;
}

Task<ByteBuffer> CounterSet::encode_ranges() const {
  ByteBuffer ranges;
  Bytes previous_position;
  for (const auto& [key, state] : counters_) {
    if (std::exchange(previous_position, key.first) == key.first) continue;
    const Bytes prefix = get_row_prefix(key.first);
    append_range(ranges, {prefix, std::string(prefix) + kAfterSuffix});
    co_await yield_if_needed();
  }
  if (ranges.empty()) append_range(ranges, {kMinPosition, kMinPosition});
  co_return ranges;
}

Task<> CounterSet::add_stored_data(ByteBuffer partition) {
  return add_version(stored_partitions_.emplace_back(std::move(partition)));
}

Task<> CounterSet::add_version(Bytes partition) {
  const PartitionView view = parse_partition(partition);
  EntryCursor entry(view.entries);
  for (auto& [key, state] : counters_) {
    const auto& [position, column_id] = key;
    Row row{.cells = position.empty() ? view.header.static_cells : Bytes()};
    Tombstone range_tombstone;
    if (!position.empty()) {
      entry.advance_past(get_row_prefix(position));
      if (entry.is_valid()) range_tombstone = entry.get_range_tombstone();
      if (entry.is_valid() && entry.get_position() == position) row = entry.get_row();
    }
    state.tombstone =
        std::max({state.tombstone, view.header.tombstone, range_tombstone, row.tombstone});
    CellCursor cursor = row.get_cells();
    for (Cell cell; cursor.read_next(cell) && cell.column_id <= column_id;) {
      if (cell.column_id == column_id) state.cells.push_back(cell);
    }
    co_await yield_if_needed();
  }
}

Task<ByteBuffer> CounterSet::encode_totals(CounterWriter writer, TimestampBounds bounds) {
  std::vector<Bytes> parts(other_changes_.begin(), other_changes_.end());
  ByteBuffer other_changes;
  if (!parts.empty()) {
    merge_partitions(parts, other_changes);
    co_await add_version(other_changes);
  }
  RowEncoder encoder;
  for (auto& [key, state] : counters_) {
    const std::span<const Cell> cells = reconcile_cells(state.cells, state.tombstone);
    if (state.is_sibling) {
      if (const auto timestamp = select_timestamp(cells, writer, bounds.min_continued_group)) {
        const Group group = collect_group(cells, writer, *timestamp);
        if (group.current_shard) encoder.add_cell(key, *timestamp, *group.current_shard);
      }
      co_await yield_if_needed();
      continue;
    }
    const bool has_column_tombstone = !cells.empty() && cells[0].path.empty();
    const Timestamp deletion_timestamp =
        has_column_tombstone ? cells[0].liveness.timestamp : state.tombstone.timestamp;
    const Timestamp timestamp =
        select_timestamp(cells, writer, bounds.min_continued_group)
            .value_or(std::max({state.timestamp, deletion_timestamp + 1, bounds.min_new_group}));
    Group group = collect_group(cells, writer, timestamp);
    if (!group.current_shard) group.current_shard = create_shard(group, writer);
    ++group.current_shard->version;
    group.current_shard->total += state.delta;
    encoder.add_cell(key, timestamp, *group.current_shard);
    needs_fold_ |= fold_group(group).has_value();
    co_await yield_if_needed();
  }
  ByteBuffer totals = encoder.finish_partition();
  if (parts.empty()) co_return totals;
  ByteBuffer merged;
  merge_partitions(std::array{other_changes.view(), totals.view()}, merged);
  co_return merged;
}

// All replicas have the current shard, so every later incarnation gets a higher generation. The
// shards below it are therefore from earlier ones, which acknowledge no further increment.
Task<ByteBuffer> CounterSet::encode_fold(CounterWriter writer) {
  RowEncoder encoder;
  for (auto& [key, state] : counters_) {
    const std::span<const Cell> cells = reconcile_cells(state.cells, state.tombstone);
    if (const auto timestamp = select_timestamp(cells, writer, kMissingTimestamp)) {
      const std::optional<CounterBase> base = fold_group(collect_group(cells, writer, *timestamp));
      if (base) encoder.add_cell(key, *timestamp, *base);
    }
    co_await yield_if_needed();
  }
  co_return encoder.finish_partition();
}

}  // namespace widecore::replication
