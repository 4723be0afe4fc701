#include "backup/cluster/backup_location.h"

#include "runtime/synchronization.h"
#include "runtime/timer.h"
#include "runtime/transfer_thread.h"

namespace widecore::backup {
namespace {

constexpr Duration kMinRetryDelay = 100ms;
constexpr Duration kMaxRetryDelay = 4s;
constexpr Duration kRetryTimeout = 30s;
// A call to a network filesystem may never return.
constexpr Duration kStallTimeout = 1min;
// The S3 client itself abandons a transfer that makes no progress.
constexpr Duration kS3RequestTimeout = 2h;

struct PendingRequest {
  absl::AnyInvocable<Result<>()> function;
  Result<> status;
  Event has_ended;
};

Task<> execute_request(std::shared_ptr<PendingRequest> request) {
  co_await run_on_transfer_thread([&] { request->status = request->function(); });
  request->has_ended.set();
}

}  // namespace

Task<Result<BackupLocation>> BackupLocation::open(std::string url, std::string s3_config_file) {
  BackupLocation location;
  location.url_ = url;
  // This request also finds a transfer thread that an earlier one still blocks.
  location.request_timeout_ = kStallTimeout;
  const auto store = std::make_shared<std::unique_ptr<ObjectStore>>();
  CO_RETURN_IF_ERROR(co_await location.run_request([=]() -> Result<> {
    ASSIGN_OR_RETURN(*store, open_object_store(url, s3_config_file));
    return {};
  }));
  location.store_ = std::move(*store);
  if (url.starts_with(kS3Scheme)) location.request_timeout_ = kS3RequestTimeout;
  co_return location;
}

std::string BackupLocation::format_url(std::string_view name) const {
  return fmt::format("{}{}{}", url_, url_.ends_with('/') ? "" : "/", name);
}

Task<Result<>> BackupLocation::run_request(absl::AnyInvocable<Result<>()> request) {
  const auto pending = std::make_shared<PendingRequest>();
  pending->function = std::move(request);
  MonotonicTime deadline = kNoDeadline;
  for (Duration delay = kMinRetryDelay;; delay = std::min(2 * delay, kMaxRetryDelay)) {
    pending->has_ended.reset();
    spawn(execute_request(pending));
    if (!co_await pending->has_ended.wait_for(request_timeout_)) {
      co_return make_error(ErrorCode::timeout, "a request to {} has not ended within {} s", url_,
                           request_timeout_ / 1s);
    }
    const Result<>& status = pending->status;
    if (status || status.error().code != ErrorCode::unavailable) co_return status;
    deadline = std::min(deadline, get_monotonic_time() + kRetryTimeout);
    if (get_monotonic_time() + delay >= deadline) {
      co_return make_error(ErrorCode::io_error, "{}", status.error().message);
    }
    co_await sleep_for(delay);
  }
}

Task<Result<>> BackupLocation::put_object(std::string name, ByteBuffer content) {
  return run_request([store = store_, name = std::move(name), content = std::move(content)] {
    return store->put_object(name, content);
  });
}

Task<Result<ByteBuffer>> BackupLocation::get_object(std::string name, size_t max_size) {
  return fetch_value<ByteBuffer>([name = std::move(name), max_size](ObjectStore& store) {
    return store.get_object(name, max_size);
  });
}

Task<Result<DirectoryListing>> BackupLocation::list_directory(std::string directory) {
  return fetch_value<DirectoryListing>([directory = std::move(directory)](ObjectStore& store) {
    return store.list_directory(directory);
  });
}

}  // namespace widecore::backup
