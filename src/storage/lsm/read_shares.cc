#include "storage/lsm/read_shares.h"

#include <cmath>

namespace widecore::storage {
namespace {

constexpr Duration kReadCountHalfLife = 2s;
// With fewer recent disk reads, compaction delays too few lookups to matter.
constexpr double kMinTotalReadCount = 100;
// All rarely read tables together thus make at most 6% of the disk reads.
constexpr double kMinUpperToReadShareRatio = 16;
// A smaller table is cheap to keep resident and to rewrite.
constexpr double kMinBudgetFraction = 0.25;

}  // namespace

void ReadShares::decay_read_counts() {
  const MonotonicTime now = get_monotonic_time();
  const double factor = std::exp2(-to_seconds(now - std::exchange(decay_time_, now)) /
                                  to_seconds(kReadCountHalfLife));
  for (auto& [table_id, count] : context_.recent_read_counts) count *= factor;
  std::erase_if(context_.recent_read_counts, [](const auto& entry) { return entry.second < 0.1; });
}

bool ReadShares::classify_tables(const TableMap& tables) {
  decay_read_counts();
  double total_read_count = 0;
  for (const auto& [table_id, count] : context_.recent_read_counts) total_read_count += count;
  double total_upper_bytes = 0;
  for (const auto& [table_id, version] : tables) total_upper_bytes += version->get_upper_size();

  std::set<TableId> table_ids;
  for (const auto& [table_id, version] : tables) {
    const double upper_bytes = version->get_upper_size();
    if (total_read_count < kMinTotalReadCount ||
        version->get_size() <= kMinBudgetFraction * context_.resident_budget.max_bytes) {
      continue;
    }
    const double read_share = context_.recent_read_counts[table_id] / total_read_count;
    if (kMinUpperToReadShareRatio * read_share < upper_bytes / total_upper_bytes) {
      table_ids.insert(table_id);
    }
  }
  return std::exchange(rarely_read_ids_, table_ids) != table_ids;
}

TableMap ReadShares::remove_rarely_read_tables(TableMap tables) const {
  for (const TableId table_id : rarely_read_ids_) tables.erase(table_id);
  return tables;
}

}  // namespace widecore::storage
