#include "server/monitoring/hot_key_log.h"

#include <map>

#include "base/logging.h"
#include "cluster/cluster_service.h"
#include "replication/coordinator.h"
#include "server/node.h"
#include "server/table_names.h"

namespace widecore::server {
namespace {

// At most one line is written in each interval.
constexpr Duration kPollInterval = 1s;
// A key is logged again only after it has not been hot for this long.
constexpr Duration kMinColdDuration = 60s;

}  // namespace

Task<> log_hot_keys(const CoreServices& services) {
  std::map<std::pair<TableId, Token>, MonotonicTime> last_hot_times;
  while (true) {
    co_await sleep_for(kPollInterval);
    const MonotonicTime now = get_cached_time();
    std::erase_if(last_hot_times,
                  [&](const auto& entry) { return now - entry.second > kMinColdDuration; });
    bool has_logged = false;
    for (const replication::PartitionRate& rate : services.coordinator->list_top_partitions()) {
      if (!services.coordinator->is_hot_key({rate.table_id, rate.token, rate.key})) continue;
      if (!last_hot_times.contains({rate.table_id, rate.token})) {
        if (std::exchange(has_logged, true)) continue;
        log_info(
            "hot partition: table={} token={} reads_per_second={:.0f} writes_per_second={:.0f}; "
            "`widecore admin top-partitions` shows its key",
            find_table_name(services.cluster->get_metadata()->get_schema(), rate.table_id),
            rate.token, rate.reads_per_second, rate.writes_per_second);
      }
      last_hot_times[{rate.table_id, rate.token}] = now;
    }
  }
}

}  // namespace widecore::server
