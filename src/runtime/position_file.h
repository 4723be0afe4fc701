#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"
#include "runtime/task.h"

// The position file records how far the data directory of this process has been written. It is
// mapped from tmpfs, so it survives the process, but not a reboot, and no disk image contains it.
// The next process compares it with the disk; see docs/internals/runtime.md.
//
// Updates are plain stores. Until open_position_file() has succeeded they do nothing, and the
// verdict is `absent`.
namespace widecore {

enum class PositionVerdict : uint8_t {
  absent,       // There is no evidence: after a reboot, a move, or damage to the disk.
  valid,        // The disk has everything that the last process at this address acknowledged.
  rolled_back,  // The disk is an earlier state of what that process had.
};

// What the last process left. It is constant once all stores are open.
struct PositionEvidence {
  PositionVerdict verdict = PositionVerdict::absent;
  // Set only if `valid`: the last value of record_unverified_spans(). Unset means all spans.
  std::optional<ByteBuffer> unverified_spans;
  // True only if `valid`: record_raft_state_verified() was called.
  bool is_raft_state_verified = false;
  // The verdict `valid` holds only for a process that has the metadata of this epoch.
  uint64_t min_metadata_epoch = 0;
};

struct PositionFileOptions {
  std::string path;  // In the runtime directory.
  // Sealed records in the data directory. Each replace_file() of one records a hash of it. One of
  // them must hold the boot id.
  std::vector<std::string> tracked_paths;
  // The file is not valid for a process with another fingerprint or other `tracked_paths`.
  uint64_t machine_fingerprint = 0;
  uint64_t disk_boot_id = 0;  // The last process according to the disk, or 0 if that is unknown.
};

// Compares the file with the disk, and takes it over for this process. Call it on core 0, after
// locking the data directory and before changing it.
// Errors: those of map_shared_memory(), and io_error.
Task<Result<>> open_position_file(PositionFileOptions options);

// The functions of this group are for core 0.
PositionEvidence get_position_evidence();
// Call it when the disk has the id of this process.
void record_boot(uint64_t boot_id);
// Until this call, a `rolled_back` verdict is repeated at the next start.
void record_rollback_handled();
// Turns a `valid` verdict into `absent`, because another process may have run as this node.
void invalidate_position_file();
// A valid file keeps the last process's values of these two; any other starts without them.
void record_unverified_spans(Bytes serialized_spans);
void record_raft_state_verified();

// What a process may act on before it is on disk.
enum class UnsavedState : uint8_t { loss, address_claims };
// If the process ends while any kind is unsaved, the next verdict is not `valid`. Core 0 only.
void record_unsaved_state(UnsavedState kind, bool is_unsaved);
// Call the first before acting on metadata that is not on disk. It raises the `min_metadata_epoch`
// of the next processes until the second is called with at least that `epoch`. Core 0 only.
void record_unsaved_metadata_epoch(uint64_t epoch);
void record_saved_metadata_epoch(uint64_t epoch);

// Numbers of each core's store that never decrease.
enum class StorePosition : uint8_t { log_sequence, manifest_sequence };
// Compares the value that the calling core has recovered with the recorded one.
// A lower value is a rollback, unless the store has detected that it `is_damaged`.
void check_store_position(StorePosition kind, uint64_t value, bool is_damaged);
// Call it when `value` is durable, before acknowledging anything that depends on it.
void record_store_position(StorePosition kind, uint64_t value);

// A lineage is one unbroken history of a core's store, across processes. It ends whenever the store
// may lack something that it once had, or that its process had sent to another node.
struct StoreLineage {
  uint64_t id = 0;  // 0 if the last one has ended.
  int64_t start_microseconds = 0;
};
// These are for the calling core. Returns nothing if the process has no position file.
std::optional<StoreLineage> find_store_lineage();
void record_store_lineage(StoreLineage lineage);
// If the process ends while `write_count` is not 0, so does the lineage.
void record_unsynced_lineage_writes(uint64_t write_count);

// The steps of replace_file(), which reports them itself.
enum class ReplacementStep : uint8_t { written, renamed, synced };
void record_file_replacement(const std::string& path, Bytes contents, ReplacementStep step);

}  // namespace widecore
