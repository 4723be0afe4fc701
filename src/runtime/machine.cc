#include "runtime/machine.h"

#include <cerrno>
#include <system_error>

#include "base/checksum.h"
#include "runtime/core/core.h"

namespace widecore {

Task<uint64_t> read_machine_fingerprint(std::string directory) {
  FileDriver& driver = get_current_core().get_backend().get_file_driver();
  std::string location;
  co_await driver.run_blocking_job(directory,
                                   [&] { location = driver.describe_location(directory); });
  co_return compute_hash(location) | 1;
}

Task<DirectoryIdentity> identify_directory(std::string path) {
  FileDriver& driver = get_current_core().get_backend().get_file_driver();
  DirectoryIdentity identity;
  co_await driver.run_blocking_job(path, [&] { identity = driver.identify_directory(path); });
  co_return identity;
}

Task<Result<void*>> map_shared_memory(std::string path, size_t size_bytes) {
  FileDriver& driver = get_current_core().get_backend().get_file_driver();
  SystemResult<void*> memory;
  co_await driver.run_blocking_job(path,
                                   [&] { memory = driver.map_shared_memory(path, size_bytes); });
  if (memory) co_return *memory;
  if (memory.error() == EWOULDBLOCK) {
    co_return make_error(ErrorCode::conflict, "{} is in use by another process", path);
  }
  co_return make_error(ErrorCode::invalid_configuration, "cannot map {}: {}", path,
                       memory.error() == EMEDIUMTYPE
                           ? "its filesystem is not tmpfs"
                           : std::generic_category().message(memory.error()));
}

}  // namespace widecore
