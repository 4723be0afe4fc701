#pragma once

#include <map>
#include <string>

#include "base/result.h"
#include "runtime/socket.h"

// The HTTP/1.1 subset of the metrics endpoint and the admin API: one exchange per connection, and a
// response body that ends with the connection.
namespace widecore::server {

// The body of a node's 401 response to a request without credentials. The admin client recognizes
// nodes of all releases by it, so it must not change.
constexpr std::string_view kCredentialsRequiredText =
    "admin commands need the credentials of a superuser; use --password-file";

struct HttpMessage {
  std::string method;
  std::string path;                            // Without its query.
  std::map<std::string, std::string> headers;  // With lower-case names.
  std::string body;

  // Returns an empty view for an absent header. `name` is lower-case.
  std::string_view get_header(const std::string& name) const;
};

// Errors: protocol_error: the message is malformed or larger than 64 KiB.
//         connection_failed: the connection ended or `deadline` expired.
Task<Result<HttpMessage>> read_http_request(Socket& socket, MonotonicTime deadline);

struct HttpResponseHead {
  int status = 0;
  size_t size_bytes = 0;
};

// Returns nothing if `input` ends within the head. Errors: protocol_error.
Result<std::optional<HttpResponseHead>> parse_http_response_head(Bytes input);

// `extra_headers` is empty or a sequence of lines that end in CRLF.
void append_http_response_head(ByteBuffer& output, int status, std::string_view content_type,
                               std::string_view extra_headers = {});
void append_http_text_response(ByteBuffer& output, int status, std::string_view text);

}  // namespace widecore::server
