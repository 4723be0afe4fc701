#include "storage/lsm/span_export.h"

#include "storage/lsm/compaction_step.h"
#include "storage/lsm/lsm_tree.h"

namespace widecore::storage {
namespace {

constexpr size_t kMaxWholeFileCount = 16;
// The receiver waits while these are written.
constexpr size_t kMaxMergedFileCount = 4;

RunList copy_runs(const RunList& runs, TokenSpan span) {
  RunList parts;
  for (const auto& run : runs) {
    Run part = run->copy_span(span);
    if (!part.files.empty()) parts.push_back(std::make_shared<const Run>(std::move(part)));
  }
  return parts;
}

// The receiver of a whole file stores its unused part too.
bool is_mostly_used(const RunFile& file) {
  return 4 * file.size_bytes >= 3 * file.sstable->get_index().data_size;
}

bool has_files_in_span(const Run& run, TokenSpan span) {
  const std::span<const RunFile> files = run.get_files_from(span.first);
  return !files.empty() && files[0].span.first <= span.last;
}

}  // namespace

SpanExport::SpanExport(LsmTree& tree, const TableVersion& version, TokenSpan span,
                       TokenFilter filter)
    : tree_(tree),
      filter_(std::move(filter)),
      runs_(copy_runs(version.runs, span)),
      remaining_span_(span) {}

Task<Result<std::optional<FileBatch>>> SpanExport::prepare_batch() {
  if (!remaining_span_ || runs_.empty()) co_return std::nullopt;
  FileBatch batch{*remaining_span_};
  RunList inputs = runs_;
  const Run whole_files = filter_ ? Run() : take_whole_files(inputs, batch.span);
  CO_ASSIGN_OR_RETURN(Run merged_files, co_await merge_into_files(std::move(inputs), batch.span));
  batch.runs = {whole_files.copy_span(batch.span), std::move(merged_files)};
  std::erase_if(batch.runs, [](const Run& run) { return run.files.empty(); });
  if (batch.span.last == remaining_span_->last) {
    remaining_span_.reset();
    runs_.clear();
  } else {
    remaining_span_->first = batch.span.last + 1;
    runs_ = copy_runs(runs_, *remaining_span_);
  }
  co_return std::move(batch);
}

// The receiver's base run takes only the first run of a batch. So base files that are merged get a
// batch of their own; beside whole files they would count as a compaction backlog there.
Run SpanExport::take_whole_files(RunList& inputs, TokenSpan& span) const {
  Run whole_files;
  Run other_files;
  const std::vector<RunFile>& files = inputs.front()->files;
  const bool sends_whole_files = is_mostly_used(files.front());
  for (size_t index = 0; index < files.size(); ++index) {
    if (index == kMaxWholeFileCount || is_mostly_used(files[index]) != sends_whole_files) {
      span.last = files[index].span.first - 1;
      break;
    }
    (sends_whole_files ? whole_files : other_files).add_file(files[index]);
  }
  inputs.front() = std::make_shared<const Run>(std::move(other_files));
  return whole_files;
}

Task<Result<Run>> SpanExport::merge_into_files(RunList inputs, TokenSpan& span) const {
  inputs = copy_runs(inputs, span);
  Run merged_files;
  for (TokenSpan unmerged = span; !inputs.empty();) {
    Purger purger(nullptr, tree_.versions_, inputs, unmerged);
    CompactionStep step(tree_.context_, inputs, unmerged,
                        {.expected_size = tree_.get_target_file_size()}, purger);
    step.set_token_filter(filter_);
    CO_ASSIGN_OR_RETURN(const CompactionOutput output, co_await step.merge_inputs());
    if (output.sstable) merged_files.add_file(RunFile(output.sstable));
    if (merged_files.files.size() == kMaxMergedFileCount) span.last = output.span.last;
    if (output.span.last == span.last) break;
    unmerged.first = output.span.last + 1;
  }
  co_return merged_files;
}

void add_batch_to_version(FileBatch batch, TableVersion& version,
                          absl::FunctionRef<RunId()> allocate_run_id) {
  if (!version.runs.empty() && !batch.runs.empty()) {
    Run base = *version.runs.front();
    Run displaced = base.copy_span(batch.span);
    if (displaced.size_bytes < batch.runs.front().size_bytes) {
      base.remove_span(batch.span);
      for (RunFile& file : batch.runs.front().files) base.add_file(std::move(file));
      version.store_run(std::move(base));
      batch.runs.front() = std::move(displaced);
    }
  }
  for (Run& added : batch.runs) {
    const auto free_run = std::ranges::find_if(
        version.runs, [&](const auto& run) { return !has_files_in_span(*run, batch.span); });
    Run run = free_run == version.runs.end() ? Run{.id = allocate_run_id()} : **free_run;
    for (RunFile& file : added.files) run.add_file(std::move(file));
    version.store_run(std::move(run));
  }
}

}  // namespace widecore::storage
