#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "backup/partition_converter.h"
#include "backup/partition_upload.h"
#include "runtime/synchronization.h"

namespace widecore::backup {

struct BackupContext;

// Why a cluster backup has placeholders. See model/omitted_cells.h.
inline constexpr std::string_view kPlaceholderDescription =
    "release 0.4.0 has saved a row above 127 MiB without its largest columns";

// Writes partitions to all of their replicas, so that no read sees a part of one: a small partition
// as one mutation, in the background, and a large one as a PartitionUpload. Await wait_for_writes()
// before destruction. Ownership: the constructing core.
class PartitionRestorer {
 public:
  // `min_expiry`: see PartitionConverter::convert_partition().
  PartitionRestorer(BackupContext& context, WallSeconds min_expiry);

  // Discards an unfinished partition. `table` and `converter` must outlive the object.
  void begin_partition(const TableSchema& table, const PartitionConverter& converter,
                       std::string key);
  void discard_partition() { partition_.reset(); }
  // These two do nothing without a begun partition. The parts must be valid, and ascend by
  // position. Errors: those of PartitionUpload, and of an earlier mutation.
  Task<Result<>> add_part(ByteBuffer part);
  Task<Result<>> finish_partition();
  // Call every few seconds while the next part of a partition is awaited.
  Task<Result<>> keep_uploads_alive();

  // Errors: those of a mutation.
  Task<Result<>> wait_for_writes();
  // Describes a partition that was omitted, because one of its values exceeds the size of a
  // mutation, or was not saved. It is empty if there is none.
  const std::string& get_oversized_partition() const { return oversized_partition_; }

 private:
  struct Partition {
    const TableSchema& table;
    const PartitionConverter& converter;
    const std::string key;
    std::vector<ByteBuffer> buffered_parts;
    size_t byte_count = 0;
    std::vector<PartitionUpload> uploads;  // One for each of list_current_keys(), once it is large.
    // The following describe the uploaded parts. The header is complete after the first entry.
    bool is_header_complete = false;
    Tombstone tombstone;
    // Release 0.3.0 and earlier read the parts at different moments, so a later part can extend the
    // header. This merge of such headers is written after the rest.
    ByteBuffer late_header;
  };

  void omit_partition(std::string_view reason);
  Task<Result<>> upload_buffered_parts();
  // Returns `part` without its header, which it merges into Partition::late_header.
  ByteBuffer detach_late_header(Bytes part);
  Task<Result<>> install_uploads();
  // Errors: invalid_argument: a mutation of the present partition with `content` is too large.
  Task<Result<>> validate_mutation_size(Bytes content);
  Task<> write_mutation(const TableSchema& table, const PartitionConverter& converter,
                        std::string key, ByteBuffer partition, Semaphore::Permit permit);
  Task<Result<>> attempt_write(const TableSchema& table, const PartitionConverter& converter,
                               Bytes key, Bytes partition);

  BackupContext& context_;
  const WallSeconds min_expiry_;
  std::optional<Partition> partition_;
  Semaphore in_flight_bytes_;
  WaitGroup writes_;
  Result<> write_status_;
  std::string oversized_partition_;
};

// Call it only once all other partitions are restored.
std::unexpected<Error> make_oversized_value_error(std::string_view oversized_partition);

}  // namespace widecore::backup
