#pragma once

#include <string>

#include "base/sealed_record.h"
#include "runtime/file.h"
#include "runtime/reserved_file.h"

// Files that hold one sealed record.
namespace widecore {

// `T` must not have Bytes members. Errors: not_found, corruption, unsupported_version, io_error.
template <typename T>
Task<Result<T>> load_record_file(RecordFormat format, std::string path) {
  CO_ASSIGN_OR_RETURN(const ByteBuffer contents, co_await read_whole_file(path));
  co_return unseal_record<T>(format, remove_file_padding(contents), path);
}

// Replaces the file atomically and durably. Errors: those of replace_file().
Task<Result<>> save_serialized_record(RecordFormat format, std::string path,
                                      ByteBuffer serialized_value);

// Serializes `value` before it returns, so the caller may change it during the write.
template <typename T>
Task<Result<>> save_record_file(RecordFormat format, std::string path, const T& value) {
  return save_serialized_record(format, std::move(path), serialize(value));
}

}  // namespace widecore
