#pragma once

#include <absl/container/inlined_vector.h>

#include "model/mutation.h"
#include "model/placement.h"
#include "replication/messages/replica_hooks.h"
#include "storage/log_record.h"

namespace widecore::replication {

using storage::LogSequence;
using NodeList = absl::InlinedVector<NodeId, 8>;

// Names the writes that one core has sent since it started, by their sequences in its commit log.
using StreamId = uint64_t;
// The sender could not store the write, so each receiver delivers it to the other replicas.
inline constexpr StreamId kNoStream = 0;

// Identifies a write in all logs and replays: the own stream of the core that coordinated it, and
// its sequence in that core's log. With kNoStream the write has no origin id, because its
// coordinator did not log it, or because an earlier release has stored it.
struct OriginId {
  StreamId stream_id = kNoStream;
  LogSequence sequence;
};

// The id of a core's own stream is even, and that of its replay stream is odd.
inline bool is_replay_stream(StreamId stream_id) { return stream_id % 2 == 1; }

// What a replica keeps with each mutation in its commit log.
struct WriteMetadata {
  MutationStamp stamp;
  // Set on the core that coordinated the write.
  bool is_own = false;
  // The other replicas, which may lack the write.
  NodeList peers;
};

// A mutation as one replica sends it to another.
struct ReplicatedWrite {
  Mutation mutation;
  WriteMetadata metadata;
  StreamId stream_id = kNoStream;
  LogSequence stream_sequence;
  // The stream's watermarks do not cover this many of the last peers. It is not encoded.
  size_t added_peer_count = 0;
  // It follows from an own stream. A replay encodes it apart from the write.
  OriginId origin_id;
};

void append_write_metadata(ByteBuffer& output, const WriteMetadata& metadata);
void append_replicated_write(ByteBuffer& output, const ReplicatedWrite& write);
void append_origin_id(ByteBuffer& output, const OriginId& origin_id);
// The caller checks reader.has_failed(). The mutation points into the reader's input.
WriteMetadata read_write_metadata(ByteReader& reader);
ReplicatedWrite read_replicated_write(ByteReader& reader);
// Returns no id at the end of the input, since earlier releases write none.
OriginId read_origin_id(ByteReader& reader);
// The origin of a log record is its WriteMetadata and its OriginId. The result has no stream.
ReplicatedWrite decode_log_record(const storage::LogRecord& record);

}  // namespace widecore::replication
