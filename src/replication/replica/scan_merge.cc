#include "replication/replica/scan_merge.h"

#include <algorithm>

#include "model/result_builder.h"

namespace widecore::replication {
namespace {

auto get_order_key(const ScannedPartition& partition) {
  return std::tie(partition.token, partition.key);
}

constexpr auto kIsLaterCursor = [](const auto& left, const auto& right) {
  return get_order_key(*left.next) > get_order_key(*right.next);
};

}  // namespace

ScanMerger::ScanMerger(std::vector<ScanResult> inputs) : inputs_(std::move(inputs)) {
  for (ScanResult& input : inputs_) {
    ScannedPartition* first = input.partitions.data();
    if (input.partitions.empty()) continue;
    cursors_.push_back({first, first + input.partitions.size(), input.has_more});
  }
  std::ranges::make_heap(cursors_, kIsLaterCursor);
}

bool ScanMerger::read_next(Versions& versions) {
  versions.clear();
  if (has_more_ || cursors_.empty()) return false;
  do {
    std::ranges::pop_heap(cursors_, kIsLaterCursor);
    Cursor& cursor = cursors_.back();
    versions.push_back(cursor.next++);
    if (cursor.next == cursor.end) {
      has_more_ |= cursor.has_more;
      cursors_.pop_back();
    } else {
      std::ranges::push_heap(cursors_, kIsLaterCursor);
    }
  } while (!cursors_.empty() &&
           get_order_key(*cursors_.front().next) == get_order_key(*versions.front()));
  return true;
}

void ScanPage::append_partition(ScannedPartition partition) {
  ReadResult& result = partition.result;
  if (result.live_row_count > get_remaining_row_count()) {
    ReadCommand shortened{.slice = command_.slice, .byte_limit = UINT32_MAX, .now = command_.now};
    shortened.slice.row_limit = get_remaining_row_count();
    const ByteBuffer source = std::move(result.partition);
    select_from_partition(shortened, source, result);
  }
  const bool has_static_row =
      CellCursor(parse_partition(result.partition).header.static_cells).has_live_cell(command_.now);
  row_count_ += std::max<uint32_t>(result.live_row_count, has_static_row);
  byte_count_ += sizeof(ScannedPartition) + partition.key.size() + result.partition.size();
  const bool is_incomplete = result.has_more && result.live_row_count < command_.slice.row_limit;
  result_.has_more =
      is_incomplete || row_count_ >= command_.row_limit || byte_count_ >= command_.byte_limit;
  result_.partitions.push_back(std::move(partition));
}

ScanResult ScanPage::finish(bool has_more) {
  result_.has_more |= has_more;
  return std::move(result_);
}

}  // namespace widecore::replication
