#pragma once

#include <cstdint>
#include <string>

#include "base/result.h"
#include "runtime/task.h"

// The machine on which the process runs, real or simulated.
namespace widecore {

// A hash of the machine id, the host name and the absolute path of `directory`. It is never 0.
Task<uint64_t> read_machine_fingerprint(std::string directory);

// Maps and locks the file `path` on tmpfs until the process ends. The contents outlive the process,
// but not a reboot. A new file holds zeros.
// Errors: conflict: another process has mapped it. invalid_configuration: any other cause.
Task<Result<void*>> map_shared_memory(std::string path, size_t size_bytes);

}  // namespace widecore
