#pragma once

#include "backup/cluster/object_store.h"

namespace widecore::backup {

struct S3Config {
  std::string access_key_id;
  std::string secret_access_key;
  std::string session_token;  // Empty unless the credentials are temporary.
  std::string region;
  std::string endpoint_url;  // Empty for Amazon S3.
};

struct S3Location {
  std::string bucket;
  std::string prefix;  // Empty, or it ends with '/'.
};

// Reads the `key = value` lines of `path`, or the AWS_ environment variables if `path` is empty.
// Errors: invalid_configuration. No message contains a secret.
Result<S3Config> load_s3_config(const std::string& path);
// Parses BUCKET[/PREFIX]. Errors: invalid_argument.
Result<S3Location> parse_s3_location(std::string_view text);
// The result ends with '/'.
std::string format_bucket_url(const S3Config& config, std::string_view bucket);

Result<std::unique_ptr<ObjectStore>> open_s3_store(S3Config config, S3Location location);

}  // namespace widecore::backup
