#pragma once

#include <absl/container/inlined_vector.h>

#include <map>
#include <memory>
#include <vector>

#include "storage/sstable/sstable.h"

// The immutable description of a table's SSTables. The merge of partitions does not depend on their
// order, so runs have no age or level, and any of them may be merged.
namespace widecore::storage {

using RunId = uint64_t;

// The part of an SSTable that is still in use. Compaction consumes a file by token span.
struct RunFile {
  RunFile(std::shared_ptr<SSTable> file, TokenSpan used_span);
  explicit RunFile(const std::shared_ptr<SSTable>& file)
      : RunFile(file, file->get_index().get_token_span()) {}

  bool is_partial() const { return span != sstable->get_index().get_token_span(); }

  TokenSpan span;
  std::shared_ptr<SSTable> sstable;
  BlockSpan blocks;  // Those that may hold tokens of `span`.
  uint64_t size_bytes;
};

// A sorted run: files with ascending, disjoint spans.
struct Run {
  RunId id = 0;
  std::vector<RunFile> files;  // Only add_file() and remove_span() change it.
  // The end of each file's span, so that a search reads few cache lines.
  std::vector<Token> last_tokens;
  uint64_t size_bytes = 0;

  // Returns the files that end at or after `token`.
  std::span<const RunFile> get_files_from(Token token) const;
  // Returns the file whose span contains `token`, or null.
  const RunFile* find_file(Token token) const;
  // Returns a lower bound, not below `token`, of the next stored token.
  std::optional<Token> find_next_token(Token token) const;
  // Returns the parts of the files that lie in `span`, as a run with the same id.
  Run copy_span(TokenSpan span) const;

  // The span of `file` must not be in use.
  void add_file(RunFile file);
  void remove_span(TokenSpan span);
};

using RunList = std::vector<std::shared_ptr<const Run>>;

struct TableVersion {
  // In descending order of size, and none is empty. The first is the *base run*, and the others
  // are *upper runs*.
  RunList runs;
  // Spans in which data was discarded as corrupt, and has not been restored.
  std::vector<TokenSpan> lost_spans;
  // Where the rolling compaction into the base run continues.
  Token compaction_cursor = kMinToken;

  uint64_t get_size() const;
  uint64_t get_upper_size() const { return runs.empty() ? 0 : get_size() - runs[0]->size_bytes; }
  // Returns the SSTables whose filters may have `token`, and starts loading their index entries.
  absl::InlinedVector<const SSTable*, 32> find_sstables(Token token) const;
  // Errors: corruption: `span` overlaps a lost span.
  Result<> check_span_is_intact(TokenSpan span) const;

  // Removes `span` of the SSTable with `salt`, and returns the spans that this adds to
  // `lost_spans`.
  std::vector<TokenSpan> remove_corrupt_span(uint64_t salt, TokenSpan span);
  // Adds `run`, in place of any with its id.
  void store_run(Run run);
  // Returns a copy of the run `id`, which is empty if there is none.
  Run copy_run(RunId id) const;
};

// Keeps a version's files readable. Hold it only for the duration of a request. It is never null.
using TableSnapshot = std::shared_ptr<const TableVersion>;
using TableMap = std::map<TableId, TableSnapshot>;

}  // namespace widecore::storage
