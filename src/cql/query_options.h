#pragma once

#include <memory>

#include "base/bytes.h"
#include "model/timestamp_floors.h"
#include "runtime/clock.h"

namespace widecore::cql {

class NodeInspector;

// The settings of one core's QueryProcessor.
struct QueryOptions {
  // These apply to a statement without USING TIMEOUT.
  Duration read_timeout = 2s;
  Duration write_timeout = 2s;
  Duration scan_timeout = 10s;
  // A write whose timestamp is further ahead of the coordinator's clock is refused.
  Duration max_timestamp_lead = kMaxTimestampLead;
  // See PurgeOptions::margin.
  Duration purge_margin = 5min;
  // See WriteBatcher.
  Duration write_batching_interval = 1ms;
  // A page ends at this size.
  size_t page_bytes = 1_MiB;
  size_t max_unpaged_result_bytes = 32_MiB;
  // The total size of the mutations of one statement or batch.
  size_t max_write_bytes = 16_MiB;
  // Beyond this memory, the logged batches that wait for a backup leave the class of lookups.
  size_t max_paused_batch_bytes = 16_MiB;
  // One prepared statement may use an eighth of it.
  size_t statement_cache_bytes = 16_MiB;
  // Without it, the system tables of connections and stored data are empty.
  std::shared_ptr<NodeInspector> inspector;
};

}  // namespace widecore::cql
