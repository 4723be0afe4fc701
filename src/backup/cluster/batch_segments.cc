#include "backup/cluster/batch_segments.h"

#include "backup/batch_partitions.h"
#include "model/legacy_keys.h"

namespace widecore::backup {
namespace {

// One object of each table is in memory.
constexpr size_t kMinObjectBytes = 64_KiB;
// A restore gives each segment to one core.
constexpr size_t kMaxSegmentBytes = 64_MiB;

class BatchSegmentWriter {
 public:
  BatchSegmentWriter(BackupLocation& location, BackupDescription& backup)
      : location_(location), backup_(backup) {}

  Task<Result<>> append_part(const TableSchema& table, PartitionPart part) {
    if (normalize_legacy_key(table, part.key)) co_return Result<>();
    const BackupPlan& plan = backup_.manifest.plan;
    TableSegments& segments = segments_by_table_[table.table_id];
    if (!segments.writer) {
      const uint32_t ring_count = plan.segment_counts.at(table.table_id);
      segments.writer.emplace(
          location_, backup_.directory, plan.backup_id,
          SegmentId{table.table_id, ring_count + segments.count++, ring_count},
          std::max<uint64_t>(plan.object_bytes / plan.segment_counts.size(), kMinObjectBytes));
    }
    CO_RETURN_IF_ERROR(co_await segments.writer->append_part(part));
    segments.byte_count += part.key.size() + part.data.size();
    if (!part.is_last || segments.byte_count < kMaxSegmentBytes) co_return Result<>();
    co_return co_await finish_segment(segments);
  }

  // Call it also after an error, which it then returns as `status`.
  Task<Result<>> close_segments(Result<> status) {
    for (auto& [table_id, segments] : segments_by_table_) {
      if (status && segments.writer) status = co_await finish_segment(segments);
      if (segments.writer) co_await segments.writer->wait_for_transfer();
    }
    co_return status;
  }

 private:
  struct TableSegments {
    uint32_t count = 0;
    std::optional<SegmentWriter> writer;
    size_t byte_count = 0;  // Of the segment of `writer`.
  };

  Task<Result<>> finish_segment(TableSegments& segments) {
    CO_ASSIGN_OR_RETURN(const SegmentIndex index, co_await segments.writer->finish_segment());
    segments.writer.reset();
    segments.byte_count = 0;
    backup_.manifest.totals.byte_count += index.get_totals().byte_count;
    backup_.manifest.segments[index.segment.table_id].push_back(
        {index.segment.index, index.attempt_id});
    co_return Result<>();
  }

  BackupLocation& location_;
  BackupDescription& backup_;
  std::map<TableId, TableSegments> segments_by_table_;
};

}  // namespace

Task<Result<>> save_batch_segments(BackupContext& context, BackupLocation& location,
                                   BackupDescription& backup, uint64_t hold_change_count) {
  BatchSegmentWriter writer(location, backup);
  Result<> status =
      co_await save_batch_partitions(context, backup.manifest.plan.schema, hold_change_count,
                                     std::bind_front(&BatchSegmentWriter::append_part, &writer));
  co_return co_await writer.close_segments(std::move(status));
}

}  // namespace widecore::backup
