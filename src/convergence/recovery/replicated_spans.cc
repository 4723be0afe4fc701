#include "convergence/recovery/replicated_spans.h"

#include <algorithm>
#include <map>

#include "convergence/repair/repair_types.h"

namespace widecore::convergence {
namespace {

// The results have no table id.
std::vector<ReplicatedSpan> list_keyspace_spans(const cluster::ClusterMetadata& metadata,
                                                const KeyspaceSchema& keyspace) {
  if (keyspace.tables.empty()) return {};
  const auto replica_map = metadata.find_replica_map(keyspace.name);
  const NodeId local_id = metadata.get_local_node_id();
  std::vector<ReplicatedSpan> spans;
  for (const TokenSpan span : split_at_node_ranges({}, *replica_map, local_id)) {
    const auto replicas = replica_map->list_joint_replicas(span.last);
    const std::span<const NodeId> current = replica_map->get_replicas(span.last);
    const ReplicaMap* next = replica_map->get_next_placement();
    ReplicatedSpan& part =
        spans.emplace_back(ReplicatedSpan{.span = span, .placement = replica_map});
    part.current_replica_count = current.size();
    part.is_moving = next && !std::ranges::is_permutation(current, next->get_replicas(span.last));
    const auto is_leaving = [&](NodeId id) {
      return next && std::ranges::count(next->get_replicas(span.last), id) == 0;
    };
    part.is_shrinking = std::ranges::count(current, local_id) != 0 && !is_leaving(local_id) &&
                        std::ranges::any_of(current, is_leaving);
    for (const NodeId id : replicas) {
      const bool is_gaining = std::ranges::count(current, id) == 0;
      if (id == local_id) {
        part.is_gained = is_gaining;
      } else if (metadata.get_node(id).is_participant()) {
        part.other_replicas.push_back(id);
        if (is_gaining) part.gaining_replicas.push_back(id);
      } else {
        part.dead_replicas.push_back(id);
      }
    }
  }
  return spans;
}

std::pair<TableId, Token> get_start(const ReplicatedSpan& part) {
  return {part.table_id, part.span.first};
}

std::pair<TableId, Token> get_end(const ReplicatedSpan& part) {
  return {part.table_id, part.span.last};
}

}  // namespace

std::vector<ReplicatedSpan> list_replicated_spans(const cluster::ClusterMetadata& metadata) {
  std::vector<ReplicatedSpan> spans;
  for (const auto& [keyspace_name, keyspace] : metadata.get_schema().keyspaces) {
    for (const ReplicatedSpan& part : list_keyspace_spans(metadata, *keyspace)) {
      for (const auto& [table_name, table] : keyspace->tables) {
        spans.emplace_back(part).table_id = table->table_id;
      }
    }
  }
  std::ranges::sort(spans, {}, get_start);
  return spans;
}

SpansByTable list_foreign_spans(const cluster::ClusterMetadata& metadata) {
  SpansByTable spans;
  for (const auto& [keyspace_name, keyspace] : metadata.get_schema().keyspaces) {
    for (const auto& [table_name, table] : keyspace->tables) spans[table->table_id] = {TokenSpan{}};
  }
  for (const ReplicatedSpan& part : list_replicated_spans(metadata)) {
    std::vector<TokenSpan>& table_spans = spans[part.table_id];
    const TokenSpan remainder = table_spans.back();
    table_spans.pop_back();
    remainder.subtract_span(part.span, [&](TokenSpan span) { table_spans.push_back(span); });
  }
  return spans;
}

std::set<NodeId> list_replica_neighbors(const cluster::ClusterMetadata& metadata) {
  std::set<NodeId> neighbors;
  for (const auto& [name, keyspace] : metadata.get_schema().keyspaces) {
    for (const ReplicatedSpan& part : list_keyspace_spans(metadata, *keyspace)) {
      neighbors.insert(part.other_replicas.begin(), part.other_replicas.end());
    }
  }
  return neighbors;
}

double compute_shared_fraction(const cluster::ClusterMetadata& metadata, NodeId peer) {
  double token_count = 0;
  double shared_token_count = 0;
  for (const ReplicatedSpan& part : list_replicated_spans(metadata)) {
    const double size = static_cast<double>(part.span.last) - static_cast<double>(part.span.first);
    token_count += size;
    if (std::ranges::count(part.other_replicas, peer) != 0) shared_token_count += size;
  }
  return token_count == 0 ? 0 : shared_token_count / token_count;
}

std::span<const ReplicatedSpan> find_overlapping_spans(std::span<const ReplicatedSpan> spans,
                                                       const Loss& loss) {
  if (loss.table_id == Loss::kAllTables) return spans;
  return {std::ranges::lower_bound(spans, std::pair(loss.table_id, loss.span.first), {}, get_end),
          std::ranges::upper_bound(spans, std::pair(loss.table_id, loss.span.last), {}, get_start)};
}

std::vector<Loss> split_losses(std::span<const Loss> losses,
                               std::span<const ReplicatedSpan> spans) {
  std::map<std::tuple<TableId, Token, Token, uint32_t>, Loss> parts;
  for (const Loss& loss : losses) {
    for (const ReplicatedSpan& replicated : find_overlapping_spans(spans, loss)) {
      const TokenSpan span = loss.span.intersect_with(replicated.span);
      const Loss empty_part{loss.core, replicated.table_id, span, false, true};
      Loss& part =
          parts.try_emplace({replicated.table_id, span.first, span.last, loss.core}, empty_part)
              .first->second;
      part.is_damaged |= loss.is_damaged;
      part.is_redundant &= loss.is_redundant;
      part.predates_purge_round |= loss.predates_purge_round;
      part.first_unrepaired_sequence =
          std::max(part.first_unrepaired_sequence, loss.first_unrepaired_sequence);
    }
  }
  std::vector<Loss> result;
  result.reserve(parts.size());
  for (const auto& [key, part] : parts) result.push_back(part);
  return result;
}

}  // namespace widecore::convergence
