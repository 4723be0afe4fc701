#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "protocol/notation.h"

// OPTIONS, SUPPORTED, STARTUP, authentication and REGISTER, with the shard-aware extension.
namespace widecore::protocol {

constexpr std::string_view kCqlVersion = "3.4.5";
constexpr std::string_view kPartitionerName = "org.apache.cassandra.dht.Murmur3Partitioner";

// The custom payload key of a result whose partition should be read from any core of any replica.
constexpr std::string_view kHotKeyPayloadKey = "widecore.hot";
// The key of another result from a core that is catching up. Requests should go to other replicas.
constexpr std::string_view kBehindPayloadKey = "widecore.behind";
// The key of an occasional result from a core whose network is congested. Its value is an [int]:
// the microseconds that the client should leave between its sends on this connection.
constexpr std::string_view kPacingPayloadKey = "widecore.pacing";
// The custom payload key of a retry or hedge. Its value is a [long]: the time of the request's
// first attempt, by the clock of SupportedOptions::clock_microseconds. A TTL counts from that time.
constexpr std::string_view kFirstAttemptPayloadKey = "widecore.first_attempt";
// The custom payload key of each attempt of a write that may be repeated. Its value is a [long]:
// a schema change count that a server has reported. If a table of the write has changed since, the
// attempt is refused, because its client may have completed the write before that change.
constexpr std::string_view kSchemaPayloadKey = "widecore.schema";

struct ShardingInfo {
  uint32_t shard = 0;  // The core that serves this connection.
  uint32_t shard_count = 1;
  uint32_t ignored_msb_count = 0;
  uint16_t shard_aware_port = 0;  // 0: the server has none.
  bool operator==(const ShardingInfo&) const = default;
};

struct SupportedOptions {
  std::optional<ShardingInfo> sharding;  // Absent for a server that is not shard-aware.
  std::optional<int32_t> rate_limit_error_code;
  // Equal on all nodes of one cluster. Absent for other servers and earlier versions.
  std::optional<uint64_t> cluster_id{};
  // The server's monotonic clock, which is valid for this connection only.
  std::optional<int64_t> clock_microseconds{};
  bool has_datagram_channels = false;             // See protocol/datagram.h.
  std::optional<uint64_t> schema_change_count{};  // See kSchemaPayloadKey.
};

struct StartupOptions {
  bool uses_lz4 = false;
  bool accepts_rate_limit_error = false;
  bool accepts_hot_key_hint = false;  // See kHotKeyPayloadKey and the two keys after it.
  bool accepts_drain_notice = false;  // See append_drain_notice_frame().
  std::string driver_name;
};

// The append functions append a whole frame. The decode functions fail with protocol_error.
void append_options_frame(ByteBuffer& output, int16_t stream);

void append_supported_frame(ByteBuffer& output, int16_t stream, const SupportedOptions& options);
Result<SupportedOptions> decode_supported(Bytes body);

void append_startup_frame(ByteBuffer& output, int16_t stream, const StartupOptions& options);
Result<StartupOptions> decode_startup(Bytes body);

struct Credentials {
  std::string username;
  std::string password;
};

// AUTHENTICATE names the PasswordAuthenticator, and AUTH_RESPONSE holds a SASL PLAIN message.
void append_authenticate_frame(ByteBuffer& output, int16_t stream);
void append_auth_response_frame(ByteBuffer& output, int16_t stream, const Credentials& credentials);
Result<Credentials> decode_auth_response(Bytes body);
void append_auth_success_frame(ByteBuffer& output, int16_t stream);

struct EventSubscriptions {
  bool topology_changes = false;
  bool status_changes = false;
  bool schema_changes = false;
};

void append_register_frame(ByteBuffer& output, int16_t stream, EventSubscriptions subscriptions);
Result<EventSubscriptions> decode_register(Bytes body);

// An EVENT that tells the client to send no further request on the connection, and to close it
// after the last response. Only the client knows that no request is in transit.
void append_drain_notice_frame(ByteBuffer& output);
bool is_drain_notice(Bytes event_body);

}  // namespace widecore::protocol
