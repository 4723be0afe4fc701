#pragma once

#include <compare>
#include <span>

#include "base/encoding.h"
#include "model/cell.h"

// A counter is stored like a collection: as last-write-wins cells whose totals add up to its value.
// See docs/internals/counters.md.
//
//           path                                                  value
//   base    tag group_id                                          min_generation total
//   shard   tag group_id generation incarnation row_set_id        version total
//
// The tag is a byte, and the other fields are big-endian 64-bit integers. Totals wrap around. All
// versions of a cell have one timestamp, so the larger value wins. A base replaces the shards of
// its group below its `min_generation`.
namespace widecore {

// No other path of these sizes starts with this byte.
inline constexpr char kCounterPathTag = 1;
inline constexpr size_t kCounterBasePathSize = 9;
inline constexpr size_t kCounterShardPathSize = 33;
inline constexpr size_t kCounterValueSize = 16;

// A counter timestamp is *settled* if it is at most this far after the purge horizon. Tombstones
// that a read may omit are below that limit, and those that can still arrive are not.
inline constexpr Timestamp kSettledCounterOffset = 2'000'000;

// A deletion whose timestamp is further ahead of its coordinator's clock gets a deletion time that
// is kInaccurateDeletionSeconds after that timestamp. So a restore knows that it may be earlier.
inline constexpr Timestamp kMaxAccurateDeletionLead = 100'000;
inline constexpr int64_t kInaccurateDeletionSeconds = 2;

struct CounterBase {
  uint64_t group_id = 0;
  uint64_t min_generation = 0;
  uint64_t total = 0;
};

struct CounterShard {
  uint64_t group_id = 0;
  uint64_t generation = 0;
  uint64_t incarnation = 0;
  uint64_t row_set_id = 0;
  uint64_t version = 0;
  uint64_t total = 0;

  // The order of the paths.
  auto operator<=>(const CounterShard&) const = default;
};

inline bool is_counter_base(const Cell& cell) {
  return cell.path.size() == kCounterBasePathSize && cell.path[0] == kCounterPathTag &&
         cell.value.size() == kCounterValueSize;
}

inline bool is_counter_shard(const Cell& cell) {
  return cell.path.size() == kCounterShardPathSize && cell.path[0] == kCounterPathTag &&
         cell.value.size() == kCounterValueSize;
}

// Requires is_counter_base().
inline CounterBase decode_counter_base(const Cell& cell) {
  return {load_big_endian<uint64_t>(cell.path.data() + 1),
          load_big_endian<uint64_t>(cell.value.data()),
          load_big_endian<uint64_t>(cell.value.data() + 8)};
}

// Requires is_counter_shard().
inline CounterShard decode_counter_shard(const Cell& cell) {
  return {load_big_endian<uint64_t>(cell.path.data() + 1),
          load_big_endian<uint64_t>(cell.path.data() + 9),
          load_big_endian<uint64_t>(cell.path.data() + 17),
          load_big_endian<uint64_t>(cell.path.data() + 25),
          load_big_endian<uint64_t>(cell.value.data()),
          load_big_endian<uint64_t>(cell.value.data() + 8)};
}

// These append the path and then the value.
inline void append_counter_cell(ByteBuffer& output, const CounterBase& base) {
  output.push_back(kCounterPathTag);
  for (const uint64_t field : {base.group_id, base.min_generation, base.total}) {
    append_big_endian(output, field);
  }
}
inline void append_counter_cell(ByteBuffer& output, const CounterShard& shard) {
  output.push_back(kCounterPathTag);
  for (const uint64_t field : {shard.group_id, shard.generation, shard.incarnation,
                               shard.row_set_id, shard.version, shard.total}) {
    append_big_endian(output, field);
  }
}

// Requires is_counter_base(base).
inline bool is_replaced_by_base(const Cell& cell, const Cell& base) {
  return cell.column_id == base.column_id && is_counter_shard(cell) &&
         cell.path.starts_with(base.path) &&
         decode_counter_shard(cell).generation < decode_counter_base(base).min_generation;
}

// `cells` are the merged live cells of one counter.
inline uint64_t sum_counter_cells(std::span<const Cell> cells) {
  uint64_t sum = 0;
  for (const Cell& cell : cells) {
    if (cell.value.size() == kCounterValueSize) sum += load_big_endian<uint64_t>(&cell.value[8]);
  }
  return sum;
}

// A delta is an increment on its way to the replica that adds it to a shard. It is never stored.
// Its value is a bigint, and its path is unique in its request, so that a merge keeps all deltas.
inline constexpr size_t kCounterDeltaPathSize = 8;

inline bool is_counter_delta(const Cell& cell) {
  return cell.path.size() == kCounterDeltaPathSize && cell.value.size() == sizeof(uint64_t);
}

}  // namespace widecore
