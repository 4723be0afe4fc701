#pragma once

#include <map>

#include "backup/table_selection.h"
#include "base/sealed_record.h"
#include "model/consistency_level.h"
#include "model/schema.h"
#include "storage/sstable/token_span.h"

// The objects of a cluster backup, which docs/internals/cluster-backup.md specifies. The ring of
// each table is divided into equal *segments*, which are saved and restored independently.
namespace widecore::backup {

// Written first. A backup is resumed from it.
struct BackupPlan {
  static constexpr RecordFormat kFormat{"WCBKPLAN", 2};

  uint64_t backup_id = 0;  // Also that of its BackupHold.
  Uuid cluster_id;
  int64_t start_microseconds = 0;
  ConsistencyLevel consistency = ConsistencyLevel::quorum;
  Schema schema;  // The saved tables, and the roles.
  std::map<TableId, uint32_t> segment_counts;
  uint64_t object_bytes = 0;  // An object ends at this size before its compression.
  // From version 2 on: that of the first command's node, and the command's parameters.
  std::string datacenter{};
  TableSelection selection{};
  WIDECORE_FIELDS(backup_id, cluster_id, start_microseconds, consistency, schema, segment_counts,
                  object_bytes, datacenter, selection)
};

// A small copy of BackupPlan::backup_id, by which a node checks that it sees the same location.
struct BackupIdentity {
  static constexpr RecordFormat kFormat{"WCBKIDEN", 1};

  uint64_t backup_id = 0;
  WIDECORE_FIELDS(backup_id)
};

struct BackupTotals {
  uint64_t byte_count = 0;  // Of the data objects.
  uint64_t partition_count = 0;
  WIDECORE_FIELDS(byte_count, partition_count)

  BackupTotals& operator+=(const BackupTotals& other) {
    byte_count += other.byte_count;
    partition_count += other.partition_count;
    return *this;
  }
};

// One attempt to save a segment of a table.
struct SegmentAttempt {
  uint32_t index = 0;
  uint64_t attempt_id = 0;  // 0: the latest attempt that has ended.
  WIDECORE_FIELDS(index, attempt_id)
};

// Returns the indexes below `segment_count`, without attempt ids.
std::vector<SegmentAttempt> list_latest_attempts(uint32_t segment_count);

// Written last, so a backup is complete if it has one.
struct BackupManifest {
  static constexpr RecordFormat kFormat{"WCBKMANI", 2};

  BackupPlan plan;  // With the timestamp floors from the end of the backup.
  int64_t end_microseconds = 0;
  BackupTotals totals;
  // From version 2 on: the attempts of which the backup consists.
  std::map<TableId, std::vector<SegmentAttempt>> segments{};
  std::optional<uint32_t> script_checksum{};  // The CRC32C of schema.cql.
  WIDECORE_FIELDS(plan, end_microseconds, totals, segments, script_checksum)

  std::vector<SegmentAttempt> list_segments(TableId table_id) const;
};

struct SegmentId {
  TableId table_id;
  uint32_t index = 0;
  // Of the segments that divide the ring. Those from this index on have the partitions of
  // logged batches, in no order.
  uint32_t count = 1;
  WIDECORE_FIELDS(table_id, index, count)

  storage::TokenSpan get_span() const;
  bool operator==(const SegmentId&) const = default;
};

struct DataObject {
  uint64_t size = 0;
  uint32_t checksum = 0;  // CRC32C.
  WIDECORE_FIELDS(size, checksum)
};

// Written after the data objects of its segment.
struct SegmentIndex {
  static constexpr RecordFormat kFormat{"WCBKSEGM", 1};

  uint64_t backup_id = 0;
  SegmentId segment;
  // Random. It is in the names of the objects, so that two attempts never overwrite each other's.
  uint64_t attempt_id = 0;
  std::vector<DataObject> objects;
  uint64_t partition_count = 0;
  WIDECORE_FIELDS(backup_id, segment, attempt_id, objects, partition_count)

  BackupTotals get_totals() const;
};

// Errors: invalid_argument.
Result<> validate_backup_name(std::string_view name);

// Returns NAME/ID, which has all objects of a backup. Format version 1 has them in NAME.
std::string get_backup_directory(std::string_view name, uint64_t backup_id);
// Parses the ID of such a directory.
std::optional<uint64_t> parse_backup_id(std::string_view text);
// Accepts both forms.
bool is_valid_backup_directory(std::string_view directory);

// The names of the objects in the directory of a backup.
std::string get_plan_name(std::string_view directory);
std::string get_identity_name(std::string_view directory);
std::string get_schema_script_name(std::string_view directory);
std::string get_manifest_name(std::string_view directory);
// The result ends with '/'.
std::string get_segment_directory(std::string_view directory, const SegmentId& segment);
// For `attempt_id`, see SegmentAttempt.
std::string get_index_name(std::string_view directory, const SegmentId& segment,
                           uint64_t attempt_id);
std::string get_data_object_name(std::string_view directory, const SegmentIndex& index,
                                 size_t object_index);

}  // namespace widecore::backup
