#include "cluster/schema/discard_history.h"

#include <algorithm>
#include <ranges>

#include "base/checksum.h"

namespace widecore::cluster {
namespace {

uint64_t hash_values(const auto&... values) { return compute_hash(serialize(std::tie(values...))); }

QualifiedName get_target(const SchemaChange& change) {
  const auto* alteration = std::get_if<AlterKeyspace>(&change);
  return alteration != nullptr ? QualifiedName{alteration->keyspace, ""}
                               : find_change_target(change).value();
}

bool sets_default_ttl(const SchemaChange& change) {
  const auto* table = std::get_if<AlterTable>(&change);
  return table != nullptr && table->options.contains("default_time_to_live");
}

// Returns a hash of each thing that `change` discards or sets.
std::vector<uint64_t> list_target_hashes(const SchemaChange& change) {
  const QualifiedName target = get_target(change);
  std::vector<uint64_t> hashes;
  if (const auto* alteration = std::get_if<AlterTable>(&change)) {
    for (const std::string& column : alteration->dropped_columns) {
      hashes.push_back(hash_values(target, column));
    }
    if (sets_default_ttl(change)) hashes.push_back(hash_values(target, std::string(), target));
  } else if (const auto* alias = std::get_if<AlterAlias>(&change)) {
    // The steps of one refresh differ in their tables, so none repeats another.
    uint64_t hash = hash_values(target);
    for (const QualifiedName& table : alias->tables) hash = hash_values(hash, table.name);
    hashes.push_back(hash);
  } else if (std::holds_alternative<TruncateTable>(change) ||
             std::holds_alternative<AlterKeyspace>(change)) {
    hashes.push_back(hash_values(target, std::string()));
  } else {
    hashes.push_back(hash_values(target));
  }
  return hashes;
}

// Returns a hash of each attribute that `change` sets to `value`. A password counts for both
// values.
std::vector<uint64_t> list_attribute_hashes(const RoleChange& change, bool value) {
  using enum RoleChange::Kind;
  std::vector<uint64_t> hashes;
  const auto add_hash = [&](const std::string& attribute) {
    hashes.push_back(
        hash_values(attribute, change.role, change.grant.keyspace, change.grant.table));
  };
  if (change.kind == (value ? grant : revoke)) add_hash("role permissions");
  if (change.kind != alter) return hashes;
  if (change.password_hash) add_hash("role password");
  if (change.can_login == value) add_hash("role login");
  if (change.is_superuser == value) add_hash("role superuser");
  return hashes;
}

uint64_t hash_role(const RoleChange& change) {
  return hash_values(std::string("whole role"), change.role);
}

}  // namespace

bool is_revocation(const RoleChange& change) {
  return change.kind == RoleChange::Kind::drop || !list_attribute_hashes(change, false).empty();
}

bool needs_statement_order(const SchemaChange& change) {
  const auto* keyspace = std::get_if<AlterKeyspace>(&change);
  return discards_data(change) || sets_default_ttl(change) ||
         (keyspace != nullptr && keyspace->replication);
}

void DiscardHistory::add_entry(const Entry& added) {
  std::erase_if(entries_, [&](const Entry& entry) {
    return entry.target_hash == added.target_hash && entry.connection_id == added.connection_id;
  });
  entries_.push_back(added);
  if (entries_.size() <= kMaxEntryCount) return;
  evicted_epoch_ = entries_.front().epoch;
  evicted_timestamp_ = std::max(evicted_timestamp_, entries_.front().client_timestamp);
  entries_.pop_front();
}

void DiscardHistory::record_statement(const SchemaChange& change, uint64_t connection_id,
                                      MetadataEpoch epoch,
                                      std::optional<int64_t> client_timestamp) {
  for (const uint64_t hash : list_target_hashes(change))
    add_entry({hash, connection_id, epoch, client_timestamp});
}

void DiscardHistory::record_revocation(const RoleChange& change, uint64_t connection_id,
                                       MetadataEpoch epoch,
                                       std::optional<int64_t> client_timestamp) {
  std::vector<uint64_t> hashes = list_attribute_hashes(change, false);
  if (change.kind == RoleChange::Kind::drop) hashes.push_back(hash_role(change));
  for (const uint64_t hash : hashes) add_entry({hash, connection_id, epoch, client_timestamp});
}

bool DiscardHistory::has_later_revocation(const RoleChange& change, const StatementOrigin& origin,
                                          MetadataEpoch epoch) const {
  const std::optional<int64_t> client_timestamp = origin.client_timestamp;
  std::vector<uint64_t> hashes = list_attribute_hashes(change, true);
  // A statement that only takes rights away is never refused.
  if (hashes.empty() && change.kind != RoleChange::Kind::create) return false;
  hashes.push_back(hash_role(change));
  const auto is_later = [&](MetadataEpoch other_epoch, std::optional<int64_t> other_timestamp) {
    return other_epoch > epoch && (!client_timestamp || other_timestamp > client_timestamp);
  };
  return is_later(evicted_epoch_, evicted_timestamp_) ||
         std::ranges::any_of(entries_, [&](const Entry& entry) {
           return is_later(entry.epoch, entry.client_timestamp) &&
                  (entry.connection_id != origin.connection_id || client_timestamp ||
                   entry.client_timestamp > origin.assigned_timestamp) &&
                  std::ranges::count(hashes, entry.target_hash) != 0;
         });
}

void DiscardHistory::record_grant(const RoleChange& change, int64_t timestamp) {
  RoleChange grant = change;
  grant.password_hash.reset();  // A new password is a revocation.
  std::vector<uint64_t> hashes = list_attribute_hashes(grant, true);
  if (change.kind == RoleChange::Kind::create) hashes.push_back(hash_role(change));
  for (const uint64_t hash : hashes) {
    std::erase_if(grants_, [&](const auto& entry) { return entry.first == hash; });
    grants_.emplace_back(hash, timestamp);
    if (grants_.size() > kMaxEntryCount) grants_.pop_front();
  }
}

// A grant from the future does not count, and neither does one that is further ahead than the
// connection is old. So no wrong clock can block a revocation on a new connection.
bool DiscardHistory::has_later_grant(const RoleChange& change,
                                     const StatementOrigin& origin) const {
  if (!origin.client_timestamp || !is_revocation(change)) return false;
  std::vector<uint64_t> hashes = list_attribute_hashes(change, false);
  hashes.push_back(hash_role(change));
  const int64_t arrival = get_arrival_microseconds(origin);
  const int64_t max_delay = to_microseconds(std::min(origin.max_delay, kMaxStatementDelay));
  if (*origin.client_timestamp < arrival - to_microseconds(2 * kMaxStatementDelay)) return false;
  return std::ranges::any_of(grants_, [&](const auto& entry) {
    const auto [hash, timestamp] = entry;
    return timestamp > *origin.client_timestamp && timestamp <= arrival &&
           timestamp - *origin.client_timestamp <= max_delay &&
           std::ranges::count(hashes, hash) != 0;
  });
}

bool DiscardHistory::has_repetition(const SchemaChange& change, uint64_t connection_id,
                                    MetadataEpoch epoch,
                                    std::optional<int64_t> client_timestamp) const {
  const QualifiedName target = get_target(change);
  std::vector<uint64_t> hashes = list_target_hashes(change);
  hashes.push_back(hash_values(target));
  hashes.push_back(hash_values(QualifiedName{target.keyspace, ""}));
  std::ranges::sort(hashes);
  const auto may_be_later = [&](const Entry& entry) {
    if (!client_timestamp) return true;
    if (!entry.client_timestamp) return entry.connection_id != 0;
    return !discards_data(change) && entry.client_timestamp > client_timestamp;
  };
  return (!client_timestamp && evicted_epoch_ > epoch) ||
         std::ranges::any_of(entries_, [&](const Entry& entry) {
           return entry.epoch > epoch && entry.connection_id != connection_id &&
                  may_be_later(entry) && std::ranges::binary_search(hashes, entry.target_hash);
         });
}

void DiscardTimeline::record_epoch(MetadataEpoch epoch, MonotonicTime now) {
  if (!samples_.empty() && samples_.back().second == epoch) return;
  // A quorum recovery can replace entries.
  while (!samples_.empty() && samples_.back().second > epoch) samples_.pop_back();
  samples_.emplace_back(now, epoch);
  // Without a sample, an earlier epoch is found, which only refuses more statements.
  if (samples_.size() > DiscardHistory::kMaxEntryCount) samples_.pop_front();
}

MetadataEpoch DiscardTimeline::find_epoch_before_send(MonotonicTime arrival_time,
                                                      Duration connection_age) const {
  const MonotonicTime min_send_time = arrival_time - std::min(connection_age, kMaxStatementDelay);
  for (const auto& [time, epoch] : std::views::reverse(samples_)) {
    if (time <= min_send_time) return epoch;
  }
  return {};
}

}  // namespace widecore::cluster
