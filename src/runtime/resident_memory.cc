#include "runtime/resident_memory.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <charconv>

#include "base/logging.h"
#include "runtime/aligned_buffer.h"
#include "runtime/process.h"

namespace widecore {
namespace {

// The documented limit is 105% of the budget plus 32 MiB.
constexpr size_t kLimitExcessDivisor = 20;
constexpr size_t kLimitExcessBytes = 32_MiB;
// The distance from the threshold to the limit absorbs what is allocated until the caches shrink.
constexpr size_t kMarginDivisor = 32;
constexpr size_t kMinMarginBytes = 12_MiB;
constexpr int64_t kMinMeasurementIntervalBytes = 256_KiB;

// Constant while the cores run.
struct alignas(64) Limit {
  int statm_descriptor = -1;
  size_t page_bytes = 0;
  int64_t threshold_bytes = 0;
  int64_t margin_bytes = 0;
  int64_t core_count = 1;
};
constinit Limit limit;

// Each request reads it, so it is written only when it changes.
alignas(64) constinit std::atomic<ResidentLevel> resident_level = ResidentLevel::normal;
// This thread measures again after it has allocated or returned so many bytes.
constinit thread_local int64_t remaining_unmeasured_bytes = 0;

// Returns 0 if the count is unavailable.
int64_t read_resident_bytes() {
  std::array<char, 64> text{};
  const ssize_t size = pread(limit.statm_descriptor, text.data(), text.size(), 0);
  char* const end = text.data() + std::max<ssize_t>(size, 0);
  const char* const separator = std::find(text.data(), end, ' ');
  int64_t page_count = 0;
  if (separator != end) std::from_chars(separator + 1, end, page_count);
  return page_count * static_cast<int64_t>(limit.page_bytes);
}

void count_unmeasured_bytes(size_t size) {
  remaining_unmeasured_bytes -= static_cast<int64_t>(size);
  if (remaining_unmeasured_bytes < 0 && limit.statm_descriptor >= 0) measure_resident_excess();
}

}  // namespace

void set_resident_memory_budget(size_t budget_bytes, uint32_t core_count) {
  if (limit.statm_descriptor >= 0) close(limit.statm_descriptor);
  limit = {};
  resident_level = ResidentLevel::normal;
  if (budget_bytes == 0) return;
  const size_t limit_bytes = budget_bytes + budget_bytes / kLimitExcessDivisor + kLimitExcessBytes;
  const size_t margin_bytes = std::max(budget_bytes / kMarginDivisor, kMinMarginBytes);
  limit = {.statm_descriptor = open("/proc/self/statm", O_RDONLY | O_CLOEXEC),
           .page_bytes = static_cast<size_t>(sysconf(_SC_PAGESIZE)),
           .threshold_bytes = static_cast<int64_t>(limit_bytes - margin_bytes),
           .margin_bytes = static_cast<int64_t>(margin_bytes),
           .core_count = core_count};
  if (limit.statm_descriptor < 0) {
    log_warning("cannot open /proc/self/statm, so resident memory can exceed its limit of {} MiB",
                limit_bytes / 1_MiB);
  }
}

int64_t measure_resident_excess() {
  const int64_t excess_bytes = read_resident_bytes() - limit.threshold_bytes;
  const ResidentLevel level = excess_bytes <= 0                        ? ResidentLevel::normal
                              : excess_bytes <= limit.margin_bytes / 3 ? ResidentLevel::high
                                                                       : ResidentLevel::critical;
  if (level != get_resident_level()) {
    // Otherwise the kernel would fill the returned pages again, to assemble huge pages. Those that
    // exist remain.
    if (level != ResidentLevel::normal) prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0);
    resident_level.store(level, std::memory_order_relaxed);
  }
  remaining_unmeasured_bytes =
      std::max(kMinMeasurementIntervalBytes, -excess_bytes / (2 * limit.core_count));
  return excess_bytes;
}

int64_t get_resident_margin() { return limit.margin_bytes; }

ResidentLevel get_resident_level() { return resident_level.load(std::memory_order_relaxed); }

void handle_block_allocation(size_t size) { count_unmeasured_bytes(size); }

void handle_block_release(void* block, size_t size) {
  if (get_resident_level() != ResidentLevel::normal) discard_block_pages(block, size);
}

void discard_block_pages(void* block, size_t size) {
  // The allocator writes a link to the start of a free block, which would fault its page in again.
  const auto address = reinterpret_cast<uintptr_t>(block);
  const uintptr_t start = align_up(address + sizeof(void*), limit.page_bytes);
  const uintptr_t end = align_down(address + size, limit.page_bytes);
  if (start >= end) return;
  madvise(static_cast<char*>(block) + (start - address), end - start, MADV_DONTNEED);
  count_unmeasured_bytes(end - start);
}

}  // namespace widecore
