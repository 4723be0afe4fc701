#include "backup/cluster/backup_location.h"

#include "runtime/timer.h"
#include "runtime/transfer_thread.h"

namespace widecore::backup {
namespace {

constexpr Duration kMinRetryDelay = 100ms;
constexpr Duration kMaxRetryDelay = 4s;
constexpr Duration kRetryTimeout = 30s;

}  // namespace

Task<Result<BackupLocation>> BackupLocation::open(std::string url, std::string s3_config_file) {
  BackupLocation location;
  CO_RETURN_IF_ERROR(co_await location.run_request([&]() -> Result<> {
    ASSIGN_OR_RETURN(location.store_, open_object_store(url, s3_config_file));
    return {};
  }));
  location.url_ = std::move(url);
  co_return location;
}

std::string BackupLocation::format_url(std::string_view name) const {
  return fmt::format("{}{}{}", url_, url_.ends_with('/') ? "" : "/", name);
}

Task<Result<>> BackupLocation::run_request(absl::FunctionRef<Result<>()> request) {
  MonotonicTime deadline = kNoDeadline;
  for (Duration delay = kMinRetryDelay;; delay = std::min(2 * delay, kMaxRetryDelay)) {
    Result<> status;
    co_await run_on_transfer_thread([&] { status = request(); });
    if (status || status.error().code != ErrorCode::unavailable) co_return status;
    deadline = std::min(deadline, get_monotonic_time() + kRetryTimeout);
    if (get_monotonic_time() + delay >= deadline) {
      co_return make_error(ErrorCode::io_error, "{}", status.error().message);
    }
    co_await sleep_for(delay);
  }
}

Task<Result<>> BackupLocation::put_object(std::string name, Bytes content) {
  co_return co_await run_request([&] { return store_->put_object(name, content); });
}

Task<Result<ByteBuffer>> BackupLocation::get_object(std::string name, size_t max_size) {
  ByteBuffer content;
  CO_RETURN_IF_ERROR(co_await run_request([&]() -> Result<> {
    ASSIGN_OR_RETURN(content, store_->get_object(name, max_size));
    return {};
  }));
  co_return content;
}

Task<Result<DirectoryListing>> BackupLocation::list_directory(std::string directory) {
  DirectoryListing listing;
  CO_RETURN_IF_ERROR(co_await run_request([&]() -> Result<> {
    ASSIGN_OR_RETURN(listing, store_->list_directory(directory));
    return {};
  }));
  co_return listing;
}

}  // namespace widecore::backup
