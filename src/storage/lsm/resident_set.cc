#include "storage/lsm/resident_set.h"

#include <algorithm>

namespace widecore::storage {

void ResidentSet::select_runs(const TableMap& tables) {
  std::vector<const Run*> upper_runs;
  for (const auto& [table_id, version] : tables) {
    for (const auto& run : std::span(version->runs).subspan(version->runs.empty() ? 0 : 1)) {
      upper_runs.push_back(run.get());
    }
  }
  std::ranges::sort(upper_runs, {},
                    [](const Run* run) { return std::pair(run->size_bytes, run->id); });

  std::vector<std::shared_ptr<SSTable>> previous;
  for (const auto& tracked : std::exchange(sstables_, {})) {
    if (auto sstable = tracked.lock()) {
      sstable->get_resident_copy().clear_selection();
      previous.push_back(std::move(sstable));
    }
  }
  uint64_t selected_bytes = 0;
  for (const Run* run : upper_runs) {
    for (const RunFile& file : run->files) {
      selected_bytes += file.size_bytes;
      if (selected_bytes > budget_.max_bytes) break;
      file.sstable->get_resident_copy().select_range(
          file.sstable->get_index().get_offset(file.blocks.first), file.size_bytes);
      sstables_.push_back(file.sstable);
    }
  }
  for (const auto& sstable : previous) sstable->get_resident_copy().release_unselected_chunks();
  loaded_count_ = 0;
}

Task<Result<bool>> ResidentSet::load_missing_chunk() {
  for (; loaded_count_ < sstables_.size() && budget_.has_capacity(kChunkSize); ++loaded_count_) {
    const auto sstable = sstables_[loaded_count_].lock();
    const auto chunk = sstable ? sstable->get_resident_copy().find_missing_chunk() : std::nullopt;
    if (!chunk) continue;
    if (Result<> loaded = co_await sstable->load_chunk(*chunk); !loaded) {
      ++loaded_count_;
      co_return std::unexpected(std::move(loaded.error()));
    }
    co_return true;
  }
  co_return false;
}

}  // namespace widecore::storage
