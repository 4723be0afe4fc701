#pragma once

#include <absl/functional/function_ref.h>

#include "backup/cluster/object_store.h"
#include "base/sealed_record.h"
#include "runtime/task.h"

namespace widecore::backup {

// An ObjectStore for a core. It runs each request on the core's transfer thread, and repeats it for
// about half a minute after the first transient error. Errors of all functions: io_error.
class BackupLocation {
 public:
  // Errors: those of open_object_store().
  static Task<Result<BackupLocation>> open(std::string url, std::string s3_config_file);

  const std::string& get_url() const { return url_; }
  std::string format_url(std::string_view name) const;

  // `content` must stay valid until the task ends.
  Task<Result<>> put_object(std::string name, Bytes content);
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
  // decoded there too.
  Task<Result<>> run_request(absl::FunctionRef<Result<>()> request);

  std::string url_;
  std::unique_ptr<ObjectStore> store_;
};

template <typename Record>
Task<Result<>> BackupLocation::put_record(std::string name, Record record) {
  co_return co_await run_request(
      [&] { return store_->put_object(name, seal_record(Record::kFormat, record)); });
}

template <typename Record>
Task<Result<Record>> BackupLocation::get_record(std::string name) {
  Record record;
  CO_RETURN_IF_ERROR(co_await run_request([&]() -> Result<> {
    ASSIGN_OR_RETURN(const ByteBuffer content, store_->get_object(name, kMaxRecordSize));
    ASSIGN_OR_RETURN(record, unseal_record<Record>(Record::kFormat, content, format_url(name)));
    return {};
  }));
  co_return record;
}

}  // namespace widecore::backup
