#include "storage/lsm/table_version.h"

#include <algorithm>

#include "base/assert.h"
#include "storage/memory/allocation.h"

namespace widecore::storage {
namespace {

// Returns the index of the first file that ends at or after `token`. It has no data-dependent
// branch, so that the searches of several runs overlap their cache misses.
size_t find_file_index(const Run& run, Token token) {
  const std::vector<Token>& tokens = run.last_tokens;
  WIDECORE_ASSERT(tokens.size() == run.files.size(), "run {} has {} files and {} last tokens",
                  run.id, run.files.size(), tokens.size());
  if (tokens.empty()) return 0;
  size_t index = 0;
  for (size_t count = tokens.size(); count > 1; count -= count / 2) {
    index += __builtin_unpredictable(tokens[index + count / 2 - 1] < token) ? count / 2 : 0;
  }
  return index + (tokens[index] < token ? 1 : 0);
}

}  // namespace

RunFile::RunFile(std::shared_ptr<SSTable> file, TokenSpan used_span)
    : span(used_span),
      sstable(std::move(file)),
      blocks(sstable->get_index().find_blocks(span)),
      size_bytes(sstable->get_index().get_size(blocks)) {}

std::span<const RunFile> Run::get_files_from(Token token) const {
  return std::span(files).subspan(find_file_index(*this, token));
}

const RunFile* Run::find_file(Token token) const {
  const auto later_files = get_files_from(token);
  return !later_files.empty() && later_files[0].span.first <= token ? later_files.data() : nullptr;
}

std::optional<Token> Run::find_next_token(Token token) const {
  for (const RunFile& file : get_files_from(token)) {
    const auto next = file.sstable->get_index().find_next_token(std::max(token, file.span.first));
    if (next && *next <= file.span.last) return next;
  }
  return std::nullopt;
}

Run Run::copy_span(TokenSpan span) const {
  Run part{.id = id};
  for (const RunFile& file : get_files_from(span.first)) {
    if (file.span.first > span.last) break;
    RunFile file_part(file.sstable, file.span.intersect_with(span));
    if (file_part.size_bytes != 0) part.add_file(std::move(file_part));
  }
  return part;
}

void Run::add_file(RunFile file) {
  const size_t index = find_file_index(*this, file.span.first);
  const auto next = files.begin() + index;
  WIDECORE_ASSERT(next == files.end() || next->span.first > file.span.last,
                  "tokens {} to {} overlap a file of run {}", file.span.first, file.span.last, id);
  size_bytes += file.size_bytes;
  last_tokens.insert(last_tokens.begin() + index, file.span.last);
  files.insert(next, std::move(file));
}

void Run::remove_span(TokenSpan span) {
  const size_t index = find_file_index(*this, span.first);
  const auto first = files.begin() + index;
  auto end = first;
  std::vector<RunFile> remainders;
  for (; end != files.end() && end->span.first <= span.last; ++end) {
    size_bytes -= end->size_bytes;
    end->span.subtract_span(span,
                            [&](TokenSpan part) { remainders.emplace_back(end->sstable, part); });
  }
  last_tokens.erase(last_tokens.begin() + index, last_tokens.begin() + (end - files.begin()));
  files.erase(first, end);
  for (RunFile& remainder : remainders) {
    if (remainder.size_bytes != 0) add_file(std::move(remainder));
  }
}

uint64_t TableVersion::get_size() const {
  uint64_t size = 0;
  for (const auto& run : runs) size += run->size_bytes;
  return size;
}

// Each loop starts the memory loads of all runs before the next one needs any of them.
absl::InlinedVector<const SSTable*, 32> TableVersion::find_sstables(Token token) const {
  for (const auto& run : runs) __builtin_prefetch(run->last_tokens.data());
  absl::InlinedVector<const RunFile*, 32> files;
  for (const auto& run : runs) {
    const std::span<const RunFile> later_files = run->get_files_from(token);
    if (later_files.empty()) continue;
    __builtin_prefetch(later_files.data());
    files.push_back(later_files.data());
  }
  absl::InlinedVector<const SSTable*, 32> sstables;
  for (const RunFile* file : files) {
    if (file->span.first > token) continue;
    prefetch_bytes(&file->sstable->get_index(), offsetof(SSTableIndex, large_partitions));
    sstables.push_back(file->sstable.get());
  }
  for (const SSTable* sstable : sstables) sstable->get_index().prefetch_filter_and_slot(token);
  const auto excluded = std::ranges::remove_if(sstables, [&](const SSTable* sstable) {
    return !sstable->get_index().filter.may_contain(token);
  });
  sstables.erase(excluded.begin(), excluded.end());
  for (const SSTable* sstable : sstables) sstable->get_index().prefetch_blocks(token);
  return sstables;
}

Result<> TableVersion::check_span_is_intact(TokenSpan span) const {
  for (const TokenSpan lost : lost_spans) {
    if (lost.overlaps_span(span)) {
      return make_error(ErrorCode::corruption,
                        "stored data of tokens {} to {} was corrupt and is not repaired yet",
                        lost.first, lost.last);
    }
  }
  return {};
}

std::vector<TokenSpan> TableVersion::remove_corrupt_span(uint64_t salt, TokenSpan span) {
  std::vector<TokenSpan> added_spans;
  for (const auto& run : RunList(runs)) {
    for (const RunFile& file : run->get_files_from(span.first)) {
      if (file.span.first > span.last) break;
      if (file.sstable->get_descriptor().salt != salt) continue;
      Run remainder = copy_run(run->id);
      remainder.remove_span(added_spans.emplace_back(file.span.intersect_with(span)));
      store_run(std::move(remainder));
    }
  }
  lost_spans.insert(lost_spans.end(), added_spans.begin(), added_spans.end());
  return added_spans;
}

void TableVersion::store_run(Run run) {
  std::erase_if(runs, [&](const auto& other) { return other->id == run.id; });
  if (run.files.empty()) return;
  const auto smaller = std::ranges::find_if(
      runs, [&](const auto& other) { return other->size_bytes < run.size_bytes; });
  runs.insert(smaller, std::make_shared<const Run>(std::move(run)));
}

Run TableVersion::copy_run(RunId id) const {
  const auto found = std::ranges::find(runs, id, &Run::id);
  return found == runs.end() ? Run{.id = id} : **found;
}

}  // namespace widecore::storage
