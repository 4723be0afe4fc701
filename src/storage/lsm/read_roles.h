#pragma once

#include <functional>

#include "runtime/clock.h"
#include "storage/lsm/lsm_options.h"
#include "storage/lsm/read_histogram.h"
#include "storage/lsm/table_part.h"

namespace widecore::storage {

// Divides each table into a read part and a standby part, by the lookups that its tokens receive.
// While no large table has many, it uses the expected ones. The roles are not stored: they only
// steer compaction, and no result depends on them. Ownership: one core.
class ReadRoles {
 public:
  explicit ReadRoles(const LsmOptions& options) : options_(options) {}

  // Returns true if update_parts() should be called soon.
  bool record_lookup(TableId table_id, Token token);
  void record_flush(TableId table_id, uint64_t size_bytes);
  void set_expected_reads(std::function<SpanList(TableId)> list_spans);

  // Call after each commit. Returns whether any part has changed.
  bool update_parts(const TableMap& tables);
  const TablePartList& get_parts() const { return parts_; }
  // A table without data is read entirely.
  SpanList get_read_spans(TableId table_id) const;
  // The fraction of the table's size that has the read role.
  double get_read_fraction(TableId table_id) const;
  // Tells whether `token` has the standby role in a table whose lookups go to other tokens.
  bool is_rarely_read(TableId table_id, Token token) const;

 private:
  struct TableState {
    TableSnapshot version;
    // Only a large table has one. A small one is cheap to keep resident and to rewrite.
    std::optional<ReadHistogram> histogram;
    SpanList read_spans{TokenSpan()};
    bool is_observed = true;
    // Cached from list_expected_spans_.
    std::optional<SpanList> expected_spans;
    // Empty if the version or the roles have changed since they were made.
    TablePartList parts;
  };

  // Returns whether the read spans should be selected again.
  bool update_table(TableId table_id, const TableSnapshot& version);
  const SpanList& get_expected_spans(TableId table_id, TableState& table) const;
  // Grants the read role to the spans with the most lookups per byte, within the write budget.
  void select_read_spans();
  // Returns the part of `selected` that gets the read role now. Spans that neither have it nor are
  // expected gain it gradually, and only while their upper runs displace no others from memory.
  SpanList limit_promotion(TableId table_id, TableState& table, SpanList selected);
  // Of the upper runs in the read spans of all tables.
  uint64_t measure_resident_bytes() const;

  const LsmOptions& options_;
  std::map<TableId, TableState> tables_;
  TablePartList parts_;
  std::function<SpanList(TableId)> list_expected_spans_;
  bool is_selection_due_ = false;
  MonotonicTime next_promotion_time_;
};

}  // namespace widecore::storage
