#pragma once

#include "storage/log/commit_log.h"
#include "storage/store.h"

// Reads the directory of a Store that was written with another core count. No Store may have it
// open, and calls for one directory must not overlap.
namespace widecore::storage {

struct RetiredLogBounds {
  LogSequence flushed_sequence;
  LogSequence last_sequence;
  size_t max_record_size = 0;  // Of the unflushed batches.
};

// `record_loss` is as in CommitLog::recover_records(), and is also called for an earlier loss.
// Errors: io_error, unsupported_version, and those of `record_loss`.
Task<Result<RetiredLogBounds>> inspect_retired_store(std::string directory,
                                                     CommitLog::LossRecorder record_loss);

// Returns the origin of a record's copy, which must not be longer than its own.
using OriginConverter = std::function<ByteBuffer(const LogRecord&)>;

struct ImportOptions {
  OriginConverter convert_origin;
  // The store may have a partial copy from an interrupted import, with which a merge frees space.
  bool is_resumed = false;
};

// Durably copies the data whose tokens `store` owns into it. Unflushed records are logged again,
// unless they exceed Store::get_max_record_size() and therefore become SSTables.
// Repeating it changes no result. Returns the spans that are incomplete because of corruption.
// Call inspect_retired_store() first. Errors: disk_full, io_error, unsupported_version.
Task<Result<std::vector<LostSpan>>> import_retired_store(std::string directory, Store& store,
                                                         ImportOptions options = {});

// Logs the flushed records from `first_sequence` on again in `store`, if it owns their tokens and
// `should_copy` accepts them. That must refuse any record whose covering tombstone may be purged.
// Returns false if such a record is missing or too large. Errors: as for import_retired_store().
Task<Result<bool>> copy_flushed_records(std::string directory, LogSequence first_sequence,
                                        LogSequence flushed_sequence,
                                        absl::FunctionRef<bool(const LogRecord&)> should_copy,
                                        Store& store);

}  // namespace widecore::storage
