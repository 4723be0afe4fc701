#include "storage/lsm/erasure.h"

#include "runtime/timer.h"

namespace widecore::storage {
namespace {

constexpr Duration kPollInterval = 100ms;
// Longer than an abandoned stream keeps its files.
constexpr Duration kReleaseTimeout = 90s;

using FilePredicate = absl::FunctionRef<bool(const RunFile&)>;

uint64_t get_file_number(const RunFile& file) { return file.sstable->get_descriptor().file_number; }

void visit_files(const LsmTree& tree, absl::FunctionRef<void(const RunFile&)> visit_file) {
  for (const auto& [table_id, version] : tree.get_tables()) {
    for (const auto& run : version->runs) std::ranges::for_each(run->files, visit_file);
  }
}

Task<Result<>> rewrite_files(LsmTree& tree, FilePredicate is_selected) {
  bool has_selection = false;
  visit_files(tree, [&](const RunFile& file) {
    if (is_selected(file)) has_selection = file.sstable->get_garbage().must_be_rewritten = true;
  });
  if (has_selection) CO_RETURN_IF_ERROR(co_await tree.compact_all());
  co_return {};
}

// The files from `first_new_number` on were not recycled.
Task<Result<>> erase_files(LsmTree& tree, uint64_t first_new_number) {
  FilePool& pool = tree.get_context().file_pool;
  CO_RETURN_IF_ERROR(co_await rewrite_files(tree, [](const RunFile&) { return true; }));
  // Other merges ran meanwhile. A file of theirs may be recycled, or have an unused part with data
  // that was deleted in another run.
  const uint64_t first_clean_number = pool.get_next_number();
  CO_RETURN_IF_ERROR(co_await rewrite_files(tree, [&](const RunFile& file) {
    const TokenSpan stored = file.sstable->get_index().get_token_span();
    return get_file_number(file) < first_new_number || file.span.first > stored.first ||
           file.span.last < stored.last;
  }));

  for (const MonotonicTime deadline = get_monotonic_time() + kReleaseTimeout;;) {
    co_await tree.remove_free_files();
    CO_ASSIGN_OR_RETURN(auto old_files, co_await pool.list_files());
    old_files.erase(old_files.lower_bound(first_clean_number), old_files.end());
    visit_files(tree, [&](const RunFile& file) {
      const uint64_t number = get_file_number(file);
      if (number >= first_new_number && !file.sstable->get_garbage().must_be_rewritten) {
        old_files.erase(number);
      }
    });
    if (old_files.empty()) co_return co_await sync_directory(pool.get_directory());
    if (get_monotonic_time() >= deadline) {
      co_return make_error(ErrorCode::timeout, "{} may hold deleted data, and is still in use",
                           pool.get_path(old_files.begin()->first));
    }
    co_await sleep_for(kPollInterval);
  }
}

}  // namespace

Task<Result<>> erase_old_sstables(LsmTree& tree) {
  FilePool& pool = tree.get_context().file_pool;
  pool.suspend_recycling();
  Result<> result = co_await erase_files(tree, pool.get_next_number());
  pool.resume_recycling();
  co_return result;
}

}  // namespace widecore::storage
