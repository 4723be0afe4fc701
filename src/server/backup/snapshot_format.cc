#include "server/backup/snapshot_format.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "runtime/preemptible_serialization.h"
#include "runtime/record_file.h"

namespace widecore::server {
namespace {

constexpr RecordFormat kManifestFormat{"WCSNAPMF", 1};
constexpr RecordFormat kRecordFormat{"WCSNAPDT", 1};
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

std::string get_snapshot_data_path(const std::string& directory, size_t file_index) {
  return fmt::format("{}/core{}.data", directory, file_index);
}

Task<Result<bool>> check_snapshot_is_complete(const std::string& directory) {
  return check_path_exists(get_manifest_path(directory));
}

Task<Result<>> write_snapshot_manifest(std::string directory, const SnapshotManifest& manifest) {
  ByteBuffer serialized = co_await serialize_preemptibly<TableSchema>(manifest);
  co_return co_await save_serialized_record(kManifestFormat, get_manifest_path(directory),
                                            std::move(serialized));
}

Task<Result<SnapshotManifest>> read_snapshot_manifest(std::string directory) {
  co_return co_await load_record_file<SnapshotManifest>(kManifestFormat,
                                                        get_manifest_path(directory));
}

Task<Result<>> append_snapshot_record(File& file, const SnapshotRecord& record) {
  const ByteBuffer sealed = seal_record(kRecordFormat, record);
  AlignedBuffer buffer(get_padded_size(sealed.size()));
  store_little_endian<uint32_t>(buffer.data(), sealed.size());
  char* const end = std::ranges::copy(sealed.view(), buffer.data() + sizeof(uint32_t)).out;
  std::fill(end, buffer.data() + buffer.size(), 0);
  co_return co_await file.write_at(file.get_size(), buffer.view());
}

Task<Result<SnapshotRecord>> read_snapshot_record(const File& file, uint64_t& offset) {
  CO_ASSIGN_OR_RETURN(const AlignedBuffer prefix, co_await file.read_at(offset, sizeof(uint32_t)));
  const size_t size = load_little_endian<uint32_t>(prefix.data());
  if (size == 0 || size > std::min<uint64_t>(kMaxRecordSize, file.get_size() - offset)) {
    co_return make_error(ErrorCode::corruption, "{}: invalid record size {} at offset {}",
                         file.get_path(), size, offset);
  }
  CO_ASSIGN_OR_RETURN(const AlignedBuffer sealed,
                      co_await file.read_at(offset + sizeof(uint32_t), size));
  offset += get_padded_size(size);
  co_return unseal_record<SnapshotRecord>(kRecordFormat, sealed.view(), file.get_path());
}

}  // namespace widecore::server
