#include "storage/store_paths.h"

#include "runtime/file.h"

namespace widecore::storage {
namespace {

Task<Result<bool>> check_directory_has_entries(std::string directory) {
  const Result<std::vector<DirectoryEntry>> entries = co_await list_directory(std::move(directory));
  if (!entries && entries.error().code == ErrorCode::not_found) co_return false;
  CO_RETURN_IF_ERROR(entries);
  co_return !entries->empty();
}

}  // namespace

Task<Result<bool>> check_log_has_files(std::string directory) {
  co_return co_await check_directory_has_entries(get_log_directory(directory));
}

Task<Result<bool>> check_store_has_files(std::string directory) {
  CO_ASSIGN_OR_RETURN(const bool has_log, co_await check_log_has_files(directory));
  if (has_log) co_return true;
  co_return co_await check_directory_has_entries(get_sstable_directory(directory));
}

}  // namespace widecore::storage
