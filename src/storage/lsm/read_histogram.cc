#include "storage/lsm/read_histogram.h"

#include <algorithm>
#include <cmath>

namespace widecore::storage {
namespace {

// A narrower cell could lie between two of a core's stripes.
constexpr int kMinCellShift = 44;
constexpr size_t kMinCellCount = 16;
constexpr size_t kMaxCellCount = 1024;
constexpr uint64_t kMinHalfLifeEventsPerCell = 64;
// A span changes its role after about as many extra disk reads as its merge costs. A short outage
// of a peer therefore causes no merge.
constexpr uint64_t kTableBytesPerHalfLifeEvent = 128_KiB;
constexpr uint64_t kUpdateCountPerHalfLife = 16;
// Together these require one lookup for about 10 KiB of flushes, at which the disk reads that the
// rolling merge saves cost as much as it does.
constexpr uint64_t kFlushedBytesPerEvent = 2_KiB;
constexpr double kMinLookupsPerHalfLifeEvent = 0.25;

// The reference is the lookup count that this fraction of the cells exceeds. It thus belongs to a
// preferred span at any replication factor up to 7, and hot keys do not affect it.
constexpr double kReferenceCellFraction = 0.125;
// Hedges and the loading of hot keys give the other spans a quarter of the reference on a busy
// machine, and less otherwise.
constexpr double kMinReferenceFraction = 0.55;
constexpr double kMinCellLookupCount = 4;
// What is read already remains so down to this fraction of a threshold.
constexpr double kHysteresisFactor = 0.7;
// Beside expected spans, fewer read cells are taken for noise or for a cell that straddles an end.
constexpr double kMinUnexpectedCellCount = 2;

TokenSpan get_cell_span(int64_t index, int shift) {
  return {index << shift, (index << shift) | ((Token{1} << shift) - 1)};
}

// Returns the approximate number of tokens in the ranges in which `run` has data.
double estimate_covered_width(const Run& run) {
  std::vector<double> widths_per_byte;
  widths_per_byte.reserve(run.files.size());
  for (const RunFile& file : run.files) {
    widths_per_byte.push_back(get_span_width(file.span) / (file.size_bytes + 1));
  }
  const auto median = widths_per_byte.begin() + std::ssize(widths_per_byte) / 2;
  std::ranges::nth_element(widths_per_byte, median);
  return std::min(*median * run.size_bytes, get_span_width({}));
}

}  // namespace

void ReadHistogram::adapt_to_table(const TableVersion& version, uint64_t min_file_size) {
  const uint64_t size_bytes = version.get_size();
  max_cell_count_ =
      std::clamp<size_t>(2 * size_bytes / min_file_size, kMinCellCount, kMaxCellCount);
  half_life_event_count_ = std::max(kMinHalfLifeEventsPerCell * max_cell_count_,
                                    size_bytes / kTableBytesPerHalfLifeEvent);
  // If few keys are looked up, narrower cells would cut the files into small pieces.
  const int min_cell_shift = std::max(
      kMinCellShift, std::ilogb(estimate_covered_width(*version.runs.front()) / max_cell_count_));
  while (cell_shift_ < min_cell_shift) widen_cells();
  // The first lookups of a table that grew without any must not be counted in its old, wide cells.
  while (cell_shift_ > min_cell_shift && 4 * cells_.size() <= max_cell_count_) narrow_cells();
}

void ReadHistogram::record_lookup(Token token) {
  const int64_t index = token >> cell_shift_;
  auto cell = std::ranges::lower_bound(cells_, index, {}, &Cell::index);
  if (cell == cells_.end() || cell->index != index) cell = cells_.insert(cell, {.index = index});
  ++cell->lookup_count;
  while (cells_.size() > max_cell_count_) widen_cells();
  advance_clock(1);
}

void ReadHistogram::record_flush(uint64_t size_bytes) {
  advance_clock(size_bytes / kFlushedBytesPerEvent);
}

void ReadHistogram::advance_clock(uint64_t event_count) {
  events_since_update_ += event_count;
  events_since_decay_ += event_count;
  for (; events_since_decay_ >= half_life_event_count_;
       events_since_decay_ -= half_life_event_count_) {
    for (Cell& cell : cells_) cell.lookup_count /= 2;
    std::erase_if(cells_, [](const Cell& cell) { return cell.lookup_count < 0.25; });
  }
}

void ReadHistogram::widen_cells() {
  ++cell_shift_;
  size_t count = 0;
  for (Cell cell : cells_) {
    cell.index >>= 1;
    if (count == 0 || cells_[count - 1].index != cell.index) {
      cells_[count++] = cell;
    } else {
      cells_[count - 1].lookup_count += cell.lookup_count;
      cells_[count - 1].is_read |= cell.is_read;
    }
  }
  cells_.resize(count);
}

void ReadHistogram::narrow_cells() {
  --cell_shift_;
  for (const Cell& cell : std::exchange(cells_, {})) {
    for (const int64_t half : {0, 1}) {
      cells_.push_back({2 * cell.index + half, cell.lookup_count / 2, cell.is_read});
    }
  }
}

bool ReadHistogram::is_update_due() const {
  return events_since_update_ >= half_life_event_count_ / kUpdateCountPerHalfLife;
}

void ReadHistogram::update_read_spans(const SpanList& expected_spans) {
  events_since_update_ = 0;
  double lookup_count = 0;
  for (const Cell& cell : cells_) lookup_count += cell.lookup_count;
  const bool was_unread = read_spans_.empty();
  const double factor = was_unread ? 1 : kHysteresisFactor;
  read_spans_.clear();
  if (lookup_count < factor * kMinLookupsPerHalfLifeEvent * half_life_event_count_) return;
  // The first counts are small, so their noise must not cut a span.
  for (Cell& cell : cells_) cell.is_read |= was_unread && expected_spans.empty();
  const double threshold = classify_cells();
  for (const TokenSpan span : align_spans(join_read_cells(), expected_spans, threshold)) {
    read_spans_.push_back({span, count_lookups(span)});
  }
}

double ReadHistogram::classify_cells() {
  std::vector<float> counts;
  counts.reserve(cells_.size());
  for (const Cell& cell : cells_) counts.push_back(cell.lookup_count);
  const auto reference =
      counts.begin() + static_cast<ptrdiff_t>(kReferenceCellFraction * counts.size());
  std::ranges::nth_element(counts, reference, std::greater());
  const double threshold = std::max(kMinReferenceFraction * *reference, kMinCellLookupCount);
  for (Cell& cell : cells_) {
    cell.is_read = cell.lookup_count >= threshold * (cell.is_read ? kHysteresisFactor : 1);
  }
  return threshold;
}

double ReadHistogram::count_lookups(TokenSpan span) const {
  double count = 0;
  for (auto cell = std::ranges::lower_bound(cells_, span.first >> cell_shift_, {}, &Cell::index);
       cell != cells_.end() && cell->index <= span.last >> cell_shift_; ++cell) {
    count += cell->lookup_count * measure_overlap(get_cell_span(cell->index, cell_shift_), {span});
  }
  return count;
}

SpanList ReadHistogram::join_read_cells() const {
  SpanList spans;
  // Joins read cells with up to `max_gap` other cells between them. A gap of one is often noise.
  for (int64_t max_gap = 1; max_gap == 1 || spans.size() > kMaxReadSpanCount;
       max_gap += 1 + max_gap / 2) {
    spans.clear();
    for (const Cell& cell : cells_) {
      if (!cell.is_read) continue;
      const TokenSpan span = get_cell_span(cell.index, cell_shift_);
      if (spans.empty() || cell.index - (spans.back().last >> cell_shift_) > max_gap + 1) {
        spans.push_back(span);
      }
      spans.back().last = span.last;
    }
  }
  return spans;
}

SpanList ReadHistogram::align_spans(const SpanList& spans, const SpanList& expected_spans,
                                    double threshold) const {
  SpanList aligned;
  std::ranges::copy_if(expected_spans, std::back_inserter(aligned),
                       [&](TokenSpan span) { return measure_overlap(span, spans) >= 0.5; });
  if (aligned.empty()) return spans;
  for (const TokenSpan gap : invert_spans(aligned)) {
    for (const TokenSpan span : spans) {
      const TokenSpan part = span.intersect_with(gap);
      if (part.is_empty()) continue;
      // The mean has less noise than a cell's count, so it needs no hysteresis.
      const double cell_count = std::ldexp(get_span_width(part), -cell_shift_);
      if ((part == gap || cell_count >= kMinUnexpectedCellCount) &&
          count_lookups(part) >= threshold * cell_count) {
        aligned.push_back(part);
      }
    }
  }
  // Inverting twice joins adjacent spans.
  std::ranges::sort(aligned, {}, &TokenSpan::first);
  return invert_spans(invert_spans(aligned));
}

}  // namespace widecore::storage
