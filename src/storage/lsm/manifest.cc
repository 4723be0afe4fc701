#include "storage/lsm/manifest.h"

#include "base/checksum.h"
#include "base/logging.h"
#include "runtime/position_file.h"
#include "runtime/salvaging_read.h"
#include "runtime/scheduler.h"

namespace widecore::storage {
namespace {

constexpr Bytes kMagic = "WCMANIFS";
constexpr uint32_t kFormatVersion = 2;  // Each version only appends members.

struct DecodedCopy {
  uint64_t sequence_number = 0;
  ManifestContents contents;
  AlignedBuffer encoded;
};

AlignedBuffer pad_copy(Bytes encoded) {
  AlignedBuffer padded(align_up(encoded.size(), kDiskAlignment));
  std::memcpy(padded.data(), encoded.data(), encoded.size());
  std::memset(padded.data() + encoded.size(), 0, padded.size() - encoded.size());
  return padded;
}

AlignedBuffer encode_copy(uint64_t sequence_number, const ManifestContents& contents) {
  const ByteBuffer body = serialize(contents);
  ByteBuffer encoded(kMagic);
  append_little_endian(encoded, kFormatVersion);
  append_little_endian(encoded, sequence_number);
  append_little_endian<uint32_t>(encoded, body.size());
  encoded.append(body);
  append_little_endian(encoded, compute_crc32c(encoded));
  return pad_copy(encoded);
}

Task<Result<DecodedCopy>> read_copy(std::string path) {
  CO_ASSIGN_OR_RETURN(const File file, co_await open_file(path, OpenMode::read_only));
  CO_ASSIGN_OR_RETURN(const AlignedBuffer stored,
                      co_await read_or_salvage_range(file, 0, file.get_size()));
  ByteReader reader(stored.view());
  const Bytes magic = reader.read_bytes(kMagic.size());
  const auto version = reader.read_little_endian<uint32_t>();
  const auto sequence_number = reader.read_little_endian<uint64_t>();
  const Bytes body = reader.read_bytes(reader.read_little_endian<uint32_t>());
  const Bytes checked = stored.view().substr(0, stored.size() - reader.get_remaining().size());
  if (reader.read_little_endian<uint32_t>() != compute_crc32c(checked) || reader.has_failed() ||
      magic != kMagic) {
    co_return make_error(ErrorCode::corruption, "{}: truncated, or checksum mismatch", path);
  }
  if (version == 0 || version > kFormatVersion) {
    co_return make_error(ErrorCode::unsupported_version,
                         "{}: format version is {}, but this build reads 1 to {}", path, version,
                         kFormatVersion);
  }
  CO_ASSIGN_OR_RETURN(auto contents, deserialize<ManifestContents>(body));
  co_return DecodedCopy{sequence_number, std::move(contents),
                        pad_copy(stored.view().substr(0, checked.size() + sizeof(uint32_t)))};
}

}  // namespace

ManifestTable describe_table(TableId table_id, const TableVersion& version) {
  ManifestTable table{table_id, {}, version.lost_spans, version.compaction_cursor};
  for (const auto& run : version.runs) {
    auto& files = table.runs.emplace_back(ManifestRun{.id = run->id}).files;
    files.reserve(run->files.size());
    for (const RunFile& file : run->files) {
      files.push_back({file.sstable->get_descriptor(), file.span});
    }
  }
  return table;
}

std::string Manifest::get_path(size_t copy_index) const {
  return fmt::format("{}/manifest-{}", directory_, copy_index);
}

Task<Result<ManifestContents>> Manifest::recover_contents(
    bool may_create, std::optional<std::string> checkpoint_after_loss) {
  std::optional<DecodedCopy> newest;
  std::vector<size_t> missing_indexes;
  std::string problems;
  bool are_copies_equal = false;
  for (size_t index = 0; index < copies_.size(); ++index) {
    Result<DecodedCopy> copy = co_await read_copy(get_path(index));
    if (copy) {
      are_copies_equal = newest && newest->sequence_number == copy->sequence_number;
      if (newest && newest->sequence_number >= copy->sequence_number) continue;
      newest = std::move(*copy);
      first_copy_index_ = 1 - index;
      continue;
    }
    const Error& error = copy.error();
    if (error.code == ErrorCode::not_found) {
      missing_indexes.push_back(index);
    } else if (error.code != ErrorCode::corruption) {
      co_return std::unexpected(error);
    }
    problems += (problems.empty() ? "" : "; ") + error.message;
  }
  DecodedCopy recovered;
  if (newest) {
    if (!problems.empty()) log_warning("restoring a copy of the manifest: {}", problems);
    recovered = std::move(*newest);
  } else if (!may_create || missing_indexes.size() != copies_.size()) {
    if (!checkpoint_after_loss) {
      co_return make_error(ErrorCode::corruption, "no copy of the manifest is valid: {}", problems);
    }
    log_error("all SSTables are lost, because no copy of the manifest is valid: {}", problems);
    recovered.contents.checkpoint = std::move(*checkpoint_after_loss);
  }
  sequence_number_ = recovered.sequence_number;
  if (!is_retired_) {
    check_store_position(StorePosition::manifest_sequence, newest ? sequence_number_ + 1 : 0,
                         /*is_damaged=*/!newest);
  }
  for (const size_t index : missing_indexes) {
    const AlignedBuffer encoded = encode_copy(sequence_number_, recovered.contents);
    CO_RETURN_IF_ERROR(co_await replace_file(get_path(index), encoded.view()));
  }
  for (size_t index = 0; index < copies_.size(); ++index) {
    CO_ASSIGN_OR_RETURN(copies_[index], co_await open_file(get_path(index), OpenMode::read_write));
  }
  // After a killed process, what was read may not be durable yet.
  CO_RETURN_IF_ERROR(co_await copies_[1 - first_copy_index_].sync_data());
  CO_RETURN_IF_ERROR(co_await sync_directory(directory_));
  // A copy on write or a hole needs space. Equal copies prove that the write of the first one was
  // synced. They are written unchanged, so that they stay equal after a partial write.
  const Result<> stored = co_await (are_copies_equal ? write_copies(recovered.encoded.view())
                                                     : store_contents(recovered.contents));
  if (!stored && !(are_copies_equal && stored.error().code == ErrorCode::disk_full)) {
    co_return std::unexpected(stored.error());
  }
  record_position();
  co_return std::move(recovered.contents);
}

Task<Result<>> Manifest::store_contents(const ManifestContents& contents) {
  co_await yield_if_needed();
  const AlignedBuffer encoded = encode_copy(++sequence_number_, contents);
  CO_RETURN_IF_ERROR(co_await write_copies(encoded.view()));
  record_position();
  co_return {};
}

// Position 0 stands for no manifest.
void Manifest::record_position() const {
  if (!is_retired_) record_store_position(StorePosition::manifest_sequence, sequence_number_ + 1);
}

Task<Result<>> Manifest::write_copies(Bytes encoded) {
  for (size_t count = 0; count < copies_.size(); ++count) {
    CO_RETURN_IF_ERROR(co_await copies_[first_copy_index_].write_synced_at(0, encoded));
    first_copy_index_ = 1 - first_copy_index_;
  }
  co_return {};
}

}  // namespace widecore::storage
