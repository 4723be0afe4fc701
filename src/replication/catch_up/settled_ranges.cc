#include "replication/catch_up/settled_ranges.h"

#include "base/sealed_record.h"
#include "runtime/file.h"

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
  const std::string path = std::move(store_directory) + kFileName;
  CO_ASSIGN_OR_RETURN(const ByteBuffer contents, co_await read_whole_file(path));
  co_return unseal_record<SettledRangesByPeer>(kFormat, contents, path);
}

Task<Result<>> save_settled_ranges(std::string store_directory, const SettledRangesByPeer& ranges) {
  const ByteBuffer contents = seal_record(kFormat, ranges);
  co_return co_await replace_file(std::move(store_directory) + kFileName, contents);
}

}  // namespace widecore::replication
