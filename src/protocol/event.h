#pragma once

#include <string>
#include <variant>

#include "base/encoding.h"
#include "base/result.h"
#include "model/schema.h"

// Server events, and the schema change that also appears as a result.
namespace widecore::protocol {

constexpr std::string_view kTopologyEventName = "TOPOLOGY_CHANGE";
constexpr std::string_view kStatusEventName = "STATUS_CHANGE";
constexpr std::string_view kSchemaEventName = "SCHEMA_CHANGE";

enum class NodeChangeType : uint8_t { added, removed, moved, up, down };

struct NodeChange {
  NodeChangeType type = NodeChangeType::up;
  std::string address;  // 4 or 16 bytes in network order.
  uint16_t port = 0;
  bool is_status_change() const { return type >= NodeChangeType::up; }
  bool operator==(const NodeChange&) const = default;
};

using ServerEvent = std::variant<NodeChange, SchemaEvent>;

void append_event_frame(ByteBuffer& output, const ServerEvent& event);
// Errors: protocol_error.
Result<ServerEvent> decode_event(Bytes body);

void append_schema_change(ByteBuffer& output, const SchemaEvent& change);
SchemaEvent read_schema_change(ByteReader& reader);

}  // namespace widecore::protocol
