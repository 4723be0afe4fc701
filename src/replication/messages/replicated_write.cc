#include "replication/messages/replicated_write.h"

namespace widecore::replication {
namespace {

enum MetadataFlag : uint8_t { kSourceMask = 3, kIsReplayed = 4, kIsOwn = 8, kIsEssential = 16 };

}  // namespace

void append_write_metadata(ByteBuffer& output, const WriteMetadata& metadata) {
  const MutationStamp& stamp = metadata.stamp;
  append_little_endian<uint8_t>(
      output, static_cast<uint8_t>(stamp.source) | (stamp.is_replayed ? kIsReplayed : 0) |
                  (metadata.is_own ? kIsOwn : 0) | (stamp.is_essential ? kIsEssential : 0));
  append_little_endian(output, stamp.creation_time);
  append_varint(output, stamp.purge_epoch.get_value());
  append_varint(output, metadata.peers.size());
  for (const NodeId peer : metadata.peers) append_varint(output, peer);
}

WriteMetadata read_write_metadata(ByteReader& reader) {
  const uint8_t flags = reader.read_byte();
  WriteMetadata metadata{.stamp = {.source = static_cast<MutationSource>(flags & kSourceMask),
                                   .is_replayed = (flags & kIsReplayed) != 0,
                                   .creation_time = reader.read_little_endian<WallSeconds>(),
                                   .purge_epoch = PurgeEpoch(reader.read_varint()),
                                   .is_essential = (flags & kIsEssential) != 0},
                         .is_own = (flags & kIsOwn) != 0};
  for (uint64_t count = reader.read_varint(); count != 0 && !reader.has_failed(); --count) {
    metadata.peers.push_back(static_cast<NodeId>(reader.read_varint()));
  }
  return metadata;
}

void append_replicated_write(ByteBuffer& output, const ReplicatedWrite& write) {
  append_mutation(output, write.mutation);
  append_write_metadata(output, write.metadata);
  append_little_endian(output, write.stream_id);
  append_varint(output, write.stream_sequence.get_value());
}

ReplicatedWrite read_replicated_write(ByteReader& reader) {
  ReplicatedWrite write{read_mutation(reader), read_write_metadata(reader),
                        reader.read_little_endian<StreamId>(), LogSequence(reader.read_varint())};
  if (!is_replay_stream(write.stream_id))
    write.origin_id = {write.stream_id, write.stream_sequence};
  return write;
}

void append_origin_id(ByteBuffer& output, const OriginId& origin_id) {
  append_little_endian(output, origin_id.stream_id);
  append_varint(output, origin_id.sequence.get_value());
}

OriginId read_origin_id(ByteReader& reader) {
  if (reader.is_at_end()) return {};
  const OriginId origin_id{reader.read_little_endian<StreamId>(),
                           LogSequence(reader.read_varint())};
  return reader.has_failed() ? OriginId() : origin_id;
}

ReplicatedWrite decode_log_record(const storage::LogRecord& record) {
  ByteReader reader(record.origin);
  return {.mutation = record.mutation,
          .metadata = read_write_metadata(reader),
          .origin_id = read_origin_id(reader)};
}

}  // namespace widecore::replication
