#include "cluster/schema/discard_history.h"

#include <algorithm>
#include <ranges>

#include "base/checksum.h"
#include "cluster/schema/statement_order.h"

namespace widecore::cluster {
namespace {

uint64_t hash_values(const auto&... values) { return compute_hash(serialize(std::tie(values...))); }

// Returns a hash of each thing that `change` discards.
std::vector<uint64_t> list_target_hashes(const SchemaChange& change) {
  const QualifiedName target = find_change_target(change).value();
  std::vector<uint64_t> hashes;
  if (const auto* alteration = std::get_if<AlterTable>(&change)) {
    for (const std::string& column : alteration->dropped_columns) {
      hashes.push_back(hash_values(target, column));
    }
  } else if (const auto* alias = std::get_if<AlterAlias>(&change)) {
    // The steps of one refresh differ in their tables, so none repeats another.
    uint64_t hash = hash_values(target);
    for (const QualifiedName& table : alias->tables) hash = hash_values(hash, table.name);
    hashes.push_back(hash);
  } else if (std::holds_alternative<TruncateTable>(change)) {
    hashes.push_back(hash_values(target, std::string()));
  } else {
    hashes.push_back(hash_values(target));
  }
  return hashes;
}

}  // namespace

void DiscardHistory::record_statement(const SchemaChange& change, uint64_t connection_id,
                                      MetadataEpoch epoch) {
  for (const uint64_t hash : list_target_hashes(change)) {
    std::erase_if(entries_, [&](const Entry& entry) {
      return entry.target_hash == hash && entry.connection_id == connection_id;
    });
    entries_.push_back({hash, connection_id, epoch});
    if (entries_.size() <= kMaxEntryCount) continue;
    evicted_epoch_ = entries_.front().epoch;
    entries_.pop_front();
  }
}

bool DiscardHistory::has_repetition(const SchemaChange& change, uint64_t connection_id,
                                    MetadataEpoch epoch) const {
  const QualifiedName target = find_change_target(change).value();
  std::vector<uint64_t> hashes = list_target_hashes(change);
  hashes.push_back(hash_values(target));
  hashes.push_back(hash_values(QualifiedName{target.keyspace, ""}));
  std::ranges::sort(hashes);
  return evicted_epoch_ > epoch || std::ranges::any_of(entries_, [&](const Entry& entry) {
           return entry.epoch > epoch && entry.connection_id != connection_id &&
                  std::ranges::binary_search(hashes, entry.target_hash);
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
