#include "cluster/statement_order.h"

#include <algorithm>

#include "runtime/unix_time.h"

namespace widecore::cluster {
namespace {

// TCP ends a connection long before it has delayed a statement this long. So timestamps that differ
// by more are from different clocks, and a wrong clock blocks no other client indefinitely.
constexpr uint64_t kMaxDelayMicroseconds = to_microseconds(1h);
// A timestamp that differs from its arrival time by no more may be from a correct clock.
constexpr int64_t kClockToleranceMicroseconds = to_microseconds(1s);
// A TRUNCATE or a new table repeats no DROP of its container, and may just be concurrent with one.
constexpr uint64_t kMinIndirectDelayMicroseconds = to_microseconds(2s);

// Whether `later - earlier` is between `min_delay` and kMaxDelayMicroseconds.
bool is_plausible_delay(int64_t earlier, int64_t later, uint64_t min_delay = 0) {
  const uint64_t delay = static_cast<uint64_t>(later) - static_cast<uint64_t>(earlier);
  return later >= earlier && delay >= min_delay && delay <= kMaxDelayMicroseconds;
}

// A statement without a timestamp, or from a slow clock, must not hide an earlier repetition.
std::optional<int64_t> merge_timestamps(std::optional<int64_t> previous,
                                        std::optional<int64_t> next) {
  return previous && (!next || is_plausible_delay(*next, *previous)) ? previous : next;
}

void record_truncation(Creation& contents, Creation truncation) {
  contents = {
      truncation.epoch, merge_timestamps(contents.client_timestamp, truncation.client_timestamp),
      contents.is_estimate || truncation.is_estimate,
      merge_timestamps(contents.get_recorded_timestamp(), truncation.get_recorded_timestamp())};
}

// For an object that an unknown entry may have created or emptied. The epoch stays a lower bound,
// because a greater one could make a TRUNCATE count as redundant.
void estimate_creation(Creation& creation) {
  record_truncation(creation, {creation.epoch, get_wall_microseconds()});
}

bool is_unknown(const Creation& creation) {
  return creation.epoch == 0 && !creation.client_timestamp;
}

void estimate_if_unknown(Creation& creation) {
  if (is_unknown(creation)) estimate_creation(creation);
}

}  // namespace

void CreationIndex::record_change(const Schema& old_schema, const SchemaChange& change,
                                  Creation creation) {
  const std::optional<QualifiedName> target = find_change_target(change);
  if (!target) return;
  if (std::holds_alternative<DropKeyspace>(change)) {
    keyspaces_.erase(target->keyspace);
    return;
  }
  KeyspaceEntry& keyspace = keyspaces_[target->keyspace];
  if (std::holds_alternative<CreateKeyspace>(change)) {
    keyspace = {creation};
  } else if (std::holds_alternative<CreateTable>(change)) {
    keyspace.tables[target->name] = {creation, creation};
  } else if (std::holds_alternative<DropTable>(change)) {
    keyspace.tables.erase(target->name);
  } else if (std::holds_alternative<TruncateTable>(change)) {
    record_truncation(keyspace.tables[target->name].contents, creation);
  } else if (const auto* alteration = std::get_if<AlterTable>(&change)) {
    NameMap<Creation>& columns = keyspace.tables[target->name].added_columns;
    for (const std::string& name : alteration->dropped_columns) columns.erase(name);
    const auto old_table = old_schema.find_table(target->keyspace, target->name);
    for (const ColumnDefinition& column : alteration->added_columns) {
      if (old_table->find_column(column.name) == nullptr) columns[column.name] = creation;
    }
  }
}

void CreationIndex::add_missing_entries(const CreationIndex& older, const Schema& old_schema,
                                        const Schema& schema) {
  for (const auto& [keyspace_name, older_keyspace] : older.keyspaces_) {
    if (schema.find_keyspace(keyspace_name) == nullptr) continue;
    KeyspaceEntry& keyspace = keyspaces_[keyspace_name];
    bool has_retained_table = false;
    for (const auto& [name, older_entry] : older_keyspace.tables) {
      const auto old_table = old_schema.find_table(keyspace_name, name);
      const auto table = schema.find_table(keyspace_name, name);
      if (old_table == nullptr || table == nullptr) continue;
      has_retained_table |= table->uuid == old_table->uuid;
      const auto [position, is_missing] = keyspace.tables.try_emplace(name, older_entry);
      TableEntry& entry = position->second;
      if (table->table_id == old_table->table_id &&
          table->next_column_id == old_table->next_column_id) {
        // An estimate must not replace a known creation.
        if (entry.table.epoch < older_entry.table.epoch) entry.table = older_entry.table;
        if (entry.contents.epoch < older_entry.contents.epoch)
          entry.contents = older_entry.contents;
        entry.added_columns.insert(older_entry.added_columns.begin(),
                                   older_entry.added_columns.end());
      } else if (is_missing) {
        estimate_creation(entry.table);
        estimate_creation(entry.contents);
      }
    }
    Creation& creation = keyspace.keyspace;
    if (creation.epoch == 0 && has_retained_table) {
      creation = older_keyspace.keyspace;
    } else if (is_unknown(creation)) {
      creation = older_keyspace.keyspace;
      estimate_creation(creation);
    }
  }
  estimate_missing_entries(schema);
}

void CreationIndex::estimate_missing_entries(const Schema& schema) {
  for (const auto& [keyspace_name, keyspace] : schema.keyspaces) {
    KeyspaceEntry& entry = keyspaces_[keyspace_name];
    estimate_if_unknown(entry.keyspace);
    for (const auto& [name, table] : keyspace->tables) {
      estimate_if_unknown(entry.tables[name].table);
      estimate_if_unknown(entry.tables[name].contents);
    }
  }
}

bool CreationIndex::is_superseded(const SchemaChange& change, int64_t client_timestamp,
                                  MonotonicTime arrival_time,
                                  std::span<const Creation> recent_changes) const {
  if (!discards_data(change)) return false;
  const int64_t now = get_wall_microseconds();
  const int64_t arrival = now - to_microseconds(get_monotonic_time() - arrival_time);
  const bool is_current = client_timestamp >= arrival - kClockToleranceMicroseconds &&
                          client_timestamp <= arrival + kClockToleranceMicroseconds;
  // A timestamp that is far from the time, and that the CREATE had too, is a constant. It gives no
  // order, like an absent one.
  if (!is_plausible_delay(std::min(client_timestamp, arrival),
                          std::max(client_timestamp, arrival)) &&
      is_created_at(change, client_timestamp)) {
    return false;
  }
  const auto has_later_timestamp = [&](const Creation& creation, uint64_t min_delay) {
    // A lagging node may apply an older entry after the arrival of a current statement.
    if (creation.is_estimate && !is_current &&
        is_plausible_delay(client_timestamp, creation.client_timestamp.value(), min_delay)) {
      return true;
    }
    const std::optional<int64_t> recorded = creation.get_recorded_timestamp();
    if (!recorded) return false;
    // A fast clock must not block the clients whose clocks are correct.
    if (is_current && *recorded > now) return false;
    return is_plausible_delay(client_timestamp, *recorded, min_delay);
  };
  const auto is_later = [&](const Creation& creation, uint64_t min_delay = 0) {
    return has_later_timestamp(creation, min_delay) ||
           std::ranges::any_of(recent_changes, [&](const Creation& other) {
             return other.epoch <= creation.epoch && has_later_timestamp(other, min_delay);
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
  if (std::holds_alternative<TruncateTable>(change)) return is_later(table->contents);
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

uint64_t CreationIndex::get_contents_epoch(const QualifiedName& table) const {
  const TableEntry* entry = find_table(table);
  return entry == nullptr ? 0 : entry->contents.epoch;
}

const CreationIndex::TableEntry* CreationIndex::find_table(const QualifiedName& name) const {
  const auto keyspace = keyspaces_.find(name.keyspace);
  if (keyspace == keyspaces_.end()) return nullptr;
  const auto table = keyspace->second.tables.find(name.name);
  return table == keyspace->second.tables.end() ? nullptr : &table->second;
}

}  // namespace widecore::cluster
