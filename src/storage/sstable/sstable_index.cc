#include "storage/sstable/sstable_index.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace widecore::storage {
namespace {

constexpr Bytes kMagic = "WCSSTABL";
constexpr size_t kBlocksPerSlot = 4;
constexpr size_t kSlotsPerExtension = 256;
constexpr BlockIndex kMaxLinearSearchLength = 16;

static_assert(std::has_unique_object_representations_v<LargePartition>);

// Visits the arrays of `index` in their order on disk.
template <typename Index, typename Visitor>
void visit_arrays(Index& index, Visitor visit_array) {
  visit_array(index.first_tokens);
  visit_array(index.offsets_and_flags);
  visit_array(index.large_partitions);
  visit_array(index.string_ends);
  visit_array(index.string_bytes);
  visit_array(index.filter.words);
  visit_array(index.purge_statistics.buckets);
  if (index.format_version == 1) return;
  visit_array(index.purge_statistics.value_buckets);
  visit_array(index.purge_statistics.column_sizes);
  visit_array(index.max_timestamps);
  visit_array(index.max_purge_times);
  if (index.format_version >= 4) visit_array(index.block_max_timestamps);
  if (index.format_version >= 5) visit_array(index.purge_statistics.tombstone_buckets);
}

template <typename T>
Bytes view_array(const std::vector<T>& array) {
  return {reinterpret_cast<const char*>(array.data()), array.size() * sizeof(T)};
}

// Returns the first value of [first, end) for which `is_before` is false, or `end`.
template <typename Predicate>
BlockIndex find_partition_point(BlockIndex first, BlockIndex end, Predicate is_before) {
  while (first < end) {
    const BlockIndex middle = first + (end - first) / 2;
    if (is_before(middle)) {
      first = middle + 1;
    } else {
      end = middle;
    }
  }
  return first;
}

size_t get_slot_count(const SSTableIndex& index) {
  return index.get_block_count() / kBlocksPerSlot + 1;
}

// Does not decrease as `token`, which is within the index's span, increases.
size_t get_slot(const SSTableIndex& index, Token token) {
  const auto get_distance = [&](Token end) {
    return static_cast<double>(static_cast<uint64_t>(end) - index.first_token);
  };
  const size_t count = get_slot_count(index);
  const double slots_per_token = count / (get_distance(index.last_token) + 1);
  return std::min(static_cast<size_t>(get_distance(token) * slots_per_token), count - 1);
}

std::vector<Token>::const_iterator find_lower_bound(const SSTableIndex& index, Token token) {
  const auto begin = index.first_tokens.begin();
  if (token <= index.first_token) return begin;
  if (token > index.last_token) return index.first_tokens.end();
  const size_t slot = get_slot(index, token);
  return std::lower_bound(begin + index.slot_blocks[slot], begin + index.slot_blocks[slot + 1],
                          token);
}

// Whether every lookup stays within the index and the data.
bool is_consistent(const SSTableIndex& index) {
  const BlockIndex block_count = index.get_block_count();
  if (block_count == 0 || index.offsets_and_flags.size() != block_count ||
      index.filter.words.size() < BloomFilter::kWordsPerLine ||
      index.filter.probe_count > BloomFilter::kMaxProbeCount ||
      index.first_tokens.back() > index.last_token || !std::ranges::is_sorted(index.first_tokens) ||
      !std::ranges::is_sorted(index.offsets_and_flags) ||
      index.get_offset(block_count - 1) > index.data_size ||
      !std::ranges::is_sorted(index.string_ends) ||
      (!index.string_ends.empty() && index.string_ends.back() > index.string_bytes.size())) {
    return false;
  }
  if (index.compression > Compression::zstd) return false;
  if (index.format_version != 1 && (index.max_timestamps.size() != index.large_partitions.size() ||
                                    index.max_purge_times.size() != index.string_ends.size())) {
    return false;
  }
  if (index.format_version >= 4 && index.block_max_timestamps.size() != index.string_ends.size()) {
    return false;
  }
  return std::ranges::all_of(index.large_partitions, [&](const LargePartition& partition) {
    const auto [first, end] = partition.row_blocks;
    return 0 < first && first < end && end <= block_count &&
           size_t{partition.key_string} + (end - first) <= index.string_ends.size();
  });
}

}  // namespace

TokenSpan SSTableIndex::get_token_span(BlockIndex block) const {
  const Token first = first_tokens[block];
  if (!has_flag(block, kHasSeveralTokens)) return {first, first};
  if (block + 1 == get_block_count()) return {first, last_token};
  return {first, first_tokens[block + 1] - (has_flag(block + 1, kContinuesLastToken) ? 0 : 1)};
}

size_t SSTableIndex::get_memory_size() const {
  size_t size = sizeof(*this) + slot_blocks.capacity() * sizeof(BlockIndex);
  visit_arrays(*this, [&](const auto& array) { size += array.capacity() * sizeof(array[0]); });
  return size;
}

bool SSTableIndex::extend_slots() {
  const size_t full_size = get_slot_count(*this) + 1;
  const size_t end = std::min(slot_blocks.size() + kSlotsPerExtension, full_size);
  slot_blocks.reserve(full_size);
  const auto is_before_slot = [this](BlockIndex block) {
    return block < get_block_count() && get_slot(*this, first_tokens[block]) < slot_blocks.size();
  };
  for (BlockIndex block = slot_blocks.empty() ? 0 : slot_blocks.back(); slot_blocks.size() < end;) {
    // A slot with a large partition has up to millions of blocks.
    if (is_before_slot(block + kMaxLinearSearchLength)) {
      block = find_partition_point(block, get_block_count(), is_before_slot);
    }
    while (is_before_slot(block)) ++block;
    slot_blocks.push_back(block);
  }
  return end < full_size;
}

void SSTableIndex::prefetch_filter_and_slot(Token token) const {
  filter.prefetch_token(token);
  __builtin_prefetch(&slot_blocks[get_slot(*this, token)]);
}

void SSTableIndex::prefetch_blocks(Token token) const {
  const size_t slot = get_slot(*this, token);
  for (const BlockIndex block :
       {std::max<BlockIndex>(slot_blocks[slot], 1) - 1, slot_blocks[slot + 1]}) {
    __builtin_prefetch(first_tokens.data() + block);
    __builtin_prefetch(offsets_and_flags.data() + block);
  }
}

BlockSpan SSTableIndex::find_blocks(TokenSpan span) const {
  const auto begin = first_tokens.begin();
  auto first = find_lower_bound(*this, span.first);
  // A point lookup nearly always ends within one block, which saves the second search.
  auto end = first;
  if (end != first_tokens.end() && *end <= span.last) ++end;
  if (end != first_tokens.end() && *end <= span.last) {
    end = std::upper_bound(end, first_tokens.end(), span.last);
  }
  if (first != begin && get_token_span(first - begin - 1).last >= span.first) --first;
  return {static_cast<BlockIndex>(first - begin), static_cast<BlockIndex>(end - begin)};
}

std::optional<Token> SSTableIndex::find_next_token(Token token) const {
  const BlockSpan blocks = find_blocks({.first = token});
  if (blocks.first == blocks.end) return std::nullopt;
  return std::max(token, first_tokens[blocks.first]);
}

BlockSpan SSTableIndex::limit_size(BlockSpan blocks, uint64_t max_size) const {
  return {blocks.first, find_partition_point(blocks.first + 1, blocks.end, [&](BlockIndex block) {
            return get_size({blocks.first, block + 1}) <= max_size;
          })};
}

const LargePartition* SSTableIndex::find_large_partition(Token token, Bytes key) const {
  for (auto partition =
           std::ranges::lower_bound(large_partitions, token, {}, &LargePartition::token);
       partition != large_partitions.end() && partition->token == token; ++partition) {
    if (get_string(partition->key_string) == key) return &*partition;
  }
  return nullptr;
}

BlockIndex SSTableIndex::find_row_block(const LargePartition& partition, Bytes boundary,
                                        bool is_before) const {
  const BlockSpan blocks = partition.row_blocks;
  return find_partition_point(blocks.first, blocks.end - 1, [&](BlockIndex block) {
    const int order = compare_positions(get_position_range(partition, block).end, boundary);
    return is_before ? order < 0 : order <= 0;
  });
}

PositionRange SSTableIndex::get_position_range(const LargePartition& partition,
                                               BlockIndex block) const {
  const BlockSpan blocks = partition.row_blocks;
  const uint32_t start_string = partition.key_string + (block - blocks.first);
  return {block == blocks.first ? kMinPosition : get_string(start_string),
          block + 1 == blocks.end ? kMaxPosition : get_string(start_string + 1)};
}

uint32_t SSTableIndex::append_string(Bytes bytes) {
  string_bytes.insert(string_bytes.end(), bytes.begin(), bytes.end());
  string_ends.push_back(string_bytes.size());
  return string_ends.size() - 1;
}

Bytes SSTableIndex::get_string(uint32_t index) const {
  const uint32_t start = index == 0 ? 0 : string_ends[index - 1];
  return {string_bytes.data() + start, string_ends[index] - start};
}

absl::InlinedVector<Bytes, 8> SSTableIndex::encode_parts(ByteBuffer& header) const {
  header.assign(kMagic);
  append_little_endian(header, format_version);
  append_little_endian(header, filter.probe_count);
  append_little_endian(header, table_id.get_value());
  append_little_endian(header, last_token);
  append_little_endian(header, data_size);
  append_little_endian(header, purge_statistics.min_timestamp);
  append_little_endian(header, purge_statistics.min_purge_time);
  if (format_version >= 3) {
    append_little_endian(header, std::to_underlying(compression));
    append_little_endian(header, saved_size);
  }
  if (format_version >= 4) append_little_endian(header, row_count);
  if (format_version >= 5) append_little_endian(header, purge_statistics.max_timestamp);
  absl::InlinedVector<Bytes, 8> parts(1);
  visit_arrays(*this, [&](const auto& array) {
    append_little_endian<uint32_t>(header, array.size());
    parts.push_back(view_array(array));
  });
  parts.front() = header;
  return parts;
}

Result<SSTableIndex> SSTableIndex::decode_from(Bytes encoded) {
  ByteReader reader(encoded);
  if (reader.read_bytes(kMagic.size()) != kMagic) {
    return make_error(ErrorCode::corruption, "SSTable index does not start with {}", kMagic);
  }
  SSTableIndex index;
  index.format_version = reader.read_little_endian<uint32_t>();
  if (index.format_version == 0 || index.format_version > kLatestFormatVersion) {
    return make_error(ErrorCode::unsupported_version,
                      "SSTable format version is {}, but this build reads versions 1 to {}",
                      index.format_version, kLatestFormatVersion);
  }
  index.filter.probe_count = reader.read_little_endian<uint32_t>();
  index.table_id = TableId(reader.read_little_endian<uint64_t>());
  index.last_token = reader.read_little_endian<Token>();
  index.data_size = reader.read_little_endian<uint64_t>();
  index.purge_statistics.min_timestamp = reader.read_little_endian<Timestamp>();
  index.purge_statistics.min_purge_time = reader.read_little_endian<WallSeconds>();
  if (index.format_version >= 3) {
    index.compression = static_cast<Compression>(reader.read_little_endian<uint32_t>());
    index.saved_size = reader.read_little_endian<uint64_t>();
  }
  if (index.format_version >= 4) index.row_count = reader.read_little_endian<uint64_t>();
  if (index.format_version >= 5) {
    index.purge_statistics.max_timestamp = reader.read_little_endian<Timestamp>();
  }
  ByteReader counts = reader;
  visit_arrays(index, [&](auto&) { reader.read_little_endian<uint32_t>(); });
  visit_arrays(index, [&](auto& array) {
    const size_t count = counts.read_little_endian<uint32_t>();
    const Bytes bytes = reader.read_bytes(count * sizeof(array[0]));
    if (bytes.empty()) return;
    array.resize(count);
    std::memcpy(array.data(), bytes.data(), bytes.size());
  });
  if (reader.has_failed() || !reader.is_at_end() || !is_consistent(index)) {
    return make_error(ErrorCode::corruption, "SSTable index of {} bytes is inconsistent",
                      encoded.size());
  }
  index.first_token = index.first_tokens.front();
  while (index.extend_slots()) continue;
  return index;
}

}  // namespace widecore::storage
