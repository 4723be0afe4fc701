#include <algorithm>

#include "cluster/cluster_service.h"
#include "runtime/cross_core.h"
#include "server/admin/table_selection.h"
#include "server/monitoring/table_metrics.h"
#include "server/node.h"
#include "storage/store.h"

namespace widecore::server {
namespace {

constexpr std::array<std::string_view, 2> kOperationNames = {"read", "write"};

struct TableTotals {
  std::array<Histogram, 2> latencies;
  std::array<uint64_t, 2> error_counts{};
  uint64_t sstable_bytes = 0;
  storage::CacheCounts cache;
};

void add_core_totals(const CoreServices& services, std::string_view name, TableId table_id,
                     TableTotals& totals) {
  totals.sstable_bytes += services.store->get_table_bytes(table_id);
  const storage::CacheCounts cache = services.store->get_cache_counts(table_id);
  totals.cache.hit_count += cache.hit_count;
  totals.cache.miss_count += cache.miss_count;
  const TableMetrics::Series* series = services.table_metrics->find_series(name);
  for (size_t index = 0; series != nullptr && index < kOperationNames.size(); ++index) {
    totals.latencies[index].merge_from(*series->latencies[index]);
    totals.error_counts[index] += series->error_counts[index]->get_value();
  }
}

Task<Json> describe_table(Node& node, std::string name, TableId table_id) {
  const auto totals = std::make_unique<TableTotals>();
  for (CoreId core = 0; core < get_core_count(); ++core) {
    co_await run_on_core(core,
                         [&] { add_core_totals(node.get_services(), name, table_id, *totals); });
  }
  Json row = {{"table", name},
              {"sstable_bytes", totals->sstable_bytes},
              {"cache_hit_count", totals->cache.hit_count},
              {"cache_miss_count", totals->cache.miss_count}};
  for (size_t index = 0; index < kOperationNames.size(); ++index) {
    const Histogram& latency = totals->latencies[index];
    row[std::string(kOperationNames[index])] = {{"count", latency.get_count()},
                                                {"error_count", totals->error_counts[index]},
                                                {"p50_us", latency.get_quantile(0.5)},
                                                {"p99_us", latency.get_quantile(0.99)}};
  }
  co_await yield_if_needed();
  co_return row;
}

Task<Result<Json>> execute_table_stats(AdminCall& call) {
  // NOLINTNEXTLINE(performance-unnecessary-copy-initialization): it is held across an await.
  const auto schema = call.node.get_services().cluster->get_metadata()->share_schema();
  CO_ASSIGN_OR_RETURN(const std::vector<TableId> ids, select_tables(*schema, call.arguments));
  Json rows = Json::array();
  for (const auto& [keyspace_name, keyspace] : schema->keyspaces) {
    for (const auto& [name, table] : keyspace->tables) {
      if (name == kBatchLogTableName ||
          (!ids.empty() && std::ranges::count(ids, table->table_id) == 0))
        continue;
      Json row = co_await describe_table(call.node, fmt::format("{}.{}", keyspace_name, name),
                                         table->table_id);
      rows.push_back(std::move(row));
    }
  }
  Json others =
      co_await describe_table(call.node, std::string(TableMetrics::kOtherTables), TableId());
  if (others["read"]["count"] != 0 || others["write"]["count"] != 0)
    rows.push_back(std::move(others));
  co_return Json{{"tables", std::move(rows)}};
}

std::string format_table_stats(const Json& result) {
  std::vector<std::vector<std::string>> rows{{"Table", "SSTables", "Cache hits", "Reads", "Errors",
                                              "p50 ms", "p99 ms", "Writes", "Errors", "p50 ms",
                                              "p99 ms"}};
  for (const Json& table : result.at("tables")) {
    const double hit_count = table.at("cache_hit_count");
    const double lookup_count = hit_count + table.at("cache_miss_count").get<double>();
    std::vector<std::string> row = {
        table.at("table"), format_byte_count(table.at("sstable_bytes")),
        lookup_count == 0 ? "-" : fmt::format("{:.1f}%", 100 * hit_count / lookup_count)};
    for (const std::string_view name : kOperationNames) {
      const Json& operation = table.at(std::string(name));
      row.push_back(operation.at("count").dump());
      row.push_back(operation.at("error_count").dump());
      for (const char* quantile : {"p50_us", "p99_us"}) {
        row.push_back(fmt::format("{:.2f}", operation.at(quantile).get<double>() / 1000));
      }
    }
    rows.push_back(std::move(row));
  }
  return format_table(rows);
}

}  // namespace

AdminCommand make_table_stats_command() {
  return {.name = "table-stats",
          .description = "Show each table's size on this node, and its requests since the start",
          .parameters = {{"keyspace", "Only the tables of this keyspace"},
                         {"table", "Only this table of the keyspace, or KEYSPACE.TABLE"}},
          .execute = execute_table_stats,
          .format_result = format_table_stats};
}

}  // namespace widecore::server
