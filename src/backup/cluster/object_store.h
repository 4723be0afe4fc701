#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"

namespace widecore::backup {

inline constexpr std::string_view kS3Scheme = "s3://";

struct DirectoryListing {
  std::vector<std::string> directories;
  std::map<std::string, uint64_t> object_sizes;
};

// The named, immutable byte strings under one URL. A name has parts that are separated by '/', of
// letters, digits and "-_.". Every function blocks, and one thread calls them at a time.
// Errors of all functions: unavailable: a later call may succeed. io_error.
class ObjectStore {
 public:
  virtual ~ObjectStore() = default;

  // Replaces the object atomically. It is durable on success.
  virtual Result<> put_object(const std::string& name, Bytes content) = 0;
  // Errors: not_found. corruption: it exceeds `max_size`.
  virtual Result<ByteBuffer> get_object(const std::string& name, size_t max_size) = 0;
  // Returns the next part of each name that starts with `directory`, which is empty or ends with
  // '/'. Errors: not_found: the directory of the URL itself is missing.
  virtual Result<DirectoryListing> list_directory(const std::string& directory) = 0;
};

// `url` is file:///DIRECTORY or s3://BUCKET[/PREFIX]. For `s3_config_file`, see load_s3_config().
// It blocks, but sends no request. Errors: invalid_argument, invalid_configuration.
Result<std::unique_ptr<ObjectStore>> open_object_store(std::string_view url,
                                                       const std::string& s3_config_file);

}  // namespace widecore::backup
