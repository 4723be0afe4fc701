#include "storage/cache_warmer.h"

#include "base/logging.h"
#include "base/sealed_record.h"
#include "runtime/file.h"
#include "runtime/synchronization.h"
#include "runtime/unix_time.h"

namespace widecore::storage {
namespace {

// The value is a string of items: a partition key, and the group component count of its reads.
constexpr RecordFormat kFileFormat{"WCHOTKEY", 1};
constexpr size_t kConcurrentLoadCount = 4;
// The limits of the file, in bytes and as a part of the store's memory.
constexpr size_t kMaxPeriodicFileBytes = 1_MiB;
constexpr size_t kPeriodicFileMemoryDivisor = 1024;
constexpr size_t kMaxFinalFileBytes = 8_MiB;
constexpr size_t kFinalFileMemoryDivisor = 128;
// Of a large partition, only the start or the group heads are loaded.
constexpr uint32_t kLoadByteLimit = 16_KiB;

}  // namespace

Task<> CacheWarmer::run_loop(Duration save_interval) {
  co_await load_saved_keys();
  is_loaded_.set();
  for (uint64_t saved_read_count = 0;;) {
    co_await sleep_for(save_interval);
    const uint64_t read_count = read_path_.get_hit_count();
    if (std::exchange(saved_read_count, read_count) == read_count) continue;
    co_await save_keys(get_periodic_file_bytes());
  }
}

Task<> CacheWarmer::wait_until_loaded(MonotonicTime deadline) {
  co_await is_loaded_.wait_until(deadline);
}

Task<> CacheWarmer::save_keys_before_exit() {
  return save_keys(std::min(memory_bytes_ / kFinalFileMemoryDivisor, kMaxFinalFileBytes));
}

Task<Result<>> CacheWarmer::erase_deleted_keys() {
  co_await is_loaded_.wait();
  co_await cache_.remove_dead_partitions(get_wall_seconds());
  co_return co_await write_keys(get_periodic_file_bytes());
}

size_t CacheWarmer::get_periodic_file_bytes() const {
  return std::min(memory_bytes_ / kPeriodicFileMemoryDivisor, kMaxPeriodicFileBytes);
}

Task<> CacheWarmer::load_saved_keys() {
  const Result<ByteBuffer> contents = co_await read_whole_file(path_);
  if (!contents) co_return;
  const Result<Bytes> items = unseal_record<Bytes>(kFileFormat, *contents, path_);
  if (!items) {
    log_warning("starting with an empty row cache: {}", items.error().message);
    co_return;
  }
  ByteReader keys(*items);
  WaitGroup loads;
  for (size_t count = 0; count < kConcurrentLoadCount; ++count) loads.spawn(load_partitions(keys));
  co_await loads.wait();
}

Task<> CacheWarmer::load_partitions(ByteReader& keys) {
  while (!keys.is_at_end()) {
    const ReadCommand command{.key = read_partition_key(keys),
                              .slice = {.group_component_count = keys.read_byte()},
                              .byte_limit = kLoadByteLimit,
                              .now = get_wall_seconds()};
    if (keys.has_failed()) continue;
    co_await load_partition_(command);
    co_await yield_if_needed();
  }
}

Task<> CacheWarmer::save_keys(size_t max_file_bytes) {
  const Result<> saved = co_await write_keys(max_file_bytes);
  if (!saved) log_warning("cannot save the keys of the row cache: {}", saved.error().message);
}

Task<Result<>> CacheWarmer::write_keys(size_t max_file_bytes) {
  const Semaphore::Permit permit = co_await save_mutex_.acquire();
  std::array<ByteBuffer, CachePolicy::kMaxReadCount + 1> items_by_read_count;
  co_await cache_.visit_partitions([&](const RowCache::PartitionUse& use) {
    ByteBuffer& items = items_by_read_count[use.read_count];
    if (items.size() >= max_file_bytes) return;
    append_partition_key(items, use.key);
    items.push_back(static_cast<char>(use.group_component_count));
  });
  // The last item may be cut off, which the reader tolerates.
  ByteBuffer items;
  for (const ByteBuffer& part : std::views::reverse(items_by_read_count)) {
    items.append(part.view().substr(0, max_file_bytes - items.size()));
    co_await yield_if_needed();
  }
  const ByteBuffer contents = seal_record(kFileFormat, items);
  co_return co_await replace_file(path_, contents);
}

}  // namespace widecore::storage
