#include "convergence/repair/repair_types.h"

#include "model/schema.h"

namespace widecore::convergence {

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

std::vector<TokenSpan> split_at_node_ranges(TokenSpan span, const ReplicaMap& replica_map,
                                            NodeId node) {
  const std::span<const Token> tokens = replica_map.get_ring().get_tokens();
  const std::vector<size_t> indexes = replica_map.list_node_ranges(node);
  std::vector<TokenSpan> parts;
  const auto add_part = [&](TokenSpan range) {
    const TokenSpan part = span.intersect_with(range);
    if (!part.is_empty()) parts.push_back(part);
  };
  for (const size_t index : indexes) {
    add_part({index == 0 ? kMinToken : tokens[index - 1] + 1, tokens[index]});
  }
  if (!indexes.empty() && indexes[0] == 0 && tokens.back() != kMaxToken) {
    add_part({tokens.back() + 1, kMaxToken});
  }
  return parts;
}

}  // namespace widecore::convergence
