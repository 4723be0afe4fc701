#include "protocol/event.h"

#include <array>
#include <span>

#include "protocol/frame.h"
#include "protocol/notation.h"

namespace widecore::protocol {
namespace {

// Each array is indexed by the value of its enum.
constexpr std::array<std::string_view, 3> kSchemaChangeTypeNames = {"CREATED", "UPDATED",
                                                                    "DROPPED"};
constexpr std::array<std::string_view, 3> kSchemaChangeTargetNames = {"KEYSPACE", "TABLE", "TYPE"};
constexpr std::array<std::string_view, 5> kNodeChangeTypeNames = {"NEW_NODE", "REMOVED_NODE",
                                                                  "MOVED_NODE", "UP", "DOWN"};

template <typename Enum>
Enum read_enum(ByteReader& reader, std::span<const std::string_view> names) {
  const auto match = std::ranges::find(names, read_string(reader));
  if (match != names.end()) return static_cast<Enum>(match - names.begin());
  reader.mark_failed();
  return {};
}

void append_node_change(ByteBuffer& output, const NodeChange& change) {
  append_string(output, kNodeChangeTypeNames[std::to_underlying(change.type)]);
  output.push_back(static_cast<char>(change.address.size()));
  output.append(change.address);
  append_int(output, change.port);
}

NodeChange read_node_change(ByteReader& reader) {
  NodeChange change;
  change.type = read_enum<NodeChangeType>(reader, kNodeChangeTypeNames);
  change.address = reader.read_bytes(reader.read_byte());
  change.port = read_int(reader);
  if (change.address.size() != 4 && change.address.size() != 16) reader.mark_failed();
  return change;
}

}  // namespace

void append_schema_change(ByteBuffer& output, const SchemaEvent& change) {
  append_string(output, kSchemaChangeTypeNames[std::to_underlying(change.change)]);
  append_string(output, kSchemaChangeTargetNames[std::to_underlying(change.target)]);
  append_string(output, change.keyspace);
  if (change.target != SchemaEvent::Target::keyspace) append_string(output, change.name);
}

SchemaEvent read_schema_change(ByteReader& reader) {
  SchemaEvent change;
  change.change = read_enum<SchemaEvent::Change>(reader, kSchemaChangeTypeNames);
  change.target = read_enum<SchemaEvent::Target>(reader, kSchemaChangeTargetNames);
  change.keyspace = read_string(reader);
  if (change.target != SchemaEvent::Target::keyspace) change.name = read_string(reader);
  return change;
}

void append_event_frame(ByteBuffer& output, const ServerEvent& event) {
  const size_t offset = begin_response_frame(output, kEventStream, Opcode::event);
  if (const auto* change = std::get_if<NodeChange>(&event)) {
    append_string(output, change->is_status_change() ? kStatusEventName : kTopologyEventName);
    append_node_change(output, *change);
  } else {
    append_string(output, kSchemaEventName);
    append_schema_change(output, std::get<SchemaEvent>(event));
  }
  finish_frame(output, offset);
}

Result<ServerEvent> decode_event(Bytes body) {
  ByteReader reader(body);
  const Bytes name = read_string(reader);
  ServerEvent event;
  if (name == kSchemaEventName) {
    event = read_schema_change(reader);
  } else if (name == kTopologyEventName || name == kStatusEventName) {
    event = read_node_change(reader);
  } else {
    reader.mark_failed();
  }
  if (reader.has_failed()) return make_malformed_message_error("EVENT");
  return event;
}

}  // namespace widecore::protocol
