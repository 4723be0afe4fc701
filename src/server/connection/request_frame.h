#pragma once

#include "server/admission/admission_queue.h"

// The framing of requests: the checks of a header, compression and the custom payload.
namespace widecore::server {

using QueuedRequest = AdmissionQueue::Request;

// Errors: protocol_error: the frame boundaries are unknown from here on.
Result<> check_frame_boundary(const protocol::FrameHeader& header, size_t max_body_size);
// Errors: protocol_error: only this frame is invalid.
Result<> check_frame_header(const protocol::FrameHeader& header, bool uses_compression);

inline bool is_compressed(const QueuedRequest& request) {
  return (request.header.flags & protocol::kCompressedFlag) != 0;
}
size_t get_uncompressed_size(const QueuedRequest& request);
// Does nothing if `request` is not compressed.
Result<> decompress_request(QueuedRequest& request, size_t max_body_size);
// Returns the part of the uncompressed `request` that follows its custom payload.
Result<Bytes> get_message(const QueuedRequest& request);
// Returns false only if the first keyword of `request` shows that it is no USE.
bool may_be_use_statement(const QueuedRequest& request);

// Sets ArrivalInterval::first_attempt_time and schema_change_count of an uncompressed `request`
// with a custom payload. Errors: protocol_error.
Result<> read_custom_payload(QueuedRequest& request);

}  // namespace widecore::server
