#include "cql/execution/repeated_write.h"

#include <cstdlib>

#include "cql/execution/write_time_estimator.h"
#include "model/partition_format.h"

namespace widecore::cql {
namespace {

bool is_original(const Liveness& stored, const Liveness& write) {
  const int64_t arrival_seconds = int64_t{stored.expiry} - write.ttl_seconds;
  return stored.timestamp == write.timestamp &&
         (stored.ttl_seconds == write.ttl_seconds ||
          stored.ttl_seconds == Liveness::kValueDropped) &&
         std::abs(arrival_seconds - write.timestamp / 1'000'000) <=
             WriteTimeEstimator::kTolerance / 1s;
}

std::optional<WallSeconds> find_expiry_in_row(const Row& row, const Liveness& write) {
  if (is_original(row.marker, write)) return row.marker.expiry;
  CellCursor cells = row.get_cells();
  for (Cell cell; cells.read_next(cell);) {
    if (!cell.is_deleted && is_original(cell.liveness, write)) return cell.liveness.expiry;
  }
  return std::nullopt;
}

}  // namespace

std::optional<WallSeconds> find_original_expiry(Bytes partition, const Liveness& write) {
  const PartitionView stored = parse_partition(partition);
  std::optional<WallSeconds> expiry =
      find_expiry_in_row({.cells = stored.header.static_cells}, write);
  for (EntryCursor entry(stored.entries); !expiry && entry.is_valid(); entry.advance()) {
    if (entry.is_row()) expiry = find_expiry_in_row(entry.get_row(), write);
  }
  return expiry;
}

}  // namespace widecore::cql
