#pragma once

#include <cstdint>
#include <string>
#include <utility>
#include <vector>

#include "runtime/simulation.h"

namespace widecore::simulation {

enum class FaultKind : uint8_t {
  kill,
  power_loss,
  cluster_power_loss,
  drain,
  pause,  // Of the process, or of one of its cores.
  isolation,
  partition,
  one_way_partition,
  client_partition,
  rotating_partition,    // Leaves each replica with another subset of the writes.
  replica_divergence,    // See diverge_replicas().
  large_partition_copy,  // See copy_large_partition().
  link_delay,
  connection_reset,
  clock_skew,
  clock_step,  // See step_clocks().
  slow_disk,
  flush,
  compaction,
  cache_eviction,
  schema_change,
  table_change,     // See TableChanger.
  legacy_key_move,  // See LegacyKeyMove.
  alias_refresh,    // See AliasRefresh.
  hot_partition,
  write_overload,
  batch_outage,  // See stop_nodes_during_batches().
  disk_full,
  disk_exhaustion,  // No free byte, so that no state file can be created either.
  io_error,
  topology_change,
  suspension,  // See suspend_node().
  cancelled_replacement,
  rolling_upgrade,  // See RollingUpgrade.
  address_change,   // See AddressInjector.
  address_reuse,
  // The remaining kinds lose data.
  disk_wipe,
  disk_rollback,
  disk_corruption,
  concurrent_disk_losses,
  disk_clone,  // See run_disk_clone().
};
inline constexpr size_t kFaultKindCount = std::to_underlying(FaultKind::disk_clone) + 1;

inline constexpr size_t kMemoryBytesPerCore = 64_MiB;

constexpr bool is_disk_loss(FaultKind kind) { return kind >= FaultKind::disk_wipe; }
constexpr bool is_address_fault(FaultKind kind) {
  return kind == FaultKind::address_change || kind == FaultKind::address_reuse ||
         kind == FaultKind::disk_clone;
}
std::vector<FaultKind> list_fault_kinds();
std::string_view get_fault_name(FaultKind kind);

// The shape, workload and faults of one seed. Each seed enables only some features, because a
// mixture of all of them rarely reaches the states that need many steps of one.
struct Settings {
  std::vector<uint32_t> core_counts;  // By node.
  int replication_factor = 3;
  size_t memory_bytes_per_core = kMemoryBytesPerCore;
  uint32_t storage_memory_percent = 0;  // Of `memory_bytes_per_core`.
  uint32_t sharding_ignore_msb = 20;
  uint32_t replica_groupings = 2;
  bool uses_tracked_reads = true;
  bool coalesces_reads = false;
  NetworkOptions network;
  Duration max_disk_latency{};
  // Of each node: see MachineOptions and SimulatedDevice. 0 is free.
  Duration task_cost{};
  int disk_operations_per_second = 0;
  // The cores delay writes, sends and receives as they do under full load.
  bool is_batching = false;
  Duration request_timeout{};
  Duration max_clock_skew{};
  // Purge rounds run constantly, with a margin of seconds.
  bool has_fast_purging = false;
  // Writes arrive after newer deletions have become purgeable.
  bool has_late_writes = false;
  // So does automatic repair. Otherwise all rounds rely on delivery cursors.
  bool has_constant_repair = false;
  // Of the main table. Within it, expired values are dropped and dead blocks are skipped.
  uint32_t gc_grace_seconds = 0;

  int partition_count = 1;
  // Every second node drops the backlog of a peer that is down, while the others keep theirs.
  bool drops_backlogs = false;
  std::string_view compression;  // The table option. If empty, the tables have the default.
  bool has_descending_items = false;
  size_t max_value_bytes = 0;
  double quorum_fraction = 1;
  double delete_fraction = 0;
  double ttl_fraction = 0;
  double grouped_fraction = 0;
  bool has_logged_batches = false;
  bool has_counters = false;

  int round_count = 0;
  int max_burst_size = 4;  // At least 4, the size of the smallest burst.
  Duration max_round_gap{};
  std::vector<FaultKind> fault_kinds;
  uint16_t earlier_feature_level = 4;  // What the nodes support before FaultKind::rolling_upgrade.

  bool has_fault(FaultKind kind) const;
  bool has_disk_loss_faults() const;
  bool has_address_faults() const;
  // `keyword` is WITH or AND.
  std::string format_compression_clause(std::string_view keyword) const;
  bool has_topology_changes() const {
    return has_fault(FaultKind::topology_change) || has_fault(FaultKind::suspension) ||
           has_fault(FaultKind::cancelled_replacement) || has_fault(FaultKind::address_reuse);
  }
  // Whether InsertWorkload runs.
  bool has_inserts() const {
    return has_logged_batches || has_fault(FaultKind::table_change) ||
           has_fault(FaultKind::write_overload) || has_fault(FaultKind::batch_outage) ||
           has_fault(FaultKind::disk_exhaustion);
  }
  // Whether a partition of the main table can exceed 256 KiB.
  bool has_large_partitions() const { return max_value_bytes > 3000; }
  // Of one message and one disk access.
  Duration get_operation_latency() const { return network.max_latency + max_disk_latency; }
};

// The fault kinds of a run.
struct FaultSelection {
  std::vector<FaultKind> kinds = list_fault_kinds();
  bool is_exact = false;      // Otherwise each seed draws a subset.
  bool has_counters = false;  // Otherwise only some seeds use them.
};

Settings draw_settings(Random& random, const FaultSelection& faults);
std::string format_settings(const Settings& settings);

template <typename T>
T draw_element(Random& random, std::initializer_list<T> elements) {
  return elements.begin()[random.draw_below(elements.size())];
}
// Log-uniform, so that every order of magnitude is equally likely.
Duration draw_duration(Random& random, Duration low, Duration high);

}  // namespace widecore::simulation
