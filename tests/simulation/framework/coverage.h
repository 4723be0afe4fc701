#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string_view>
#include <utility>

#include "base/result.h"
#include "simulation/framework/settings.h"

namespace widecore::simulation {

// A metric that shows that a seed has executed a code path that only some requests take.
struct CoverageProbe {
  std::string_view description;
  std::string_view metric_name;
  std::string_view protocol_label = {};
  // Set if the event is too rare in the default mixture. Only a run of this kind then requires it.
  std::optional<FaultKind> fault_kind = {};
};

inline constexpr std::array<CoverageProbe, 22> kCoverageProbes = {{
    {"local tracked reads", "widecore_coordinator_reads_total", "tracked_local"},
    {"remote tracked reads", "widecore_coordinator_reads_total", "tracked_remote"},
    {"hedges", "widecore_coordinator_hedges_total"},
    {"parts of multi-partition reads", "widecore_coordinator_multi_read_parts_total"},
    {"coalesced reads", "widecore_coordinator_coalesced_reads_total"},
    {"datagram reads", "widecore_cql_datagram_requests_total"},
    {"paced sends", "widecore_rpc_paced_sends_total"},
    {"read repairs", "widecore_coordinator_read_repairs_total"},
    {"read views", "widecore_coordinator_read_views_total"},
    {"read repair copies",
     "widecore_coordinator_read_repair_copies_total",
     {},
     FaultKind::large_partition_copy},
    {"staged SSTables",
     "widecore_repair_staged_sstables_total",
     {},
     FaultKind::large_partition_copy},
    {"replayed writes", "widecore_catch_up_replayed_writes_total"},
    {"skipped duplicates", "widecore_catch_up_duplicate_writes_total"},
    {"replayed batches", "widecore_cql_replayed_batches_total"},
    {"counter folds", "widecore_counter_folds_total"},
    {"purge rounds", "widecore_purge_rounds_total"},
    {"raised timestamp floors", "widecore_purge_floor_raises_total"},
    {"purge rounds without repair", "widecore_purge_delivery_rounds_total"},
    {"rebuilt spans", "widecore_recovery_rebuilt_spans_total"},
    {"streamed bytes", "widecore_streaming_received_bytes_total"},
    {"bytes saved by compression", "widecore_sstable_compression_saved_bytes_total"},
    {"address changes", "widecore_node_address_changes_total"},
}};

// A reply whose promise only some seeds can check.
enum class ClientEvent : uint8_t {
  unavailable_write,
  invalid_write,
  unprepared_write,
  rate_limited_write,
  overloaded_write,
  batch_timeout,
  filtered_scan,
  erasure,
};
inline constexpr std::array<std::string_view, 8> kClientEventDescriptions = {
    "unavailable writes", "invalid writes",         "unprepared writes", "rate-limited writes",
    "overloaded writes",  "timeouts of type BATCH", "filtered scans",    "drops and truncations"};

struct ClientEventCounts {
  std::array<uint64_t, kClientEventDescriptions.size()> counts{};

  void count_event(ClientEvent event) { ++counts[std::to_underlying(event)]; }
  void count_rejection(ErrorCode code) {
    if (code == ErrorCode::unavailable) count_event(ClientEvent::unavailable_write);
    if (code == ErrorCode::invalid_argument) count_event(ClientEvent::invalid_write);
    if (code == ErrorCode::unprepared) count_event(ClientEvent::unprepared_write);
    if (code == ErrorCode::rate_limited) count_event(ClientEvent::rate_limited_write);
    if (code == ErrorCode::overloaded) count_event(ClientEvent::overloaded_write);
  }
};

}  // namespace widecore::simulation
