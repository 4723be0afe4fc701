#pragma once

#include <functional>
#include <memory>

#include "storage/lsm/partition_reader.h"
#include "storage/lsm/purger.h"
#include "storage/lsm/run_writer.h"
#include "storage/lsm/span_export.h"
#include "storage/lsm/table_part.h"
#include "storage/lsm/table_scanner.h"
#include "storage/lsm/version_set.h"

namespace widecore::storage {

class Compactor;

// The SSTables of one core, for all tables. Write with a RunWriter; read a snapshot with a
// PartitionReader or a TableScanner.
//
// A block that fails its checksum is discarded, and its tokens become a *lost span* of the table
// (TableVersion::lost_spans), which is durable. Reads of a lost span fail with `corruption` until
// it is cleared.
//
// Ownership: the opening core. Its background tasks refer to it, so it lives as long as the
// process.
class LsmTree {
 public:
  using LossListener = std::function<void(LostSpan)>;

  // Recovers the last committed state and starts compaction.
  // Errors: corruption: the manifest is lost; unsupported_version; disk_full; io_error.
  static Task<Result<std::unique_ptr<LsmTree>>> open_tree(LsmOptions options);
  ~LsmTree();

  // The value last given to RunWriter::commit_runs(); initially empty.
  const std::string& get_checkpoint() const { return versions_.get_checkpoint(); }
  // The snapshot of a table without data has no runs.
  TableSnapshot get_snapshot(TableId table_id) const { return versions_.get_snapshot(table_id); }
  // The tables that have data or lost spans. The reference is valid until the caller suspends.
  const TableMap& get_tables() const { return versions_.get_tables(); }
  // The memory of indexes and filters. Resident runs use up to resident_budget_bytes in addition.
  size_t get_index_bytes() const { return context_.index_bytes.get_value(); }
  // The part of resident_budget_bytes that the runs need neither now nor for the next flush.
  size_t get_spare_resident_bytes() const;
  // Keeps resident runs from using `size_bytes` of their budget. Raise it only up to the spare
  // bytes, and lower it only once that memory is free.
  void set_lent_resident_bytes(size_t size_bytes);
  size_t get_lent_resident_bytes() const { return context_.resident_budget.lent_bytes; }
  // True while a lookup needs several disk reads, until the rolling merge has caught up.
  bool has_compaction_backlog() const;
  // Call for each lookup in a snapshot. Compaction keeps the tokens with many at one disk read.
  void record_lookup(const PartitionKey& key) const;
  // `list_spans` returns the tokens of a table that will probably be looked up. Compaction uses
  // spare capacity for them until it has seen lookups. Call again when its results may change.
  void set_expected_reads(std::function<SpanList(TableId)> list_spans);
  size_t get_resident_bytes() const { return context_.resident_budget.used_bytes; }

  // Waits while compaction is too far behind. Call it before each flush.
  Task<> wait_for_capacity();
  Task<Result<>> discard_failed_commits() { return versions_.discard_failed_commits(); }
  // Waits until compaction has nothing to do.
  Task<> wait_until_idle();
  // Merges the present runs of each table into one. Errors: corruption, disk_full, io_error.
  Task<Result<>> compact_all();
  Task<Result<>> compact_table(TableId table_id);
  // Durably discards the table's data, and any that is committed for it until the next restart.
  Task<Result<>> drop_table(TableId table_id) { return versions_.drop_table(table_id); }

  // Durably and atomically adds `batch`, whose files belong to get_context(), unless
  // `check_precondition` fails. Nothing is purged between that call and the commit.
  Task<Result<>> import_batch(TableId table_id, FileBatch batch,
                              absl::FunctionRef<Result<>()> check_precondition);
  SSTableContext& get_context() { return context_; }
  const SSTableContext& get_context() const { return context_; }
  // Atomically removes `span` from all runs of all tables. Lost spans remain.
  Task<Result<>> discard_span(TokenSpan span, std::optional<TableId> only_table_id = {});
  // Call once. Until then compaction purges nothing.
  void enable_purging(PurgeEnvironment environment);
  // `admit_merge` is called with the size of each merge step's output. While it fails with
  // disk_full, compaction only rewrites single SSTables that become smaller.
  void set_merge_admission(std::function<Task<Result<>>(uint64_t)> admit_merge);
  uint64_t get_target_file_size() const;
  // Removes the files that are kept for recycling.
  Task<> remove_free_files() { return context_.file_pool.remove_surplus_files(0); }

  // Verifies all SSTables on disk, and returns when what is corrupt is recorded as lost.
  // Errors: io_error.
  Task<Result<>> scrub_sstables();
  // The spans that became lost since the tree was opened, including those that are cleared.
  uint64_t get_corruption_count() const { return corruption_count_.get_value(); }
  std::vector<LostSpan> list_lost_spans() const;
  // `listener` is called for each span that is lost from now on, once that is durable.
  void set_loss_listener(LossListener listener) { loss_listener_ = std::move(listener); }
  // Durably removes one entry of list_lost_spans(). Others remain, even if they overlap it.
  Task<Result<>> clear_lost_span(LostSpan lost);

 private:
  friend class RunWriter;
  friend class SpanExport;

  explicit LsmTree(LsmOptions options);
  void register_metrics();
  Task<Result<>> add_runs(std::map<TableId, Run> runs, std::optional<std::string> checkpoint);
  Task<> discard_corrupt_span(TableId table_id, uint64_t salt, TokenSpan span);
  Task<> run_file_removal_loop();

  const LsmOptions options_;
  SSTableContext context_;
  VersionSet versions_;
  const std::unique_ptr<Compactor> compactor_;
  Semaphore full_compaction_mutex_{1};
  // The (SSTable salt, first token, last token) of the corrupt spans that are being discarded.
  std::set<std::tuple<uint64_t, Token, Token>> pending_discards_;
  WaitGroup discard_tasks_;
  Event has_committed_;
  LossListener loss_listener_;
  Counter& flushed_bytes_;
  Counter& corruption_count_;
};

}  // namespace widecore::storage
