#include "server/http/http_message.h"

#include <absl/strings/ascii.h>
#include <fmt/chrono.h>
#include <http_parser.h>

namespace widecore::server {
namespace {

constexpr size_t kMaxMessageSize = 64_KiB;

struct ParserState {
  HttpMessage message;
  std::string header_name;
  bool is_in_header_value = false;
  bool is_complete = false;
};

ParserState& get_state(http_parser* parser) { return *static_cast<ParserState*>(parser->data); }

int complete_message(http_parser* parser) {
  get_state(parser).is_complete = true;
  http_parser_pause(parser, 1);
  return 0;
}

// The parser may deliver each string in several pieces.
http_parser_settings make_parser_settings() {
  return {
      .on_url =
          [](http_parser* parser, const char* data, size_t size) {
            get_state(parser).message.path.append(data, size);
            return 0;
          },
      .on_header_field =
          [](http_parser* parser, const char* data, size_t size) {
            ParserState& state = get_state(parser);
            if (std::exchange(state.is_in_header_value, false)) state.header_name.clear();
            state.header_name += absl::AsciiStrToLower({data, size});
            return 0;
          },
      .on_header_value =
          [](http_parser* parser, const char* data, size_t size) {
            ParserState& state = get_state(parser);
            state.is_in_header_value = true;
            state.message.headers[state.header_name].append(data, size);
            return 0;
          },
      // 1 tells the parser that the message ends with its head.
      .on_headers_complete =
          [](http_parser* parser) { return parser->type == HTTP_RESPONSE ? 1 : 0; },
      .on_body =
          [](http_parser* parser, const char* data, size_t size) {
            get_state(parser).message.body.append(data, size);
            return 0;
          },
      .on_message_complete = complete_message,
  };
}

// `extra_headers` is empty or a sequence of lines that end in CRLF.
void append_response_head(ByteBuffer& output, int status, std::string_view content_type,
                          std::string_view extra_headers) {
  output.append(
      fmt::format("HTTP/1.1 {} {}\r\nDate: {:%a, %d %b %Y %T} GMT\r\nContent-Type: {}\r\n"
                  "X-Content-Type-Options: nosniff\r\nConnection: close\r\n{}\r\n",
                  status, http_status_str(static_cast<http_status>(status)),
                  fmt::gmtime(static_cast<time_t>(get_wall_time().time_since_epoch() / 1s)),
                  content_type, extra_headers));
}

// The header lines that RFC 9110 requires with `status`.
std::string_view get_required_headers(const HttpMessage& request, int status) {
  switch (status) {
    case HTTP_STATUS_UNAUTHORIZED:
      return "WWW-Authenticate: Basic realm=\"widecore\", charset=\"UTF-8\"\r\n";
    case HTTP_STATUS_METHOD_NOT_ALLOWED:
      return request.path.starts_with(kAdminPathPrefix) ? "Allow: POST\r\n"
                                                        : "Allow: GET, HEAD\r\n";
    case HTTP_STATUS_UPGRADE_REQUIRED:
      return "Upgrade: TLS/1.2, HTTP/1.1\r\nConnection: upgrade\r\n";
    default:
      return {};
  }
}

}  // namespace

Task<Result<HttpMessage>> read_http_request(Socket& socket, MonotonicTime deadline) {
  const http_parser_settings settings = make_parser_settings();
  ParserState state;
  http_parser parser;
  http_parser_init(&parser, HTTP_REQUEST);
  parser.data = &state;
  for (size_t remaining_size = kMaxMessageSize; !state.is_complete;) {
    if (remaining_size == 0) {
      co_return make_error(ErrorCode::protocol_error, "HTTP message exceeds {} bytes",
                           kMaxMessageSize);
    }
    if (!co_await socket.wait_for_input(1, deadline)) {
      co_return make_error(ErrorCode::connection_failed, "no complete HTTP message from {}",
                           format_socket_address(socket.get_remote_address()));
    }
    const Bytes input = socket.get_input().substr(0, remaining_size);
    const size_t parsed_size = http_parser_execute(&parser, &settings, input.data(), input.size());
    if (!state.is_complete && HTTP_PARSER_ERRNO(&parser) != HPE_OK) {
      co_return make_error(ErrorCode::protocol_error, "malformed HTTP message from {}: {}",
                           format_socket_address(socket.get_remote_address()),
                           http_errno_description(HTTP_PARSER_ERRNO(&parser)));
    }
    socket.consume_input(parsed_size);
    remaining_size -= parsed_size;
  }
  HttpMessage& message = state.message;
  message.method = http_method_str(static_cast<http_method>(parser.method));
  if (const size_t separator = message.path.find('?'); separator != std::string::npos) {
    message.query = message.path.substr(separator + 1);
    message.path.resize(separator);
  }
  co_return std::move(message);
}

std::string_view HttpMessage::get_header(const std::string& name) const {
  const auto header = headers.find(name);
  return header == headers.end() ? std::string_view() : header->second;
}

Result<std::optional<HttpResponseHead>> parse_http_response_head(Bytes input) {
  if (input.empty()) return std::nullopt;
  const http_parser_settings settings = make_parser_settings();
  ParserState state;
  http_parser parser;
  http_parser_init(&parser, HTTP_RESPONSE);
  parser.data = &state;
  const size_t parsed_size = http_parser_execute(&parser, &settings, input.data(), input.size());
  if (state.is_complete) return HttpResponseHead{static_cast<int>(parser.status_code), parsed_size};
  if (HTTP_PARSER_ERRNO(&parser) == HPE_OK) return std::nullopt;
  return make_error(ErrorCode::protocol_error, "malformed HTTP response: {}",
                    http_errno_description(HTTP_PARSER_ERRNO(&parser)));
}

HttpResponse make_text_response(int status, std::string_view text) {
  return {status, fmt::format("{}\n", text)};
}

void append_http_response(ByteBuffer& output, const HttpMessage& request,
                          const HttpResponse& response) {
  append_response_head(output, response.status, response.content_type,
                       fmt::format("Content-Length: {}\r\n{}", response.body.size(),
                                   get_required_headers(request, response.status)));
  if (request.method != "HEAD") output.append(response.body);
}

void append_streamed_response_head(ByteBuffer& output, std::string_view content_type) {
  append_response_head(output, HTTP_STATUS_OK, content_type, {});
}

}  // namespace widecore::server
