#include "replication/catch_up/settled_ranges.h"

#include "runtime/record_file.h"

namespace widecore::replication {
namespace {

constexpr RecordFormat kFormat{"WCSETTLE", 1};
constexpr const char* kFileName = "/catch_up_settled";

}  // namespace

void SettledRanges::add_range(SequenceRange added) {
  if (added.first >= added.end) return;
  std::erase_if(ranges, [&](const SequenceRange& range) {
    if (range.end < added.first || range.first > added.end) return false;
    added = {std::min(added.first, range.first), std::max(added.end, range.end)};
    return true;
  });
  ranges.insert(std::ranges::upper_bound(ranges, added.first, {}, &SequenceRange::first), added);
  if (ranges.size() > kMaxRangeCount) {
    ranges.erase(std::ranges::min_element(
        ranges, {}, [](const SequenceRange& range) { return range.end - range.first; }));
  }
}

void SettledRanges::remove_below(LogSequence sequence) {
  std::erase_if(ranges, [&](const SequenceRange& range) { return range.end <= sequence; });
}

Task<Result<SettledRangesByPeer>> load_settled_ranges(std::string store_directory) {
  return load_record_file<SettledRangesByPeer>(kFormat, std::move(store_directory) + kFileName);
}

Task<Result<>> save_settled_ranges(std::string store_directory, const SettledRangesByPeer& ranges) {
  return save_record_file(kFormat, std::move(store_directory) + kFileName, ranges);
}

}  // namespace widecore::replication
