#pragma once

#include <span>

#include "replication/key_read.h"
#include "replication/messages/sender_versions.h"
#include "rpc/verb.h"

// The payloads with which a node lets a replica coordinate some keys of a MultiRead.
namespace widecore::replication {

inline constexpr rpc::Verb kMultiReadVerb{175, rpc::Lane::foreground, SchedulingClass::read};
inline constexpr uint16_t kMultiReadProtocolVersion = 7;

struct MultiReadRequest {
  MultiRead read;  // Without its replica map.
  SenderVersions versions;
};

// Requests the keys at `indexes` of `read`, which the receiver gives up after `timeout`.
void append_multi_read_request(ByteBuffer& output, const MultiRead& read,
                               std::span<const uint32_t> indexes, Duration timeout);
// The result points into `payload`. Errors: protocol_error.
Result<MultiReadRequest> parse_multi_read_request(Bytes payload, MonotonicTime now);

// A response is one byte, which is 1 if the sender should prefer other replicas for some time, and
// then the outcome of each key in the order of the request.
void append_key_outcome(ByteBuffer& output, const KeyRead& read);

struct KeyOutcome {
  Result<ReadResult> result;
  size_t discarded_bytes = 0;
};
// The caller checks reader.has_failed().
KeyOutcome read_key_outcome(ByteReader& reader);

}  // namespace widecore::replication
