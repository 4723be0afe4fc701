#include "convergence/repair/covering_tombstones.h"

#include <array>

#include "model/merge.h"
#include "model/omitted_cells.h"
#include "replication/messages/repair_mutation.h"
#include "runtime/scheduler.h"
#include "storage/store.h"

namespace widecore::convergence {
namespace {

// Returns the ranges of a read that covers the header and the rows of `partition`.
ByteBuffer encode_row_ranges(Bytes partition) {
  ByteBuffer ranges;
  for (EntryCursor entry(parse_partition(partition).entries); entry.is_valid(); entry.advance()) {
    if (!entry.is_row()) continue;
    const Bytes prefix = get_row_prefix(entry.get_position());
    append_range(ranges, {prefix, std::string(prefix) + kAfterSuffix});
  }
  if (ranges.empty()) append_range(ranges, {kMinPosition, kMinPosition});
  return ranges;
}

ByteBuffer merge_versions(Bytes first, Bytes second, PurgeBound purge_bound) {
  ByteBuffer merged;
  merge_partitions(std::array{first, second}, merged, purge_bound);
  return merged;
}

}  // namespace

Task<std::optional<ByteBuffer>> find_covering_tombstones(storage::Store& store,
                                                         const replication::PurgeHooks& purge_hooks,
                                                         Mutation repaired) {
  const PartitionKey& key = repaired.key;
  const WallSeconds horizon = purge_hooks.get_purge_horizon(key.table_id, key.token);
  if (horizon == 0) co_return std::nullopt;
  const ByteBuffer ranges = encode_row_ranges(repaired.partition);
  // The rows beyond `byte_limit` still differ in the next repair.
  const ReadCommand command{.key = key,
                            .slice = {.ranges = ranges},
                            .byte_limit = replication::kMaxAtomicRepairBytes,
                            .bypass_cache = true};
  ReadResult result;
  if (!co_await store.read_partition(command, result, storage::LostSpanPolicy::fail)) {
    co_return std::nullopt;
  }
  const CleanupRule rule = purge_hooks.get_cleanup_rule(key.table_id, key.token);
  const ByteBuffer stored =
      normalize_partition(remove_placeholders(std::move(result.partition)), 0, rule);
  const ByteBuffer compared = normalize_partition(stored, horizon, rule);
  ByteBuffer purgeable;
  if (!compute_difference(stored, compared, purgeable)) co_return std::nullopt;
  co_await yield_if_needed();
  const PurgeBound bound{horizon, rule.timestamp_floor};
  if (merge_versions(stored, repaired.partition, bound).view() ==
      merge_versions(compared, repaired.partition, bound).view()) {
    co_return std::nullopt;
  }
  co_return purgeable;
}

}  // namespace widecore::convergence
