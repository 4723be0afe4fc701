#pragma once

#include <array>
#include <string_view>

namespace widecore::simulation {

// A metric that shows that a seed has executed a code path that only some requests take.
struct CoverageProbe {
  std::string_view description;
  std::string_view metric_name;
  std::string_view protocol_label = {};
};

inline constexpr std::array<CoverageProbe, 10> kCoverageProbes = {{
    {"local tracked reads", "widecore_coordinator_reads_total", "tracked_local"},
    {"remote tracked reads", "widecore_coordinator_reads_total", "tracked_remote"},
    {"hedges", "widecore_coordinator_hedges_total"},
    {"coalesced reads", "widecore_coordinator_coalesced_reads_total"},
    {"read repairs", "widecore_coordinator_read_repairs_total"},
    {"replayed writes", "widecore_catch_up_replayed_writes_total"},
    {"replayed batches", "widecore_cql_replayed_batches_total"},
    {"purge rounds", "widecore_purge_rounds_total"},
    {"rebuilt spans", "widecore_recovery_rebuilt_spans_total"},
    {"streamed bytes", "widecore_streaming_received_bytes_total"},
}};

}  // namespace widecore::simulation
