#include "convergence/repair/data_chunk.h"

#include "convergence/repair/row_parts.h"
#include "model/merge.h"
#include "replication/messages/replica_hooks.h"
#include "runtime/scheduler.h"
#include "storage/partition_snapshot.h"
#include "storage/store.h"
#include "storage/table_statistics.h"

namespace widecore::convergence {

using storage::LostSpanPolicy;

namespace {

constexpr size_t kPartitionOverheadBytes = 16;
// Bounds each read of a large partition, whose result is processed without yielding.
constexpr size_t kMaxPartitionBytes = 64_KiB;
// Bounds a page of a scan, and so the first read of a large partition.
constexpr size_t kMaxPageBytes = 384_KiB;

class ChunkLoader {
 public:
  ChunkLoader(storage::Store& store, const replication::PurgeHooks& purge_hooks,
              const ChunkBounds& bounds, size_t byte_limit, LostSpanPolicy policy,
              size_t row_part_bytes, const storage::PartitionSnapshot* snapshot)
      : store_(store),
        purge_hooks_(purge_hooks),
        bounds_(bounds),
        byte_limit_(byte_limit),
        policy_(policy),
        row_part_bytes_(row_part_bytes),
        snapshot_(snapshot),
        cursor_(bounds.start) {}

  Task<Result<DataChunk>> load_chunk() {
    while (!is_at_end_ && (!bounds_.end || cursor_ < *bounds_.end)) {
      if (chunk_.byte_count >= byte_limit_ || has_cut_row_) {
        chunk_.cut = cursor_;
        break;
      }
      const bool is_within_partition = cursor_.position != kMaxPosition;
      CO_RETURN_IF_ERROR(co_await (is_within_partition ? continue_partition() : scan_partitions()));
    }
    co_return std::move(chunk_);
  }

 private:
  uint32_t get_read_limit() const {
    return std::min(byte_limit_ - chunk_.byte_count, kMaxPartitionBytes);
  }

  bool is_in_last_partition() const {
    return bounds_.end && bounds_.end->token == cursor_.token && bounds_.end->key == cursor_.key;
  }

  // What a scan has read beyond its byte limit is read again by the next. So a page ends at the
  // token at which the chunk is expected to be full, and its byte limit leaves room for an error.
  Task<Result<>> scan_partitions() {
    const Token last_token = bounds_.end ? bounds_.end->token : bounds_.last_token;
    const uint32_t page_limit = std::min((byte_limit_ - chunk_.byte_count) * 3 / 2, kMaxPageBytes);
    const uint32_t expected_bytes = bounds_.end ? page_limit : page_limit - page_limit / 4;
    const ScanCommand command{
        .table_id = bounds_.table_id,
        .first_token = cursor_.token,
        .after_key = cursor_.key,
        .last_token = storage::find_prefix_end(store_, bounds_.table_id,
                                               {cursor_.token, last_token}, expected_bytes),
        .byte_limit = page_limit};
    CO_ASSIGN_OR_RETURN(ScanResult page, co_await store_.scan_partitions(command, policy_));
    for (ScannedPartition& partition : page.partitions) {
      cursor_ = {partition.token, std::move(partition.key)};
      if (!bounds_.slice.contains_token(cursor_.token)) continue;
      if (bounds_.end && cursor_ > *bounds_.end) {
        // The end lies before this partition, or in it, which then is read again up to there.
        cursor_.position = kMinPosition;
        co_return {};
      }
      if (partition.result.has_more) {
        CO_RETURN_IF_ERROR(co_await complete_partition(partition.result));
      }
      append_result(std::move(partition.result), {});
      if (has_cut_row_) co_return {};
      co_await yield_if_needed();
    }
    if (page.has_more) co_return {};
    is_at_end_ = command.last_token == last_token;
    if (!is_at_end_) cursor_ = {command.last_token + 1};
    co_return {};
  }

  // Replaces `result` with the whole partition at the cursor, unless that is too large.
  Task<Result<>> complete_partition(ReadResult& result) {
    const ReadCommand command{.key = {bounds_.table_id, cursor_.token, cursor_.key},
                              .byte_limit = replication::kMaxAtomicRepairBytes,
                              .bypass_cache = true};
    if (result.partition.size() > std::max<size_t>(command.byte_limit, row_part_bytes_))
      co_return {};
    ReadResult whole;
    CO_RETURN_IF_ERROR(co_await store_.read_partition(command, whole, policy_));
    if (!whole.has_more) result = std::move(whole);
    co_return {};
  }

  Task<Result<>> continue_partition() {
    const bool is_last = is_in_last_partition();
    const std::string start_position = cursor_.position;
    const PositionRange range{start_position, is_last ? bounds_.end->position : kMaxPosition};
    const auto [read_start, read_end] = widen_to_rows(range);
    ByteBuffer ranges;
    append_range(ranges, {read_start, read_end});
    const ReadCommand command{.key = {bounds_.table_id, cursor_.token, cursor_.key},
                              .slice = {.ranges = ranges},
                              .byte_limit = get_read_limit() + static_byte_count_,
                              .bypass_cache = true};
    ReadResult result;
    CO_RETURN_IF_ERROR(co_await (snapshot_ != nullptr
                                     ? snapshot_->read_slice(command, result)
                                     : store_.read_partition(command, result, policy_)));
    append_result(std::move(result), range);
    co_return {};
  }

  // Adds what was read of the cursor's partition within `range`, and advances the cursor.
  void append_result(ReadResult result, PositionRange range) {
    cursor_.position =
        std::min(result.has_more ? result.resume_position.view() : range.end, range.end);
    if (range != PositionRange() || result.has_more ||
        result.partition.size() >
            std::min<size_t>(replication::kMaxAtomicRepairBytes, row_part_bytes_)) {
      chunk_.large_partitions.emplace(cursor_.token, cursor_.key);
    }
    // ResultBuilder does not count a larger header.
    const size_t static_size = parse_partition(result.partition).header.static_cells.size();
    static_byte_count_ = result.has_more && static_size <= kDefaultByteLimit ? static_size : 0;
    remove_earlier_static_cells(result.partition, range.start);
    if (auto cut = clip_to_cell_bounds(result.partition, range, row_part_bytes_)) {
      cursor_.position = std::move(*cut);
      has_cut_row_ = true;
    }
    chunk_.byte_count += kPartitionOverheadBytes + cursor_.key.size() + result.partition.size();
    ByteBuffer data = std::move(result.partition);
    const WallSeconds horizon = purge_hooks_.get_purge_horizon(bounds_.table_id, cursor_.token);
    const CleanupRule rule = purge_hooks_.get_cleanup_rule(bounds_.table_id, cursor_.token);
    if (horizon != 0 || needs_cleanup(parse_partition(data), rule)) {
      data = normalize_partition(data, horizon, rule);
    }
    if (parse_partition(data).is_empty()) return;
    chunk_.partitions.push_back({cursor_.token, cursor_.key, std::move(data)});
  }

  storage::Store& store_;
  const replication::PurgeHooks& purge_hooks_;
  const ChunkBounds& bounds_;
  const size_t byte_limit_;
  const LostSpanPolicy policy_;
  const size_t row_part_bytes_;
  const storage::PartitionSnapshot* const snapshot_;
  DataBoundary cursor_;
  // What the static cells of the cursor's partition take of a read's limit. 0 until it is read.
  uint32_t static_byte_count_ = 0;
  bool is_at_end_ = false;
  bool has_cut_row_ = false;
  DataChunk chunk_;
};

}  // namespace

size_t count_bytes(const ChunkData& data) {
  size_t byte_count = 0;
  for (const ChunkPartition& partition : data) byte_count += partition.data.size();
  return byte_count;
}

Task<Result<DataChunk>> load_chunk(storage::Store& store,
                                   const replication::PurgeHooks& purge_hooks,
                                   const ChunkBounds& bounds, size_t byte_limit,
                                   LostSpanPolicy policy, size_t row_part_bytes,
                                   const storage::PartitionSnapshot* snapshot) {
  ChunkLoader loader(store, purge_hooks, bounds, byte_limit, policy, row_part_bytes, snapshot);
  co_return co_await loader.load_chunk();
}

Task<ChunkData> merge_equal_partitions(ChunkData data) {
  const auto get_key = [](const ChunkPartition& partition) {
    return std::tie(partition.token, partition.key);
  };
  if (!std::ranges::is_sorted(data, {}, get_key)) std::ranges::sort(data, {}, get_key);
  ChunkData merged;
  for (ChunkPartition& partition : data) {
    if (merged.empty() || get_key(merged.back()) != get_key(partition)) {
      merged.push_back(std::move(partition));
      continue;
    }
    const ByteBuffer previous = std::exchange(merged.back().data, {});
    merge_partitions(std::array<Bytes, 2>{previous, partition.data}, merged.back().data);
    co_await yield_if_needed();
  }
  co_return merged;
}

}  // namespace widecore::convergence
