#include "cluster/schema/statement_order.h"

#include <algorithm>

#include "model/features.h"
#include "runtime/unix_time.h"

namespace widecore::cluster {
namespace {

// Timestamps that differ by more are from different clocks, so a wrong clock blocks no other client
// indefinitely.
constexpr uint64_t kMaxDelayMicroseconds = to_microseconds(kMaxStatementDelay);
// A timestamp that differs from its arrival time by no more may be from a correct clock.
constexpr int64_t kClockToleranceMicroseconds = to_microseconds(1s);
// A TRUNCATE or a new table repeats no DROP of its container, and may just be concurrent with one.
constexpr uint64_t kMinIndirectDelayMicroseconds = to_microseconds(2s);

// Whether `later - earlier` is between `min_delay` and kMaxDelayMicroseconds.
bool is_plausible_delay(int64_t earlier, int64_t later, uint64_t min_delay = 0) {
  const uint64_t delay = static_cast<uint64_t>(later) - static_cast<uint64_t>(earlier);
  return later >= earlier && delay >= min_delay && delay <= kMaxDelayMicroseconds;
}

// Keeps the greatest timestamp of each period, for the periods that were last added to.
void add_timestamp(std::vector<int64_t>& timestamps, int64_t timestamp) {
  constexpr int64_t kPeriodMicroseconds = to_microseconds(10min);
  constexpr size_t kMaxPeriodCount = 16;
  const auto same_period = std::ranges::find_if(timestamps, [&](int64_t other) {
    return other / kPeriodMicroseconds == timestamp / kPeriodMicroseconds;
  });
  if (same_period != timestamps.end()) {
    timestamp = std::max(timestamp, *same_period);
    timestamps.erase(same_period);
  }
  timestamps.push_back(timestamp);
  if (timestamps.size() > kMaxPeriodCount) timestamps.erase(timestamps.begin());
}

bool replaces_contents(const SchemaChange& change) {
  return std::holds_alternative<TruncateTable>(change) ||
         std::holds_alternative<AlterAlias>(change);
}

// An alias has no columns of its own. Its TableEntry::added_columns lists those of its tables that
// were added with Feature::outdated_alias_columns, and so were verified to be empty.
void record_added_tables(const Schema& old_schema, const AlterAlias& change, MetadataEpoch epoch,
                         NameMap<Creation>& added_tables) {
  if (!is_feature_enabled(old_schema, Feature::outdated_alias_columns)) return;
  std::erase_if(added_tables, [&](const auto& entry) {
    return std::ranges::count(change.tables, entry.first, &QualifiedName::name) == 0;
  });
  const auto alias = old_schema.find_table_or_alias(change.target.keyspace, change.target.name);
  if (alias == nullptr) return;
  for (const QualifiedName& table : change.tables) {
    if (std::ranges::count(alias->target_tables, table.name) == 0)
      added_tables[table.name] = {epoch};
  }
}

}  // namespace

int64_t get_arrival_microseconds(const StatementOrigin& origin) {
  return get_wall_microseconds() - to_microseconds(get_monotonic_time() - origin.arrival_time);
}

void CreationIndex::record_change(const Schema& old_schema, const SchemaChange& change,
                                  Creation creation) {
  const std::optional<QualifiedName> target = find_change_target(change);
  if (!target) return;
  creation.earlier_timestamps = collect_timestamps(*target);
  record_statement(change, creation.client_timestamp);
  if (std::holds_alternative<DropKeyspace>(change)) {
    keyspaces_.erase(target->keyspace);
    return;
  }
  KeyspaceEntry& keyspace = keyspaces_[target->keyspace];
  if (std::holds_alternative<CreateKeyspace>(change)) {
    keyspace = {creation};
  } else if (std::holds_alternative<CreateTable>(change) ||
             std::holds_alternative<CreateAlias>(change)) {
    keyspace.tables[target->name] = {creation, creation};
  } else if (std::holds_alternative<DropTable>(change) ||
             std::holds_alternative<DropAlias>(change)) {
    keyspace.tables.erase(target->name);
  } else if (replaces_contents(change)) {
    TableEntry& entry = keyspace.tables[target->name];
    if (const auto* alias_change = std::get_if<AlterAlias>(&change))
      record_added_tables(old_schema, *alias_change, creation.epoch, entry.added_columns);
    Creation& contents = entry.contents;
    // Release 0.3.0 has recorded the previous truncation only here.
    if (contents.client_timestamp)
      add_timestamp(creation.earlier_timestamps, *contents.client_timestamp);
    contents = std::move(creation);
  } else if (const auto* alteration = std::get_if<AlterTable>(&change)) {
    NameMap<Creation>& columns = keyspace.tables[target->name].added_columns;
    for (const std::string& name : alteration->dropped_columns) columns.erase(name);
    const auto old_table = old_schema.find_table(target->keyspace, target->name);
    for (const ColumnDefinition& column : alteration->added_columns) {
      if (old_table->find_column(column.name) == nullptr) columns[column.name] = creation;
    }
  }
}

void CreationIndex::record_statement(const SchemaChange& change,
                                     std::optional<int64_t> client_timestamp) {
  if (!client_timestamp) return;
  Target target{find_change_target(change).value()};
  const auto previous = std::ranges::find_if(recent_targets_, [&](const Target& other) {
    return other.name.keyspace == target.name.keyspace && other.name.name == target.name.name;
  });
  if (previous != recent_targets_.end()) {
    target = std::move(*previous);
    recent_targets_.erase(previous);
  }
  add_timestamp(target.timestamps, *client_timestamp);
  recent_targets_.push_back(std::move(target));
  if (recent_targets_.size() <= kMaxTargetCount) return;
  for (const int64_t timestamp : recent_targets_.front().timestamps) {
    add_timestamp(evicted_timestamps_, timestamp);
  }
  recent_targets_.erase(recent_targets_.begin());
}

std::vector<int64_t> CreationIndex::collect_timestamps(const QualifiedName& target) const {
  std::vector<int64_t> timestamps = evicted_timestamps_;
  for (const auto& [name, target_timestamps] : recent_targets_) {
    if (name.keyspace != target.keyspace) continue;
    if (!name.name.empty() && !target.name.empty() && name.name != target.name) continue;
    for (const int64_t timestamp : target_timestamps) add_timestamp(timestamps, timestamp);
  }
  return timestamps;
}

// A timestamp that is far from the time, and that the CREATE had too, is a constant.
bool CreationIndex::has_ordering_timestamp(const SchemaChange& change,
                                           const StatementOrigin& origin) const {
  if (!origin.client_timestamp) return false;
  if (!find_change_target(change)) return true;
  const int64_t timestamp = *origin.client_timestamp;
  const int64_t arrival = get_arrival_microseconds(origin);
  return is_plausible_delay(std::min(timestamp, arrival), std::max(timestamp, arrival)) ||
         !is_created_at(change, timestamp);
}

bool CreationIndex::is_superseded(const SchemaChange& change, const StatementOrigin& origin,
                                  std::span<const Creation> recent_changes) const {
  if (!discards_data(change)) return false;
  const int64_t client_timestamp = origin.client_timestamp.value();
  const int64_t now = get_wall_microseconds();
  const int64_t arrival = get_arrival_microseconds(origin);
  const bool is_current = client_timestamp >= arrival - kClockToleranceMicroseconds &&
                          client_timestamp <= arrival + kClockToleranceMicroseconds;
  const auto is_later = [&](const Creation& creation, uint64_t min_delay = 0) {
    const auto is_later_timestamp = [&](std::optional<int64_t> recorded) {
      if (!recorded || !is_plausible_delay(client_timestamp, *recorded, min_delay)) return false;
      // A current timestamp may be a delayed one of the fast clock that gave a future one, but only
      // on a connection that is as old as their difference.
      return !is_current || *recorded <= now ||
             *recorded - client_timestamp - kClockToleranceMicroseconds <=
                 to_microseconds(origin.max_delay);
    };
    return is_later_timestamp(creation.client_timestamp) ||
           std::ranges::any_of(creation.earlier_timestamps, is_later_timestamp) ||
           std::ranges::any_of(recent_changes, [&](const Creation& other) {
             return other.epoch <= creation.epoch && is_later_timestamp(other.client_timestamp);
           });
  };
  const auto has_later_contents = [&](const TableEntry& table) {
    return is_later(table.contents, kMinIndirectDelayMicroseconds);
  };
  const QualifiedName target = find_change_target(change).value();
  const auto keyspace = keyspaces_.find(target.keyspace);
  if (keyspace == keyspaces_.end()) return false;
  if (is_later(keyspace->second.keyspace)) return true;
  if (std::holds_alternative<DropKeyspace>(change)) {
    return std::ranges::any_of(std::views::values(keyspace->second.tables), has_later_contents);
  }
  const TableEntry* table = find_table(target);
  if (table == nullptr) return false;
  if (replaces_contents(change)) return is_later(table->contents);
  if (is_later(table->table) || has_later_contents(*table)) return true;
  const auto* alteration = std::get_if<AlterTable>(&change);
  return alteration != nullptr &&
         std::ranges::any_of(alteration->dropped_columns, [&](const std::string& name) {
           const auto column = table->added_columns.find(name);
           return column != table->added_columns.end() && is_later(column->second);
         });
}

bool CreationIndex::is_created_at(const SchemaChange& change, int64_t client_timestamp) const {
  const QualifiedName target = find_change_target(change).value();
  const auto keyspace = keyspaces_.find(target.keyspace);
  if (keyspace == keyspaces_.end()) return false;
  if (keyspace->second.keyspace.client_timestamp == client_timestamp) return true;
  const TableEntry* table = find_table(target);
  if (table == nullptr) return false;
  return table->table.client_timestamp == client_timestamp ||
         std::ranges::any_of(std::views::values(table->added_columns), [&](const Creation& column) {
           return column.client_timestamp == client_timestamp;
         });
}

MetadataEpoch CreationIndex::get_contents_epoch(const QualifiedName& table) const {
  const TableEntry* entry = find_table(table);
  return entry == nullptr ? MetadataEpoch() : entry->contents.epoch;
}

const ColumnSchema* CreationIndex::find_possibly_outdated_column(const TableSchema& alias,
                                                                 const std::string& other_table,
                                                                 MetadataEpoch epoch_limit) const {
  const TableEntry* read_entry = find_table({alias.keyspace, alias.target_tables[0]});
  if (read_entry == nullptr) return nullptr;
  const TableEntry* alias_entry = find_table({alias.keyspace, alias.name});
  // See record_added_tables(). The switch to an added read table has checked all other tables.
  if (alias_entry != nullptr && (alias_entry->added_columns.contains(other_table) ||
                                 alias_entry->added_columns.contains(alias.target_tables[0]))) {
    return nullptr;
  }
  const TableEntry* other_entry = find_table({alias.keyspace, other_table});
  for (const auto& [name, addition] : read_entry->added_columns) {
    const ColumnSchema* column = alias.find_column(name);
    if (column == nullptr || addition.epoch >= epoch_limit) continue;
    const bool follows_drop =
        std::cmp_less(std::ranges::count_if(
                          alias.columns, [&](const auto& other) { return other.id < column->id; }),
                      column->id);
    // After each of these entries, the other table has had no value that the read table lacks.
    MetadataEpoch reset_epoch = read_entry->contents.epoch;
    if (alias_entry != nullptr) reset_epoch = std::max(reset_epoch, alias_entry->table.epoch);
    if (other_entry != nullptr) {
      reset_epoch = std::max(reset_epoch, other_entry->contents.epoch);
      if (const auto other = other_entry->added_columns.find(name);
          other != other_entry->added_columns.end()) {
        reset_epoch = std::max(reset_epoch, other->second.epoch);
      }
    }
    if (follows_drop && reset_epoch < addition.epoch) return column;
  }
  return nullptr;
}

const CreationIndex::TableEntry* CreationIndex::find_table(const QualifiedName& name) const {
  const auto keyspace = keyspaces_.find(name.keyspace);
  if (keyspace == keyspaces_.end()) return nullptr;
  const auto table = keyspace->second.tables.find(name.name);
  return table == keyspace->second.tables.end() ? nullptr : &table->second;
}

}  // namespace widecore::cluster
