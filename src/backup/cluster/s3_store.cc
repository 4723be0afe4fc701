#include "backup/cluster/s3_store.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <curl/curl.h>
#include <fmt/format.h>
#include <openssl/evp.h>

#include <algorithm>
#include <fstream>
#include <optional>
#include <pugixml.hpp>
#include <ranges>
#include <set>
#include <span>

#include "security/secrets.h"

namespace widecore::backup {
namespace {

constexpr long kConnectTimeoutSeconds = 10;
// A transfer is abandoned after this time below kMinBytesPerSecond.
constexpr long kStallTimeoutSeconds = 20;
constexpr long kMinBytesPerSecond = 1024;
// Of a listing or an error.
constexpr size_t kMaxDocumentSize = 4_MiB;
constexpr size_t kMaxPrefixSize = 512;
// Of all pages of one listing, each of which has up to 1,000 entries.
constexpr size_t kMaxListingPageCount = 1000;
constexpr size_t kMaxListingBytes = 16_MiB;
constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

struct ConfigKey {
  std::string_view name;
  const char* environment_variable;
  std::string S3Config::* member;
};

constexpr ConfigKey kConfigKeys[] = {
    {"aws_access_key_id", "AWS_ACCESS_KEY_ID", &S3Config::access_key_id},
    {"aws_secret_access_key", "AWS_SECRET_ACCESS_KEY", &S3Config::secret_access_key},
    {"aws_session_token", "AWS_SESSION_TOKEN", &S3Config::session_token},
    {"region", "AWS_REGION", &S3Config::region},
    {"endpoint_url", "AWS_ENDPOINT_URL", &S3Config::endpoint_url},
};

bool has_only_characters(std::string_view text, std::string_view punctuation) {
  return std::ranges::all_of(text, [&](char character) {
    return absl::ascii_isalnum(character) || punctuation.contains(character);
  });
}

Result<> read_config_file(const std::string& path, S3Config& config) {
  RETURN_IF_ERROR(security::check_secret_file_mode(path));
  std::ifstream file(path);
  if (!file)
    return make_error(ErrorCode::invalid_configuration, "cannot read s3_config_file {}", path);
  size_t line_number = 0;
  for (std::string line; std::getline(file, line);) {
    if (++line_number == 1 && line.starts_with(kByteOrderMark))
      line.erase(0, kByteOrderMark.size());
    absl::StripAsciiWhitespace(&line);
    if (line.empty() || line.starts_with('#') || line.starts_with(';') || line == "[default]")
      continue;
    std::pair<std::string, std::string> entry = absl::StrSplit(line, absl::MaxSplits('=', 1));
    absl::StripAsciiWhitespace(&entry.first);
    absl::StripAsciiWhitespace(&entry.second);
    const ConfigKey* key = std::ranges::find(kConfigKeys, entry.first, &ConfigKey::name);
    if (key == std::end(kConfigKeys)) {
      return make_error(ErrorCode::invalid_configuration,
                        "line {} of s3_config_file {} must be KEY = VALUE, with one of the keys {}",
                        line_number, path,
                        fmt::join(kConfigKeys | std::views::transform(&ConfigKey::name), ", "));
    }
    config.*key->member = std::move(entry.second);
  }
  return {};
}

Result<std::string> compute_md5(Bytes content) {
  std::array<unsigned char, EVP_MAX_MD_SIZE> digest{};
  unsigned size = 0;
  if (EVP_Digest(content.data(), content.size(), digest.data(), &size, EVP_md5(), nullptr) != 1) {
    return make_error(ErrorCode::invalid_configuration,
                      "OpenSSL provides no MD5, which is the checksum of an S3 upload");
  }
  return std::string(digest.begin(), digest.begin() + size);
}

// Amazon S3 redirects the requests for a new bucket until its DNS name has spread.
bool is_transient_refusal(long status, std::string_view reason) {
  constexpr std::string_view kReasons[] = {"RequestTimeout", "BadDigest", "IncompleteBody",
                                           "OperationAborted"};
  return status >= 500 || status == 429 || status == 408 || status == 307 ||
         reason.contains("Throttl") || std::ranges::count(kReasons, reason) != 0;
}

struct Response {
  ByteBuffer body;
  size_t max_size = 0;
  bool is_too_large = false;
};

size_t append_response_bytes(char* data, size_t /*item_size*/, size_t size, void* argument) {
  Response& response = *static_cast<Response*>(argument);
  response.is_too_large = response.body.size() + size > response.max_size;
  if (response.is_too_large) return 0;
  response.body.append({data, size});
  return size;
}

// Signs its requests with AWS Signature Version 4, and keeps its connection between them.
class S3Store final : public ObjectStore {
 public:
  S3Store(S3Config config, S3Location location, CURL* handle)
      : config_(std::move(config)),
        location_(std::move(location)),
        bucket_url_(format_bucket_url(config_, location_.bucket)),
        handle_(handle, curl_easy_cleanup) {}

  Result<> put_object(const std::string& name, Bytes content) override {
    RETURN_IF_ERROR(send_request(location_.prefix + name, content, kMaxDocumentSize));
    return {};
  }

  Result<ByteBuffer> get_object(const std::string& name, size_t max_size) override {
    return send_request(location_.prefix + name, std::nullopt, max_size);
  }

  Result<DirectoryListing> list_directory(const std::string& directory) override {
    const std::string prefix = location_.prefix + directory;
    DirectoryListing result;
    std::string continuation;
    std::set<std::string> tokens;
    size_t byte_count = 0;
    do {
      // libcurl 7.88 signs the query as it is written, so its parameters must be sorted.
      const std::string query =
          fmt::format("?{}delimiter=%2F&list-type=2&prefix={}", continuation, escape_text(prefix));
      ASSIGN_OR_RETURN(const ByteBuffer body, send_request(query, std::nullopt, kMaxDocumentSize));
      pugi::xml_document document;
      const bool is_parsed = document.load_buffer(body.data(), body.size());
      const pugi::xml_node listing = document.child("ListBucketResult");
      if (!is_parsed || !listing) return make_listing_error("is cut off or malformed");
      byte_count += body.size();
      for (const pugi::xml_node entry : listing.children("CommonPrefixes")) {
        const std::string_view path = entry.child_value("Prefix");
        if (!path.starts_with(prefix) || !path.ends_with('/') || path == prefix) continue;
        result.directories.emplace_back(path.substr(0, path.size() - 1).substr(prefix.size()));
      }
      for (const pugi::xml_node entry : listing.children("Contents")) {
        const std::string key = entry.child_value("Key");
        if (!key.starts_with(prefix)) continue;
        result.object_sizes[key.substr(prefix.size())] = entry.child("Size").text().as_ullong();
      }
      const std::string token = listing.child_value("NextContinuationToken");
      const bool is_truncated = listing.child("IsTruncated").text().as_bool();
      if (is_truncated && (token.empty() || !tokens.insert(token).second)) {
        return make_listing_error("is truncated without a new continuation token");
      }
      if (tokens.size() >= kMaxListingPageCount || byte_count > kMaxListingBytes) {
        return make_listing_error(
            fmt::format("exceeds {} pages or {} bytes", kMaxListingPageCount, kMaxListingBytes));
      }
      continuation = is_truncated ? fmt::format("continuation-token={}&", escape_text(token)) : "";
    } while (!continuation.empty());
    return result;
  }

 private:
  std::unexpected<Error> make_listing_error(std::string_view description) const {
    return make_error(ErrorCode::io_error, "a listing of {} {}", bucket_url_, description);
  }

  std::string escape_text(const std::string& text) const {
    const std::unique_ptr<char, void (*)(void*)> escaped(
        curl_easy_escape(handle_.get(), text.c_str(), static_cast<int>(text.size())), curl_free);
    return escaped ? escaped.get() : "";
  }

  // Sends a PUT of `content`, or else a GET. `target` follows the bucket's URL.
  Result<ByteBuffer> send_request(const std::string& target, std::optional<Bytes> content,
                                  size_t max_size) {
    CURL* const handle = handle_.get();
    curl_easy_reset(handle);
    const std::string url = bucket_url_ + target;
    const std::string signature_scope = fmt::format("aws:amz:{}:s3", config_.region);
    // The signature covers the MD5 digest, which every S3 server checks, and Object Lock requires.
    std::vector<std::string> header_lines = {"x-amz-content-sha256: UNSIGNED-PAYLOAD"};
    if (content) {
      header_lines.emplace_back("Content-Type: application/octet-stream");
      ASSIGN_OR_RETURN(const std::string digest, compute_md5(*content));
      header_lines.push_back("Content-MD5: " + absl::Base64Escape(digest));
    }
    if (!config_.session_token.empty()) {
      header_lines.push_back("x-amz-security-token: " + config_.session_token);
    }
    std::unique_ptr<curl_slist, void (*)(curl_slist*)> headers(nullptr, curl_slist_free_all);
    for (const std::string& line : header_lines) {
      headers.reset(curl_slist_append(headers.release(), line.c_str()));
    }
    Response response{.max_size = std::max(max_size, kMaxDocumentSize)};
    std::array<char, CURL_ERROR_SIZE> error_text{};
    curl_easy_setopt(handle, CURLOPT_URL, url.c_str());
    curl_easy_setopt(handle, CURLOPT_NOSIGNAL, 1L);
    curl_easy_setopt(handle, CURLOPT_ERRORBUFFER, error_text.data());
    curl_easy_setopt(handle, CURLOPT_CONNECTTIMEOUT, kConnectTimeoutSeconds);
    curl_easy_setopt(handle, CURLOPT_LOW_SPEED_TIME, kStallTimeoutSeconds);
    curl_easy_setopt(handle, CURLOPT_LOW_SPEED_LIMIT, kMinBytesPerSecond);
    curl_easy_setopt(handle, CURLOPT_AWS_SIGV4, signature_scope.c_str());
    curl_easy_setopt(handle, CURLOPT_USERNAME, config_.access_key_id.c_str());
    curl_easy_setopt(handle, CURLOPT_PASSWORD, config_.secret_access_key.c_str());
    curl_easy_setopt(handle, CURLOPT_HTTPHEADER, headers.get());
    curl_easy_setopt(handle, CURLOPT_WRITEFUNCTION, append_response_bytes);
    curl_easy_setopt(handle, CURLOPT_WRITEDATA, &response);
    if (content) {
      curl_easy_setopt(handle, CURLOPT_CUSTOMREQUEST, "PUT");
      curl_easy_setopt(handle, CURLOPT_POSTFIELDSIZE_LARGE,
                       static_cast<curl_off_t>(content->size()));
      curl_easy_setopt(handle, CURLOPT_POSTFIELDS, content->empty() ? "" : content->data());
    }
    const CURLcode code = curl_easy_perform(handle);
    long status = 0;
    curl_easy_getinfo(handle, CURLINFO_RESPONSE_CODE, &status);
    curl_easy_reset(handle);  // It points to this function's variables.
    const std::string request = fmt::format("{} {}", content ? "PUT" : "GET", url);
    if (response.is_too_large || (status == 200 && response.body.size() > max_size)) {
      return make_error(ErrorCode::corruption, "{}: the response exceeds {} bytes", request,
                        max_size);
    }
    if (code != CURLE_OK) {
      const bool is_permanent =
          code == CURLE_PEER_FAILED_VERIFICATION || code == CURLE_URL_MALFORMAT;
      return make_error(is_permanent ? ErrorCode::io_error : ErrorCode::unavailable, "{}: {}",
                        request, error_text[0] != 0 ? error_text.data() : curl_easy_strerror(code));
    }
    if (status == 200) return std::move(response.body);
    return describe_refusal(request, status, response.body);
  }

  static std::unexpected<Error> describe_refusal(std::string_view request, long status,
                                                 Bytes body) {
    pugi::xml_document document;
    document.load_buffer(body.data(), body.size());
    const std::string_view reason = document.child("Error").child_value("Code");
    ErrorCode code = ErrorCode::io_error;
    if (reason == "NoSuchKey") code = ErrorCode::not_found;
    if (is_transient_refusal(status, reason)) code = ErrorCode::unavailable;
    return make_error(code, "{}: HTTP status {}, {:.100}: {:.300}", request, status, reason,
                      document.child("Error").child_value("Message"));
  }

  const S3Config config_;
  const S3Location location_;
  const std::string bucket_url_;
  const std::unique_ptr<CURL, void (*)(CURL*)> handle_;
};

}  // namespace

Result<S3Config> load_s3_config(const std::string& path) {
  S3Config config;
  if (!path.empty()) RETURN_IF_ERROR(read_config_file(path, config));
  for (const ConfigKey& key : kConfigKeys) {
    // NOLINTNEXTLINE(concurrency-mt-unsafe): no thread changes the environment.
    const char* const value = path.empty() ? std::getenv(key.environment_variable) : nullptr;
    if (value != nullptr) config.*key.member = value;
    if (std::ranges::all_of(config.*key.member, absl::ascii_isgraph)) continue;
    return make_error(ErrorCode::invalid_configuration,
                      "{} must have no space and no control character", key.name);
  }
  if (config.access_key_id.empty() || config.secret_access_key.empty()) {
    return make_error(ErrorCode::invalid_configuration,
                      "the node has no S3 credentials: set aws_access_key_id and "
                      "aws_secret_access_key in its s3_config_file, or else AWS_ACCESS_KEY_ID and "
                      "AWS_SECRET_ACCESS_KEY in its environment");
  }
  if (config.region.empty()) config.region = "us-east-1";
  if (!has_only_characters(config.region, "-_")) {
    return make_error(ErrorCode::invalid_configuration, "S3 region '{:.100}' is invalid",
                      config.region);
  }
  std::string& url = config.endpoint_url;
  if (!url.empty() && ((!url.starts_with("https://") && !url.starts_with("http://")) ||
                       !has_only_characters(url, "-_.:/[]"))) {
    return make_error(ErrorCode::invalid_configuration,
                      "the S3 endpoint_url must be https://HOST[:PORT] or http://HOST[:PORT]");
  }
  while (url.ends_with('/')) url.pop_back();
  return config;
}

Result<S3Location> parse_s3_location(std::string_view text) {
  const std::vector<std::string> parts = absl::StrSplit(std::string(text), '/', absl::SkipEmpty());
  const auto is_valid = [](const std::string& part) {
    return has_only_characters(part, "-_.") && part != "." && part != "..";
  };
  if (parts.empty() || text.starts_with('/') || text.size() > kMaxPrefixSize ||
      !std::ranges::all_of(parts, is_valid)) {
    return make_error(
        ErrorCode::invalid_argument,
        "location 's3://{:.200}' must be s3://BUCKET[/PREFIX], with at most {} letters, "
        "digits, dots, dashes, underscores and slashes",
        text, kMaxPrefixSize);
  }
  S3Location location{parts[0]};
  for (const std::string& part : std::span(parts).subspan(1)) location.prefix += part + '/';
  return location;
}

// The certificate of Amazon S3 does not cover a host name with the dots of a bucket name.
std::string format_bucket_url(const S3Config& config, std::string_view bucket) {
  if (!config.endpoint_url.empty()) return fmt::format("{}/{}/", config.endpoint_url, bucket);
  if (bucket.contains('.'))
    return fmt::format("https://s3.{}.amazonaws.com/{}/", config.region, bucket);
  return fmt::format("https://{}.s3.{}.amazonaws.com/", bucket, config.region);
}

Result<std::unique_ptr<ObjectStore>> open_s3_store(S3Config config, S3Location location) {
  static const CURLcode kInitializationCode = curl_global_init(CURL_GLOBAL_DEFAULT);
  CURL* const handle = kInitializationCode == CURLE_OK ? curl_easy_init() : nullptr;
  if (handle == nullptr) return make_error(ErrorCode::io_error, "cannot initialize libcurl");
  return std::make_unique<S3Store>(std::move(config), std::move(location), handle);
}

}  // namespace widecore::backup
