#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "model/read_command.h"
#include "runtime/clock.h"
#include "runtime/task.h"
#include "storage/cache_counts.h"
#include "storage/log_record.h"
#include "storage/lsm/lsm_options.h"
#include "storage/memory/allocation.h"
#include "storage/sstable/token_span.h"
#include "storage/store_options.h"

namespace widecore::storage {

class LogCursor;
class LsmTree;
class SSTable;
class PartitionSnapshot;
struct FileBatch;

struct StoreStatistics {
  uint64_t write_count = 0;
  uint64_t rejected_write_count = 0;
  uint64_t log_sync_count = 0;
  uint64_t cache_hit_count = 0;
  uint64_t cache_miss_count = 0;
  uint64_t shared_miss_count = 0;  // Misses that another read's load served.
  uint64_t flush_count = 0;
  uint64_t log_bytes = 0;  // On disk, including spare segments.
  uint64_t sstable_bytes = 0;
  uint64_t sstable_count = 0;
  uint64_t memtable_bytes = 0;
  uint64_t cache_bytes = 0;
  uint64_t cached_partition_count = 0;
  uint64_t lost_span_count = 0;
  bool is_disk_full = false;  // Writes are refused.
  bool has_flush_error = false;
  bool has_log_error = false;  // `is_disk_full` is set because of another I/O error.
  WIDECORE_FIELDS(write_count, rejected_write_count, log_sync_count, cache_hit_count,
                  cache_miss_count, shared_miss_count, flush_count, log_bytes, sstable_bytes,
                  sstable_count, memtable_bytes, cache_bytes, cached_partition_count,
                  lost_span_count, is_disk_full, has_flush_error, has_log_error)
};

// An essential write may use a part of the disk reserve, because a read fails without it. A replay
// for which reads wait after a restart may use a smaller part.
enum class WriteKind : uint8_t { ordinary, essential, awaited_replay };

// The data of one core: commit log, memtables, row cache and SSTables, for all tables.
// Ownership: the opening core, until the process ends. Passing a key whose token belongs to another
// core aborts, so callers check tokens that come from the network with owns_token().
class Store {
 public:
  // Replays the commit log, registers the metrics and starts the background tasks.
  // Errors: invalid_configuration, io_error, disk_full, corruption, unsupported_version.
  static Task<Result<std::unique_ptr<Store>>> open(StoreOptions options);

  bool owns_token(Token token) const;
  // The parameter of get_owning_core().
  uint32_t get_ignore_msb() const;
  // A mutation and its origin whose encoded size exceeds this delay all writes while a log segment
  // is created for them.
  size_t get_max_record_size() const;

  // Copies `mutation` and `origin` into the next log write. The write then cannot fail (a failed
  // sync aborts the process), but waits while the memtables are full. `listener`, if not null, is
  // called with `tag`. `mutation.partition` must be valid: see validate_partition().
  // Errors, with nothing written and no call: overloaded (the queue is full), disk_full.
  Result<LogSequence> submit_write(const Mutation& mutation, Bytes origin, WriteListener* listener,
                                   uint64_t tag = 0, WriteKind kind = WriteKind::ordinary);
  // Syncs the queued writes without waiting for StoreOptions::min_sync_interval. Call it when a
  // read waits for one of them. The functions that wait for durability do so themselves.
  void expedite_sync();
  // Whether the queued writes wait for that interval, and not for the disk.
  bool is_sync_deferred() const;
  // Call when the write numbered `sequence` has reached its consistency level.
  void record_acknowledgement(LogSequence sequence);
  // If true, submit_write() does not fail with `overloaded`.
  bool has_queue_space() const;
  // Completes when the queue has space or writes fail for another reason, and at the latest at
  // `deadline`. Waiters complete in order.
  Task<> wait_for_queue_space(MonotonicTime deadline = kNoDeadline);
  // Like submit_write(), but waits for room in the queue, and completes when the write is durable
  // and visible. The bytes must stay valid until then.
  Task<Result<>> apply_mutation(Mutation mutation, Bytes origin = {});
  // Completes when every write that is in the queue at the call is durable and visible.
  Task<> wait_for_accepted_writes();
  // For bulk writers, which must not stall other writes: waits while the memtables are nearly full,
  // unless flushes fail.
  Task<> wait_for_spare_capacity();

  // Starts loading what try_read_cached() touches into the CPU cache.
  void prefetch_read(const ReadCommand& command, PrefetchStage stage) const;
  // If true, try_read_cached() would almost certainly succeed now. It touches no rows.
  bool is_cache_hit_expected(const ReadCommand& command) const;
  // Serves `command` if the row cache holds all that it needs, or if the partition is known not to
  // exist. Otherwise returns false, with `result` unspecified, and the caller uses
  // read_partition().
  bool try_read_cached(const ReadCommand& command, ReadResult& result);
  // The result is the partition's state at the moment of completion, so it includes every write
  // that is durable by then. The arguments must stay valid. Errors: io_error, corruption.
  // LostSpanPolicy::ignore requires command.bypass_cache.
  Task<Result<>> read_partition(const ReadCommand& command, ReadResult& result,
                                LostSpanPolicy policy = LostSpanPolicy::fail);
  // Returns the partition's present state, with every durable write, for a read in several steps.
  // Errors: corruption. overloaded: other snapshots have used up their memory budget.
  Result<std::unique_ptr<PartitionSnapshot>> open_partition_snapshot(
      const PartitionKey& key, LostSpanPolicy policy = LostSpanPolicy::fail);
  // Reads this core's partitions without the cache, and includes every write that was durable at
  // the start. `command` must stay valid. Errors: io_error, corruption.
  Task<Result<ScanResult>> scan_partitions(const ScanCommand& command,
                                           LostSpanPolicy policy = LostSpanPolicy::fail);

  // Returns an upper bound of the timestamps that clients have given the table's durable data. It
  // may read the SSTables of earlier releases once. Errors: io_error, corruption (also lost data).
  Task<Result<Timestamp>> find_max_timestamp(TableId table_id);

  Timestamp find_unflushed_max_timestamp(TableId table_id) const;
  bool has_unflushed_data(TableId table_id) const;
  std::vector<TableId> list_unflushed_tables() const;
  // See CommitLog::get_commit_duration().
  Duration get_log_commit_duration() const;
  // Completes when every write that was durable at the call is in an SSTable.
  Task<Result<>> flush_memtables();
  // Saves the keys that the next start loads into the cache. It may stall the core, so call it
  // after draining. The most used keys are also saved periodically.
  Task<> save_cache_keys();
  // Completes when the saved keys are loaded, or at `deadline`, after which loading continues with
  // a higher priority.
  Task<> wait_for_warm_cache(MonotonicTime deadline);
  bool is_cache_warm() const;
  // See CacheWarmer::warm_table().
  Task<uint64_t> warm_table(TableId source_table_id, TableId table_id);
  // See RowCache::reset_read_counts().
  Task<> reset_read_counts(TableId table_id);
  // Flushes, then merges all SSTables into one run, and purges.
  Task<Result<>> compact_sstables();
  // Rewrites all SSTables and replaces all log segments, so that no file holds data that a durable
  // write has deleted or overwritten. Errors: as compact_sstables(). timeout: a file is in use.
  Task<Result<>> erase_deleted_data();
  // Discards the present and future data of each table below `next_table_id` that is not in
  // `live_table_ids`. Call it after opening and after each schema change.
  void retain_tables(std::vector<TableId> live_table_ids, TableId next_table_id);

  // Lets compaction purge the tombstones and expired cells that are older than `get_horizon` of
  // their partition, unless they may cover data that is stored elsewhere on this core. Call it
  // once. `get_horizon` is called often, and returns 0 to purge nothing.
  void set_purge_horizon(std::function<WallSeconds(TableId, Token)> get_horizon);

  // Tells whether acknowledged writes of unknown tokens are missing, because the log is damaged
  // or the manifest is lost. It is known at opening, and stays true over restarts
  // until clear_data_loss(). Reads fail with corruption meanwhile, except with
  // LostSpanPolicy::ignore.
  bool has_lost_data() const;
  Task<Result<>> clear_data_loss();
  // The same for known tokens, whose SSTable data was corrupt. Only the row cache, which still has
  // that data, may answer their reads.
  std::vector<LostSpan> list_lost_spans() const;
  // `listener` is called for each span that is lost from now on, once that is durable.
  void set_loss_listener(std::function<void(LostSpan)> listener);
  // Durably removes one entry of list_lost_spans(). Others remain, even if they overlap it.
  Task<Result<>> clear_lost_span(LostSpan lost);
  // Verifies all SSTables on disk; what is corrupt becomes a lost span. Errors: io_error.
  Task<Result<>> scrub_sstables();
  // Durably and atomically discards the data of `span` in one table or in all: all that was durable
  // at the call, and possibly writes that complete during it. Records of losses remain. Errors:
  // disk_full, io_error; the data may or may not be discarded.
  Task<Result<>> discard_span(TokenSpan span = {}, std::optional<TableId> table_id = {});

  // For a SpanExport, and for the files of a batch.
  LsmTree& get_tree();
  // See LsmTree::import_batch(). Reads of the batch's span may miss its data until this completes.
  Task<Result<>> import_batch(TableId table_id, FileBatch batch,
                              std::function<Result<>()> check_precondition);
  // Like import_batch(), for a store that serves reads of `key`, the only partition in `sstable`.
  // Each read sees all of its data or none.
  Task<Result<>> import_partition(PartitionKey key, std::shared_ptr<SSTable> sstable,
                                  std::function<Result<>()> check_precondition);
  // It increases whenever the store discards, erases or loses data, other than by purging.
  uint64_t get_discard_count() const;
  // The size of the SSTable blocks that may hold tokens of `span`.
  uint64_t get_stored_bytes(TableId table_id, TokenSpan span) const;

  // While it is false, writes and merges may use all free space.
  void set_disk_reserve_enforced(bool is_enforced);
  // See DiskSpaceMonitor.
  Task<Result<>> check_snapshot_space(std::string directory);

  const std::string& get_directory() const;
  LogSequence get_durable_sequence() const;
  // Completes when the write that submit_write() numbered `sequence` is durable and visible, or at
  // `deadline`.
  Task<> wait_until_durable(LogSequence sequence, MonotonicTime deadline = kNoDeadline);
  // Reads the durable records from `first_sequence` on: see log/log_cursor.h.
  std::unique_ptr<LogCursor> open_log_cursor(LogSequence first_sequence) const;
  // Keeps the log segments of the records from `first_sequence` on, even after their flush. The
  // setting is not durable: see StoreOptions::retains_log_at_open.
  void set_log_retention(LogSequence first_sequence);
  // The disk space of the segments that hold the records from `first_sequence` on.
  uint64_t get_log_bytes_from(LogSequence first_sequence) const;

  StoreStatistics get_statistics() const;
  // The size of a table's SSTables.
  uint64_t get_table_bytes(TableId table_id) const;
  CacheCounts get_cache_counts(TableId table_id) const;

 private:
  struct Components;
  explicit Store(Components& components) : components_(components) {}

  Components& components_;
};

// Returns the distinct tokens, ascending, in the log and the SSTables under `directory`, a
// StoreOptions::directory that no Store has open. It runs on any core of an offline tool, which
// should exit afterwards, because it opens the LSM tree.
Task<Result<std::vector<Token>>> list_stored_tokens(std::string directory);

}  // namespace widecore::storage
