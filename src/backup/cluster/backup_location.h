#pragma once

#include <absl/functional/any_invocable.h>

#include "backup/cluster/object_store.h"
#include "base/sealed_record.h"
#include "runtime/clock.h"
#include "runtime/task.h"

namespace widecore::backup {

// An ObjectStore for a core. It runs each request on the core's transfer thread, and repeats it for
// about half a minute after the first transient error. Errors of all functions: io_error. timeout:
// a directory has not answered for a minute.
class BackupLocation {
 public:
  // Errors: those of open_object_store().
  static Task<Result<BackupLocation>> open(std::string url, std::string s3_config_file);

  const std::string& get_url() const { return url_; }
  std::string format_url(std::string_view name) const;

  Task<Result<>> put_object(std::string name, ByteBuffer content);
  // Errors: not_found, corruption: it exceeds `max_size`.
  Task<Result<ByteBuffer>> get_object(std::string name, size_t max_size);
  // See ObjectStore::list_directory().
  Task<Result<DirectoryListing>> list_directory(std::string directory);

  // These store a `Record` as a sealed record of Record::kFormat.
  template <typename Record>
  Task<Result<>> put_record(std::string name, Record record);
  // Errors: not_found, corruption, unsupported_version.
  template <typename Record>
  Task<Result<Record>> get_record(std::string name);

 private:
  static constexpr size_t kMaxRecordSize = 256_MiB;

  // Calls `request` on the transfer thread. A record may hold a whole schema, so it is encoded and
  // decoded there too. `request` owns all that it uses, because it outlives a timeout.
  Task<Result<>> run_request(absl::AnyInvocable<Result<>()> request);
  // The same for a `request(ObjectStore&)` that returns a Result<T>.
  template <typename T, typename Request>
  Task<Result<T>> fetch_value(Request request);

  std::string url_;
  std::shared_ptr<ObjectStore> store_;
  Duration request_timeout_{};
};

template <typename T, typename Request>
Task<Result<T>> BackupLocation::fetch_value(Request request) {
  const auto value = std::make_shared<T>();
  CO_RETURN_IF_ERROR(co_await run_request([value, store = store_, request]() -> Result<> {
    ASSIGN_OR_RETURN(*value, request(*store));
    return {};
  }));
  co_return std::move(*value);
}

template <typename Record>
Task<Result<>> BackupLocation::put_record(std::string name, Record record) {
  return run_request([store = store_, name = std::move(name), record = std::move(record)] {
    return store->put_object(name, seal_record(Record::kFormat, record));
  });
}

template <typename Record>
Task<Result<Record>> BackupLocation::get_record(std::string name) {
  return fetch_value<Record>([name, url = format_url(name)](ObjectStore& store) -> Result<Record> {
    ASSIGN_OR_RETURN(const ByteBuffer content, store.get_object(name, kMaxRecordSize));
    return unseal_record<Record>(Record::kFormat, content, url);
  });
}

}  // namespace widecore::backup
