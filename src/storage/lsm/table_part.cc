#include "storage/lsm/table_part.h"

#include <algorithm>

namespace widecore::storage {
namespace {

bool is_inside_span(const RunFile& file, TokenSpan span) {
  return span.first <= file.span.first && file.span.last <= span.last;
}

void add_file_parts(const RunFile& file, const SpanList& spans, Run& run) {
  for (auto span = std::ranges::lower_bound(spans, file.span.first, {}, &TokenSpan::last);
       span != spans.end() && span->first <= file.span.last; ++span) {
    RunFile part =
        is_inside_span(file, *span) ? file : RunFile(file.sstable, file.span.intersect_with(*span));
    if (part.size_bytes != 0) run.add_file(std::move(part));
  }
}

}  // namespace

double get_span_width(TokenSpan span) {
  return 1.0 + (static_cast<uint64_t>(span.last) - static_cast<uint64_t>(span.first));
}

double measure_overlap(TokenSpan span, const SpanList& spans) {
  double width = 0;
  for (const TokenSpan other : spans) {
    if (span.overlaps_span(other)) width += get_span_width(span.intersect_with(other));
  }
  return width / get_span_width(span);
}

SpanList invert_spans(const SpanList& spans) {
  SpanList gaps;
  Token first = kMinToken;
  for (const TokenSpan span : spans) {
    if (first < span.first) gaps.push_back({first, span.first - 1});
    if (span.last == kMaxToken) return gaps;
    first = span.last + 1;
  }
  gaps.push_back({.first = first});
  return gaps;
}

const TokenSpan* find_span_from(const SpanList& spans, Token token) {
  const auto span = std::ranges::lower_bound(spans, token, {}, &TokenSpan::last);
  return span == spans.end() ? nullptr : &*span;
}

std::vector<RunFile> split_file(const RunFile& file, const SpanList& spans) {
  Run parts;
  add_file_parts(file, spans, parts);
  return std::move(parts.files);
}

uint64_t measure_span(std::span<const std::shared_ptr<const Run>> runs, TokenSpan span) {
  uint64_t size = 0;
  for (const auto& run : runs) {
    for (const RunFile& file : run->get_files_from(span.first)) {
      if (file.span.first > span.last) break;
      const SSTableIndex& index = file.sstable->get_index();
      size += is_inside_span(file, span)
                  ? file.size_bytes
                  : index.get_size(index.find_blocks(file.span.intersect_with(span)));
    }
  }
  return size;
}

RunList restrict_runs(const RunList& runs, const SpanList& spans) {
  if (runs.empty() || spans == SpanList{TokenSpan()}) return runs;
  RunList parts;
  for (const auto& run : runs) {
    Run part{.id = run->id};
    for (const RunFile& file : run->files) add_file_parts(file, spans, part);
    if (parts.empty() || !part.files.empty()) {
      parts.push_back(std::make_shared<const Run>(std::move(part)));
    }
  }
  std::ranges::sort(std::span(parts).subspan(1), std::greater(), &Run::size_bytes);
  return parts;
}

TablePart::TablePart(TableId id, ReadRole part_role, bool has_lookups, SpanList part_spans,
                     const TableVersion& version)
    : table_id(id),
      role(part_role),
      is_observed(has_lookups),
      spans(std::move(part_spans)),
      runs(restrict_runs(version.runs, spans)) {
  for (const auto& run : get_upper_runs()) upper_bytes += run->size_bytes;
}

}  // namespace widecore::storage
