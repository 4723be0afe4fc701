#pragma once

#include <vector>

#include "storage/lsm/table_part.h"

namespace widecore::storage {

// Counts the recent SSTable lookups of one table in equal token *cells*, whose width adapts to the
// part of the ring that is looked up. The counts decay with further lookups and with flushed bytes,
// not with time, so an idle table keeps them.
class ReadHistogram {
 public:
  // Consecutive cells with many lookups.
  struct ReadSpan {
    TokenSpan span;
    double lookup_count = 0;
  };

  // Adapts the resolution and the decay to a table with data. Call it before the other functions.
  void adapt_to_table(const TableVersion& version, uint64_t min_file_size);
  void record_lookup(Token token);
  void record_flush(uint64_t size_bytes);

  // Tells whether enough was recorded since update_read_spans() to change its result.
  bool is_update_due() const;
  // A span of `expected_spans` that is mostly read is returned with its exact ends, so that noise
  // at the ends of its cells cuts no files.
  void update_read_spans(const SpanList& expected_spans);
  // Ascending and disjoint. Empty while the table has few lookups for its size and its writes.
  const std::vector<ReadSpan>& get_read_spans() const { return read_spans_; }

 private:
  struct Cell {
    int64_t index = 0;  // The token, shifted right by cell_shift_.
    float lookup_count = 0;
    bool is_read = false;
  };

  void advance_clock(uint64_t event_count);
  void widen_cells();
  void narrow_cells();
  // Returns the lookup count from which a cell is read.
  double classify_cells();
  // A cell that overlaps `span` partly counts in proportion.
  double count_lookups(TokenSpan span) const;
  SpanList join_read_cells() const;
  SpanList align_spans(const SpanList& spans, const SpanList& expected_spans,
                       double threshold) const;

  std::vector<Cell> cells_;  // Those with lookups, in ascending order.
  int cell_shift_ = 0;
  size_t max_cell_count_ = 0;
  // An event is a lookup or a fixed number of flushed bytes.
  uint64_t half_life_event_count_ = 0;
  uint64_t events_since_decay_ = 0;
  uint64_t events_since_update_ = 0;
  std::vector<ReadSpan> read_spans_;
};

}  // namespace widecore::storage
