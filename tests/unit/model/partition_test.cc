#include <gtest/gtest.h>

#include <map>
#include <set>

#include "base/random.h"
#include "model/merge.h"
#include "model/result_builder.h"

namespace widecore {
namespace {

constexpr int kComponentValueCount = 5;
constexpr WallSeconds kNow = 100;

std::string make_prefix(std::initializer_list<int> components) {
  ByteBuffer prefix;
  for (const int component : components) {
    append_variable_component(prefix, std::string(component, component % 2 ? '\0' : 'x'),
                              !prefix.empty());
  }
  return std::string(prefix.view());
}

using LiveRows = std::map<std::string, std::map<std::pair<ColumnId, std::string>, std::string>>;

// Generates mutations, and keeps them as plain lists from which it derives the live rows.
class ReferencePartition {
 public:
  explicit ReferencePartition(uint64_t seed) : random_(seed) {
    for (int64_t count = random_.draw_between(1, 60); count > 0; --count) add_mutation();
  }

  std::vector<Bytes> shuffle_mutations() {
    std::vector<Bytes> views(mutations_.begin(), mutations_.end());
    std::ranges::shuffle(views, random_);
    return views;
  }

  std::string draw_boundary() {
    const int depth = random_.draw_between(0, 5);
    const std::string prefix = depth == 0   ? ""
                               : depth <= 2 ? make_prefix({draw_component()})
                                            : make_prefix({draw_component(), draw_component()});
    return random_.draw_bool(0.5) ? prefix : prefix + kAfterSuffix;
  }

  LiveRows get_live_rows() const {
    LiveRows rows;
    for (const auto& [position, cells] : cells_) {
      Timestamp deleted_timestamp = kMissingTimestamp;
      for (const auto& [start, end, timestamp] : deletions_) {
        if (start < position && position < end) {
          deleted_timestamp = std::max(deleted_timestamp, timestamp);
        }
      }
      for (const Cell& cell : cells) {
        const auto get_rank = [](const Cell& other) {
          return std::tuple(other.liveness.timestamp, other.is_deleted, other.liveness.expiry,
                            other.value);
        };
        const bool is_superseded = std::ranges::any_of(cells, [&](const Cell& other) {
          return other.column_id == cell.column_id && get_rank(other) > get_rank(cell) &&
                 (other.path == cell.path || other.path.empty());
        });
        if (is_superseded || cell.liveness.timestamp <= deleted_timestamp) continue;
        if (!cell.is_live(kNow)) continue;
        auto& row = rows[position];
        if (cell.column_id != kMarkerColumn)
          row[{cell.column_id, std::string(cell.path)}] = cell.value;
      }
    }
    return rows;
  }

 private:
  static constexpr ColumnId kCollectionColumn = 2;
  static constexpr ColumnId kMarkerColumn = 3;

  int draw_component() { return random_.draw_below(kComponentValueCount); }
  Tombstone draw_tombstone() {
    return {random_.draw_between(1, 6), static_cast<WallSeconds>(random_.draw_between(1, 2))};
  }
  Cell draw_cell(ColumnId column_id) {
    constexpr Bytes kValues[] = {"", "a", "b", "\xff"};
    constexpr WallSeconds kExpiries[] = {0, 0, 0, kNow, kNow + 1};
    Cell cell{column_id, false, {random_.draw_between(1, 8), kExpiries[random_.draw_below(5)]}};
    if (column_id == kMarkerColumn) return cell;
    if (column_id == kCollectionColumn) cell.path = kValues[random_.draw_below(4)];
    cell.is_deleted =
        random_.draw_bool(0.2) || (column_id == kCollectionColumn && cell.path.empty());
    if (cell.is_deleted) {
      cell.liveness.expiry = draw_tombstone().deletion_time;
    } else {
      cell.value = kValues[random_.draw_below(4)];
    }
    return cell;
  }

  void add_mutation() {
    ByteBuffer& output = mutations_.emplace_back();
    const double kind = random_.draw_fraction();
    const Tombstone tombstone = draw_tombstone();
    std::vector<Cell> cells;
    if (kind < 0.05) cells.push_back(draw_cell(0));
    append_header(output, kind < 0.01 ? tombstone : Tombstone(), cells);
    if (kind < 0.01) deletions_.emplace_back(kMinPosition, kMaxPosition, tombstone.timestamp);
    if (kind < 0.05) return;
    EntryWriter writer(output);
    const std::string prefix = make_prefix({draw_component(), draw_component()});
    if (kind < 0.2) {
      const auto& [start, end, timestamp] =
          deletions_.emplace_back(draw_boundary(), draw_boundary(), tombstone.timestamp);
      writer.append_range_tombstone({start, end}, tombstone);
    } else if (kind < 0.3) {
      deletions_.emplace_back(prefix, prefix + kAfterSuffix, tombstone.timestamp);
      writer.append_row(prefix + kRowSuffix, {}, {}, tombstone);
    } else {
      std::vector<Cell>& history = cells_[prefix + kRowSuffix];
      Liveness marker;
      if (random_.draw_bool(0.5)) marker = history.emplace_back(draw_cell(kMarkerColumn)).liveness;
      for (int64_t count = random_.draw_between(0, 4); count > 0; --count) {
        history.push_back(cells.emplace_back(draw_cell(random_.draw_below(kMarkerColumn))));
      }
      writer.append_row(prefix + kRowSuffix, marker, cells);
    }
    writer.finish();
  }

  Random random_;
  std::vector<ByteBuffer> mutations_;
  std::map<std::string, std::vector<Cell>> cells_;
  std::vector<std::tuple<std::string, std::string, Timestamp>> deletions_;
};

LiveRows decode_live_rows(Bytes partition) {
  LiveRows rows;
  for (EntryCursor entry(parse_partition(partition).entries); entry.is_valid(); entry.advance()) {
    if (!entry.is_row() || !entry.get_row().is_live(kNow)) continue;
    auto& row = rows[std::string(entry.get_position())];
    CellCursor cells = entry.get_row().get_cells();
    for (Cell cell; cells.read_next(cell);) {
      if (cell.is_live(kNow)) row[{cell.column_id, std::string(cell.path)}] = cell.value;
    }
  }
  return rows;
}

std::string merge_all(const std::vector<Bytes>& partitions, WallSeconds purge_before = 0) {
  ByteBuffer output;
  merge_partitions(partitions, output, {purge_before});
  return std::string(output.view());
}

constexpr uint64_t kSeedCount = 3000;

TEST(Merge, MatchesTheReferenceInAnyOrderAndWithDuplicates) {
  for (uint64_t seed = 0; seed < kSeedCount; ++seed) {
    ReferencePartition reference(seed);
    const std::string merged = merge_all(reference.shuffle_mutations());
    ASSERT_TRUE(validate_partition(merged)) << seed;
    ASSERT_EQ(decode_live_rows(merged), reference.get_live_rows()) << seed;
    std::string incremental;
    for (const Bytes mutation : reference.shuffle_mutations()) {
      incremental = merge_all({mutation, incremental, mutation});
    }
    ASSERT_EQ(incremental, merged) << seed;
  }
}

TEST(Merge, PurgingKeepsExactlyTheLiveData) {
  for (uint64_t seed = 0; seed < kSeedCount; ++seed) {
    ReferencePartition reference(seed);
    ASSERT_EQ(decode_live_rows(merge_all(reference.shuffle_mutations(), 2)),
              reference.get_live_rows());
    const std::string purged = merge_all(reference.shuffle_mutations(), kNow + 1);
    ASSERT_EQ(decode_live_rows(purged), reference.get_live_rows()) << seed;
    for (EntryCursor entry(parse_partition(purged).entries); entry.is_valid(); entry.advance()) {
      ASSERT_TRUE(entry.is_row() && entry.get_row().is_live(kNow) && !entry.get_row().tombstone);
    }
  }
}

TEST(Merge, DifferenceRepairsAVersion) {
  for (uint64_t seed = 0; seed < kSeedCount; ++seed) {
    ReferencePartition reference(seed);
    std::vector<Bytes> mutations = reference.shuffle_mutations();
    const std::string merged = merge_all(mutations);
    mutations.resize(mutations.size() * 4 / 5);
    const std::string version = merge_all(mutations);
    ByteBuffer difference;
    ASSERT_EQ(compute_difference(merged, version, difference), merged != version) << seed;
    ASSERT_EQ(merge_all({version, difference}), merged) << seed;
  }
}

TEST(Merge, HandlesRowsOver64KiB) {
  const std::string value(100000, 'v');
  Cell cell{.liveness = {1}, .value = value};
  ByteBuffer partition;
  append_header(partition);
  EntryWriter(partition).append_row("\x01", {}, {&cell, 1});
  ASSERT_TRUE(validate_partition(partition));
  EXPECT_EQ(decode_live_rows(merge_all({partition, partition})).at("\x01").begin()->second, value);
}

TEST(PartitionFormat, RejectsATruncatedEntry) {
  Cell cell{.liveness = {1}, .value = "value"};
  ByteBuffer partition;
  append_header(partition);
  EntryWriter(partition).append_row("\x01", {2}, {&cell, 1});
  for (size_t size = 2; size < partition.size(); ++size) {
    EXPECT_FALSE(validate_partition(partition.view().substr(0, size))) << size;
  }
}

struct OwnedBlock {
  std::string start, end, entries;
};

ReadResult read_from_blocks(const ReadCommand& command, const PartitionHeader& header,
                            const std::vector<OwnedBlock>& blocks) {
  ReadResult result;
  ResultBuilder builder(command, header, result);
  while (!builder.is_finished()) {
    const PositionRange needed = builder.get_needed_range();
    const auto block = std::ranges::find_if(blocks, [&](const OwnedBlock& candidate) {
      return command.slice.is_reversed ? candidate.end >= needed.end : candidate.end > needed.start;
    });
    builder.consume_block(block->entries, {block->start, block->end});
  }
  return result;
}

TEST(ResultBuilder, PagesMatchTheReferenceForAnyBlockLayout) {
  for (uint64_t seed = 0; seed < kSeedCount * 3; ++seed) {
    SCOPED_TRACE(seed);
    ReferencePartition reference(seed);
    Random random(~seed);
    const std::string merged = merge_all(reference.shuffle_mutations());
    const PartitionView view = parse_partition(merged);
    std::vector<OwnedBlock> blocks;
    split_block(
        view.entries, {}, random.draw_between(1, 400), [&](PositionRange range, Bytes block) {
          ASSERT_FALSE(range.is_empty());
          blocks.push_back({std::string(range.start), std::string(range.end), std::string(block)});
        });
    ASSERT_EQ(read_from_blocks({.now = kNow}, view.header, blocks).partition.view(), merged);

    std::vector<std::string> bounds(2 * random.draw_below(3));
    std::ranges::generate(bounds, [&] { return reference.draw_boundary(); });
    std::ranges::sort(bounds);
    ByteBuffer ranges;
    for (size_t index = 0; index < bounds.size(); index += 2) {
      append_range(ranges, {bounds[index], bounds[index + 1]});
    }
    ReadCommand command{.slice = {ranges, static_cast<uint32_t>(random.draw_between(1, 6))},
                        .now = kNow};
    command.slice.is_reversed = random.draw_bool(0.3);
    command.slice.group_component_count = command.slice.is_reversed ? 0 : random.draw_below(3);
    const bool has_byte_limit = random.draw_bool(0.3);
    if (has_byte_limit) command.byte_limit = random.draw_between(1, 200);

    LiveRows expected_rows;
    std::set<std::string> groups;
    for (const auto& [position, row] : reference.get_live_rows()) {
      if (!bounds.empty() &&
          (std::ranges::upper_bound(bounds, position) - bounds.begin()) % 2 == 0) {
        continue;
      }
      const size_t count = command.slice.group_component_count;
      if (count == 0 || groups.emplace(get_prefix(position, count)).second)
        expected_rows[position] = row;
    }

    LiveRows rows;
    for (bool has_more = true; has_more;) {
      const ReadResult result = read_from_blocks(command, view.header, blocks);
      ASSERT_TRUE(validate_partition(result.partition));
      ASSERT_EQ(merge_all({merged, result.partition}), merged);
      ASSERT_EQ(merge_all({result.partition}), result.partition.view());
      ReadResult unsplit_result;
      select_from_partition(command, merged, unsplit_result);
      if (!has_byte_limit) ASSERT_EQ(serialize(result).view(), serialize(unsplit_result).view());
      const LiveRows page = decode_live_rows(result.partition);
      ASSERT_EQ(page.size(), result.live_row_count);
      ASSERT_LE(page.size(), command.slice.row_limit);
      for (const auto& row : page) ASSERT_TRUE(rows.insert(row).second);
      ByteBuffer unread;
      has_more =
          result.has_more &&
          intersect_ranges(ranges, get_unread_range(command.slice, result.resume_position), unread);
      ranges = std::move(unread);
      command.slice.ranges = ranges;
    }
    ASSERT_EQ(rows, expected_rows);
  }
}

TEST(Position, ComponentsKeepOrderAndRoundTrip) {
  using namespace std::string_literals;
  const std::vector<std::string> values = {"", "\0"s, "\0\0"s, "\0\xff"s, "a", "a\0"s, "\xff"};
  for (const bool is_descending : {false, true}) {
    ByteBuffer previous;
    for (const std::string& value : values) {
      ByteBuffer encoded;
      append_variable_component(encoded, value, is_descending);
      append_fixed_component(encoded, "\x00\xfe"s, is_descending);
      if (!previous.empty()) EXPECT_EQ(compare_positions(encoded, previous) < 0, is_descending);
      Bytes rest = encoded;
      ByteBuffer decoded;
      consume_component(rest, decoded);
      consume_component(rest, decoded);
      EXPECT_EQ(decoded.view(), value + "\x00\xfe"s);
      EXPECT_TRUE(rest.empty());
      previous = std::move(encoded);
    }
  }
}

TEST(Token, MatchesTheDrivers) {
  using namespace std::string_literals;
  EXPECT_EQ(compute_token("\0\0\0\1"s), -4069959284402364209);
  EXPECT_EQ(compute_token("\xff\xff\xff\xff"), 7297452126230313552);
  std::string blob;
  for (int byte = 0x80; byte <= 0x98; ++byte) blob += static_cast<char>(byte);
  EXPECT_EQ(compute_token(blob), -6273854752894398747);
  EXPECT_EQ(get_owning_core(compute_token(blob), 32, 12), 29);
}

}  // namespace
}  // namespace widecore
