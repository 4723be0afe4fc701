#pragma once

#include <cstdint>
#include <string>

#include "base/result.h"
#include "base/serialization.h"
#include "runtime/task.h"

// The machine on which the process runs, real or simulated.
namespace widecore {

// A hash of the machine id, the host name and the absolute path of `directory`. It is never 0.
Task<uint64_t> read_machine_fingerprint(std::string directory);

// Distinguishes the directories that one path names in different mount namespaces.
struct DirectoryIdentity {
  std::string kernel_boot_id;
  uint64_t device = 0;  // This and `inode` are 0 if the directory is inaccessible.
  uint64_t inode = 0;
  WIDECORE_FIELDS(kernel_boot_id, device, inode)

  bool operator==(const DirectoryIdentity&) const = default;
};

Task<DirectoryIdentity> identify_directory(std::string path);

// Maps and locks the file `path` on tmpfs until the process ends. The contents outlive the process,
// but not a reboot. A new file holds zeros.
// Errors: conflict: another process has mapped it. invalid_configuration: any other cause.
Task<Result<void*>> map_shared_memory(std::string path, size_t size_bytes);

}  // namespace widecore
