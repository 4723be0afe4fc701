#pragma once

#include <limits>
#include <set>

#include "convergence/repair/repair_types.h"
#include "model/read_command.h"
#include "replication/messages/repair_mutation.h"
#include "replication/messages/replica_hooks.h"
#include "runtime/task.h"
#include "storage/lsm/lsm_options.h"

namespace widecore::storage {
class PartitionSnapshot;
class Store;
}  // namespace widecore::storage

namespace widecore::convergence {

// The tokens whose offset in their stripe of the ring (see get_owning_core()) lies in an inclusive
// range. Repair chooses it so that one core of each participant owns them all.
struct StripeSlice {
  uint32_t ignore_msb = 0;
  uint64_t first_offset = 0;
  uint64_t last_offset = std::numeric_limits<uint64_t>::max();
  WIDECORE_FIELDS(ignore_msb, first_offset, last_offset)

  bool contains_token(Token token) const {
    const uint64_t offset = get_stripe_offset(token, ignore_msb);
    return first_offset <= offset && offset <= last_offset;
  }
};

// A boundary in the order of a table's data.
struct DataBoundary {
  Token token = kMinToken;
  std::string key;
  std::string position{kMaxPosition};  // The default is after the partition.
  WIDECORE_FIELDS(token, key, position)

  auto operator<=>(const DataBoundary&) const = default;
};

// Selects the data of one repair step.
struct ChunkBounds {
  TableId table_id;
  StripeSlice slice;
  DataBoundary start;
  Token last_token = kMaxToken;
  std::optional<DataBoundary> end;  // If absent, the chunk includes all of `last_token`.
  WIDECORE_FIELDS(table_id, slice, start, last_token, end)
};

struct ChunkPartition {
  Token token = 0;
  std::string key;
  // An encoded partition: the header, and the block of the positions within the bounds.
  ByteBuffer data;
  WIDECORE_FIELDS(token, key, data)
};

using ChunkData = std::vector<ChunkPartition>;
// Tokens and keys.
using PartitionSet = std::set<std::pair<Token, std::string>>;

size_t count_bytes(const ChunkData& data);

struct DataChunk {
  ChunkData partitions;  // Ascending. None is empty.
  size_t byte_count = 0;
  // Set if the byte limit ended the chunk before its bounds did.
  std::optional<DataBoundary> cut;
  // The partitions that were not read whole at one moment, or that exceed kMaxAtomicRepairBytes.
  // Their data in this chunk may hold a part of a write.
  PartitionSet large_partitions;
};

// Reads the data within `bounds`, until it has about `byte_limit` bytes. It cuts only a partition
// above kMaxAtomicRepairBytes, and omits what lies below the purge horizon, in which replicas
// may differ. It cuts a row above `row_part_bytes` at a cell boundary: see row_parts.h.
// Only the first part of a partition has its static cells. If `snapshot` is not null, it is read
// instead of `store`, and `bounds` must lie within its partition.
// Errors: those of Store::scan_partitions().
Task<Result<DataChunk>> load_chunk(storage::Store& store,
                                   const replication::PurgeHooks& purge_hooks,
                                   const ChunkBounds& bounds, size_t byte_limit,
                                   storage::LostSpanPolicy policy, size_t row_part_bytes,
                                   const storage::PartitionSnapshot* snapshot = nullptr);

// Sorts `data`, and merges the entries of each partition.
Task<ChunkData> merge_equal_partitions(ChunkData data);

}  // namespace widecore::convergence
