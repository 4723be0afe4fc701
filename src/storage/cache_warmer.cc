#include "storage/cache_warmer.h"

#include "base/logging.h"
#include "base/sealed_record.h"
#include "runtime/file.h"
#include "runtime/synchronization.h"
#include "runtime/unix_time.h"

namespace widecore::storage {
namespace {

// The value has a string of items for each read count. An item is a partition key, and the group
// component count of its reads.
constexpr RecordFormat kFileFormat{"WCHOTKEY", 2};
// The value is a single string of items.
constexpr RecordFormat kFormatWithoutReadCounts{kFileFormat.magic, 1};
constexpr size_t kConcurrentLoadCount = 4;
// The limits of the file, in bytes and as a part of the store's memory.
constexpr size_t kMaxPeriodicFileBytes = 1_MiB;
constexpr size_t kPeriodicFileMemoryDivisor = 1024;
constexpr size_t kMaxFinalFileBytes = 8_MiB;
constexpr size_t kFinalFileMemoryDivisor = 128;
// Of a large partition, only the start or the group heads are loaded.
constexpr uint32_t kLoadByteLimit = 16_KiB;
constexpr size_t kBucketsPerWarmUpStep = 64;
// It shortens a rolling restart on busy disks. More makes reads late, as measured in
// journal/design/rolling-restart.md.
constexpr double kOverdueLoadBacklog = 0.25;

ReadCommand make_load_command(PartitionKey key, uint8_t group_component_count) {
  return {.key = key,
          .slice = {.group_component_count = group_component_count},
          .byte_limit = kLoadByteLimit,
          .now = get_wall_seconds()};
}

Result<std::vector<Bytes>> parse_items_by_read_count(Bytes contents, std::string_view path) {
  if (const Result<Bytes> items = unseal_record<Bytes>(kFormatWithoutReadCounts, contents, path)) {
    return std::vector{*items};
  }
  return unseal_record<std::vector<Bytes>>(kFileFormat, contents, path);
}

}  // namespace

struct CacheWarmer::TableWarmUp {
  TableId source_table_id;
  TableId table_id;
  // By read count, the size of the source's partitions whose keys may still be loaded.
  std::array<size_t, CachePolicy::kMaxReadCount + 1> remaining_bytes{};
  size_t next_bucket = 0;
  uint64_t key_count = 0;
};

Task<uint64_t> CacheWarmer::warm_table(TableId source_table_id, TableId table_id) {
  TableWarmUp warm_up{source_table_id, table_id};
  co_await cache_.visit_partitions([&](const RowCache::PartitionUse& use) {
    if (use.key.table_id != source_table_id) return;
    warm_up.remaining_bytes[use.read_count] += use.memory_bytes;
  });
  // Reads change the counts meanwhile, so only the least count that is loaded has a limit.
  size_t budget_bytes = cache_.get_capacity_bytes() / 2;
  for (size_t& bytes : std::views::reverse(warm_up.remaining_bytes)) {
    const size_t granted_bytes = std::min(bytes, budget_bytes);
    bytes = bytes < budget_bytes ? SIZE_MAX : granted_bytes;
    budget_bytes -= granted_bytes;
  }
  WaitGroup loads;
  for (size_t count = 0; count < kConcurrentLoadCount; ++count) loads.spawn(run_warm_up(warm_up));
  co_await loads.wait();
  co_return warm_up.key_count;
}

Task<> CacheWarmer::run_warm_up(TableWarmUp& warm_up) {
  ByteBuffer items;
  const auto append_item = [&](const RowCache::PartitionUse& use) {
    size_t& remaining_bytes = warm_up.remaining_bytes[use.read_count];
    if (use.key.table_id != warm_up.source_table_id || use.memory_bytes > remaining_bytes) return;
    remaining_bytes -= use.memory_bytes;
    append_partition_key(items, {warm_up.table_id, use.key.token, use.key.bytes});
    items.push_back(static_cast<char>(use.group_component_count));
    items.push_back(static_cast<char>(use.read_count));
  };
  while (cache_.visit_buckets(warm_up.next_bucket, kBucketsPerWarmUpStep, append_item)) {
    warm_up.next_bucket += kBucketsPerWarmUpStep;
    for (ByteReader reader(items); !reader.is_at_end(); ++warm_up.key_count) {
      const PartitionKey key = read_partition_key(reader);
      const ReadCommand command = make_load_command(key, reader.read_byte());
      co_await load_partition_(command);
      cache_.raise_read_count(cache_.hash_key(key), reader.read_byte());
      co_await yield_if_needed();
    }
    items.clear();
    co_await yield_if_needed();
  }
}

Task<> CacheWarmer::run_loop(Duration save_interval) {
  co_await load_saved_keys();
  is_loaded_.set();
  load_backlog_.set_backlog(0);
  for (uint64_t saved_read_count = 0;;) {
    co_await sleep_for(save_interval);
    const uint64_t read_count = read_path_.get_hit_count();
    if (std::exchange(saved_read_count, read_count) == read_count) continue;
    co_await save_keys(get_periodic_file_bytes());
  }
}

Task<> CacheWarmer::wait_until_loaded(MonotonicTime deadline) {
  co_await is_loaded_.wait_until(deadline);
  // An earlier backlog would add to the reads of the peers, which still serve this node's keys.
  if (!is_loaded()) load_backlog_.set_backlog(kOverdueLoadBacklog);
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
  const Result<std::vector<Bytes>> items = parse_items_by_read_count(*contents, path_);
  if (!items) {
    log_warning("starting with an empty row cache: {}", items.error().message);
    co_return;
  }
  for (size_t read_count = std::min<size_t>(items->size(), CachePolicy::kMaxReadCount + 1);
       read_count-- != 0;) {
    ByteReader keys((*items)[read_count]);
    WaitGroup loads;
    for (size_t count = 0; count < kConcurrentLoadCount; ++count) {
      loads.spawn(load_partitions(keys, read_count));
    }
    co_await loads.wait();
  }
}

Task<> CacheWarmer::load_partitions(ByteReader& keys, uint8_t read_count) {
  while (!keys.is_at_end()) {
    const PartitionKey key = read_partition_key(keys);
    const ReadCommand command = make_load_command(key, keys.read_byte());
    if (keys.has_failed()) continue;
    co_await load_partition_(command);
    cache_.raise_read_count(cache_.hash_key(key), read_count);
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
  // The last item of a string may be cut off, which the reader tolerates.
  std::vector<Bytes> saved_items(items_by_read_count.size());
  size_t remaining_bytes = max_file_bytes;
  for (size_t read_count = saved_items.size(); read_count-- != 0;) {
    saved_items[read_count] = items_by_read_count[read_count].view().substr(0, remaining_bytes);
    remaining_bytes -= saved_items[read_count].size();
  }
  const ByteBuffer contents = seal_record(kFileFormat, saved_items);
  co_return co_await replace_file(path_, contents);
}

}  // namespace widecore::storage
