#include "storage/lsm/resident_set.h"

#include <algorithm>
#include <utility>

namespace widecore::storage {
namespace {

// Standby runs leave the rest of the budget to the next flush.
constexpr double kMaxStandbyFraction = 0.9;

uint64_t get_first_offset(const RunFile& file) {
  return file.sstable->get_index().get_offset(file.blocks.first);
}

// Returns the bytes of the chunks of run.files[index] that the file before it does not share.
uint64_t measure_added_chunks(const Run& run, size_t index) {
  const auto get_end_offset = [](const RunFile& file) {
    const uint64_t chunk_count =
        (get_first_offset(file) + file.size_bytes + kChunkSize - 1) / kChunkSize;
    return std::min(chunk_count * kChunkSize,
                    align_up(file.sstable->get_index().data_size, kDiskAlignment));
  };
  const RunFile& file = run.files[index];
  uint64_t first_offset = get_first_offset(file) / kChunkSize * kChunkSize;
  if (index != 0 && run.files[index - 1].sstable == file.sstable) {
    first_offset = std::max(first_offset, get_end_offset(run.files[index - 1]));
  }
  return get_end_offset(file) - first_offset;
}

}  // namespace

uint64_t measure_resident_size(const Run& run) {
  uint64_t size = 0;
  for (size_t index = 0; index < run.files.size(); ++index)
    size += measure_added_chunks(run, index);
  return size;
}

void ResidentSet::select_runs(const TablePartList& parts, double standby_budget_fraction) {
  std::vector<std::shared_ptr<SSTable>> previous;
  for (const auto& tracked : std::exchange(tracked_, {})) {
    if (auto sstable = tracked.lock()) {
      sstable->get_resident_copy().clear_selection();
      previous.push_back(std::move(sstable));
    }
  }
  select_role(parts, ReadRole::read, budget_.max_bytes);
  // With the factor 2, no standby chunk is loaded while the rolling merge frees and refills memory.
  const uint64_t read_bytes = selections_[std::to_underlying(ReadRole::read)].selected_bytes;
  select_role(
      parts, ReadRole::standby,
      static_cast<uint64_t>(std::max(
          kMaxStandbyFraction * standby_budget_fraction * budget_.max_bytes - 2.0 * read_bytes,
          0.0)));
  for (const auto& sstable : previous) sstable->get_resident_copy().release_unselected_chunks();
}

void ResidentSet::select_role(const TablePartList& parts, ReadRole role, uint64_t max_bytes) {
  // Expected reads come last.
  std::vector<std::pair<bool, const Run*>> upper_runs;
  for (const auto& part : parts) {
    if (part->role != role) continue;
    for (const auto& run : part->get_upper_runs())
      upper_runs.emplace_back(!part->is_observed, run.get());
  }
  std::ranges::sort(upper_runs, {}, [](const auto& entry) {
    return std::tuple(entry.first, entry.second->size_bytes, entry.second->id);
  });

  Selection& selection = selections_[std::to_underlying(role)] = {.max_bytes = max_bytes};
  for (const auto& [is_expected, run] : upper_runs) {
    for (size_t index = 0; index < run->files.size(); ++index) {
      selection.selected_bytes += measure_added_chunks(*run, index);
      if (selection.selected_bytes > max_bytes) return;
      const RunFile& file = run->files[index];
      file.sstable->get_resident_copy().select_range(get_first_offset(file), file.size_bytes);
      if (index != 0 && run->files[index - 1].sstable == file.sstable) continue;
      selection.sstables.push_back(file.sstable);
      tracked_.push_back(file.sstable);
    }
  }
}

bool ResidentSet::has_capacity_for(ReadRole role, uint64_t size_bytes) const {
  return size_bytes < selections_[std::to_underlying(role)].max_bytes;
}

uint64_t ResidentSet::get_selected_bytes() const {
  uint64_t size_bytes = 0;
  for (const Selection& selection : selections_)
    size_bytes += std::min(selection.selected_bytes, selection.max_bytes);
  return size_bytes;
}

Task<Result<bool>> ResidentSet::load_missing_chunk(ReadRole role) {
  auto& [sstables, loaded_count, max_bytes, selected_bytes] = selections_[std::to_underlying(role)];
  for (; loaded_count < sstables.size() && budget_.has_capacity(kChunkSize); ++loaded_count) {
    const auto sstable = sstables[loaded_count].lock();
    const auto chunk = sstable ? sstable->get_resident_copy().find_missing_chunk() : std::nullopt;
    if (!chunk) continue;
    if (Result<> loaded = co_await sstable->load_chunk(*chunk); !loaded) {
      ++loaded_count;
      co_return std::unexpected(std::move(loaded.error()));
    }
    co_return true;
  }
  co_return false;
}

}  // namespace widecore::storage
