#pragma once

#include "cli/migrate/reader_process.h"
#include "cli/migrate/source_snapshots.h"

namespace widecore::migrate {

// Reads the merged SSTables of all replicas, with their row markers and tombstones.
// Errors: those of ReaderProcess, and protocol_error.
class SstableReader {
 public:
  explicit SstableReader(Migration migration) : migration_(migration) {}

  // Starts the process. It interprets the files by the source's present schema, as the source does.
  Task<Result<>> open_snapshots(const SourceSnapshots& snapshots);
  // Reads every file whole, and checks its checksum, its index and its origin. If that takes over a
  // second, it prints the progress and returns false, and the next call continues.
  Task<Result<bool>> verify_files();
  // Concurrent scans must differ in their last token.
  Task<Result<std::vector<Row>>> read_page(ScanCursor& cursor);

 private:
  const Migration migration_;
  ReaderProcess process_;
};

}  // namespace widecore::migrate
