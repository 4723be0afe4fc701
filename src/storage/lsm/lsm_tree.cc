#include "storage/lsm/lsm_tree.h"

#include "base/logging.h"
#include "storage/lsm/compactor.h"

namespace widecore::storage {
namespace {

constexpr Duration kFileRemovalPeriod = 1s;
constexpr Duration kFileReleaseDelay = 10ms;
// Free files are kept for recycling up to this fraction of the data, or two files.
constexpr uint64_t kDataBytesPerFreeByte = 32;
// A merge frees the files of its upper runs together, and the next flushes need that space again.
// So this many resident budgets are kept too, up to a larger fraction of the data.
constexpr uint64_t kFreeBytesPerResidentByte = 2;
constexpr uint64_t kMinDataBytesPerFreeByte = 8;

}  // namespace

LsmTree::LsmTree(LsmOptions options)
    : options_(std::move(options)),
      context_(options_.directory, options_.resident_budget_bytes),
      versions_(context_, options_.directory),
      compactor_(std::make_unique<Compactor>(options_, context_, versions_)),
      flushed_bytes_(
          register_counter("widecore_lsm_flushed_bytes_total", "SSTable bytes that flushes added")),
      corruption_count_(register_counter("widecore_lsm_corruptions_total",
                                         "Token spans that were discarded as corrupt")) {}

LsmTree::~LsmTree() = default;

Task<Result<std::unique_ptr<LsmTree>>> LsmTree::open_tree(LsmOptions options) {
  CO_RETURN_IF_ERROR(co_await create_directories(options.directory));
  std::unique_ptr<LsmTree> owner(new LsmTree(std::move(options)));
  LsmTree& tree = *owner;
  tree.context_.descriptors.set_capacity(tree.options_.max_open_sstable_count);
  CO_RETURN_IF_ERROR(co_await tree.versions_.recover_tables(tree.options_.was_created,
                                                            tree.options_.checkpoint_after_loss));
  tree.versions_.set_commit_listener([&tree] {
    tree.compactor_->handle_version_change();
    tree.has_committed_.set();
  });
  tree.context_.report_corruption = [&tree](const SSTable& sstable, TokenSpan span) {
    tree.discard_tasks_.spawn(run_in_class(
        SchedulingClass::flush, tree.discard_corrupt_span(sstable.get_index().table_id,
                                                          sstable.get_descriptor().salt, span)));
  };
  tree.register_metrics();
  tree.compactor_->start_loops();
  spawn(SchedulingClass::compaction, tree.run_file_removal_loop());
  co_return owner;
}

void LsmTree::register_metrics() {
  const auto register_table_sum = [this](std::string_view name, std::string_view help,
                                         size_t (*measure_table)(const TableVersion&)) {
    register_metric_function(name, help, [this, measure_table] {
      double sum = 0;
      for (const auto& [table_id, version] : get_tables()) sum += measure_table(*version);
      return sum;
    });
  };
  register_table_sum("widecore_lsm_data_bytes", "SSTable bytes in use",
                     [](const TableVersion& version) { return version.get_size(); });
  register_table_sum("widecore_lsm_upper_bytes", "SSTable bytes outside the base runs",
                     [](const TableVersion& version) { return version.get_upper_size(); });
  register_table_sum("widecore_lsm_runs", "Sorted runs of all tables",
                     [](const TableVersion& version) { return version.runs.size(); });
  register_table_sum("widecore_lsm_lost_spans", "Token spans with unrepaired corruption",
                     [](const TableVersion& version) { return version.lost_spans.size(); });
  register_metric_function("widecore_lsm_standby_bytes",
                           "SSTable bytes of tokens with few lookups, which are merged less often",
                           [this] {
                             double sum = 0;
                             for (const auto& part : compactor_->get_read_roles().get_parts()) {
                               if (part->role == ReadRole::standby) sum += part->get_size();
                             }
                             return sum;
                           });
  register_metric_function("widecore_lsm_resident_bytes", "Memory of resident runs",
                           [this] { return get_resident_bytes(); });
  register_metric_function("widecore_lsm_free_file_bytes", "Size of the files kept for recycling",
                           [this] { return context_.file_pool.get_free_bytes(); });
  register_metric_function(
      "widecore_compaction_backlog_ratio",
      "Upper runs of the read tokens over their budget; above 1, lookups need extra disk reads",
      [this] { return compactor_->get_backlog().get_resident_ratio(); });
  register_metric_function(
      "widecore_compaction_lag_ratio",
      "The backlog ratio, or the run count over its limit; above 1, compaction is behind",
      [this] { return get_lag_ratio(compactor_->get_backlog(), options_); });
}

size_t LsmTree::get_spare_resident_bytes() const { return compactor_->get_spare_resident_bytes(); }

void LsmTree::set_lent_resident_bytes(size_t size_bytes) {
  compactor_->set_lent_resident_bytes(size_bytes);
}

bool LsmTree::has_compaction_backlog() const {
  return compactor_->get_backlog().get_resident_ratio() > 1;
}

void LsmTree::record_lookup(const PartitionKey& key) const {
  compactor_->record_lookup(key.table_id, key.token);
}

void LsmTree::set_expected_reads(std::function<SpanList(TableId)> list_spans) {
  compactor_->set_expected_reads(std::move(list_spans));
}

Task<> LsmTree::wait_for_capacity() { return compactor_->wait_for_capacity(); }

Task<> LsmTree::wait_until_idle() { return compactor_->wait_until_idle(); }

void LsmTree::enable_purging(PurgeEnvironment environment) {
  compactor_->enable_purging(std::move(environment));
}

void LsmTree::set_merge_admission(std::function<Task<Result<>>(uint64_t)> admit_merge) {
  compactor_->set_merge_admission(std::move(admit_merge));
}

uint64_t LsmTree::get_target_file_size() const {
  return storage::get_target_file_size(compactor_->get_backlog(), options_);
}

Task<Result<>> LsmTree::add_runs(std::map<TableId, Run> runs,
                                 std::optional<std::string> checkpoint) {
  uint64_t size_bytes = 0;
  CO_RETURN_IF_ERROR(co_await versions_.commit_edit([&](VersionEdit& edit) {
    if (!runs.empty()) compactor_->record_flush(runs);
    for (auto& [table_id, run] : runs) {
      size_bytes += run.size_bytes;
      run.id = versions_.allocate_run_id();
      edit.edit_table(table_id).store_run(std::move(run));
    }
    if (checkpoint) edit.set_checkpoint(*checkpoint);
  }));
  flushed_bytes_.increment(size_bytes);
  co_return {};
}

Task<Result<>> LsmTree::import_batch(TableId table_id, FileBatch batch,
                                     absl::FunctionRef<Result<>()> check_precondition) {
  if (batch.runs.empty()) co_return {};
  co_await wait_for_capacity();
  // A running step would remove the batch from its input runs.
  const Semaphore::Permit permit = co_await compactor_->pause_steps();
  CO_RETURN_IF_ERROR(check_precondition());
  co_return co_await versions_.commit_edit([&](VersionEdit& edit) {
    add_batch_to_version(std::move(batch), edit.edit_table(table_id),
                         [this] { return versions_.allocate_run_id(); });
  });
}

Task<Result<>> LsmTree::compact_all() {
  const Semaphore::Permit permit = co_await full_compaction_mutex_.acquire();
  std::vector<TableId> table_ids;
  for (const auto& [table_id, version] : get_tables()) table_ids.push_back(table_id);
  for (const TableId table_id : table_ids) {
    CO_RETURN_IF_ERROR(co_await compactor_->compact_table(table_id));
  }
  co_return {};
}

Task<Result<>> LsmTree::compact_table(TableId table_id) {
  const Semaphore::Permit permit = co_await full_compaction_mutex_.acquire();
  co_return co_await compactor_->compact_table(table_id);
}

// If the commit fails, the next read of the block reports it again.
Task<> LsmTree::discard_corrupt_span(TableId table_id, uint64_t salt, TokenSpan span) {
  if (!pending_discards_.emplace(salt, span.first, span.last).second) co_return;
  std::vector<TokenSpan> lost_spans;
  const Result<> committed = co_await versions_.commit_edit([&](VersionEdit& edit) {
    lost_spans = edit.edit_table(table_id).remove_corrupt_span(salt, span);
  });
  pending_discards_.erase({salt, span.first, span.last});
  if (!committed) {
    log_error("cannot record corruption in table {}: {}", table_id, committed.error().message);
    co_return;
  }
  for (const TokenSpan lost : lost_spans) {
    corruption_count_.increment();
    log_error("tokens {} to {} of table {} lost data: an SSTable block in {} is corrupt",
              lost.first, lost.last, table_id, options_.directory);
    if (loss_listener_) loss_listener_({table_id, lost});
  }
}

Task<Result<>> LsmTree::discard_span(TokenSpan span, std::optional<TableId> only_table_id) {
  // A running step would add its inputs' data again.
  const Semaphore::Permit permit = co_await compactor_->pause_steps();
  co_return co_await versions_.commit_edit([&](VersionEdit& edit) {
    for (const auto& [table_id, current] : get_tables()) {
      if (table_id != only_table_id.value_or(table_id)) continue;
      TableVersion& version = edit.edit_table(table_id);
      for (const auto& run : current->runs) {
        Run remainder = *run;
        remainder.remove_span(span);
        version.store_run(std::move(remainder));
      }
    }
  });
}

Task<Result<>> LsmTree::scrub_sstables() {
  // The files are not pinned, which would keep compaction from freeing space. It verifies its
  // input.
  std::vector<std::pair<std::weak_ptr<SSTable>, BlockSpan>> files;
  for (const auto& [table_id, version] : get_tables()) {
    for (const auto& run : version->runs) {
      for (const RunFile& file : run->files) files.emplace_back(file.sstable, file.blocks);
    }
  }
  for (const auto& [file, blocks] : files) {
    if (const auto sstable = file.lock())
      CO_RETURN_IF_ERROR(co_await sstable->verify_stored_data(blocks));
  }
  co_await discard_tasks_.wait();
  co_return {};
}

std::vector<LostSpan> LsmTree::list_lost_spans() const {
  std::vector<LostSpan> lost_spans;
  for (const auto& [table_id, version] : get_tables()) {
    for (const TokenSpan span : version->lost_spans) lost_spans.push_back({table_id, span});
  }
  return lost_spans;
}

Task<Result<>> LsmTree::clear_lost_span(LostSpan lost) {
  co_return co_await versions_.commit_edit([&](VersionEdit& edit) {
    std::vector<TokenSpan>& spans = edit.edit_table(lost.table_id).lost_spans;
    if (const auto entry = std::ranges::find(spans, lost.span); entry != spans.end())
      spans.erase(entry);
  });
}

Task<> LsmTree::run_file_removal_loop() {
  while (true) {
    co_await has_committed_.wait_for(kFileRemovalPeriod);
    // The replaced files become free when the reads that use them have ended.
    co_await sleep_for(kFileReleaseDelay);
    has_committed_.reset();
    const uint64_t data_bytes = compactor_->get_backlog().total_bytes;
    co_await context_.file_pool.remove_surplus_files(
        std::max({2 * get_target_file_size(), data_bytes / kDataBytesPerFreeByte,
                  std::min(kFreeBytesPerResidentByte * options_.resident_budget_bytes,
                           data_bytes / kMinDataBytesPerFreeByte)}));
  }
}

}  // namespace widecore::storage
