#pragma once

#include <absl/functional/function_ref.h>

#include <functional>

#include "storage/lsm/table_version.h"

namespace widecore::storage {

class LsmTree;

// Returns the first and the last of `other_count` cores that own some of the tokens which `core`
// owns among `core_count` cores.
inline std::pair<uint32_t, uint32_t> find_overlapping_cores(uint32_t core, uint32_t core_count,
                                                            uint32_t other_count) {
  return {core * other_count / core_count, ((core + 1) * other_count - 1) / core_count};
}

// All that a table's SSTables hold in `span`. The runs have no ids.
struct FileBatch {
  TokenSpan span;
  std::vector<Run> runs;
};

// Turns a token span of a table into batches of files that another core can import. Files of the
// base run are used as they are. Everything else is merged into new files, which become free again
// with the batch unless they are imported.
class SpanExport {
 public:
  using TokenFilter = std::function<bool(Token)>;

  // New files belong to `tree`; `version` may belong to another. With a `filter`, only the tokens
  // that it accepts are exported, and all files are new.
  SpanExport(LsmTree& tree, const TableVersion& version, TokenSpan span, TokenFilter filter = {});

  // Returns the batch that follows the previous one, or nothing at the end of the span.
  // Errors: corruption, disk_full, io_error.
  Task<Result<std::optional<FileBatch>>> prepare_batch();

 private:
  // Moves the reusable files from the start of `span` on out of `inputs`, and shortens `span` to
  // one batch of them.
  Run take_whole_files(RunList& inputs, TokenSpan& span) const;
  // Shortens `span` if it holds more than one batch.
  Task<Result<Run>> merge_into_files(RunList inputs, TokenSpan& span) const;

  LsmTree& tree_;
  const TokenFilter filter_;
  // Only their files in `remaining_span_`, so that compaction can free the others.
  RunList runs_;
  std::optional<TokenSpan> remaining_span_;
};

// Adds the runs of `batch` to `version`. Where they are larger than the base run's part of the
// span, they replace that part, so that compaction need not rewrite them.
void add_batch_to_version(FileBatch batch, TableVersion& version,
                          absl::FunctionRef<RunId()> allocate_run_id);

}  // namespace widecore::storage
