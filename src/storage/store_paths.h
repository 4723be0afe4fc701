#pragma once

#include <string>

// The entries of a StoreOptions::directory.
namespace widecore::storage {

inline std::string get_log_directory(const std::string& directory) { return directory + "/log"; }
inline std::string get_sstable_directory(const std::string& directory) {
  return directory + "/sstables";
}

}  // namespace widecore::storage
