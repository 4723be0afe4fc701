#pragma once

#include <optional>

#include "backup/cluster/backup_format.h"
#include "backup/cluster/backup_location.h"
#include "runtime/synchronization.h"

// The data objects of one segment, as a sequence of the parts of its partitions. Each class
// transfers one object while the core works on another.
namespace widecore::backup {

// The parts of a partition ascend by position, and only the first one has its header. A first part
// before the last part of the previous partition discards that partition.
struct PartitionPart {
  Bytes key;
  Bytes data;  // An encoded partition.
  bool is_first = true;
  bool is_last = true;
};

// Await wait_for_transfer() before destruction.
class SegmentWriter {
 public:
  // It begins a new attempt in the `directory` of a backup.
  SegmentWriter(BackupLocation& location, std::string directory, uint64_t backup_id,
                SegmentId segment, size_t object_bytes);

  // Errors of both: those of BackupLocation.
  Task<Result<>> append_part(PartitionPart part);
  // Stores the last object, and then the index.
  Task<Result<SegmentIndex>> finish_segment();
  Task<> wait_for_transfer();

 private:
  void compress_block();
  Task<Result<>> finish_object();
  Task<> upload_object(std::string name, ByteBuffer content);

  BackupLocation& location_;
  const std::string directory_;
  const size_t object_bytes_;
  SegmentIndex index_;
  ByteBuffer block_;
  ByteBuffer object_;
  uint32_t object_checksum_ = 0;
  size_t uncompressed_size_ = 0;  // Of `object_`.
  WaitGroup transfer_;
  Result<> transfer_status_;
};

// Await wait_for_transfer() before destruction.
class SegmentReader {
 public:
  // `index_name` is for errors.
  SegmentReader(BackupLocation& location, std::string directory, SegmentIndex index,
                std::string index_name)
      : location_(location),
        directory_(std::move(directory)),
        index_(std::move(index)),
        index_name_(std::move(index_name)) {}

  // Returns a valid part, which lives until the next call, or nothing after the last one.
  // Errors: corruption: an object is missing or damaged. io_error.
  Task<Result<std::optional<PartitionPart>>> read_next_part();
  // After damage, compares the unread objects with their checksums, and describes those that are
  // missing or differ. Errors: io_error.
  Task<Result<std::vector<std::string>>> list_further_damage();
  Task<> wait_for_transfer();

 private:
  Task<> download_object(size_t object_index);
  // Errors: corruption: it is missing, or differs from its checksum. io_error.
  Task<Result<ByteBuffer>> fetch_next_object();
  Task<Result<>> load_next_object();
  std::unexpected<Error> make_damage_error(std::string_view description) const;

  BackupLocation& location_;
  const std::string directory_;
  const SegmentIndex index_;
  const std::string index_name_;
  size_t loaded_object_count_ = 0;
  ByteBuffer parts_;
  ByteReader reader_{Bytes()};
  std::optional<std::string> unfinished_key_;
  uint64_t partition_count_ = 0;
  WaitGroup transfer_;
  Result<ByteBuffer> downloaded_object_;
};

}  // namespace widecore::backup
