#include "simulation/framework/settings.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <bit>

namespace widecore::simulation {
namespace {

// The share of seeds that have `kind`. It is lower for the kinds that make a seed slow.
double get_fault_probability(FaultKind kind) {
  using enum FaultKind;
  if (kind == write_overload || kind == batch_outage || kind == disk_clone) return 0.1;
  if (kind == large_partition_copy || kind == legacy_key_move || kind == alias_refresh) return 0.1;
  if (kind == rolling_upgrade) return 0.1;
  // It is injected only in seeds with topology changes and without disk losses.
  if (kind == cancelled_replacement) return 0.8;
  if (kind == address_change || kind == address_reuse) return 0.25;
  const bool is_slow = is_disk_loss(kind) || kind == replica_divergence || kind == table_change ||
                       kind == disk_exhaustion || kind == clock_step;
  return is_slow ? 0.2 : 0.4;
}

// Whether the promises that `kind` tests hold only at the latest feature level.
bool needs_latest_feature_level(FaultKind kind) {
  using enum FaultKind;
  return kind == disk_rollback || kind == disk_clone || kind == large_partition_copy ||
         kind == legacy_key_move || kind == alias_refresh;
}

}  // namespace

std::string_view get_fault_name(FaultKind kind) {
  constexpr std::array<std::string_view, kFaultKindCount> kNames = {
      "kill",
      "power_loss",
      "cluster_power_loss",
      "drain",
      "pause",
      "isolation",
      "partition",
      "one_way_partition",
      "client_partition",
      "rotating_partition",
      "replica_divergence",
      "large_partition_copy",
      "link_delay",
      "connection_reset",
      "clock_skew",
      "clock_step",
      "slow_disk",
      "flush",
      "compaction",
      "cache_eviction",
      "schema_change",
      "table_change",
      "legacy_key_move",
      "alias_refresh",
      "hot_partition",
      "write_overload",
      "batch_outage",
      "disk_full",
      "disk_exhaustion",
      "io_error",
      "topology_change",
      "suspension",
      "cancelled_replacement",
      "rolling_upgrade",
      "address_change",
      "address_reuse",
      "disk_wipe",
      "disk_rollback",
      "disk_corruption",
      "concurrent_disk_losses",
      "disk_clone",
  };
  return kNames[std::to_underlying(kind)];
}

std::vector<FaultKind> list_fault_kinds() {
  std::vector<FaultKind> kinds(kFaultKindCount);
  for (size_t index = 0; index < kinds.size(); ++index)
    kinds[index] = static_cast<FaultKind>(index);
  return kinds;
}

bool Settings::has_fault(FaultKind kind) const {
  return std::ranges::count(fault_kinds, kind) != 0;
}

bool Settings::has_disk_loss_faults() const {
  return std::ranges::any_of(fault_kinds, is_disk_loss);
}

std::string Settings::format_compression_clause(std::string_view keyword) const {
  return compression.empty() ? "" : fmt::format(" {} compression = {}", keyword, compression);
}

bool Settings::has_address_faults() const {
  return std::ranges::any_of(fault_kinds, is_address_fault);
}

Duration draw_duration(Random& random, Duration low, Duration high) {
  // Integer arithmetic gives the same result with every math library.
  const int64_t doubling_count = std::bit_width(static_cast<uint64_t>(high / low));
  const Duration base = low * (int64_t{1} << random.draw_below(doubling_count));
  return std::min(high, base + Duration(random.draw_below(base.count())));
}

Settings draw_settings(Random& random, const FaultSelection& faults) {
  Settings settings;
  const int node_count = draw_element(random, {3, 3, 3, 3, 4, 4, 5, 5, 6, 7});
  const bool has_equal_core_counts = random.draw_bool(0.3);
  settings.core_counts.assign(node_count, random.draw_between(1, 2));
  for (uint32_t& core_count : settings.core_counts) {
    if (!has_equal_core_counts) core_count = draw_element(random, {1, 1, 2, 2, 3});
  }
  settings.replication_factor = node_count >= 5 && random.draw_bool(0.5) ? 5 : 3;
  settings.sharding_ignore_msb = draw_element(random, {12, 20});
  settings.network = {.max_latency = draw_element<Duration>(random, {40us, 200us, 1ms}),
                      .spike_probability = draw_element(random, {0.0, 0.002, 0.03, 0.2}),
                      .max_spike = draw_element<Duration>(random, {2ms, 50ms})};
  settings.max_disk_latency = draw_element<Duration>(random, {100us, 500us, 3ms});
  settings.request_timeout = draw_element<Duration>(random, {100ms, 500ms, 2s});
  settings.max_clock_skew = draw_element<Duration>(random, {5ms, 300ms, 2s});

  settings.partition_count = draw_element(random, {1, 2, 4, 8, 16});
  settings.has_descending_items = random.draw_bool(0.5);
  settings.max_value_bytes = draw_element<size_t>(random, {16, 200, 200, 3000, 14'000});
  settings.quorum_fraction = draw_element(random, {1.0, 0.8, 0.5});
  settings.delete_fraction = draw_element(random, {0.05, 0.2, 0.45});
  settings.ttl_fraction = draw_element(random, {0.0, 0.1, 0.4});

  settings.grouped_fraction = draw_element(random, {0.1, 0.25, 0.8});
  settings.has_logged_batches = random.draw_bool(0.25);

  settings.max_burst_size = draw_element(random, {12, 24, 60});
  settings.round_count = random.draw_between(360, 1000) / std::max(20, settings.max_burst_size);
  settings.max_round_gap = draw_element<Duration>(random, {50ms, 1s, 4s});
  // It leaves the other draws of each seed as they are.
  Random address_random(Random{random}());
  for (const FaultKind kind : list_fault_kinds()) {
    // Topology changes exclude some checks, so these kinds add them to no further seed.
    if ((kind == FaultKind::suspension || kind == FaultKind::cancelled_replacement ||
         kind == FaultKind::address_reuse) &&
        !settings.has_topology_changes() && !faults.is_exact)
      continue;
    Random clock_random(Random{random}());
    Random& other_random =
        kind == FaultKind::clock_step || kind == FaultKind::alias_refresh ? clock_random : random;
    Random& kind_random = is_address_fault(kind) ? address_random : other_random;
    if ((kind_random.draw_bool(get_fault_probability(kind)) || faults.is_exact) &&
        std::ranges::count(faults.kinds, kind) > 0) {
      settings.fault_kinds.push_back(kind);
    }
  }
  const bool has_upgrade = settings.has_fault(FaultKind::rolling_upgrade);
  if (has_upgrade) {
    std::erase_if(settings.fault_kinds, needs_latest_feature_level);
    settings.earlier_feature_level = Random(Random{random}()).draw_bool(0.5) ? 4 : 5;
    // Below level 5, a page above 256 KiB can show a part of a batch.
    settings.max_value_bytes = std::min<size_t>(settings.max_value_bytes, 3000);
  }
  if (!settings.has_fault(FaultKind::clock_skew)) settings.max_clock_skew = {};
  settings.uses_tracked_reads = random.draw_bool(0.85);
  settings.coalesces_reads = settings.has_fault(FaultKind::hot_partition);
  settings.has_fast_purging = random.draw_bool(0.5);
  // The workload is light, so only slow cores and devices reach the branches that depend on load.
  settings.task_cost = draw_element<Duration>(random, {0us, 0us, 2us, 30us});
  settings.disk_operations_per_second = draw_element(random, {0, 0, 100'000, 5'000});
  if (settings.has_fast_purging) {
    settings.has_constant_repair = random.draw_bool(0.4);
    settings.gc_grace_seconds = draw_element(random, {0, 0, 3600});
    settings.has_late_writes = settings.gc_grace_seconds == 0 &&
                               settings.has_fault(FaultKind::client_partition) && !has_upgrade;
  }
  // The copy leaves the later draws of each seed as they are.
  Random ring_random = random;
  settings.replica_groupings = draw_element<uint32_t>(ring_random, {2, 2, 2, 2, 2, 0, 1, 3});
  // The values compress to almost nothing, so the larger files come from the seeds without it.
  settings.compression = draw_element<std::string_view>(
      ring_random, {"", "{'class': 'LZ4Compressor'}", "{'class': 'ZstdCompressor'}",
                    "{'enabled': false}", "{'enabled': false}"});
  settings.drops_backlogs = ring_random.draw_bool(0.15);
  settings.is_batching = random.draw_bool(0.3);
  // A cluster has counters only after its upgrade.
  settings.has_counters = (Random(Random{ring_random}()).draw_bool(0.4) || faults.has_counters) &&
                          !settings.has_fault(FaultKind::rolling_upgrade);
  // With these values, most reads of a whole partition take several rounds.
  if (settings.has_fault(FaultKind::large_partition_copy) ||
      (settings.has_large_partitions() && Random(ring_random).draw_bool(0.5))) {
    settings.max_value_bytes = 50'000;
  }
  // Little memory makes flushes frequent, but a log segment, 1/64 of it, must hold a partition.
  settings.storage_memory_percent = settings.has_large_partitions() ? 36 : 2;
  return settings;
}

std::string format_settings(const Settings& settings) {
  std::string faults;
  for (const FaultKind kind : settings.fault_kinds)
    faults += fmt::format(" {}", get_fault_name(kind));
  return fmt::format(
      "cores={} rf={} partitions={} max_value_bytes={} rounds={} fast_purging={} "
      "constant_repair={} gc_grace_seconds={} batches={} task_cost_us={} batching={} "
      "disk_operations_per_second={} groupings={} compression={} drops_backlogs={} counters={} "
      "faults:{}",
      fmt::join(settings.core_counts, ","), settings.replication_factor, settings.partition_count,
      settings.max_value_bytes, settings.round_count, settings.has_fast_purging,
      settings.has_constant_repair, settings.gc_grace_seconds, settings.has_logged_batches,
      to_microseconds(settings.task_cost), settings.is_batching,
      settings.disk_operations_per_second, settings.replica_groupings, settings.compression,
      settings.drops_backlogs, settings.has_counters, faults);
}

}  // namespace widecore::simulation
