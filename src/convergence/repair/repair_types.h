#pragma once

#include <optional>
#include <string>
#include <vector>

#include "model/placement.h"
#include "runtime/scheduling/backlog.h"
#include "storage/sstable/token_span.h"

namespace widecore {
struct KeyspaceSchema;
}

namespace widecore::convergence {

using storage::TokenSpan;

// The settings of one core.
struct RepairOptions {
  // The data that one step compares. A step needs memory of a few times this size for each replica.
  uint32_t chunk_bytes = 256_KiB;
  std::chrono::nanoseconds request_timeout = std::chrono::seconds(10);
};

// Selects data. The span may cross ring ranges.
struct RepairScope {
  TokenSpan span;
  // All tables, if empty. Tables that no longer exist are ignored.
  std::vector<TableId> table_ids;
  // The operation fails with not_ready on a core whose metadata is older.
  MetadataEpoch min_epoch;
  // Limits the data that each core compares. 0 leaves the pace to the catch_up scheduling class.
  uint64_t max_bytes_per_second = 0;
  // What all participants report: see BacklogReporter.
  double backlog = kAwaitedWorkBacklog;
  WIDECORE_FIELDS(span, table_ids, min_epoch, max_bytes_per_second, backlog)

  std::vector<TableId> select_tables(const KeyspaceSchema& keyspace) const;
};

enum class RepairMode : uint8_t {
  repair,         // Every participant gets what any other has.
  pull,           // Only the local replica is written to.
  compare,        // Nothing is written. Rows are transferred and compared, and differences listed.
  inclusion,      // Nothing is written. It ends at the first local data that the one peer lacks.
  pull_complete,  // Like `pull`, but it fails unless the source has all of its data.
};

constexpr bool is_pull_mode(RepairMode mode) {
  return mode == RepairMode::pull || mode == RepairMode::pull_complete;
}

// What repair compares and transfers as a unit.
enum class FragmentKind : uint8_t { header, row, range_tombstone };

// A fragment that `holder` stores and `other` does not, or not in that version.
struct ReplicaDifference {
  TableId table_id;
  Token token = 0;
  std::string key;
  FragmentKind kind = FragmentKind::row;
  std::string position;
  NodeId holder = 0;
  NodeId other = 0;
  WIDECORE_FIELDS(table_id, token, key, kind, position, holder, other)
};

struct RepairSummary {
  static constexpr size_t kMaxListedDifferences = 1000;

  uint64_t compared_bytes = 0;
  // Fragments that one replica had and another lacked.
  uint64_t difference_count = 0;
  // The first of them, in `compare` mode only.
  std::vector<ReplicaDifference> differences;
  WIDECORE_FIELDS(compared_bytes, difference_count, differences)

  void merge_from(const RepairSummary& other);
};

// Returns the parts of `span` that each lie in one range of the ring, in order.
std::vector<TokenSpan> split_at_ring_ranges(TokenSpan span, const TokenRing& ring);
// Those results of split_at_ring_ranges() that `node` replicates, now or in the next placement.
std::vector<TokenSpan> split_at_node_ranges(TokenSpan span, const ReplicaMap& replica_map,
                                            NodeId node);

}  // namespace widecore::convergence
