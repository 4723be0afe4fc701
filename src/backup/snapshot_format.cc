#include "backup/snapshot_format.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "runtime/preemptible_serialization.h"
#include "runtime/record_file.h"
#include "storage/table_archive.h"

namespace widecore::backup {
namespace {

constexpr RecordFormat kManifestFormat{"WCSNAPMF", 8};
// One sync of a whole file could occupy the disk for seconds.
constexpr uint64_t kSyncStepBytes = 8_MiB;
constexpr size_t kMaxNameSize = 200;
constexpr size_t kMaxRecordSize = 256_MiB;

std::string get_manifest_path(const std::string& directory) { return directory + "/manifest"; }

size_t get_padded_size(size_t record_size) {
  return align_up(sizeof(uint32_t) + record_size, kDiskAlignment);
}

}  // namespace

std::string get_snapshots_directory(const std::string& data_directory) {
  return data_directory + "/snapshots";
}

Result<std::string> get_snapshot_directory(const std::string& data_directory,
                                           std::string_view name) {
  const auto is_allowed = [](char byte) {
    return absl::ascii_isalnum(byte) || byte == '-' || byte == '_';
  };
  if (name.empty() || name.size() > kMaxNameSize || !std::ranges::all_of(name, is_allowed)) {
    return make_error(ErrorCode::invalid_argument,
                      "a snapshot name has 1 to {} letters, digits, dashes and underscores",
                      kMaxNameSize);
  }
  return fmt::format("{}/{}", get_snapshots_directory(data_directory), name);
}

Task<Result<bool>> check_snapshot_is_complete(const std::string& directory) {
  return check_path_exists(get_manifest_path(directory));
}

Task<Result<>> write_snapshot_manifest(const Snapshot& snapshot) {
  ByteBuffer serialized = co_await serialize_preemptibly<TableSchema>(snapshot.manifest);
  co_return co_await save_serialized_record(kManifestFormat, get_manifest_path(snapshot.directory),
                                            std::move(serialized));
}

Task<Result<Snapshot>> load_snapshot(std::string data_directory, std::string name) {
  CO_ASSIGN_OR_RETURN(std::string directory, get_snapshot_directory(data_directory, name));
  co_return co_await load_snapshot_directory(std::move(directory));
}

Task<Result<Snapshot>> load_snapshot_directory(std::string directory) {
  Snapshot snapshot{std::move(directory)};
  const std::string path = get_manifest_path(snapshot.directory);
  const Result<ByteBuffer> contents = co_await read_whole_file(path);
  if (!contents && contents.error().code == ErrorCode::not_found) {
    CO_ASSIGN_OR_RETURN(const bool is_present, co_await check_path_exists(snapshot.directory));
    co_return make_error(ErrorCode::not_found, "snapshot {} {}", snapshot.directory,
                         is_present ? "has no manifest: its creation or its copy is not finished"
                                    : "does not exist");
  }
  if (!contents) co_return std::unexpected(contents.error());
  CO_ASSIGN_OR_RETURN(snapshot.manifest,
                      unseal_record<SnapshotManifest>(kManifestFormat, *contents, path));
  // Format version 3 has lost spans only in its archives.
  if (auto& origin = snapshot.manifest.origin; origin && origin->lost_spans.empty()) {
    for (const storage::ManifestTable& archive : snapshot.manifest.archives) {
      std::ranges::copy(archive.lost_spans, std::back_inserter(origin->lost_spans));
    }
  }
  co_return snapshot;
}

Task<Result<std::vector<Snapshot>>> load_all_snapshots(std::string data_directory) {
  std::vector<Snapshot> snapshots;
  const auto entries = co_await list_directory(get_snapshots_directory(data_directory));
  if (!entries && entries.error().code == ErrorCode::not_found) co_return snapshots;
  CO_RETURN_IF_ERROR(entries);
  for (const DirectoryEntry& entry : *entries) {
    Result<Snapshot> snapshot = co_await load_snapshot_directory(
        fmt::format("{}/{}", get_snapshots_directory(data_directory), entry.name));
    if (snapshot) snapshots.push_back(std::move(*snapshot));
  }
  co_return snapshots;
}

template <typename Record>
Task<Result<SnapshotFile<Record>>> SnapshotFile<Record>::open_in_mode(const Snapshot& snapshot,
                                                                      size_t file_index,
                                                                      OpenMode mode) {
  SnapshotFile file;
  CO_ASSIGN_OR_RETURN(file.file_,
                      co_await open_file(fmt::format("{}/core{}.{}", snapshot.directory, file_index,
                                                     Record::kFileExtension),
                                         mode));
  if (const std::optional<SnapshotOrigin>& origin = snapshot.manifest.origin) {
    file.file_id_ = origin->compute_snapshot_id() + file_index;
  }
  co_return file;
}

template <typename Record>
Task<Result<SnapshotFile<Record>>> SnapshotFile<Record>::create(const Snapshot& snapshot,
                                                                size_t file_index) {
  return open_in_mode(snapshot, file_index, OpenMode::create);
}

template <typename Record>
Task<Result<SnapshotFile<Record>>> SnapshotFile<Record>::open(const Snapshot& snapshot,
                                                              size_t file_index) {
  const std::vector<uint64_t>& sizes = snapshot.manifest.*Record::kFileSizes;
  if (file_index >= sizes.size()) {
    co_return make_error(ErrorCode::corruption, "the manifest of {} lists no {} file for core {}",
                         snapshot.directory, Record::kFileExtension, file_index);
  }
  CO_ASSIGN_OR_RETURN(SnapshotFile file,
                      co_await open_in_mode(snapshot, file_index, OpenMode::read_only));
  if (file.file_.get_size() == sizes[file_index]) co_return file;
  co_return make_error(ErrorCode::corruption, "{} has {} bytes, expected {}", file.file_.get_path(),
                       file.file_.get_size(), sizes[file_index]);
}

template <typename Record>
Task<Result<>> SnapshotFile<Record>::append_record(Record record) {
  record.file_id = file_id_;
  const ByteBuffer sealed = seal_record(Record::kFormat, record);
  if (sealed.size() > kMaxRecordSize) {
    std::string source = "a logged batch";
    if constexpr (requires { record.table_id; })
      source = fmt::format("table id {}", record.table_id);
    co_return make_error(ErrorCode::invalid_argument,
                         "{} has a row of about {} bytes; a snapshot's limit is {}", source,
                         sealed.size(), kMaxRecordSize);
  }
  AlignedBuffer buffer(get_padded_size(sealed.size()));
  store_little_endian<uint32_t>(buffer.data(), sealed.size());
  char* const end = std::ranges::copy(sealed.view(), buffer.data() + sizeof(uint32_t)).out;
  std::fill(end, buffer.data() + buffer.size(), 0);
  CO_RETURN_IF_ERROR(co_await file_.write_at(offset_, buffer.view()));
  const uint64_t previous_offset = std::exchange(offset_, offset_ + buffer.size());
  if (offset_ / kSyncStepBytes == previous_offset / kSyncStepBytes) co_return Result<>();
  co_return co_await file_.sync_data();
}

template <typename Record>
Task<Result<Record>> SnapshotFile<Record>::read_next_record() {
  const std::string& path = file_.get_path();
  CO_ASSIGN_OR_RETURN(const AlignedBuffer prefix,
                      co_await file_.read_at(offset_, sizeof(uint32_t)));
  const size_t size = load_little_endian<uint32_t>(prefix.data());
  if (size == 0 || size > std::min<uint64_t>(kMaxRecordSize, file_.get_size() - offset_)) {
    co_return make_error(ErrorCode::corruption, "{}: invalid record size {} at offset {}", path,
                         size, offset_);
  }
  CO_ASSIGN_OR_RETURN(const AlignedBuffer sealed,
                      co_await file_.read_at(offset_ + sizeof(uint32_t), size));
  offset_ += get_padded_size(size);
  CO_ASSIGN_OR_RETURN(Record record, unseal_record<Record>(Record::kFormat, sealed.view(), path));
  if (record.file_id == file_id_) co_return record;
  co_return make_error(ErrorCode::corruption,
                       "{} belongs to another snapshot or core than its manifest expects", path);
}

template class SnapshotFile<SnapshotRecord>;
template class SnapshotFile<SnapshotIndexRecord>;
template class SnapshotFile<SnapshotBatchRecord>;

Task<Result<>> check_data_files(const Snapshot& snapshot) {
  for (size_t index = 0; index < snapshot.manifest.data_file_sizes.size(); ++index) {
    CO_RETURN_IF_ERROR(co_await SnapshotFile<SnapshotRecord>::open(snapshot, index));
  }
  for (size_t index = 0; index < snapshot.manifest.batch_file_sizes.size(); ++index) {
    CO_RETURN_IF_ERROR(co_await SnapshotFile<SnapshotBatchRecord>::open(snapshot, index));
  }
  for (size_t index = 0; index < snapshot.manifest.archives.size(); ++index) {
    CO_RETURN_IF_ERROR(co_await storage::check_archive_files(snapshot.manifest.archives[index],
                                                             snapshot.get_archive_prefix(index)));
  }
  co_return Result<>();
}

uint64_t compute_partition_hash(const convergence::ChunkPartition& partition) {
  return compute_hash(partition.data, compute_hash(partition.key));
}

Task<Result<SnapshotIndexCursor>> SnapshotIndexCursor::open(const Snapshot& snapshot,
                                                            size_t file_index) {
  SnapshotIndexCursor cursor;
  CO_ASSIGN_OR_RETURN(cursor.file_,
                      co_await SnapshotFile<SnapshotIndexRecord>::open(snapshot, file_index));
  co_return cursor;
}

Task<Result<>> SnapshotIndexCursor::load_hashes_at(Position position) {
  position_ = position;
  hashes_.clear();
  while (true) {
    for (; entry_index_ < record_.partition_hashes.size(); ++entry_index_) {
      const auto [token, hash] = record_.partition_hashes[entry_index_];
      if (Position(record_.table_id, token) > position) co_return Result<>();
      if (Position(record_.table_id, token) == position) hashes_.insert(hash);
    }
    if (file_.is_at_end()) co_return Result<>();
    CO_ASSIGN_OR_RETURN(record_, co_await file_.read_next_record());
    entry_index_ = 0;
  }
}

Task<Result<bool>> SnapshotIndexCursor::check_is_listed(
    TableId table_id, const convergence::ChunkPartition& partition) {
  const Position position(table_id, partition.token);
  if (position_ != position) CO_RETURN_IF_ERROR(co_await load_hashes_at(position));
  co_return hashes_.contains(compute_partition_hash(partition));
}

}  // namespace widecore::backup
