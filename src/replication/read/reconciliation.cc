#include "replication/read/reconciliation.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <array>
#include <optional>
#include <vector>

#include "model/merge.h"
#include "model/result_builder.h"

namespace widecore::replication {
namespace {

constexpr uint64_t kRowLimitGrowthFactor = 8;
constexpr uint64_t kMinWidenedRowLimit = 64;

bool is_grouped(const Slice& slice) {
  return slice.group_component_count != 0 && !slice.is_reversed;
}

std::string make_boundary_after(Bytes prefix) { return std::string(prefix) + kAfterSuffix; }

// Returns the first boundary, in the direction of the read, at which a version stopped.
std::optional<std::string> find_earliest_stop(const Slice& slice,
                                              std::span<const ReadResult* const> versions) {
  std::optional<std::string> stop;
  for (const ReadResult* version : versions) {
    const Bytes position = version->resume_position;
    if (version->has_more && (!stop || (slice.is_reversed ? position > *stop : position < *stop))) {
      stop = position;
    }
  }
  return stop;
}

// A grouped version omits each group's entries after its own first live row. That is harmless if
// the merge has a live row in the group at or before that row. Otherwise another version deleted
// the row, and this returns the boundary after the first such row that `selected` has passed.
std::optional<std::string> find_unresolved_group(const ReadCommand& command,
                                                 const ReadResult& selected,
                                                 std::span<const ReadResult* const> versions) {
  const std::vector<Bytes> selected_rows = list_live_positions(selected.partition, command.now);
  std::optional<Bytes> first_deleted_row;
  for (const ReadResult* version : versions) {
    for (const Bytes row : list_live_positions(version->partition, command.now)) {
      if (selected.has_more && row > selected.resume_position.view()) break;
      const auto group_row = std::ranges::lower_bound(
          selected_rows, get_prefix(row, command.slice.group_component_count));
      if (group_row != selected_rows.end() && *group_row <= row) continue;
      first_deleted_row = std::min(first_deleted_row.value_or(row), row);
      break;
    }
  }
  if (!first_deleted_row) return std::nullopt;
  return make_boundary_after(get_row_prefix(*first_deleted_row));
}

// Applies `command` to the part of `merged` before `stop`.
ReadResult select_until(ReadCommand command, Bytes merged, const std::optional<std::string>& stop) {
  ByteBuffer ranges;
  if (stop) {
    intersect_ranges(
        command.slice.ranges,
        command.slice.is_reversed ? PositionRange{.start = *stop} : PositionRange{.end = *stop},
        ranges);
    command.slice.ranges = ranges;
  }
  ReadResult result;
  select_from_partition(command, merged, result);
  if (!stop || result.has_more) return result;

  std::string resume_position = *stop;
  if (is_grouped(command.slice) && result.live_row_count != 0) {
    // The last group has its row, so the next read must not start within it.
    const Bytes last_row = list_live_positions(result.partition, command.now).back();
    resume_position = std::max(
        *stop, make_boundary_after(get_prefix(last_row, command.slice.group_component_count)));
  }
  result.has_more = true;
  result.resume_position.assign(resume_position);
  return result;
}

}  // namespace

std::vector<Bytes> list_live_positions(Bytes partition, WallSeconds now) {
  std::vector<Bytes> positions;
  for (EntryCursor entry(parse_partition(partition).entries); entry.is_valid(); entry.advance()) {
    if (entry.is_row() && entry.get_row().is_live(now)) positions.push_back(entry.get_position());
  }
  return positions;
}

ReadResult copy_result(const ReadResult& result) {
  return {ByteBuffer(result.partition.view()), result.live_row_count, result.has_more,
          ByteBuffer(result.resume_position.view())};
}

bool are_results_equal(const ReadResult& left, const ReadResult& right) {
  return left.partition.view() == right.partition.view() && left.has_more == right.has_more &&
         left.resume_position.view() == right.resume_position.view();
}

ReadResult reconcile_results(const ReadCommand& command, const Slice& requested_slice,
                             std::span<const ReadResult* const> versions) {
  absl::InlinedVector<Bytes, 3> partitions;
  for (const ReadResult* version : versions) partitions.push_back(version->partition);
  ByteBuffer merged;
  merge_partitions(partitions, merged);

  ReadResult result = select_until(command, merged, find_earliest_stop(command.slice, versions));
  if (is_grouped(requested_slice)) {
    if (const auto stop = find_unresolved_group(command, result, versions)) {
      return select_until(command, merged, stop);
    }
  }
  return result;
}

bool widen_slice(Slice& slice, std::span<const ReadResult* const> versions) {
  const uint32_t restricting_row_count = is_grouped(slice) ? 1 : slice.row_limit;
  if (std::ranges::none_of(versions, [&](const ReadResult* version) {
        return version->live_row_count >= restricting_row_count;
      })) {
    return false;
  }
  slice.group_component_count = 0;
  slice.row_limit = static_cast<uint32_t>(std::clamp<uint64_t>(
      slice.row_limit * kRowLimitGrowthFactor, kMinWidenedRowLimit, kNoRowLimit));
  return true;
}

ByteBuffer make_exact_ranges(Bytes partition) {
  ByteBuffer ranges;
  std::string end;
  for (EntryCursor entry(parse_partition(partition).entries); entry.is_valid();) {
    const Bytes start =
        entry.is_row() ? get_row_prefix(entry.get_position()) : entry.get_position();
    // An entry's range tombstone joins it to the previous entry.
    do {
      end = entry.get_position();
      if (entry.is_row()) end.back() = kAfterSuffix;
      entry.advance();
    } while (entry.is_valid() && entry.get_range_tombstone());
    append_range(ranges, {start, end});
  }
  if (ranges.empty()) append_range(ranges, {kMinPosition, kMinPosition});
  return ranges;
}

ByteBuffer compute_repair(Bytes reconciled, const ReadResult& version) {
  // `version` may extend beyond `reconciled`, which compute_difference() does not allow.
  ByteBuffer merged;
  merge_partitions(std::array<Bytes, 2>{reconciled, version.partition}, merged);
  ByteBuffer repair;
  compute_difference(merged, version.partition, repair);
  return repair;
}

}  // namespace widecore::replication
