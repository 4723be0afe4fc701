#include "protocol/handshake.h"

#include <charconv>

#include "protocol/event.h"
#include "protocol/frame.h"

namespace widecore::protocol {
namespace {

constexpr const char* kCqlVersionKey = "CQL_VERSION";
constexpr const char* kCompressionKey = "COMPRESSION";
constexpr const char* kDriverNameKey = "DRIVER_NAME";
constexpr const char* kShardKey = "SCYLLA_SHARD";
constexpr const char* kShardCountKey = "SCYLLA_NR_SHARDS";
constexpr const char* kIgnoredMsbCountKey = "SCYLLA_SHARDING_IGNORE_MSB";
constexpr const char* kShardAwarePortKey = "SCYLLA_SHARD_AWARE_PORT";
constexpr const char* kRateLimitErrorKey = "SCYLLA_RATE_LIMIT_ERROR";
constexpr const char* kHotKeyHintKey = "WIDECORE_HOT_KEY_HINT";
constexpr const char* kClusterIdKey = "WIDECORE_CLUSTER_ID";
constexpr const char* kClockKey = "WIDECORE_CLOCK_US";
constexpr const char* kSchemaChangeCountKey = "WIDECORE_SCHEMA_CHANGE_COUNT";
constexpr const char* kDatagramsKey = "WIDECORE_DATAGRAMS_V1";
// Both the STARTUP option and the event type.
constexpr const char* kDrainNoticeKey = "WIDECORE_DRAIN_NOTICE";
constexpr std::string_view kErrorCodePrefix = "ERROR_CODE=";

// Parses the number after `prefix` in the first value of `key`.
template <typename T>
std::optional<T> find_number(const StringMultimap& options, std::string_view key,
                             std::string_view prefix = {}) {
  const auto entry = options.find(key);
  if (entry == options.end() || entry->second.empty()) return std::nullopt;
  const std::string& text = entry->second.front();
  if (!text.starts_with(prefix)) return std::nullopt;
  T number{};
  const auto parsed =
      std::from_chars(text.data() + prefix.size(), text.data() + text.size(), number);
  return parsed.ec == std::errc() ? std::optional(number) : std::nullopt;
}

}  // namespace

void append_options_frame(ByteBuffer& output, int16_t stream) {
  begin_request_frame(output, stream, Opcode::options);
}

void append_supported_frame(ByteBuffer& output, int16_t stream, const SupportedOptions& options) {
  StringMultimap map;
  map[kCqlVersionKey] = {std::string(kCqlVersion)};
  map[kCompressionKey] = {"lz4"};
  if (const auto& sharding = options.sharding) {
    map[kShardKey] = {std::to_string(sharding->shard)};
    map[kShardCountKey] = {std::to_string(sharding->shard_count)};
    map[kIgnoredMsbCountKey] = {std::to_string(sharding->ignored_msb_count)};
    map["SCYLLA_PARTITIONER"] = {std::string(kPartitionerName)};
    map["SCYLLA_SHARDING_ALGORITHM"] = {"biased-token-round-robin"};
    if (sharding->shard_aware_port != 0) {
      map[kShardAwarePortKey] = {std::to_string(sharding->shard_aware_port)};
      // Both CQL ports use TLS or neither does, and a driver reads the key that matches its own
      // use.
      map["SCYLLA_SHARD_AWARE_PORT_SSL"] = map[kShardAwarePortKey];
    }
  }
  if (options.rate_limit_error_code) {
    map[kRateLimitErrorKey] = {
        fmt::format("{}{}", kErrorCodePrefix, *options.rate_limit_error_code)};
  }
  if (options.cluster_id) map[kClusterIdKey] = {std::to_string(*options.cluster_id)};
  if (options.clock_microseconds) map[kClockKey] = {std::to_string(*options.clock_microseconds)};
  if (options.schema_change_count) {
    map[kSchemaChangeCountKey] = {std::to_string(*options.schema_change_count)};
  }
  if (options.has_datagram_channels) map[kDatagramsKey] = {""};
  const size_t offset = begin_response_frame(output, stream, Opcode::supported);
  append_string_multimap(output, map);
  finish_frame(output, offset);
}

Result<SupportedOptions> decode_supported(Bytes body) {
  ByteReader reader(body);
  const StringMultimap map = read_string_multimap(reader);
  if (reader.has_failed()) return make_malformed_message_error("SUPPORTED");
  SupportedOptions options;
  options.rate_limit_error_code = find_number<int32_t>(map, kRateLimitErrorKey, kErrorCodePrefix);
  options.cluster_id = find_number<uint64_t>(map, kClusterIdKey);
  options.clock_microseconds = find_number<int64_t>(map, kClockKey);
  options.schema_change_count = find_number<uint64_t>(map, kSchemaChangeCountKey);
  options.has_datagram_channels = map.contains(kDatagramsKey);
  const auto shard = find_number<uint32_t>(map, kShardKey);
  const auto shard_count = find_number<uint32_t>(map, kShardCountKey);
  const auto ignored_msb_count = find_number<uint32_t>(map, kIgnoredMsbCountKey);
  if (shard && shard_count && ignored_msb_count) {
    if (*shard >= *shard_count || *ignored_msb_count >= 64) {
      return make_malformed_message_error("SUPPORTED");
    }
    options.sharding = {*shard, *shard_count, *ignored_msb_count,
                        find_number<uint16_t>(map, kShardAwarePortKey).value_or(0)};
  }
  return options;
}

void append_startup_frame(ByteBuffer& output, int16_t stream, const StartupOptions& options) {
  StringMap map = {{kCqlVersionKey, "3.0.0"}};
  if (options.uses_lz4) map[kCompressionKey] = "lz4";
  if (options.accepts_rate_limit_error) map[kRateLimitErrorKey] = "";
  if (options.accepts_hot_key_hint) map[kHotKeyHintKey] = "";
  if (options.accepts_drain_notice) map[kDrainNoticeKey] = "";
  if (!options.driver_name.empty()) map[kDriverNameKey] = options.driver_name;
  const size_t offset = begin_request_frame(output, stream, Opcode::startup);
  append_string_map(output, map);
  finish_frame(output, offset);
}

Result<StartupOptions> decode_startup(Bytes body) {
  constexpr size_t kMaxDriverNameSize = 128;
  ByteReader reader(body);
  StringMap map = read_string_map(reader);
  if (reader.has_failed()) return make_malformed_message_error("STARTUP");
  // The Rust driver sends 4.0.0, whatever the server offers.
  if (!map[kCqlVersionKey].starts_with("3.") && !map[kCqlVersionKey].starts_with("4.")) {
    return make_error(ErrorCode::protocol_error,
                      "STARTUP has CQL_VERSION '{:.100}'; expected 3.x or 4.x",
                      map[kCqlVersionKey]);
  }
  const std::string& compression = map[kCompressionKey];
  if (!compression.empty() && compression != "lz4") {
    return make_error(ErrorCode::protocol_error, "STARTUP has COMPRESSION '{:.100}'; expected lz4",
                      compression);
  }
  return StartupOptions{.uses_lz4 = !compression.empty(),
                        .accepts_rate_limit_error = map.contains(kRateLimitErrorKey),
                        .accepts_hot_key_hint = map.contains(kHotKeyHintKey),
                        .accepts_drain_notice = map.contains(kDrainNoticeKey),
                        .driver_name = map[kDriverNameKey].substr(0, kMaxDriverNameSize)};
}

void append_authenticate_frame(ByteBuffer& output, int16_t stream) {
  const size_t offset = begin_response_frame(output, stream, Opcode::authenticate);
  append_string(output, "org.apache.cassandra.auth.PasswordAuthenticator");
  finish_frame(output, offset);
}

void append_auth_response_frame(ByteBuffer& output, int16_t stream,
                                const Credentials& credentials) {
  const size_t offset = begin_request_frame(output, stream, Opcode::auth_response);
  append_value(output, Bytes('\0' + credentials.username + '\0' + credentials.password));
  finish_frame(output, offset);
}

Result<Credentials> decode_auth_response(Bytes body) {
  ByteReader reader(body);
  const Bytes message = read_value(reader).get_bytes();
  // An authorization identity, which is ignored, precedes the first separator.
  const size_t first = message.find('\0');
  const size_t second = message.find('\0', first + 1);
  if (second == message.npos) return make_malformed_message_error("AUTH_RESPONSE");
  return Credentials{std::string(message.substr(first + 1, second - first - 1)),
                     std::string(message.substr(second + 1))};
}

void append_auth_success_frame(ByteBuffer& output, int16_t stream) {
  const size_t offset = begin_response_frame(output, stream, Opcode::auth_success);
  append_value(output, Value());
  finish_frame(output, offset);
}

void append_register_frame(ByteBuffer& output, int16_t stream, EventSubscriptions subscriptions) {
  std::vector<std::string> names;
  if (subscriptions.topology_changes) names.emplace_back(kTopologyEventName);
  if (subscriptions.status_changes) names.emplace_back(kStatusEventName);
  if (subscriptions.schema_changes) names.emplace_back(kSchemaEventName);
  const size_t offset = begin_request_frame(output, stream, Opcode::register_events);
  append_string_list(output, names);
  finish_frame(output, offset);
}

Result<EventSubscriptions> decode_register(Bytes body) {
  ByteReader reader(body);
  const std::vector<std::string> names = read_string_list(reader);
  if (reader.has_failed()) return make_malformed_message_error("REGISTER");
  EventSubscriptions subscriptions;
  for (const std::string& name : names) {
    if (name == kTopologyEventName) {
      subscriptions.topology_changes = true;
    } else if (name == kStatusEventName) {
      subscriptions.status_changes = true;
    } else if (name == kSchemaEventName) {
      subscriptions.schema_changes = true;
    } else {
      return make_error(ErrorCode::protocol_error, "REGISTER has unknown event type '{}'", name);
    }
  }
  return subscriptions;
}

void append_drain_notice_frame(ByteBuffer& output) {
  const size_t offset = begin_response_frame(output, kEventStream, Opcode::event);
  append_string(output, kDrainNoticeKey);
  finish_frame(output, offset);
}

bool is_drain_notice(Bytes event_body) {
  ByteReader reader(event_body);
  return read_string(reader) == kDrainNoticeKey;
}

}  // namespace widecore::protocol
