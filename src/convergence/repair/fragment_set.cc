#include "convergence/repair/fragment_set.h"

#include "base/checksum.h"
#include "base/random.h"
#include "model/merge.h"
#include "runtime/scheduler.h"

namespace widecore::convergence {
namespace {

uint64_t mix_tombstone(uint64_t hash, Tombstone tombstone) {
  return mix_bits(mix_bits(hash + tombstone.timestamp) + tombstone.deletion_time);
}

// Omits the entry's range tombstone, which is a fragment of its own.
uint64_t hash_row(const EntryCursor& entry, uint64_t key_hash) {
  const Row row = entry.get_row();
  uint64_t hash = compute_hash(entry.get_position(), key_hash);
  if (row.tombstone) hash = mix_tombstone(hash, row.tombstone);
  hash = mix_bits(hash + row.marker.timestamp) +
         (uint64_t{row.marker.expiry} << 32 | row.marker.ttl_seconds);
  return compute_hash(row.cells, mix_bits(hash));
}

uint64_t hash_range(PositionRange range, Tombstone tombstone, uint64_t key_hash) {
  return mix_tombstone(compute_hash(range.end, compute_hash(range.start, key_hash)), tombstone);
}

// Whether `header` adds nothing to that of the previous part of its partition.
bool is_repeated_header(const PartitionHeader& header, const PartitionHeader& previous) {
  return header.tombstone == previous.tombstone &&
         (header.static_cells.empty() || header.static_cells == previous.static_cells);
}

}  // namespace

Task<FragmentSet> FragmentSet::build(ChunkData partitions, uint64_t seed) {
  FragmentSet set;
  set.partitions_ = std::move(partitions);
  for (uint32_t index = 0; index < set.partitions_.size(); ++index) {
    set.add_fragments(index, seed);
    co_await yield_if_needed();
  }
  set.hash_table_.resize(std::bit_ceil(2 * set.fragments_.size() + 1));
  const size_t mask = set.hash_table_.size() - 1;
  for (Fragment& fragment : set.fragments_) {
    fragment.hash = std::max<FragmentHash>(fragment.hash, 1);
    size_t slot = fragment.hash & mask;
    while (set.hash_table_[slot] != 0) slot = (slot + 1) & mask;
    set.hash_table_[slot] = fragment.hash;
  }
  co_return set;
}

void FragmentSet::add_fragments(uint32_t partition_index, uint64_t seed) {
  const ChunkPartition& partition = partitions_[partition_index];
  const uint64_t key_hash = compute_hash(partition.key, seed);
  const PartitionView view = parse_partition(partition.data);
  const ChunkPartition* previous =
      partition_index != 0 && partitions_[partition_index - 1].key == partition.key
          ? &partitions_[partition_index - 1]
          : nullptr;
  if (previous == nullptr) trailing_range_index_.reset();
  if (!view.header.is_empty()) {
    const Bytes header(partition.data.data(), view.entries.data());
    if (previous == nullptr ||
        !is_repeated_header(view.header, parse_partition(previous->data).header)) {
      fragments_.push_back(
          {compute_hash(header, ~key_hash), partition_index, FragmentKind::header});
    }
  }
  Bytes marker_position = kMinPosition;
  for (EntryCursor entry(view.entries); entry.is_valid(); entry.advance()) {
    if (entry.is_row()) {
      fragments_.push_back({hash_row(entry, key_hash), partition_index, FragmentKind::row,
                            entry.get_bytes(), entry.get_position()});
      continue;
    }
    Bytes start = std::exchange(marker_position, entry.get_position());
    const Tombstone tombstone = entry.get_range_tombstone();
    if (!tombstone) continue;
    size_t index = fragments_.size();
    if (trailing_range_index_) {
      const Fragment& trailing = fragments_[*trailing_range_index_];
      const EntryCursor trailing_end(trailing.entry);
      if (trailing_end.get_position() == start && trailing_end.get_range_tombstone() == tombstone) {
        index = *trailing_range_index_;
        start = trailing.position;
      }
    }
    if (index == fragments_.size()) {
      fragments_.push_back({.partition_index = partition_index,
                            .kind = FragmentKind::range_tombstone,
                            .position = start});
    }
    fragments_[index].hash = hash_range({start, entry.get_position()}, tombstone, key_hash);
    fragments_[index].entry = entry.get_bytes();
    trailing_range_index_ = index;
  }
}

bool FragmentSet::contains_hash(FragmentHash hash) const {
  const size_t mask = hash_table_.size() - 1;
  for (size_t slot = hash & mask; hash_table_[slot] != 0; slot = (slot + 1) & mask) {
    if (hash_table_[slot] == hash) return true;
  }
  return false;
}

std::vector<uint64_t> FragmentSet::compute_bucket_sums(size_t bucket_count) const {
  std::vector<uint64_t> sums(bucket_count);
  for (const Fragment& fragment : fragments_) {
    sums[get_bucket_index(fragment.hash, bucket_count)] += fragment.hash;
  }
  return sums;
}

Task<ChunkData> FragmentSet::select_data(Predicate is_selected) const {
  ChunkData data;
  std::vector<const Fragment*> selected;
  for (auto fragment = fragments_.begin(); fragment != fragments_.end();) {
    const uint32_t partition_index = fragment->partition_index;
    selected.clear();
    for (; fragment != fragments_.end() && fragment->partition_index == partition_index;
         ++fragment) {
      if (is_selected(fragment->hash)) selected.push_back(&*fragment);
    }
    if (!selected.empty()) {
      const ChunkPartition& partition = partitions_[partition_index];
      data.push_back({partition.token, partition.key});
      encode_fragments(selected, data.back().data);
    }
    co_await yield_if_needed();
  }
  co_return data;
}

// The fragments belong to one ChunkPartition, and are in its order.
void FragmentSet::encode_fragments(std::span<const Fragment* const> fragments,
                                   ByteBuffer& output) const {
  const Fragment& first = *fragments.front();
  append_header(output, first.kind == FragmentKind::header
                            ? parse_partition(partitions_[first.partition_index].data).header
                            : PartitionHeader());
  ByteBuffer ranges;
  EntryWriter range_writer(ranges);
  EntryWriter row_writer(output);
  const size_t header_size = output.size();
  for (const Fragment* fragment : fragments) {
    if (fragment->kind == FragmentKind::header) continue;
    const EntryCursor entry(fragment->entry);
    if (fragment->kind == FragmentKind::range_tombstone) {
      range_writer.append_range_tombstone({fragment->position, entry.get_position()},
                                          entry.get_range_tombstone());
    } else if (!entry.get_range_tombstone()) {
      row_writer.append_encoded_rows(fragment->entry, {});
    } else {
      const Row row = entry.get_row();
      std::vector<Cell> cells;
      CellCursor cursor = row.get_cells();
      for (Cell cell; cursor.read_next(cell);) cells.push_back(cell);
      row_writer.append_row(fragment->position, row.marker, cells, row.tombstone);
    }
  }
  row_writer.finish();
  range_writer.finish();
  if (ranges.empty()) return;
  const ByteBuffer rows(output.view().substr(header_size));
  output.resize(header_size);
  const Bytes blocks[] = {rows, ranges};
  merge_entries(blocks, {}, output);
}

}  // namespace widecore::convergence
