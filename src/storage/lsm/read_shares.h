#pragma once

#include <set>

#include "storage/lsm/table_version.h"

namespace widecore::storage {

// Finds the *rarely read* tables: those with a large part of the upper runs but few of the core's
// disk reads, such as a table under a bulk load. The rolling merge and the resident budget would
// save their lookups less than they would cost those of the other tables.
class ReadShares {
 public:
  explicit ReadShares(SSTableContext& context) : context_(context) {}

  // Returns whether the set of rarely read tables has changed.
  bool classify_tables(const TableMap& tables);
  bool has_rarely_read_table() const { return !rarely_read_ids_.empty(); }
  bool is_rarely_read(TableId table_id) const { return rarely_read_ids_.contains(table_id); }
  TableMap remove_rarely_read_tables(TableMap tables) const;

 private:
  void decay_read_counts();

  SSTableContext& context_;
  MonotonicTime decay_time_ = get_monotonic_time();
  std::set<TableId> rarely_read_ids_;
};

}  // namespace widecore::storage
