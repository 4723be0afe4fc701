#include "storage/disk_space_monitor.h"

#include <algorithm>

#include "base/logging.h"
#include "runtime/cross_core.h"

namespace widecore::storage {
namespace {

// A logged byte is also flushed, and the space is measured again within half of the headroom.
constexpr uint64_t kHeadroomToUnmeasuredRatio = 4;
constexpr uint64_t kMemtableToMinUnmeasuredRatio = 8;

}  // namespace

// Merges leave space for a flush, and for the rewrite of one SSTable without its expired values.
// Writes leave space for the merges too, which free overwritten and deleted data.
DiskThresholds DiskThresholds::compute_thresholds(uint64_t memtable_bytes, uint64_t sstable_bytes,
                                                  uint32_t core_count) {
  const uint64_t write_bytes = 2 * (memtable_bytes + sstable_bytes) * core_count;
  return {.recycling_bytes = write_bytes + write_bytes / 2,
          .snapshot_bytes = write_bytes + write_bytes / 4,
          .write_bytes = write_bytes,
          .merge_bytes = (memtable_bytes / 2 + sstable_bytes) * core_count};
}

DiskThresholds DiskSpaceMonitor::get_thresholds() const {
  return DiskThresholds::compute_thresholds(options_.memtable_bytes,
                                            options_.get_target_file_size(), get_core_count());
}

bool DiskSpaceMonitor::is_below(uint64_t threshold_bytes) const {
  return space_.total_bytes != 0 && space_.available_bytes < threshold_bytes;
}

Error DiskSpaceMonitor::describe_shortage(uint64_t threshold_bytes) const {
  return make_error(ErrorCode::disk_full, "{}: less than the reserve of {} bytes is available",
                    options_.directory, threshold_bytes)
      .error();
}

Task<> DiskSpaceMonitor::measure_space() {
  unmeasured_bytes_ = 0;
  if (const Result<DiskSpace> space = co_await get_disk_space(options_.directory)) space_ = *space;
}

Task<> DiskSpaceMonitor::update_state() {
  co_await measure_space();
  if (is_below(get_thresholds().recycling_bytes)) {
    co_await options_.remove_free_files();
    co_await measure_space();
  }
  const DiskThresholds thresholds = get_thresholds();
  if (!is_below(thresholds.merge_bytes)) essential_bytes_ = 0;
  if (!is_enforced_ || !is_below(thresholds.write_bytes)) {
    write_error_.reset();
  } else if (!write_error_) {
    write_error_ = describe_shortage(thresholds.write_bytes);
    reserve_log_bytes_ = 0;
    log_error("refusing writes: {}", write_error_->message);
  }
}

void DiskSpaceMonitor::set_enforced(bool is_enforced) {
  is_enforced_ = is_enforced;
  if (!is_enforced) write_error_.reset();
}

bool DiskSpaceMonitor::record_allocation(uint64_t size_bytes) {
  unmeasured_bytes_ += size_bytes;
  return unmeasured_bytes_ >= options_.memtable_bytes / kMemtableToMinUnmeasuredRatio &&
         is_below(get_thresholds().write_bytes +
                  kHeadroomToUnmeasuredRatio * get_core_count() * unmeasured_bytes_);
}

// Each start has a new allowance, so repeated starts must not take the space that a flush needs.
bool DiskSpaceMonitor::may_accept_awaited_replay() const {
  return reserve_log_bytes_ < options_.max_essential_bytes &&
         !is_below(get_thresholds().merge_bytes);
}

bool DiskSpaceMonitor::record_log_write(uint64_t size_bytes) {
  if (write_error_) reserve_log_bytes_ += size_bytes;
  if (write_error_ && is_below(get_thresholds().merge_bytes)) essential_bytes_ += size_bytes;
  return record_allocation(size_bytes);
}

Task<Result<>> DiskSpaceMonitor::admit_merge(uint64_t size_bytes) {
  const uint64_t required_bytes = get_thresholds().merge_bytes + size_bytes;
  if (record_allocation(size_bytes) || is_below(required_bytes)) co_await update_state();
  if (!is_enforced_ || !is_below(required_bytes)) co_return {};
  co_return std::unexpected(describe_shortage(required_bytes));
}

Task<Result<>> DiskSpaceMonitor::check_snapshot_space(std::string directory) {
  CO_ASSIGN_OR_RETURN(const DiskSpace space, co_await get_disk_space(directory));
  // A filesystem with another size is not that of the store.
  if (space.total_bytes != space_.total_bytes ||
      space.available_bytes >= get_thresholds().recycling_bytes) {
    co_return {};
  }
  co_await update_state();
  const uint64_t required_bytes = get_thresholds().snapshot_bytes;
  if (!is_below(required_bytes)) co_return {};
  co_return make_error(ErrorCode::disk_full,
                       "{}: the snapshot would leave less than {} free bytes, which writes need",
                       directory, required_bytes);
}

}  // namespace widecore::storage
