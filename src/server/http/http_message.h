#pragma once

#include <map>
#include <string>

#include "base/result.h"
#include "runtime/socket.h"

// The HTTP/1.1 subset of the metrics endpoint and the admin API: one exchange per connection.
namespace widecore::server {

// The body of a node's 401 response to a request without credentials. The admin client recognizes
// nodes of all releases by it, so it must not change.
constexpr std::string_view kCredentialsRequiredText =
    "admin commands need the credentials of a superuser; use --password-file";

constexpr std::string_view kAdminPathPrefix = "/admin/";

struct HttpMessage {
  std::string method;
  std::string path;  // Without its query.
  std::string query;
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

struct HttpResponse {
  int status = 0;
  std::string body;
  std::string_view content_type = "text/plain; charset=utf-8";
};

// The body is `text` and a newline.
HttpResponse make_text_response(int status, std::string_view text);
// `request` selects the allowed methods of status 405, and whether the body is omitted for HEAD.
void append_http_response(ByteBuffer& output, const HttpMessage& request,
                          const HttpResponse& response);
// The head of a response with status 200 whose body ends with the connection.
void append_streamed_response_head(ByteBuffer& output, std::string_view content_type);

}  // namespace widecore::server
