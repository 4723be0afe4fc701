#include "server/monitoring/table_metrics.h"

#include <set>

#include "cluster/cluster_service.h"
#include "storage/store.h"

namespace widecore::server {
namespace {

// A table takes 20 KB of memory and 19 lines of each scrape.
constexpr size_t kMaxTableCount = 200;
constexpr Duration kRefreshInterval = 2s;

}  // namespace

TableMetrics::TableMetrics(const cluster::ClusterService& cluster, const storage::Store& store)
    : cluster_(cluster), store_(store) {
  spawn(SchedulingClass::scan, follow_tables());
}

const TableMetrics::Series* TableMetrics::find_series(std::string_view name) const {
  const auto entry = series_by_name_.find(name);
  return entry == series_by_name_.end() ? nullptr : &entry->second;
}

TableMetrics::Series* TableMetrics::find_table(TableId table_id) {
  for (const auto& [keyspace_name, keyspace] : cluster_.get_metadata()->get_schema().keyspaces) {
    for (const auto& [name, table] : keyspace->tables) {
      if (table->table_id == table_id) return &add_table(*table);
    }
  }
  return nullptr;
}

TableMetrics::Series& TableMetrics::add_table(const TableSchema& table) {
  std::string name = fmt::format("{}.{}", table.keyspace, table.name);
  if (series_by_name_.size() >= kMaxTableCount && !series_by_name_.contains(name))
    name = kOtherTables;
  const auto [entry, is_new] = series_by_name_.try_emplace(name);
  Series& series = entry->second;
  if (is_new) register_series(name, series);
  series.table_ids.push_back(table.table_id);
  series_by_id_[table.table_id] = &series;
  return series;
}

void TableMetrics::register_series(const std::string& name, Series& series) {
  for (size_t index = 0; index < series.latencies.size(); ++index) {
    const MetricLabels labels = {{"table", name}, {"operation", index == 0 ? "read" : "write"}};
    series.latencies[index] =
        &register_histogram("widecore_table_request_latency_seconds",
                            "The time from arrival to response, by table.", labels);
    series.error_counts[index] = &register_counter(
        "widecore_table_request_errors_total", "Admitted requests that failed, by table.", labels);
  }
  const auto register_sum = [&](std::string_view metric, std::string_view help, auto get_value) {
    register_metric_function(metric, help,
                             [&series, get_value] {
                               uint64_t sum = 0;
                               for (const TableId id : series.table_ids) sum += get_value(id);
                               return static_cast<double>(sum);
                             },
                             {{"table", name}});
  };
  register_sum("widecore_table_sstable_bytes", "The size of the table's SSTables.",
               [this](TableId id) { return store_.get_table_bytes(id); });
  register_sum("widecore_table_cache_hits_total", "Replica reads that the row cache served.",
               [this](TableId id) { return store_.get_cache_counts(id).hit_count; });
  register_sum("widecore_table_cache_misses_total", "Replica reads that missed the row cache.",
               [this](TableId id) { return store_.get_cache_counts(id).miss_count; });
}

// Adds the tables for which this core is only a replica, and forgets the ids of dropped ones.
Task<> TableMetrics::follow_tables() {
  while (true) {
    co_await sleep_for(kRefreshInterval);
    // NOLINTNEXTLINE(performance-unnecessary-copy-initialization): it is held across an await.
    const std::shared_ptr<const Schema> schema = cluster_.get_metadata()->share_schema();
    std::set<TableId> live_ids;
    for (const auto& [keyspace_name, keyspace] : schema->keyspaces) {
      for (const auto& [name, table] : keyspace->tables) {
        const TableId id = table->table_id;
        live_ids.insert(id);
        if (name != kBatchLogTableName && !series_by_id_.contains(id) &&
            (store_.get_table_bytes(id) != 0 || store_.get_cache_counts(id).miss_count != 0)) {
          add_table(*table);
        }
        co_await yield_if_needed();
      }
    }
    for (auto& [name, series] : series_by_name_) {
      std::erase_if(series.table_ids, [&](TableId id) {
        return id < schema->next_table_id && !live_ids.contains(id) && series_by_id_.erase(id) != 0;
      });
    }
  }
}

}  // namespace widecore::server
