#pragma once

#include "backup/backup_context.h"
#include "backup/cluster/backup_format.h"
#include "backup/counter_restore_check.h"
#include "model/cell.h"
#include "rpc/rpc_service.h"

// The work that the node which runs a backup command gives to the cores of all nodes.
namespace widecore::backup {

struct SegmentResult {
  uint64_t byte_count = 0;
  uint64_t partition_count = 0;
  std::map<TableId, SegmentAttempt> saved_segments{};
  std::string oversized_partition{};  // See PartitionRestorer::get_oversized_partition().
  RestoredData restored_data = RestoredData::absent;  // Set by `classify_counters`.
  WIDECORE_FIELDS(byte_count, partition_count, saved_segments, oversized_partition, restored_data)

  BackupTotals get_totals() const { return {byte_count, partition_count}; }
};

struct SegmentJob {
  enum class Kind : uint8_t { save, verify, restore, classify_counters };

  static constexpr rpc::Verb kVerb{236, rpc::Lane::bulk, SchedulingClass::scan};
  using Response = SegmentResult;

  Kind kind = Kind::verify;
  CoreId core = 0;
  MetadataEpoch min_epoch;  // The receiver waits for it.
  std::string location;
  std::string directory;  // See get_backup_directory().
  uint64_t backup_id = 0;
  SegmentId segment;
  std::shared_ptr<const TableSchema> source;  // As the backup has it.
  // For `save`.
  ConsistencyLevel consistency = ConsistencyLevel::quorum;
  uint64_t object_bytes = 0;
  // For `restore` and `classify_counters`. See PartitionConverter.
  std::shared_ptr<const TableSchema> target;
  bool is_same_table = false;
  WallSeconds min_expiry = 0;
  uint64_t attempt_id = 0;  // For all kinds but `save`. See SegmentAttempt.
  WIDECORE_FIELDS(kind, core, min_epoch, location, directory, backup_id, segment, source,
                  consistency, object_bytes, target, is_same_table, min_expiry, attempt_id)
};

// Returns the size of each table in this node's SSTables, or 1 if it has only unflushed data.
struct TableSizesRequest {
  static constexpr rpc::Verb kVerb{237, rpc::Lane::bulk, SchedulingClass::scan};
  using Response = std::map<TableId, uint64_t>;

  WIDECORE_FIELDS()
};

// Call once, on core 0.
void register_segment_handlers(BackupContext& context);

// These run on core 0, and execute the request on `node`, which may be the local one. A segment
// that is already saved is left as it is. SegmentScheduler classifies the errors.
Task<Result<SegmentResult>> run_segment_job(BackupContext& context, NodeId node, SegmentJob job);
Task<Result<TableSizesRequest::Response>> fetch_table_sizes(BackupContext& context, NodeId node);

}  // namespace widecore::backup
