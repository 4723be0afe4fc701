#pragma once

#include <string>

#include "base/result.h"
#include "runtime/task.h"

// The entries of a StoreOptions::directory.
namespace widecore::storage {

inline std::string get_log_directory(const std::string& directory) { return directory + "/log"; }
inline std::string get_sstable_directory(const std::string& directory) {
  return directory + "/sstables";
}

// A store's log is created after its manifest, so any file of it proves that a manifest existed.
// The records cannot, because imported SSTables bypass the log. Errors of both: io_error.
Task<Result<bool>> check_log_has_files(std::string directory);
// False if the store was never opened, or has lost both its log and its SSTable directory.
Task<Result<bool>> check_store_has_files(std::string directory);

}  // namespace widecore::storage
