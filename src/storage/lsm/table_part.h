#pragma once

#include "storage/lsm/table_version.h"

namespace widecore::storage {

// Ascending, disjoint spans.
using SpanList = std::vector<TokenSpan>;

// Each span with a role adds an entry to the manifest for each upper run.
inline constexpr size_t kMaxReadSpanCount = 64;

// Returns the number of tokens in `span`, which is not empty.
double get_span_width(TokenSpan span);
// Returns the fraction of `span` that lies in `spans`.
double measure_overlap(TokenSpan span, const SpanList& spans);
// Returns the tokens that are not in `spans`.
SpanList invert_spans(const SpanList& spans);
// Returns the span that contains `token` or else follows it, or null.
const TokenSpan* find_span_from(const SpanList& spans, Token token);
// Returns the parts of `file` that lie in `spans` and may hold data.
std::vector<RunFile> split_file(const RunFile& file, const SpanList& spans);
// Returns the bytes of `runs` that lie in `span`.
uint64_t measure_span(std::span<const std::shared_ptr<const Run>> runs, TokenSpan span);
// Returns the parts of `runs` that lie in `spans`. The first run stays first even if its part is
// empty. The other parts follow in descending order of size, without empty ones.
RunList restrict_runs(const RunList& runs, const SpanList& spans);

enum class ReadRole : uint8_t {
  // The upper runs are resident, so a lookup needs one disk read.
  read,
  // The upper runs are on disk, so compaction writes less.
  standby,
};

// The data of one table that has one role. Compaction treats it as a tree of its own.
struct TablePart {
  TablePart(TableId id, ReadRole part_role, bool has_lookups, SpanList part_spans,
            const TableVersion& version);

  std::span<const std::shared_ptr<const Run>> get_upper_runs() const {
    return std::span(runs).subspan(1);
  }
  uint64_t get_size() const { return runs.front()->size_bytes + upper_bytes; }
  bool is_whole_table() const { return spans.front() == TokenSpan(); }

  TableId table_id;
  ReadRole role;
  // False if the table has too few lookups for its size, so that the role is only expected.
  bool is_observed;
  SpanList spans;  // Not empty.
  RunList runs;    // As restrict_runs() returns them; the first is the base run.
  uint64_t upper_bytes = 0;
};

// It keeps the part's files readable.
using TablePartList = std::vector<std::shared_ptr<const TablePart>>;

}  // namespace widecore::storage
