#include "storage/store.h"

#include <absl/container/btree_set.h>

#include "base/assert.h"
#include "base/logging.h"
#include "runtime/cross_core.h"
#include "runtime/heap_pressure.h"
#include "runtime/position_file.h"
#include "runtime/scheduling/backlog.h"
#include "storage/cache_warmer.h"
#include "storage/disk_space_monitor.h"
#include "storage/flusher.h"
#include "storage/log/log_cursor.h"
#include "storage/lsm/erasure.h"
#include "storage/read_path.h"
#include "storage/recent_imports.h"
#include "storage/store_paths.h"
#include "storage/sync_pacer.h"

namespace widecore::storage {
namespace {

constexpr size_t kMinMemoryBytes = 1_MiB;
constexpr double kMaxReservedFraction = 0.9;
// A memtable is sealed at half of their capacity, so they exceed this only while flushes are slow.
constexpr double kUsualMemtableFraction = 0.6;
constexpr size_t kMinLogAlignment = 512;
constexpr size_t kPrefetchGroupSize = 12;
// A busy core with few disk reads per second spends more on cache compression than it saves.
constexpr double kLowDiskReadRate = 1000;
constexpr double kBusyLoad = 0.6;
// Under heap pressure the cache keeps this fraction of its share, for the hottest partitions.
constexpr int64_t kMinCacheShareDivisor = 8;
// In one interval the cache borrows at most this fraction more of the resident runs' share. Memory
// that is spare only between two flushes would make it load partitions just to evict them.
constexpr size_t kBorrowingStepDivisor = 64;
// It borrows at most this fraction in total. A heap that is always at its target has no contiguous
// memory for a burst of large buffers, which then exceeds the budget.
constexpr size_t kMaxBorrowingDivisor = 2;
constexpr Duration kHotKeySaveInterval = 2min;
constexpr Duration kMaintenanceInterval = 1s;
constexpr Duration kShrinkingInterval = 1ms;

// The division of StoreOptions::memory_bytes, and the sizes that follow from it.
struct Budget {
  explicit Budget(const StoreOptions& options)
      : memtable_bytes(scale_size(options.memory_bytes, options.memtable_fraction)),
        resident_run_bytes(scale_size(options.memory_bytes, options.resident_run_fraction)),
        log_queue_bytes(std::min(options.memory_bytes / 16, 4_MiB)),
        usual_memtable_bytes(scale_size(memtable_bytes, kUsualMemtableFraction)),
        cache_and_index_bytes(options.memory_bytes - usual_memtable_bytes - resident_run_bytes -
                              log_queue_bytes),
        segment_bytes(
            options.log_segment_bytes != 0
                ? options.log_segment_bytes
                : std::clamp(align_down(options.memory_bytes / 64, 64_KiB), 64_KiB, 32_MiB)),
        max_unsealed_segment_count(std::max<size_t>(4, 2 * memtable_bytes / segment_bytes)) {}

  static size_t scale_size(size_t size, double fraction) {
    return static_cast<size_t>(static_cast<double>(size) * fraction);
  }

  size_t memtable_bytes;
  size_t resident_run_bytes;
  size_t log_queue_bytes;
  size_t usual_memtable_bytes;
  size_t cache_and_index_bytes;
  size_t segment_bytes;
  // Overwrites and sync padding fill the log faster than the memtable. This bounds replay time.
  size_t max_unsealed_segment_count;
};

Result<> validate_options(const StoreOptions& options) {
  constexpr ErrorCode kCode = ErrorCode::invalid_configuration;
  if (options.memory_bytes < kMinMemoryBytes) {
    return make_error(kCode, "storage memory_bytes={} is below {}", options.memory_bytes,
                      kMinMemoryBytes);
  }
  if (!(options.memtable_fraction >= 0.01 && options.resident_run_fraction >= 0 &&
        options.memtable_fraction + options.resident_run_fraction <= kMaxReservedFraction)) {
    return make_error(kCode,
                      "memtable_fraction={} must be at least 0.01, resident_run_fraction={} at "
                      "least 0, and their sum at most {}",
                      options.memtable_fraction, options.resident_run_fraction,
                      kMaxReservedFraction);
  }
  if (!std::has_single_bit(options.log_alignment) || options.log_alignment < kMinLogAlignment ||
      options.log_alignment > 64_KiB) {
    return make_error(kCode, "log_alignment={} must be a power of two from 512 to 65536",
                      options.log_alignment);
  }
  const size_t segment_unit = std::max(options.log_alignment, kDiskAlignment);
  if (options.log_segment_bytes % segment_unit != 0 || options.log_segment_bytes > 1_GiB) {
    return make_error(kCode, "log_segment_bytes={} must be a multiple of {}, and at most 1 GiB",
                      options.log_segment_bytes, segment_unit);
  }
  return {};
}

class WriteWaiter final : public WriteListener {
 public:
  void on_write_durable(uint64_t /*tag*/, const LogRecord& /*record*/) override {
    is_durable.set();
  }
  Event is_durable;
};

}  // namespace

struct Store::Components {
  Components(StoreOptions store_options, std::unique_ptr<LsmTree> lsm_tree, Checkpoint checkpoint)
      : options(std::move(store_options)),
        tree(std::move(lsm_tree)),
        log({.directory = get_log_directory(options.directory),
             .segment_bytes = budget.segment_bytes,
             .alignment = options.log_alignment,
             .max_queued_bytes = budget.log_queue_bytes,
             .max_recycled_segment_count = 2 * budget.max_unsealed_segment_count,
             .first_retained_sequence =
                 options.retains_log_at_open ? LogSequence() : kRetainNothing}),
        memtables(budget.memtable_bytes, checkpoint.flushed_sequence),
        cache(budget.cache_and_index_bytes, get_random()()),
        read_path(cache, memtables, *tree),
        flusher(memtables, *tree, log, live_tables, checkpoint.has_lost_data) {}

  bool owns_token(Token token) const {
    return get_owning_core(token, core_count, options.ignore_msb) == core_id;
  }
  void assert_ownership(Token token) const {
    WIDECORE_ASSERT(owns_token(token), "token={} does not belong to core {}", token, core_id);
  }

  // Cache hits need no check, since only a read that passed it fills the cache.
  Result<> check_data_is_complete(LostSpanPolicy policy) const {
    if (!flusher.has_lost_data() || policy == LostSpanPolicy::ignore) return {};
    return make_error(ErrorCode::corruption, "{} has lost writes that are not restored yet",
                      options.directory);
  }

  // The reason why every such write is refused, if there is one.
  bool may_use_reserve(WriteKind kind) const;
  const std::optional<Error>& find_write_error(WriteKind kind = WriteKind::ordinary) const;
  void prefetch_records(std::span<const LogRecord> records) const;
  void apply_record(const LogRecord& record);
  Task<Result<>> replay_log();
  Task<> replay_batch(const LogBatch& batch);
  Task<> run_write_loop();
  Task<> resize_cache();
  Task<> evict_to_capacity();
  Task<> run_cache_shrinking_loop();
  Task<> run_maintenance_loop();
  Task<> run_cache_compression_loop();
  Task<> remove_free_files() {
    log.remove_surplus_segments();
    return tree->remove_free_files();
  }
  Task<> remove_cached_span(TokenSpan span) {
    read_path.record_removal();
    return run_in_class(SchedulingClass::flush, cache.remove_span(span));
  }
  Task<> load_partition(const ReadCommand& command) {
    ReadResult result;
    // A client's read of the partition would report the same error.
    if (owns_token(command.key.token))
      std::ignore = co_await own_store.read_partition(command, result);
  }
  void register_metrics();

  const StoreOptions options;
  const Budget budget{options};
  const CoreId core_id = get_core_id();
  const uint32_t core_count = get_core_count();
  LiveTables live_tables;
  const std::unique_ptr<LsmTree> tree;
  CommitLog log;
  SyncPacer sync_pacer{options.min_sync_interval, options.log_alignment};
  LogSequence last_undeferred_sequence;  // The records up to it have passed the pacer.
  Semaphore queue_wait_mutex{1};
  MemtableSet memtables;
  RowCache cache;
  ReadPath read_path;
  Flusher flusher;
  Store own_store{*this};  // Unlike the one that open() returns, it is never destroyed.
  CacheWarmer cache_warmer{std::bind_front(&Components::load_partition, this), read_path, cache,
                           options.directory + "/hot_keys", options.memory_bytes};
  RecentImports recent_imports;
  uint64_t discard_count = 0;
  Event needs_maintenance;
  DiskSpaceMonitor disk_space{
      {.directory = options.directory,
       .memtable_bytes = budget.memtable_bytes,
       .max_essential_bytes = budget.segment_bytes,
       .get_target_file_size = [this] { return tree->get_target_file_size(); },
       .remove_free_files = [this] { return remove_free_files(); }}};
  Counter& write_count =
      register_counter("widecore_storage_writes_total", "Mutations that became durable.");
  Counter& rejected_write_count =
      register_counter("widecore_storage_rejected_writes_total", "Mutations that were refused.");
  Counter& write_stall_count = register_counter("widecore_storage_write_stalls_total",
                                                "Log writes that waited for memtable capacity.");
};

// On a full disk, wait_for_queue_space() does not wait. The sender of a replay repeats it after
// disk_full, but drops it after the error of a full queue.
bool Store::Components::may_use_reserve(WriteKind kind) const {
  if (kind == WriteKind::essential) return disk_space.may_accept_essential_write();
  return kind == WriteKind::awaited_replay && disk_space.may_accept_awaited_replay() &&
         log.has_queue_space();
}

const std::optional<Error>& Store::Components::find_write_error(WriteKind kind) const {
  if (disk_space.get_write_error() && !may_use_reserve(kind)) return disk_space.get_write_error();
  if (flusher.get_error() && memtables.is_full()) return flusher.get_error();
  return log.get_spare_error();
}

// A write follows a chain of four cache misses. The chains of several writes advance together.
void Store::Components::prefetch_records(std::span<const LogRecord> records) const {
  std::array<uint64_t, kPrefetchGroupSize> hashes;
  for (size_t index = 0; index < records.size(); ++index) {
    hashes[index] = cache.hash_key(records[index].mutation.key).hash;
    cache.prefetch_bucket(hashes[index]);
  }
  for (const LogRecord& record : records) memtables.prefetch_leaf(record.mutation.key);
  for (size_t index = 0; index < records.size(); ++index) cache.prefetch_entry(hashes[index]);
  for (size_t index = 0; index < records.size(); ++index) cache.prefetch_contents(hashes[index]);
  for (size_t index = 0; index < records.size(); ++index) {
    cache.prefetch_block(hashes[index], records[index].mutation.partition);
  }
}

void Store::Components::apply_record(const LogRecord& record) {
  const Mutation& mutation = record.mutation;
  if (live_tables.is_dropped(mutation.key.table_id)) [[unlikely]] {
    return memtables.apply_record(record.sequence, nullptr);
  }
  const HashedKey key = cache.hash_key(mutation.key);
  memtables.apply_record(record.sequence, &mutation);
  cache.apply_change(key, mutation.partition);
  read_path.record_write(key.hash);
}

Task<Result<>> Store::Components::replay_log() {
  const auto replay = [this](const LogBatch& batch) { return replay_batch(batch); };
  const auto record_loss = [this](std::string reason) {
    log_error("{}: the commit log has lost records: {}", options.directory, reason);
    return flusher.record_data_loss();
  };
  CO_RETURN_IF_ERROR(
      co_await log.recover_records(memtables.get_flushed_sequence(), replay, record_loss));
  const LogSequence sequence = log.get_accepted_sequence();
  check_store_position(StorePosition::log_sequence, sequence.get_value(), flusher.has_lost_data());
  record_store_position(StorePosition::log_sequence, sequence.get_value());
  co_return {};
}

Task<> Store::Components::replay_batch(const LogBatch& batch) {
  // If flushes fail, replay exceeds the budget, so that the node still starts and serves reads.
  while (memtables.is_full() && !flusher.get_error()) co_await memtables.get_state_change().wait();
  LogRecordCursor cursor(batch);
  for (LogRecord record; cursor.read_next(record);) {
    if (record.sequence > memtables.get_applied_sequence()) apply_record(record);
    co_await yield_if_needed();
  }
}

Task<> Store::Components::run_write_loop() {
  while (true) {
    co_await log.wait_for_records();
    if (!log.has_full_batch()) co_await sync_pacer.wait_for_sync_time();
    write_stall_count.increment(memtables.is_full());
    // After a failed flush new writes are refused, and the accepted ones must not wait forever.
    while (memtables.is_full() && !flusher.get_error()) {
      // The flush itself reports its backlog only after each full buffer.
      const BacklogReporter backlog_reporter(SchedulingClass::flush, 1);
      co_await memtables.get_state_change().wait();
    }
    if (!log.has_full_batch()) {
      sync_pacer.record_sync_start();
      last_undeferred_sequence = log.get_accepted_sequence();
    }
    const MonotonicTime start_time = get_cached_time();
    const QueuedBatch& batch = *co_await log.commit_batch();
    sync_pacer.record_sync_duration(get_cached_time() - start_time);
    LogRecordCursor cursor(batch.get_records());
    for (std::span completions(batch.completions); !completions.empty();) {
      std::array<LogRecord, kPrefetchGroupSize> group;
      const std::span records(group.data(), std::min(group.size(), completions.size()));
      for (LogRecord& record : records) cursor.read_next(record);
      prefetch_records(records);
      for (const LogRecord& record : records) {
        apply_record(record);
        write_count.increment();
        const auto [listener, tag] = completions.front();
        completions = completions.subspan(1);
        if (listener != nullptr) {
          listener->on_write_durable(tag, record);
          co_await yield_if_needed();
        } else if (should_yield()) {
          // Hundreds of replayed writes arrive together, and must not keep out new requests.
          co_await wait_for_admission_turn();
        }
      }
    }
    if (disk_space.record_log_write(align_up(batch.size, options.log_alignment))) {
      needs_maintenance.set();
    }
    log.release_batch();
    if (log.count_segments_after(memtables.get_sealed_sequence()) >
        budget.max_unsealed_segment_count) {
      memtables.seal_active();
    }
  }
}

// The cache gets what the indexes and unusually large memtables leave of its share, with what the
// resident runs leave of theirs, but at most what the heap has left once the memtables have their
// usual size.
Task<> Store::Components::resize_cache() {
  const size_t old_borrowed_bytes = tree->get_lent_resident_bytes();
  const size_t borrowed_bytes =
      std::min({tree->get_spare_resident_bytes(), budget.resident_run_bytes / kMaxBorrowingDivisor,
                old_borrowed_bytes + budget.resident_run_bytes / kBorrowingStepDivisor});
  tree->set_lent_resident_bytes(std::max(borrowed_bytes, old_borrowed_bytes));
  const int64_t memtable_excess = static_cast<int64_t>(memtables.get_memory_bytes()) -
                                  static_cast<int64_t>(budget.usual_memtable_bytes);
  const size_t taken_bytes = tree->get_index_bytes() + std::max<int64_t>(memtable_excess, 0);
  const size_t total_bytes = budget.cache_and_index_bytes + borrowed_bytes;
  const auto share = static_cast<int64_t>(total_bytes - std::min(taken_bytes, total_bytes));
  const int64_t available = static_cast<int64_t>(cache.get_memory_bytes()) +
                            measure_cache_headroom() + std::min<int64_t>(memtable_excess, 0);
  cache.set_capacity(std::clamp(available, share / kMinCacheShareDivisor, share));
  co_await evict_to_capacity();
  tree->set_lent_resident_bytes(borrowed_bytes);
}

Task<> Store::Components::evict_to_capacity() {
  while (cache.is_over_capacity() || cache.needs_compaction()) {
    if (cache.is_over_capacity()) {
      cache.evict_partition();
    } else {
      cache.compact_memory();
    }
    co_await yield_if_needed();
  }
}

// The next resize_cache() lets the cache grow again, because the allocator may have free memory
// that is already resident.
Task<> Store::Components::run_cache_shrinking_loop() {
  const size_t min_bytes = budget.cache_and_index_bytes / kMinCacheShareDivisor;
  while (true) {
    const size_t excess_bytes = co_await wait_for_resident_excess();
    if (const size_t size = cache.get_memory_bytes(); size > min_bytes) {
      if (!cache.is_over_capacity())
        cache.set_capacity(size - std::min(excess_bytes, size - min_bytes));
      co_await evict_to_capacity();
    }
    co_await sleep_for(kShrinkingInterval);
  }
}

Task<> Store::Components::run_maintenance_loop() {
  while (true) {
    needs_maintenance.reset();
    co_await resize_cache();
    std::vector<TableId> dropped_table_ids;
    for (const auto& [table_id, version] : tree->get_tables()) {
      if (live_tables.is_dropped(table_id)) dropped_table_ids.push_back(table_id);
    }
    for (const TableId table_id : dropped_table_ids) {
      const Result<> dropped = co_await tree->drop_table(table_id);
      if (!dropped) log_warning("cannot drop table_id={}: {}", table_id, dropped.error().message);
    }
    co_await disk_space.update_state();
    co_await needs_maintenance.wait_for(kMaintenanceInterval);
  }
}

Task<> Store::Components::run_cache_compression_loop() {
  while (true) {
    // A pass visits every entry, so the interval grows with the cache.
    const Duration interval = kMaintenanceInterval * (2 + budget.cache_and_index_bytes / 256_MiB);
    const Counter& disk_reads = tree->get_context().foreground_read_count;
    const uint64_t initial_read_count = disk_reads.get_value();
    co_await sleep_for(interval);
    const double read_rate = (disk_reads.get_value() - initial_read_count) / to_seconds(interval);
    if (read_rate < kLowDiskReadRate && get_foreground_load() > kBusyLoad) continue;
    co_await cache.compress_partitions();
  }
}

void Store::Components::register_metrics() {
  const auto register_size = [](std::string_view name, std::string_view help, auto get_size) {
    register_metric_function(name, help, [get_size] { return static_cast<double>(get_size()); });
  };
  register_size("widecore_memtable_bytes", "Memory of the memtables.",
                [this] { return memtables.get_memory_bytes(); });
  register_size("widecore_partition_snapshot_bytes",
                "Memory that reads and repairs of large partitions retain outside the memtables.",
                [this] { return memtables.get_frozen_bytes(); });
  register_size("widecore_cache_bytes", "Memory of the row cache.",
                [this] { return cache.get_memory_bytes(); });
  register_size("widecore_cache_unused_bytes", "Free memory in the pages of the row cache.",
                [this] { return cache.get_unused_bytes(); });
  register_size("widecore_cache_partitions", "Partitions in the row cache.",
                [this] { return cache.get_partition_count(); });
  register_size("widecore_log_bytes", "Disk space of the commit log.",
                [this] { return log.get_disk_bytes(); });
  if (get_core_id() != 0) return;  // All cores share the filesystem.
  register_size("widecore_disk_bytes", "Size of the data directory's filesystem.",
                [this] { return disk_space.get_space().total_bytes; });
  register_size("widecore_disk_available_bytes", "Free space of the data directory's filesystem.",
                [this] { return disk_space.get_space().available_bytes; });
}

Task<Result<std::unique_ptr<Store>>> Store::open(StoreOptions options) {
  CO_RETURN_IF_ERROR(validate_options(options));
  LsmOptions lsm_options{.directory = get_sstable_directory(options.directory),
                         .resident_budget_bytes = Budget(options).resident_run_bytes,
                         .compaction_strategy = options.compaction_strategy};
  lsm_options.max_open_sstable_count = options.max_open_sstable_count;
  CO_ASSIGN_OR_RETURN(lsm_options.was_created, co_await check_log_has_files(options.directory));
  lsm_options.checkpoint_after_loss = serialize(Checkpoint{.has_lost_data = true}).view();
  lsm_options.min_file_size = std::min(lsm_options.min_file_size, options.memory_bytes / 16);
  CO_ASSIGN_OR_RETURN(std::unique_ptr<LsmTree> tree, co_await LsmTree::open_tree(lsm_options));
  Result<Checkpoint> checkpoint;
  if (!tree->get_checkpoint().empty()) checkpoint = deserialize<Checkpoint>(tree->get_checkpoint());
  // Background tasks refer to the tree and the components, so neither is ever destroyed.
  if (!checkpoint) {
    std::ignore = tree.release();
    co_return std::unexpected(checkpoint.error());
  }
  Components& components = *new Components(std::move(options), std::move(tree), *checkpoint);
  CO_RETURN_IF_ERROR(co_await components.replay_log());
  co_await components.disk_space.update_state();
  components.tree->set_merge_admission(
      std::bind_front(&DiskSpaceMonitor::admit_merge, &components.disk_space));
  components.register_metrics();
  spawn(SchedulingClass::write, components.run_write_loop());
  spawn(SchedulingClass::flush, components.run_maintenance_loop());
  if (get_heap_budget_per_core() != 0)
    spawn(SchedulingClass::system, components.run_cache_shrinking_loop());
  spawn(SchedulingClass::scan, components.run_cache_compression_loop());
  spawn(SchedulingClass::scan, components.cache_warmer.run_loop(kHotKeySaveInterval));
  co_return std::unique_ptr<Store>(new Store(components));
}

bool Store::owns_token(Token token) const { return components_.owns_token(token); }

uint32_t Store::get_ignore_msb() const { return components_.options.ignore_msb; }

size_t Store::get_max_record_size() const { return components_.log.get_max_record_size(); }

Result<LogSequence> Store::submit_write(const Mutation& mutation, Bytes origin,
                                        WriteListener* listener, uint64_t tag, WriteKind kind) {
  components_.assert_ownership(mutation.key.token);
  const std::optional<Error>& error = components_.find_write_error(kind);
  Result<LogSequence> sequence =
      error ? std::unexpected(*error)
            : components_.log.append_record(mutation, origin, {listener, tag});
  if (!sequence) [[unlikely]] {
    components_.rejected_write_count.increment();
    return sequence;
  }
  components_.sync_pacer.record_arrival(get_log_record_size(mutation, origin));
  if (is_sync_deferred() && components_.log.has_full_batch()) expedite_sync();
  return sequence;
}

void Store::expedite_sync() { components_.sync_pacer.expedite_sync(); }

void Store::record_acknowledgement(LogSequence sequence) {
  if (sequence > get_durable_sequence()) components_.sync_pacer.record_sync_by_peers();
}

bool Store::is_sync_deferred() const { return components_.sync_pacer.is_sync_deferred(); }

bool Store::has_queue_space() const { return components_.log.has_queue_space(); }

Task<> Store::wait_for_queue_space(MonotonicTime deadline) {
  if (has_queue_space()) co_return;
  const Semaphore::Permit permit = co_await components_.queue_wait_mutex.acquire(1, deadline);
  while (permit && !has_queue_space() && !components_.find_write_error()) {
    if (!co_await components_.log.get_queue_progress().wait_until(deadline)) break;
  }
}

Task<Result<>> Store::apply_mutation(Mutation mutation, Bytes origin) {
  WriteWaiter waiter;
  co_await wait_for_queue_space();
  CO_RETURN_IF_ERROR(submit_write(mutation, origin, &waiter));
  expedite_sync();
  co_await waiter.is_durable.wait();
  co_return {};
}

Task<> Store::wait_for_accepted_writes() {
  return wait_until_durable(components_.log.get_accepted_sequence());
}

Task<> Store::wait_for_spare_capacity() {
  MemtableSet& memtables = components_.memtables;
  while (memtables.get_memory_bytes() > memtables.get_capacity_bytes() / 4 * 3 &&
         !components_.flusher.get_error()) {
    co_await memtables.get_state_change().wait();
  }
}

void Store::prefetch_read(const ReadCommand& command, PrefetchStage stage) const {
  components_.cache.prefetch_read(command, stage);
}

bool Store::is_cache_hit_expected(const ReadCommand& command) const {
  return components_.cache.is_hit_expected(command);
}

bool Store::try_read_cached(const ReadCommand& command, ReadResult& result) {
  components_.assert_ownership(command.key.token);
  if (components_.live_tables.is_dropped(command.key.table_id)) return false;
  ReadPath& read_path = components_.read_path;
  return read_path.try_read_cached(command, result) ||
         (!has_lost_data() && read_path.try_read_absent(command, result));
}

Task<Result<>> Store::read_partition(const ReadCommand& command, ReadResult& result,
                                     LostSpanPolicy policy) {
  components_.assert_ownership(command.key.token);
  CO_RETURN_IF_ERROR(components_.check_data_is_complete(policy));
  const PartitionKey& key = command.key;
  if (components_.live_tables.is_dropped(key.table_id)) {
    select_from_partition(command, {}, result);
    co_return {};
  }
  for (const RecentImports& imports = components_.recent_imports;;) {
    const uint64_t import_count = imports.get_import_count();
    CO_RETURN_IF_ERROR(co_await components_.read_path.read_partition(command, result, policy));
    if (!imports.may_have_import_since(import_count, key.table_id, {key.token, key.token})) {
      co_return {};
    }
  }
}

Result<std::unique_ptr<PartitionSnapshot>> Store::open_partition_snapshot(const PartitionKey& key,
                                                                          LostSpanPolicy policy) {
  components_.assert_ownership(key.token);
  RETURN_IF_ERROR(components_.check_data_is_complete(policy));
  return components_.read_path.open_snapshot(key, policy);
}

Task<Result<ScanResult>> Store::scan_partitions(const ScanCommand& command, LostSpanPolicy policy) {
  CO_RETURN_IF_ERROR(components_.check_data_is_complete(policy));
  if (components_.live_tables.is_dropped(command.table_id) ||
      command.first_token > command.last_token) {
    co_return ScanResult();
  }
  for (const RecentImports& imports = components_.recent_imports;;) {
    const uint64_t import_count = imports.get_import_count();
    CO_ASSIGN_OR_RETURN(ScanResult page,
                        co_await components_.read_path.scan_partitions(command, policy));
    if (page.partitions.empty() ||
        !imports.may_have_import_since(import_count, command.table_id,
                                       {command.first_token, page.partitions.back().token})) {
      co_return page;
    }
  }
}

Timestamp Store::find_unflushed_max_timestamp(TableId table_id) const {
  return components_.memtables.find_max_timestamp(table_id);
}

Task<Result<Timestamp>> Store::find_max_timestamp(TableId table_id) {
  Timestamp timestamp = find_unflushed_max_timestamp(table_id);
  // NOLINTNEXTLINE(performance-unnecessary-copy-initialization): it is held across an await.
  const TableSnapshot snapshot = components_.tree->get_snapshot(table_id);
  if (has_lost_data() || !snapshot->lost_spans.empty()) {
    co_return make_error(ErrorCode::corruption, "table id {} has lost data", table_id);
  }
  for (const auto& run : snapshot->runs) {
    for (const RunFile& file : run->files) {
      CO_ASSIGN_OR_RETURN(const Timestamp file_timestamp,
                          co_await file.sstable->find_max_timestamp());
      timestamp = std::max(timestamp, file_timestamp);
      co_await yield_if_needed();
    }
  }
  co_return timestamp;
}

bool Store::has_unflushed_data(TableId table_id) const {
  const auto key = MemtableSet::Pin(components_.memtables).find_next_key({table_id, kMinToken, {}});
  return key && key->table_id == table_id;
}

std::vector<TableId> Store::list_unflushed_tables() const {
  const MemtableSet::Pin pin(components_.memtables);
  std::vector<TableId> table_ids;
  for (auto key = pin.find_next_key({TableId(), kMinToken, {}}); key;
       key = pin.find_next_key({key->table_id + 1, kMinToken, {}})) {
    table_ids.push_back(key->table_id);
    if (key->table_id == std::numeric_limits<TableId>::max()) break;
  }
  return table_ids;
}

Duration Store::get_log_commit_duration() const { return components_.log.get_commit_duration(); }

Task<Result<>> Store::flush_memtables() { return components_.flusher.flush_memtables(); }

Task<> Store::save_cache_keys() {
  return run_in_class(SchedulingClass::flush, components_.cache_warmer.save_keys_before_exit());
}

Task<> Store::wait_for_warm_cache(MonotonicTime deadline) {
  return components_.cache_warmer.wait_until_loaded(deadline);
}

bool Store::is_cache_warm() const { return components_.cache_warmer.is_loaded(); }

Task<uint64_t> Store::warm_table(TableId source_table_id, TableId table_id) {
  return components_.cache_warmer.warm_table(source_table_id, table_id);
}

Task<> Store::reset_read_counts(TableId table_id) {
  return components_.cache.reset_read_counts(table_id);
}

Task<Result<>> Store::compact_sstables() {
  CO_RETURN_IF_ERROR(co_await flush_memtables());
  co_return co_await components_.tree->compact_all();
}

Task<Result<>> Store::erase_deleted_data() {
  ++components_.discard_count;
  CO_RETURN_IF_ERROR(co_await components_.log.begin_erasure());
  co_await wait_for_accepted_writes();
  CO_RETURN_IF_ERROR(co_await flush_memtables());
  CO_RETURN_IF_ERROR(co_await components_.log.wait_for_erasure());
  CO_RETURN_IF_ERROR(co_await erase_old_sstables(*components_.tree));
  co_return co_await components_.cache_warmer.erase_deleted_keys();
}

void Store::retain_tables(std::vector<TableId> live_table_ids, TableId next_table_id) {
  components_.live_tables = LiveTables(std::move(live_table_ids), next_table_id);
  components_.needs_maintenance.set();
}

void Store::set_purge_horizon(std::function<WallSeconds(TableId, Token)> get_horizon) {
  Components* components = &components_;
  components->tree->enable_purging(
      {.get_horizon = std::move(get_horizon),
       .get_unflushed_min_timestamp =
           [components](const PartitionKey& key) {
             return components->memtables.find_min_timestamp(key);
           },
       .notify_purge = [components] { components->read_path.record_removal(); },
       .handle_purged_partition =
           [components](const PartitionKey& key, PurgeEnvironment::CopyPurger purge_copy) {
             components->cache.rewrite_partition(components->cache.hash_key(key), purge_copy);
           }});
}

std::vector<LostSpan> Store::list_lost_spans() const { return components_.tree->list_lost_spans(); }

void Store::set_loss_listener(std::function<void(LostSpan)> listener) {
  components_.tree->set_loss_listener(std::move(listener));
}

Task<Result<>> Store::clear_lost_span(LostSpan lost) {
  record_store_lineage({});
  // The cache may still have data that was not restored.
  co_await components_.remove_cached_span(lost.span);
  co_return co_await components_.tree->clear_lost_span(lost);
}

Task<Result<>> Store::scrub_sstables() {
  const BacklogReporter backlog_reporter(SchedulingClass::scan, kAwaitedWorkBacklog);
  co_return co_await run_in_class(SchedulingClass::scan, components_.tree->scrub_sstables());
}

Task<Result<>> Store::discard_span(TokenSpan span, std::optional<TableId> table_id) {
  ++components_.discard_count;
  CO_RETURN_IF_ERROR(co_await flush_memtables());
  CO_RETURN_IF_ERROR(co_await components_.tree->discard_span(span, table_id));
  ++components_.discard_count;
  co_await components_.remove_cached_span(span);
  co_return {};
}

LsmTree& Store::get_tree() { return *components_.tree; }

Task<Result<>> Store::import_batch(TableId table_id, FileBatch batch,
                                   std::function<Result<>()> check_precondition) {
  const TokenSpan span = batch.span;
  CO_RETURN_IF_ERROR(
      co_await components_.tree->import_batch(table_id, std::move(batch), check_precondition));
  co_await components_.remove_cached_span(span);
  co_return {};
}

Task<Result<>> Store::import_partition(PartitionKey key, std::shared_ptr<SSTable> sstable,
                                       std::function<Result<>()> check_precondition) {
  components_.assert_ownership(key.token);
  FileBatch batch{{key.token, key.token}};
  batch.runs.emplace_back().add_file({std::move(sstable), batch.span});
  CO_RETURN_IF_ERROR(
      co_await components_.tree->import_batch(key.table_id, std::move(batch), check_precondition));
  // This is still the task slice that published the file, so no read has combined it with blocks
  // that were cached earlier.
  components_.recent_imports.record_import(key);
  components_.read_path.record_removal();
  components_.cache.remove_partition(components_.cache.hash_key(key));
  co_return {};
}

uint64_t Store::get_discard_count() const {
  return components_.discard_count + components_.tree->get_corruption_count();
}

uint64_t Store::get_stored_bytes(TableId table_id, TokenSpan span) const {
  uint64_t size_bytes = 0;
  for (const auto& run : components_.tree->get_snapshot(table_id)->runs) {
    size_bytes += run->copy_span(span).size_bytes;
  }
  return size_bytes;
}

bool Store::has_lost_data() const { return components_.flusher.has_lost_data(); }

Task<Result<>> Store::clear_data_loss() { return components_.flusher.clear_data_loss(); }

void Store::set_disk_reserve_enforced(bool is_enforced) {
  components_.disk_space.set_enforced(is_enforced);
}

Task<Result<>> Store::check_snapshot_space(std::string directory) {
  return components_.disk_space.check_snapshot_space(std::move(directory));
}

const std::string& Store::get_directory() const { return components_.options.directory; }

Task<> Store::wait_until_durable(LogSequence sequence, MonotonicTime deadline) {
  if (sequence > std::max(components_.last_undeferred_sequence, get_durable_sequence())) {
    expedite_sync();
  }
  while (get_durable_sequence() < sequence) {
    if (!co_await components_.log.get_queue_progress().wait_until(deadline)) break;
  }
}

LogSequence Store::get_durable_sequence() const {
  return components_.memtables.get_applied_sequence();
}

std::unique_ptr<LogCursor> Store::open_log_cursor(LogSequence first_sequence) const {
  return std::make_unique<LogCursor>(components_.log, first_sequence);
}

void Store::set_log_retention(LogSequence first_sequence) {
  components_.log.set_retention(first_sequence);
}

uint64_t Store::get_log_bytes_from(LogSequence first_sequence) const {
  return components_.log.get_bytes_from(first_sequence);
}

uint64_t Store::get_table_bytes(TableId table_id) const {
  const TableMap& tables = components_.tree->get_tables();
  const auto table = tables.find(table_id);
  return table == tables.end() ? 0 : table->second->get_size();
}

CacheCounts Store::get_cache_counts(TableId table_id) const {
  return components_.read_path.get_cache_counts(table_id);
}

StoreStatistics Store::get_statistics() const {
  StoreStatistics statistics{
      .write_count = components_.write_count.get_value(),
      .rejected_write_count = components_.rejected_write_count.get_value(),
      .log_sync_count = components_.log.get_sync_count(),
      .cache_hit_count = components_.read_path.get_hit_count(),
      .cache_miss_count = components_.read_path.get_miss_count(),
      .shared_miss_count = components_.read_path.get_shared_miss_count(),
      .flush_count = components_.flusher.get_flush_count(),
      .log_bytes = components_.log.get_disk_bytes(),
      .memtable_bytes = components_.memtables.get_memory_bytes(),
      .cache_bytes = components_.cache.get_memory_bytes(),
      .cached_partition_count = components_.cache.get_partition_count(),
      .is_disk_full = components_.disk_space.get_write_error() || components_.log.has_spare_error(),
      .has_flush_error = components_.flusher.get_error().has_value(),
      .has_log_error = components_.log.has_spare_error() &&
                       components_.log.get_spare_error()->code != ErrorCode::disk_full};
  for (const auto& [table_id, version] : components_.tree->get_tables()) {
    statistics.sstable_bytes += version->get_size();
    statistics.lost_span_count += version->lost_spans.size();
    for (const auto& run : version->runs) statistics.sstable_count += run->files.size();
  }
  return statistics;
}

Task<Result<std::vector<Token>>> list_stored_tokens(std::string directory) {
  absl::btree_set<Token> tokens;
  CO_ASSIGN_OR_RETURN(std::vector<LogSegment> segments,
                      co_await list_log_segments(get_log_directory(directory)));
  for (; !segments.empty(); segments.pop_back()) {
    LogSegment& segment = segments.back();
    CO_ASSIGN_OR_RETURN(segment.file, co_await open_file(segment.path, OpenMode::read_only));
    for (LogSegmentReader reader(segment);;) {
      CO_ASSIGN_OR_RETURN(const std::optional<LogBatch> batch, co_await reader.read_next_batch());
      if (!batch) break;
      LogRecordCursor cursor(*batch);
      for (LogRecord record; cursor.read_next(record);) tokens.insert(record.mutation.key.token);
    }
  }
  CO_ASSIGN_OR_RETURN(std::unique_ptr<LsmTree> tree,
                      co_await LsmTree::open_tree(
                          {.directory = get_sstable_directory(directory), .was_created = true}));
  const TableMap tables = tree.release()->get_tables();
  for (const auto& [table_id, snapshot] : tables) {
    for (TableScanner scanner(snapshot, {}, {}, LostSpanPolicy::ignore);;) {
      CO_ASSIGN_OR_RETURN(const bool has_partition, co_await scanner.advance_partition());
      if (!has_partition) break;
      tokens.insert(scanner.get_key().token);
    }
  }
  co_return std::vector(tokens.begin(), tokens.end());
}

}  // namespace widecore::storage
