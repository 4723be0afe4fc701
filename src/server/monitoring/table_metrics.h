#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <map>
#include <string>

#include "model/schema.h"
#include "runtime/clock.h"
#include "runtime/metrics.h"

namespace widecore::cluster {
class ClusterService;
}
namespace widecore::storage {
class Store;
}

namespace widecore::server {

// The metrics with a `table` label. A table gets its series once this core coordinates a request
// for it or has data of it. Series last as long as the process, so their number is bounded, and
// further tables share those of kOtherTables.
// Ownership: the constructing core, until the process ends.
class TableMetrics {
 public:
  static constexpr std::string_view kOtherTables = "(other)";

  struct Series {
    std::array<Histogram*, 2> latencies{};  // Of reads and of writes.
    std::array<Counter*, 2> error_counts{};
    std::vector<TableId> table_ids;  // Of existing tables.
  };

  TableMetrics(const cluster::ClusterService& cluster, const storage::Store& store);

  void record_request(TableId table_id, bool is_write, Duration latency, bool has_failed) {
    const auto entry = series_by_id_.find(table_id);
    Series* const series = entry != series_by_id_.end() ? entry->second : find_table(table_id);
    if (series == nullptr) [[unlikely]]
      return;
    series->latencies[is_write ? 1 : 0]->record_value(to_microseconds(latency));
    if (has_failed) series->error_counts[is_write ? 1 : 0]->increment();
  }

  // `name` is KEYSPACE.TABLE or kOtherTables. Returns null if it has no series.
  const Series* find_series(std::string_view name) const;

 private:
  // Returns null if the table was dropped.
  Series* find_table(TableId table_id);
  Series& add_table(const TableSchema& table);
  void register_series(const std::string& name, Series& series);
  Task<> follow_tables();

  const cluster::ClusterService& cluster_;
  const storage::Store& store_;
  std::map<std::string, Series, std::less<>> series_by_name_;
  absl::flat_hash_map<TableId, Series*> series_by_id_;  // It is never iterated.
};

}  // namespace widecore::server
