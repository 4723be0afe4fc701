#include "fuzz/damaged_store.h"

#include "runtime/aligned_buffer.h"
#include "storage/lsm/lsm_tree.h"
#include "storage/store.h"
#include "support/reference_partition.h"

namespace widecore::storage {
namespace {

constexpr TableId kTableId{1};
constexpr int kPartitionCount = 24;
constexpr size_t kMaxEditCount = 8;
constexpr size_t kSectorSize = 512;
constexpr uint32_t kByteLimit = 1_MiB;

enum class EditKind : uint8_t { overwrite, zero_sector, copy_sector, truncate, count };

Task<Result<std::unique_ptr<Store>>> open_store() {
  return Store::open({.directory = "/data", .memory_bytes = 1_MiB, .log_alignment = kSectorSize});
}

PartitionKey make_key(Bytes bytes) { return {kTableId, compute_token(bytes), bytes}; }

ByteBuffer make_partition(uint16_t row_count) {
  std::vector<Change> rows;
  rows.reserve(row_count);
  for (uint16_t index = 0; index < row_count; ++index) {
    rows.push_back({.position = make_row_position(0, index),
                    .liveness = {index + 1},
                    .value = std::string(100, static_cast<char>(index))});
  }
  return encode_changes(rows);
}

}  // namespace

DamagedStore::DamagedStore(std::string_view subdirectory) {
  simulation_.run_task(machine_, [&] { return write_partitions(); });
  machine_.cut_power();
  SimulatedDisk& disk = machine_.get_disk();
  paths_ = disk.list_files(fmt::format("/data/{}", subdirectory));
  std::erase_if(paths_, [&](const std::string& path) { return disk.read_file(path) == ""; });
  intact_disk_ = disk.take_snapshot();
}

Task<> DamagedStore::write_partitions() {
  Store& store = *(co_await open_store()).value().release();
  store.get_tree().get_context().select_format = [](TableId) {
    return SSTableFormat{SSTableIndex::kLatestFormatVersion, Compression::lz4};
  };
  for (int index = 0; index < kPartitionCount; ++index) {
    // The first partition is large enough to have row blocks.
    const auto& [key, partition] =
        *partitions_by_key_.emplace(std::to_string(index), make_partition(index == 0 ? 400 : index))
             .first;
    WIDECORE_ASSERT(co_await store.apply_mutation({make_key(key), partition}));
    if (index == kPartitionCount / 2) WIDECORE_ASSERT(co_await store.flush_memtables());
  }
}

void DamagedStore::apply_edits(Bytes input) {
  SimulatedDisk& disk = machine_.get_disk();
  ByteReader reader(input);
  for (size_t count = 0; count < kMaxEditCount && !reader.is_at_end(); ++count) {
    const std::string& path = paths_[reader.read_little_endian<uint8_t>() % paths_.size()];
    const auto kind = static_cast<EditKind>(reader.read_little_endian<uint8_t>() %
                                            std::to_underlying(EditKind::count));
    std::string contents = disk.read_file(path).value_or("");
    if (contents.empty()) continue;
    const size_t offset = reader.read_little_endian<uint32_t>() % contents.size();
    const size_t sector_offset = align_down(offset, kSectorSize);
    const size_t size = contents.size();
    const uint8_t argument = reader.read_little_endian<uint8_t>();
    if (kind == EditKind::overwrite) {
      const Bytes bytes = reader.read_bytes(argument % 16 + 1);
      contents.replace(offset, bytes.size(), bytes);
    } else if (kind == EditKind::zero_sector) {
      contents.replace(sector_offset, kSectorSize, kSectorSize, '\0');
    } else if (kind == EditKind::copy_sector) {
      const std::string sector =
          contents.substr(align_down(argument * kSectorSize % size, kSectorSize), kSectorSize);
      contents.replace(sector_offset, sector.size(), sector);
    }
    contents.resize(kind == EditKind::truncate ? offset : size);
    disk.write_file(path, contents);
  }
}

Task<> DamagedStore::check_partitions() {
  Result<std::unique_ptr<Store>> opened = co_await open_store();
  // Damage must not keep a node from starting, since it can recover from the other replicas.
  WIDECORE_ASSERT(opened, "{}", opened.error().message);
  Store& store = *opened->release();
  for (const auto& [key, partition] : partitions_by_key_) {
    const ReadCommand command{.key = make_key(key), .byte_limit = kByteLimit};
    ReadResult result;
    if (co_await store.read_partition(command, result)) {
      WIDECORE_ASSERT(result.partition.view() == partition.view(), "key {} has wrong data", key);
    }
  }
  const ScanCommand command{.table_id = kTableId, .byte_limit = kByteLimit};
  if (const Result<ScanResult> scan = co_await store.scan_partitions(command)) {
    WIDECORE_ASSERT(scan->partitions.size() == partitions_by_key_.size());
    for (const ScannedPartition& scanned : scan->partitions) {
      WIDECORE_ASSERT(scanned.result.partition.view() == partitions_by_key_.at(scanned.key).view());
    }
  }
}

void DamagedStore::check_damage(Bytes input) {
  machine_.get_disk().restore_snapshot(intact_disk_);
  apply_edits(input);
  simulation_.run_task(machine_, [&] { return check_partitions(); });
  machine_.cut_power();
}

}  // namespace widecore::storage
