#include "runtime/position_file.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <cstring>

#include "base/logging.h"
#include "base/sealed_record.h"
#include "runtime/core/core.h"
#include "runtime/machine.h"
#include "runtime/reserved_file.h"

namespace widecore {
namespace {

constexpr uint64_t kFormatId = 0x3130'534f'5043'5757;  // Changes with the layout of Contents.
constexpr size_t kMaxCoreCount = 256;
constexpr size_t kMaxFileCount = kMaxCoreCount + 32;
constexpr size_t kMaxBootCount = 32;
constexpr size_t kMaxSpanBytes = 48_KiB;
// Stands for a file that is missing or fails its checksum.
constexpr uint64_t kNoHash = 0;

// The words of a core that follow those of StorePosition.
constexpr size_t kLineageIdIndex = 5;
constexpr size_t kLineageStartIndex = 6;
constexpr size_t kUnsyncedWriteCountIndex = 7;

// Set in `unsaved_state_mask` while `unsaved_metadata_epoch` applies. Release 0.4.0 lacks that
// word, and invalidates a file with this bit.
constexpr uint64_t kUnsavedEpochBit = uint64_t{1} << 63;

// A process may be killed between any two stores, so their order matters.
using Word = std::atomic<uint64_t>;
// By ReplacementStep: the last contents that have completed it. The disk may have any of them.
using FileHashes = std::array<Word, 3>;

// The mapped bytes. All zeros mean no evidence.
struct Contents {
  Word format_id;
  Word owner_hash;  // 0 while the members below do not describe the disk.
  Word has_unhandled_rollback;
  Word unsaved_state_mask;
  Word is_raft_state_verified;
  Word boot_count;
  std::array<Word, kMaxBootCount> boot_ids;  // A ring buffer.
  Word unsaved_metadata_epoch;               // It occupies what was padding in release 0.4.0.
  // By core and StorePosition. Each core has its own cache line.
  alignas(64) std::array<std::array<Word, 8>, kMaxCoreCount> store_positions;
  std::array<FileHashes, kMaxFileCount> file_hashes;
  Word span_byte_count;  // 0 stands for all spans.
  std::array<char, kMaxSpanBytes> span_bytes;
};

static_assert(offsetof(Contents, store_positions) == 320);

uint64_t get_unsaved_epoch(const Contents& contents) {
  return (contents.unsaved_state_mask & kUnsavedEpochBit) != 0
             ? contents.unsaved_metadata_epoch.load()
             : 0;
}

Task<Result<uint64_t>> hash_sealed_file(std::string path) {
  const Result<ByteBuffer> contents = co_await read_whole_file(path);
  if (!contents && contents.error().code == ErrorCode::not_found) co_return kNoHash;
  if (!contents) co_return std::unexpected(contents.error());
  const Bytes record = remove_file_padding(*contents);
  ByteReader reader(record);
  const Bytes checked = reader.read_bytes(record.size() - sizeof(uint32_t));
  const bool is_intact =
      reader.read_little_endian<uint32_t>() == compute_crc32c(checked) && !reader.has_failed();
  co_return is_intact ? compute_hash(*contents) : kNoHash;
}

}  // namespace

// Shared by the cores. Each writes only its own store positions and the hashes of its own files.
class PositionFile {
 public:
  PositionFile(Contents& mapped_contents, PositionFileOptions options)
      : contents(mapped_contents), options_(std::move(options)) {}

  // `disk_hashes` are those of the tracked paths.
  void take_over(const std::vector<uint64_t>& disk_hashes) {
    if (contents.format_id != kFormatId) {
      std::memset(static_cast<void*>(&contents), 0, sizeof(contents));
      contents.format_id = kFormatId;
    }
    const uint64_t owner_hash = compute_owner_hash();
    const bool has_same_owner = contents.owner_hash == owner_hash;
    bool has_same_files = has_same_owner;
    const bool has_last_boot = has_same_owner && is_last_boot(options_.disk_boot_id);
    for (size_t index = 0; index < disk_hashes.size(); ++index) {
      if (contains_value(contents.file_hashes[index], disk_hashes[index])) continue;
      has_same_files = false;
      if (has_last_boot && disk_hashes[index] != kNoHash) {
        record_rollback(options_.tracked_paths[index] + " is not the last version");
      }
    }
    if (!has_same_files && !is_last_boot(options_.disk_boot_id)) {
      if (options_.disk_boot_id != 0 && contains_value(contents.boot_ids, options_.disk_boot_id)) {
        record_rollback("it lacks the last start of this node");
      } else {
        // The disk is empty, another node's, or has been used elsewhere.
        for (Word& boot_id : contents.boot_ids) boot_id = 0;
        contents.has_unhandled_rollback = 0;
      }
    }
    if (!has_same_files || (contents.unsaved_state_mask & ~kUnsavedEpochBit) != 0) {
      invalidate();
      contents.unsaved_state_mask = 0;
    }
    min_metadata_epoch_ = get_unsaved_epoch(contents);
    for (auto& words : contents.store_positions) {
      if (words[kUnsyncedWriteCountIndex] != 0) words[kLineageIdIndex] = 0;
      words[kUnsyncedWriteCountIndex] = 0;
    }
    if (!has_same_files && !has_last_boot) {
      contents.owner_hash = 0;
      for (CoreId core = 0; core < kMaxCoreCount; ++core) clear_store_positions(core);
    }
    for (size_t index = 0; index < disk_hashes.size(); ++index) {
      for (Word& hash : contents.file_hashes[index]) hash = disk_hashes[index];
    }
    contents.owner_hash = owner_hash;
    if (const size_t size = contents.span_byte_count; size != 0 && size <= kMaxSpanBytes) {
      inherited_spans_.emplace(contents.span_bytes.data(), size);
    }
    was_raft_state_verified_ = contents.is_raft_state_verified != 0;
    if (contents.has_unhandled_rollback != 0) is_rolled_back_ = true;
  }

  // The file keeps following the disk, but vouches for none of its contents.
  void invalidate() {
    contents.span_byte_count = 0;
    contents.is_raft_state_verified = 0;
    for (auto& words : contents.store_positions) words[kLineageIdIndex] = 0;
    is_valid_ = false;
  }

  void record_rollback(std::string_view reason) {
    log_error("the data directory is an old copy, according to {}: {}", options_.path, reason);
    invalidate();
    contents.has_unhandled_rollback = 1;
    is_rolled_back_ = true;
  }

  void clear_store_positions(CoreId core) {
    for (Word& position : contents.store_positions[core]) position = 0;
  }

  PositionEvidence get_evidence() const {
    if (is_rolled_back_) return {.verdict = PositionVerdict::rolled_back};
    if (!is_valid_) return {};
    return {PositionVerdict::valid, std::optional<ByteBuffer>(inherited_spans_),
            was_raft_state_verified_, min_metadata_epoch_};
  }

  FileHashes* find_file_hashes(const std::string& path) {
    const auto found = std::ranges::find(options_.tracked_paths, path);
    if (found == options_.tracked_paths.end()) return nullptr;
    return &contents.file_hashes[found - options_.tracked_paths.begin()];
  }

  Contents& contents;

 private:
  static bool contains_value(std::span<const Word> words, uint64_t value) {
    return std::ranges::any_of(words, [value](const Word& word) { return word == value; });
  }

  bool is_last_boot(uint64_t boot_id) const {
    return boot_id != 0 && contents.boot_ids[contents.boot_count % kMaxBootCount] == boot_id;
  }

  uint64_t compute_owner_hash() const {
    return compute_hash(serialize(options_.tracked_paths), options_.machine_fingerprint) | 1;
  }

  const PositionFileOptions options_;
  std::optional<std::string> inherited_spans_;
  bool was_raft_state_verified_ = false;
  uint64_t min_metadata_epoch_ = 0;
  std::atomic<bool> is_valid_ = true;
  std::atomic<bool> is_rolled_back_ = false;
};

namespace {

PositionFile* find_position_file() { return get_current_core().position_file.get(); }

}  // namespace

Task<Result<>> open_position_file(PositionFileOptions options) {
  WIDECORE_ASSERT(
      get_core_count() <= kMaxCoreCount && options.tracked_paths.size() <= kMaxFileCount,
      "core_count={} file_count={}", get_core_count(), options.tracked_paths.size());
  std::vector<uint64_t> disk_hashes;
  for (const std::string& path : options.tracked_paths) {
    CO_ASSIGN_OR_RETURN(const uint64_t hash, co_await hash_sealed_file(path));
    disk_hashes.push_back(hash);
  }
  CO_ASSIGN_OR_RETURN(void* const memory,
                      co_await map_shared_memory(options.path, sizeof(Contents)));
  const auto file =
      std::make_shared<PositionFile>(*static_cast<Contents*>(memory), std::move(options));
  file->take_over(disk_hashes);
  co_await run_on_all_cores([&] { get_current_core().position_file = file; });
  co_return {};
}

PositionEvidence get_position_evidence() {
  const PositionFile* const file = find_position_file();
  return file == nullptr ? PositionEvidence() : file->get_evidence();
}

void record_boot(uint64_t boot_id) {
  PositionFile* const file = find_position_file();
  if (file == nullptr) return;
  file->contents.boot_ids[(file->contents.boot_count + 1) % kMaxBootCount] = boot_id;
  ++file->contents.boot_count;
}

void record_rollback_handled() {
  if (PositionFile* const file = find_position_file()) file->contents.has_unhandled_rollback = 0;
}

void invalidate_position_file() {
  if (PositionFile* const file = find_position_file()) file->invalidate();
}

void record_unverified_spans(Bytes serialized_spans) {
  PositionFile* const file = find_position_file();
  if (file == nullptr) return;
  Contents& contents = file->contents;
  if (serialized_spans == Bytes(contents.span_bytes.data(), contents.span_byte_count)) return;
  // Unlike a store, the exchange also precedes the copy below.
  contents.span_byte_count.exchange(0);
  if (serialized_spans.size() > kMaxSpanBytes) return;
  std::ranges::copy(serialized_spans, contents.span_bytes.begin());
  contents.span_byte_count = serialized_spans.size();
}

void record_raft_state_verified() {
  if (PositionFile* const file = find_position_file()) file->contents.is_raft_state_verified = 1;
}

void record_unsaved_state(UnsavedState kind, bool is_unsaved) {
  PositionFile* const file = find_position_file();
  if (file == nullptr) return;
  const uint64_t bit = uint64_t{1} << std::to_underlying(kind);
  Word& mask = file->contents.unsaved_state_mask;
  mask = is_unsaved ? mask | bit : mask & ~bit;
}

void record_unsaved_metadata_epoch(uint64_t epoch) {
  PositionFile* const file = find_position_file();
  if (file == nullptr) return;
  file->contents.unsaved_metadata_epoch = std::max(epoch, get_unsaved_epoch(file->contents));
  file->contents.unsaved_state_mask |= kUnsavedEpochBit;
}

void record_saved_metadata_epoch(uint64_t epoch) {
  PositionFile* const file = find_position_file();
  if (file == nullptr || epoch < get_unsaved_epoch(file->contents)) return;
  file->contents.unsaved_state_mask &= ~kUnsavedEpochBit;
}

void check_store_position(StorePosition kind, uint64_t value, bool is_damaged) {
  PositionFile* const file = find_position_file();
  if (file == nullptr) return;
  const uint64_t recorded = file->contents.store_positions[get_core_id()][std::to_underlying(kind)];
  if (value >= recorded) return;
  if (is_damaged) {
    file->invalidate();
  } else {
    file->record_rollback(fmt::format("the {} of core {} ends at sequence {} instead of {}",
                                      kind == StorePosition::log_sequence ? "log" : "manifest",
                                      get_core_id(), value, recorded));
  }
  file->clear_store_positions(get_core_id());
}

void record_store_position(StorePosition kind, uint64_t value) {
  PositionFile* const file = find_position_file();
  if (file == nullptr) return;
  file->contents.store_positions[get_core_id()][std::to_underlying(kind)].store(
      value, std::memory_order_release);
}

std::optional<StoreLineage> find_store_lineage() {
  const PositionFile* const file = find_position_file();
  if (file == nullptr) return std::nullopt;
  const auto& words = file->contents.store_positions[get_core_id()];
  return StoreLineage{words[kLineageIdIndex], static_cast<int64_t>(words[kLineageStartIndex])};
}

void record_store_lineage(StoreLineage lineage) {
  PositionFile* const file = find_position_file();
  if (file == nullptr) return;
  auto& words = file->contents.store_positions[get_core_id()];
  words[kLineageIdIndex] = 0;
  words[kLineageStartIndex] = lineage.start_microseconds;
  words[kLineageIdIndex] = lineage.id;
}

void record_unsynced_lineage_writes(uint64_t write_count) {
  PositionFile* const file = find_position_file();
  if (file == nullptr) return;
  file->contents.store_positions[get_core_id()][kUnsyncedWriteCountIndex].store(
      write_count, std::memory_order_release);
}

void record_file_replacement(const std::string& path, Bytes contents, ReplacementStep step) {
  PositionFile* const file = find_position_file();
  FileHashes* const hashes = file == nullptr ? nullptr : file->find_file_hashes(path);
  if (hashes == nullptr) return;
  const size_t index = std::to_underlying(step);
  (*hashes)[index] = index == 0 ? compute_hash(contents) : (*hashes)[index - 1].load();
}

}  // namespace widecore
