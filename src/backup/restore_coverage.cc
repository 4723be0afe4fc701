#include "backup/restore_coverage.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>
#include <set>

#include "model/quorum_rule.h"
#include "runtime/scheduler.h"
#include "runtime/unix_time.h"

namespace widecore::backup {
namespace {

using State = RestoreCoverage::State;
using storage::TokenSpan;

// One node's snapshot of a source table.
struct Contribution {
  const SnapshotOrigin* origin;
  const KeyspacePlacement* placement;
  const RestoredTable* table;
  bool is_restored;
};

// A restored snapshot that includes a part of the ring.
struct Holder {
  const SnapshotOrigin* origin;
  const ReplicatedRange* range;
};
using HoldersByFirstToken = std::map<Token, std::vector<Holder>>;

// The snapshots of a backup have one name. Those with the default name, which is their time, or
// with one that no second node used, together count as one backup.
void erase_other_backups(std::vector<Contribution>& contributions, const std::string& name) {
  std::map<std::string, std::set<NodeId>> nodes_by_name;
  for (const Contribution& each : contributions) {
    if (each.origin->name == std::to_string(each.origin->start_microseconds / 1'000'000)) continue;
    nodes_by_name[each.origin->name].insert(each.origin->node_id);
  }
  std::erase_if(contributions, [&](const Contribution& each) {
    return each.origin->name != name &&
           (nodes_by_name[name].size() > 1 || nodes_by_name[each.origin->name].size() > 1);
  });
}

// Two snapshots of one node belong to two backups, also under one name. The snapshot of a node that
// has fewer belongs to the backup that is nearer in time. `contributions` ascend by time.
void erase_earlier_backups(std::vector<Contribution>& contributions) {
  std::map<NodeId, std::set<int64_t>> times_by_node;
  for (const Contribution& each : contributions) {
    times_by_node[each.origin->node_id].insert(each.origin->start_microseconds);
  }
  const std::set<int64_t>& times = times_by_node.at(contributions.back().origin->node_id);
  if (times.size() < 2) return;
  const int64_t middle_time = std::midpoint(*std::next(times.rbegin()), *times.rbegin());
  std::erase_if(contributions, [&](const Contribution& each) {
    return each.origin->start_microseconds <= middle_time &&
           times_by_node.at(each.origin->node_id).size() < times.size();
  });
}

// Divides the ring at the ends of all ranges, which differ if it changed between the snapshots.
Task<HoldersByFirstToken> divide_ring(const std::map<NodeId, Contribution>& restored) {
  HoldersByFirstToken holders = {{kMinToken, {}}};
  for (const auto& [node_id, contribution] : restored) {
    for (const ReplicatedRange& range : contribution.placement->ranges) {
      holders.try_emplace(range.span.first);
      if (range.span.last != kMaxToken) holders.try_emplace(range.span.last + 1);
    }
    co_await yield_if_needed();
  }
  for (const auto& [node_id, contribution] : restored) {
    for (const ReplicatedRange& range : contribution.placement->ranges) {
      for (auto part = holders.find(range.span.first);
           part != holders.end() && part->first <= range.span.last; ++part) {
        part->second.push_back({contribution.origin, &range});
      }
    }
    co_await yield_if_needed();
  }
  co_return holders;
}

// Each holder saw one set of replicas, which then had all earlier writes; the best set counts.
State assess_range(const std::vector<Holder>& holders) {
  State state = State::incomplete;
  for (const Holder& reference_holder : holders) {
    const std::vector<NodeId>& replicas = reference_holder.range->replicas;
    const size_t intact_count = std::ranges::count_if(holders, [&](const Holder& holder) {
      return holder.origin->is_intact && std::ranges::count(replicas, holder.origin->node_id) != 0;
    });
    if (!intersects_every_quorum(intact_count, replicas.size())) continue;
    state = std::max(state, intact_count == replicas.size() ? State::complete : State::quorum);
  }
  return state;
}

void append_range(std::vector<TokenSpan>& ranges, TokenSpan span) {
  if (!ranges.empty() && ranges.back().last + 1 == span.first) {
    ranges.back().last = span.last;
  } else {
    ranges.push_back(span);
  }
}

// A column that `target` has gained since the restore, also after a DROP, needs another one.
bool has_gained_column(const TableSchema& target, const RestoredTable& restored) {
  const auto is_gained = [&](const std::string& name, std::optional<ColumnId> earlier_id = {}) {
    const ColumnSchema* column = target.find_column(name);
    return column != nullptr && column->id != earlier_id;
  };
  return std::ranges::any_of(restored.absent_columns, is_gained) ||
         std::ranges::any_of(restored.source_columns, [&](const auto& entry) {
           return is_gained(entry.second.name, entry.second.target_id);
         });
}

std::vector<std::string> list_partial_columns(const std::map<NodeId, Contribution>& restored,
                                              const TableSchema& target) {
  std::map<ColumnId, std::string> names_by_source_id;
  for (const auto& [node_id, contribution] : restored) {
    for (const auto& [id, column] : contribution.table->source_columns) {
      if (column.is_restored) names_by_source_id.try_emplace(id, column.name);
    }
  }
  std::set<std::string> names;
  for (const auto& [id, name] : names_by_source_id) {
    const auto was_dropped = [&](const auto& entry) {
      const RestoredTable& table = *entry.second.table;
      return id < table.next_source_column_id && !table.source_columns.contains(id);
    };
    if (target.find_column(name) && std::ranges::any_of(restored, was_dropped)) names.insert(name);
  }
  return {names.begin(), names.end()};
}

// A row that moved between two snapshots can be missing from both.
bool have_keys_moved_between(const std::map<NodeId, Contribution>& restored) {
  const auto get_stage = [](const auto& entry) {
    return entry.second.table->source_legacy_key_stage;
  };
  return std::ranges::any_of(restored, are_legacy_keys_read, get_stage) &&
         std::ranges::any_of(restored, have_legacy_keys_moved, get_stage);
}

// Each snapshot must have saved the batches that were retained for any other.
bool may_have_partial_batches(const std::map<NodeId, Contribution>& restored) {
  uint64_t max_oldest_hold = 0;
  uint64_t min_newest_hold = SnapshotOrigin::kMissingHold - 1;
  bool has_batches = false;
  for (const auto& [node_id, contribution] : restored) {
    const SnapshotOrigin& origin = *contribution.origin;
    if (origin.hold_change_count != 0) {
      max_oldest_hold = std::max(max_oldest_hold, origin.hold_change_count);
      min_newest_hold = std::min(min_newest_hold, origin.newest_hold_change_count);
    }
    has_batches |= origin.batch_keyspaces.contains(contribution.table->source_keyspace);
  }
  return has_batches && max_oldest_hold > min_newest_hold;
}

// Each snapshot's schema.cql has the aliases of its own start, so it may name a table that does not
// have the alias's data in the other snapshots.
void assess_alias_changes(const std::map<NodeId, Contribution>& restored,
                          RestoreCoverage& coverage) {
  std::map<uint64_t, SourceAliasState> states;  // By alias_change_count.
  bool has_batches = false;
  for (const auto& [node_id, contribution] : restored) {
    if (const auto& state = contribution.table->source_alias_state) {
      states.emplace(state->alias_change_count, *state);
    }
    has_batches |=
        contribution.origin->batch_keyspaces.contains(contribution.table->source_keyspace);
  }
  const SourceAliasState* previous = nullptr;
  bool may_lack_load = false;
  for (const auto& [change_count, state] : states) {
    if (previous != nullptr) {
      // The addition of a table to an alias changes that timestamp.
      const bool was_added =
          state.is_written_by_alias && state.max_missed_timestamp != previous->max_missed_timestamp;
      may_lack_load |= previous->is_loading || was_added;
      coverage.has_later_alias_switch |=
          may_lack_load && state.is_written_by_alias && !state.is_loading;
      coverage.has_earlier_alias_removal |= has_batches && previous->is_written_by_alias &&
                                            !previous->is_loading &&
                                            (!state.is_written_by_alias || was_added);
    }
    previous = &state;
  }
}

// Whether `snapshot` may lack a tombstone of `span` that is dated `time` or later. Before
// manifest version 5, a snapshot by command omitted what was purged until its `assumed_end_time`.
bool may_have_purged(const Contribution& snapshot, TokenSpan span, int64_t time,
                     WallSeconds assumed_end_time) {
  const auto grace = snapshot.origin->gc_grace_seconds.find(snapshot.table->source_id);
  if (grace == snapshot.origin->gc_grace_seconds.end()) return false;
  if (const auto first_write = snapshot.origin->first_write_times.find(snapshot.table->source_id);
      first_write != snapshot.origin->first_write_times.end()) {
    time = std::max<int64_t>(time, first_write->second);
  }
  const std::vector<ReplicatedRange>& ranges = snapshot.placement->ranges;
  for (auto range = std::ranges::lower_bound(ranges, span.first, {},
                                             [](const auto& each) { return each.span.last; });
       range != ranges.end() && range->span.first <= span.last; ++range) {
    const bool has_frozen_horizon = range->delivered_time || snapshot.origin->is_automatic();
    const WallSeconds horizon =
        std::max(range->final_horizon, has_frozen_horizon ? 0 : assumed_end_time);
    if (horizon > time + grace->second) return true;
  }
  return false;
}

// Whether one statement can write both a tombstone and a value to a row: a null beside another
// column, or the overwrite of a multi-cell value.
bool can_mix_tombstones_and_values(const RestoredTable& restored, const TableSchema& target) {
  size_t column_count = 0;
  for (const auto& [id, source] : restored.source_columns) {
    const ColumnSchema* column = target.find_column(source.name);
    if (!source.is_restored || column == nullptr) continue;
    if (column->type.is_multi_cell() || ++column_count > 1) return true;
  }
  return false;
}

// A caught-up snapshot of the backup lacks only deletions from after `backup_microseconds`, which a
// restore need not have, unless it has the values of the same statement.
Task<std::vector<std::string>> list_outdated_snapshots(
    const std::vector<Contribution>& contributions, const std::map<NodeId, Contribution>& backup,
    int64_t backup_microseconds, const TableSchema& target, WallSeconds assumed_end_time = 0) {
  std::set<std::string> descriptions;
  for (const Contribution& snapshot : contributions) {
    const SnapshotOrigin& origin = *snapshot.origin;
    const bool needs_later_deletions = origin.start_microseconds < backup_microseconds ||
                                       can_mix_tombstones_and_values(*snapshot.table, target);
    for (const ReplicatedRange* range :
         origin.list_saved_ranges(snapshot.table->source_keyspace, snapshot.table->source_id)) {
      co_await yield_if_needed();
      if (range->is_caught_up && !needs_later_deletions) continue;
      const int64_t time = range->delivered_time.value_or(origin.start_microseconds / 1'000'000);
      const auto lacks_tombstones = [&](const auto& entry) {
        const SnapshotOrigin& other = *entry.second.origin;
        // No write follows a drop, however late a node learns of it.
        if (origin.is_automatic() && other.is_automatic()) return false;
        return (other.node_id != origin.node_id ||
                other.start_microseconds != origin.start_microseconds) &&
               may_have_purged(entry.second, range->span, time, assumed_end_time);
      };
      if (std::ranges::none_of(backup, lacks_tombstones)) continue;
      descriptions.insert(fmt::format("'{}' of {}", origin.name,
                                      format_ip_address(origin.node_addresses.at(origin.node_id))));
      break;
    }
  }
  co_return std::vector(descriptions.begin(), descriptions.end());
}

Task<RestoreCoverage> assess_latest_backup(std::vector<Contribution> contributions,
                                           const TableSchema& target, bool is_read_by_alias) {
  std::ranges::sort(contributions, {},
                    [](const auto& each) { return each.origin->start_microseconds; });
  const Contribution latest = contributions.back();
  const std::vector<Contribution> all_contributions = contributions;
  erase_other_backups(contributions, latest.origin->name);
  erase_earlier_backups(contributions);
  std::map<NodeId, Contribution> restored;
  for (const Contribution& each : contributions) {
    const auto earlier = restored.find(each.origin->node_id);
    if (each.is_restored) {
      // A corrupt copy of a snapshot takes nothing from the restore of an intact one.
      if (earlier != restored.end() && earlier->second.origin->is_intact &&
          earlier->second.origin->start_microseconds == each.origin->start_microseconds) {
        continue;
      }
      restored.insert_or_assign(each.origin->node_id, each);
    } else if (earlier != restored.end() &&
               earlier->second.origin->start_microseconds < each.origin->start_microseconds) {
      restored.erase(earlier);  // The restore of a later snapshot of the node is unfinished.
    }
  }

  RestoreCoverage coverage{.state = State::complete,
                           .backup_name = latest.origin->name,
                           .backup_microseconds = latest.origin->start_microseconds};
  for (const auto& [id, address] : latest.origin->node_addresses) {
    if (const auto entry = restored.find(id); entry != restored.end()) {
      const SnapshotOrigin& origin = *entry->second.origin;
      coverage.backup_microseconds =
          std::min(coverage.backup_microseconds, origin.start_microseconds);
      if (!origin.is_intact) coverage.damaged_nodes.push_back(format_ip_address(address));
    } else if (std::ranges::binary_search(latest.placement->replica_nodes, id)) {
      coverage.missing_nodes.push_back(format_ip_address(address));
    }
  }
  std::ranges::sort(coverage.missing_nodes);
  std::ranges::sort(coverage.damaged_nodes);
  coverage.partial_columns = list_partial_columns(restored, target);
  coverage.outdated_snapshots = co_await list_outdated_snapshots(
      all_contributions, restored, coverage.backup_microseconds, target);
  coverage.has_moved_keys = have_keys_moved_between(restored);
  coverage.has_partial_batches = may_have_partial_batches(restored);
  if (is_read_by_alias) assess_alias_changes(restored, coverage);
  if (coverage.has_moved_keys || coverage.has_partial_batches || coverage.has_later_alias_switch ||
      coverage.has_earlier_alias_removal || !coverage.partial_columns.empty() ||
      !coverage.outdated_snapshots.empty()) {
    coverage.state = State::incomplete;
  }
  const HoldersByFirstToken parts = co_await divide_ring(restored);
  for (auto part = parts.begin(); part != parts.end(); ++part) {
    const auto next = std::next(part);
    const State state = assess_range(part->second);
    coverage.state = std::min(coverage.state, state);
    if (state == State::incomplete) {
      append_range(part->second.empty() ? coverage.missing_ranges : coverage.partial_ranges,
                   {part->first, next == parts.end() ? kMaxToken : next->first - 1});
    }
    co_await yield_if_needed();
  }
  if (coverage.state > State::incomplete) {
    const std::vector<std::string> possibly_outdated_snapshots = co_await list_outdated_snapshots(
        all_contributions, restored, coverage.backup_microseconds, target, get_wall_seconds());
    if (!possibly_outdated_snapshots.empty()) coverage.state = State::unknown;
  }
  co_return coverage;
}

}  // namespace

Task<std::vector<RestoreCoverage>> compute_coverage(std::span<const RestoreReceipt> receipts,
                                                    const TableSchema& target,
                                                    bool is_read_by_alias) {
  std::map<std::pair<Uuid, TableId>, std::vector<Contribution>> contributions_by_source;
  bool has_unknown_source = false;
  for (const RestoreReceipt& receipt : receipts) {
    if (receipt.is_cluster_backup) continue;
    for (const RestoredTable& table : receipt.tables) {
      if (table.target_id != target.table_id) continue;
      const std::optional<SnapshotOrigin>& origin = receipt.origin;
      if (!origin || !origin->placements.contains(table.source_keyspace)) {
        has_unknown_source = true;
        continue;
      }
      contributions_by_source[{origin->cluster_id, table.source_id}].push_back(
          {&*origin, &origin->placements.at(table.source_keyspace), &table,
           table.is_finished && !has_gained_column(target, table)});
    }
    co_await yield_if_needed();
  }
  std::vector<RestoreCoverage> coverages(has_unknown_source ? 1 : 0);
  for (auto& [source, contributions] : contributions_by_source) {
    coverages.push_back(
        co_await assess_latest_backup(std::move(contributions), target, is_read_by_alias));
  }
  co_return coverages;
}

}  // namespace widecore::backup
