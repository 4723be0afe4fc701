#include "replication/repair/repair_types.h"

#include "model/schema.h"

namespace widecore::replication {

std::vector<TableId> RepairScope::select_tables(const KeyspaceSchema& keyspace) const {
  std::vector<TableId> selected;
  for (const auto& [name, table] : keyspace.tables) {
    if (table_ids.empty() || std::ranges::count(table_ids, table->table_id) != 0) {
      selected.push_back(table->table_id);
    }
  }
  return selected;
}

void RepairSummary::merge_from(const RepairSummary& other) {
  compared_bytes += other.compared_bytes;
  difference_count += other.difference_count;
  const size_t count =
      std::min(other.differences.size(), kMaxListedDifferences - differences.size());
  differences.insert(differences.end(), other.differences.begin(),
                     other.differences.begin() + count);
}

std::vector<TokenSpan> split_at_ring_ranges(TokenSpan span, const TokenRing& ring) {
  std::vector<TokenSpan> parts;
  while (!span.is_empty()) {
    parts.push_back({span.first, std::min(span.last, ring.find_range_end(span.first))});
    if (parts.back().last == span.last) break;
    span.first = parts.back().last + 1;
  }
  return parts;
}

}  // namespace widecore::replication
