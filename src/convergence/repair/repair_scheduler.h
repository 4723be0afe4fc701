#pragma once

#include <functional>
#include <map>

#include "cluster/cluster_service.h"
#include "convergence/repair/repair_messages.h"
#include "convergence/repair/repair_service.h"
#include "runtime/metrics.h"
#include "runtime/synchronization.h"

namespace widecore::convergence {

class PurgeService;

struct RepairSchedulerOptions {
  // The file that records when each range was last repaired.
  std::string state_path;
  // Each range is repaired automatically this long after its last repair. 0 disables that.
  Duration interval = 24h;
  // An upper bound for automatic repair on each core. 0 is unlimited.
  uint64_t max_bytes_per_second = 0;
};

// What an operator asks for.
struct RingRepairRequest {
  RepairMode mode = RepairMode::repair;  // Or `compare`.
  // All tables, if empty. Only a repair of all tables advances the purge horizon.
  std::vector<TableId> table_ids;
  // Omits the ranges of which this node is not a replica.
  bool is_local_only = false;
  // Called after each range, with the totals so far.
  std::function<void(size_t range_count, size_t total_range_count, const RepairSummary&)>
      report_progress;
};

// The ring ranges whose token owner is the local node. One that wraps around is two spans.
std::vector<TokenSpan> list_owned_spans(const cluster::ClusterMetadata& metadata);

// Repairs ring ranges on all cores and for all keyspaces: automatically those that end at one of
// this node's tokens, the most overdue first, and any on request. One instance per node, which is
// used on core 0 and lives as long as the process.
class RepairScheduler {
 public:
  // `services` is indexed by core id.
  RepairScheduler(rpc::RpcService& rpc, cluster::ClusterService& cluster,
                  std::vector<RepairService*> services, PurgeService& purge,
                  RepairSchedulerOptions options);

  // Starts automatic repair. Call it once the node has cluster metadata.
  void start_schedule();
  // Applies from the next range on.
  void set_max_rate(uint64_t bytes_per_second) { options_.max_bytes_per_second = bytes_per_second; }

  // It continues after a range that fails. Errors: that of the first such range.
  Task<Result<RepairSummary>> synchronize_ring(RingRepairRequest request);
  // One step of it. `scope.span` may cover several ring ranges, since a join can split it.
  Task<Result<RepairSummary>> synchronize_span(RepairMode mode, RepairScope scope);

 private:
  // The wall time of the last repair in microseconds, by the last token of the span.
  using RepairTimes = std::map<Token, int64_t>;

  Task<> run_schedule();
  Task<> load_repair_times();
  Task<> store_repair_times();
  Task<Result<RepairSummary>> repair_whole_span(RepairScope scope);
  // Errors: not_ready: this node is not a replica of all of `scope`.
  Task<Result<RepairSummary>> synchronize_on_all_cores(RepairMode mode, RepairScope scope);

  rpc::RpcService& rpc_;
  cluster::ClusterService& cluster_;
  const std::vector<RepairService*> services_;
  PurgeService& purge_;
  RepairSchedulerOptions options_;
  RepairTimes repair_times_;
  Semaphore state_mutex_{1};
  Counter& repaired_span_count_ =
      register_counter("widecore_repair_ranges_total", "Ranges whose repair this node led.",
                       {{"outcome", "success"}});
  Counter& failed_span_count_ =
      register_counter("widecore_repair_ranges_total", "Ranges whose repair this node led.",
                       {{"outcome", "failure"}});
};

}  // namespace widecore::convergence
